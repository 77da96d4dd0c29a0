"""The residual is what the homes that were left out draw, so a record gives it coarsely where it can."""

import numpy as np
import pytest

from hushgrid.fleet.fleet import PRIVATE_HOMES
from hushgrid.market.connection import Terms
from hushgrid.market.events import Call, Programme
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.grid import connected, order, played, town
from tests.protocol.support import once_at

VICTIM, LOAD_KW, GENERATED_KW = 7, 2.0, 5.0
NET_KW = PRIVATE_HOMES * LOAD_KW - GENERATED_KW


def terms(target_kw, limit_kw=9000.0):
    return Terms(target_kw, limit_kw, export_limit_kw=30.0, peak_price=400.0, export_spread=5.0)


def still_open(*case, reason):
    return pytest.param(*case, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("homes", "target_kw"),
    [
        (PRIVATE_HOMES, 20_000),
        still_open(PRIVATE_HOMES, 8000, reason="at the target, the schedule itself gives the residual"),
        still_open(20, 20_000, reason="a small fleet's residual is exact"),
    ],
)
def test_the_published_residual_does_not_show_a_home_that_is_left_out(homes, target_kw):
    """The load outside the market is steady, which is the worst case."""
    host = np.where(np.arange(homes + 1) == VICTIM, 4, np.arange(homes + 1) % 4)
    market = town(*[LOAD_KW] * 4, homes=homes)
    cluster = connected(market, [10] * 4, [10] * 4, terms(target_kw, 20_000), host=host)
    once_at(cluster, "sending Prepare", 1, lambda: cluster.kill(cluster.hosts[4], down_s=1000))
    cluster.network.run_until(lambda: cluster.interval == 4, 300)
    first, *_, last = cluster.ledger.records
    assert (last.status, last.left_out.tolist()) == ("fresh", [VICTIM])
    assert last.residual_kw == pytest.approx(first.residual_kw, abs=0.01)


@pytest.mark.parametrize(
    ("other_kw", "target_kw", "limit_kw", "residual_kw", "price"),
    [
        (130, 8000, 9000, 100, 60),
        (170, 5000, 9000, 200, 460),
        (170, NET_KW + 180, 9000, 170, 60),  # rounded up, it would start the generator
        (130, NET_KW + 120, 9000, 130, 70),  # rounded down, the import would pass its target
        (130, 0, 0, 130, None),  # the excess over the limit would be wrong
    ],
)
def test_it_is_rounded_only_where_that_changes_nothing(other_kw, target_kw, limit_kw, residual_kw, price):
    market = town(LOAD_KW, homes=PRIVATE_HOMES)
    (record,) = played(market, [60], [other_kw], terms(target_kw, limit_kw)).ledger.records
    assert record.residual_kw == residual_kw
    assert record.price == pytest.approx(price or market.price_cap, rel=0.005)


@pytest.mark.slow
def test_it_is_exact_where_it_shows_whether_an_events_cap_was_kept():
    market, rules = town(*[LOAD_KW] * 14, homes=PRIVATE_HOMES), {"programme": Programme(400.0, 1)}
    timetable = Timetable(30.0, EPOCH + 30.0, 25.0, 14)
    cluster = connected(market, [60] * 14, [141] * 14, terms(8000), fleet=rules, timetable=timetable)
    order(cluster, call=Call(12, 24, cap_kw=5000.0, guard_kw=8000.0))
    cluster.run()
    assert [record.residual_kw for record in cluster.ledger.records] == pytest.approx([100] * 13 + [141])
