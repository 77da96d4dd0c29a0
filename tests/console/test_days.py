"""A day's cost, saving and peak, and its metered import as a file."""

import csv
import time
from datetime import datetime

import pytest

from hushgrid.market.connection import GridBid, Terms
from hushgrid.market.shaping import Nomination, Shape
from hushgrid.market.timetable import Timetable
from tests.console.support import Site

TERMS = Terms(6000, 8000, 2000, export_spread=5)
MIDNIGHT = datetime.fromisoformat("2026-03-02T00:00Z").timestamp()


@pytest.fixture
def client(tmp_path):
    """An hour at 3,000 kW and 50, of which the meter misses one interval. Then an hour at -1,000 and 150.

    The meter reads 120 kW more than is scheduled. It is a day later by the last record.
    """
    site = Site(tmp_path, Timetable(first_gate_at=MIDNIGHT + 22 * 3600))
    for interval in range(26):
        net_kw, price = (2880.0, 50.0) if interval < 12 else (-1120.0, 150.0)
        shape = Shape(nomination=Nomination(0, 6, 3100.0)) if interval < 6 else None
        figures = GridBid(TERMS, price, 120.0, interval == 8, shape).figures(None, (0.0, 0.0), net_kw)
        site.commit(**figures, total_lo_kw=net_kw, total_hi_kw=net_kw, fill=0.0)
    yield site.client(site.board(), "viewer")
    site.ledger.close()


def test_a_days_figures_are_as_worked_by_hand(client):
    cost = 2.990 * 50 - 1.0 * 145
    assert client.get("/api/days/2026-03-02").json() == {
        "date": "2026-03-02",
        "intervals": 24,
        "unmetered_intervals": 1,
        "import_kwh": pytest.approx(2990),
        "export_kwh": pytest.approx(1000),
        "cost": pytest.approx(cost),
        "saving": None,
        "peak_kw": 3000,
        "peak_at": MIDNIGHT + 22 * 3600,
        "largest_step_kw": 4000,
        "nominated_periods": 1,
        "unmetered_periods": 0,
        "deviation_kwh": pytest.approx(50),
    }
    assert client.get("/api/days/2026-03-01").json()["intervals"] == 0


def test_the_export_has_each_intervals_reading_and_none_that_was_not_made(client):
    rows = [*csv.DictReader(client.get("/api/metered?first_day=2026-03-02").text.splitlines())]
    assert [row["metered_kw"] for row in rows] == ["3000.0"] * 7 + [""] + ["3000.0"] * 4 + ["-1000.0"] * 12
    assert [*rows[5].values()][:6] == [
        "2026-03-02T22:25:00+00:00",
        "5",
        "fresh",
        "3000.0",
        "2880.0",
        "3100.0",
    ]


@pytest.mark.parametrize(
    "path",
    ["days/2026-02-30", "days/9999-12-31", "days/soon", "metered?first_day=2026-03-02&last_day=2026-03-01"],
)
def test_a_day_that_is_none_is_refused(client, path):
    assert client.get(f"/api/{path}").status_code == 400


def day_with(tmp_path, first_gate: str, nets_kw: list[float], day: str, **fields) -> dict:
    site = Site(tmp_path, Timetable(first_gate_at=datetime.fromisoformat(f"{first_gate}Z").timestamp()))
    for net_kw in nets_kw:
        figures = GridBid(TERMS, 50.0, **fields).figures(None, (0.0, 0.0), net_kw)
        site.commit(**figures, total_lo_kw=net_kw, total_hi_kw=net_kw, fill=0.0)
    told = site.client(site.board(), "viewer").get(f"/api/days/{day}").json()
    site.ledger.close()
    return told


def test_the_step_at_midnight_is_in_the_day_that_it_begins(tmp_path):
    told = day_with(tmp_path, "2026-03-02T23:45", [200.0] * 3 + [500.0] * 3, "2026-03-03")
    assert told["largest_step_kw"] == 300


def test_a_chains_first_day_has_the_clocks_quarter_hours(tmp_path):
    told = day_with(tmp_path, "2026-03-02T16:50", [300.0] * 2 + [900.0] * 3 + [300.0] * 4, "2026-03-02")
    assert (told["peak_kw"], told["peak_at"]) == (900, MIDNIGHT + 17 * 3600)


def test_a_period_that_was_not_metered_is_not_counted_as_kept(tmp_path):
    shape = Shape(nomination=Nomination(0, 6, 700.0))
    told = day_with(tmp_path, "2026-03-02T17:00", [700.0] * 6, "2026-03-02", meter_stale=True, shape=shape)
    assert (told["nominated_periods"], told["unmetered_periods"], told["deviation_kwh"]) == (1, 1, None)


def test_the_last_reading_steers_and_each_plausible_one_counts_once_for_the_mean(event_site):
    client, at = event_site.client(event_site.board(), "meter"), event_site.timetable.gate_at(0)
    for later_s, kw in (0.1, 500), (0.2, 800), (0.2, 800), (0.3, 9e9), (0.4, 200):
        client.post("/api/meter", json={"import_kw": kw, "at": at + later_s}).raise_for_status()
    assert event_site.posted().reading.import_kw == 200
    assert event_site.at_gate().meter_offset_kw == 300


@pytest.mark.parametrize(("after_the_gate_s", "offset_kw"), [(10, 0), (100, 300)])
def test_a_reading_between_a_gate_and_its_record_counts_if_its_minute_is_of_that_interval(
    tmp_path, after_the_gate_s, offset_kw
):
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 300 - after_the_gate_s))
    for kw in 900, 300:
        site.commit()
        site.client(site.board(), "meter").post("/api/meter", json={"import_kw": kw}).raise_for_status()
    assert (site.posted().reading.import_kw, site.at_gate().meter_offset_kw) == (300, offset_kw)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reading needs its interval's record")
def test_an_interval_whose_record_comes_after_its_end_is_metered(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 700))
    site.commit()
    site.client(site.board(), "meter").post("/api/meter", json={"import_kw": 900}).raise_for_status()
    site.commit(2, reason="no_auditor")
    assert not site.at_gate().bid.meter_stale
