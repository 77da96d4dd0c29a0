"""Each hard market is hard in the way that its name says, whatever its number of homes."""

import pytest

from hushgrid_testbed.check.central import Imbalance, solve
from hushgrid_testbed.scenario.markets import CAP, FLOOR, HARD_MARKETS, nasty_market, one_after_another
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.testbed.check.correct_run import curves_of, write_market

ANSWERS = {
    "zero_price": [0, 0],
    "negative_price": [-50],
    "hundredfold_jump": [50, 5000, 50],
    "price_at_floor": [FLOOR, FLOOR],
    "price_at_cap": [CAP, CAP],
    "tie_larger_than_demand": [300],
    "inelastic_on_steep_supply": [9514.52],
    "range_of_prices": [(30, 90), (30, 90), (30, 90), (FLOOR, CAP)],
    "five_homes": [136],
    "published_optimum": [9.14826],
    "shortage": ["shortage", 50, "shortage", "shortage", 45],
    "surplus": [20, "surplus", "surplus"],
    "no_bids": [(FLOOR, CAP)],
    "one_agent": [136],
    "sub_watt_loads": [100],
    "huge_generator": [35, 70],
    "bids_beyond_floor_and_cap": [5000, "shortage"],
    "steps_a_hair_apart": [80, 80.001, 80.41],
}


@pytest.mark.parametrize("homes", [1, 12, 1001])
@pytest.mark.parametrize("name", HARD_MARKETS)
def test_has_the_answer_worked_by_hand(name, homes):
    for rows, expected in zip(HARD_MARKETS[name](homes).rows, ANSWERS[name], strict=True):
        answer = solve(curves_of(rows), FLOOR, CAP)
        if isinstance(answer, Imbalance):
            assert answer.reason == expected
        else:
            ends = expected if isinstance(expected, tuple) else (expected, expected)
            assert (answer.lowest, answer.highest) == pytest.approx(ends, abs=1e-4)


def test_markets_with_different_roles_cannot_share_a_fleet():
    with pytest.raises(ValueError, match="roles"):
        one_after_another([HARD_MARKETS["one_agent"](1), HARD_MARKETS["zero_price"](4)])


def test_a_nasty_market_replays_from_its_seed():
    assert nasty_market(1, 9, 3) == nasty_market(1, 9, 3) != nasty_market(2, 9, 3)


@pytest.mark.parametrize("seed", range(8))
def test_a_nasty_market_is_a_valid_scenario(seed, tmp_path):
    market = nasty_market(seed, homes=seed * 5 + 1, intervals=20, generators=seed % 4)
    read_back = load_scenario(write_market(tmp_path, market)).each_interval()
    assert [len(bids.agent) for bids in read_back] == [len(rows) for rows in market.rows]
