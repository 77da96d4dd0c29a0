"""Wholesale prices as markets' feeds give them."""

import time
from datetime import UTC, datetime
from unittest import mock

import pytest

from hushgrid.market.timetable import Timetable
from tests.console.support import Site


@pytest.fixture
def post(tmp_path):
    """Posts prices that start an hour after the first gate, or some seconds more."""
    first_gate_at = int(time.time())
    site = Site(tmp_path, Timetable(first_gate_at=first_gate_at))
    client = site.client(site.board(), "meter")

    def post(prices, late_s=0, **more):
        starts_at = datetime.fromtimestamp(first_gate_at + 3600 + late_s, UTC).isoformat()
        return client.post(
            "/api/prices", json={"starts_at": starts_at, "per": "MWh", "prices": prices} | more
        )

    return post


@pytest.mark.parametrize("late_s", [-1, 0, 1, 60])
def test_periods_that_start_just_past_the_hour_are_not_shifted(post, late_s):
    assert post([70, 900], late_s, step_s=1800).json() == {"first_interval": 12, "last_interval": 23}


@pytest.mark.parametrize("count", [48, 92, 96, 288])
def test_more_prices_than_a_day_has_hours_need_their_step(post, count):
    refused = post([80] * count)
    assert refused.status_code == 400 and "step_s" in refused.text
    assert post([80] * count, step_s=900).json()["last_interval"] == 11 + 3 * count


def test_a_day_of_hours_needs_none(post):
    assert post([80] * 25).json()["last_interval"] == 11 + 25 * 12


def test_prices_are_kept_per_mwh(tmp_path):
    site = Site(tmp_path)
    client, body = site.client(site.board()), {"first_interval": 0, "prices": [0.125, 0.3, -0.01]}
    for per, price in ("kWh", 125), ("MWh", 0.125):
        assert client.post("/api/prices", json=body | {"per": per}).is_success
        assert client.get("/api/controls").json()["wholesale_price"] == price
    assert client.post("/api/prices", json=body | {"per": "kWh", "prices": [1e8]}).status_code == 400


@pytest.mark.parametrize("prices", [[8.5, 12.1, 24.0], [9.5], [0.12], [9, 12], [45.5], [0], [850.0]])
def test_no_unit_is_guessed_from_the_size_of_the_prices(site, prices):
    client, body = site.client(site.board()), {"first_interval": 0, "prices": prices}
    for unit in {}, {"per": "EUR"}, {"per": "therm"}:
        refused = client.post("/api/prices", json=body | unit)
        assert refused.status_code == 400 and "ct/kWh" in refused.text
    assert client.post("/api/prices", json=body | {"per": "ct/kWh"}).is_success
    assert client.get("/api/controls").json()["wholesale_price"] == pytest.approx(10 * prices[0])


def test_no_price_is_confirmed_for_an_interval_that_is_being_cleared(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 601))
    site.commit(2)
    meter = site.client(site.board(), "meter")
    post = {"first_interval": 2, "step_s": 300}
    assert meter.post("/api/prices", json=post | {"per": "MWh", "prices": [900]}).status_code == 400
    filed = meter.post("/api/prices", json=post | {"per": "MWh", "prices": [900, 900]})
    assert filed.json() == {"first_interval": 3, "last_interval": 3}


def as_the_gate_closes(tmp_path, route, post):
    site = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 601))
    site.commit(3)
    board = site.board()
    change, late_s = board._store.change, []

    def slowly(name, edit):
        def then_the_gate_closes(data):
            edited = edit(data)
            late_s.append(300)
            return edited

        return change(name, then_the_gate_closes)

    with (
        mock.patch.object(board._store, "change", slowly),
        mock.patch.object(
            board.records.clock, "now", lambda: site.timetable.first_gate_at + 601 + sum(late_s)
        ),
    ):
        return site.client(board, "meter").post(route, json=post)


def test_nor_for_one_whose_gate_closes_while_the_post_is_stored(tmp_path):
    post = {"first_interval": 3, "step_s": 300, "per": "MWh", "prices": [900]}
    with mock.patch("hushgrid.console.closing_gate.POST_STANDS_S", 0.0):
        answer = as_the_gate_closes(tmp_path, "/api/prices", post)
    assert answer.status_code == 424 and "only its record can say" in answer.text


def test_nor_is_a_reading_confirmed_then(tmp_path):
    answer = as_the_gate_closes(tmp_path, "/api/meter", {"import_kw": 220})
    assert answer.json() == {"interval": 2, "plausible": True, "late": True}


@pytest.mark.parametrize("leads", [True, False])
def test_nor_a_price_by_a_console_whose_clock_is_a_few_seconds_slow(tmp_path, leads):
    site = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 601))
    site.commit(3)
    board, gate_at = site.board(), site.timetable.gate_at(3)
    client, clock = site.client(board, "meter"), board.records.clock
    if leads:
        clock.reported_error_s = -6.0
    for ago_s in () if leads else (600, 300):
        with mock.patch.object(time, "monotonic", return_value=time.monotonic() - ago_s):
            clock.see(mock.Mock(committed_at=gate_at + 0.4 - ago_s))
    with mock.patch.object(time, "time", return_value=gate_at - 5.6):
        filed = client.post(
            "/api/prices", json={"first_interval": 3, "step_s": 600, "per": "MWh", "prices": [900]}
        )
    assert filed.json() == {"first_interval": 4, "last_interval": 4}
