"""The room that a main fuse leaves on its fullest phase. No I/O.

Nobody says which phase a device is on, so each is taken to be on the fullest. A current is counted as the
power that it would carry on one phase, at the fuse's voltage.
- A car counts at the current that it is told, which is the same on however many phases it uses.
- Any other device counts at its power, divided by its phases.
- What a device gives makes room for the others only if it is on every phase.
- The rest of the house is what a meter's phases show, less the devices that it includes. That is a span,
  since their phases are unknown, and they may have just moved. The rest stays as it was while that fits.
- While the phases are late to show a step of the meter's power, that step counts as on the fullest.
- Phases that are read as powers show no voltage, so the fuse carries only what it would at the lowest.
- Without readings by the phase, a meter counts as any other device does. What is drawn then counts as at
  the lowest voltage, but for a car's current. A car may have its least if that fits at the fuse's voltage.
"""

import math
from collections.abc import Mapping, Sequence
from itertools import product
from typing import Annotated, NamedTuple

import msgspec

from hushgrid.devices.adapters.port import PHASE_AMPS, PHASE_KW
from hushgrid.devices.appliance import Appliance
from hushgrid.devices.limits import SAME_KW, SIGNS, Room, Share
from hushgrid.devices.metering import Meter
from hushgrid.devices.models.car import Car
from hushgrid.devices.phase_readings import NOISE_KW, PhaseReadings
from hushgrid.devices.rooms import Limit
from hushgrid.devices.trace import Sample

_MOST_ON_ONE_PHASE_KW = 7.4
"""A device that is rated for more, which is 32 A, is taken to be on every phase unless its file says."""
_LOWEST_VOLTAGE = 0.9
"""The mains may be this share of their nominal voltage."""
_NOISE_PHASES = 0.2


class Fuse(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    amps: Annotated[float, msgspec.Meta(ge=6, le=5000)]
    """On each phase."""
    phases: Annotated[int, msgspec.Meta(ge=1, le=3)]
    volts: Annotated[float, msgspec.Meta(ge=100, le=300)] = 230.0
    """From a phase to neutral."""

    @property
    def phase_kw(self) -> float:
        return self.amps * self.volts / 1000

    @property
    def total_kw(self) -> float:
        return self.phases * self.phase_kw


class _Load(NamedTuple):
    kw: float
    """On each of its phases."""
    phases: int


class Phases:
    def __init__(self, fuse: Fuse, devices: Sequence[Appliance], meters: Mapping[Appliance, Meter]) -> None:
        self.fuse, self._devices, self._meters = fuse, devices, meters
        self._rests_kw: dict[tuple[Appliance, int], float] = {}
        """The latest that was worked out from readings by the phase, by meter and direction."""
        self._readings = {own: PhaseReadings(own.port) for own in meters}
        self._whole_rests_kw: dict[Appliance, float] = {}
        """By meter, the rest of the house on all phases, when those last were up to date."""

    def limit(self) -> Limit:
        is_by_powers = any(self._phases_kw(own) and not self._currents_kw(own) for own in self._meters)
        most_kw = self.fuse.phase_kw * (_LOWEST_VOLTAGE if is_by_powers else 1.0)
        room = Room(*(most_kw - sum(self._rest_kw(own, sign) for own in self._meters) for sign in SIGNS))
        shares = {device: self.share(device) for device in self._devices}
        if is_by_powers or all(map(self._phases_kw, self._meters)):
            return Limit(room, shares)
        rooms_kw = [room.import_kw - (1 - _LOWEST_VOLTAGE) * most_kw]
        for car in (each for each in self._devices if isinstance(each.port.model, Car)):
            least_kw = shares[car].of(car.least_on_kw)
            shares[car] = shares[car]._replace(part=_LOWEST_VOLTAGE * shares[car].part)
            if least_kw <= room.import_kw + SAME_KW and not car.is_an_idle_car:
                rooms_kw.append(_LOWEST_VOLTAGE * least_kw + SAME_KW)
        return Limit(room._replace(import_kw=max(rooms_kw)), shares)

    def metered_limit(self) -> Limit:
        """Returns the room that the meters' own phases leave, if each device is at its last reading."""
        rooms_kw = (
            self.fuse.phase_kw - sum(self._metered_rest_kw(own, sign) for own in self._meters)
            for sign in SIGNS
        )
        return Limit(Room(*rooms_kw), {device: self.share(device) for device in self._devices})

    def assume_the_worst(self, sign: int) -> None:
        """Takes the rest of the house to be the most that its span allows, in that direction."""
        for own in self._meters:
            self._rests_kw.pop((own, sign), None)

    def share(self, device: Appliance) -> Share:
        fuse, port = self.fuse, device.port
        is_placed = not any(device in meter.in_doubt for meter in self._meters.values())
        if isinstance(car := port.model, Car):
            kw_per_amp = float(car.kw_per_amp) * min(1.0, device.response.draws.share)
            return Share(fuse.volts / 1000 / kw_per_amp, makes_room=is_placed and fuse.phases == 1)
        is_large = port.rated_kw > _MOST_ON_ONE_PHASE_KW and not device.is_meter
        phases = min(port.phases or (fuse.phases if is_large else 1), fuse.phases)
        return Share(1 / phases, is_placed and phases == fuse.phases)

    def _rest_kw(self, own: Appliance, sign: int) -> float:
        """What the rest of the house draws on its fullest phase, or with a `sign` of -1 what it gives."""
        meter = self._meters[own]
        if (phases := self._phases_kw(own)) is None:
            self._rests_kw.pop((own, sign), None)
            return min(self.share(own).of(sign * meter.rest_kw()), self.fuse.phase_kw)
        at = min(phase.at for phase in phases)
        spans = [
            self._loads(device, span_kw, at)
            for device, span_kw in meter.parts_kw(at, more_sun=sign < 0).items()
        ]
        fullest_kw = [
            max(sign * kw for kw in _less(phases, [span[end] for span in spans], evenly))
            for end, evenly in product((0, 1), (True, False))
        ]
        rest_kw = min(max(self._rests_kw.get((own, sign), math.inf), min(fullest_kw)), max(fullest_kw))
        self._rests_kw[own, sign] = rest_kw
        if not self._readings[own].awaits_the_rest:
            self._whole_rests_kw[own] = meter.rest_kw()
        if not self._readings[own].is_behind:
            return rest_kw
        risen_kw = sign * (meter.rest_kw() - self._whole_rests_kw.get(own, 0.0))
        return rest_kw + self.share(own).part * max(0.0, risen_kw)

    def _metered_rest_kw(self, own: Appliance, sign: int) -> float:
        """Without readings by the phase, only the load that is surely no device's counts as on one phase."""
        meter = self._meters[own]
        if (phases := self._phases_kw(own)) is None:
            return min(self.share(own).of(min(sign * kw for kw in meter.rests_kw())), self.fuse.phase_kw)
        within = *meter.included, *meter.in_doubt
        devices_kw = sum(self.share(device).of(sign * device.port.fixed_kw()) for device in within)
        return max(sign * phase.value for phase in phases) - devices_kw

    def _loads(self, device: Appliance, span_kw: tuple[float, float], at: float) -> tuple[_Load, _Load]:
        """The least and the most. A car that draws less than it is told may be using fewer phases."""
        part = 1 / self.fuse.phases if device.is_meter else self.share(device).part
        phases = min(max(1, round(1 / part)), self.fuse.phases)
        least, most = (_Load(part * kw, phases) for kw in span_kw)
        if isinstance(car := device.port.model, Car):
            commands = device.commands(at, at)
            told_amps = commands[-1].kw / car.kw_per_amp if commands else car.max_amps
            told_kw = float(max(told_amps, car.min_amps)) * self.fuse.volts / 1000
            if most.kw < told_kw:
                used = max(1, math.ceil(phases * most.kw / told_kw - _NOISE_PHASES))
                most = _Load(most.kw * phases / used, used)
            if not device.response.draws.is_proportion:
                least = _Load(least.kw * phases / car.phases, car.phases)
        return least, most

    def _currents_kw(self, own: Appliance) -> list[Sample] | None:
        return own.port.phases_kw(PHASE_AMPS[: self.fuse.phases], self.fuse.volts / 1000)

    def _phases_kw(self, own: Appliance) -> list[Sample] | None:
        """None if the meter does not give them, or if they can't be right."""
        phases = self._currents_kw(own) or own.port.phases_kw(PHASE_KW[: self.fuse.phases], 1.0)
        whole = self._readings[own].whole(phases)
        return whole.signed if whole else None


def _less(phases: Sequence[Sample], loads: Sequence[_Load], evenly: bool) -> list[float]:
    """The phases without those loads, placed so as to leave them as even as they can be, or as uneven.

    A load is never placed so as to leave a phase giving power, if it can be placed otherwise.
    """
    rests_kw = [phase.value for phase in phases]
    for load in sorted(loads, key=lambda load: (load.kw > 0, -load.phases, -abs(load.kw))):
        rests_kw.sort(reverse=load.kw > 0)
        if not evenly and load.kw > 0:
            able = sum(kw > load.kw - NOISE_KW for kw in rests_kw)
            first = max(0, able - load.phases)
        elif not evenly and rests_kw[0] > -NOISE_KW:
            first = len(rests_kw) - load.phases
        else:
            first = 0
        for phase in range(first, first + load.phases):
            rests_kw[phase] -= load.kw
    return rests_kw
