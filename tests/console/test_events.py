"""Calling and cancelling peak events over HTTP, and reading how they went."""

import time
from datetime import UTC, datetime

import pyarrow.parquet as pq
import pytest

from hushgrid.ledger.export import from_jsonl, jsonl_lines, write_parquet
from hushgrid.market.controls import Change, Controls
from hushgrid.market.events import Event
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.timetable import Timetable
from hushgrid.system.calendar import Calendar
from tests.console.past_events import commit_an_event_that_is_changed_and_cancelled
from tests.console.posting import alarms, gate
from tests.console.support import Site, importing
from tests.zones import clock_at


def body(site: Site, first: int = 2 * HOUR, end: int = 4 * HOUR, **more: object) -> dict:
    starts_at = datetime.fromtimestamp(site.timetable.gate_at(first), UTC).isoformat()
    return {
        "starts_at": starts_at,
        "ends_at": site.timetable.gate_at(end),
        "cap_kw": 3000,
        "guard_kw": 5000,
    } | more


def test_an_event_is_called_changed_and_cancelled_and_only_a_record_confirms_each(event_site: Site) -> None:
    site, board = event_site, event_site.board()
    client = site.client(board)

    def after_a_gate() -> list[tuple]:
        gate(site)
        site.refresh(board)
        return [
            (each["state"], each["cap_kw"], each["recorded"])
            for each in client.get("/api/events").json()["events"]
        ]

    for _ in "sent", "and sent again":
        reply = client.post("/api/events", json=body(site))
        assert (reply.status_code, reply.json()["id"], reply.json()["recorded"]) == (202, 24, False)
    assert after_a_gate() == [("to_come", 3000, True)]
    assert (site.at_gate().bid.terms.target_kw, site.at_gate().bid.terms.peak_price) == (5000, 400)
    assert client.post("/api/events", json=body(site, cap_kw=2500)).is_success
    assert after_a_gate() == [("to_come", 2500, True)]
    assert client.get("/api/events/24").json()["hours"] == []
    assert client.delete("/api/events/25").status_code == 404
    (shown,) = client.delete("/api/events/24").json()["events"]
    assert (shown["state"], shown["recorded"]) == ("cancelled", False)
    assert after_a_gate() == []
    assert site.at_gate().bid.terms.target_kw == 6000


@pytest.mark.parametrize(
    ("wrong", "said"),
    [
        ({"end": 6 * HOUR}, "from 1 to 3 hours, not 4"),
        ({"first": 0, "end": HOUR}, "a gate to come"),
        ({"end": 4 * HOUR + 6}, "whole hours"),
        ({"cap_kw": 5001}, "from 0 to the guard"),
        ({"cap_kw": -1}, "cap_kw"),
        ({"premium": 900}, "premium"),
        ({"starts_at": "2027-01-09T17:00"}, "timezone"),
        ({"starts_at": "9999-12-31T17:00Z", "ends_at": "9999-12-31T18:00Z"}, "within 28 days"),
    ],
)
def test_a_wrong_event_is_refused_with_its_reason(event_site: Site, wrong: dict, said: str) -> None:
    reply = event_site.client(event_site.board()).post("/api/events", json=body(event_site, **wrong))
    assert reply.status_code == 400 and said in reply.text
    assert not event_site.posted().orders


def test_an_event_starts_at_the_first_gate_from_its_time_on(event_site: Site) -> None:
    starts_at = event_site.timetable.gate_at(1) - 100
    event = body(event_site, starts_at=starts_at, ends_at=starts_at + 3600)
    called = event_site.client(event_site.board()).post("/api/events", json=event).json()
    assert (called["starts_at"], called["ends_at"]) == (starts_at + 100, starts_at + 3700)
    assert event_site.at_gate().bid.terms.target_kw == 3000


def test_without_a_programme_no_event_is_called(site: Site) -> None:
    event = {"starts_at": 3600, "ends_at": 7200, "cap_kw": 1, "guard_kw": 2}
    assert "no programme" in site.client(site.board()).post("/api/events", json=event).text


def test_a_viewer_only_looks_and_other_roles_do_not_even_that(event_site: Site) -> None:
    board = event_site.board()
    assert event_site.client(board).post("/api/events", json=body(event_site)).is_success
    for role in "viewer", "meter", "metrics", "openadr", None:
        client, refused = event_site.client(board, role), 403 if role else 401
        assert client.get("/api/events/24").status_code == (200 if role == "viewer" else refused)
        assert client.post("/api/events", json=body(event_site)).status_code == refused
        assert client.delete("/api/events/24").status_code == refused


def test_a_call_that_the_store_loses_raises_an_alarm_which_only_that_call_ends(event_site: Site) -> None:
    site, board = event_site, event_site.board()
    client = site.client(board)
    client.post("/api/events", json=body(site))
    site.commit(3)
    client.post("/api/controls/terms", json={"target_kw": 5500})
    assert "lost: event 24" in alarms(site, board)["control_failed"]
    client.post("/api/events", json=body(site))
    assert "control_failed" not in alarms(site, board)


@pytest.mark.slow
def test_how_an_event_went_is_read_from_the_records_even_once_the_newest_has_dropped_it(tmp_path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=datetime.fromisoformat("2025-01-30T22:00Z").timestamp()))
    event = Event(DAY, DAY + HOUR, 3000.0, 5000.0, 400.0, called_in=DAY - 6)
    metered_kw = {DAY - 7: 9000.0, DAY - 2: 4600.0, DAY + 13: 4900.0} | dict.fromkeys(event.intervals, 3020.0)
    changes = (Change(1, "ana", 0.0, ""),)
    for interval in range(DAY + 2 * HOUR + 1):
        figures = importing(3000) | {"residual_kw": metered_kw.get(interval - 1, 4000.0) - 1000}
        figures["controls"] = Controls(changes, (), None, (event,) * (DAY - 6 <= interval < DAY + 2 * HOUR))
        fresh = {"total_lo_kw": 1000.0, "total_hi_kw": 1000.0, "fill": 0.0}
        site.commit(**figures | ({"reason": "deadline"} if interval == DAY + 3 else fresh))
    client = site.client(site.board(), "viewer")
    assert client.get("/api/events").json()["events"] == []
    (listed,) = client.get("/api/events?month=2025-01").json()["events"]
    assert (listed["id"], listed["state"], listed["has_run"]) == (DAY, "over", True)
    hour = {"starts_at": listed["starts_at"], "cap_kw": 3000, "scheduled_kw": 3000, "metered_kw": 3020}
    hour |= {"day_before_kw": 4000, "homes": 4900, "stale_intervals": 1}
    hour |= {"verdict": "unknown", "ended_intervals": 12, "metered_intervals": 11}
    hour |= {"intervals": 12, "caps_kw": [3000], "planned_kw": None, "delivered_kw": None}
    peaks = {"guard_kw": 5000, "peak_before_kw": 4200, "peak_after_kw": 4300}
    peaks |= {"guard_before_kw": 5000, "guard_after_kw": 5000, "stopped_at": None}
    peaks |= {"shed_kw": None, "delivered_kw": None}
    assert client.get(f"/api/events/{DAY}").json() == {"id": DAY, "hours": [hour]} | peaks

    records = site.ledger.read(DAY - 7, 2)
    assert list(from_jsonl(jsonl_lines(records))) == records
    write_parquet(records, tmp_path / "out.parquet")
    exported = pq.read_table(tmp_path / "out.parquet")["controls"].to_pylist()
    assert [each["events"] for each in exported] == [None, [event._asdict()]]


def test_a_months_list_has_a_cancellation_that_came_after_its_end(tmp_path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=datetime(2025, 1, 31, 23, tzinfo=UTC).timestamp()))
    event, changes = Event(0, 4 * HOUR, 3000.0, 5000.0, 400.0, 0), (Change(1, "ana", 0.0, "an event"),)
    for records, events in (
        (HOUR + 2, [event]),
        (DAY, [event._replace(cancelled_in=HOUR + 2)]),
        (4 * HOUR, []),
    ):
        site.commit(records, controls=Controls(changes, (), None, tuple(events)))
    (listed,) = site.client(site.board()).get("/api/events?month=2025-01").json()["events"]
    assert listed["state"] == "cancelled"


def test_a_cancelled_event_is_reported_as_it_ran_and_each_hour_with_its_own_limits(tmp_path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=time.time() // 3600 * 3600 - 5 * 3600))
    commit_an_event_that_is_changed_and_cancelled(site)
    client, gate_at = site.client(site.board(), "viewer"), site.timetable.gate_at
    month = Calendar().month_of(gate_at(HOUR))
    (listed,) = client.get(f"/api/events?month={month}").json()["events"]
    assert (listed["state"], listed["intervals_run"]) == ("cancelled", 2 * HOUR + 2)
    assert (listed["ends_at"], listed["called_until"]) == (gate_at(3 * HOUR + 2), gate_at(5 * HOUR))
    outcome = client.get(f"/api/events/{HOUR}").json()
    hours = [(each["intervals"], each["cap_kw"], each["caps_kw"]) for each in outcome["hours"]]
    assert hours == [(12, 200, [200]), (12, 250, [200, 300]), (2, 300, [300])]
    assert outcome["stopped_at"] == listed["ends_at"]
    assert (outcome["guard_before_kw"], outcome["guard_after_kw"]) == (280, 380)


def test_a_time_just_after_a_gate_stands_for_the_later_gate(event_site: Site) -> None:
    starts_at = event_site.timetable.gate_at(0) + 30
    event = body(event_site, starts_at=starts_at, ends_at=starts_at + 3600)
    assert event_site.client(event_site.board()).post("/api/events", json=event).json()["id"] == 1


def outcome_after(site: Site, events: list[Event], import_kw: list[float]) -> dict:
    """Commits a record for each import, as the meter reads it. The last of `events` goes on."""
    changes = (Change(1, "ana", 0.0, "an event"),)
    for interval, kw in enumerate(import_kw):
        controls = Controls(changes, (), None, (events[min(interval, len(events) - 1)],))
        figures = importing(kw) | {"residual_kw": 0.0, "controls": controls}
        site.commit(**figures, total_lo_kw=kw, total_hi_kw=kw, fill=0.0, generators={})
    return site.client(site.board()).get(f"/api/events/{events[0].first}").json()


@pytest.mark.parametrize(("cap_kw", "import_kw", "verdict"), [(100.0, 400.0, "kept"), (900.0, 412.0, "over")])
def test_a_running_hour_is_judged_by_the_caps_of_its_ended_intervals(tmp_path, cap_kw, import_kw, verdict):
    event = Event(0, HOUR, 400.0, 5000.0, 400.0, 0)
    events = [event] * 6 + [event._replace(cap_kw=cap_kw)]
    (hour,) = outcome_after(Site(tmp_path), events, [import_kw] * 7)["hours"]
    assert hour["verdict"] == verdict


def test_the_peaks_round_an_event_are_of_the_clocks_quarter_hours(tmp_path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=datetime(2025, 1, 31, 17, 5, tzinfo=UTC).timestamp()))
    import_kw = [900.0 if interval in (2, 3, 4, 26, 27, 28) else 300.0 for interval in range(32)]
    with clock_at(site.timetable.gate_at(31) + 10):
        outcome = outcome_after(site, [Event(9, 9 + HOUR, 400.0, 5000.0, 400.0, 0)], import_kw)
    assert (outcome["peak_before_kw"], outcome["peak_after_kw"]) == (900, 900)
