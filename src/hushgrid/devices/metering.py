"""A meter that also measures some of the home's listed devices, so that each is counted once. No I/O.

The meter is bid at the *rest*: its reading, less those devices' powers. Their readings come at other times
than its own, so a device that has just moved may be anywhere in a span. The rest is then the value that fits
that span and is nearest to the rest at the last *steady moment*, when no device was moving. If devices
keep moving, no such moment comes. The rest then stays as it was for as long as that fits.

An overload brings a cut, and with it a span. So from an overload until the next steady moment, the rest is
what it was in that overload, plus whatever the meter has risen by since the cut.

The home's file need not say which devices the meter includes: `meter_evidence` weighs that, from how the
meter and the devices have moved between two steady moments. While it exports, it includes the panels.
"""

import logging
import math
from collections.abc import Mapping, Sequence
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
_LEAST_TRIED_KW = 1.0
_ODDS = "on the meter"
"""Kept by a device's port: the logarithm of the odds that the house's meter includes it."""
_LIKELY = 2.0
_LIKELY_AGAINST_THE_FILE = MOST_EVIDENCE + 1
_TRIAL_EVERY = 24
"""In intervals."""

log = logging.getLogger(__name__)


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
        """It includes the devices that its file has `listed`, and finds out which of the `others` it does."""
        self._own, self._listed, self._others, self._lag_s = own, listed or (), others, lag_s
        self.is_described = listed is not None
        self._steady: _Moment | None = None
        self._overload: _Overload | None = None
        self._last_rest_kw = 0.0
        self._watched_through = -math.inf
        self._exporting: list[Appliance] = []
        """The panels that it is taken to include for now, since it exports."""
        self._intervals = 0
        self._tried_in: dict[Appliance, int] = {}

    @property
    def included(self) -> list[Appliance]:
        return [*self._listed, *dict.fromkeys([*self._found, *self._exporting])]

    @property
    def _found(self) -> list[Appliance]:
        least = _LIKELY_AGAINST_THE_FILE if self.is_described else _LIKELY
        return [device for device in self._others if _odds(device) > least]

    @property
    def finding(self) -> str | None:
        """For its owner."""
        if not (names := [device.name for device in self._found]):
            return None
        listed = ", ".join(f'"{device.name}"' for device in self.included)
        return (
            f"this meter moves with {' and '.join(names)}, so that is taken off it, and counted once. "
            f"If that is right, write includes = [{listed}] under [devices.{self._own.name}]"
        )

    @property
    def in_doubt(self) -> list[Appliance]:
        """The devices of which it is not yet known whether it includes them."""
        return [device for device in self._unproven if device not in self._exporting]

    @property
    def _unproven(self) -> list[Appliance]:
        return [] if self.is_described else list(filter(_is_in_doubt, self._others))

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

        A device that is in doubt may have moved the meter since the last steady moment. With `more_sun`,
        panels that have not reported since may have risen to their limit.
        """
        spans_kw = {device: self._span_kw(device, at) for device in self.included}
        for device, (low_kw, high_kw) in spans_kw.items():
            last = device.port.powers.last
            if more_sun and isinstance(device.port.model, Solar) and last and last.at < at:
                spans_kw[device] = min([low_kw, *(told.low_kw for told in device.commands(at, at))]), high_kw
        if (steady := self._steady) and all(device in steady.devices_kw for device in spans_kw):
            for device in self.in_doubt:
                if (steady_kw := steady.devices_kw.get(device)) is not None:
                    low_kw, high_kw = self._span_kw(device, at)
                    spans_kw[device] = min(0.0, low_kw - steady_kw), max(0.0, high_kw - steady_kw)
        return spans_kw

    def note_overload(self, sign: int, assumes_the_worst: bool) -> None:
        """Call as the fuse is passed, before the cut. A `sign` of -1 is for power that is given."""
        if reading := self._own.port.powers.last:
            rest_kw = self.rests_kw()[sign > 0] if assumes_the_worst else self.rest_kw()
            self._overload = _Overload(reading, rest_kw, sign)

    def _has_eased(self, overload: _Overload) -> bool:
        """Says whether a device has since been told something that would explain a rise of the meter."""
        for device in (*self.included, *self.in_doubt):
            commands = device.commands(overload.reading.at, math.inf)
            loads_kw = [told.high_kw if overload.sign > 0 else -told.low_kw for told in commands]
            is_let_go = bool(commands) and device.port.command is None
            if is_let_go or any(after > before + _NOISE_KW for before, after in pairwise(loads_kw)):
                return True
        return False

    def watch(self) -> None:
        """Call often. It looks at each of the meter's readings, once the devices have reported after it."""
        self._exporting = self._panels_in_its_export()
        devices = [
            device for device in (*self._listed, *self._others) if device.port.latest("power_kw") is not None
        ]
        if not (heard := [last.at for device in devices if (last := device.port.powers.last)]):
            return
        for sample in self._own.port.powers.after(self._watched_through):
            if self._latest(sample.at) + self._lag_s > min(heard):
                break
            self._watched_through = sample.at
            if moment := self._moment(sample, devices):
                if self._steady:
                    self._compare(self._steady, moment)
                self._steady = moment
                if self._overload and moment.at >= self._overload.reading.at:
                    self._overload = None

    def on_trial(self) -> Appliance | None:
        """Call once an interval. A device that is to be bid at half its power, to see if the meter follows.

        That is one that has never moved, though the meter's reading looks as if it held the device's.
        """
        self._intervals += 1
        if self._steady is None or self._own.port.latest("power_kw") is None:
            return None
        for device in self._unproven:
            is_due = self._intervals >= self._tried_in.get(device, -_TRIAL_EVERY) + _TRIAL_EVERY
            rest_kw = self.rest_kw() + device.port.fixed_kw() * (device in self._exporting)
            if is_due and _may_be_hidden(device, rest_kw):
                self._tried_in[device] = self._intervals
                return device
        return None

    def _panels_in_its_export(self) -> list[Appliance]:
        """Returns any panels without which the rest of the house would lately have been giving power."""
        port = self._own.port
        panels = [device for device in self._unproven if isinstance(device.port.model, Solar)]
        if not panels or port.latest("power_kw") is None or (last := port.powers.last) is None:
            return []
        given_kw = {device: -(device.port.latest("power_kw") or 0.0) for device in panels}
        rest_kw = max(sample.value for sample in port.powers.around(last.at - self._lag_s, last.at))
        rest_kw += sum(given_kw.values()) - sum(self._span_kw(device, last.at)[0] for device in self._found)
        return [device for device, kw in given_kw.items() if -_NOISE_KW < rest_kw < kw - 2 * _NOISE_KW]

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

    def _compare(self, before: _Moment, after: _Moment) -> None:
        finding = self.finding
        both = [device for device in after.devices_kw if device in before.devices_kw]
        steps_kw = [after.devices_kw[device] - before.devices_kw[device] for device in both]
        odds = [SUREST if device in self._listed else _odds(device) for device in both]
        covers = [_may_cover(device, before.at, after.at) for device in both]
        step = Step(
            steps_kw, after.meter_kw - before.meter_kw, after.at - before.at, sum(compress(steps_kw, covers))
        )
        for device, old, new in zip(both, odds, weighed(odds, step), strict=True):
            if device in self._others and new != old:
                device.port.kept[_ODDS] = round(new, 1)
        if self.finding != finding:
            log.warning(
                "%s: %s", self._own.name, self.finding or "this meter includes no listed device after all"
            )


def meters_of(
    devices: Sequence[Appliance], includes: Mapping[str, Sequence[str]], lag_s: float
) -> dict[Appliance, Meter]:
    """`includes` is what the home's file says. Only `base`, or else the first meter, finds out."""
    by_name = {device.name: device for device in devices}
    owns = sorted((device for device in devices if device.is_meter), key=lambda own: own.name != "base")
    taken = {name for names in includes.values() for name in names}
    meters = {}
    for own in owns:
        listed = [by_name[name] for name in includes[own.name]] if own.name in includes else None
        finds_out = own is owns[0] and own.name not in taken
        others = [each for each in devices if finds_out and each is not own and each.name not in taken]
        meters[own] = Meter(own, listed, others, lag_s)
    return meters


def _may_cover(device: Appliance, start: float, end: float) -> bool:
    """A device that is cut, or a battery on its own, may move just because the rest of the house has."""
    commands = device.commands(start, end)
    return any(told.is_cut for told in commands) if commands else isinstance(device.port.model, Battery)


def _odds(device: Appliance) -> float:
    return device.port.kept.get(_ODDS, 0.0)


def _is_in_doubt(device: Appliance) -> bool:
    return abs(_odds(device)) <= _LIKELY


def _may_be_hidden(device: Appliance, rest_kw: float) -> bool:
    """The rest of a house draws some power. So one that includes a car shows at least as much as the car."""
    power_kw = device.port.latest("power_kw") or 0.0
    if device.is_unsteered or device.is_meter or abs(power_kw) < _LEAST_TRIED_KW:
        return False
    return rest_kw >= power_kw - _NOISE_KW and (power_kw > 0 or rest_kw < 0)
