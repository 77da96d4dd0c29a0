"""A car unplugged at a limit of zero (N420), and a clock over a day slow (N421)."""

import datetime

import pytest

from tests.devices.chargers import Garage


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
