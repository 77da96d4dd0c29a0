"""Homes to test on: a household with made-up readings, and one life of a whole agent."""

import math
import time
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.rewriting import under_terms
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.market.timetable import Timetable
from hushgrid.services.home import home as homes
from hushgrid.services.home.config import load_home
from hushgrid.services.host.journal import FileJournal

AGENT = np.zeros(1, np.int32)
LIMITS = -1000, 17_500


def fresh(**powers_kw):
    zeros = np.zeros(len(powers_kw), np.int32)
    rows = zeros, np.arange(len(zeros)), np.array([*powers_kw.values()], float), zeros, zeros > 0, zeros + 1.0
    return Setpoints(0, "hash", 80.0, tuple(powers_kw), *rows)


class Agent:
    """One life of a home's agent in a box, ten seconds into interval 0."""

    def __init__(self, folder, devices, terms=NO_TERMS, top=""):
        gate_at = round(time.time()) - 10
        (folder / "node.toml").write_text(f"number = 0\n[timetable]\nfirst_gate_at = {gate_at}\n")
        (folder / "home.toml").write_text(f'host = "node.toml"\n{top}\n[mqtt]\n{devices}')
        config = load_home(folder / "home.toml", asks_later=True)
        config.host.data_dir.mkdir(parents=True, exist_ok=True)
        fleet = mock.Mock(limits=(-1000, 1000), rating_of=np.full(1, 99.0).take, terms_at=lambda _: terms)
        runtime = mock.Mock(now=time.monotonic, wall=time.time, **{"membership.fleet": fleet})
        self.journal = FileJournal(folder / "journal", None)
        self.home = homes._Home(config, runtime, print, lambda at: homes._saved_bids(self.journal, at))
        self.home.host = mock.Mock(**{"device.clock.own": time.time, "device.clock.latest_own": time.time})
        self.home.host.newest_record, self.home.host.lost_intervals = (None, None), 0
        self.ports = {device.name: device.port for device in config.devices}

    def report(self, device, **readings):
        for name, value in readings.items():
            self.ports[device].report(name, value)
        self.home._household.tick()

    def take_up(self, setpoints, when):
        if when == "acted on before":
            self.home.resume_saved(setpoints)
        else:
            self.home.act(setpoints)

    @property
    def stale_for(self):
        return self.home._household.status().stale_for


def base(power_kw):
    return {"kind": "base"}, {"power_kw": power_kw}


def solar(sun_kw, **more):
    return {"kind": "solar", "peak_kw": 15, **more}, {"power_kw": -sun_kw, "available_kw": sun_kw}


def battery(soc_percent):
    return {"kind": "battery", "capacity_kwh": 13, "max_kw": 5}, {"power_kw": 0, "soc_percent": soc_percent}


def car(needed_kwh=20, **more):
    table = {"kind": "car", "max_amps": 16, "phases": 3, **more}
    return table, {"power_kw": 0, "needed_kwh": needed_kwh, "leaves_in_h": 10}


class Home:
    def __init__(self, fuse_kw=math.inf, limits=LIMITS, outlook=FIRST_OUTLOOK, terms=NO_TERMS, **devices):
        self.devices = {name: parse_device(name, table, "test") for name, (table, _) in devices.items()}
        ports = {name: device.port for name, device in self.devices.items()}
        for name, (_, readings) in devices.items():
            for reading, value in readings.items():
                ports[name].report(reading, value)
        self.household = Household(ports, 300, main_fuse_kw=fuse_kw, limits=limits)
        self.household.take_outlook(outlook, terms)
        self._limits, self._terms = limits, terms

    def power_kw(self, price, device=None):
        """At a gate, as the market sees it."""
        bids = under_terms(self.household.bids(0, AGENT), self._terms, AGENT[:0], self._limits)
        row_kw = bids.power_kw(price, self._limits)
        return (row_kw[bids.device == bids.names.index(device)] if device else row_kw).sum()


def envelope(limit_kw):
    return NO_TERMS.with_envelopes(np.full(1, limit_kw), np.full(1, limit_kw))


FUSE = "main_fuse = { amps = 200, phases = 3 }"
SOLAR = "[devices.solar]\npeak_kw = 6\n"
BATTERY = "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5\n"
PLUGGED_IN = {"power_kw": 0, "needed_kwh": 10, "leaves_in_h": 8}
ENVELOPE = NO_TERMS.with_envelopes(np.array([2.0]), np.array([2.0]))


each_restart = pytest.mark.parametrize("when", ["acted on before", "the record comes later"])


def restarted(folder, devices, gates_later):
    agent = Agent(folder, devices)
    first_gate_at = agent.home._timetable.first_gate_at - 300 * gates_later
    agent.home._timetable = Timetable(first_gate_at=first_gate_at, period_s=300)
    return agent
