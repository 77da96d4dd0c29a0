"""What a week of residuals gives away of the homes' consumption.

    .venv/bin/python -m benchmarks.privacy.residual --homes 3000

The residual is what the homes that were left out draw, and noise. Noise stands for the changing load outside
the market, and for participants that stray from their setpoints. It is given as a share of the demand: none
is the worst case, and the closed loop has about 0.6%. A step of 0 is the meter's own reading, which the
operator has. Each cell is the gain over the ledger without its residual, and that gain's bound.
"""

import argparse
import itertools
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from typing import NamedTuple

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np

from benchmarks.privacy.towns import TOWNS
from benchmarks.privacy.week import SPANS, Study
from hushgrid_testbed.attack import markdown
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow import judge
from hushgrid_testbed.attack.slow.watch import Residual, Sighting, Watch
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS

FAULTS = {"standard": STANDARD_FAULTS, "2%": Faults(agent_churn=0.02), "0.04%": Faults(agent_churn=0.0004)}
HEADING = ["town", "homes", "faults", "noise", "step, kW", "any home", "a home while it is left out"]


class Meter(NamedTuple):
    noise_share: float
    step_kw: float


def attack(study: Study, meters: Sequence[Meter], intervals: int, seed: int) -> list[list[judge.Cases]]:
    """Returns one fleet's cases of consumption, by meter."""
    fleet, true_kw, demand_kw = study.fleet, [], []
    watch = Watch(fleet.homes, ~fleet.active, fleet.limits)
    for interval, (sets, committed, bids) in enumerate(study.play(seed, intervals)):
        watch.add(interval, sets, committed, bids, judge.is_judged(interval, intervals))
        if committed:
            left_out = fleet.homes & ~sets[-1].participants
            row_kw = committed.between(*map(bids.power_kw, committed[:2]))
            true_kw.append(row_kw[left_out[bids.agent]].sum())
            demand_kw.append(row_kw[fleet.homes[bids.agent]].clip(0).sum())
            watch.add_residual(interval, left_out, committed, bids, Residual(true_kw[-1]))
    exact, found = watch.residuals, []
    for share, step_kw in meters:
        watch.residuals = list(_seen(exact, np.array(true_kw), share * np.mean(demand_kw), step_kw, seed))
        found.append(judge.cases_of(watch, seed)["consumption"])
    return found


def _seen(
    exact: list[Sighting], true_kw: np.ndarray, noise_kw: float, step_kw: float, seed: int
) -> Iterator[Sighting]:
    draw = np.random.default_rng([seed, 27])
    outside_kw = draw.uniform(0, 1000)
    seen_kw = outside_kw + true_kw + noise_kw * draw.standard_normal(len(true_kw))
    if step_kw:
        seen_kw = step_kw * np.round(seen_kw / step_kw)
    errors_kw = seen_kw - true_kw - np.mean(seen_kw - true_kw)
    spread_kw = float(errors_kw.std())
    for sighting, error_kw in zip(exact, errors_kw, strict=True):
        yield replace(sighting, surprise_kw=sighting.surprise_kw + error_kw, noise_kw=spread_kw)


def tallies(cases: list[judge.Cases]) -> tuple[Tally, Tally]:
    """Returns the attack's score on all cases, and on those of homes that were left out."""
    left_out = [each.of_the_left_out() for each in cases]
    return judge.tally(cases)[judge.RESIDUAL], judge.tally(left_out)[judge.RESIDUAL]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--homes", type=int, nargs="+", default=[3000])
    parser.add_argument("--towns", nargs="+", choices=TOWNS, default=["steady", "closed loop"])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), metavar="CHURN")
    parser.add_argument("--noise", type=float, nargs="+", default=[0.0, 0.006])
    parser.add_argument("--steps-kw", type=float, nargs="+", default=[0.0, 100.0])
    parser.add_argument("--fleets", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="each takes up to 4 GB")
    given = parser.parse_args()
    meters = [*itertools.starmap(Meter, itertools.product(given.noise, given.steps_kw))]
    table = [HEADING]
    with ProcessPoolExecutor(given.jobs) as pool:
        started = {
            (town, f"{homes:,}", faults): pool.map(
                partial(attack, Study("honest", town, homes, FAULTS[faults]), meters, SPANS["week"]),
                range(given.fleets),
            )
            for town, homes, faults in itertools.product(given.towns, given.homes, given.faults)
        }
        for names, fleets in started.items():
            for (share, step_kw), *by_fleet in zip(meters, *fleets, strict=True):
                scores = tallies([*itertools.chain(*by_fleet)])
                gains = (f"{100 * each.gain:.1f} ({100 * each.upper_bound:.2f})" for each in scores)
                table.append([*names, f"{share:.1%}", f"{step_kw:g}", *gains])
    print(*markdown.table(table), sep="\n")


if __name__ == "__main__":
    main()
