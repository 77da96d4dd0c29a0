"""A meter that also measures some of the home's listed devices, so that each is counted once. No I/O.

The meter is bid at the *rest*: its reading, less those devices' powers. Their readings come at other times
than its own, so a device that has just moved may be anywhere in a span. The rest is then the value that fits
that span and is nearest to the rest at the last *steady moment*, when no device was moving. If devices
keep moving, no such moment comes. The rest then stays as it was for as long as that fits.

An overload brings a cut, and with it a span. So from an overload until the next steady moment, the rest is
what it was in that overload, plus whatever the meter has risen by since the cut.

The home's file says which devices the meter includes. Until it does, they are *in doubt*: each is counted
beside the meter, and what it gives makes no room under the fuse.

A file may also leave one out. So the house's meter is held against each other device's steps, in
`meter_evidence`, and includes one that it clearly moves with.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import compress, pairwise
from typing import NamedTuple

from hushgrid.devices.appliance import Appliance
from hushgrid.devices.meter_evidence import MOST_EVIDENCE, SUREST, Step, weighed
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.trace import Sample

_STEADY_KW = 0.2
_STEADY_LASTS = 6
"""In lags. A steady moment says nothing of the rest once the devices have been moving for longer."""
_NOISE_KW = 0.15
_ODDS = "on the meter"
"""Kept by a device's port: the logarithm of the odds that the house's meter includes it."""
_LIKELY = 2.0
_LIKELY_AGAINST_THE_FILE = MOST_EVIDENCE + 1
"""So it takes two steps."""


class _Moment(NamedTuple):
    at: float
    meter_kw: float
    devices_kw: dict[Appliance, float]


class _Overload(NamedTuple):
    reading: Sample
    rest_kw: float
    sign: int


class Meter:
    def __init__(
        self, own: Appliance, listed: Sequence[Appliance] | None, others: Sequence[Appliance], lag_s: float
    ) -> None:
        """It includes the devices that its file has `listed`, and may include the `others`."""
        self._own, self._listed, self._others, self._lag_s = own, listed, others, lag_s
        self._compared: _Moment | None = None
        """The last moment at which the others were steady too."""
        self._compared_through = -math.inf
        self._steady: _Moment | None = None
        self._overload: _Overload | None = None
        self._last_rest_kw = 0.0
        self._watched_through = -math.inf

    @property
    def included(self) -> list[Appliance]:
        return [*(self._listed or ()), *self._found]

    @property
    def in_doubt(self) -> list[Appliance]:
        return [each for each in self._others if self._listed is None and abs(_odds(each)) <= _LIKELY]

    @property
    def _found(self) -> list[Appliance]:
        least = _LIKELY if self._listed is None else _LIKELY_AGAINST_THE_FILE
        return [device for device in self._others if _odds(device) > least]

    @property
    def finding(self) -> str | None:
        """Tells its owner what the file leaves out."""
        if self._listed is None or not (names := [device.name for device in self._found]):
            return None
        listed = ", ".join(f'"{device.name}"' for device in self.included)
        return (
            f"this meter moves with {' and '.join(names)}, so that is taken off it, and counted once. "
            f"If that is right, write includes = [{listed}] under [devices.{self._own.name}]"
        )

    def rest_kw(self) -> float:
        """Returns the likeliest rest."""
        least_kw, most_kw = self.rests_kw()
        included, steady = self.included, self._steady
        if self._overload:
            likely_kw = self._overload.rest_kw
        elif steady and self._watched_through > steady.at + _STEADY_LASTS * self._lag_s:
            likely_kw = self._last_rest_kw
        elif steady and all(device in steady.devices_kw for device in included):
            likely_kw = steady.meter_kw - sum(steady.devices_kw[device] for device in included)
        elif any(map(self._may_not_show_its_command, included)):
            likely_kw = self._last_rest_kw
        else:
            likely_kw = self._own.port.fixed_kw() - sum(device.port.fixed_kw() for device in included)
        self._last_rest_kw = min(max(likely_kw, least_kw), most_kw)
        return self._last_rest_kw

    def _may_not_show_its_command(self, device: Appliance) -> bool:
        last = device.port.powers.last
        return bool(last and device.told and device.told[-1].at > last.at - self._lag_s)

    def rests_kw(self) -> tuple[float, float]:
        """Returns the least and the most that the rest may be."""
        port = self._own.port
        if (sample := port.powers.last) is None or not port.knows_power:
            return port.fixed_kw(), port.fixed_kw()
        spans_kw = self.parts_kw(sample.at).values()
        least_kw = sample.value - sum(high_kw for _, high_kw in spans_kw)
        most_kw = sample.value - sum(low_kw for low_kw, _ in spans_kw)
        if (overload := self._overload) is None or self._has_eased(overload):
            return least_kw, most_kw
        since = overload.reading, *port.powers.after(overload.reading.at)
        rise_kw = sample.value - overload.sign * min(overload.sign * each.value for each in since)
        risen_kw = min(max(overload.rest_kw + rise_kw, least_kw), most_kw)
        if abs(rise_kw) < _NOISE_KW:
            return least_kw, most_kw
        return (risen_kw, most_kw) if overload.sign > 0 else (least_kw, risen_kw)

    def parts_kw(self, at: float, more_sun: bool = False) -> dict[Appliance, tuple[float, float]]:
        """Returns the least and the most that each device may have added to its reading at that time.

        With `more_sun`, panels that have not reported since may have risen to their limit.
        """
        spans_kw = {device: self._span_kw(device, at) for device in self.included}
        for device, (low_kw, high_kw) in spans_kw.items():
            last = device.port.powers.last
            if more_sun and isinstance(device.port.model, Solar) and last and last.at < at:
                spans_kw[device] = min([low_kw, *(told.low_kw for told in device.commands(at, at))]), high_kw
        return spans_kw

    def note_overload(self, sign: int, assumes_the_worst: bool) -> None:
        """Call as the fuse is passed, before the cut. A `sign` of -1 is for power that is given."""
        if reading := self._own.port.powers.last:
            rest_kw = self.rests_kw()[sign > 0] if assumes_the_worst else self.rest_kw()
            self._overload = _Overload(reading, rest_kw, sign)

    def _has_eased(self, overload: _Overload) -> bool:
        """Says whether a device has since been told something that would explain a rise of the meter."""
        for device in self.included:
            commands = device.commands(overload.reading.at, math.inf)
            loads_kw = [told.high_kw if overload.sign > 0 else -told.low_kw for told in commands]
            is_let_go = bool(commands) and device.port.command is None
            if is_let_go or any(after > before + _NOISE_KW for before, after in pairwise(loads_kw)):
                return True
        return False

    def watch(self) -> None:
        """Call often. It looks at each of the meter's readings, once the devices have reported after it."""
        for at, moment in self._moments(self.included, self._watched_through):
            self._watched_through, self._steady = at, moment or self._steady
            if moment and self._overload and moment.at >= self._overload.reading.at:
                self._overload = None
        if self._listed is None or not self._others:
            return
        for at, moment in self._moments([*self._listed, *self._others], self._compared_through):
            if moment and self._compared:
                self._compare(self._compared, moment)
            self._compared_through, self._compared = at, moment or self._compared

    def _moments(self, devices: Sequence[Appliance], after: float) -> Iterator[tuple[float, _Moment | None]]:
        """Yields the time of each later reading, and its moment if those devices were steady."""
        devices = [device for device in devices if device.port.latest("power_kw") is not None]
        heard = [last.at for device in devices if (last := device.port.powers.last)]
        for sample in self._own.port.powers.after(after) if heard else ():
            if self._latest(sample.at) + self._lag_s > min(heard):
                return
            yield sample.at, self._moment(sample, devices)

    def _compare(self, before: _Moment, after: _Moment) -> None:
        both = [device for device in after.devices_kw if device in before.devices_kw]
        steps_kw = [after.devices_kw[device] - before.devices_kw[device] for device in both]
        odds = [_odds(device) if device in self._others else SUREST for device in both]
        covering_kw = sum(compress(steps_kw, (_may_cover(each, before.at, after.at) for each in both)))
        step = Step(steps_kw, after.meter_kw - before.meter_kw, after.at - before.at, covering_kw)
        for device, old, new in zip(both, odds, weighed(odds, step), strict=True):
            if device in self._others and new != old:
                device.port.kept[_ODDS] = round(new, 1)

    def _span_kw(self, device: Appliance, at: float) -> tuple[float, float]:
        """Between which the device's power was at that time, by its readings and any newer commands."""
        samples = device.port.powers.around(at - self._lag_s, self._latest(at) + self._lag_s)
        if not samples or not device.port.knows_power:
            return device.port.fixed_kw(), device.port.fixed_kw()
        powers_kw = [sample.value for sample in samples]
        for told in device.commands(samples[0].at, self._latest(at)):
            is_intermittent = 0 == told.low_kw < told.high_kw and not told.follows_the_house
            if told.at > samples[-1].at - self._lag_s or is_intermittent:
                powers_kw += [told.low_kw, told.high_kw]
        return min(powers_kw), max(powers_kw)

    def _latest(self, at: float) -> float:
        """Returns the latest time at which a reading of that date may really have been taken."""
        return at + self._own.port.may_be_newer_s

    def _moment(self, sample: Sample, devices: Sequence[Appliance]) -> _Moment | None:
        devices_kw = {}
        for device in devices:
            samples = device.port.powers.around(
                sample.at - self._lag_s, self._latest(sample.at) + self._lag_s
            )
            powers_kw = [each.value for each in samples]
            if samples[0].at > sample.at or max(powers_kw) - min(powers_kw) > _STEADY_KW:
                return None
            devices_kw[device] = (min(powers_kw) + max(powers_kw)) / 2
        return _Moment(sample.at, sample.value, devices_kw)


def meters_of(
    devices: Sequence[Appliance], includes: Mapping[str, Sequence[str]], lag_s: float
) -> dict[Appliance, Meter]:
    """`includes` is what the home's file says. Only `base`, or else the first meter, may include more."""
    by_name = {device.name: device for device in devices}
    owns = sorted((device for device in devices if device.is_meter), key=lambda own: own.name != "base")
    taken = {name for names in includes.values() for name in names}
    meters = {}
    for own in owns:
        listed = [by_name[name] for name in includes[own.name]] if own.name in includes else None
        is_the_houses = own is owns[0] and own.name not in taken
        others = [each for each in devices if is_the_houses and each is not own and each.name not in taken]
        meters[own] = Meter(own, listed, others, lag_s)
    return meters


def _odds(device: Appliance) -> float:
    return device.port.kept.get(_ODDS, 0.0)


def _may_cover(device: Appliance, start: float, end: float) -> bool:
    """A device that is cut, or a battery on its own, may move just because the rest of the house has."""
    commands = device.commands(start, end)
    return any(told.is_cut for told in commands) if commands else isinstance(device.port.model, Battery)
