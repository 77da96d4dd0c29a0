"""Wherever the price goes, the search finds it with short ladders, within what the auditor allows."""

import itertools
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Imbalance
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search, Turnout
from hushgrid.market.units import Floats, price_tolerance
from hushgrid.protocol.auditor.rules import MAX_OPENINGS
from hushgrid_testbed.scenario.markets import GENERATORS, HARD_MARKETS, nasty_market
from hushgrid_testbed.scenario.plain_sums import Cleared, Outage, curve_kw, plain_fleet, play
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

LIMITS = (-1000.0, 17_500.0)
PRICES = (-1000.0, -900.0, -42.0, 0.0, 68.0, 11_000.0, 17_500.0)
SETS = {3_000: 1, 5_000: 2, 10_000: 3, 50_000: 3, 100_000: 3, 150_000: 4, 400_000: 9, 2_000_000: 41}
TEN = frozenset(range(10))


def one_pass(
    search: Search, turnout: Turnout, sets_left: int, total_kw: Callable[[Floats], Floats], left: int
):
    probes = search.ladder(turnout, sets_left, left)
    assert np.isin(probes, price_grid(LIMITS)).all()
    assert not search.would_miss(probes, turnout)
    crossing = search.crossing(probes, turnout, 0.0)
    while (rung := crossing.next_rung(left - len(crossing.totals_kw))) is not None:
        crossing.opened(rung, float(total_kw(probes)[rung]))
    return crossing


def find(homes: int, last_price: float | None, total_kw: Callable[[Floats], Floats]):
    """The answer, and each ladder's length."""
    search = Search(LIMITS, homes, last_price, 1.5)
    lengths, left = [], MAX_OPENINGS
    for sets_left in range(SETS[homes], 0, -1):
        crossing = one_pass(search, Turnout(homes, TEN), sets_left, total_kw, left)
        lengths.append(len(crossing.probes))
        left -= len(crossing.totals_kw)
        if found := crossing.finding():
            return found, lengths
    return None, lengths


@pytest.mark.parametrize("shape", [np.positive, np.sign], ids=["ramp", "step"])
@pytest.mark.parametrize("homes", SETS)
def test_a_jump_is_found_in_few_and_short_passes(homes, shape):
    for last_price, price in itertools.product((None, *PRICES), PRICES):
        found, lengths = find(homes, last_price, lambda probes, price=price: 1e6 * shape(price - probes))
        assert abs(found.price - price) <= price_tolerance(price)
        assert len(lengths) <= (3 if SETS[homes] > 3 else 2)
        if SETS[homes] > 2:
            assert lengths[-1] <= (75 if homes == 100_000 else 64)
        if homes >= 400_000:
            assert sum(lengths) <= 50


@pytest.mark.parametrize("homes", SETS)
@pytest.mark.parametrize(("low", "high"), [(-100.0, 100.0), (5.0, 17_000.0), (40.0, 3_000.0), (-900.0, 30.0)])
def test_it_ends_on_a_wide_range_of_optimal_prices(homes, low, high):
    found, _ = find(homes, 50.0, lambda probes: 1e6 * (probes.clip(low, high) - probes))
    assert low <= found.price <= high


@pytest.mark.parametrize("homes", SETS)
@pytest.mark.parametrize("expected", [Imbalance("shortage", 7.0), Imbalance("surplus", -7.0)])
def test_an_imbalance_takes_one_pass(homes, expected):
    found, lengths = find(homes, 50.0, lambda probes: np.full(len(probes), expected.imbalance_kw))
    assert found == expected
    assert len(lengths) == 1


@pytest.mark.parametrize(
    "actual", [Turnout(90_000, TEN), Turnout(100_000, TEN - {0})], ids=["homes", "generator"]
)
def test_the_last_set_is_not_spent_on_a_fleet_that_has_changed(actual):
    search = Search(LIMITS, 100_000, 50.0, 1.5)
    expected = Turnout(100_000, TEN)
    one_pass(search, expected, 3, lambda probes: 2500 * np.log(200 / probes.clip(1e-3)), MAX_OPENINGS)
    assert not search.would_miss(search.ladder(expected, 2, 16), actual)
    assert search.would_miss(search.ladder(expected, 1, 16), actual)


@pytest.mark.parametrize("move", [-5, -2, 0, 3, 6])
@pytest.mark.parametrize("steeper", [0.5, 1.0, 3.0])
def test_a_small_fleet_opens_only_near_a_price_that_has_moved_a_little(move, steeper):
    grid, last_cell = price_grid(LIMITS), 1300
    search = Search(LIMITS, 200, grid[last_cell], 1.5, fall_kw=10.0)
    beyond = np.arange(len(grid)) - (last_cell + move - 0.4)
    total_kw = -10.0 * steeper * np.sign(beyond) * np.abs(beyond) ** 0.8
    crossing = one_pass(search, Turnout(200, TEN), 1, lambda _: total_kw, MAX_OPENINGS)
    assert crossing.finding().price_hi == grid[last_cell + move]
    assert all(abs(rung - last_cell) < 16 for rung in crossing.totals_kw)


def assert_right(cleared: Cleared, limits: tuple[float, float]) -> None:
    """By the bids themselves, of the last set."""
    bids = cleared.bids.select(cleared.sets[-1].participants[cleared.bids.agent])
    found, slack_kw = cleared.finding, 1e-3
    assert found is not None
    if isinstance(found, Bracket):
        reach = price_tolerance(found.price)
        assert bids.power_kw(found.price - reach, limits).sum() > -slack_kw
        assert bids.power_kw(found.price + reach, limits).sum() < slack_kw
    else:
        beyond = np.inf if found.reason == "shortage" else -np.inf
        assert bids.power_kw(beyond, limits).sum() == pytest.approx(found.imbalance_kw)


@pytest.mark.parametrize("inelastic", [False, True], ids=["ordinary", "inelastic"])
@pytest.mark.parametrize("homes", [3_000, 5_000, 20_000, 150_000])
def test_sample_fleets_clear_while_homes_and_hosts_come_and_go(homes, inelastic):
    fleet = plain_fleet(homes, Recipe.generators)
    intervals = list(sample_bids(Recipe(homes, intervals=6, price_jumps=True, inelastic=inelastic)))
    host = fleet.host == 5
    for outage in (None, Outage(host, range(2, 99)), Outage(host, range(2))):
        for cleared in play(fleet, intervals, outage=outage):
            assert_right(cleared, fleet.limits)


@pytest.mark.parametrize("name", sorted(HARD_MARKETS.keys() - {"five_homes", "one_agent"}))
def test_hard_markets_clear_under_churn(name):
    market = HARD_MARKETS[name](10_000)
    fleet = plain_fleet(10_000, GENERATORS)
    fleet = replace(fleet, generator=fleet.generator[::-1])
    for cleared in play(fleet, map(market.bids, range(len(market.rows)))):
        assert_right(cleared, fleet.limits)


@pytest.mark.parametrize("seed", range(20))
def test_the_plain_curve_is_the_sum_of_the_bids(seed):
    market = nasty_market(seed, homes=10, intervals=1)
    bids, limits = market.bids(0), (market.price_floor, market.price_cap)
    summed_kw = [bids.power_kw(price, limits).sum() for price in price_grid(limits)]
    assert curve_kw(bids, limits) == pytest.approx(summed_kw, abs=1e-3 * np.abs(summed_kw).max())
