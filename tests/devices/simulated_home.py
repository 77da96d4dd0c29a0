"""A home in simulated time: a real household, the real rule for setpoints, and devices that may misbehave.

Each second the devices act on their commands, and the home's true power is noted.
"""

import math
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import msgspec
import numpy as np

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sunlight import Sunlight
from hushgrid.devices.household import Household
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.rewriting import under_terms
from hushgrid.market.terms import NO_TERMS
from tests.devices.homes import AGENT, LIMITS

CHEAP, DEAR, NEGATIVE = 5.0, 600.0, -200.0
PERIOD_S = 60
"""Shorter than a real one, to spare the tests' time."""


@dataclass
class Device:
    """`does` turns the power that it is told into the power that it draws."""

    table: dict
    readings: dict = field(default_factory=dict)
    does: object = lambda told_kw: told_kw
    own_kw: float = 0.0
    reports_every_s: int = 1
    power_kw: float = 0.0
    is_online: bool = True
    """Otherwise it goes on as it was, and reports nothing."""
    period_s: int = PERIOD_S

    def step(self, port, left_s):
        self.power_kw = self.own_kw if port.command is None else self.does(port.command.setpoint_kw)


class Charger(Device):
    """Below its least current it runs at that for the first part of the interval."""

    def step(self, port, left_s):
        car, command = port.model, port.command
        amps, share = (
            (car.max_amps, 1) if command is None else car.current(command.setpoint_kw, port.spare_kw)
        )
        is_on = share > 0 and left_s >= (1 - share) * self.period_s
        self.power_kw = self.does(float(amps * car.kw_per_amp * is_on)) * (self.readings["needed_kwh"] > 0)
        self.readings["needed_kwh"] = max(0.0, self.readings["needed_kwh"] - self.power_kw / 3600)
        self.readings["leaves_in_h"] -= 1 / 3600


class Inverter(Device):
    """It has `own_kw` of sun, and reports only its output. That rises by at most `rise_kw` a second."""

    rise_kw = math.inf

    def step(self, port, left_s):
        most_kw = port.most_given_kw
        self.power_kw = -min(self.own_kw, self.does(most_kw), self.rise_kw - self.power_kw)


def battery(**how):
    return Device({"kind": "battery", "capacity_kwh": 100, "max_kw": 5}, {"soc_percent": 50}, **how)


def charger(needed_kwh=20, leaves_in_h=10, phases=3, **how):
    table = {"kind": "car", "max_amps": 16, "phases": phases}
    return Charger(table, {"needed_kwh": needed_kwh, "leaves_in_h": leaves_in_h}, **how)


def heat_pump(indoor_c=20.5, **how):
    return Device({"kind": "heat_pump", "max_kw": 3}, {"indoor_c": indoor_c, "outdoor_c": 0}, **how)


def inverter(sun_kw, **how):
    return Inverter({"kind": "solar", "peak_kw": 6}, own_kw=sun_kw, **how)


class Interval(NamedTuple):
    counted_kw: float
    """By the market. NaN if it did not clear."""
    house_kw: list[float]
    devices_kw: list[float]

    @property
    def error_kw(self):
        """Once the setpoints have come."""
        return abs(self.counted_kw - np.mean(self.house_kw[2:]))


class SimulatedHome:
    """Its meter shows `load_kw`, and the devices that are named in `behind_meter`."""

    fuse = None
    """To be kept by the phase."""

    def __init__(
        self, load_kw=0.5, fuse_kw=math.inf, terms=NO_TERMS, behind_meter=(), includes=None, **devices
    ):
        self.load_kw, self.behind_meter, self.devices, self.meter_every_s = load_kw, behind_meter, devices, 1
        self.now, self.interval, self._saved, self._terms = 0.0, -1, None, terms
        tables = {"base": {"max_kw": 40}} | {name: device.table for name, device in devices.items()}
        models = {name: parse_device(name, table, "test").port.model for name, table in tables.items()}
        self.ports = {name: Port(model, 600, now=lambda: self.now) for name, model in models.items()}
        for name, device in devices.items():
            device.period_s = self.period_s
            self.ports[name].phases = device.table.get("phases")
            self.ports[name].sun = Sunlight(seed=0) if isinstance(device, Inverter) else None
        self._includes, self._fuse_kw = {} if includes is None else {"base": includes}, fuse_kw
        self.restart()
        for _ in range(3):
            self._second(0)

    @property
    def period_s(self):
        return PERIOD_S

    def rewrite(self, bids):
        """As a host does for a relief."""
        return bids

    def restart(self):
        """Only what the ports keep is left."""
        self.household = Household(
            self.ports,
            self.period_s,
            lambda: self.now,
            main_fuse_kw=self._fuse_kw,
            limits=LIMITS,
            includes=self._includes,
            main_fuse=self.fuse,
        )
        self.household.take_outlook(FIRST_OUTLOOK, self._terms)

    def restart_and_take_up(self):
        self.restart()
        self.household.resume(self._saved, self.period_s - (self.now - 3) % self.period_s)

    def choose(self, name, **settings):
        self.ports[name].model = msgspec.structs.replace(self.ports[name].model, **settings)

    def shown(self, name):
        status = self.household.status().devices[name]
        return " ".join([status.problem or "", *status.notes]).strip()

    def run(self, price, intervals=1, at={}):  # noqa: B006
        """A price of None is an outage. `at` has what happens at some seconds of each interval."""
        return [self._interval(price, at) for _ in range(intervals)]

    def _interval(self, price, at):
        self.interval += 1
        bids = under_terms(self.household.bids(self.interval, AGENT), self._terms, AGENT[:0], LIMITS)
        bids = self.rewrite(bids)
        assert not len(bids.unsound_agents())
        bracket = None if price is None else (price, price)
        self._price = self._price if price is None else price
        schedule = Schedule(self.interval, "hash", self._price, bracket, 0.0, ())
        setpoints = dispatch(bids, schedule, AGENT[:0], self._saved, LIMITS, 12)
        self._saved = replace(setpoints, acted_at=np.ones(len(setpoints.agent)))
        result = Interval(math.nan if price is None else setpoints.setpoint_kw.sum(), [], [])
        self.household.act(self._saved)
        for second in range(self.period_s):
            at.get(second, lambda: None)()
            self._second(self.period_s - second)
            result.devices_kw.append(sum(device.power_kw for device in self.devices.values()))
            result.house_kw.append(self.load_kw + result.devices_kw[-1])
        return result

    def _second(self, left_s):
        self.now += 1
        for name, device in self.devices.items():
            if device.is_online:
                self._step(name, left_s)
        if self.now % self.meter_every_s == 0 or self.now == 1:
            self._read_meter()
        self.household.tick()

    def _step(self, name, left_s):
        device = self.devices[name]
        device.step(self.ports[name], left_s)
        if self.now % device.reports_every_s == 0 or self.now == 1:
            for reading, value in {"power_kw": device.power_kw, **device.readings}.items():
                self.ports[name].report(reading, value)

    def _read_meter(self):
        behind_kw = sum(self.devices[name].power_kw for name in self.behind_meter)
        self.ports["base"].report("power_kw", self.load_kw + behind_kw)
