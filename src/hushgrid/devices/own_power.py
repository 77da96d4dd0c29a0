"""Keeps a battery to its home's own power, if it may not charge from the grid, or may not give to it. No I/O.

Its bid can't depend on what the price makes the other devices do. So it offers to supply only what they draw
at any price, and to store only the surplus that they leave now. Between gates it goes by their readings.
"""

import math
from collections.abc import Mapping, Sequence

from hushgrid.devices.adapters.port import DeviceProblem
from hushgrid.devices.appliance import Appliance
from hushgrid.devices.limits import SAME_KW, Claim, Rank, capped
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.modal_battery import ModalBattery
from hushgrid.devices.models.model import Outlook

_METER_NOISE_KW = 0.03


def forbid_futile_exports(devices: Sequence[Appliance]) -> None:
    """A battery with modes stores any surplus while it does not export itself, so no other can export."""
    storing = {device for device in devices if isinstance(device.port.model, ModalBattery)}
    for device in devices:
        device.may_export = storing <= {device}


def batteries_in_turn(devices: Sequence[Appliance]) -> list[Appliance]:
    """Those with modes come first, since they store the surplus at any price."""
    batteries = [device for device in devices if isinstance(device.port.model, Battery)]
    return sorted(batteries, key=lambda device: not isinstance(device.port.model, ModalBattery))


def check_its_meters(battery: Appliance, stopped: Sequence[Appliance]) -> None:
    """Raises `DeviceProblem` if its owner keeps it to the home's own power, and that is not known."""
    model = battery.port.model
    if (
        stopped
        and isinstance(model, Battery)
        and not isinstance(model, ModalBattery)
        and not (model.grid_charge and model.export)
    ):
        raise DeviceProblem(f"it can't be kept to your home's own power while {stopped[0].name} is silent")


def with_own_power(
    outlook: Outlook, battery: Appliance, devices: Sequence[Appliance], rest_kw: float
) -> Outlook:
    """Adds the surplus and the use that are left to that battery by those whose turn comes before."""
    others = [device for device in devices if not _is_a_steered_battery(device) and device is not battery]
    turns = batteries_in_turn(devices)
    earlier = [device.claim for device in turns[: turns.index(battery)] if _is_a_steered_battery(device)]
    surplus_kw = -rest_kw - sum(map(_likely_kw, others)) - sum(max(0.0, each.most_kw) for each in earlier)
    own_use_kw = (
        rest_kw + sum(each.claim.least_kw for each in others) + sum(each.least_kw for each in earlier)
    )
    return outlook._replace(surplus_kw=max(0.0, surplus_kw), own_use_kw=max(0.0, own_use_kw))


def keep_the_sun_for_batteries(devices: Sequence[Appliance], rest_kw: float) -> None:
    """However low the price, panels go on supplying the house and a battery that has only them."""
    batteries = [device for device in devices if _is_a_steered_battery(device)]
    models = [device.port.model for device in batteries if device.claim.most_kw > SAME_KW]
    if all(isinstance(model, Battery) and model.charges_from_grid for model in models):
        return
    panels = [device for device in devices if device.claim.rank == Rank.SOLAR]
    needed_kw = rest_kw + sum(device.claim.most_kw for device in batteries)
    needed_kw += sum(_likely_kw(device) for device in devices if device not in (*batteries, *panels))
    for device in panels:
        given_kw = min(max(needed_kw, 0.0), -device.claim.least_kw)
        device.bid = capped(device.bid, -math.inf, -given_kw)
        needed_kw -= given_kw


def present_claim(
    device: Appliance, spans_kw: Mapping[Appliance, Sequence[float]], rests_kw: Sequence[float]
) -> Claim:
    """Returns its claim, within what its home can spare or use now. A battery with modes sees to that itself.

    `spans_kw` has the powers that each device may be at: the one that it was told, and its reading.
    `rests_kw` has those that the rest of the house may be at.
    """
    claim, model = device.claim, device.measured_model
    if not isinstance(model, Battery) or isinstance(model, ModalBattery):
        return claim
    others_kw = [span_kw for each, span_kw in spans_kw.items() if each is not device]
    surplus_kw = max(0.0, -max(rests_kw) - sum(map(max, others_kw)))
    if not model.grid_charge and surplus_kw + _METER_NOISE_KW < claim.most_kw:
        claim = claim._replace(most_kw=surplus_kw)
    own_use_kw = max(0.0, min(rests_kw) + sum(map(min, others_kw)))
    if not model.export and own_use_kw + _METER_NOISE_KW < -claim.least_kw:
        claim = claim._replace(least_kw=-own_use_kw)
    return claim


def _is_a_steered_battery(device: Appliance) -> bool:
    return isinstance(device.port.model, Battery) and not device.is_unsteered


def _likely_kw(device: Appliance) -> float:
    """Panels give all that they can, and any other device goes on as it is, as far as its bid allows."""
    claim = device.claim
    present_kw = -math.inf if claim.rank == Rank.SOLAR else device.port.fixed_kw()
    return min(max(present_kw, claim.least_kw), claim.most_kw)
