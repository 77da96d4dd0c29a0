"""Rounding is not called a surplus, and a small shortage has its true size."""

import numpy as np
import pytest

from hushgrid.market.bids import Row
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import MAX_AGENT_KW, most_rounding_kw
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import cluster_for

HOMES = 30_000
LIMITS = 49.99, 50.0  # so the whole grid, which a flat curve needs, is a few columns


def played(homes, load_kw, *others, intervals=1, limits=LIMITS, **setup):
    rows = [*(Row(1 + home, "base", load_kw, load_kw, 0.0, 0.0) for home in range(homes)), *others]
    rating_kw = np.where(np.arange(1 + homes) < 2, 1e5, 100.0)  # the first home may supply the others
    setup.setdefault("fleet", {"rating_kw": rating_kw})
    cluster = cluster_for(Market(("generator",) + ("home",) * homes, [rows] * intervals, *limits), **setup)
    cluster.run()
    return cluster


def must_run(size_kw, agent=0):
    return Row(agent, "unit", -size_kw, -size_kw, 0.0, 0.0)


@pytest.mark.parametrize("consensus", ["tree", "gossip"])
@pytest.mark.parametrize("load_kw", [1 / 3, 2 / 3], ids=["rounded down", "rounded up"])
def test_rounding_is_no_imbalance(load_kw, consensus):
    assert len(price_grid(LIMITS)) < 5
    cluster = played(HOMES, load_kw, must_run(HOMES * load_kw), tuning=Tuning(consensus))
    assert (cluster.ledger.records[0].status, audit(cluster)) == ("fresh", [])


@pytest.mark.parametrize("load_kw", [-1 / 3, -2 / 3], ids=["rounded up", "rounded down"])
def test_nor_is_it_where_homes_supply_and_a_generator_draws(load_kw):
    cluster = played(HOMES, load_kw, must_run(HOMES * load_kw))
    assert (cluster.ledger.records[0].status, audit(cluster)) == ("fresh", [])


@pytest.mark.parametrize(("missing_kw", "reason"), [(0.003, "shortage"), (-0.003, "surplus")])
def test_a_little_more_than_rounding_is_one(missing_kw, reason):
    cluster = played(HOMES, 1 / 3, must_run(10_000 - missing_kw))
    assert (cluster.ledger.records[0].reason, audit(cluster)) == (reason, [])


def test_what_may_be_rounding_is_not_called_fresh_if_it_may_be_beyond_the_balance_margin():
    """1.4 W is all the demand. The totals can't tell that from rounding, if all ratings are the largest."""
    record = played(HOMES, 0.0, Row(1, "ev", 0.0014, 0.0014, 0.0, 0.0), fleet={}).ledger.records[0]
    assert (record.status, record.reason) == ("stale", "no_certificate")


@pytest.mark.parametrize("loss", [0.02, 0.03])
def test_gossip_sizes_a_shortage_within_the_balance_margin(loss):
    """Demand is 2 kW and supply 1 kW. The size comes from the exact sum, so it is right to the last unit."""
    offer, faults = Row(0, "unit", 0.0, -1.0, 0.0, 40.0), Faults(loss=loss)
    cluster = played(10_000, 2e-4, offer, intervals=5, faults=faults, tuning=Tuning("gossip"))
    assert min(record.rounds for record in cluster.ledger.records) > 50
    assert [record.imbalance_kw for record in cluster.ledger.records] == pytest.approx([1.0] * 5, abs=1e-7)


@pytest.mark.parametrize("load_kw", [1 / 3, 2 / 3], ids=["rounded down", "rounded up"])
def test_homes_that_balance_only_among_themselves_are_cleared(load_kw):
    cluster = played(HOMES, load_kw, must_run(HOMES * load_kw, agent=1), must_run(0.0))
    assert (cluster.ledger.records[0].status, audit(cluster)) == ("fresh", [])


@pytest.mark.parametrize("rating_kw", [10.0, 127.9, MAX_AGENT_KW])
@pytest.mark.parametrize("load_kw", [1 / 3, 0.25, 0.5e-7])
def test_homes_that_each_round_their_own_bid_alike_show_no_imbalance(load_kw, rating_kw):
    fleet = {"rating_kw": np.full(25, rating_kw)}
    cluster = played(24, load_kw, must_run(24 * load_kw), hosts=25, fleet=fleet)
    (record,) = cluster.ledger.records
    assert (record.status, audit(cluster)) == ("fresh", [])
    assert abs(record.total_lo_kw) <= most_rounding_kw(25)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the totals can't tell its balance from rounding"
)
def test_a_flat_market_in_which_next_to_nothing_flows_is_cleared():
    cluster = played(HOMES, 0.0, Row(1, "ev", 0.5, 0.5, 0.0, 0.0), must_run(0.5), fleet={})
    assert cluster.ledger.records[0].reason is None


ROUNDS_UP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each proof rounds its bid up")


@pytest.mark.parametrize(
    ("missing_kw", "reason"),
    [
        (0.0, None),
        pytest.param(0.003, "shortage", marks=ROUNDS_UP),
        pytest.param(-0.003, "surplus", marks=ROUNDS_UP),
    ],
)
def test_with_the_largest_ratings_too_only_more_than_rounding_is_an_imbalance(
    monkeypatch, missing_kw, reason
):
    monkeypatch.setattr("hushgrid_testbed.check.clearing._MOST_ROUNDING_KW", 1e-7)
    cluster = played(HOMES, 1 / 3, must_run(10_000 - missing_kw), fleet={})
    assert (cluster.ledger.records[0].reason, audit(cluster)) == (reason, [])


@pytest.mark.parametrize("rating_kw", [10.0, 100.0, pytest.param(MAX_AGENT_KW, marks=ROUNDS_UP)])
@pytest.mark.parametrize("missing_kw", [1.5e-7, -1.5e-7])
def test_single_homes_are_cleared_to_a_tenth_of_a_milliwatt_each(monkeypatch, missing_kw, rating_kw):
    monkeypatch.setattr("hushgrid_testbed.check.clearing._MOST_ROUNDING_KW", 1e-7)
    fleet = {"rating_kw": np.full(25, rating_kw)}
    assert audit(played(24, 1 / 3, must_run(8 - 25 * missing_kw), hosts=25, fleet=fleet)) == []


@ROUNDS_UP
@pytest.mark.parametrize("load_kw", [1 / 3, 0.25, 0.5e-7])
def test_400_000_single_homes_that_bid_alike_round_by_under_half_a_watt(load_kw):
    """It plays 24 of them, since their errors add up."""
    fleet = {"rating_kw": np.full(25, 100.0)}
    (record,) = played(24, load_kw, must_run(24 * load_kw), hosts=25, fleet=fleet).ledger.records
    assert abs(record.total_lo_kw) * 400_000 / 25 < 0.0005
