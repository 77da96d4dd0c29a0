"""A real household with a battery behind the stand-in for evcc, in simulated time, at the real period."""

import math
import time
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from hushgrid.devices.adapters.evcc import EvccModes
from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.rewriting import under_terms
from hushgrid.market.terms import NO_TERMS
from hushgrid_testbed.evcc import UPDATE_S, SimulatedEvcc
from tests.devices.homes import AGENT, LIMITS

PERIOD_S, STEP_S = 300, 10
ALL_MODES = ["charge", "hold", "normal", "discharge"]


class Interval(NamedTuple):
    setpoint_kw: float
    powers_kw: list[float]


class EvccHome:
    def __init__(self, settings=None, fuse_kw=math.inf, terms=NO_TERMS, **evcc):
        table = {"capacity_kwh": 10, "max_kw": 5, "evcc": {}, "modes": ALL_MODES} | (settings or {})
        devices = parse_device("base", {"preset": "evcc"}, "test"), parse_device("battery", table, "test")
        roof = {
            "kind": "base",
            "topics": {"power_kw": {"topic": "evcc/site/pvPower", "unit": "W", "sign": -1}},
        }
        self._devices = *devices, parse_device("roof", roof, "test")
        self.now, self._interval, self._saved, self._terms = 0.0, -1, None, terms
        self.ports = {each.name: Port(each.port.model, 600, now=lambda: self.now) for each in self._devices}
        self.household = Household(
            self.ports, PERIOD_S, lambda: self.now, main_fuse_kw=fuse_kw, limits=LIMITS, includes={"base": []}
        )
        self.household.take_outlook(FIRST_OUTLOOK, terms)
        self.adapter = EvccModes(devices[1].wiring.evcc, self.ports["battery"])
        self.evcc, self.is_alive = SimulatedEvcc(self._hear, **evcc), True
        self.evcc.update(0)
        self._step()

    def run(self, price, intervals=1, each_step=lambda: None):
        return [self._one((price, price), 0.0, each_step) for _ in range(intervals)]

    def run_at(self, share, each_step=lambda: None):
        """The setpoint is that share of the way from the top of its bid to the bottom."""
        return self._one(LIMITS, share, each_step)

    def _one(self, prices, fill, each_step):
        self._interval += 1
        bids = under_terms(self.household.bids(self._interval, AGENT), self._terms, AGENT[:0], LIMITS)
        schedule = Schedule(self._interval, "hash", prices[0], prices, fill, ())
        setpoints = dispatch(bids, schedule, AGENT[:0], self._saved, LIMITS, 12)
        self._saved = replace(setpoints, acted_at=np.ones(len(setpoints.agent)))
        self.household.act(self._saved)
        result = Interval(setpoints.setpoint_kw[1], [])
        for _ in range(PERIOD_S // STEP_S):
            each_step()
            result.powers_kw.append(self.evcc.power_kw)
            self._step()
        return result

    def _step(self):
        if self.is_alive:
            self.household.tick()
            for payload in self.adapter.messages(self.now, time.time()).values():
                self.evcc.hear(payload, self.now)
        self.evcc.run_for(STEP_S)
        self.now += STEP_S
        if self.now % UPDATE_S == 0:
            self.evcc.update(self.now)

    def _hear(self, topic, payload):
        if topic in self.adapter.state_topics:
            self.adapter.hear(topic, payload.encode(), self.now)
        for device in self._devices:
            for reading, source in device.sources:
                if source.topic == topic:
                    self.ports[device.name].report(reading, source.read(reading, payload.encode()).value)
