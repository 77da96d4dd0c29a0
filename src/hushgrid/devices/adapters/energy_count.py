"""How much energy a car has had, by its charger's registers. In doubt it has had less. No I/O."""

import math
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from hushgrid.devices.adapters.ocpp_fields import OUTLET, Meter
from hushgrid.devices.models.model import METER_SLACK

_COARSEST_KWH = 1.0  # of a register's steps
_LONGEST_STEP_S = 300.0
_TOGETHER_S = 5.0
_READ, _DELIVERED = NOTE_PREFIXES = "register ", "delivered "


class Moment(NamedTuple):
    uptime_s: float
    stamp_s: float
    """By the charger's clock. Infinite if it gave none."""

    def seconds_since(self, earlier: "Moment") -> float:
        """At most. Messages from a queue come all at once, but keep their timestamps."""
        return max(self.uptime_s - earlier.uptime_s, self.stamp_s - earlier.stamp_s)


@dataclass
class _Register:
    last_kwh: float
    highest_kwh: float
    last_at: float
    flat_since: Moment
    """While charging. Some registers move less often than they are sent."""
    is_the_cars: bool
    """Or else it may count other load too."""
    delivered_kwh: float = 0.0
    low_kwh: float | None = None
    """The latest reading, if it was below `last_kwh`."""
    stamp_s: float = -math.inf
    """Of `last_kwh`, by the charger's clock."""
    moved: Moment | None = None
    """When `last_kwh` was first read. None if that was before a restart."""


class EnergyCount:
    def __init__(self, energy_kwh: float, full_kw: float, since: Moment, meter_start_kwh: float) -> None:
        """The car wants `energy_kwh`. `meter_start_kwh` is 0 if no transaction was seen to start."""
        self._energy_kwh, self._full_kw = energy_kwh, full_kw
        self._counts_since, self._meter_start_kwh = since, meter_start_kwh
        self._registers: dict[Meter, _Register] = {}

    def delivered_kwh(self, surely: bool = False) -> float:
        """By the group that has counted most, since a charger may stop giving another.

        A meter elsewhere may count another connector too, so it serves only if the outlet has none.
        `surely` leaves out one that may count other load.
        """
        has_outlet = any(meter.location == OUTLET.location for meter in self._registers)
        groups: defaultdict[tuple[str, bool], float] = defaultdict(float)
        for meter, register in self._registers.items():
            if (meter.location == OUTLET.location or not has_outlet) and (register.is_the_cars or not surely):
                groups[meter.group] += register.delivered_kwh
        return max(groups.values(), default=0.0)

    def notes(self) -> dict[str, float]:
        """Returns where each of the car's registers stands, and how much it has counted."""
        return {
            f"{prefix}{meter.location}/{meter.phase}": kwh
            for meter, register in self._registers.items()
            for prefix, kwh in ((_READ, register.last_kwh), (_DELIVERED, register.delivered_kwh))
            if register.is_the_cars
        }

    def go_on_from(self, notes: Mapping[str, float]) -> None:
        """Takes up the `notes` from before a restart. The next readings add what the car has had since."""
        since = self._counts_since
        for name in (key.removeprefix(_READ) for key in notes if key.startswith(_READ)):
            location, _, phase = name.rpartition("/")
            last_kwh, delivered_kwh = notes[_READ + name], notes.get(_DELIVERED + name, 0.0)
            register = _Register(last_kwh, last_kwh, since.uptime_s, since, True, delivered_kwh)
            self._registers[Meter(location, phase)] = register

    def has_passed(self, register_kwh: float, meter: Meter, stamp_s: float) -> bool:
        """Says whether a reading is from before the latest, as those in a charger's queue may be.

        An earlier timestamp alone could be of a clock that has been set back.
        """
        register = self._registers.get(meter)
        return register is not None and stamp_s < register.stamp_s and register_kwh <= register.last_kwh

    def read(self, register_kwh: float, meter: Meter, now: Moment, is_charging: bool) -> None:
        """Some chargers start from 0, or in another unit, and go on with the total of their whole life.

        So a step is not counted if there was no time to give it. The charger's timestamps can vouch for five
        minutes of that time. They vouch for all of it, if the register is past the car's whole energy and
        the step is less: if it is the session's register, the car has had that.

        A register never takes energy back. A zero or one low reading is passed over, and a second low one
        shows that the register has begun again. A meter at the `Body` may be the whole station's, unless it
        goes on from `meterStart`.
        """
        if not 0 < register_kwh < math.inf:
            return
        if meter not in self._registers:
            self._registers[meter] = self._first_register(register_kwh, meter, now)
        register = self._registers[meter]
        low_kwh, register.low_kwh = register.low_kwh, None
        if register_kwh < register.last_kwh:
            if low_kwh is None:
                register.low_kwh = register_kwh
                return
            register.last_kwh = min(low_kwh, register_kwh)
        step_kwh = register_kwh - register.last_kwh
        if step_kwh > self._energy_kwh:
            counts = self._could_give(step_kwh, now.uptime_s - register.last_at)
        else:
            is_safe = register.last_kwh >= max(self._energy_kwh, register.highest_kwh)
            flat_s = min(now.seconds_since(register.flat_since), _LONGEST_STEP_S)
            is_safe &= not self._is_too_soon(step_kwh, register.moved, now)
            counts = is_safe or self._could_give(step_kwh, flat_s)
        if counts:
            register.delivered_kwh += step_kwh
        if step_kwh:
            register.moved = now
        if step_kwh or not is_charging:
            register.flat_since = now
        register.last_kwh, register.last_at = register_kwh, now.uptime_s
        register.stamp_s = now.stamp_s
        register.highest_kwh = max(register.highest_kwh, register_kwh)

    def _first_register(self, register_kwh: float, meter: Meter, now: Moment) -> _Register:
        start_kwh, since = self._meter_start_kwh, self._counts_since
        continues = not meter.phase and start_kwh <= register_kwh <= 2 * start_kwh
        is_the_cars = meter.location != "body" or (
            continues and self._could_give(register_kwh - start_kwh, now.seconds_since(since))
        )
        first_kwh = start_kwh if continues else register_kwh
        read = since if continues else now
        return _Register(first_kwh, first_kwh, since.uptime_s, read, is_the_cars, moved=read)

    def _is_too_soon(self, step_kwh: float, moved: Moment | None, now: Moment) -> bool:
        """Readings that come together, with one timestamp, show nothing of the time between them."""
        took_s = now.seconds_since(moved) if moved else math.inf
        return took_s >= _TOGETHER_S and not self._could_give(step_kwh, took_s + _LONGEST_STEP_S)

    def _could_give(self, energy_kwh: float, in_s: float) -> bool:
        coarse_kwh = min(_COARSEST_KWH, self._energy_kwh)
        return energy_kwh <= coarse_kwh + METER_SLACK * self._full_kw * in_s / 3600
