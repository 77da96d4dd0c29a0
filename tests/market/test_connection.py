"""The grid connection's bid, on figures that can be checked by hand."""

import math

import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.connection import UNLIMITED_KW, GridBid, Terms, curve_kw, next_bid
from hushgrid.market.price_grid import price_grid

LIMITS = (-1000.0, 17500.0)
TERMS = Terms(target_kw=150.0, limit_kw=200.0, export_limit_kw=80.0, peak_price=400.0, export_spread=5.0)
BID = GridBid(TERMS, wholesale_price=60.0, residual_kw=30.0)


@pytest.mark.parametrize(
    ("price", "import_kw"), [(-999.0, -80.0), (54.0, -80.0), (57.0, 0.0), (61.0, 150.0), (461.0, 200.0)]
)
def test_each_band_opens_at_its_own_price(price: float, import_kw: float) -> None:
    assert BID.import_kw(price, price, 0.0, LIMITS) == import_kw
    assert BID.power_kw(price, LIMITS) == 30.0 - import_kw


def test_only_the_ends_of_the_price_grid_are_unlimited() -> None:
    curve = curve_kw(BID, LIMITS)
    assert curve[0] > UNLIMITED_KW
    assert curve[-1] < -UNLIMITED_KW
    assert (curve[1], curve[-2]) == (110.0, -170.0)


def test_its_rows_are_read_as_any_bid_is() -> None:
    rows = Bids.from_rows(Row(*row) for row in BID.rows(LIMITS))
    assert [rows.power_kw(price, LIMITS).sum() for price in price_grid(LIMITS)] == list(curve_kw(BID, LIMITS))


def test_prices_beyond_the_limits_are_clipped() -> None:
    dear = GridBid(TERMS, wholesale_price=17400.0)
    assert [Row(*row).price_lo for row in dear.rows(LIMITS)][3:] == [17400.0, 17500.0, 17500.0]
    assert curve_kw(GridBid(TERMS, wholesale_price=-5000.0), LIMITS)[1] == -200.0


def test_the_excess_is_stated_either_way() -> None:
    low, high = price_grid(LIMITS)[-2:]
    assert TERMS.over_limit_kw(BID.import_kw(low, high, 25.0 / UNLIMITED_KW, LIMITS)) == 25.0
    assert [TERMS.over_limit_kw(kw) for kw in (200.0, -80.0, -95.0)] == [0.0, 0.0, -15.0]


def test_an_island_sheds_load_and_takes_no_surplus() -> None:
    curve = curve_kw(GridBid(Terms(island=True)), LIMITS)
    assert not curve[:-1].any()
    assert curve[-1] == -UNLIMITED_KW


@pytest.mark.parametrize(
    ("metered_kw", "scheduled_kw", "residual_kw", "meter_stale"),
    [
        (140.0, 100.0, 40.0, False),
        (140.0, None, 30.0, False),
        (None, 100.0, 30.0, True),
        (math.nan, 100.0, 30.0, True),
        (-1e12, 100.0, 30.0, True),
    ],
)
def test_the_residual_is_held_unless_both_figures_are_known(
    metered_kw: float | None, scheduled_kw: float | None, residual_kw: float, meter_stale: bool
) -> None:
    assert next_bid(TERMS, 60.0, 30.0, metered_kw, scheduled_kw) == GridBid(
        TERMS, 60.0, residual_kw, meter_stale
    )


def test_bad_terms_say_what_is_wrong() -> None:
    with pytest.raises(ValueError, match="`target_kw`, 300, can't be above `limit_kw`, 200"):
        Terms(target_kw=300.0, limit_kw=200.0)
    with pytest.raises(ValueError, match="`peak_price` must be from 0"):
        Terms(peak_price=math.nan)
