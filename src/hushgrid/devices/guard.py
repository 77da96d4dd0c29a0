"""The last step before the devices: it keeps the fuse and the envelope by what is measured now. No I/O.

A bid is made for the room at its gate. The house may draw more later, a cloud may come, or a device may not
follow. So the room is worked out again from each reading, and setpoints are cut to it at once. A cut is eased
only after a minute, or at the next gate, so that a load that comes and goes does not rattle a charger.

A car or panels that have no setpoint, as after a long outage, run on their own as far as the limits allow.
"""

import math
from collections.abc import Callable, Container, Mapping
from typing import NamedTuple

from hushgrid.devices.appliance import Appliance
from hushgrid.devices.bidding import Bidder
from hushgrid.devices.limits import SAME_KW, Claim, Rank, Room, within_room_kw
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.own_power import present_claim
from hushgrid.devices.rooms import Limit, Rooms

_EASED_AFTER_S = 60.0
_OBEYS_WITHIN_S = 10.0
_METER_NOISE_KW = 0.1


class Steering(NamedTuple):
    """What one device is to do."""

    power_kw: float
    spare_kw: float = 0.0
    """How much further it could go without passing a limit: solar by giving, and any other by drawing."""
    cut_kw: float = 0.0
    """How far that is from its wanted power, to keep a limit or to let an inverter see its sun."""
    spare_export_kw: float = 0.0
    """How much more a battery could give without passing a limit."""

    @property
    def is_cut(self) -> bool:
        return self.cut_kw > SAME_KW

    def is_much_like(self, last: "Steering") -> bool:
        """A cut that is a little looser is not worth a command, since a meter's noise would bring many."""
        slack_kw = _METER_NOISE_KW if SAME_KW < self.cut_kw < last.cut_kw else SAME_KW
        return abs(self.power_kw - last.power_kw) < slack_kw and self.is_cut == last.is_cut


SunRoom = Callable[[Appliance, Solar], float]
"""The most that the price lets a home give, as that device's sun grows."""


class _Tightest(NamedTuple):
    kw: float = math.inf
    at: float = -math.inf


class Guard:
    def __init__(self, bidder: Bidder, period_s: float) -> None:
        self._bidder = bidder
        self._eased_after_s = min(_EASED_AFTER_S, period_s)
        self._settle_s = min(bidder.settle_s, _OBEYS_WITHIN_S)
        self._tightest: dict[tuple[int, int], _Tightest] = {}
        """By limit and direction."""

    def ease(self) -> None:
        """Forget how tight the room has been."""
        self._tightest = {}

    def steer(
        self, wanted_kw: Mapping[Appliance, float], envelope: Room, now: float, sun_room_kw: SunRoom
    ) -> dict[Appliance, Steering]:
        """Call often. Each device with a wanted power is steered, and so is any that would pass a limit."""
        counted = self._bidder.counted
        steered = [device for device in counted if device in wanted_kw and not device.is_unsteered]
        own_kw = {
            device: wanted_kw.get(device, _own_kw(device)) for device in counted if device not in steered
        }
        loose_kw = {device: power_kw for device, power_kw in own_kw.items() if power_kw is not None}
        left = self._lasting(self._measured_rooms(envelope, steered, loose_kw), now)
        for device in loose_kw:
            left = left.less(device, device.port.fixed_kw())
        claims, powers_kw = self._within_own_power(steered, wanted_kw)
        for limit in left.limits:
            powers_kw = within_room_kw(claims, list(map(limit.share, steered)), powers_kw, limit.room)
        for device, claim, power_kw in zip(steered, claims, powers_kw, strict=True):
            left = left.less(device, claim.peak_kw(power_kw), power_kw)
        steerings = {meter: Steering(wanted_kw[meter]) for meter in self._bidder.meters if meter in wanted_kw}
        for device in sorted(loose_kw, key=lambda each: each.is_an_idle_car):
            steering, left = _should_it_obey(device, loose_kw[device], left)
            if steering.is_cut or device in wanted_kw:
                steerings[device] = steering
        panels = sum(isinstance(device.port.model, Solar) for device in steered)
        for device, power_kw in zip(steered, powers_kw, strict=True):
            spare_kw, export_kw = left.left_for(device)
            if isinstance(model := device.port.model, Solar):
                spare_kw = min(export_kw, sun_room_kw(device, model) + sum(powers_kw)) / panels
            cut_kw = abs(power_kw - wanted_kw[device])
            steerings[device] = Steering(power_kw, max(0.0, spare_kw), cut_kw, max(0.0, export_kw))
        return _with_a_probe_of_the_sun(steerings, left)

    def _within_own_power(
        self, steered: list[Appliance], wanted_kw: Mapping[Appliance, float]
    ) -> tuple[list[Claim], list[float]]:
        """Returns each device's claim and power. Only a battery's can differ from those that it has."""
        spans_kw = {device: [device.port.fixed_kw()] for device in self._bidder.counted}
        for device in steered:
            spans_kw[device].append(wanted_kw[device])
        claims, powers_kw, rest_kw = [], [], self._bidder.rest_kw()
        for device in steered:
            claims.append(claim := present_claim(device, spans_kw, rest_kw))
            least_kw, most_kw = (-math.inf, math.inf) if claim == device.claim else claim[:2]
            powers_kw.append(min(max(wanted_kw[device], least_kw), most_kw))
        return claims, powers_kw

    def _measured_rooms(self, envelope: Room, steered: list[Appliance], loose: Container[Appliance]) -> Rooms:
        """Less what steered devices do beyond their commands, and what those do that nothing can limit."""
        rooms = self._bidder.present_rooms(envelope)
        for device in self._bidder.counted:
            if device not in steered:
                rooms = rooms if device in loose else rooms.less(device, device.port.fixed_kw())
            elif (sample := device.port.powers.last) and (seen := device.expected(sample, self._settle_s)):
                more_kw, less_kw = seen.did_kw - seen.high_kw, seen.low_kw - seen.did_kw
                rooms = rooms.less(device, _past_noise_kw(more_kw), -_past_noise_kw(less_kw))
        return rooms

    def _lasting(self, rooms: Rooms, now: float) -> Rooms:
        """The tightest that each has lately been."""
        limits = []
        for k, (room, shares) in enumerate(rooms.limits):
            for direction, kw in enumerate(room):
                tightest = self._tightest.get((k, direction), _Tightest())
                if kw <= tightest.kw or now - tightest.at > self._eased_after_s:
                    self._tightest[k, direction] = _Tightest(kw, now)
            limits.append(Limit(Room(self._tightest[k, 0].kw, self._tightest[k, 1].kw), shares))
        return Rooms(tuple(limits))


def _with_a_probe_of_the_sun(steerings: dict[Appliance, Steering], left: Rooms) -> dict[Appliance, Steering]:
    """An inverter that is probed may fill the export limit, and batteries stop giving to make room."""
    if not (probed := [device for device in steerings if device.port.sun and device.port.sun.is_probed]):
        return steerings
    wanted_kw = sum(steerings[device].power_kw - device.port.ranges["power_kw"][0] for device in probed)

    def export_kw() -> float:
        return max(0.0, min(left.left_for(device).export_kw for device in probed))

    for device, steering in steerings.items():
        freed_kw = min(-steering.power_kw, wanted_kw - export_kw(), left.left_for(device).import_kw)
        if isinstance(device.port.model, Battery) and not device.is_unsteered and freed_kw > SAME_KW:
            steerings[device] = Steering(steering.power_kw + freed_kw, 0.0, steering.cut_kw + freed_kw)
            left = left.without(device, -freed_kw)
    for device, steering in steerings.items():
        if isinstance(device.port.model, Solar):
            spare_kw = export_kw() / len(probed) if device in probed else 0.0
            steerings[device] = steering._replace(spare_kw=spare_kw)
    return steerings


def _past_noise_kw(kw: float) -> float:
    return kw if kw > _METER_NOISE_KW else 0.0


def _own_kw(device: Appliance) -> float | None:
    """What a car or panels would do on their own. None for a device whose command is not a ceiling."""
    if isinstance(model := device.port.model, Car):
        return float(model.max_amps * model.kw_per_amp) * device.response.draws.share
    if isinstance(model, Solar) and device.port.sun:  # beyond its limit, its sun is unknown
        return -float(model.peak_kw)
    if isinstance(model, Solar):
        return min(device.port.fixed_kw(), -(device.port.latest("available_kw") or 0.0))
    return None


def _should_it_obey(device: Appliance, wanted_kw: float, left: Rooms) -> tuple[Steering, Rooms]:
    """A device that is bid as fixed load is told no more than would fit. Also returns what is then left."""
    drawn_kw = device.port.fixed_kw()
    left, claim = left.without(device, drawn_kw), Claim(0.0, 0.0, Rank.OTHER, device.least_on_kw)
    own = left.left_for(device)
    power_kw = max(claim.within(wanted_kw, max(0.0, own.import_kw)), min(0.0, -own.export_kw))
    left = left.less(device, max(drawn_kw, claim.peak_kw(power_kw)), min(drawn_kw, power_kw))
    spare_kw = 0.0 if isinstance(device.port.model, Solar) else max(0.0, left.left_for(device).import_kw)
    return Steering(power_kw, spare_kw, abs(power_kw - wanted_kw)), left
