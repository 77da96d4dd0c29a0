"""An owner's model that hangs costs only its own device."""

import threading

import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.devices.models.battery import Battery
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from tests.devices.homes import AGENT, fresh
from tests.support import PATIENCE_S, eventually


class Hangs(Battery):
    """Built on one of ours, so that it is asked for plans too."""

    def bid(self, reading, outlook):
        CALLS.append(outlook)
        IS_OVER.wait()
        return super().bid(reading, outlook)


CALLS, IS_OVER = [], threading.Event()


@pytest.fixture
def hung_home():
    CALLS.clear()
    IS_OVER.clear()
    table = {"kind": "battery", "capacity_kwh": 10, "max_kw": 3}
    ports = {name: parse_device(name, table, "test").port for name in ("own", "battery")}
    ports["own"].model = Hangs(10, 3)
    for port in ports.values():
        port.report("power_kw", 1)
        port.report("soc_percent", 50)
    household = Household(ports, 300)
    household.take_outlook(FIRST_OUTLOOK._replace(forecast=(50.0,) * 24), NO_TERMS)
    yield household
    IS_OVER.set()


def returns(call, *arguments):
    thread = threading.Thread(target=call, args=arguments, daemon=True)
    thread.start()
    thread.join(60)
    return not thread.is_alive()


def test_a_model_that_hangs_does_not_hold_up_the_adapters(hung_home, monkeypatch):
    """The waits that are asked for are added up, since a busy machine may stretch them."""
    waits_s, join = [], threading.Thread.join

    def count(thread, timeout=None):
        waits_s.extend([timeout] * (thread.name == "model"))
        join(thread, timeout)

    monkeypatch.setattr(threading.Thread, "join", count)
    for interval in range(3):
        assert returns(hung_home.bids, interval, AGENT)
        assert returns(hung_home.tick)
    assert 0 < round(sum(waits_s), 6) <= 1
    eventually(lambda: len(CALLS) == 1)


def test_it_costs_only_its_own_device_and_only_until_it_returns(hung_home):
    assert returns(hung_home.bids, 0, AGENT)
    hung_home.act(fresh(own=2, battery=2))
    devices = hung_home.status().devices
    assert "took over 1 s" in devices["own"].problem
    assert (devices["own"].setpoint_kw, devices["battery"].setpoint_kw) == (None, 2)
    IS_OVER.set()
    eventually(lambda: hung_home.bids(1, AGENT).names == ("own", "battery"))


def test_a_plan_that_hangs_costs_only_that_plan(hung_home):
    plans = {}
    assert returns(lambda: plans.update(hung_home.plans()[1]))
    assert (len(plans["own"]), len(plans["battery"])) == (0, 24)


def test_a_tick_that_begins_during_the_hang_is_over_before_it(hung_home, monkeypatch):
    monkeypatch.setattr("hushgrid.devices.timed_model.LIMIT_S", PATIENCE_S)
    bidding = threading.Thread(target=hung_home.bids, args=(0, AGENT), daemon=True)
    bidding.start()
    eventually(lambda: CALLS)
    assert returns(hung_home.tick) and bidding.is_alive()
