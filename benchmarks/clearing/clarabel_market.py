"""One interval as a quadratic programme, solved by Clarabel: the comparison, and a check on our own solver.

    python -m benchmarks.clearing.clarabel_market SCENARIO [--interval N]

A row that gives up a share s of its swing w (from `p_max_kw` down to `p_min_kw`) loses the area under its
curve, w·(price_lo·s + (price_hi - price_lo)·s²/2). The programme minimises the total loss, such that what is
given up equals the net demand with nothing given up. That constraint's multiplier is the price. Two more
variables buy any shortage at the cap and sell any surplus at the floor.

It is the smallest general model: fixed rows are added up beforehand, a flexible row is one variable with two
bounds, and the Hessian is diagonal. Shares and MW took Clarabel the fewest iterations of the scalings
tried (journal/design/checking.md). It runs at its default settings.
"""

import argparse
import time
from pathlib import Path
from typing import NamedTuple

import clarabel
import numpy as np
from scipy import sparse

from hushgrid.market.units import Floats
from hushgrid_testbed.check.central import Curves, solve
from hushgrid_testbed.scenario.scenario import load_scenario


class Solution(NamedTuple):
    status: str
    price: float
    power_kw: Floats
    """By row."""
    imbalance_kw: float
    """Positive in a shortage, negative in a surplus. A step right at the cap or floor may add to it."""
    iterations: int
    seconds: float
    """Clarabel's own, set-up included. Building the matrices is not counted."""


def solve_with_clarabel(curves: Curves, floor: float, cap: float, gap: float = 1e-8) -> Solution:
    flexible = curves.p_max_kw > curves.p_min_kw
    rows = curves.select(flexible)
    swing_mw, count = (rows.p_max_kw - rows.p_min_kw) / 1000, int(flexible.sum())
    # Variables are the share that each row gives up, then the shortage and the surplus in MW.
    hessian = sparse.diags(np.append((rows.price_hi - rows.price_lo) * swing_mw, [0.0, 0.0]), format="csc")
    costs = np.append(rows.price_lo * swing_mw, [cap, -floor])
    balance = sparse.csr_matrix(np.append(swing_mw, [1.0, -1.0]))
    constraints = sparse.vstack([balance, -sparse.eye(count + 2), sparse.eye(count, count + 2)], format="csc")
    bounds = np.concatenate([[curves.p_max_kw.sum() / 1000], np.zeros(count + 2), np.ones(count)])
    cones = [clarabel.ZeroConeT(1), clarabel.NonnegativeConeT(2 * count + 2)]
    settings = clarabel.DefaultSettings()
    settings.verbose = False
    settings.tol_gap_abs = settings.tol_gap_rel = gap

    answer = clarabel.DefaultSolver(hessian, costs, constraints, bounds, cones, settings).solve()

    variables, power_kw = np.array(answer.x), curves.p_max_kw.copy()
    power_kw[flexible] -= 1000 * swing_mw * variables[:count]
    imbalance_kw = 1000 * float(variables[count] - variables[count + 1])
    return Solution(
        str(answer.status), -answer.z[0], power_kw, imbalance_kw, answer.iterations, answer.solve_time
    )


def main() -> None:
    parser = argparse.ArgumentParser(description="Time Clarabel and bisection on one interval's bids.")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--interval", type=int, default=0)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    bids, limits = scenario.bids(arguments.interval), scenario.settings
    curves = Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)
    print(f"{len(bids.agent):,} rows, {(bids.p_max_kw > bids.p_min_kw).sum():,} of them flexible")
    started = time.perf_counter()
    optimum = solve(curves, limits.price_floor, limits.price_cap)
    print(f"bisection  {time.perf_counter() - started:7.2f} s  {optimum}")
    found = solve_with_clarabel(curves, limits.price_floor, limits.price_cap)
    print(
        f"Clarabel   {found.seconds:7.2f} s  {found.status} at {found.price}, {found.iterations} iterations"
    )


if __name__ == "__main__":
    main()
