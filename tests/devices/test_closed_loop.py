"""Short forms of benchmarks/closed_loop."""

import pytest

from benchmarks.closed_loop.cluster import play_on_cluster
from benchmarks.closed_loop.controls import PostedPrice, Uncoordinated, play_centrally
from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.street import Street


def test_a_day_on_real_processes_keeps_every_limit_and_matches_the_central_solver(tmp_path):
    day = Day(homes=200, generators=12, intervals=24)
    ours, (central,) = play_on_cluster(day, 3, [], tmp_path), play_centrally(day, Street, 1)
    assert ours.stale_intervals == 0 and ours.broken_limits() == {}
    assert ours.worst_imbalance_percent() < 0.1
    assert ours.total("car").sum() == pytest.approx(central.total("car").sum(), rel=0.01)
    assert ours.total("cost").sum() == pytest.approx(central.total("cost").sum(), rel=0.01)


def test_bidding_cuts_cost_and_peak_day_after_day_and_the_price_does_not_oscillate():
    day = Day(homes=1000, generators=20)
    days, uncoordinated = play_centrally(day, Street, 2), play_centrally(day, Uncoordinated, 1)[0]
    for ours in days:
        assert ours.broken_limits() == {} and ours.reversals() <= 2
        assert ours.homes_kw.max() < 0.75 * uncoordinated.homes_kw.max()
    assert days[-1].total("cost").sum() < 0.9 * uncoordinated.total("cost").sum()


def test_oscillation_is_seen_where_there_is_some():
    assert play_centrally(Day(homes=300, generators=20), PostedPrice, 1)[0].reversals() > 50
