"""A day's cost, saving and peak, and its metered import as a file."""

import csv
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
