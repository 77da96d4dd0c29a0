"""A home that restarts remembers its heat pump's limits, a car's progress, and a missed departure."""

import math

import pytest

from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.sg_ready import Relays
from hushgrid.devices.choices import Choices
from tests.devices.owner import CHARGER, EVENING, Home
from tests.devices.pumps import STATES, STEP_S, pump, spells

HOUR_S = 3600
LATE = EVENING + 11.5 * HOUR_S
"""Half an hour after a departure at 07:00."""
FLAT_OUT_KW = 7.36


def states(folder, lives_s, setpoint_kw, **how):
    """At each step of each life. A life has its own clock, and no command at its first step."""
    for life_s in lives_s:
        device = pump(**how)
        choices = Choices([device], folder / "choices.json")
        relays = Relays(device.wiring.sg_ready, device.port)
        for now_s in range(0, life_s, STEP_S):
            sent = relays.messages(now_s, now_s)
            choices.tick(now_s)
            device.port.command = Command(setpoint_kw, False, now_s + 300, now_s + 320)
            yield STATES[sent["one"], sent["two"]]


@pytest.mark.parametrize("lives_h", [[1] * 24, [9, 2, 13], [10, 1, 1, 12]])
def test_restarts_add_no_blocks(tmp_path, lives_h):
    day = spells(states(tmp_path, [hours * HOUR_S for hours in lives_h], 0, off_state=1))
    blocks_s = [lasts_s for state, lasts_s in day if state == 1]
    assert len(blocks_s) <= 3 and max(blocks_s, default=0) <= 2 * HOUR_S
    assert all(lasts_s >= 6 * HOUR_S for state, lasts_s in day[1:-1] if state != 1)


@pytest.mark.parametrize("lives_s", [[900, 900], [900, 60, 60, 900]])
def test_a_pump_that_a_restart_stopped_rests_before_it_is_started_again(tmp_path, lives_s):
    _, running, resting, again = spells(states(tmp_path, lives_s, 3))
    assert (running, resting[0], again[0]) == ((3, 890), 2, 3) and resting[1] >= 600


def test_one_that_had_rested_starts_at_once(tmp_path):
    list(states(tmp_path, [900], 3))
    list(states(tmp_path, [900], 0))
    assert list(states(tmp_path, [20], 3)) == [2, 3]


@pytest.mark.parametrize("stops_at", [EVENING, LATE - 60])
@pytest.mark.parametrize(("needed_kwh", "must_kw"), [(5, FLAT_OUT_KW), (0, 0)])
def test_a_car_that_is_late_for_a_chosen_departure_still_hurries(tmp_path, stops_at, needed_kwh, must_kw):
    home = Home(tmp_path)
    home.choices.choose({"car/departure": "07:00"})
    home.choices.tick(EVENING)
    home.ports["car"].report("needed_kwh", needed_kwh)
    home.choices.tick(stops_at)
    restarted = Home(tmp_path)
    assert restarted.must_kw(LATE)["car"] == must_kw
    restarted.choices.choose({"car/departure": "06:00"})
    assert restarted.must_kw(LATE)["car"] == 0


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("before_kwh", "after_kwh", "must_kw"), [(5, 30, 0), (0, 30, 0), (5, 5, FLAT_OUT_KW)]
)
def test_a_car_that_was_silent_at_its_departure_hurries_only_if_it_stayed(
    tmp_path, restarts, before_kwh, after_kwh, must_kw
):
    home = Home(tmp_path)
    home.choices.choose({"car/departure": "07:00"})
    for needed_kwh, wall_s in (before_kwh, EVENING), (math.nan, EVENING + HOUR_S), (math.nan, LATE):
        home = Home(tmp_path) if restarts else home
        home.ports["car"].report("needed_kwh", needed_kwh)
        home.choices.tick(wall_s)
    home.ports["car"].report("needed_kwh", after_kwh)
    assert home.must_kw(LATE)["car"] == must_kw


class Garage(Home):
    def __init__(self, folder):
        super().__init__(folder, {"car": {"ocpp": CHARGER}})
        self.session = ChargingSession(self.devices[0].wiring.ocpp, self.ports["car"])

    def hear(self, wall_s, registers_kwh, status="SuspendedEVSE", transaction=7):
        """From a charger that has just connected. Returns what the car must then draw."""
        self.session.connect(wall_s)
        self.session.set_status(status, wall_s)
        for register_kwh in registers_kwh:
            self.session.read_meter([{"value": register_kwh, "unit": "kWh"}], wall_s, transaction)
            self.session.report(wall_s)
        return self.must_kw(wall_s)["car"]


@pytest.mark.parametrize("restarts", [True, False], ids=["agent restarts", "charger reconnects"])
@pytest.mark.parametrize(
    ("delivered_kwh", "news", "must_kw"),
    [
        (15, {}, FLAT_OUT_KW),
        (15, {"transaction": None}, FLAT_OUT_KW),
        (20, {}, 0),
        (15, {"transaction": 8}, 0),
        (15, {"status": "Preparing", "transaction": None}, 0),
    ],
)
def test_so_does_one_on_a_charger_unless_it_is_another(tmp_path, restarts, delivered_kwh, news, must_kw):
    garage = Garage(tmp_path)
    assert garage.hear(EVENING, [50, 50 + delivered_kwh]) == 0
    garage = Garage(tmp_path) if restarts else garage
    assert garage.hear(LATE, [50 + delivered_kwh], **news) == must_kw


@pytest.mark.parametrize(
    ("had_kwh", "back_at", "news", "needed_kwh"),
    [
        (15, EVENING + HOUR_S, {}, 4.5),
        (20, EVENING + HOUR_S, {}, 0),
        (15, EVENING + HOUR_S, {"transaction": 8}, 20),
        (15, EVENING + HOUR_S, {"status": "Preparing", "transaction": None}, 20),
        (20, LATE, {}, 20),
    ],
)
def test_what_a_car_has_had_outlasts_restarts_unless_it_may_be_another(
    tmp_path, had_kwh, back_at, news, needed_kwh
):
    Garage(tmp_path).hear(EVENING, [50, 50 + had_kwh])
    for _ in range(2):
        (garage := Garage(tmp_path)).hear(back_at, [50.5 + had_kwh], **news)
        assert garage.ports["car"].latest("needed_kwh") == needed_kwh


@pytest.mark.parametrize("text", ["07:00", ""])
def test_a_departure_that_passed_while_another_was_chosen_was_not_missed(tmp_path, text):
    garage = Garage(tmp_path)
    garage.hear(EVENING, [50])
    garage.choices.choose({"car/departure": "19:00"})
    assert garage.hear(EVENING, [50]) == garage.hear(LATE, [50]) == 0
    garage.choices.choose({"car/departure": text})
    assert garage.hear(LATE, [50]) == 0


def test_a_departure_that_passes_while_an_empty_charger_is_away_hurries_nobody(tmp_path):
    garage = Garage(tmp_path)
    garage.choices.choose({"car/departure": "07:00"})
    garage.hear(EVENING, [50], "Available", None)
    garage.ports["car"].slept_s = HOUR_S
    for wall_s in EVENING + HOUR_S, LATE:
        garage.choices.tick(wall_s)
    assert garage.hear(LATE, [50]) == 0


@pytest.mark.parametrize(("reason", "has_left"), [("evdisconnected", True), ("powerloss", False)])
def test_charge_now_and_a_missed_departure_end_with_an_unplugging_that_is_told_late(
    tmp_path, reason, has_left
):
    garage = Garage(tmp_path)
    garage.hear(EVENING, [50], "Available", None)
    garage.hear(EVENING, [50], "Charging")
    garage.choices.choose({"car/departure": "07:00", "car/charge_now": "on"})
    garage.choices.tick(EVENING)
    garage.session.stop_transaction(7, reason)
    garage.session.start_transaction(8, 50, LATE)
    garage.hear(LATE, [50], "Charging", 8)
    assert garage.choices.values()["car/charge_now"] != has_left
    assert (garage.ports["car"].latest("leaves_in_h") > 0) == has_left


def test_damaged_notes_do_not_stop_the_home(tmp_path):
    (tmp_path / "devices.json").write_text('{"car": 7}')
    assert Garage(tmp_path).hear(EVENING, [50]) == 0
