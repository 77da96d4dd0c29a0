"""A relief sets no home apart. `tests/protocol/simulated/test_relief.py` has what hosts hand in."""

import pytest

from benchmarks.chosen_home.drift import Market
from benchmarks.chosen_home.relief import shares_alone
from benchmarks.closed_loop.day import Day
from hushgrid.market.outlook import DAY, HOUR


@pytest.mark.slow
def test_no_home_responds_in_a_relief_and_few_are_alone_after_it_though_most_would_be_with_a_shifted_bid():
    """It starts at 15:00, from when batteries take longest to recover."""
    market = Market(Day(homes=2000))
    market.play(DAY + 3 * HOUR)
    shares = shares_alone(market)
    assert shares.fixed == 0 and shares.after < 0.02 and shares.shifted > 0.5
