"""Attacks the transcripts of a real run."""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from hushgrid.protocol.messages import Consensus
from hushgrid.system.errors import BadInput
from hushgrid_testbed.attack.trial import Effort, Scores, Trial
from hushgrid_testbed.attack.victims import Played
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.scenario.scenario import Scenario
from hushgrid_testbed.transcripts.files import read_transcripts

_CASES = 40_000  # of each class, over the whole run
_FEWEST_VICTIMS = 500
_UNIONS = 60


def attack_run(scenario: Scenario, folder: Path, seed: int) -> Scores:
    intervals = scenario.settings.intervals
    effort = Effort(
        victims=max(_FEWEST_VICTIMS, _CASES // intervals), unions=min(8, 1 + _UNIONS // intervals)
    )
    trial = Trial(~scenario.generator, seed, effort)
    for played in read_run(scenario, folder):
        trial.add(played)
    return trial.scores()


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
    faults: dict[int, list[dict[str, Any]]] = defaultdict(list)
    for line in read_lines(folder / "faults.jsonl"):
        faults[line["interval"]].append(line)
    for record, bids in zip(records, scenario.each_interval(), strict=False):
        passes = list(read_transcripts(transcripts, record["interval"]))
        if any(len(transcript.agents.agent) != scenario.agents for transcript in passes):
            raise BadInput(f"{folder}: this is not a run of {scenario.folder}")
        yield Played(record, passes, bids, faults[record["interval"]])
