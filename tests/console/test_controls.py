"""Readings, prices, controls and acknowledgements, as the next gate would find them."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pytest
from msgspec.structs import replace

from hushgrid.console.access import PAGE_HEADER
from hushgrid.market.controls import MOST_CHANGES, AtGate, Controls
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable
from tests.console.support import GRID, HOMES, Site

JSON = {"Content-Type": "application/json"}


def at_gate(site: Site, interval: int, recorded: Controls | None = None) -> AtGate:
    posted = site.posted()
    return posted.at_gate(interval, GRID.terms, GRID.wholesale_price, AtGate(None, recorded), 1000.0)


def test_the_last_reading_counts_unless_it_is_absurd_or_late(site: Site) -> None:
    site.commit(3)
    meter = site.client(site.board(), "meter")
    for reading, plausible in (("1200", True), ("1e9", False), ("NaN", False), ("1500.5", True)):
        filed = meter.post("/api/meter", content=f'{{"import_kw": {reading}}}', headers=JSON).json()
        assert filed == {"interval": 2, "plausible": plausible}
        assert at_gate(site, 3).bid.meter_stale != plausible
    assert meter.post("/api/meter", json={"import_kw": 7, "interval": 1}).is_success
    for wrong in ({"import_kw": 7, "interval": 3}, {"import_kw": True}, {"import_w": 7}, {}, []):
        assert meter.post("/api/meter", json=wrong).status_code == 400
    assert at_gate(site, 3).bid.residual_kw == 500.5
    assert at_gate(site, 4).bid.meter_stale


def test_a_reading_that_was_taken_before_its_records_gate_is_refused(tmp_path: Path) -> None:
    gate_at = int(time.time()) - 100
    site = Site(tmp_path, Timetable(first_gate_at=gate_at))
    site.commit()
    meter = site.client(site.board(), "meter")
    for at in gate_at + 1, 1000 * (gate_at + 2), datetime.fromtimestamp(gate_at + 3, UTC).isoformat():
        assert meter.post("/api/meter", json={"import_kw": 1200, "at": at}).is_success
    for at, said in (
        (gate_at - 1, "before the gate"),
        (1000 * (gate_at - 1), "before the gate"),
        ("now", "ISO"),
    ):
        reply = meter.post("/api/meter", json={"import_kw": 7, "at": at})
        assert reply.status_code == 400 and said in reply.text
    assert site.posted().reading.import_kw == 1200


def test_a_reading_that_is_sent_again_replaces_none_that_was_taken_later(site: Site) -> None:
    site.commit()
    now = time.time()
    for import_kw, at in (140, now), (900, now - 2):
        filed = site.client(site.board(), "meter").post("/api/meter", json={"import_kw": import_kw, "at": at})
    assert (filed.json()["late"], site.posted().reading.import_kw) == (True, 140)


def test_a_reading_that_is_dated_ahead_keeps_out_no_later_one(site: Site) -> None:
    site.commit()
    meter = site.client(site.board(), "meter")
    for import_kw, ahead_s in (900, 3600), (140, 1):
        meter.post("/api/meter", json={"import_kw": import_kw, "at": time.time() + ahead_s})
    assert site.posted().reading.import_kw == 140


def test_an_interval_takes_the_price_that_covers_its_gate(tmp_path: Path) -> None:
    first_gate_at = int(time.time())
    site = Site(tmp_path, Timetable(first_gate_at=first_gate_at))
    site.commit(2)
    meter = site.client(site.board(), "meter")
    starts_at = datetime.fromtimestamp(first_gate_at + 450, UTC).isoformat()
    filed = meter.post(
        "/api/prices", json={"starts_at": starts_at, "step_s": 900, "per": "MWh", "prices": [45, -8]}
    )
    assert filed.json() == {"first_interval": 2, "last_interval": 7}
    assert meter.post(
        "/api/prices", json={"first_interval": 6, "step_s": 300, "per": "MWh", "prices": [0]}
    ).is_success
    for wrong in (
        {"starts_at": "2027-01-06T00:00"},
        {"starts_at": starts_at, "first_interval": 2},
        {"first_interval": 2, "step_s": 60},
        {"first_interval": 2, "per": "MWh", "prices": [1e300]},
        {"first_interval": 1, "step_s": 300},
        {},
    ):
        assert meter.post("/api/prices", json={"per": "MWh", "prices": [1]} | wrong).status_code == 400, wrong
    assert [at_gate(site, n).bid.wholesale_price for n in range(1, 9)] == [100, 45, 45, 45, -8, 0, -8, 100]
    posted = meter.get("/api/prices").json()
    spans = [(each["first_interval"], each["last_interval"], each["price"]) for each in posted]
    assert spans == [(2, 4, 45), (5, 5, -8), (6, 6, 0), (7, 7, -8)]
    assert datetime.fromisoformat(posted[0]["starts_at"]).timestamp() == first_gate_at + 600


def test_a_change_names_its_maker_and_waits_for_a_record(site: Site) -> None:
    site.commit(2)
    board = site.board()
    client = site.client(board)
    for _ in range(2):
        assert client.post("/api/controls/terms", json={"target_kw": 4000}).is_success
        state = client.post(f"/api/controls/generators/{HOMES}", json={"out": True}).json()
    assert [(each["by"], each["what"], each["recorded"]) for each in state["changes"]] == [
        ("the-operator", f"generator {HOMES} out", False),
        ("the-operator", "target_kw from 4000 to 4000", False),
        ("the-operator", f"generator {HOMES} out", False),
        ("the-operator", "target_kw from 6000 to 4000", False),
    ]
    assert "can't be above" in client.post("/api/controls/terms", json={"limit_kw": 1}).json()["detail"]
    assert client.post("/api/controls/terms", json={"island": True}).status_code == 400
    assert client.post("/api/controls/generators/7", json={"out": True}).status_code == 404, "a home"
    gate = at_gate(site, 2)
    assert (gate.bid.terms, gate.generators_out) == (replace(GRID.terms, target_kw=4000), (HOMES,))

    site.commit(2, controls=gate.controls)
    site.ledger.post(b"damaged", "grid")
    site.refresh(board)
    changes = client.delete("/api/controls/terms").json()["changes"]
    assert [(each["number"], each["interval"]) for each in changes] == [
        (None, None),
        *((n, 2) for n in (4, 3, 2, 1)),
    ]
    gate = at_gate(site, 4, gate.controls)
    assert (gate.bid.terms, gate.generators_out) == (GRID.terms, (HOMES,))


@pytest.mark.slow
def test_two_consoles_lose_none_of_each_others_changes_up_to_the_limit(site: Site) -> None:
    generators = range(HOMES, HOMES + MOST_CHANGES + 2)
    site.report(generators=list(generators))

    def take_out(agents: range) -> list[int]:
        client = site.client(site.board())
        return [client.post(f"/api/controls/generators/{n}", json={"out": True}).status_code for n in agents]

    with ThreadPoolExecutor() as pool:
        first, second = pool.map(take_out, (generators[::2], generators[1::2]))
    assert sorted(first + second) == [202] * MOST_CHANGES + [429] * 2
    assert len(at_gate(site, 0).generators_out) == MOST_CHANGES


def test_an_island_takes_no_readings_but_its_generators_can_be_taken_out(tmp_path: Path) -> None:
    site = Site(tmp_path, grid=None)
    client = site.client(site.board())
    assert client.post("/api/meter", json={"import_kw": 1}).status_code == 409
    assert client.post("/api/controls/terms", json={"target_kw": 1}).status_code == 409
    state = client.post(f"/api/controls/generators/{HOMES}", json={"out": True}).json()
    assert (state["terms"], state["generators_out"]) == (None, [HOMES])


def test_another_sites_page_cannot_use_an_operators_cookie(site: Site) -> None:
    client = site.client(site.board(), role=None)
    client.get("/", params={"token": site.secrets["operator"]})
    path = f"/api/controls/generators/{HOMES}"
    assert client.post(path, json={"out": True}).status_code == 401
    assert at_gate(site, 0).controls is None
    assert client.post(path, json={"out": True}, headers={PAGE_HEADER: "1"}).is_success


def test_an_acknowledgement_reaches_every_console_and_ends_when_things_get_worse(site: Site) -> None:
    site.commit()
    here, there = site.board(), site.board()
    client = site.client(here)

    def acknowledgers(*down: str) -> list[str | None]:
        site.report_cells(brokers={at: "down" if at in down else "up" for at in ("a:1", "b:1", "c:1", "d:1")})
        for board in here, there:
            site.refresh(board)
        found = [p for board in (here, there) for p in board.health.problems if p.code == "broker_down"]
        return [problem.acknowledged and problem.acknowledged.by for problem in found]

    assert client.post("/api/alarms/broker_down/acknowledge").status_code == 404
    for down in (["a:1"], ["a:1", "c:1"]):
        assert acknowledgers(*down) == [None, None]
        assert client.post("/api/alarms/broker_down/acknowledge").is_success
        assert acknowledgers(*down) == ["the-operator"] * 2
    assert acknowledgers("c:1") == ["the-operator"] * 2
    assert 'hushgrid_problem{code="broker_down"} 1' in client.get("/metrics").text
    assert acknowledgers() == []
    assert acknowledgers("c:1") == [None, None]
    (ended,) = client.get("/api/alarms").json()
    assert ended["since"] <= ended["acknowledged"]["at"] <= ended["until"]


def test_while_the_ledger_is_away_a_control_is_refused_but_an_alarm_can_be_acknowledged(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    def away(*_: object) -> None:
        raise Unavailable("no quorum")

    board = site.board()
    monkeypatch.setattr(board.reader, "head", away)
    monkeypatch.setattr(board._store, "change", away)
    client = site.client(board)
    assert client.post("/api/controls/terms", json={"target_kw": 1}).status_code == 424
    assert client.post("/api/alarms/ledger_unreachable/acknowledge").is_success
    site.refresh(board)
    assert board.health.problems[0].acknowledged


def test_prices_that_do_not_fit_are_refused_and_push_none_out(tmp_path: Path) -> None:
    site = Site(tmp_path)
    client = site.client(site.board())
    posts = [
        {"first_interval": 672 * n, "step_s": 300, "per": "MWh", "prices": [7 + n] * 672} for n in range(3)
    ]
    *kept, refused = (client.post("/api/prices", json=post) for post in posts)
    assert [answer.status_code for answer in (*kept, refused)] == [200, 200, 429]
    assert "2000 prices" in refused.text
    assert client.get("/api/controls").json()["wholesale_price"] == 7


def hourly(first_interval, prices):
    return {"first_interval": first_interval, "step_s": 3600, "per": "MWh", "prices": prices}


def test_prices_that_later_ones_cover_take_no_room(tmp_path: Path) -> None:
    site = Site(tmp_path)
    client = site.client(site.board(), "meter")
    for first in range(12):  # a week of hours, from each gate in turn
        assert client.post("/api/prices", json=hourly(first, [first] * 168)).is_success
    assert [at_gate(site, n).bid.wholesale_price for n in (0, 5, 11, 2000)] == [0, 5, 11, 11]


def test_prices_for_a_distant_time_cannot_keep_all_others_out(tmp_path: Path) -> None:
    site = Site(tmp_path)
    client = site.client(site.board(), "meter")
    for first in (10**9, 2 * 10**9):
        answer = client.post("/api/prices", json=hourly(first, [1] * 1000))
        assert answer.status_code == 400 and "days" in answer.text
    for first in (10**5, 2 * 10**5):
        assert client.post("/api/prices", json=hourly(first, [1] * 1000)).is_success
    for step_s in (86_400, 300):
        post = {"first_interval": 0, "step_s": step_s, "per": "MWh", "prices": [step_s / 100] * 1000}
        assert client.post("/api/prices", json=post).is_success
    assert at_gate(site, 0).bid.wholesale_price == 3
