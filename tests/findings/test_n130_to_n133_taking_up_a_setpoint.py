"""What a home lost at a restart or a new connection.

An inverter's curtailment (N130), its envelope (N131), a generator's zero (N132).
Also, a setpoint that had to be cut was called fresh (N133).
"""

import math
import socket
import time
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.services.home import home as homes
from hushgrid.services.home.config import load_home
from hushgrid.services.host.frozen import Frozen
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.sunspec import SimulatedInverter
from tests.devices import test_holding
from tests.devices.test_sunspec import connected, hurry, reads  # noqa: F401
from tests.support import eventually

AGENT = np.zeros(1, np.int32)
SOLAR = "[devices.solar]\npeak_kw = 6\n"
BATTERY = "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5\n"
CAR = "[devices.car]\n"
PLUGGED_IN = {"power_kw": 0, "needed_kwh": 10, "leaves_in_h": 8}
ENVELOPE = NO_TERMS.with_envelopes(np.array([2.0]), np.array([2.0]))


def fresh(**powers_kw):
    zeros = np.zeros(len(powers_kw), np.int32)
    rows = zeros, np.arange(len(zeros)), np.array([*powers_kw.values()], float), zeros, zeros > 0, zeros + 1.0
    return Setpoints(0, "hash", 80.0, tuple(powers_kw), *rows)


class Agent:
    """One life of a home's agent, ten seconds into interval 0."""

    def __init__(self, folder, devices, terms=NO_TERMS):
        gate_at = round(time.time()) - 10
        (folder / "node.toml").write_text(f"number = 0\n[timetable]\nfirst_gate_at = {gate_at}\n")
        (folder / "home.toml").write_text(f'host = "node.toml"\n[mqtt]\n{devices}')
        config = load_home(folder / "home.toml")
        config.host.data_dir.mkdir(parents=True, exist_ok=True)
        fleet = mock.Mock(limits=(-1000, 1000), rating_of=np.full(1, 99.0).take, terms_at=lambda _: terms)
        runtime = mock.Mock(now=time.monotonic, wall=time.time, **{"membership.fleet": fleet})
        self.journal = FileJournal(folder / "journal", None)
        self.home = homes._Home(config, runtime, print, lambda at: homes._saved_bids(self.journal, at))
        self.home.host = mock.Mock(**{"device.clock.own": time.time, "device.clock.latest_own": time.time})
        self.ports = {device.name: device.port for device in config.devices}

    def report(self, device, **readings):
        for name, value in readings.items():
            self.ports[device].report(name, value)
        self.home._household.tick()

    def take_up(self, setpoints, when):
        if when == "acted on before":
            self.home._fresh_until.note(0, 290)
            self.home.resume_saved(setpoints)
        else:
            self.home.act(setpoints)

    @property
    def stale_for(self):
        return self.home._household.status().stale_for


each_restart = pytest.mark.parametrize("when", ["acted on before", "the record comes later"])


class SlowInverter(SimulatedInverter):
    """Its output does not rise while `is_slow`."""

    is_slow = False
    _output_kw = 0.0

    def _put_output(self, output_kw):
        self._output_kw = min(output_kw, self._output_kw) if self.is_slow else output_kw
        super()._put_output(self._output_kw)


def once_it_has_been_told_again(inverter, device):
    """A link that has read twice since it reconnected has also passed on its command."""
    dropped = list(inverter._connections)
    for connection in dropped:
        connection.shutdown(socket.SHUT_RDWR)
    eventually(lambda: set(inverter._connections) - set(dropped))
    with mock.patch.object(device.port, "report", wraps=device.port.report) as report:
        eventually(lambda: report.call_count >= 6)
    return inverter.setpoint_kw


@pytest.mark.parametrize("setpoint_kw", [0.0, -2.0])
@pytest.mark.parametrize("restarts", [False, True])
def test_an_inverter_that_is_slow_to_rise_stays_curtailed_and_keeps_its_sun(setpoint_kw, restarts):
    with SlowInverter(sun_kw=5) as inverter:
        with connected(inverter.port) as device:
            reads(device, "available_kw", 5)
            household = Household({"solar": device.port}, 300)
            bids = household.bids(0, AGENT)
            household.act(fresh(solar=setpoint_kw))
            reads(device, "power_kw", setpoint_kw)
            inverter.is_slow = True
            if not restarts:
                assert once_it_has_been_told_again(inverter, device) == pytest.approx(setpoint_kw, abs=0.01)
                return reads(device, "available_kw", 5)
        with connected(inverter.port) as device:
            reads(device, "available_kw", -setpoint_kw)
            Household({"solar": device.port}, 300).resume(fresh(solar=setpoint_kw), 200, bids)
            eventually(lambda: inverter.setpoint_kw == pytest.approx(setpoint_kw, abs=0.01))
            reads(device, "available_kw", 5)


@each_restart
def test_what_the_panels_were_bid_at_comes_from_the_journal(tmp_path, when):
    before = Agent(tmp_path, SOLAR)
    before.report("solar", power_kw=-5, available_kw=5)
    before.journal.prepare()
    before.journal.save("bids", 0, Frozen.of(0, before.home.bids(0, AGENT), 1, None, 0).to_bytes())
    after = Agent(tmp_path, SOLAR)
    after.take_up(fresh(solar=0), when)
    assert after.ports["solar"].offered_kw == 5


@each_restart
@pytest.mark.parametrize(("terms", "spare_kw"), [(ENVELOPE, 0.5), (NO_TERMS, math.inf)])
def test_solar_keeps_its_envelope_after_a_restart(tmp_path, when, terms, spare_kw):
    agent = Agent(tmp_path, SOLAR, terms)
    agent.take_up(fresh(solar=-1.5), when)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    assert (agent.ports["solar"].command[:2], agent.ports["solar"].spare_kw) == ((-1.5, False), spare_kw)


@each_restart
def test_a_car_keeps_the_envelope_until_the_battery_that_it_leant_on_is_back(tmp_path, when):
    agent = Agent(tmp_path, CAR + BATTERY, ENVELOPE)
    agent.take_up(fresh(car=7, battery=-5), when)
    agent.report("car", **PLUGGED_IN)
    assert (agent.ports["car"].command[:2], agent.stale_for) == ((pytest.approx(2), True), 1)
    agent.report("battery", power_kw=0, soc_percent=80)
    assert (agent.ports["car"].command[:2], agent.stale_for) == ((pytest.approx(7), False), 0)


@each_restart
def test_only_a_setpoint_that_has_to_be_cut_is_stale(tmp_path, when):
    agent = Agent(tmp_path, CAR + BATTERY + "[devices.base]\n")
    agent.take_up(fresh(car=4, battery=-5, base=1), when)
    agent.report("base", power_kw=1.3)
    agent.report("car", **PLUGGED_IN)
    assert agent.stale_for == 0
    agent.report("battery", power_kw=0, soc_percent=21)
    car, battery = agent.ports["car"].command, agent.ports["battery"].command
    assert battery.setpoint_kw > -2 and battery.stale and agent.stale_for == 1
    assert car[:2] == (4, False)


@pytest.mark.parametrize("trouble", ["paused", "silent"])
def test_a_generator_that_is_out_keeps_its_zero_through_a_restart(trouble):
    home = test_holding.Home("generator")
    home.report()
    home.port.paused = trouble == "paused"
    home.port.fault = "silent" if trouble == "silent" else None
    home.clear(fresh=True, switched_off=(0,))
    for switched_off, command in ((0,), (0, False)), ((1,), None):
        port = parse_device("generator", home.settings, "test").port
        Household({"generator": port}, 300).resume(replace(home.saved, switched_off=switched_off), 100)
        assert (port.command and port.command[:2]) == command


def test_after_a_restart_a_device_has_the_same_setpoint_or_none(tmp_path):
    agent = Agent(tmp_path, CAR)
    agent.take_up(fresh(car=4), "acted on before")
    agent.report("car", **PLUGGED_IN | {"needed_kwh": 0.3})
    command = agent.ports["car"].command
    assert command is None or command.setpoint_kw == 4


@each_restart
def test_so_do_panels_that_have_less_sun_by_now(tmp_path, when):
    agent = Agent(tmp_path, SOLAR)
    agent.take_up(fresh(solar=-4), when)
    agent.report("solar", power_kw=-1, available_kw=1)
    assert (agent.ports["solar"].command[:2], agent.stale_for) == ((-4, False), 0)


def test_but_one_that_is_only_held_keeps_to_what_the_car_needs(tmp_path):
    agent = Agent(tmp_path, CAR)
    agent.home.resume_saved(fresh(car=4))
    agent.report("car", **PLUGGED_IN | {"needed_kwh": 0})
    assert agent.ports["car"].command[:2] == (0, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N133: that would pass its owner's reserve")
def test_a_battery_that_has_run_down_meanwhile_has_the_same_setpoint_or_none(tmp_path):
    agent = Agent(tmp_path, BATTERY)
    agent.take_up(fresh(battery=-5), "acted on before")
    agent.report("battery", power_kw=0, soc_percent=21)
    command = agent.ports["battery"].command
    assert command is None or command.setpoint_kw == -5
