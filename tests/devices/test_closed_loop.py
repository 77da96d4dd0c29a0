"""Short forms of benchmarks/closed_loop."""

import numpy as np
import pytest

from benchmarks.closed_loop.cluster import play_on_cluster, read_records
from benchmarks.closed_loop.controls import PostedPrice, Uncoordinated, play_centrally
from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR, Day
from benchmarks.closed_loop.street import GENERATORS, HOME_DEVICES, Street, fresh_setpoints
from hushgrid.market.dispatch import row_setpoints_kw
from hushgrid_testbed.check.central import Curves, solve
from hushgrid_testbed.check.clearing import BID_RESOLUTION_KW, price_tolerance


@pytest.mark.processes
def test_a_day_on_real_processes_keeps_every_limit_and_matches_the_central_solver(tmp_path):
    """Each interval is judged on its own bids, which follow from the records before it.

    Two separate days can't be compared device by device: a price that is off by a permitted 0.1% switches a
    car on the margin, and that changes every later bid.
    """
    day = Day(homes=200, generators=12, intervals=36)
    ours, (central,) = play_on_cluster(day, 3, 0, tmp_path), play_centrally(day, Street, 1)
    assert ours.stale_intervals == 0 and ours.broken_limits() == {}
    assert ours.worst_imbalance_percent() < 0.1
    assert ours.total("cost").sum() == pytest.approx(central.total("cost").sum(), rel=0.01)

    agents, limits = np.arange(day.agents, dtype=np.int32), (PRICE_FLOOR, PRICE_CAP)
    twin = Street(day, agents)
    for record in read_records(day, tmp_path):
        bids = twin.bids(record.interval, agents)
        curves = Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)
        best = solve(curves, *limits, BID_RESOLUTION_KW * day.agents).nearest(record.price)
        assert abs(record.price - best) <= price_tolerance(best), record.interval
        row_kw = row_setpoints_kw(bids, record.price_lo, record.price_hi, record.fill, limits)
        twin.act(fresh_setpoints(record.interval, record.price, bids, row_kw))
    for name in HOME_DEVICES + GENERATORS:
        assert ours.total(name) == pytest.approx(twin.trace.sums[name], abs=0.001), name


@pytest.mark.slow
def test_bidding_cuts_cost_and_peak_day_after_day_and_the_price_does_not_oscillate():
    day = Day(homes=1000, generators=20)
    days, uncoordinated = play_centrally(day, Street, 2), play_centrally(day, Uncoordinated, 1)[0]
    for ours in days:
        assert ours.broken_limits() == {} and ours.reversals() <= 2
        assert ours.homes_kw.max() < 0.75 * uncoordinated.homes_kw.max()
    assert days[-1].total("cost").sum() < 0.9 * uncoordinated.total("cost").sum()


def test_oscillation_is_seen_where_there_is_some():
    assert play_centrally(Day(homes=300, generators=20), PostedPrice, 1)[0].reversals() > 50
