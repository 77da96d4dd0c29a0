"""A home with devices that are only on or off keeps its envelope where they let it."""

import itertools

import numpy as np
import pytest

from hushgrid.market.bids import Bids
from hushgrid.market.rewriting import ON_OR_OFF, clipped

LIMITS = -1000.0, 17500.0


def home(solar_kw, *steps):
    """Has a roof that can't be steered, and heaters that each draw so many kW below a price."""
    rows = [(-solar_kw, -solar_kw, 0, 0), *((kw, 0, price, price) for kw, price in steps)]
    names = "solar", *(f"heater {number}{ON_OR_OFF}" for number in range(len(steps)))
    devices = np.arange(len(rows), dtype=np.int32)
    return Bids(names, 0 * devices, devices, *np.array(rows, float).T)


def powers_kw(bids, price):
    three_kw = np.full(len(bids.agent), 3.0)
    return clipped(bids, three_kw, three_kw, LIMITS).power_kw(price)


@pytest.mark.parametrize("sizes_kw", [(4, 4), (7.5, 4), (4, 7.5), (2, 2, 2, 2)])
def test_it_keeps_both_limits_whatever_the_order_of_their_prices(sizes_kw):
    for prices in itertools.product((150, 151), repeat=len(sizes_kw)):
        for price in 50, 150.5, 300:
            own_kw = powers_kw(home(4, *zip(sizes_kw, prices, strict=True)), price)
            assert abs(own_kw.sum()) <= 3 + 1e-9
            assert all(kw in (0, size_kw) for kw, size_kw in zip(own_kw[1:], sizes_kw, strict=True))


def test_of_two_at_one_price_one_runs_if_there_is_room_for_one():
    assert sorted(powers_kw(home(0, (2, 150), (2, 150)), 50)) == [0, 0, 2]


def test_no_step_is_ever_cut_in_two():
    draw, names = (
        np.random.default_rng(1),
        (f"a{ON_OR_OFF}", f"b{ON_OR_OFF}", f"c{ON_OR_OFF}", "solar", "car"),
    )
    agent, device = (each.astype(np.int32) for each in np.divmod(np.arange(20_000), len(names)))
    size_kw, price = draw.integers(1, 8, len(agent)).astype(float), draw.choice([0.0, 100.0], len(agent))
    most_kw = np.where(device == 3, 0, size_kw)
    bids = Bids(names, agent, device, most_kw, most_kw - size_kw, price, price + 50 * (device == 4))
    cut = clipped(bids, *(draw.integers(2, 8, agent[-1] + 1).astype(float)[agent] for _ in "ie"), LIMITS)
    for at in -50, 50, 120, 300:
        share = (cut.power_kw(at) / size_kw)[device < 3]
        assert np.allclose(share, share.round())
