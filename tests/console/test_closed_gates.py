"""A post starts at the gate that its answer names, however late the leader comes to the gates before it."""

import time
from types import SimpleNamespace
from unittest import mock

import pytest

from hushgrid.market.events import Programme
from hushgrid.market.timetable import Timetable
from tests.console.posting import FIRST, OUT, SECOND, alarms, gate
from tests.console.support import GRID, HOMES, Site, give_directory, importing

PERIOD_S = 300


class Market:
    """A site whose time the test sets. It has the record of interval 0."""

    def __init__(self, folder, monkeypatch):
        self.site = Site(folder, Timetable(first_gate_at=int(time.time())))
        self.periods = 0.5
        monkeypatch.setattr(time, "time", lambda: self.at(self.periods))
        give_directory(folder, programme=Programme(400.0, events_a_month=3, most_hours=3))
        self.site.commit(**importing(6500) | {"total_lo_kw": 5000.0, "total_hi_kw": 5000.0, "fill": 0.0})

    def at(self, periods):
        return self.site.timetable.first_gate_at + periods * PERIOD_S

    def send(self, periods, path, body=None):
        self.periods = periods
        client = self.site.client(self.site.board())
        answer = client.post(f"/api/{path}", json=body) if body else client.delete(f"/api/{path}")
        return answer.raise_for_status().json()


@pytest.fixture
def market(tmp_path, monkeypatch):
    made = Market(tmp_path, monkeypatch)
    yield made
    made.site.ledger.close()


def test_a_closed_gate_keeps_the_price_that_was_confirmed_for_it(market):
    market.send(0.5, "prices", {"first_interval": 0, "prices": [50], "per": "MWh"})
    assert (
        market.send(2.5, "prices", {"first_interval": 0, "prices": [900], "per": "MWh"})["first_interval"]
        == 3
    )
    cleared = []
    for _ in range(3):
        cleared.append(market.site.at_gate().bid.wholesale_price)
        market.site.commit()
    assert cleared == [50, 50, 900]


def test_a_closed_gate_keeps_the_last_reading_from_before_it(market):
    market.send(0.9, "meter", {"import_kw": 5200})
    assert market.send(1.1, "meter", {"import_kw": 9000})["late"]
    assert market.site.at_gate().bid.residual_kw == 200


def test_orders_in_an_outage_each_start_at_their_own_gate(market):
    market.send(1.5, f"controls/{FIRST}", OUT)
    state = market.send(3.5, "controls/terms", {"target_kw": 4000})
    assert (state["generators_out"], state["terms"]["target_kw"]) == ([HOMES], 4000)
    cleared = []
    for _ in range(4):
        at_gate = market.site.at_gate()
        cleared.append((at_gate.generators_out, at_gate.bid.terms.target_kw))
        gate(market.site)
        assert "control_failed" not in alarms(market.site)
    assert cleared == [((), GRID.target_kw), *2 * [((HOMES,), GRID.target_kw)], ((HOMES,), 4000)]
    assert [state["next_interval"], *(each["first_interval"] for each in state["changes"])] == [4, 4, 2]


def test_an_event_that_is_cancelled_in_an_outage_has_run_until_then(market):
    hours = {"starts_at": market.at(12), "ends_at": market.at(36)}
    market.send(2.5, "events", hours | {"cap_kw": 100, "guard_kw": 200})
    for _ in range(5):
        gate(market.site)
    market.send(20.5, "events/12")
    (event,) = [gate(market.site) for _ in range(17)][-1].events
    assert (event.called_in, event.cancelled_in) == (3, 21)


def test_a_slightly_slow_clock_takes_no_earlier_order_to_a_closed_gate(market):
    market.send(1.001, f"controls/{FIRST}", OUT)
    state = market.send(0.999, f"controls/{SECOND}", OUT)
    assert (gate(market.site), gate(market.site).generators_out) == (None, (HOMES, HOMES + 1))
    assert [each["first_interval"] for each in state["changes"]] == [2, 2]


def test_a_clock_that_was_a_day_ahead_holds_up_no_later_order(market):
    market.send(288.5, f"controls/{FIRST}", OUT)
    market.send(0.6, f"controls/{SECOND}", OUT)
    assert gate(market.site).generators_out == (HOMES, HOMES + 1)


def test_a_leaders_console_names_the_markets_next_gate_whatever_its_machines_clock_says(market):
    market.site.report(clock_error_s=288 * PERIOD_S)
    assert market.send(288.5, f"controls/{FIRST}", OUT)["next_interval"] == 1
    assert gate(market.site).generators_out == (HOMES,)


@pytest.fixture
def tell(market, auditor, monkeypatch):
    """Sets the auditor's clock to so many periods."""

    def tell(periods):
        clock = SimpleNamespace(time=lambda: market.at(periods))
        monkeypatch.setattr("hushgrid.services.auditor.kept_posts.time", clock)

    return tell


@pytest.mark.parametrize("by_its_clock", [12.5, 288.5, -11.5])
def test_a_new_standby_with_a_wrong_clock_takes_a_generator_out_at_the_next_gate(market, tell, by_its_clock):
    tell(0.5)
    state = market.send(by_its_clock, f"controls/{FIRST}", OUT)
    assert state["next_interval"] == 1 and state["changes"][0]["at"] == pytest.approx(market.at(0.5), abs=10)
    market.periods = 1.0
    assert gate(market.site).generators_out == (HOMES,)


def test_a_new_standby_that_is_slow_confirms_no_price_or_reading_for_a_closed_gate(market, tell):
    tell(1.02)
    prices = {"first_interval": 0, "prices": [900], "per": "MWh"}
    assert market.send(0.82, "prices", prices)["first_interval"] == 2
    assert market.send(0.82, "meter", {"import_kw": 9000})["late"]


def test_a_leaders_console_does_not_go_by_an_auditor_whose_clock_is_wrong(market, tell):
    tell(12.5)
    market.site.report(clock_error_s=0.0)
    assert market.send(0.5, f"controls/{FIRST}", OUT)["next_interval"] == 1


@pytest.mark.parametrize(("cleared_at", "first"), [(900.0, 1), (100.0, 2)])
def test_the_answer_follows_the_record_if_a_gate_closes_while_prices_are_stored(market, cleared_at, first):
    site, board = market.site, market.site.board()
    change = board._store.change

    def slowly(topic, edit):
        changed = change(topic, edit)
        market.periods = 1.01
        site.commit(**importing(0) | {"wholesale_price": cleared_at})
        board.records.poll()
        return changed

    with mock.patch.object(board._store, "change", slowly):
        filed = site.client(board).post(
            "/api/prices", json={"first_interval": 0, "prices": [900], "per": "MWh"}
        )
    assert filed.json() == {"first_interval": first, "last_interval": 11}


def racing(market, path, body, is_seen=False, is_recorded=True):
    """Posts while the gate of interval 1 closes. Its leader looks just before the store has it, or after."""
    site, board = market.site, market.site.board()
    change = board._store.change

    def slowly(topic, edit):
        if market.periods > 1:
            return change(topic, edit)
        before = site.at_gate()
        changed = change(topic, edit)
        market.periods = 1.01
        if is_recorded:
            site.commit(**(site.at_gate() if is_seen else before).figures(None, (0.0, 0.0), 0.0))
        board.records.poll()
        return changed

    with mock.patch.object(board._store, "change", slowly):
        return site.client(board).post(f"/api/{path}", json=body)


@pytest.mark.parametrize("is_seen", [True, False])
def test_a_nomination_that_races_a_gate_is_answered_with_the_first_that_it_reached(market, is_seen):
    answer = racing(market, "nominations", {"first_interval": 1, "step_s": 1800, "import_kw": [200]}, is_seen)
    assert [each["first_interval"] for each in answer.json()["periods"]] == [1 if is_seen else 2]


def test_a_nomination_that_misses_its_only_gate_is_refused(market):
    answer = racing(market, "nominations", {"first_interval": 1, "step_s": 300, "import_kw": [200]})
    assert answer.status_code == 400 and "sets no interval" in answer.text


@pytest.mark.parametrize(("is_seen", "status"), [(True, 202), (False, 400)])
def test_an_event_that_misses_its_first_gate_is_refused(market, is_seen, status):
    event = {"starts_at": market.at(1), "ends_at": market.at(13), "cap_kw": 100, "guard_kw": 200}
    assert racing(market, "events", event, is_seen).status_code == status
    assert bool(gate(market.site).events) == is_seen


@pytest.mark.parametrize(("is_seen", "first"), [(True, 2), (False, 3)])
def test_a_relief_with_no_start_that_races_a_gate_starts_at_the_soonest(market, substations, is_seen, first):
    answer = racing(market, "reliefs", {"substation": 3, "ends_at": market.at(9), "limit_kw": 900}, is_seen)
    assert [each["id"] for each in answer.raise_for_status().json()["reliefs"]] == [first]
    assert [each.intervals for each in gate(market.site).reliefs] == [range(first, 9)]


def test_a_relief_that_misses_the_gate_before_its_start_is_refused(market, substations):
    hours = {"starts_at": market.at(2), "ends_at": market.at(9)}
    answer = racing(market, "reliefs", hours | {"substation": 3, "limit_kw": 900})
    assert answer.status_code == 400 and "must start after the next gate" in answer.text
    assert not gate(market.site).reliefs


def slow_to_store(market, path, body):
    """Posts just before the gate of interval 1, which closes before the console turns to the store."""
    board = market.site.board()
    with mock.patch.object(board, "meet_the_auditor", lambda: setattr(market, "periods", 1.01)):
        market.site.client(board).post(f"/api/{path}", json=body).raise_for_status()
    assert gate(market.site) is None
    return gate(market.site)


def test_a_relief_with_no_start_goes_by_the_gate_at_which_it_is_stored(market, substations):
    controls = slow_to_store(market, "reliefs", {"substation": 3, "ends_at": market.at(9), "limit_kw": 900})
    assert [each.intervals for each in controls.reliefs] == [range(3, 9)]


def test_an_outage_from_now_is_listed_a_gate_before_its_ramp_however_late_it_is_stored(market):
    controls = slow_to_store(market, f"controls/{FIRST}", OUT | {"starts_at": "now"})
    assert [each.first for each in controls.outages] == [3]


def test_a_control_that_races_a_gate_names_none_until_that_gate_has_its_record(market):
    with mock.patch("hushgrid.console.closing_gate.POST_STANDS_S", 0.0):
        answer = racing(market, f"controls/{FIRST}", OUT, is_recorded=False)
    assert answer.status_code == 424 and "only its record can say" in answer.text


@pytest.mark.parametrize(
    "late",
    [
        {"first_interval": 7, "step_s": 1800, "import_kw": [100]},
        {"first_interval": 4, "step_s": 1800, "import_kw": [7000]},
        None,
    ],
    ids=["the following period", "the running period's end", "a withdrawal"],
)
def test_a_closed_gate_looks_ahead_only_to_what_was_nominated_before_it(market, late):
    market.send(0.4, "controls/terms", {"ramp_kw": 100})
    market.send(0.5, "nominations", {"first_interval": 1, "step_s": 1800, "import_kw": [5000]})
    market.send(0.6, "nominations", {"first_interval": 7, "step_s": 1800, "import_kw": [5500]})
    at_the_gate = market.site.at_gate()
    market.send(1.1, "nominations", late)
    market.send(1.2, "prices", {"first_interval": 2, "prices": [50], "per": "MWh"})
    assert market.site.at_gate().bid == at_the_gate.bid
    market.site.commit(**market.site.at_gate().figures(None, (0.0, 0.0), 0.0))
    assert "nominations_lost" not in alarms(market.site)
    assert market.site.posted().nomination(7) != market.site.posted().earlier_nominations[-1]


def test_prices_whose_first_try_was_stored_unanswered_are_answered_with_the_gate_that_it_reached(market):
    site, board = market.site, market.site.board()
    change = board._store.change

    def twice(topic, edit):
        change(topic, edit)
        market.periods = 1.01
        site.commit(**site.at_gate().figures(None, (0.0, 0.0), 0.0))
        board.records.poll()
        return change(topic, edit)

    with mock.patch.object(board._store, "change", twice):
        filed = site.client(board).post(
            "/api/prices", json={"first_interval": 1, "prices": [900], "per": "MWh"}
        )
    assert (filed.json()["first_interval"], site.ledger.head().wholesale_price) == (1, 900)
