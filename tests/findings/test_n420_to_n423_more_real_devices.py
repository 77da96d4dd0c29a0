"""A car unplugged at a limit of zero (N420), a clock over a day slow (N421), sunset (N422), a hang (N423)."""

import datetime
import threading
from unittest import mock

import pytest

from hushgrid.devices.adapters.settings import SunSpecConfig, parse_device
from hushgrid.devices.adapters.sunspec import SunSpecLink
from hushgrid.devices.household import Household
from tests.devices.test_adapters import command
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import AGENT
from tests.findings.test_n372_to_n376_real_devices import Garage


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
    return garage.link._fault()


def test_n421_a_charge_by_a_clock_that_is_over_a_day_slow_is_reported(garage):
    assert "set its clock" in (fault_after(garage, "Charging", hours_ago=25) or "")
    assert fault_after(garage, "Charging", hours_ago=23) is None


def test_n421_an_old_message_from_its_queue_does_not_free_a_car_that_waits(garage):
    assert fault_after(garage, "SuspendedEVSE", hours_ago=25) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N422: at zero, no reading shows the sun")
def test_n422_an_inverter_that_was_held_at_zero_through_sunset_offers_nothing():
    device = parse_device("solar", {"peak_kw": 6}, "test")
    link, registers = SunSpecLink(SunSpecConfig("127.0.0.1"), device), mock.Mock()
    registers.power_kw.return_value = -5.0
    link._read(registers)
    device.port.command = command(0.0)
    link._follow(registers)
    registers.power_kw.return_value = 0.0
    link._read(registers)
    assert device.port.latest("available_kw") == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N423: it keeps the household's lock")
def test_n423_a_model_that_hangs_does_not_hold_up_the_adapters():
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
