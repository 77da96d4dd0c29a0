"""Envelopes and the fee, against their definitions, the judge's own clipping and Clarabel."""

import math

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.rewriting import clipped, held_within, under_terms, with_fee
from hushgrid.market.terms import HomeTerms
from hushgrid_testbed.check.central import Curves, dispatch_kw, solve
from hushgrid_testbed.check.envelopes import Envelopes, clip
from hushgrid_testbed.scenario.markets import nasty_market
from tests.market.support import HOMES, LIMITS, cost_of, least_cost, random_market


def home(*rows) -> Bids:
    return Bids.from_rows(Row(0, *row) for row in rows)


def within(bids: Bids, import_kw: float, export_kw: float = np.inf) -> Bids:
    return clipped(bids, *(np.full(len(bids.agent), kw) for kw in (import_kw, export_kw)), LIMITS)


def curves_of(bids: Bids) -> Curves:
    return Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("clipper", ["home", "judge", "home with a fee"])
def test_the_price_and_the_cost_are_clarabels(clipper, seed):
    bids, envelopes = random_market(seed)
    fee = 40.0 if "fee" in clipper else 0.0
    terms = HomeTerms(fee=fee).with_envelopes(*envelopes)
    curves = curves_of(under_terms(bids, terms, np.array([HOMES], np.int32), LIMITS))
    if clipper == "judge":
        curves = clip(bids, envelopes, *LIMITS)
    optimum = solve(curves, *LIMITS, slack_kw=1e-9)
    row_kw = dispatch_kw(curves, optimum.middle)
    if fee:  # the generator's row, then every home's rows twice
        row_kw = np.append(row_kw[0], row_kw[1:].reshape(2, -1).sum(axis=0))
    cost, price = least_cost(bids, envelopes, fee)
    assert price == pytest.approx(optimum.nearest(price), abs=0.01)
    assert cost_of(bids, row_kw, fee) == pytest.approx(cost, rel=1e-5, abs=1e-3)


@pytest.mark.parametrize("seed", range(20))
def test_a_home_bids_its_sum_clipped_and_the_judge_finds_the_same_rows(seed):
    market = nasty_market(seed, homes=30, intervals=1)
    bids, limits = market.bids(0), (market.price_floor, market.price_cap)
    limits_kw = np.random.default_rng(seed).choice([0, 1e-4, 1, 4, np.inf], (2, len(market.roles)))
    ours = clipped(bids, *limits_kw[:, bids.agent], limits)
    assert not len(ours.unsound_agents())
    judges = clip(bids, Envelopes(*limits_kw), *limits)

    def steered_kw(these, price):
        row_kw = these.power_kw(price, limits) * (these.device != these.names.index("base"))
        return np.bincount(these.agent, row_kw, len(market.roles))

    most_kw = np.maximum(limits_kw[0], steered_kw(bids, np.inf))
    least_kw = np.minimum(-limits_kw[1], steered_kw(bids, -np.inf))
    for price in np.clip([*bids.price_lo, *(bids.price_lo + 0.005), *(bids.price_hi + 1)], *limits):
        wanted_kw = np.clip(steered_kw(bids, price), least_kw, most_kw)
        # An own price is a float, and within a very steep slope its last bit is worth some power.
        is_sloping = (bids.price_lo < price) & (price < bids.price_hi)
        last_bits_kw = is_sloping * (bids.power_kw(price - 4 * math.ulp(price)) - bids.power_kw(price))
        slack_kw = 1e-6 + np.bincount(bids.agent, last_bits_kw, len(market.roles))
        assert (np.abs(steered_kw(ours, price) - wanted_kw) <= slack_kw).all()
        assert (np.abs(ours.power_kw(price) - judges.most_kw(price)) <= slack_kw[bids.agent]).all()


def test_devices_tied_at_the_homes_own_price_share_pro_rata():
    bids = within(home(("base", 9, 9, 0, 0), ("ev", 6, 0, 50, 50), ("battery", 2, 0, 50, 50)), 4)
    assert bids.power_kw(10).tolist() == [9, 3, 1]


def test_what_a_home_must_draw_passes_and_nothing_else_does():
    bids = within(home(("ev", 7, 7, 0, 0), ("heat_pump", 3, 0, 50, 90)), 4)
    assert bids.power_kw(-1000).tolist() == [7, 0]


def test_a_battery_makes_room_for_a_car_that_must_charge():
    bids = within(home(("ev", 7, 7, 0, 0), ("battery", 0, -5, 100, 200)), 4)
    assert bids.power_kw(-1000).tolist() == pytest.approx([7, -3])


def test_with_a_fee_a_battery_serves_its_own_home_over_a_range_of_prices():
    bids = with_fee(home(("base", 1, 1, 0, 0), ("battery", 0, -5, 200, 200)), 150, np.ones(2, np.bool_))
    assert [bids.power_kw(price).sum() for price in (49, 51, 199, 201)] == [1, 0, 0, -4]


@pytest.mark.parametrize(
    ("wanted_kw", "held_kw"),
    [([9, 5, 0], [9, 5, 0]), ([9, 7, 0], [9, 6, 0]), ([9, 7, 9], [9, 1, 5]), ([9, 0, -5], [9, 0, -2])],
)
def test_held_setpoints_give_way_only_as_far_as_the_envelope_asks(wanted_kw, held_kw):
    bids = within(home(("a", 0, 0, 0, 0), ("b", 7, 0, 20, 40), ("c", 5, -5, 80, 90)), 6, 2)
    bids = Bids.from_bytes(bids.joined(home(("base", 9, 9, 0, 0))).to_bytes())
    seat = np.array([1, 1, 2, 0])
    assert held_within(bids, seat, np.array(wanted_kw, float)).tolist() == pytest.approx(held_kw)


def test_a_bid_that_makes_no_sense_stays_refused_and_spoils_no_other():
    bids = Bids.from_rows([Row(0, "ev", np.nan, 0, 0, 1), Row(1, "ev", 1, 2, 0, 1), Row(2, "ev", 7, 0, 0, 1)])
    terms = HomeTerms(fee=5.0).with_envelopes(np.full(3, 2.0), np.full(3, 2.0))
    rewritten = under_terms(bids, terms, np.empty(0, np.int32), LIMITS)
    assert rewritten.unsound_agents().tolist() == [0, 1]
    assert rewritten.p_max_kw[rewritten.agent == 2].sum() == pytest.approx(2)


def test_a_home_with_no_envelope_and_no_fee_keeps_its_bid_untouched():
    bids = home(("ev", 7, 0, 0, 1))
    terms = HomeTerms().with_envelopes(np.array([np.inf, 2.0]), np.full(2, np.inf))
    assert under_terms(bids, terms, np.empty(0, np.int32), LIMITS) is bids


@pytest.mark.parametrize("seed", range(5))
def test_a_main_fuse_a_fee_and_an_envelope_leave_each_device_its_physical_limits(seed):
    bids, envelopes = random_market(seed)
    terms = HomeTerms(fee=40.0).with_envelopes(*envelopes)
    rewritten = under_terms(within(bids, 5, 5), terms, np.empty(0, np.int32), LIMITS)
    assert rewritten.physical_kw.reshape(2, -1, 2).sum(axis=0) == pytest.approx(bids.physical_limits_kw)
