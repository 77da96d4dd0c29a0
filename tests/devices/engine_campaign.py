"""A seeded story of one engine: its real household and Modbus adapter, a played controller, and a market.

The judge sees only the ledger, the machine and the faults that the story dealt.
"""

import math
import random
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from hushgrid.devices.adapters.modbus import Refused
from hushgrid.devices.adapters.plant_registers import PlantLink
from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.terms import NO_TERMS
from hushgrid_testbed.engine import Machine
from tests.devices.engines import ENGINE, PERIOD_S, registers
from tests.devices.homes import AGENT, LIMITS

STEP_S, WATCHDOG_S, MIN_KW, REST_S = 10, 30, 2000, 1200
TABLE = ENGINE | {"start_cost": 1, "start_min": 5, "least_run_min": 15, "least_rest_min": REST_S / 60}
TABLE |= {"ramp_down_kw_per_min": 1000, "modbus": registers(502)}
LATE_BY_KW = 200
"""What it ramps while a record is on its way."""
FAULTS = "lost link", "trip", "slow ramp", "restart", "old disk", "empty disk", "outage"


class Controller:
    """It stands in for the adapter's connection. It stops its engine at once when the heartbeat ends."""

    def __init__(self, least_kw):
        self.machine = Machine(TABLE["ramp_kw_per_min"], TABLE["ramp_down_kw_per_min"], TABLE["start_min"])
        self.held, self.beating, self._least_kw = {200: 0, 201: 0}, set(), least_kw
        self.lost_until_s = self._beat_at_s = -math.inf

    def read(self, unit, address, count, is_input=False):
        self._answer()
        return (
            round(1000 * self.machine.output_kw).to_bytes(4) if is_input else self.held[address].to_bytes(2)
        )

    def write(self, unit, address, data):
        self._answer()
        if address == 200 and int.from_bytes(data) < self._least_kw:
            raise Refused("Modbus exception: 3")
        self.held[address] = int.from_bytes(data)
        self._beat_at_s = self.machine.now_s if address == 202 else self._beat_at_s

    def step(self):
        if self.machine.now_s > self._beat_at_s + WATCHDOG_S:
            self.machine.output_kw = self.held[201] = 0
        is_warm = not self._least_kw or self.machine.output_kw or self.held[200] > self._least_kw
        self.machine.step(self.held[201], self.held[200] * bool(is_warm), STEP_S)

    def _answer(self):
        if self.machine.now_s < self.lost_until_s:
            raise ConnectionError("lost")


class Entry(NamedTuple):
    """An interval of the ledger, and what the world did in it."""

    is_fresh: bool
    line_kw: float
    is_confirmed: bool
    is_out: bool
    gave_kw: float
    """At its end."""
    was_cut_off: bool
    """For all of it."""
    had_a_fault: bool


class Story:
    def __init__(self, seed):
        self._draw = draw = random.Random(seed)
        self.plant = Controller(least_kw=draw.choice([0, 0, MIN_KW]))
        self.ledger, self.dealt = [], set()
        self._copies, self._last, self._price = [{}], None, 900.0
        self._outage, self._down_until_s, self._troubled_until_s = range(0), 0.0, 0.0
        self._boot({})

    def play(self, intervals):
        for interval in range(intervals):
            self._interval(interval)
        return self

    def _boot(self, kept):
        device, now = parse_device("it", TABLE, "test"), lambda: self.plant.machine.now_s
        self._port = Port(device.port.model, 600, now=now)
        self._port.kept = dict(kept)
        self._link = PlantLink(device.wiring.modbus, replace(device, port=self._port), self.plant)
        self._household = Household({"it": self._port}, PERIOD_S, now, limits=LIMITS)
        self._household.take_outlook(SignedOutlook(0, 100.0, 50.0, "", (120.0,) * 24), NO_TERMS)

    def _interval(self, interval):
        draw, machine, began_s = self._draw, self.plant.machine, self.plant.machine.now_s
        if interval >= self._outage.stop:
            self._outage = range(0)
        is_out = interval in self._outage[3:]
        self._price = draw.choice([-900.0, 20.0, 900.0, 900.0]) if draw.random() < 0.25 else self._price
        is_fresh = draw.random() > 0.2 or not interval
        self._link._serve()
        self._tell_its_orders(interval - 1)
        bids = self._household.bids(interval, AGENT)
        is_confirmed = not self._household.generators.are_failing
        self._step()
        self._clear(interval, bids, is_fresh, is_out)
        fault_at = draw.randrange(2, 20) if draw.random() < 0.2 else None
        was_cut_off = self.plant.lost_until_s >= began_s + PERIOD_S
        for step in range(1, PERIOD_S // STEP_S):
            if step == fault_at:
                self._deal(draw.choice(FAULTS), interval)
            if self._down_until_s and machine.now_s >= self._down_until_s:
                self._down_until_s = 0.0
                self._tell_its_orders(interval)
                self._household.resume(self._last, began_s + PERIOD_S - machine.now_s)
            self._step()
        machine.is_broken, machine.up_kw_per_min = False, TABLE["ramp_kw_per_min"]
        self._copies.append(dict(self._port.kept))
        line_kw = -self._last.setpoint_kw.sum() if is_fresh else self.ledger[-1].line_kw
        had_a_fault = began_s <= self._troubled_until_s
        self.ledger.append(
            Entry(is_fresh, line_kw, is_confirmed, is_out, machine.output_kw, was_cut_off, had_a_fault)
        )

    def _tell_its_orders(self, interval):
        generators = self._household.generators
        generators.are_out = interval in self._outage[3:]
        generators.out_from = (
            self._outage.start if interval < self._outage.start + 3 and self._outage else math.inf
        )

    def _clear(self, interval, bids, is_fresh, is_out):
        is_off = is_out and (is_fresh or bool(self._last.switched_off))
        prices = (self._price, self._price) if is_fresh and not is_out else None
        schedule = Schedule(interval, "hash", self._price, prices, 0.0, (0,) * is_off)
        sound = bids.select(~np.isin(bids.agent, bids.unsound_agents()))
        setpoints = dispatch(sound, schedule, AGENT[:0], self._last, LIMITS, 12)
        self._last = replace(setpoints, acted_at=np.ones(len(setpoints.agent)))
        self._tell_its_orders(interval)
        self._household.act(self._last)

    def _step(self):
        if not self._down_until_s:
            self._link._serve()
            self._household.tick()
            self._link._serve()
        self.plant.step()

    def _deal(self, fault, interval):
        draw, machine = self._draw, self.plant.machine
        self.dealt.add(fault)
        if fault == "outage":
            self._outage = self._outage or range(interval + 2, interval + 10)
            return
        self._troubled_until_s = max(self._troubled_until_s, machine.now_s)
        if fault == "lost link":
            self.plant.lost_until_s = machine.now_s + draw.choice([20, 60, 200, 900])
            self._troubled_until_s = max(self._troubled_until_s, self.plant.lost_until_s)
        elif fault == "trip":
            machine.is_broken = True
        elif fault == "slow ramp":
            machine.up_kw_per_min /= 4
        else:
            disks = {"restart": self._port.kept, "old disk": draw.choice(self._copies), "empty disk": {}}
            self._boot(disks[fault])
            self._down_until_s = machine.now_s + draw.choice([10, 70])


def broken_promises(story):
    """Returns a sentence on each."""
    ledger, machine, broken = story.ledger, story.plant.machine, []
    for n, (before, entry, after) in enumerate(zip(ledger, ledger[1:], ledger[2:], strict=False), 1):
        is_off_its_line = abs(entry.gave_kw - entry.line_kw) > max(LATE_BY_KW, 0.12 * entry.line_kw)
        is_reported = not (entry.is_confirmed and after.is_confirmed)
        is_excused = is_reported or entry.is_out or before.is_out
        since_fresh = ledger[max(k for k in range(n + 1) if ledger[k].is_fresh) : n + 1]
        may_not_hold = 0 < entry.line_kw < MIN_KW or any(it.had_a_fault or it.is_out for it in since_fresh)
        if is_off_its_line and not is_excused and (entry.is_fresh or not may_not_hold):
            broken.append(f"off its line, and not reported, in interval {n}: {entry}")
        if before.was_cut_off and entry.is_fresh and entry.line_kw:
            broken.append(f"counted while it could not be reached, in interval {n}")
        if before.is_out and before.is_fresh and entry.is_out and entry.gave_kw:
            broken.append(f"ran on while it was out, in interval {n}")
    for stopped_s, run_s, rest_s in zip(machine.stopped_at, machine.runs_s, machine.rests_s, strict=False):
        if run_s and rest_s < REST_S:
            broken.append(f"rested for only {rest_s:g} s, from interval {stopped_s / PERIOD_S:.2f}")
    return broken
