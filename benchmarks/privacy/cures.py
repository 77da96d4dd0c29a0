"""Rules that might hide a home which is left out on purpose, and what each would leave. None was built.

    .venv/bin/python -m benchmarks.privacy.cures      five minutes of four cores

The town, the attacker and the gains are those of `benchmarks.privacy.chosen`, for a week.
`benchmarks.clearing.ladder` gives the *reach* of the honest search, which a rule on distance must allow.
"""

import argparse
import math
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np

from benchmarks.privacy import chosen
from benchmarks.privacy.chosen import GRID, OFTEN, PRICES, SELDOM, SLOT, Absence, Week
from hushgrid.market.units import Floats
from hushgrid_testbed.attack.slow.watch import Committed

HOMES = 50_000
CHURNS = 0.02, 0.0004
KNOWN, VICTIMS = 6000, 10_000
REACHES = 1, 8, 32, 128
"""In steps of the grid, which are 0.9% apart."""
LONG_ABSENCES = Absence(SLOT, 4), Absence(SLOT, 12)
NOISES_KW = 15.0, 50.0, 150.0
_LEFT_BY_A_SIGN = 2 / math.pi
"""Of a total's information, if the operator shifts the total to where it expects zero."""

Attack = Callable[[float], Floats]
"""From the churn to what each home shows as the victim."""


def near_the_price(reach: int) -> list[str]:
    def opened(committed: Committed) -> Floats:
        steps = np.linspace(1 - reach, reach, len(PRICES)).round().astype(int)
        return GRID[(np.searchsorted(GRID, committed.price_lo) + steps).clip(0, len(GRID) - 1)]

    week = Week.of("closed loop", KNOWN + VICTIMS, absences=(OFTEN,), opened=opened)
    name = f"exact prices within {reach} steps of the record's"
    return [*rows(week, name, lambda churn: chosen.left_out(week, HOMES, churn, OFTEN))]


def at_any_price() -> list[str]:
    week = Week.of("closed loop", KNOWN + VICTIMS, absences=(OFTEN, SELDOM, *LONG_ABSENCES))

    def left_out(absence: Absence, information: float = 1.0) -> Attack:
        return lambda churn: chosen.left_out(week, HOMES, churn, absence) * math.sqrt(information)

    def noisy(noise_kw: float) -> Attack:
        pattern = week.patterns[OFTEN]
        noise = noise_kw**2 * pattern.squares * np.eye(len(week.spread))
        return lambda churn: (
            np.hstack(pattern.victim_kw)
            @ chosen.to_errors(chosen.crowd_error(week, HOMES, churn, OFTEN) + noise)
        )

    attacks = {"none": left_out(OFTEN), "only signs": left_out(OFTEN, _LEFT_BY_A_SIGN)}
    for each in (SELDOM, *LONG_ABSENCES):
        attacks[f"one absence in two hours, of {5 * each.length} minutes"] = left_out(each)
    attacks |= {f"noise of {each:g} kW on each exact total": noisy(each) for each in NOISES_KW}
    return [row for name, attack in attacks.items() for row in rows(week, name, attack)]


def rows(week: Week, name: str, attack: Attack) -> Iterator[str]:
    for churn in CHURNS:
        yield f"| {name} | {churn:.2%} | {chosen.cells(chosen.judge(attack(churn), week.truth_kw, KNOWN))} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--jobs", type=int, default=4)
    heading = ["rule", "churn"]
    heading += [f"{each}: {figure}" for each in chosen.TARGETS for figure in ("baseline", "gain (bound)")]
    with ProcessPoolExecutor(parser.parse_args().jobs) as pool:
        jobs = [pool.submit(at_any_price), *(pool.submit(near_the_price, each) for each in REACHES)]
        print(f"| {' | '.join(heading)} |\n{'|---' * len(heading)}|")
        for job in jobs:
            print(*job.result(), sep="\n", flush=True)


if __name__ == "__main__":
    main()
