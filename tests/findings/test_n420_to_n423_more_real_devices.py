"""A car unplugged at a limit of zero (N420), a clock over a day slow (N421), a hang (N423)."""

import datetime
import threading
from unittest import mock

import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.devices.models.battery import Battery
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from tests.devices.chargers import Garage
from tests.devices.homes import AGENT, fresh
from tests.support import eventually


@pytest.fixture
def garage(monkeypatch):
    return Garage(monkeypatch)


@pytest.mark.parametrize("says_that_it_is_back", [True, False])
@pytest.mark.parametrize("had_kwh", [5, 20])
def test_n420_a_car_that_is_unplugged_at_a_limit_of_zero_counts_afresh(garage, had_kwh, says_that_it_is_back):
    garage.charge(had_kwh)
    garage.say("SuspendedEVSE", info="EV side disconnected")
    if says_that_it_is_back:
        garage.say("SuspendedEVSE", after_s=3600)
    garage.session.read_register(50 + had_kwh)
    garage.session.report(garage.now_s)
    assert garage.needed_kwh == 20


def fault_after(garage, status, hours_ago):
    stamp = datetime.datetime.fromtimestamp(garage.now_s - 3600 * hours_ago, datetime.UTC)
    garage.say(status, timestamp=stamp.isoformat())
    garage.charger.report()
    return garage.device.port.fault


def test_n421_a_charge_by_a_clock_that_is_over_a_day_slow_is_reported(garage):
    assert "set its clock" in (fault_after(garage, "Charging", hours_ago=25) or "")
    assert fault_after(garage, "Charging", hours_ago=23) is None


def test_n421_an_old_message_from_its_queue_does_not_free_a_car_that_waits(garage):
    assert fault_after(garage, "SuspendedEVSE", hours_ago=25) is None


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


def test_n423_a_model_that_hangs_does_not_hold_up_the_adapters(hung_home, monkeypatch):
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


def test_n423_it_costs_only_its_own_device_and_only_until_it_returns(hung_home):
    assert returns(hung_home.bids, 0, AGENT)
    hung_home.act(fresh(own=2, battery=2))
    devices = hung_home.status().devices
    assert "took over 1 s" in devices["own"].problem
    assert (devices["own"].setpoint_kw, devices["battery"].setpoint_kw) == (None, 2)
    IS_OVER.set()
    eventually(lambda: hung_home.bids(1, AGENT).names == ("own", "battery"))


def test_n423_a_plan_that_hangs_costs_only_that_plan(hung_home):
    plans = {}
    assert returns(lambda: plans.update(hung_home.plans()[1]))
    assert (len(plans["own"]), len(plans["battery"])) == (0, 24)


# Not strict: the hang and this wait are both a second long, so a busy machine may let it pass.
@pytest.mark.xfail(raises=AssertionError, reason="N423: the lock is kept for the model's whole second")
def test_n423_a_tick_that_begins_during_the_hang_is_over_in_a_second():
    hangs, is_over = threading.Event(), threading.Event()
    port = parse_device("base", {}, "test").port
    port.report("power_kw", 1)
    port.model = mock.Mock(**{"bid.side_effect": lambda *_: (hangs.set(), is_over.wait())})
    household = Household({"own": port}, 300)
    bidding = threading.Thread(target=household.bids, args=(0, AGENT))
    ticking = threading.Thread(target=household.tick)
    bidding.start()
    hangs.wait(60)
    ticking.start()
    ticking.join(1)
    is_held_up = ticking.is_alive()
    is_over.set()
    bidding.join()
    assert not is_held_up
