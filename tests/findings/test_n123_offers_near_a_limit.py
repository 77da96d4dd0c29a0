"""An offer just inside the floor or the cap shared the fill of the grid's unlimited step there (N123)."""

import pytest

from hushgrid.market.bids import Row
from hushgrid.market.connection import Terms
from hushgrid_testbed.scenario.markets import CAP, FLOOR, Market
from tests.protocol.simulated.support import TUNINGS
from tests.protocol.simulated.test_grid import played

CONNECTED = Terms(target_kw=10.0, limit_kw=10.0, export_limit_kw=10.0)


def cleared(unit: tuple[float, float, float], base_kw: float, terms: Terms, tuning: str):
    most_kw, least_kw, price = unit
    rows = [Row(0, "unit", most_kw, least_kw, price, price)]
    rows += [Row(home, "base", base_kw, base_kw, 0, 0) for home in range(1, 21)]
    market = Market(("generator",) + ("home",) * 20, [rows])
    (record,) = played(market, [0.0], [0.0], terms, tuning=TUNINGS[tuning]).ledger.records
    return record


@pytest.mark.parametrize("tuning", ["tree", "gossip"])
@pytest.mark.parametrize("inside", [1e-6, 1.0])
@pytest.mark.parametrize(("terms", "unit_kw"), [(CONNECTED, -50), (Terms(island=True), -60)])
def test_an_offer_under_the_cap_comes_before_any_excess(terms, unit_kw, inside, tuning):
    record = cleared((0, -100, CAP - inside), 3, terms, tuning)
    assert (record.generators[0], record.over_limit_kw) == pytest.approx((unit_kw, 0), abs=0.01)


@pytest.mark.parametrize("tuning", ["tree", "gossip"])
@pytest.mark.parametrize("inside", [1e-6, 1.0])
def test_so_does_one_that_curtails_above_the_floor(inside, tuning):
    record = cleared((0, -100, FLOOR + inside), 1, CONNECTED, tuning)
    assert (record.generators[0], record.over_limit_kw) == pytest.approx((-30, 0), abs=0.01)
