"""Opening one column at a time finds what reading the whole ladder would, and opens nothing needless."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Crossing, Imbalance
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Floats
from hushgrid.protocol.auditor.rules import MAX_EXACT

LIMITS = (-1000.0, 17_500.0)
GRID = price_grid(LIMITS)
END = len(GRID) - 1
ROUNDING_KW = 1e-4

cells = st.sampled_from([0, 1, END - 1, END]) | st.integers(0, END)


@st.composite
def ladders(draw, near_cells: int = 0) -> tuple[Crossing, Floats]:
    """A run of neighbouring probes and some others, on steps and ramps that are never quite zero."""
    centre, reach = draw(cells), draw(st.sampled_from([0, 1, 5, 40, END]))
    run = np.arange(centre - reach, centre + reach + 1).clip(0, END)
    probed = np.union1d(run, draw(st.lists(cells, max_size=20))).astype(int)
    fall_kw = np.zeros(len(GRID))
    for start, length, kw in draw(st.lists(st.tuples(cells, st.integers(1, 300), st.integers(1, 10**6)))):
        fall_kw[start : start + length] += kw
    curve_kw = -fall_kw.cumsum()
    curve_kw += draw(st.sampled_from([-0.5, 0.5])) - curve_kw[draw(st.just(centre) | cells)]
    guess = draw(cells), draw(st.floats(0, 1e6))
    crossing = Crossing(GRID[probed], LIMITS, *guess, 0.0, near_cells)
    return crossing, curve_kw[probed]


def open_all(crossing: Crossing, totals_kw: Floats, openings: int = MAX_EXACT) -> None:
    while (price := crossing.next_price(openings - len(crossing.totals_kw))) is not None:
        rung = crossing.probes.tolist().index(price)
        assert crossing.short < rung < crossing.long
        crossing.opened(price, float(totals_kw[rung]))


@given(ladders(), st.integers(0, 24))
def test_it_finds_what_reading_every_total_would_if_bisection_could(ladder, spare):
    crossing, totals_kw = ladder
    bisection = len(totals_kw).bit_length()
    open_all(crossing, totals_kw, bisection + spare)
    assert len(crossing.totals_kw) <= bisection + min(spare, 2)
    short = np.count_nonzero(totals_kw > 0) - 1
    assert (crossing.short, crossing.long) == (short, short + 1)
    low, high = [-1, *crossing.cells, END + 1][short + 1 : short + 3]
    found = crossing.finding()
    if low == END:
        assert found == Imbalance("shortage", totals_kw[-1])
    elif high == 0:
        assert found == Imbalance("surplus", totals_kw[0])
    elif high - low == 1 or found is not None:  # the cells next to the limits are narrow
        assert isinstance(found, Bracket)
        assert (found.price_lo, found.price_hi) == (GRID[low], GRID[high])
        assert high - low <= 2
        assert found.net_kw == pytest.approx(0, abs=1e-6)


@given(ladders(near_cells=16) | ladders(near_cells=END), st.integers(0, 6))
def test_staying_near_never_keeps_it_from_finishing(ladder, spare):
    crossing, totals_kw = ladder
    open_all(crossing, totals_kw, len(totals_kw).bit_length() + spare)
    assert crossing.short + 1 == crossing.long == np.count_nonzero(totals_kw > 0)


@given(ladders(), st.integers(0, 5))
def test_with_too_few_openings_it_stops_and_finds_nothing_false(ladder, openings):
    crossing, totals_kw = ladder
    open_all(crossing, totals_kw, openings)
    assert len(crossing.totals_kw) <= openings
    found = crossing.finding()
    if isinstance(found, Bracket):
        assert found.total_lo_kw > 0 > found.total_hi_kw
    elif found:
        assert found.imbalance_kw == totals_kw[-1 if found.reason == "shortage" else 0]


@given(ladders(), st.integers(0, MAX_EXACT), cells)
def test_a_new_leader_goes_on_from_what_was_opened(ladder, before, its_guess):
    crossing, totals_kw = ladder
    open_all(crossing, totals_kw)
    successor = Crossing(crossing.probes, LIMITS, its_guess, 1.0, 0.0)
    for rung in list(crossing.totals_kw)[:before]:
        successor.opened(float(crossing.probes[rung]), float(totals_kw[rung]))
    open_all(successor, totals_kw)
    assert successor.finding() == crossing.finding()


def test_a_price_that_has_not_moved_takes_two_openings():
    crossing = Crossing(GRID, LIMITS, 1300, 100.0, 0.0)
    open_all(crossing, 100.0 * (1299.5 - np.arange(len(GRID))))
    assert list(crossing.totals_kw) == [1300, 1299]


@pytest.mark.parametrize("total_kw", [0.0, 1e-7, -1e-7], ids=["zero", "rounded up", "rounded down"])
def test_a_flat_curve_balances_if_rounding_could_explain_its_total(total_kw):
    crossing = Crossing(GRID, LIMITS, 1300, 100.0, ROUNDING_KW)
    open_all(crossing, np.full(len(GRID), total_kw))
    assert crossing.finding().price == GRID[1300]


@pytest.mark.parametrize(("sign", "reason"), [(1, "shortage"), (-1, "surplus")])
def test_a_flat_curve_just_beyond_that_is_an_imbalance(sign, reason):
    crossing, total_kw = Crossing(GRID, LIMITS, 1300, 100.0, ROUNDING_KW), sign * 1.01 * ROUNDING_KW
    open_all(crossing, np.full(len(GRID), total_kw))
    assert crossing.finding() == Imbalance(reason, total_kw)
