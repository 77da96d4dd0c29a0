"""The auditor refuses openings that go on exposing a home, and an honest market clears without them."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.market.fixed_search import is_fixed_search
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search
from hushgrid.protocol.auditor import budgets
from hushgrid.protocol.auditor.log import IntervalLog, Opened, Spent
from hushgrid.protocol.auditor.rules import MAX_BLURRED, MAX_EXACT
from hushgrid.protocol.auditor.warnings import Lookout
from hushgrid_testbed.simulator.audit import audit
from tests.privacy.support import EVERYONE, FLEET, HOMES, LESS_VICTIM
from tests.protocol.auditor.support import GRID, TIMETABLE, Replica, log_of, record_of, refused, without
from tests.protocol.simulated.strikes import reasons
from tests.protocol.simulated.support import cluster_for, leader_of
from tests.protocol.support import once_at, steady


def blurs_granted(exact_set_in):
    auditor, granted = Replica(FLEET), []
    for interval in range(8):
        announce = auditor.announce(1, interval=interval)
        replies = [auditor.open(announce, EVERYONE, column, exact=False) for column in range(MAX_BLURRED)]
        granted.append([*map(refused, replies)].count(None))
        assert not refused(auditor.open(auditor.announce(2, interval=interval), exact_set_in(interval)))
        auditor.clock.time += TIMETABLE.period_s
        auditor = Replica(FLEET, twin=auditor)
    return granted


def test_nothing_more_is_blurred_once_one_home_keeps_leaving_after_the_blurs():
    assert blurs_granted(lambda _: LESS_VICTIM) == [MAX_BLURRED] * 4 + [0] * 4


def test_crashes_of_different_homes_use_up_nobodys_budget():
    assert blurs_granted(lambda at: without(EVERYONE, *range(2 + at, HOMES, 50))) == [MAX_BLURRED] * 8


def test_an_operator_that_keeps_closing_in_from_afar_is_held_to_the_fixed_search():
    auditor, price = Replica(FLEET), 1015
    fixed = [GRID[price + step] for step in (0, 1, 4, 2, 3)]

    def granted(interval, prices):
        announce = auditor.announce(interval=interval)
        replies = [auditor.open(announce, EVERYONE, announce.probes.index(each)) for each in prices]
        return announce, [*map(refused, replies)].count(None)

    for interval in range(8):
        announce, count = granted(interval, GRID[1000 : price + 1])
        assert count == MAX_EXACT
        assert not refused(auditor.countersign(record_of(FLEET, announce, EVERYONE, (15, 15))))
        auditor.clock.time += TIMETABLE.period_s
    assert granted(8, GRID[1000:price])[1] == 0
    assert granted(8, fixed)[1] == len(fixed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an honest search may overshoot as far")
def test_so_is_one_that_only_adds_two_prices_near_the_answer():
    auditor, replies = Replica(FLEET), []
    for interval in range(24):
        announce = auditor.announce(interval=interval)
        replies += [auditor.open(announce, EVERYONE, column) for column in (0, 29, 15, 16)]
        auditor.countersign(record_of(FLEET, announce, EVERYONE, (15, 16)))
        auditor.clock.time += TIMETABLE.period_s
    assert "too_many_openings" in map(refused, replies)


@pytest.mark.parametrize("limits", [(-1000.0, 17_500.0), (-1e9, 1e9), (40.0, 41.0)])
@pytest.mark.parametrize("share", [0.0, 0.06, 1.0])
def test_the_fixed_search_finds_any_price_and_the_auditor_allows_each_of_its_openings(share, limits):
    grid, last_price = price_grid(limits), limits[0] + share * (limits[1] - limits[0])
    start = int(np.searchsorted(grid, last_price))
    for step in (-np.inf, *(grid[:-1] + grid[1:]) / 2, np.inf):
        crossing = Search(limits, 200, last_price).crossing()
        while (price := crossing.next_price(MAX_EXACT - len(crossing.totals_kw), last_price)) is not None:
            crossing.opened(price, 1e6 if price < step else -1.0)
        assert crossing.finding() is not None
        assert is_fixed_search([*crossing.totals_kw], start, len(grid), MAX_EXACT)


@pytest.mark.parametrize("leader_dies", [False, True])
@pytest.mark.parametrize("budget", ["blurs", "exact openings"])
def test_an_honest_market_that_is_out_of_a_budget_loses_no_interval_and_no_home(
    monkeypatch, budget, leader_dies
):
    if budget == "blurs":
        monkeypatch.setattr(budgets, "_exposures", lambda _: {7: 10**6})
    else:
        monkeypatch.setattr(budgets, "spent_after", lambda _: Spent(needless_until=10**6))
    cluster = cluster_for(steady(HOMES, 3), coordinators=3)
    if leader_dies:
        once_at(cluster, "sending Opening", 1, lambda: cluster.kill(leader_of(cluster), down_s=30))
    cluster.run()
    records, entries = cluster.ledger.records, cluster.audit_log.entries
    assert (reasons(cluster), audit(cluster)) == ([None] * 3, [])
    assert not any(len(record.left_out) for record in records)
    assert (records[0].coordinator != records[1].coordinator) == leader_dies
    assert all(each.exact for each in entries if isinstance(each, Opened) and each.interval)


@pytest.mark.parametrize(("needless_until", "is_warned"), [(0, True), (10**6, False)])
def test_the_openings_of_the_fixed_search_draw_no_warning(needless_until, is_warned):
    lookout, found = Lookout(), []
    for interval in range(20):
        begun, *rest = log_of(interval, EVERYONE, prices=GRID[1000:1016], bracket=GRID[1014:1016]).entries
        begun = replace(begun, prices=(GRID[1014],), spent=Spent(needless_until=needless_until))
        found += lookout.see(IntervalLog((begun, *rest)))
    assert bool(found) == is_warned
