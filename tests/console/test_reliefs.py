"""The operator relieves a substation through the API, and its meter's readings reach the records."""

import dataclasses

import pytest

from hushgrid.console import board, reliefs
from hushgrid.market.reliefs import Relief
from tests.console.posting import alarms
from tests.console.support import Site

PATH, METER = "/api/reliefs", "/api/meter/substations"


@pytest.fixture
def site(event_site, substations):
    return event_site


def hours(site: Site, first: int, end: int) -> dict:
    return {"starts_at": site.timetable.gate_at(first), "ends_at": site.timetable.gate_at(end)}


def call(site: Site, first: int = 2, end: int = 9, **more: object):
    body = {"substation": 3, "limit_kw": 900} | hours(site, first, end) | more
    return site.client(site.board()).post(PATH, json=body)


def clear(site: Site, read_kw: float | None = None) -> tuple[Relief, ...]:
    if read_kw is not None:
        assert (
            site.client(site.board(), "meter").post(f"{METER}/3", json={"import_kw": read_kw}).json()["used"]
        )
    return site.commit(**site.at_gate().figures(None, (0.0, 0.0), 0.0)).reliefs


def test_a_relief_is_pending_until_a_record_lists_it_and_then_outlasts_every_post(site):
    (pending,) = call(site).json()["reliefs"]
    assert (pending["id"], pending["state"], pending["recorded"]) == (2, "to_come", False)
    assert clear(site, 1503.0) == (Relief(3, 1000, 2, 9, 900.0, 400.0, 1500.0, -1.0),)
    site.lose_posts()
    assert clear(site, 1500.0)[0].step_kw == 0
    viewer = site.client(site.board(), "viewer")
    (listed,) = viewer.get(PATH).json()["reliefs"]
    assert listed["recorded"] and viewer.get("/api/events").json()["left_this_month"] == 2
    meter = site.client(site.board(), "meter")
    replies = viewer.post(PATH), viewer.post(f"{METER}/3"), viewer.delete(f"{PATH}/2"), meter.post(PATH)
    assert [reply.status_code for reply in replies] == [403] * 4


def test_with_no_start_it_begins_at_once_and_sending_it_again_only_sets_its_limit(site):
    assert call(site, starts_at=None).json()["reliefs"][0]["id"] == 2
    clear(site), clear(site), clear(site)
    (relief,) = call(site, starts_at=None, limit_kw=800).json()["reliefs"]
    assert (relief["id"], relief["limit_kw"], clear(site)[0].limit_kw) == (2, 800, 800)


def test_one_that_is_ended_counts_only_if_homes_may_have_bid_under_it(site):
    call(site), call(site, 20, 30), clear(site), clear(site)
    client = site.client(site.board())
    assert [client.delete(f"{PATH}/{id}").status_code for id in (2, 20, 5)] == [202, 202, 404]
    assert [each.intervals for each in clear(site)] == [range(2, 4)]


def test_reliefs_and_events_use_up_the_same_month(site):
    for first in 2, 4, 6:
        call(site, first, first + 1).raise_for_status()
    event = hours(site, 3, 15) | {"cap_kw": 5, "guard_kw": 9}
    for reply in call(site, 8, 9), site.client(site.board()).post("/api/events", json=event):
        assert reply.status_code == 400 and "allows 3 a month" in reply.text


@pytest.mark.parametrize(
    ("change", "said"),
    [
        ({"substation": 9}, "no homes for substation 9"),
        ({"limit_kw": 0}, "limit_kw: Input should be greater than 0"),
        ({"first": 1}, "after the next gate"),
        ({"end": 2}, "end after it starts"),
        ({"ends_at": "2999-01-01T00:00"}, "ends_at: Input should have timezone"),
        ({"ends_at": "9999-01-01T00:00Z"}, "within 3 hours"),
    ],
)
def test_bad_input_is_named_and_changes_nothing(site, change, said):
    reply = call(site, **change)
    assert reply.is_client_error and said in reply.text and not site.posted().orders


def test_no_other_meter_is_taken_for_the_relieved_substations_nor_that_for_the_grids(site):
    call(site)
    client = site.client(site.board(), "meter")
    for path, kw in (f"{METER}/3", 1500), (f"{METER}/4", 7), ("/api/meter", 5000):
        assert client.post(path, json={"import_kw": kw}).json().get("used", False) == (kw == 1500)
    assert "Check its unit" in client.post(f"{METER}/3", json={"import_kw": 1.2e7}).text
    assert (site.posted().reading.import_kw, clear(site)[0].metered_kw) == (5000, 1500)


def test_an_alarm_is_raised_for_a_silent_meter_and_for_a_limit_not_met_in_three_intervals(site):
    call(site)
    said = [clear(site, kw) and alarms(site).get("relief_failing") for kw in (None, None, 990, 990, 990, 915)]
    silent, over = "gave no reading in interval 1.", "is 90.0 kW over its limit of 900.0 kW."
    assert said == [None, f"Substation 3 {silent}", None, None, f"Substation 3 {over}", None]


@pytest.mark.parametrize(
    ("agents", "said"),
    [(range(100, 4999), "4,899 of the 4,900 homes that take part"), (range(100), "Only 0")],
)
def test_the_bounds_must_hold_for_the_homes_that_really_take_part(site, monkeypatch, agents, said):
    monkeypatch.setattr(reliefs, "agents_behind", lambda *_: [*agents])
    reply = call(site)
    assert reply.status_code == 409 and said in reply.text and not site.posted().orders


def test_a_viewer_gets_no_reading_more_exactly_than_the_records_show_it(site, monkeypatch):
    layout_of = board.layout_of
    monkeypatch.setattr(board, "layout_of", lambda each: dataclasses.replace(layout_of(each), homes=5000))
    call(site)
    meter = site.client(site.board(), "meter")
    for path in f"{METER}/3", "/api/meter":
        meter.post(path, json={"import_kw": 1503.217}).raise_for_status()
    for role, shown_kw in ("operator", 1503.217), ("viewer", 1500):
        client = site.client(site.board(), role)
        assert client.get(PATH).json()["reliefs"][0]["metered_kw"] == shown_kw
        assert client.get("/api/controls").json()["metered_kw"] == shown_kw


def test_an_alarm_that_has_ended_keeps_the_worst_excess_and_speaks_of_no_silent_meter(site):
    call(site, end=12)
    watching = site.board()
    for read_kw in 990, 990, 990, 990, 990, 970, 945, 910:
        clear(site, read_kw)
        site.refresh(watching)
    (ended,) = (each for each in watching.alarms.ended if each.code == "relief_failing")
    assert "90.0 kW over" in ended.message and "silent" not in ended.cost
