"""Wherever the price goes, the search finds it with short ladders, within what the auditor allows."""

import itertools
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Imbalance
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search, blur_kw
from hushgrid.market.units import Floats, price_tolerance
from hushgrid.protocol.auditor.rules import MAX_BLURRED, MAX_EXACT, openings_left
from hushgrid_testbed.scenario.markets import GENERATORS, HARD_MARKETS, nasty_market
from hushgrid_testbed.scenario.plain_sums import Cleared, Outage, curve_kw, plain_fleet, play
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

LIMITS = (-1000.0, 17_500.0)
GRID = price_grid(LIMITS)
PRICES = (-1000.0, -900.0, -42.0, 0.0, 68.0, 11_000.0, 17_500.0)
FLEETS = {
    200: len(GRID), 3_000: 220, 5_000: 181, 10_000: 147, 50_000: 108, 100_000: 96, 150_000: 90, 400_000: 80,
    2_000_000: 93,
}  # fmt: skip
"""By homes: the longest ladder after a jump."""

at_the_blurs_extremes = pytest.mark.parametrize("blur", [-1, 0, 1])


def find(homes, last_price, total_kw: Callable[[float], float], blur, left=MAX_BLURRED, swing=1, **more):
    """The answer, and each ladder's length. Blurs are `blur` times the largest, times `swing` each pass."""
    search, lengths = Search(LIMITS, homes, last_price, **more), []
    while True:
        probes = search.ladder(left)
        assert np.isin(probes, GRID).all()
        lengths.append(len(probes))
        search.begin(search.window, probes)
        while prices := search.next_blurred(left):
            left -= len(prices)
            assert left >= 0 and len({*prices} & {*probes}) == len(prices)
            for price in prices:
                search.opened_blurred(price, total_kw(price) + blur * swing ** len(lengths) * blur_kw(homes))
        if search.has_the_price:
            break
        search.move_window()
    crossing = search.crossing()
    exact_left = openings_left([False] * (MAX_BLURRED - left), LIMITS, exact=True)
    while (price := crossing.next_price(exact_left - len(crossing.totals_kw))) is not None:
        assert price in probes
        crossing.opened(price, total_kw(price))
    return crossing.finding(), lengths


@at_the_blurs_extremes
@pytest.mark.parametrize("shape", [np.positive, np.sign], ids=["ramp", "step"])
@pytest.mark.parametrize("homes", FLEETS)
def test_a_jump_is_found_in_two_short_passes(homes, shape, blur):
    for last_price, price in itertools.product((None, *PRICES), PRICES):
        found, lengths = find(homes, last_price, lambda at, price=price: 1e6 * shape(price - at), blur)
        assert abs(found.price - price) <= price_tolerance(price)
        assert len(lengths) <= 2
        assert max(lengths) <= FLEETS[homes]


@at_the_blurs_extremes
@pytest.mark.parametrize("shape", [np.positive, np.sign], ids=["ramp", "step"])
@pytest.mark.parametrize(
    ("homes", "hosts", "ladders"),
    [(400_000, 32, 1), (50_000, 1060, 1), (2_000_000, 4000, 1), (400_000, 2000, 2), (20_000, 32, 2)],
)
def test_only_a_large_fleet_on_few_hosts_sums_the_whole_grid_and_never_twice(
    homes, hosts, ladders, shape, blur
):
    for price in (each for each in PRICES if each != 68.0):
        found, lengths = find(homes, 68.0, lambda at, p=price: 1e6 * shape(p - at), blur, hosts=hosts)
        assert abs(found.price - price) <= price_tolerance(price)
        assert [length == len(GRID) for length in lengths] == [ladders == 1] * ladders


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a window must be wider than the blur")
@pytest.mark.parametrize("homes", [10_000, 50_000, 100_000, 150_000, 400_000, 2_000_000])
def test_a_jump_needs_no_longer_ladders_than_it_would_with_exact_totals(homes):
    for shape, last_price, price in itertools.product((np.positive, np.sign), (None, *PRICES), PRICES):
        _, lengths = find(homes, last_price, lambda at, s=shape, p=price: 1e6 * s(p - at), blur=0)
        assert lengths[-1] <= (75 if homes == 100_000 else 64)
        assert homes < 400_000 or sum(lengths) <= 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the blur hides a small imbalance")
@pytest.mark.parametrize("homes", [homes for homes in FLEETS if homes >= 1000])
@pytest.mark.parametrize("expected", [Imbalance("shortage", 7.0), Imbalance("surplus", -7.0)])
def test_an_imbalance_takes_one_pass(homes, expected):
    found, lengths = find(homes, 50.0, lambda _: expected.imbalance_kw, blur=0)
    assert (found, len(lengths)) == (expected, 1)


@at_the_blurs_extremes
@pytest.mark.parametrize("homes", FLEETS)
@pytest.mark.parametrize(("low", "high"), [(-100.0, 100.0), (5.0, 17_000.0), (40.0, 3_000.0), (-900.0, 30.0)])
def test_it_ends_on_a_wide_range_of_optimal_prices(homes, low, high, blur):
    found, lengths = find(homes, 50.0, lambda at: 1e6 * (np.clip(at, low, high) - at), blur)
    assert low <= found.price <= high
    assert len(lengths) <= 2


@at_the_blurs_extremes
@pytest.mark.parametrize("homes", FLEETS)
@pytest.mark.parametrize("size_kw", [7.0, 1e6])
@pytest.mark.parametrize(("reason", "sign"), [("shortage", 1), ("surplus", -1)])
def test_an_imbalance_takes_two_passes_at_most(homes, reason, sign, size_kw, blur):
    found, lengths = find(homes, 50.0, lambda _: sign * size_kw, blur)
    assert found == Imbalance(reason, sign * size_kw)
    assert len(lengths) <= 2


@at_the_blurs_extremes
@pytest.mark.parametrize("left", range(MAX_BLURRED))
def test_a_successor_finds_the_price_with_however_few_blurred_openings_are_left(left, blur):
    for price, kw_a_unit in itertools.product(PRICES, (0.01, 10.0, 1e6)):
        found, lengths = find(50_000, 50.0, lambda at, p=price, kw=kw_a_unit: kw * (p - at), blur, left)
        assert abs(found.price - price) <= price_tolerance(price)
        assert len(lengths) <= 2


@pytest.mark.parametrize("blur", [-1, 1])
def test_blurs_that_go_from_one_extreme_to_the_other_cost_one_more_pass(blur):
    for price, kw_a_unit in itertools.product(PRICES, (0.01, 10.0, 1e6)):
        found, lengths = find(50_000, 50.0, lambda at, p=price, kw=kw_a_unit: kw * (p - at), blur, swing=-1)
        assert abs(found.price - price) <= price_tolerance(price)
        assert len(lengths) <= 3


@pytest.mark.parametrize("move", [-5, -2, 0, 3, 6])
@pytest.mark.parametrize("steeper", [0.5, 1.0, 3.0])
def test_a_small_fleet_opens_only_near_a_price_that_has_moved_a_little(move, steeper):
    last_cell = 1300
    crossing = Search(LIMITS, 200, GRID[last_cell], fall_kw=10.0).crossing()
    beyond = np.arange(len(GRID)) - (last_cell + move - 0.4)
    total_kw: Floats = -10.0 * steeper * np.sign(beyond) * np.abs(beyond) ** 0.8
    while (price := crossing.next_price(MAX_EXACT - len(crossing.totals_kw))) is not None:
        crossing.opened(price, float(total_kw[np.searchsorted(GRID, price)]))
    assert crossing.finding().price_hi == GRID[last_cell + move]
    assert all(abs(rung - last_cell) < 16 for rung in crossing.totals_kw)


@pytest.mark.parametrize("blur", [0, 1])
def test_a_miss_on_a_flat_curve_does_not_send_exact_openings_far_from_a_price_that_has_hardly_moved(blur):
    last_cell, opened = 1300, []

    def total_kw(price):
        opened.append(int(np.searchsorted(GRID, price)))
        beyond = opened[-1] - (last_cell + 1.6)
        return -beyond * (20.0 if beyond < 0 else 0.5)

    found, lengths = find(3000, GRID[last_cell], total_kw, blur, fall_kw=20.0)
    exact = opened[opened.index(last_cell) :]
    assert (found.price_hi, len(lengths)) == (GRID[last_cell + 2], 2)
    assert len(exact) <= 4 and all(abs(cell - last_cell) < 16 for cell in exact)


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


@at_the_blurs_extremes
def test_no_ladder_of_a_full_fleet_is_long_wherever_the_price_jumps(blur):
    for cell in range(0, len(GRID), 7):
        _, lengths = find(400_000, 50.0, lambda at, c=cell: 2800.0 * (c - np.searchsorted(GRID, at)), blur)
        assert max(lengths) <= 95
