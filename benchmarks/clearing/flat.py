"""Writes a market that needs the longest ladders: `python -m benchmarks.clearing.flat OUT HOMES PRICE`.

No home responds to the price, and one generator offers just what they need at PRICE. So totals are nearly
zero from there to the cap, and the second window has all those prices. At the floor it is the whole grid.
"""

import argparse
from pathlib import Path

import numpy as np

from hushgrid.market.bids import Bids, Row
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.markets import CAP, FLOOR
from hushgrid_testbed.scenario.scenario import Settings, write_scenario

_HOSTS, _INTERVALS = 32, 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("homes", type=int)
    parser.add_argument("price", type=float)
    arguments = parser.parse_args()
    homes, price = arguments.homes, arguments.price
    loads = [Row(home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(homes)]
    bids = Bids.from_rows([*loads, Row(homes, "unit", 0.0, -float(homes), price, price)])
    faults = Faults(agent_churn=0.0004, loss=0.01, duplicate=0.01, reorder=0.01, control_loss=0.01)
    agents = np.arange(homes + 1, dtype=np.int32)
    settings = Settings(name="flat", intervals=_INTERVALS, price_floor=FLOOR, price_cap=CAP, faults=faults)
    write_scenario(arguments.out, settings, agents == homes, [bids] * _INTERVALS, agents % _HOSTS)


if __name__ == "__main__":
    main()
