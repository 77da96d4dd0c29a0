"""However far the price jumps, scouting goes on until the exact ladder is short."""

import itertools

import pytest
from hushgrid.market.ladder import Search

PRICES = (-900.0, -42.0, 0.0, 68.0, 11_000.0)


@pytest.mark.parametrize(("last_price", "price"), list(itertools.product(PRICES, PRICES)))
def test_the_exact_ladder_is_short_after_a_jump(last_price: float, price: float) -> None:
    search = Search(-1000.0, 17_500.0, 50_000, last_price)
    for number in range(1, 6):
        ladder = search.ladder(number)
        if ladder.exact:
            break
        search.scouted(ladder, 1e6 * (price - ladder.probes), noise_kw=0.25, drift_kw=0.0)
    assert ladder.exact
    assert len(ladder.probes) <= 64
    assert ladder.probes[0] <= price <= ladder.probes[-1]


@pytest.mark.parametrize("agents", [3_000, 50_000, 400_000])
@pytest.mark.parametrize(("low", "high"), [(-100.0, 100.0), (5.0, 17_000.0), (40.0, 3_000.0), (-900.0, 30.0)])
def test_scouting_ends_on_a_wide_range_of_optimal_prices(agents: int, low: float, high: float) -> None:
    search = Search(-1000.0, 17_500.0, agents, 50.0)
    for number in range(1, 7):
        ladder = search.ladder(number)
        if ladder.exact:
            break
        totals_kw = 1e6 * (ladder.probes.clip(low, high) - ladder.probes)
        search.scouted(ladder, totals_kw, noise_kw=0.25, drift_kw=0.0)
    assert ladder.exact
    assert ((low <= ladder.probes) & (ladder.probes <= high)).any()
