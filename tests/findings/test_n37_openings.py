"""N37: the auditor allowed 32 openings an interval where 24 were promised."""

import numpy as np
import pytest

from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search
from hushgrid.protocol.auditor.rules import openings_left
from tests.protocol.auditor.support import Replica, fleet_of, refused

FLEET = fleet_of(3000)


@pytest.mark.parametrize("blurred_first", [True, False])
def test_an_interval_has_24_openings_of_both_kinds_together(blurred_first):
    auditor = Replica(FLEET)
    announce, kinds = auditor.announce(), (not blurred_first, blurred_first)
    replies = [auditor.open(announce, FLEET.active, column, exact) for exact in kinds for column in range(16)]
    assert list(map(refused, replies)).count(None) == 24


@pytest.mark.parametrize("limits", [(-1000.0, 17_500.0), (-10_000.0, 50_000.0)])
@pytest.mark.parametrize("last_price", [-1000.0, 50.0, 17_500.0])
def test_the_exact_openings_that_are_always_left_find_a_step_anywhere_on_the_grid(last_price, limits):
    all_blurred = [False] * openings_left([], limits, exact=False)
    grid, left = price_grid(limits), openings_left(all_blurred, limits, exact=True)
    for step in (-np.inf, *(grid[:-1] + grid[1:]) / 2, np.inf):
        crossing = Search(limits, 200, last_price).crossing(200)
        while (price := crossing.next_price(left - len(crossing.totals_kw))) is not None:
            crossing.opened(price, 1e6 if price < step else -1.0)
        assert crossing.finding() is not None
