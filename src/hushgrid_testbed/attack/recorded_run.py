"""Attacks the transcripts of a real run."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from hushgrid.market.connection import RESIDUAL_STEP_KW
from hushgrid.protocol.messages import Consensus
from hushgrid.system.errors import BadInput
from hushgrid_testbed.attack.controls import with_every_key
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow import judge
from hushgrid_testbed.attack.slow.watch import SAMPLE, Committed, Residual, Watch
from hushgrid_testbed.attack.trial import Case, Effort, Scores, Trial
from hushgrid_testbed.attack.victims import Played, opened_set
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.scenario.scenario import Scenario
from hushgrid_testbed.transcripts.files import read_transcripts

_CASES = 40_000  # of each class, over the whole run
_FEWEST_VICTIMS = 500
_UNIONS = 60


class Attacked(NamedTuple):
    messages: Scores
    slow: dict[str, dict[str, Tally]]
    """By target and attack."""
    unknown_homes: int
    """Those whose bids the slow attacks were not given."""
    control: dict[Case, Tally]
    """It is played on the first fresh interval."""
    cells: int
    has_looks: bool


def attack_run(scenario: Scenario, folder: Path, seed: int) -> Attacked:
    """For look-alikes, the slow attacks are given the bids of some of the run's own homes: half at most."""
    intervals, home = scenario.settings.intervals, ~scenario.generator
    effort = Effort(
        victims=max(_FEWEST_VICTIMS, _CASES // intervals), unions=min(8, 1 + _UNIONS // intervals)
    )
    trial = Trial(home, seed, effort)
    lookalikes = np.zeros_like(home)
    lookalikes[np.random.default_rng(seed).permutation(np.flatnonzero(home))[1::2][:SAMPLE]] = True
    limits = scenario.settings.price_floor, scenario.settings.price_cap
    watch = Watch(home & ~lookalikes, lookalikes, limits)
    control: dict[Case, Tally] = {}
    cells, has_looks, last = 1, False, None
    for interval, played in enumerate(read_run(scenario, folder)):
        trial.add(played)
        cells = max([cells, *(agent.cell + 1 for each in played.transcripts[:1] for agent in each.agents)])
        if not control and played.transcripts and played.record["status"] == "fresh":
            control = with_every_key(played)
        if lookalikes.any() and (sets := played.opened_sets):
            judged = judge.is_judged(interval, intervals)
            watch.add(interval, sets, Committed.of(played.record), played.bids, judged)
        has_looks |= played.look is not None
        if lookalikes.any() and (look := played.look):
            watch.add_look(interval, opened_set(look), look.stands_for, home, played.bids)
        if lookalikes.any() and last:
            _add_residual(watch, scenario, last, played.record)
        last = played
    slow = {target: judge.tally(cases) for target, cases in judge.cases_of(watch).items() if cases}
    return Attacked(trial.scores(), slow, int(watch.victims.sum()), control, cells, has_looks)


def _add_residual(watch: Watch, scenario: Scenario, played: Played, next_record: Mapping[str, Any]) -> None:
    """The attacker is given the load outside the market, so only the homes that were left out remain."""
    committed, interval = Committed.of(played.record), played.record["interval"]
    if not (committed and scenario.grid) or scenario.grid.terms.island or next_record["meter_stale"]:
        return
    residual_kw = next_record["residual_kw"]
    noise_kw = RESIDUAL_STEP_KW / math.sqrt(12) if residual_kw % RESIDUAL_STEP_KW == 0 else 0.0
    residual = Residual(residual_kw - scenario.grid.other_kw[interval], noise_kw)
    left_out = np.isin(np.arange(scenario.agents), played.record["left_out"])
    watch.add_residual(interval, left_out, committed, played.bids, residual)


def consensus_of(folder: Path) -> Consensus:
    """Gossip if it gave any answer: it may have fallen back on the tree for the others."""
    gossiped = any(record["consensus"] == "gossip" for record in read_lines(folder / "ledger.jsonl"))
    return "gossip" if gossiped else "tree"


def read_run(scenario: Scenario, folder: Path) -> Iterator[Played]:
    transcripts, records = RunFolder(folder).transcripts, read_lines(folder / "ledger.jsonl")
    if not records:
        raise BadInput(f"{folder}: there is no ledger.jsonl with records; is this a finished run?")
    if not transcripts.is_dir():
        raise BadInput(f"{folder}: there are no transcripts; play it again with --record-transcripts")
    if (transcripts / "secret_shares").is_dir():
        raise BadInput(f"{folder}: the transcripts are of an earlier release's protocol; play it again")
    faults: dict[int, list[dict[str, Any]]] = defaultdict(list)
    for line in read_lines(folder / "faults.jsonl"):
        faults[line["interval"]].append(line)
    for record, bids in zip(records, scenario.each_interval(), strict=False):
        passes = list(read_transcripts(transcripts, record["interval"]))
        if any(len(transcript.agents) != scenario.agents for transcript in passes):
            raise BadInput(f"{folder}: this is not a run of {scenario.folder}")
        yield Played(record, passes, bids, faults[record["interval"]])
