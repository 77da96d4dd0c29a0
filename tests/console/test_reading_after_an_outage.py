"""After an outage, no reading is set against a schedule that devices have long since left."""

import time
from pathlib import Path

import pytest

from hushgrid.market.timetable import Timetable
from tests.console.support import Site, importing

SCHEDULED_KW = 5000.0
TOTALS = {"total_lo_kw": SCHEDULED_KW, "total_hi_kw": SCHEDULED_KW, "fill": 0.0}


def residual_at_the_next_gate(site: Site, wall_s: float) -> tuple[float, bool]:
    bid = site.at_gate(wall_s).bid
    return bid.residual_kw, bid.meter_stale


@pytest.mark.parametrize(
    ("console_s", "fast_s", "leader_s", "named", "due"),
    [
        (7200, 0, 7200, {}, (1500, True)),
        (7200, 0, 7200, {"interval": 0}, (1500, True)),
        (200, 0, 7200, {}, (-3400, False)),  # the meter stopped too
        (200, 0, 7200, {"interval": 0}, (-3400, False)),
        (7200, 7000, 300, {}, (-3400, False)),
        (400, 0, 410, {}, (1500, True)),  # a failover, while devices hold
    ],
)
def test_a_reading_counts_only_if_it_came_in_time(tmp_path: Path, console_s, fast_s, leader_s, named, due):
    """The times are since the gate of the newest record. The console's clock is fast by `fast_s`."""
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - console_s))
    site.commit(**importing(SCHEDULED_KW + 1500) | TOTALS)
    site.report(clock_error_s=fast_s)
    filed = site.client(site.board(), "meter").post("/api/meter", json={"import_kw": 1600} | named)
    assert filed.is_success and filed.json().get("late", False) == due[1]
    assert residual_at_the_next_gate(site, site.timetable.first_gate_at + leader_s) == due
