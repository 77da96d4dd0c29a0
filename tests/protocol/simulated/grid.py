"""A simulated town with a grid connection, whose operator gives orders."""

import numpy as np

from hushgrid.market.bids import Row
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Order, Posted
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import cluster_for

HOMES = 20
TERMS = Terms(target_kw=100.0, limit_kw=150.0, export_limit_kw=30.0, peak_price=400.0, export_spread=5.0)


def town(*loads_kw: float, homes: int = HOMES) -> Market:
    """A home's battery charges below 40 and discharges above 600. Agent 0 makes 5 to 40 kW, at 70."""

    def rows(load_kw: float) -> list[Row]:
        each = [("base", load_kw, load_kw, 0, 0), ("battery", 2, 0, 20, 40), ("battery", 0, -2, 600, 900)]
        unit = Row(0, "unit", -5, -40, 70, 70)
        return [unit, *(Row(home, *row) for home in range(1, homes + 1) for row in each)]

    return Market(("generator",) + ("home",) * homes, [rows(load_kw) for load_kw in loads_kw])


def connected(market: Market, prices, other_kw, terms: Terms = TERMS, **setup):
    return cluster_for(market, grid=Grid(terms, np.array(prices, float), np.array(other_kw, float)), **setup)


def played(*arguments, **setup):
    cluster = connected(*arguments, **setup)
    cluster.run()
    assert audit(cluster) == []
    return cluster


def order(cluster, at=1.0, **settings) -> None:
    recorded = cluster.ledger.records[-1].controls if cluster.ledger.records else None
    posted = Posted.from_bytes(cluster.ledger.notices.get("grid", b""))
    cluster.ledger.notices["grid"] = posted.with_order(Order("ana", at, **settings), recorded).to_bytes()
