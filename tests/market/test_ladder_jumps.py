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
