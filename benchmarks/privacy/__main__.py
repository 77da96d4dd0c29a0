"""Attacks the real protocol's messages and running sums in the simulator, with the auditor's keys.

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

from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.attack import markdown, plots, report
from hushgrid_testbed.attack.controls import CONTROLS, no_masks, run_control, weakened
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.swap import ALLOWED_AUC, Trials, held_out_auc, swap_trials
from hushgrid_testbed.attack.trial import Effort, Scores
from hushgrid_testbed.attack.victims import CRASHED, LARGEST, ORDINARY, STALLED
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS

LOSSY = Faults(loss=0.01, duplicate=0.01, reorder=0.01)


@dataclass(frozen=True)
class Study:
    title: str
    rehearsal: Rehearsal
    fleets: int
    promised: bool = True


STUDIES = {
    "standard": Study(
        "Under the standard faults",
        Rehearsal(
            6000, 2, faults=STANDARD_FAULTS, effort=Effort(unions=6, classes=(ORDINARY, CRASHED, STALLED))
        ),
        fleets=100,
    ),
    "largest": Study(
        "The largest 1% of consumers, under the standard faults",
        Rehearsal(10_000, 1, faults=STANDARD_FAULTS, effort=Effort(unions=2, classes=(LARGEST,))),
        fleets=220,
    ),
    "rounds": Study(
        "Homes that crash in each round: 6% of the fleet in each interval",
        Rehearsal(
            6000,
            2,
            faults=LOSSY,
            plot=plots.crashes_in_each_round,
            effort=Effort(unions=5, classes=(CRASHED,)),
        ),
        fleets=36,
    ),
    "repair": Study(
        "The same, in passes that need a repair",
        Rehearsal(
            6000,
            2,
            faults=LOSSY,
            plot=plots.crashes_and_a_repair,
            effort=Effort(unions=5, classes=(CRASHED,)),
        ),
        fleets=36,
    ),
    "late": Study(
        "A host stalls for 4 s in mid-pass, and wakes late",
        Rehearsal(
            6000,
            2,
            12,
            4,
            LOSSY,
            plot=plots.host_wakes_late,
            effort=Effort(unions=6, classes=(plots.WAKES_LATE,)),
        ),
        fleets=30,
    ),
    "day": Study(
        "The same victims and coalitions for 288 intervals",
        Rehearsal(2000, 288, 8, faults=LOSSY, effort=Effort(victims=400, unions=2, classes=(ORDINARY,))),
        fleets=6,
    ),
    "gossip": Study(
        "Gossip, four neighbours a round, with crashes in each round",
        Rehearsal(
            3000,
            2,
            faults=LOSSY,
            tuning=Tuning("gossip", fanout=4),
            plot=plots.crashes_in_each_round,
            effort=Effort(unions=6, classes=(ORDINARY, CRASHED)),
        ),
        fleets=20,
    ),
    "storm": Study(
        "30% of messages lost and 20% of homes crashing",
        Rehearsal(3000, 4, faults=Faults(loss=0.3, agent_churn=0.2), effort=Effort(classes=(CRASHED,))),
        fleets=20,
        promised=False,
    ),
    "delayed": Study(
        "A host's masked inputs are held up in the network until it has been evicted",
        Rehearsal(
            3000,
            4,
            12,
            4,
            LOSSY,
            plot=plots.masked_inputs_delayed,
            effort=Effort(classes=(plots.MASKED_INPUT_DELAYED,)),
        ),
        fleets=10,
        promised=False,
    ),
}
SWAPS = Rehearsal(6000, 2, faults=STANDARD_FAULTS, effort=Effort(unions=25))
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
        for tallies in pool.map(
            partial(run_control, name, homes=6000, unions=10), range(math.ceil(8 * scale))
        ):
            scores.add(Scores(tallies))
        outcomes += report.control_outcomes(name, scores.tallies)
    yield from ("## Controls\n", *report.control_table(outcomes))


def unmasked_swaps(seed: int) -> Trials:
    with weakened(no_masks):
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
