"""Keeps a car from overloading one phase, in a home whose file gives only the fuse's sum. No I/O.

The likeliest fuse is kept as `phases` keeps a known one. Since it is a guess, it binds only while a car may
draw, as a silent one may. It never cuts the heating's duty, nor a car's to less than an even house would
leave. The sum is kept in any case.
"""

import math

from hushgrid.devices.appliance import Appliance
from hushgrid.devices.limits import METER_NOISE_KW, OBEYS_WITHIN_S, Room
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.model import METER_SLACK, limits_kw
from hushgrid.devices.phases import USUAL_VOLTS, Fuse, Phases
from hushgrid.devices.rooms import Limit

_LEAST_ON_THREE_PHASES_KW = 11.0
"""That is 3 x 16 A. Most fuses with a smaller sum have one phase."""
_SMALL_ON_THREE_PHASES_AMPS = 10, 13, 15
_LARGE_ON_ONE_PHASE_AMPS = 50, 63, 80, 100
"""These are usual fuses, and a third of each is not."""


class AssumedFuse(Fuse, frozen=True):
    @classmethod
    def of(cls, total_kw: float, least_phases: int) -> "AssumedFuse":
        """Returns the likeliest fuse with that sum, and in doubt one of three phases."""
        amps = 1000 * total_kw / USUAL_VOLTS
        if total_kw < _LEAST_ON_THREE_PHASES_KW:
            may_be_one = round(amps / 3, 2) not in _SMALL_ON_THREE_PHASES_AMPS
        else:
            may_be_one = any(math.isclose(amps, usual, rel_tol=0.01) for usual in _LARGE_ON_ONE_PHASE_AMPS)
        phases = 1 if may_be_one and least_phases == 1 else 3
        return cls(amps / phases, phases)


class AssumedPhases(Phases):
    def limit(self) -> Limit:
        limit = super().limit()
        cars = [device for device in self._devices if isinstance(device.port.model, Car)]
        if self.fuse.phases == 1 or all(car.is_an_idle_car for car in cars):
            return limit._replace(room=Room())
        return limit._replace(room=Room(import_kw=max(limit.room.import_kw, self._duties_kw(limit, cars))))

    def _duties_kw(self, limit: Limit, cars: list[Appliance]) -> float:
        """Returns the room on the phase that the guess may not take."""
        deaf = list(filter(_is_deaf, cars))
        others = (device for device in self._devices if device not in cars and not device.is_meter)
        fixed_kw = {device: _duty_kw(device) for device in others} | {
            car: car.port.fixed_kw() for car in deaf
        }
        house_kw = sum(meter.rest_kw() for meter in self._meters.values()) + sum(fixed_kw.values())
        even_room_kw = max(0.0, self.fuse.phase_kw - max(0.0, house_kw) / self.fuse.phases)
        cars_kw = sum(limit.share(car).of(_duty_kw(car)) for car in cars if car not in deaf)
        return sum(limit.share(device).of(kw) for device, kw in fixed_kw.items()) + min(cars_kw, even_room_kw)

    def metered_limit(self) -> Limit:
        """No meter shows a phase of an assumed fuse."""
        return Limit(Room())


def _is_deaf(car: Appliance) -> bool:
    """Says whether it can't be reached, or draws well over what it is told."""
    seen = car.last_seen(OBEYS_WITHIN_S)
    disobeys = seen is not None and seen.did_kw > METER_SLACK * seen.high_kw + METER_NOISE_KW
    return bool(car.port.fault or car.port.silence or car.response.strays or disobeys)


def _duty_kw(device: Appliance) -> float:
    """Returns the power that it draws at any price, at its peak."""
    if device.is_unsteered or not device.own_bid:
        return max(0.0, device.port.fixed_kw())
    duty_kw = min(float(limits_kw(device.own_bid)[0]), device.response.draws.cap_kw)
    return device.claim.peak_kw(max(0.0, duty_kw))
