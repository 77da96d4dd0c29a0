"""Attacks the real protocol's messages in the simulator, with a host for each home and the real prover.

    .venv/bin/python -m benchmarks.privacy                               some hours of CPU
    .venv/bin/python -m benchmarks.privacy --scale 0.05 controls standard

Exits 1 if an attack gains, or a control fails. The studies that are not `promised` look for where privacy
ends, and do not count towards that.
"""

import argparse
import logging
import math
import os
import sys
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from msgspec import structs

from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.attack import markdown, mishaps, report
from hushgrid_testbed.attack.controls import CONTROLS, masks_off, run_control
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.swap import ALLOWED_AUC, Trials, held_out_auc, swap_trials
from hushgrid_testbed.attack.trial import Effort, Scores
from hushgrid_testbed.attack.victims import CRASHED
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.field.faults import HOMES_A_SLOW_HOST
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS

LOSSY = Faults(loss=0.01, duplicate=0.01, reorder=0.01)


@dataclass(frozen=True)
class Study:
    title: str
    rehearsal: Rehearsal
    fleets: int
    promised: bool = True


HOMES = 2500
"""As many as a cell has."""
STANDARD = structs.replace(STANDARD_FAULTS, slow_hosts=HOMES_A_SLOW_HOST)
"""As in the field, where the one slow host stands for that many homes."""
_USUAL = Effort(victims=HOMES, unions=6)

STUDIES = {
    "standard": Study(
        "Under the standard faults", Rehearsal(HOMES, 3, faults=STANDARD, effort=_USUAL), fleets=20
    ),
    "spread": Study(
        "The same, with the crashes spread over five minutes",
        Rehearsal(HOMES, 3, faults=structs.replace(STANDARD, churn_over="period"), effort=_USUAL),
        fleets=20,
    ),
    "steps": Study(
        "Homes that crash at each step, or stall for 4 s",
        Rehearsal(HOMES, 2, faults=LOSSY, mishaps=(*mishaps.CRASHES, mishaps.WAKES_LATE), effort=_USUAL),
        fleets=10,
    ),
    "liars": Study(
        "Crashes at each step, while liars make the cell ask for every row",
        Rehearsal(HOMES, 2, faults=LOSSY, mishaps=mishaps.CRASHES, liars=25, effort=_USUAL),
        fleets=10,
    ),
    "hours": Study(
        "The same victims and coalitions for 24 intervals", Rehearsal(400, 24, faults=LOSSY), fleets=5
    ),
    "gossip": Study(
        "Gossip, with crashes at each step",
        Rehearsal(500, 2, faults=LOSSY, tuning=Tuning("gossip"), mishaps=mishaps.CRASHES, effort=_USUAL),
        fleets=10,
    ),
    "storm": Study(
        "30% of messages lost and 20% of homes crashing",
        Rehearsal(900, 2, faults=Faults(loss=0.3, agent_churn=0.2), effort=Effort(classes=(CRASHED,))),
        fleets=10,
        promised=False,
    ),
    "delayed": Study(
        "All that a home hands in is held up in the network until it is called absent",
        Rehearsal(
            900, 2, faults=LOSSY, mishaps=(mishaps.HELD_UP,), effort=Effort(classes=(mishaps.HELD_UP.label,))
        ),
        fleets=10,
        promised=False,
    ),
}
SWAPS = Rehearsal(HOMES, 2, faults=STANDARD, effort=Effort(unions=25))
SWAP_FLEETS = 9


def study(pool: Executor, chosen: Study, scale: float) -> Iterator[str]:
    scores, rehearsal, fleets = Scores(), chosen.rehearsal, math.ceil(scale * chosen.fleets)
    for part in pool.map(rehearsal.attack, range(fleets)):
        scores.add(part)
    outcomes = list(report.attack_outcomes(scores, Scores()))
    yield f"## {chosen.title}\n"
    yield f"{fleets} fleets of {rehearsal.homes:,} homes. Intervals in each: {rehearsal.intervals}.\n"
    yield from report.worst_attacks(each for each in outcomes if not by_moment(each.victim_class))
    if len(exposures := list(report.exposure_table(scores))) > 2:
        yield from ("", *exposures)
    if chosen.promised:
        yield from (f"\nFAILED: {outcome.attack}" for outcome in outcomes if not outcome.passed)


def by_moment(victims: str) -> bool:
    return victims.startswith(f"{CRASHED} ")


def controls(pool: Executor, scale: float) -> Iterator[str]:
    outcomes = []
    for name in CONTROLS:
        scores = Scores()
        for tallies in pool.map(partial(run_control, name, homes=500), range(math.ceil(8 * scale))):
            scores.add(Scores(tallies))
        outcomes += report.control_outcomes(name, scores.tallies)
    yield from ("## Controls\n", *report.control_table(outcomes))


def unmasked_swaps(seed: int) -> Trials:
    with masks_off():
        return swap_trials(replace(SWAPS, faults=LOSSY), seed)


def swaps(pool: Executor, scale: float) -> Iterator[str]:
    rows, half = (
        [["masks", "training trials", "held-out trials", "AUC", "verdict"]],
        math.ceil(SWAP_FLEETS * scale),
    )
    for masks, play, fleets in (("real", partial(swap_trials, SWAPS), half), ("off", unmasked_swaps, 1)):
        parts = list(pool.map(play, range(2 * fleets)))
        training, held_out = Trials.join(parts[:fleets]), Trials.join(parts[fleets:])
        auc = held_out_auc(training, held_out)
        verdict = "can't tell" if auc <= ALLOWED_AUC else "tells"
        sizes = (f"{len(trials.swapped):,}" for trials in (training, held_out))
        rows.append(
            [masks, *sizes, f"{auc:.3f}", verdict if (verdict == "tells") == (masks == "off") else "FAILED"]
        )
    yield from ("## Exchanging two homes' bids\n", *markdown.table(rows))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    everything = ["controls", "swaps", *STUDIES]
    parser.add_argument("studies", nargs="*", default=everything, help=f"any of {', '.join(everything)}")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the number of fleets")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments, failed = parser.parse_args(), False
    if unknown := set(arguments.studies) - set(everything):
        parser.error(f"no such study: {', '.join(sorted(unknown))}")
    with ProcessPoolExecutor(arguments.jobs, initializer=logging.disable) as pool:
        for name in arguments.studies:
            part = {"controls": controls, "swaps": swaps}.get(name)
            lines = list(part(pool, arguments.scale) if part else study(pool, STUDIES[name], arguments.scale))
            failed |= any("FAILED" in line for line in lines)
            print("", *lines, sep="\n", flush=True)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
