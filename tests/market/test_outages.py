"""A generator whose own bid knows nothing of its outage is still ramped down."""

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outages import Outage
from hushgrid.market.relieving import ramped_down

LIMITS = -1000.0, 3000.0


@pytest.mark.parametrize(
    ("least_kw", "prices", "outputs_kw"),
    [
        (0, [99] * 5, [800, 600, 400, 200, 0]),
        (300, [99] * 5, [800, 600, 400, 300, 300]),
        (0, [99, 99, None, 99, 99], [800, 600, 600, 300, 0]),
    ],
    ids=["to zero", "to its least", "it holds in a stale interval"],
)
def test_it_goes_down_by_even_steps_and_its_neighbour_does_not(least_kw, prices, outputs_kw):
    offer = Bids.from_rows([Row(agent, "unit", -least_kw, -800, 10, 20) for agent in (7, 8)])
    last, given_kw = None, []
    for interval, price in enumerate(prices):
        bids = ramped_down(offer, [Outage(7, 1, 5, "ana")], interval, last, LIMITS)
        schedule = Schedule(interval, "", price, price and (price, price))
        last = dispatch(bids, schedule, offer.agent[:0], last, LIMITS, 12)
        given_kw.append(-last.setpoint_kw)
    assert np.array(given_kw).T.tolist() == [pytest.approx(outputs_kw), [800] * 5]
