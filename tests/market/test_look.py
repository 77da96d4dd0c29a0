"""Where a look puts the window, if its sample is unlike the fleet."""

import numpy as np

from hushgrid.market.look import PastLooks, Placing
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search, blur_kw

LIMITS = (-1000.0, 17_500.0)
GRID = price_grid(LIMITS)
HOMES, WEIGHT = 50_000, 11.0
BLUR_KW = WEIGHT * blur_kw(HOMES)
PRICE_CELL, KW_A_CELL = 1300, 400.0


def total_kw(price):
    return KW_A_CELL * (PRICE_CELL - int(np.searchsorted(GRID, price)))


def look_and_pass(past, off_kw):
    """Returns the window's length, and whether it has the price. Every reading of the look is off so much."""
    search = Search(LIMITS, HOMES, None)
    placing = Placing(search, LIMITS, HOMES, WEIGHT, past)
    while prices := placing.next_prices(13):
        for price in prices:
            placing.opened(price, total_kw(price) + off_kw)
    placing.move_the_window()
    search.begin(search.window, search.ladder(13))
    for price in search.next_blurred(13):
        search.opened_blurred(price, total_kw(price))
    return search.window.high - search.window.low, search.has_the_price


def test_a_sample_that_is_unlike_the_fleet_costs_one_second_pass_and_not_one_in_every_interval():
    past = PastLooks()
    hits = [look_and_pass(past, sign * 2.5 * BLUR_KW)[1] for sign in (1, -1) * 10]
    assert hits == [False] + [True] * 19


def test_errors_that_the_blur_explains_widen_no_window():
    past = PastLooks()
    for sign in (1, -1) * 10:
        look_and_pass(past, sign * 0.99 * BLUR_KW)
    assert look_and_pass(past, 0.0) == look_and_pass(PastLooks(), 0.0)


def test_a_false_look_widens_the_windows_only_a_little_and_only_for_a_while():
    past = PastLooks()
    usual = [look_and_pass(past, 0.0)[0] for _ in range(48)][-1]
    assert not look_and_pass(past, 5 * BLUR_KW)[1]
    after = [look_and_pass(past, 0.0)[0] for _ in range(49)]
    assert usual < max(after) <= 2 * usual and after[-1] == usual
