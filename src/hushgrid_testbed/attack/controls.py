"""Attacks that must win, so that those which lose mean something.

The weakened protocols exist only here, as patches that last for one simulated run.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import replace
from typing import Literal, NamedTuple
from unittest.mock import patch

import numpy as np

from hushgrid.consensus import masks, members
from hushgrid.market.units import Flags
from hushgrid.proof import Context, Row
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.device import seeds
from hushgrid.protocol.messages import Consensus
from hushgrid_testbed.attack.coalitions import (
    ALL_BUT_ONE,
    EVERY_NEIGHBOUR,
    NO_AUDITOR,
    ONE_NEIGHBOUR,
    OPERATOR,
)
from hushgrid_testbed.attack.estimators import GOSSIP, GROUP_SUM, MASKED_ROW, PROOF
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.trial import Case, Effort
from hushgrid_testbed.attack.victims import LOOKED, ORDINARY, Played, true_targets
from hushgrid_testbed.attack.view import NO_SUM, TARGETS, Coalition, Overheard, target_prices
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.transcripts.tables import Transcript

CONTROL_HIT_RATE = 0.95
ON_THE_RUN = "this run"

_EXACT_KW = 0.01
_SLOW_LINKS = Faults(delay_ms=20)
"""So a host plays its first round of gossip before it hears any."""


def _nothing(context: Context, *_: object) -> Row:
    return Row.sum(context.probes, [])


def masks_off() -> AbstractContextManager[object]:
    return patch.object(masks, "edge_mask", _nothing)


def _seals_off() -> AbstractContextManager[object]:
    return patch.object(members, "seal", _nothing)


def _one_seed_a_host() -> AbstractContextManager[object]:
    """As in the textbook, a host sends all its listeners the same noise."""
    drawn: dict[int, bytes] = {}

    def edge(number: int, layer: int, seed: bytes) -> masks.SecretEdge:
        return masks.SecretEdge(number, layer, drawn.setdefault(masks.ends_of(number)[0], seed))

    return patch.object(seeds, "SecretEdge", edge)


class Control(NamedTuple):
    weakening: Callable[[], AbstractContextManager[object]]
    winners: dict[str, tuple[str, ...]]
    """The estimators that must win, by attacker."""
    consensus: Consensus = "tree"
    looks: Literal["never", "only"] = "never"


CONTROLS = {
    "masks off": Control(masks_off, {OPERATOR: (MASKED_ROW,), ONE_NEIGHBOUR: (GOSSIP,)}, "gossip"),
    "textbook masks": Control(_one_seed_a_host, {ALL_BUT_ONE: (MASKED_ROW,)}, "gossip"),
    "seals off": Control(_seals_off, {NO_AUDITOR: (MASKED_ROW, GROUP_SUM)}),
    "real masks": Control(nullcontext, {EVERY_NEIGHBOUR: (MASKED_ROW, GROUP_SUM)}),
    "a look's real masks": Control(nullcontext, {EVERY_NEIGHBOUR: (MASKED_ROW, GROUP_SUM)}, looks="only"),
    "proofs with no blinding": Control(nullcontext, {OPERATOR: (PROOF,)}),
}


def run_control(name: str, seed: int, homes: int = 80) -> dict[Case, Tally]:
    """Every control has the prover that hides nothing, but only one lets the attack on proofs count."""
    weakening, winners, consensus, looks = CONTROLS[name]
    rehearsal = Rehearsal(
        homes, faults=_SLOW_LINKS, tuning=Tuning(consensus), prover=prove_openly, looks=looks
    )
    with weakening():
        scores = replace(rehearsal, effort=Effort(tuple(winners), unions=40, set_apart=False)).attack(seed)
    return {
        case: tally
        for case, tally in scores.tallies.items()
        if case.victims == (LOOKED if looks == "only" else ORDINARY)
        and case.estimator in winners[case.attacker]
        and case.target in TARGETS[: 1 if case.estimator == GOSSIP else 2]
    }


def with_every_key(played: Played) -> dict[Case, Tally]:
    """With every edge's key, each sum that the operator saw must be read, or the transcripts are misread."""
    hits = np.concatenate([_is_read(played, each) for each in (played.decisive, played.look) if each])
    return {
        Case("every key", "any", target, MASKED_ROW): Tally.of(np.arange(len(hit)), hit, np.zeros_like(hit))
        for target, hit in zip(TARGETS[:2], hits.T, strict=False)
        if len(hit)
    }


def _is_read(played: Played, transcript: Transcript) -> Flags:
    """Returns it by sum and target."""
    prices = target_prices(played.record["price"], transcript)
    nobody = Coalition(np.zeros(max(agent.host for agent in transcript.agents) + 1, np.bool_))
    sums = Overheard(transcript, prices).seen_by(nobody, np.ones(len(transcript.edges), np.bool_)).rows
    plan, agent = np.nonzero(sums.of_agent != NO_SUM)
    true_kw = np.zeros_like(sums.value_kw)
    np.add.at(
        true_kw, sums.of_agent[plan, agent], true_targets(played.bids, prices, len(transcript.agents))[agent]
    )
    is_read: Flags = (np.abs(sums.value_kw - true_kw) < _EXACT_KW)[sums.homes > 0]
    return is_read
