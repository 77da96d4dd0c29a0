"""Simulated homes on three phases, whose meters give their currents at once or apart."""

from hushgrid.devices.adapters.port import PHASE_AMPS
from hushgrid.devices.phases import Fuse
from tests.devices.simulated_home import SimulatedHome

KW_PER_AMP = 0.23


class PhasedHome(SimulatedHome):
    """It has 3 x 25 A. `wired` has each device's phases, and `readings` are those that its meter gives."""

    fuse = Fuse(25, 3)

    def __init__(self, house_amps, wired, readings=(), **devices):
        self.house_amps, self._wired, self._readings, self.seen = house_amps, wired, readings, []
        super().__init__(behind_meter=[*devices], includes=[*devices], **devices)
        del self.seen[0]  # the agent had yet to run

    def amps(self):
        amps = list(self.house_amps)
        for name, phases in self._wired.items():
            for phase in phases:
                amps[phase] += self.devices[name].power_kw / len(phases) / KW_PER_AMP
        return amps

    def _second(self, left_s):
        self.load_kw = KW_PER_AMP * sum(self.house_amps)
        self.household.tick, tick = lambda: None, self.household.tick
        super()._second(left_s)
        for name, amps in zip(self._readings, self.amps(), strict=False):
            self.ports["base"].report(name, abs(amps) if name in PHASE_AMPS else amps * KW_PER_AMP)
        self.seen.append(max(map(abs, self.amps())))
        self.household.tick = tick
        tick()


def with_phases(device, phases):
    device.table["phases"] = phases
    return device


class LateHome(PhasedHome):
    """Its meter is read every 4 s. Each reading comes as many seconds later as `late_s` says."""

    def __init__(self, late_s, *arguments, **devices):
        self._late_s, self._on_their_way = dict(zip(("power_kw", *PHASE_AMPS), late_s, strict=True)), []
        super().__init__(*arguments, **devices)

    def _read_meter(self):
        if self.now % 4 == 1:
            values = KW_PER_AMP * sum(self.amps()), *map(abs, self.amps())
            self._on_their_way += [
                (self.now + s, name, value)
                for (name, s), value in zip(self._late_s.items(), values, strict=True)
            ]
        for at, name, value in self._on_their_way:
            if at == self.now:
                self.ports["base"].report(name, value)
