"""What a home's devices are told in stale intervals, with the real rule for holding in between."""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.bids import NO_LIMITS
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.setpoints import Setpoints
from tests.devices.simulated_home import DEAR, SimulatedHome, battery

AGENT = np.zeros(1, np.int32)
PRICE = 20.0
KINDS = {
    "solar": ({"peak_kw": 6}, {"power_kw": -2, "available_kw": 3}),
    "battery": ({"capacity_kwh": 10, "max_kw": 5}, {"power_kw": 1, "soc_percent": 50}),
    "heat_pump": ({"max_kw": 3}, {"power_kw": 1, "indoor_c": 20, "outdoor_c": 5}),
    "car": ({}, {"power_kw": 1, "needed_kwh": 10, "leaves_in_h": 8}),
    "generator": ({"max_kw": 9, "ramp_kw_per_min": 9, "cost": {"a": 1, "b": 5}}, {"power_kw": -1}),
}


class Home:
    """One device. Only `saved` outlives a restart."""

    def __init__(self, kind):
        self.kind = kind
        self.settings, self.readings = KINDS[kind]
        self.saved = None
        self.restart()

    def restart(self):
        self.port = parse_device(self.kind, self.settings, "test").port
        self.household = Household({self.kind: self.port}, 300)

    def report(self):
        self.port.fault = None
        for name, value in self.readings.items():
            self.port.report(name, value)

    def clear(self, fresh, switched_off=()):
        interval = self.saved.interval + 1 if self.saved else 0
        schedule = Schedule(interval, "hash", PRICE, (PRICE, PRICE) if fresh else None, 0.0, switched_off)
        bids = self.household.bids(interval, AGENT)
        setpoints = dispatch(bids, schedule, AGENT[:0], self.saved, NO_LIMITS, 12)
        self.saved = Setpoints.from_bytes(replace(setpoints, acted_at=np.ones(1)).to_bytes())
        self.household.act(self.saved)


@pytest.fixture(params=KINDS)
def home(request):
    return Home(request.param)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_device_that_was_silent_at_the_last_fresh_gate_has_nothing_to_hold(home, restarts):
    home.clear(fresh=True)
    for _ in range(2):
        if restarts:
            home.restart()
        home.report()
        home.clear(fresh=False)
        assert home.port.command is None
    home.clear(fresh=True)
    assert not home.port.command.stale


def test_a_fault_in_a_stale_interval_does_not_become_the_held_setpoint(home):
    home.report()
    home.clear(fresh=True)
    home.port.fault = "broken"
    home.clear(fresh=False)
    home.report()
    home.clear(fresh=False)
    assert home.port.command is None


@pytest.mark.parametrize("take_up", [Household.act, lambda home, saved: home.resume(saved, 100)])
def test_a_restart_does_not_turn_a_guess_into_a_setpoint(home, take_up):
    home.clear(fresh=True)
    home.restart()
    home.report()
    take_up(home.household, home.saved)
    home.household.tick()
    assert home.port.command is None


def test_a_real_setpoint_is_held_across_a_restart(home):
    home.report()
    home.clear(fresh=True)
    given_kw = home.port.command.setpoint_kw
    home.restart()
    home.report()
    home.clear(fresh=False)
    assert home.port.command[:2] == (given_kw, True)


def test_a_home_sits_out_until_a_device_has_said_what_it_draws(home):
    for name in home.readings:
        home.port.report(name, np.nan if name == "power_kw" else home.readings[name])
    assert home.household.bids(0, AGENT).unsound_agents().tolist() == [0]
    assert "no device has reported" in home.household.bid_problem
    home.port.report("power_kw", home.readings["power_kw"])
    home.port.fault = "broken"
    assert not len(home.household.bids(1, AGENT).unsound_agents())
    assert home.household.bid_problem is None


@pytest.mark.parametrize(("record_hash", "holds"), [("hash", False), (None, True)], ids=["record", "outage"])
def test_a_home_that_sat_out_holds_what_a_silent_one_would(home, record_hash, holds):
    """The host keeps the setpoints of an agent that takes no part, and hands them back as stale."""
    home.report()
    home.clear(fresh=True)
    home.restart()
    home.household.bids(1, AGENT)
    home.household.act(replace(home.saved, hash=record_hash, stale_for=np.ones(1, np.int32)))
    assert home.port.command is None
    home.report()
    home.clear(fresh=False)
    assert (home.port.command is not None) == holds
    home.clear(fresh=True)
    home.clear(fresh=False)
    assert home.port.command.stale


def test_a_home_that_is_given_no_setpoint_is_not_shown_as_fresh(home):
    home.clear(fresh=True)
    home.household.act(home.saved.select(np.zeros(1, np.bool_)))
    assert home.household.status().stale_for


def test_a_generator_that_is_out_stays_at_zero_below_its_minimum_and_through_a_restart_or_a_fault():
    home = Home("generator")
    home.settings = home.settings | {"min_kw": 3}
    home.restart()
    home.report()
    home.clear(fresh=True)
    assert home.port.command.setpoint_kw == -9
    for _ in range(15):
        home.clear(fresh=False, switched_off=(0,))
        assert home.port.command.setpoint_kw == 0
    home.restart()
    home.household.resume(home.saved, 100)
    home.report()
    home.household.tick()
    assert home.port.command.setpoint_kw == 0
    home.port.fault = "it does not answer"
    home.clear(fresh=False, switched_off=(0,))
    assert home.port.command.setpoint_kw == 0
    home.report()
    home.clear(fresh=True, switched_off=(1,))
    assert home.port.command.setpoint_kw == -9


@pytest.mark.parametrize("trouble", ["paused", "silent"])
def test_a_generator_that_is_out_keeps_its_zero_through_a_restart(trouble):
    home = Home("generator")
    home.report()
    home.port.paused = trouble == "paused"
    home.port.fault = "silent" if trouble == "silent" else None
    home.clear(fresh=True, switched_off=(0,))
    for switched_off, command in ((0,), (0, False)), ((1,), None):
        port = parse_device("generator", home.settings, "test").port
        Household({"generator": port}, 300).resume(replace(home.saved, switched_off=switched_off), 100)
        assert (port.command and port.command[:2]) == command


@pytest.mark.parametrize(
    ("price", "is_at_once"), [(None, True), (DEAR, False)], ids=["an outage", "a market"]
)
def test_a_pause_counts_at_once_in_an_outage_and_otherwise_from_the_next_bid(price, is_at_once):
    home = SimulatedHome(includes=[], battery=battery())
    home.run(DEAR)
    (interval,) = home.run(price, at={20: lambda: setattr(home.ports["battery"], "paused", True)})
    assert interval.devices_kw[19] == -5 and interval.devices_kw[22] == (0 if is_at_once else -5)
