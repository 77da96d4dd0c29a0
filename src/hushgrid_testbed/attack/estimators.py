"""From what a coalition saw to a `Reading` of each agent."""

from functools import reduce

import numpy as np

from hushgrid.market.units import Flags, Floats
from hushgrid.proof.curve import SPARE_ROOTS
from hushgrid.proof.transcript import Z_AT
from hushgrid_testbed.attack.statistics import Reading, Statistics
from hushgrid_testbed.attack.view import NO_SUM, TO_TARGETS, Sums, View, nearest
from hushgrid_testbed.transcripts.tables import Transcript

MASKED_ROW, GROUP_SUM, GOSSIP, PROOF = "masked row", "group sum", "gossip", "proof"

_LARGEST_BARE_ANSWER = 2.0**112
"""A proof's challenge has 80 bits, and a root 32."""


def from_messages(view: View, statistics: Statistics) -> dict[str, Reading]:
    readings = {
        MASKED_ROW: _from_sums(view.rows, view.reached, statistics),
        GROUP_SUM: _from_sums(view.groups, view.reached, statistics),
    }
    if view.shares.homes.any():
        readings[GOSSIP] = _from_sums(view.shares, view.reached, statistics)
        readings[GOSSIP].error_kw[:, 1:] = np.inf  # gossip has only the record's prices
    return readings


def from_proofs(transcript: Transcript, prices: Floats) -> Reading:
    """Each of a proof's answers is a blinding, plus the challenge times the root of one fall of the bid.

    All the falls add up to twice the rating. So if the blindings are small, the answers' squares are the bid.
    """
    reading, probes = Reading.blank(len(transcript.agents)), transcript.announce.ladder
    columns = nearest(probes, prices)
    for member in (each for each in transcript.inputs if len(each.agents) == 1):
        answers = np.frombuffer(member.proof, "<u8", offset=Z_AT).reshape(-1, 2) @ [1.0, 2.0**64]
        falls = (answers[:-SPARE_ROOTS] ** 2).reshape(len(probes), -1).sum(axis=1) / (answers @ answers)
        reading.value_kw[member.agents] = member.rating_kw * (1 - 2 * falls.cumsum()[columns]) @ TO_TARGETS
        reading.error_kw[member.agents] = member.rating_kw * (answers.max() // _LARGEST_BARE_ANSWER)
    reading.error_kw[:, (probes[columns] != prices) @ np.abs(TO_TARGETS) > 0] = np.inf
    return reading


def _from_sums(sums: Sums, reached: Flags, statistics: Statistics) -> Reading:
    """The other homes in a sum are taken to be average ones."""
    others = np.maximum(sums.homes - 1, 0).astype(np.float64)
    off_the_ladder = sums.homes[:, None] * (statistics.spread_kw * ~reached) ** 2
    variance = sums.noise_kw[:, None] ** 2 + statistics.variance(others) + off_the_ladder
    value_kw = sums.value_kw - others[:, None] * statistics.mean_kw
    by_plan = (
        Reading(value_kw[own], np.where(own[:, None] == NO_SUM, np.inf, np.sqrt(variance)[own]))
        for own in sums.of_agent
    )
    return reduce(Reading.or_better, by_plan)
