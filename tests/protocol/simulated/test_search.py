"""The search for the price ends in time, in markets that make it hard."""

from dataclasses import replace

import pytest

from hushgrid.market.bids import Row
from hushgrid.market.units import MAX_PRICE
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.markets import HARD_MARKETS, Market
from hushgrid_testbed.scenario.plain_sums import plain_fleet, play
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import clearing_s


def jump_to_a_small_peaker(homes: int, price: float, peaker_kw: float, *limits: float) -> Market:
    """The last agent is the generator. Below the peaker's price, the market is short by only 100 kW."""
    loads = [Row(home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(homes)]
    before = [Row(homes, "unit", 0.0, -2.0 * homes, 60.0, 60.0)]
    after = [
        Row(homes, "unit", 100.0 - homes, 100.0 - homes, 0.0, 0.0),
        Row(homes, "peaker", 0.0, -peaker_kw, price, price),
    ]
    return Market(("home",) * homes + ("generator",), [loads + before, loads + after, loads + after], *limits)


@pytest.mark.parametrize("min_share", [0.75, 1.0])
@pytest.mark.parametrize("limits", [(-1000.0, 17_500.0), (-1e5, 2e6), (-MAX_PRICE, MAX_PRICE)], ids=str)
@pytest.mark.parametrize("homes", [12_000, 150_000, 400_000])
def test_the_search_finds_a_small_peaker_within_the_auditors_rules(homes, limits, min_share):
    market = jump_to_a_small_peaker(homes, 250.0, 1100.0, *limits)
    fleet = replace(plain_fleet(homes, 1), price_floor=limits[0], price_cap=limits[1], min_share=min_share)
    cleared = list(play(fleet, map(market.bids, range(3)), churn=0.0))
    assert [each.finding.price for each in cleared] == pytest.approx([60, 250, 250], rel=0.005)


@pytest.mark.parametrize("min_share", [0.75, 1.0])
def test_a_market_in_yen_clears(min_share):
    market = jump_to_a_small_peaker(12_000, 18_000.0, 10_100.0, -1e5, 2e6)
    cluster = cluster_for(replace(market, rows=market.rows[1:2]), hosts=3, fleet={"min_share": min_share})
    cluster.run()
    assert [record.status for record in cluster.ledger.records] == ["fresh"]
    assert audit(cluster) == []


@pytest.mark.parametrize("seed", range(20))
def test_a_market_that_a_few_homes_can_move_far_clears_at_50_000_homes(seed, steep):
    fleet = plain_fleet(50_000, 3)
    fleet = replace(fleet, generator=fleet.generator[::-1])
    cleared = list(play(fleet, [steep] * 8, seed, churn=0.0004))
    assert all(each.finding and each.finding.price for each in cleared)


@pytest.fixture(scope="module")
def steep():
    return HARD_MARKETS["inelastic_on_steep_supply"](50_000).bids(0)


def test_a_price_jump_at_6_000_homes_takes_two_passes_and_waits_for_nothing():
    cluster = cluster_for(
        HARD_MARKETS["hundredfold_jump"](6000), hosts=12, faults=Faults(1, agent_churn=0.02)
    )
    cluster.run()
    assert audit(cluster) == []
    assert [(record.status, record.passes) for record in cluster.ledger.records[1:]] == [("fresh", 2)] * 2
    assert max(clearing_s(cluster)[1:]) < 0.5
