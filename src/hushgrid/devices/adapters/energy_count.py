"""How much energy a car has had, by its charger's registers. In doubt it has had less. No I/O.

The charger's power never counts by itself, since some freeze it. It only bears out or belies a register.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from hushgrid.devices.adapters.ocpp_fields import OUTLET, Meter
from hushgrid.devices.following import USUAL_ERROR
from hushgrid.devices.models.model import METER_SLACK

_COARSEST_KWH = 1.0  # of a register's steps
_LONGEST_STEP_S = 300.0
_TOGETHER_S = 5.0
_POWER_LASTS_S = 90.0
"""Between two powers that are further apart, the car may have drawn anything."""
_READ, _DELIVERED = NOTE_PREFIXES = "register ", "delivered "


class Moment(NamedTuple):
    uptime_s: float
    stamp_s: float
    """By the charger's clock. Infinite if it gave none."""

    def seconds_since(self, earlier: "Moment") -> float:
        """At most. Messages from a queue come all at once, but keep their timestamps."""
        return max(self.uptime_s - earlier.uptime_s, self.stamp_s - earlier.stamp_s)


class _Drawn(NamedTuple):
    """The energy that the charger's powers add up to, and the most that they allow."""

    kwh: float = 0.0
    most_kwh: float = 0.0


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
    drawn: _Drawn | None = None
    """Until then. None if no power came with that reading."""
    was_borne_out: bool = False
    """The powers added up to its last step."""


class EnergyCount:
    def __init__(self, energy_kwh: float, full_kw: float, since: Moment, meter_start_kwh: float) -> None:
        """The car wants `energy_kwh`. `meter_start_kwh` is 0 if no transaction was seen to start."""
        self._energy_kwh, self._full_kw = energy_kwh, full_kw
        self._counts_since, self._meter_start_kwh = since, meter_start_kwh
        self._registers: dict[Meter, _Register] = {}
        self._power: tuple[float, Moment] | None = None
        self._drawn = _Drawn()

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

    def read_power(self, power_kw: float, now: Moment) -> None:
        """Call before `read`, with any power that came with those registers."""
        if self._power:
            last_kw, then = self._power
            took_s = now.seconds_since(then)
            most_kw = max(last_kw, power_kw) if took_s <= _POWER_LASTS_S else self._full_kw
            kwh, most_kwh = self._drawn
            self._drawn = _Drawn(
                kwh + (last_kw + power_kw) * took_s / 7200, most_kwh + most_kw * took_s / 3600
            )
        self._power = power_kw, now

    def read(self, register_kwh: float, meter: Meter, now: Moment, is_charging: bool, is_alone: bool) -> None:
        """Some chargers start from 0, or in another unit, and go on with the total of their whole life.

        So a step is not counted if there was no time to give it. The charger's timestamps can vouch for five
        minutes of that time. They vouch for all of it, if the register is past the car's whole energy and
        the step is less: if it is the session's register, the car has had that.

        A register never takes energy back. A zero or one low reading is passed over, and a second low one
        shows that the register has begun again. A meter at the `Body` may be the whole station's, unless it
        goes on from `meterStart`, or the connector `is_alone` in its station.
        """
        if not 0 < register_kwh < math.inf:
            return
        if meter not in self._registers:
            self._registers[meter] = self._first_register(register_kwh, meter, now)
        register = self._registers[meter]
        register.is_the_cars |= is_alone
        low_kwh, register.low_kwh = register.low_kwh, None
        if register_kwh < register.last_kwh:
            if low_kwh is None:
                register.low_kwh = register_kwh
                return
            register.last_kwh = min(low_kwh, register_kwh)
        step_kwh = register_kwh - register.last_kwh
        if self._counts(step_kwh, register, now):
            register.delivered_kwh += step_kwh
        if step_kwh:
            register.was_borne_out = self._is_borne_out(step_kwh, register, now)
            register.moved, register.drawn = now, self._drawn_by(now)
        if step_kwh or not is_charging:
            register.flat_since = now
        register.last_kwh, register.last_at = register_kwh, now.uptime_s
        register.stamp_s = now.stamp_s
        register.highest_kwh = max(register.highest_kwh, register_kwh)

    def _counts(self, step_kwh: float, register: _Register, now: Moment) -> bool:
        if self._is_borne_out(step_kwh, register, now):
            return True
        if step_kwh > self._energy_kwh:
            return self._could_give(step_kwh, now.uptime_s - register.last_at)
        is_past_the_energy = register.last_kwh >= max(self._energy_kwh, register.highest_kwh)
        if is_past_the_energy and not self._is_too_soon(step_kwh, register.moved, now):
            return True
        flat_s = min(now.seconds_since(register.flat_since), _LONGEST_STEP_S)
        return self._could_give(step_kwh, flat_s) and not self._is_belied(step_kwh, register, now)

    def _drawn_by(self, now: Moment) -> _Drawn | None:
        """Returns None unless the charger has just given its power."""
        is_known = self._power and now.seconds_since(self._power[1]) <= _POWER_LASTS_S
        return self._drawn if is_known else None

    def _is_borne_out(self, step_kwh: float, register: _Register, now: Moment) -> bool:
        before, drawn = register.drawn, self._drawn_by(now)
        return bool(before and drawn and math.isclose(step_kwh, drawn.kwh - before.kwh, rel_tol=USUAL_ERROR))

    def _is_belied(self, step_kwh: float, register: _Register, now: Moment) -> bool:
        """Only powers that were right about the step before can belie one. A register may lag them."""
        before, drawn = register.drawn, self._drawn_by(now)
        if not (before and drawn and register.was_borne_out):
            return False
        lag_kwh = self._full_kw * _POWER_LASTS_S / 3600
        return step_kwh > METER_SLACK * (drawn.most_kwh - before.most_kwh) + lag_kwh

    def _first_register(self, register_kwh: float, meter: Meter, now: Moment) -> _Register:
        start_kwh, since = self._meter_start_kwh, self._counts_since
        continues = not meter.phase and start_kwh <= register_kwh <= 2 * start_kwh
        is_the_cars = meter.location != "body" or (
            continues and self._could_give(register_kwh - start_kwh, now.seconds_since(since))
        )
        first_kwh = start_kwh if continues else register_kwh
        read = since if continues else now
        drawn = self._drawn_by(now) if first_kwh == register_kwh else None
        return _Register(first_kwh, first_kwh, since.uptime_s, read, is_the_cars, moved=read, drawn=drawn)

    def _is_too_soon(self, step_kwh: float, moved: Moment | None, now: Moment) -> bool:
        """Readings that come together, with one timestamp, show nothing of the time between them."""
        took_s = now.seconds_since(moved) if moved else math.inf
        return took_s >= _TOGETHER_S and not self._could_give(step_kwh, took_s + _LONGEST_STEP_S)

    def _could_give(self, energy_kwh: float, in_s: float) -> bool:
        coarse_kwh = min(_COARSEST_KWH, self._energy_kwh)
        return energy_kwh <= coarse_kwh + METER_SLACK * self._full_kw * in_s / 3600
