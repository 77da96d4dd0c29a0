"""The central solver, against answers worked by hand, exact arithmetic and Clarabel."""

from fractions import Fraction
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from benchmarks.clearing.clarabel_market import solve_with_clarabel
from hushgrid_testbed.check.central import Curves, Imbalance, Optimum, dispatch_kw, solve
from hushgrid_testbed.scenario.markets import nasty_market, published_optimum
from tests.testbed.check.correct_run import curves_of

FLOOR, CAP = -10.0, 10.0


def curves(*rows) -> Curves:
    return Curves(*np.array(rows, np.float64).reshape(-1, 4).T)


def load(power_kw):
    return (power_kw, power_kw, 0, 0)


def ends(answer):
    assert isinstance(answer, Optimum)
    return answer.lowest, answer.highest


@pytest.mark.parametrize(
    ("rows", "lowest", "highest"),
    [
        ([], FLOOR, CAP),
        ([load(1), (0, -4, 0, 8)], 2, 2),
        ([load(1), (0, -4, 3, 3)], 3, 3),
        ([load(1), (0, -1, 3, 3), (0, -1, 7, 7)], 3, 7),
        ([load(0.1), load(0.2), (0, -0.3, 1, 2), (0, -1, 5, 6)], 2, 5),
        ([load(0.1), load(0.2), load(-0.3)], FLOOR, CAP),
        ([load(1), (0, -2, FLOOR, FLOOR)], FLOOR, FLOOR),
        ([load(1), (0, -2, CAP, CAP)], CAP, CAP),
        ([load(1), (0, -1, -50, -40)], FLOOR, CAP),
        ([load(1), (0, -2, -35, 45)], 5, 5),
        ([load(1e-9), (0, -4e-9, 0, 8)], 2, 2),
    ],
)
def test_finds_the_whole_range_of_optimal_prices(rows, lowest, highest):
    assert ends(solve(curves(*rows), FLOOR, CAP)) == pytest.approx((lowest, highest), abs=1e-9)


@pytest.mark.parametrize(
    ("rows", "net_kw", "reason"),
    [
        ([load(3), (0, -4, 0, 20)], 1, "shortage"),
        ([load(1), (0, -4, 10.001, 10.001)], 1, "shortage"),
        ([load(1000), load(1e-8), load(-1000)], 1e-8, "shortage"),
        ([load(-3), (2, 0, FLOOR, FLOOR)], -1, "surplus"),
    ],
)
def test_gives_the_size_of_a_shortage_or_surplus(rows, net_kw, reason):
    answer = solve(curves(*rows), FLOOR, CAP)
    assert (answer.net_kw, answer.reason) == (pytest.approx(net_kw, rel=1e-4), reason)


def test_slack_widens_what_counts_as_balanced():
    almost = curves(load(1 + 1e-7), (0, -1, 2, 2), (0, -1, 6, 6))
    assert ends(solve(almost, FLOOR, CAP)) == (6, 6)
    assert ends(solve(almost, FLOOR, CAP, slack_kw=2e-7)) == (2, 6)


def test_ties_share_pro_rata():
    tied = curves(load(3), (0, -2, 5, 5), (0, -10, 5, 5))
    assert dispatch_kw(tied, 5.0).tolist() == [3, -0.5, -2.5]


def test_both_solvers_reach_wood_and_wollenbergs_optimum():
    market = published_optimum(10)
    rows = curves_of(market.rows[0])
    price = solve(rows, market.price_floor, market.price_cap).middle
    other = solve_with_clarabel(rows, market.price_floor, market.price_cap)
    assert (price, other.price) == pytest.approx((9.148, 9.148), abs=5e-4)
    for power_kw in (dispatch_kw(rows, price), other.power_kw):
        assert -power_kw[-3:] / 1000 == pytest.approx([393.2, 334.6, 122.2], abs=0.05)


def exact_net(rows, price):
    """The least and the most that the rows would draw."""
    least = most = Fraction(0)
    for p_max, p_min, low, high in rows:
        if low == high == price:
            least, most = least + p_min, most + p_max
        else:
            share = Fraction(price > low) if low == high else min(max((price - low) / (high - low), 0), 1)
            least, most = (net + p_max - share * (p_max - p_min) for net in (least, most))
    return least, most


def exact_optima(rows):
    """Tries every bend, and every crossing between two bends."""
    bends = sorted(
        {Fraction(min(max(p, FLOOR), CAP)) for row in [*rows, (0, 0, FLOOR, CAP)] for p in row[2:]}
    )
    nets = [exact_net(rows, price) for price in bends]
    optima = [price for price, (least, most) in zip(bends, nets, strict=True) if least <= 0 <= most]
    for (left, (above, _)), (right, (_, below)) in pairwise(zip(bends, nets, strict=True)):
        if above > 0 > below:
            optima.append(left + (right - left) * above / (above - below))
    return optima, nets[-1][0] if nets[-1][0] > 0 else nets[0][1]


# Few distinct values make ties and flat ranges common, and tenths make float sums inexact.
powers = st.integers(-6, 6).map(lambda tenths: Fraction(tenths, 10))
prices = st.sampled_from([-20, -10, -3, 0, 4, 10, 15]).map(Fraction)
coarse_rows = st.tuples(powers, powers, prices, prices).map(
    lambda r: (max(r[:2]), min(r[:2]), *sorted(r[2:]))
)


@given(st.lists(coarse_rows, max_size=8), st.sampled_from([1, 1000]))
@settings(max_examples=500, deadline=None, derandomize=True)
def test_agrees_with_exact_arithmetic(rows, copies):
    optima, net_kw = exact_optima(rows)
    many = Curves(*(np.tile(column, copies) for column in curves(*rows)))
    answer = solve(many, FLOOR, CAP)
    if optima:
        assert ends(answer) == pytest.approx((float(min(optima)), float(max(optima))), abs=1e-8)
        assert dispatch_kw(many, answer.middle).sum() == pytest.approx(0, abs=1e-9)
    else:
        assert answer == Imbalance(pytest.approx(copies * float(net_kw)))


def assert_clarabel_agrees(rows: Curves, floor: float, cap: float, slack_kw: float):
    """An interior-point method stops near the optimum, so its price need only balance within `slack_kw`."""
    ours, theirs = solve(rows, floor, cap), solve_with_clarabel(rows, floor, cap, gap=1e-12)
    assert theirs.status in ("Solved", "AlmostSolved")
    if isinstance(ours, Imbalance):
        limit = cap if ours.net_kw > 0 else floor
        assert theirs.price == pytest.approx(limit, abs=0.01)
        if (rows.most_kw(limit) == rows.least_kw(limit)).all():  # a step there ties with the imbalance
            assert theirs.imbalance_kw == pytest.approx(ours.net_kw, abs=slack_kw)
    else:
        near = solve(rows, floor, cap, slack_kw)
        assert theirs.price == pytest.approx(near.nearest(theirs.price), abs=0.01)
        assert abs(theirs.imbalance_kw) < slack_kw or near.lowest == floor or near.highest == cap


@given(st.lists(coarse_rows, max_size=8))
@example([(0.1, 0, 10, 15), (0.1, -0.1, 10, 15), (0.3, -0.1, 10, 15)])
@settings(max_examples=200, deadline=None, derandomize=True)
def test_agrees_with_clarabel_on_steps_and_ties(rows):
    assert_clarabel_agrees(curves(*rows), FLOOR, CAP, slack_kw=1e-3)


@pytest.mark.parametrize("seed", range(5))
def test_agrees_with_clarabel_on_thousands_of_rows(seed):
    draw = np.random.default_rng(seed)
    p_max_kw, low = draw.uniform(0, 5, 5000), draw.uniform(-50, 300, 5000).round()
    swing_kw, span = draw.uniform(0, 9, 5000), draw.choice([0.0, 1.0, 80.0], 5000)
    assert_clarabel_agrees(
        Curves(p_max_kw, p_max_kw - swing_kw, low, low + span), -1000, 17500, slack_kw=1e-3
    )


def test_dispatch_balances_nasty_markets():
    cleared = 0
    for seed in range(300):
        market = nasty_market(seed, homes=1 + seed % 30, intervals=1)
        rows = curves_of(market.rows[0])
        if isinstance(answer := solve(rows, market.price_floor, market.price_cap), Optimum):
            assert dispatch_kw(rows, answer.middle).sum() == pytest.approx(0, abs=1e-6), seed
            cleared += 1
    assert 150 < cleared < 280
