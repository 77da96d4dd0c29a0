"""A whole house at the real period, with a meter that shows each phase, and devices with real flaws."""

import math
from collections import deque
from dataclasses import dataclass

from hushgrid.devices.adapters.port import PHASE_AMPS
from hushgrid.devices.models.model import runs_at
from hushgrid.devices.phases import Fuse
from hushgrid.market.terms import NO_TERMS
from tests.devices.simulated_home import Device, SimulatedHome, charger

KW_PER_AMP = 0.23
SLACK_AMPS = 1.0
"""A fuse is not passed by less than this, which is within a meter's error."""


@dataclass
class Modal(Device):
    """A battery that takes only modes. `others_kw` is what the rest of its home draws."""

    others_kw: float = 0.0

    def step(self, port, left_s):
        mode = port.command.mode if port.command else "normal"
        wanted_kw = {"charge": 5, "discharge": -5}.get(mode, -self.others_kw)
        self.power_kw = self.does(min(max(wanted_kw, -5 * (mode != "hold")), 5))


class Tank(Device):
    def step(self, port, left_s):
        tank = port.model
        self.power_kw = self.does(tank.max_kw * bool(port.command and runs_at(port.command[0], tank.max_kw)))
        self.readings["water_c"] += self.power_kw / 3600 / tank.kwh_per_c


def modal_battery(soc_percent=50, capacity_kwh=100, modes=("charge", "hold", "normal"), **how):
    table = {"kind": "battery", "capacity_kwh": capacity_kwh, "max_kw": 5, "modes": modes}
    return Modal(table, {"soc_percent": soc_percent}, **how)


def tank(water_c=46, litres=900, max_c=60, **how):
    table = {"kind": "water_heater", "max_kw": 3, "litres": litres, "max_c": max_c}
    return Tank(table, {"water_c": water_c}, **how)


def wallbox(amps=32, phases=1, needed_kwh=60, leaves_in_h=2, **how):
    device = charger(needed_kwh, leaves_in_h, phases, **how)
    device.table["max_amps"] = amps
    return device


def late_by(seconds):
    """Returns a `does` that obeys so much later."""
    told_kw = deque([0.0] * seconds, maxlen=seconds + 1)
    return lambda kw: told_kw.append(kw) or told_kw[0]


class House(SimulatedHome):
    """Its meter includes every device, unless told otherwise. A device on one phase is on the first."""

    period_s = 300

    def __init__(
        self,
        amps=40,
        phases=1,
        terms=NO_TERMS,
        shows_amps=True,
        wired=None,
        inside=None,
        is_said=True,
        **devices,
    ):
        self.fuse, self.shows_amps = Fuse(amps, phases), shows_amps
        self.load_amps, self.power_factor, self.volts = [2.0] * phases, 1.0, 230
        self.wired = {name: range(each.table.get("phases", 1)) for name, each in devices.items()} | (
            wired or {}
        )
        self.fullest_amps = []
        """For each second so far."""
        inside = [*devices] if inside is None else inside
        super().__init__(0, math.inf, terms, inside, inside if is_said else None, **devices)
        self.fullest_amps.clear()

    @property
    def over_s(self):
        return sum(amps > self.fuse.amps + SLACK_AMPS for amps in self.fullest_amps)

    def switch(self, amps, phase=0):
        """Returns what switches on a load of so many amps."""
        return lambda: self.load_amps.__setitem__(phase, self.load_amps[phase] + amps)

    def lose(self, name, fault=None):
        """Returns what takes a device off the network. An adapter that has a connection notes a `fault`."""

        def lost():
            self.devices[name].is_online = False
            self.ports[name].fault = fault

        return lost

    def _amps(self, names):
        amps = list(self.load_amps)
        for name in names:
            for phase in self.wired[name]:
                amps[phase] += 1000 * self.devices[name].power_kw / len(self.wired[name]) / self.volts
        return list(map(abs, amps))

    def _step(self, name, left_s):
        self.load_kw = self.power_factor * self.volts / 1000 * sum(self.load_amps)
        others = (each for other, each in self.devices.items() if other != name)
        self.devices[name].others_kw = self.load_kw + sum(each.power_kw for each in others)
        super()._step(name, left_s)

    def _read_meter(self):
        for name, amps in zip(PHASE_AMPS * self.shows_amps, self._amps(self.behind_meter), strict=False):
            self.ports["base"].report(name, amps)
        super()._read_meter()

    def _second(self, left_s):
        super()._second(left_s)
        self.fullest_amps.append(max(self._amps(self.devices)))
