"""`hushgrid attack SCENARIO RUN`: exits 1 if an attack gains on the run's transcripts, or a control fails to.

Most controls need a weakened protocol, which no run can have, so they are played in the simulator. So are
more victims under the scenario's faults and the run's weighting, where the run has too few to bound an
attack's gain. Last, an operator that cheats plays some games against the real devices and auditor.
"""

import argparse
import logging
from collections.abc import Iterable
from pathlib import Path

import msgspec

from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.messages import Consensus
from hushgrid_testbed.attack import report
from hushgrid_testbed.attack.active.outcomes import active_outcomes, active_table
from hushgrid_testbed.attack.controls import CONTROLS, ON_THE_RUN, run_control
from hushgrid_testbed.attack.recorded_run import attack_run, consensus_of
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.trial import Effort, Scores
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.scenario import load_scenario

_SIMULATED_HOMES = 600
_MOST_CELLS_IN_A_GAME = 3  # beside cell 0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", type=Path, metavar="SCENARIO", help="the scenario that was played")
    add("run", type=Path, metavar="RUN", help="what `hushgrid run --record-transcripts` wrote")
    # Only the form of the output, so no gain to measure. Off for people, on for programs. See
    # journal/design/attacks.md.
    add("--json", action="store_true", help="print every attack's outcome as JSON")
    add("--seed", type=int, default=0, help="draws the coalitions and the victims (default 0)")
    add("--top-up", type=int, default=3, metavar="N", help="simulate up to N more fleets (default 3)")
    add("--games", type=int, default=4, metavar="N", help="of a random cheat (default 4); 0 skips all games")


def main(arguments: argparse.Namespace) -> int:
    logging.disable()  # the simulated nodes' own
    scenario, seed = load_scenario(arguments.scenario), abs(arguments.seed)
    attacked, simulated = attack_run(scenario, arguments.run, seed), Scores()
    for fleet in range(arguments.top_up):
        if any(each.verdict == "undecided" for each in report.attack_outcomes(attacked.messages, simulated)):
            more = _top_up(scenario.settings.faults, consensus_of(arguments.run), attacked.has_looks)
            simulated.add(more.attack(seed + fleet))
    attacks = list(report.attack_outcomes(attacked.messages, simulated))
    slow = list(report.slow_outcomes(attacked.slow, attacked.unknown_homes))
    controls = [each for name in CONTROLS for each in report.control_outcomes(name, run_control(name, seed))]
    controls += report.control_outcomes(ON_THE_RUN, attacked.control)
    controls += report.slow_control_outcomes(seed)
    games = list(active_outcomes(seed, arguments.games, min(attacked.cells - 1, _MOST_CELLS_IN_A_GAME)))
    outcomes = attacks + slow + controls + games
    if arguments.json:
        print(msgspec.json.encode(outcomes).decode())
    else:
        print("The bound is on the gain over the baseline, in points, and may be at most 1.\n")
        _print("Attacks on messages.", report.worst_attacks(attacks))
        _print(
            "Exposures that are then counted apart, in this run.", report.exposure_table(attacked.messages)
        )
        _print("Slow attacks on the totals that were opened.", report.worst_attacks(slow))
        _print("Controls.", report.control_table(controls))
        if games:
            _print("An operator that cheats, in games of one interval.", active_table(games))
        _sum_up(attacks + slow, outcomes)
    return int(not all(outcome.passed for outcome in outcomes))


def _top_up(faults: Faults, consensus: Consensus, has_looks: bool) -> Rehearsal:
    gentle = msgspec.structs.replace(faults, slow_hosts=min(faults.slow_hosts, 1))
    return Rehearsal(
        _SIMULATED_HOMES,
        intervals=2,
        faults=gentle,
        tuning=Tuning(consensus),
        effort=Effort(victims=3000, unions=6),
        looks="first" if has_looks else "never",
    )


def _print(title: str, lines: Iterable[str]) -> None:
    print(title, "", *lines, "", sep="\n")


def _sum_up(attacks: list[report.Outcome], outcomes: list[report.Outcome]) -> None:
    if undecided := sum(outcome.verdict == "undecided" for outcome in attacks):
        print(
            f"{undecided} of {len(attacks)} attacks show no gain, but have too few victims to rule one out."
        )
    if unpromised := sum(outcome.verdict == "gains" and outcome.passed for outcome in attacks):
        print(f"{unpromised} slow attacks gain, as they may on so small a fleet: see docs/threat-model.md.")
    failed = [outcome.attack for outcome in outcomes if not outcome.passed]
    print(*(f"Failed: {name}" for name in failed) if failed else ["No promise was broken."], sep="\n")
