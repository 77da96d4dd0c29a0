"""The totals that the auditor opened, worked out afresh from what reached the coordinator."""

import numpy as np

from hushgrid.consensus.certificate import certify, signed
from hushgrid.consensus.recovery import Fact
from hushgrid.market.units import UNITS_PER_KW, Ints
from hushgrid_testbed.scenario.plain_sums import OpenedSet
from hushgrid_testbed.transcripts.tables import Transcript


def opened_sets(transcripts: list[Transcript]) -> list[OpenedSet]:
    return [_opened_set(transcript) for transcript in transcripts if len(transcript.openings.column)]


def _opened_set(transcript: Transcript) -> OpenedSet:
    agents, announce, openings = transcript.agents, transcript.announce, transcript.openings
    read, correction = _recovered(transcript)
    sealed = certify(transcript.columns, announce.pass_id, agents.agent[agents.opened], read, correction)
    totals_kw = {
        announce.probes[column]: signed(sealed.at_probes[column] - seals) / UNITS_PER_KW
        for column, seals in zip(openings.column.tolist(), openings.seals.tolist(), strict=True)
    }
    return OpenedSet(agents.opened, totals_kw)


def _recovered(transcript: Transcript) -> tuple[Ints, Ints]:
    """The readers' mass, and the correction."""
    agents, edges, told = transcript.agents, transcript.edges, transcript.replies
    fact = np.where(told.received, told.fact, -1)
    edge = np.where(told.fact == Fact.MASS, 0, told.about)
    src, dst = (end[edge] if len(end) else edge for end in (edges.src, edges.dst))
    has_input = np.zeros_like(agents.present)
    has_input[src[fact == Fact.MASKED_INPUT]] = True
    evicted = agents.present & ~agents.opened
    live = agents.reported & ~has_input & ~evicted
    masked_inputs = np.flatnonzero((fact == Fact.MASKED_INPUT) & ~evicted[src])
    masked_inputs = masked_inputs[np.unique(src[masked_inputs], return_index=True)[1]]
    sign = np.zeros(len(fact), np.int64)
    sign[masked_inputs] = 1
    sign[((fact == Fact.OPEN_SENT) & live[src]) | ((fact == Fact.SECRET_SENT) & ~evicted[src])] = 1
    sign[((fact == Fact.OPEN_HEARD) & live[dst]) | ((fact == Fact.SECRET_HEARD) & ~evicted[dst])] = -1
    correction = sign @ told.values
    correction[-1] += len(masked_inputs) * transcript.columns.weight_unit
    return told.values[(fact == Fact.MASS) & live[told.holder]].sum(axis=0), correction
