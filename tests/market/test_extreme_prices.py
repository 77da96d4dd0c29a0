"""A row whose prices are very near zero, or very far from it, gets the right power."""

import dataclasses
import itertools
import math
import sys
from fractions import Fraction

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.price_grid import price_grid
from hushgrid.market.rewriting import clipped, with_fee
from hushgrid_testbed.check.central import Curves, solve
from hushgrid_testbed.check.envelopes import Envelopes, clip
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import cluster_for

SIZES = (5e-324, 1e-310, 1e-300, 50.0, 1e308, sys.float_info.max)
PRICES = sorted([0.0, *SIZES, *(-size for size in SIZES)])
ROWS = [
    Row(agent, "ev", 60.0, 0.0, *ends)
    for agent, ends in enumerate(itertools.combinations_with_replacement(PRICES, 2))
]
BIDS = Bids.from_rows(ROWS)
WIDE = Row(1, "ev", 60.0, 0.0, -1e308, 1e308)
SUPPLY = Row(0, "unit", 0.0, -100.0, 40.0, 60.0)


def exact_kw(price: float) -> list[float]:
    def share(row: Row) -> Fraction:
        if not row.price_lo < price <= row.price_hi:
            return Fraction(price > row.price_hi)
        return (Fraction(price) - Fraction(row.price_lo)) / (Fraction(row.price_hi) - Fraction(row.price_lo))

    return [float(60 * (1 - share(row))) for row in ROWS]


def curves_of(bids: Bids) -> Curves:
    return Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)


def loads(homes: int) -> list[Row]:
    return [Row(1 + home, "base", 3 / homes, 3 / homes, 0.0, 0.0) for home in range(homes)]


@pytest.mark.parametrize("floor", [0.0, -1e-310, 1e-310, -1000.0])
def test_inputs_setpoints_and_the_judge_all_agree_with_exact_fractions(floor):
    limits = floor, 300.0
    probes = price_grid(limits)[:-1:100].copy()
    inputs_kw = np.array([Bids.from_rows([row]).net_kw(probes, limits) for row in ROWS])
    assert BIDS.net_kw(probes, limits) == pytest.approx(inputs_kw.sum(axis=0), abs=1e-7)
    for probe, input_kw in zip(probes.tolist(), inputs_kw.T, strict=True):
        true_kw = pytest.approx(exact_kw(max(probe, floor)), abs=1e-7)
        assert input_kw.tolist() == true_kw
        assert BIDS.power_kw(probe, limits).tolist() == true_kw
        assert curves_of(BIDS).most_kw(max(probe, floor)).tolist() == true_kw


def test_a_step_just_below_a_floor_of_zero_is_off_in_the_totals_and_in_its_setpoint():
    rows = [*loads(40), Row(0, "unit", 0.0, -100.0, 0.0, 0.0), Row(1, "ev", 7.0, 0.0, -1e-310, -1e-310)]
    cluster = cluster_for(Market(("generator",) + ("home",) * 40, [rows], 0.0), hosts=3)
    cluster.run()
    assert sum(each.setpoint_kw.sum() for each in cluster.setpoints(0)) == pytest.approx(0, abs=1e-5)
    assert cluster.ledger.records[0].generators == {0: pytest.approx(-3)}
    assert audit(cluster) == []


def test_a_ramp_whose_width_overflows_is_half_way_down():
    cluster = cluster_for(Market(("generator",) + ("home",) * 3, [[*loads(3), SUPPLY, WIDE]]))
    cluster.run()
    assert cluster.ledger.records[0].price == pytest.approx(46.6, rel=0.005)
    assert audit(cluster) == []


def test_the_judge_fails_a_run_that_took_such_a_ramp_for_a_fixed_load():
    market = Market(("generator",) + ("home",) * 3, [[*loads(3), SUPPLY, WIDE]])
    assert solve(curves_of(market.bids(0)), -1000.0, 17_500.0).middle == pytest.approx(46.6)
    cluster = cluster_for(
        dataclasses.replace(market, rows=[[*loads(3), SUPPLY, WIDE._replace(price_lo=1e9)]])
    )
    cluster.run()
    cluster.bids_of = market.bids
    assert any("the nearest optimum 46.6" in finding for finding in audit(cluster))


@pytest.mark.parametrize("import_kw", [10.0, 45.0])
@pytest.mark.parametrize("price", [0.0, 25.0])
def test_an_envelope_cuts_such_rows_at_its_limit(import_kw, price):
    limits, limit_kw, none = (0.0, 300.0), np.full(len(ROWS), import_kw), np.full(len(ROWS), math.inf)
    due_kw = np.minimum(exact_kw(price), np.maximum(import_kw, exact_kw(300.0)))
    coarse = (BIDS.price_hi > 1e-320) | (BIDS.price_lo < -1e-320)  # or no price lies where the cut belongs
    by_homes, by_the_judge = (
        clipped(BIDS, limit_kw, none, limits),
        clip(BIDS, Envelopes(limit_kw, none), *limits),
    )
    assert by_homes.power_kw(price, limits)[coarse] == pytest.approx(due_kw[coarse], abs=1e-7)
    assert by_the_judge.most_kw(price)[coarse] == pytest.approx(due_kw[coarse], abs=1e-7)


def test_a_fee_leaves_such_a_ramp_as_it_was():
    bids = Bids.from_rows([WIDE, Row(1, "solar", -10.0, -10.0, 1e308, 1e308)])
    assert with_fee(bids, 20.0, np.ones(2, np.bool_)).power_kw(50.0).sum() == pytest.approx(20)
