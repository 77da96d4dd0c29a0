"""A generator that has lost its bid takes its line in the record."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.market.bids import Bids, Row
from hushgrid.protocol.device.generator_lines import at_its_prices, nearest_to_its_line
from tests.protocol.street import NARROW_LIMITS, Street


@pytest.mark.parametrize(
    ("size_kw", "line_kw"), [(1.6, 0.0), (0.0016, 0.0), (1.6, -0.0005), (0.0016, -0.0005)]
)
def test_it_stays_at_its_line_whatever_its_next_bid_would_give(size_kw, line_kw):
    record = replace(Street(homes=4).record, generators={0: line_kw})
    next_bid = Bids.from_rows([Row(0, "unit", 0.0, -size_kw, *NARROW_LIMITS)])
    held = nearest_to_its_line(next_bid, record, 0, NARROW_LIMITS)
    assert held.setpoint_kw.sum() == pytest.approx(line_kw, abs=1e-6)


@pytest.mark.parametrize("rounding_kw", [2e-8, -2e-8, 5e-8, -5e-8])
def test_the_rounding_of_its_line_does_not_move_it_off_the_setpoint_that_it_had(rounding_kw):
    record = Street(homes=4).record
    bid = Bids.from_rows([Row(0, "unit", 0.0, -1.6, *NARROW_LIMITS)])
    had_kw = at_its_prices(bid, record, np.array([0], np.int32), NARROW_LIMITS).setpoint_kw
    record = replace(record, generators={0: float(had_kw.sum()) + rounding_kw})
    assert nearest_to_its_line(bid, record, 0, NARROW_LIMITS).setpoint_kw.tolist() == had_kw.tolist()
