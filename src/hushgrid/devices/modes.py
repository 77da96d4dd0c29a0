"""How a battery that has only modes follows a setpoint. No I/O.

It keeps account of the energy that the battery owes: its setpoints, less what it was measured to draw. If a
mode has the setpoint's power, it takes that. Otherwise it alternates between the two modes on either side,
and changes only when the account has passed a band, since each change is a write to the inverter.
"""

import math
from collections.abc import Mapping

from hushgrid.devices.models.modal_battery import Mode
from hushgrid.devices.trace import Trace

_BAND_S = 20.0
"""The band is so many seconds of its full power."""
_BANDS_REMEMBERED = 6
"""More than that is forgiven, so that a battery that could not follow for a while does not make up for it."""
_SAME_POWER_KW = 0.05


def fitting(powers_kw: Mapping[Mode, float], least_kw: float, most_kw: float) -> dict[Mode, float]:
    """Returns the modes whose power is within those limits, or else the nearest."""

    def beyond_kw(mode: Mode) -> float:
        return max(least_kw - powers_kw[mode], powers_kw[mode] - most_kw)

    modes = [mode for mode in powers_kw if beyond_kw(mode) < _SAME_POWER_KW]
    return {mode: powers_kw[mode] for mode in modes or [min(powers_kw, key=beyond_kw)]}


def chosen(powers_kw: Mapping[Mode, float], setpoint_kw: float, owed_bands: float, last: Mode | None) -> Mode:
    """`owed_bands` is positive if the battery has drawn too little."""
    nearest_first = sorted(powers_kw, key=lambda mode: abs(powers_kw[mode] - setpoint_kw))
    nearest = nearest_first[0]
    if abs(powers_kw[nearest] - setpoint_kw) < _SAME_POWER_KW:
        return nearest
    above = next((mode for mode in nearest_first if powers_kw[mode] > setpoint_kw), nearest)
    below = next((mode for mode in nearest_first if powers_kw[mode] < setpoint_kw), nearest)
    if abs(owed_bands) >= 1:
        return above if owed_bands > 0 else below
    return last if last and last in (above, below) else nearest


class ModeChooser:
    def __init__(self, max_kw: float, powers: Trace, now: float) -> None:
        self._band_kws = max_kw * _BAND_S
        self._powers = powers
        self._mode: Mode | None = None
        self._setpoint_kw = self._mode_kw = 0.0
        self._chosen_at = self._measured_through = now
        self._owed_kws = 0.0
        """Since the last reading, this goes by the modes that were chosen."""
        self._supposed_kws = 0.0
        """What those modes should have drawn. The next reading takes its place."""

    def choose(self, powers_kw: Mapping[Mode, float], setpoint_kw: float, now: float) -> Mode:
        """Call often, with the power of each mode that the battery may use."""
        self._count(now)
        is_new = not math.isclose(setpoint_kw, self._setpoint_kw, abs_tol=_SAME_POWER_KW)
        last = None if is_new else self._mode
        self._mode = chosen(powers_kw, setpoint_kw, self._owed_kws / self._band_kws, last)
        self._setpoint_kw, self._mode_kw = setpoint_kw, powers_kw[self._mode]
        return self._mode

    def _count(self, now: float) -> None:
        """A reading stands for the time since the one before, as evcc sets a mode just after it reads."""
        passed_s, self._chosen_at = now - self._chosen_at, now
        self._owed_kws += (self._setpoint_kw - self._mode_kw) * passed_s
        self._supposed_kws += self._mode_kw * passed_s
        if (sample := self._powers.last) and sample.at > self._measured_through:
            since_kws = self._mode_kw * (now - sample.at)
            drawn_kws = sample.value * (sample.at - self._measured_through) + since_kws
            self._owed_kws += self._supposed_kws - drawn_kws
            self._supposed_kws, self._measured_through = since_kws, sample.at
        most_kws = _BANDS_REMEMBERED * self._band_kws
        self._owed_kws = min(max(self._owed_kws, -most_kws), most_kws)
