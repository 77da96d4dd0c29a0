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
    ("console_s", "leader_s", "named", "due"),
    [
        (7200, 7200, {}, (1500, True)),
        (7200, 7200, {"interval": 0}, (-3400, False)),
        (290, 7200, {}, (-3400, False)),  # the meter stopped too
        (7200, 300, {}, (-3400, False)),  # the console's clock is fast
        (400, 410, {}, (-3400, False)),  # a failover, while devices hold
    ],
)
def test_a_reading_counts_only_if_it_came_in_time(tmp_path: Path, console_s, leader_s, named, due) -> None:
    """The times are since the gate of the newest record."""
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - console_s))
    site.commit(**importing(SCHEDULED_KW + 1500) | TOTALS)
    assert site.client(site.board(), "meter").post("/api/meter", json={"import_kw": 1600} | named).is_success
    assert residual_at_the_next_gate(site, site.timetable.first_gate_at + leader_s) == due
