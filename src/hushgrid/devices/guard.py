"""The last step before the devices: it keeps the fuse and the envelope by what is measured now. No I/O.

A bid is made for the room at its gate. The house may draw more later, a cloud may come, or a device may not
follow. So the room is worked out again from each reading, and setpoints are cut to it at once. A cut is eased
only after a minute, or at the next gate, so that a load that comes and goes does not rattle a charger.
"""

import math
from collections.abc import Callable, Container, Mapping
from typing import NamedTuple

from hushgrid.devices.appliance import Appliance
from hushgrid.devices.bidding import Bidder
from hushgrid.devices.limits import SAME_KW, Claim, Rank, Room, peak_kw, within_room_kw
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.solar import Solar

_EASED_AFTER_S = 60.0
_OBEYS_WITHIN_S = 10.0
_METER_NOISE_KW = 0.1


class Steering(NamedTuple):
    """What one device is to do."""

    power_kw: float
    spare_kw: float
    """How much further it could go without passing a limit: solar by giving, and any other by drawing."""
    is_cut: bool
    """To keep a limit, or to let an inverter see its sun."""


class _Tightest(NamedTuple):
    kw: float = math.inf
    at: float = -math.inf


class Guard:
    def __init__(self, bidder: Bidder, period_s: float) -> None:
        self._bidder = bidder
        self._eased_after_s = min(_EASED_AFTER_S, period_s)
        self._tightest = [_Tightest(), _Tightest()]

    @property
    def room(self) -> Room:
        return Room(*(tightest.kw for tightest in self._tightest))

    def ease(self) -> None:
        """Forget how tight the room has been."""
        self._tightest = [_Tightest(), _Tightest()]

    def measure(self, commanded: Container[Appliance], envelope: Room, now: float) -> bool:
        """Call often. Returns whether `room` has changed."""
        before = self.room
        self._tightest = [
            _Tightest(kw, now) if kw <= tightest.kw or now - tightest.at > self._eased_after_s else tightest
            for kw, tightest in zip(self._measured_room(commanded, envelope), self._tightest, strict=True)
        ]
        return self.room != before

    def steer(
        self,
        wanted_kw: Mapping[Appliance, float],
        envelope: Room,
        now: float,
        sun_room_kw: Callable[[Appliance, Solar], float],
    ) -> dict[Appliance, Steering]:
        """For each device that has a wanted power. `sun_room_kw` is how far the price lets its sun grow."""
        self.measure(wanted_kw, envelope, now)
        devices, room = self._bidder.counted, self.room
        claims = [self._claim(device, device in wanted_kw) for device in devices]
        planned_kw = [
            wanted_kw[device] if device in wanted_kw and not device.is_unsteered else claim.least_kw
            for device, claim in zip(devices, claims, strict=True)
        ]
        powers_kw = within_room_kw(claims, planned_kw, room)
        import_kw = room.import_kw - peak_kw(claims, powers_kw)
        export_kw = room.export_kw + sum(powers_kw)
        panels = sum(isinstance(device.port.model, Solar) for device in devices)
        steerings = {
            meter: Steering(wanted_kw[meter], 0.0, False)
            for meter in self._bidder.meters
            if meter in wanted_kw
        }
        for device, power_kw in zip(devices, powers_kw, strict=True):
            if device not in wanted_kw:
                continue
            if device.is_unsteered:
                power_kw = _if_it_obeyed_kw(
                    device, wanted_kw[device], Room(power_kw + import_kw, export_kw - power_kw)
                )
            spare_kw = max(0.0, import_kw)
            if isinstance(model := device.port.model, Solar):
                spare_kw = max(0.0, min(export_kw, sun_room_kw(device, model) + sum(powers_kw))) / panels
            steerings[device] = Steering(power_kw, spare_kw, abs(power_kw - wanted_kw[device]) > SAME_KW)
        return self._with_a_look_at_the_sun(steerings, Room(import_kw, export_kw))

    def _with_a_look_at_the_sun(
        self, steerings: dict[Appliance, Steering], left: Room
    ) -> dict[Appliance, Steering]:
        """An inverter that is probed may fill the export limit, and batteries stop giving to make room."""
        if not (probed := [device for device in steerings if device.port.sun and device.port.sun.is_probed]):
            return steerings
        import_kw, export_kw = (max(0.0, kw) for kw in left)
        wanted_kw = sum(steerings[device].power_kw - device.port.ranges["power_kw"][0] for device in probed)
        for device, steering in steerings.items():
            freed_kw = min(-steering.power_kw, wanted_kw - export_kw, import_kw)
            if isinstance(device.port.model, Battery) and not device.is_unsteered and freed_kw > SAME_KW:
                steerings[device] = Steering(steering.power_kw + freed_kw, 0.0, True)
                import_kw, export_kw = import_kw - freed_kw, export_kw + freed_kw
        for device, steering in steerings.items():
            if isinstance(device.port.model, Solar):
                steerings[device] = steering._replace(
                    spare_kw=(export_kw / len(probed)) if device in probed else 0.0
                )
        return steerings

    def _measured_room(self, commanded: Container[Appliance], envelope: Room) -> Room:
        """Less what the devices are seen to do beyond their commands, or on their own."""
        import_kw, export_kw = self._bidder.present_room(envelope)
        for device in self._bidder.counted:
            if device not in commanded or device.is_unsteered:
                import_kw, export_kw = import_kw - device.port.fixed_kw(), export_kw + device.port.fixed_kw()
            elif (sample := device.port.powers.last) and (seen := device.expected(sample, self._settle_s)):
                import_kw -= _beyond_noise_kw(seen.did_kw - seen.high_kw)
                export_kw -= _beyond_noise_kw(seen.low_kw - seen.did_kw)
        return Room(import_kw, export_kw)

    @property
    def _settle_s(self) -> float:
        return min(self._bidder.settle_s, _OBEYS_WITHIN_S)

    @staticmethod
    def _claim(device: Appliance, is_commanded: bool) -> Claim:
        """What any other device draws has come off the room already."""
        return device.claim if is_commanded and not device.is_unsteered else Claim(0.0, 0.0, Rank.PHYSICAL)


def _beyond_noise_kw(kw: float) -> float:
    return kw if kw > _METER_NOISE_KW else 0.0


def _if_it_obeyed_kw(device: Appliance, wanted_kw: float, left: Room) -> float:
    """A device that strays is told no more than would fit, should it begin to follow."""
    drawn_kw = device.port.fixed_kw()
    claim = Claim(0.0, 0.0, Rank.OTHER, device.least_on_kw)
    return max(
        claim.within(wanted_kw, max(0.0, left.import_kw + drawn_kw)), min(0.0, drawn_kw - left.export_kw)
    )
