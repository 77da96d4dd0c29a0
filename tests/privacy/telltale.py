"""A market whose bids hold numbers that would be recognised wherever they leaked."""

import random

from hushgrid.market.bids import Row
from hushgrid_testbed.scenario.markets import Market

HOMES, INTERVALS = 40, 3
GENERATOR = HOMES


def telltale_market() -> Market:
    """Every number in a home's bid is its own, and far above any count of seconds. The last is a shortage."""
    draw = random.Random(1).uniform
    intervals = []
    for supply_kw in (1e5, 1e5, 1e3):
        rows = [Row(GENERATOR, "unit", 0.0, -supply_kw, 1000.0, 2000.0)]
        for home in range(HOMES):
            base_kw = draw(300, 900)
            rows.append(Row(home, "base", base_kw, base_kw, 0.0, 0.0))
            rows.append(Row(home, "ev", draw(700, 900), draw(300, 500), draw(900, 1100), draw(1900, 2100)))
        intervals.append(rows)
    return Market(("home",) * HOMES + ("generator",), intervals)
