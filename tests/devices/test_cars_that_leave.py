"""A home learns that a car has left or come back, however little its charger says."""

import pytest

from hushgrid.devices.adapters.port import Command
from tests.devices.chargers import Garage


@pytest.mark.parametrize("says_that_it_is_back", [True, False])
@pytest.mark.parametrize("had_kwh", [5, 20])
def test_a_car_that_is_unplugged_at_a_limit_of_zero_counts_afresh(garage, had_kwh, says_that_it_is_back):
    garage.charge(had_kwh)
    garage.say("SuspendedEVSE", info="EV side disconnected")
    if says_that_it_is_back:
        garage.say("SuspendedEVSE", after_s=3600)
    garage.session.read_register(50 + had_kwh)
    garage.session.report(garage.now_s)
    assert garage.needed_kwh == 20


def test_a_charger_that_keeps_its_transaction_may_say_that_the_car_has_left(garage):
    garage.charge(5)
    garage.say("SuspendedEV", info="EV side disconnected")
    assert garage.needed_kwh == 0
    garage.say("SuspendedEVSE", after_s=10)
    assert garage.needed_kwh == 20


@pytest.mark.parametrize("back_as", ["SuspendedEVSE", "Charging"])
@pytest.mark.parametrize(
    ("had_kwh", "leaves_after_h", "away_s", "needed_kwh"),
    [(20, 10, 10, 20), (20, 1, 1800, 20), (5, 10, 36_000, 20), (20, 1, 10, 0), (5, 1, 1800, 15)],
    ids=["after its departure", "an errand", "was short", "only slow to stop", "only paused"],
)
def test_if_it_does_not_a_car_that_stirs_may_be_another(
    garage, back_as, had_kwh, leaves_after_h, away_s, needed_kwh
):
    garage.charge(had_kwh)
    garage.say("SuspendedEV", after_s=3600 * leaves_after_h)
    garage.say("SuspendedEV", after_s=away_s)
    garage.say(back_as)
    garage.session.read_register(50 + had_kwh)
    garage.say(back_as)
    assert garage.needed_kwh == needed_kwh


UNPLUGGED = "EV side disconnected"


def limit_amps(garage):
    return garage.schedule()["chargingSchedulePeriod"][0]["limit"]


@pytest.mark.parametrize("comes_back_as", ["Charging", "SuspendedEV"])
def test_a_car_that_has_left_stays_away_until_it_shows_itself(monkeypatch, comes_back_as):
    garage = Garage(monkeypatch)
    garage.charge(5)
    garage.say("SuspendedEV", info=UNPLUGGED)
    garage.device.port.give(Command(0.0, False, garage.now_s + 300, garage.now_s + 320), 0)
    assert limit_amps(garage) == 0
    for status in "SuspendedEVSE", "SuspendedEV":
        garage.say(status, info=UNPLUGGED)
        assert (garage.needed_kwh, limit_amps(garage)) == (0, 6)
    garage.say(comes_back_as, after_s=10)
    assert (garage.needed_kwh, limit_amps(garage)) == (20, 0)


@pytest.mark.parametrize(
    ("info", "then"), [("", (20, 0)), (UNPLUGGED, (0, 6))], ids=["a car has come", "still away"]
)
def test_a_charger_that_was_left_on_is_tried_at_zero_when_its_link_is_back(monkeypatch, info, then):
    garage = Garage(monkeypatch)
    garage.device.port.give(Command(0.0, False, garage.now_s + 300, garage.now_s + 320), 0)
    for status in "SuspendedEV", "SuspendedEVSE", "SuspendedEV":
        garage.say(status, info=UNPLUGGED)
    assert limit_amps(garage) == 6
    garage.connect()
    assert limit_amps(garage) == 0
    garage.say("SuspendedEVSE", info=info)
    assert (garage.needed_kwh, limit_amps(garage)) == then


def test_one_that_is_still_at_zero_would_say_nothing_so_is_turned_on(monkeypatch):
    garage = Garage(monkeypatch)
    garage.device.port.give(Command(0.0, False, garage.now_s + 300, garage.now_s + 320), 0)
    for status in "SuspendedEV", "SuspendedEVSE":
        garage.say(status, info=UNPLUGGED)
    garage.connect()
    assert limit_amps(garage) == 6
