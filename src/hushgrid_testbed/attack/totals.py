"""The totals that the auditor opened, worked out afresh from what reached the operator."""

import numpy as np

from hushgrid.consensus.certificate import signed
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.roll_call import Roll
from hushgrid.fleet.graph import Edges
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import UNITS_PER_KW, Flags, Ints
from hushgrid_testbed.scenario.plain_sums import OpenedSet
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.transcripts.tables import Transcript


def opened_sets(transcripts: list[Transcript]) -> list[OpenedSet]:
    return [_opened_set(transcript) for transcript in transcripts if len(transcript.openings.column)]


def _opened_set(transcript: Transcript) -> OpenedSet:
    agents, announce, openings = transcript.agents, transcript.announce, transcript.openings
    repaired, probes = agents.in_a_repaired_cell, len(announce.probes)
    parts = (_repaired, repaired), (_recovered, ~repaired & np.isin(agents.cell, agents.cell[agents.opened]))
    sealed = np.sum(
        [total(transcript, among)[:probes] for total, among in parts if (among & agents.opened).any()], axis=0
    ).tolist()

    def totals_kw(chosen: Flags) -> dict[float, float]:
        pairs = zip(openings.column[chosen].tolist(), openings.seals[chosen].tolist(), strict=True)
        return {announce.probes[at]: signed(sealed[at] - seals) / UNITS_PER_KW for at, seals in pairs}

    return OpenedSet(agents.opened, totals_kw(openings.exact), totals_kw(~openings.exact))


def _recovered(transcript: Transcript, among: Flags) -> Ints:
    """The mass that live devices held, and the correction. One whose facts are lacking was silent."""
    agents, edges, told = transcript.agents, transcript.edges, transcript.replies
    unused = np.empty(0, np.int32)
    present, counted = agents.present & among, edges.counted & among[edges.src]
    roll = Roll(agents.answered, present, unused, counted, np.empty(0, np.int64), unused, unused)
    alive = agents.reported & agents.opened & among
    reports = Reports(alive, agents.holding, edges.open_sent, edges.open_heard, edges.masked_input_held)
    fleet = make_fleet(np.zeros_like(alive), agents.host, 0.0, 1.0)  # a recovery needs only its edges
    graph = Graph(fleet, Edges(edges.src, edges.dst, edges.secret_round))
    recovery = Recovery(graph, roll, reports, transcript.columns)
    recovery.evicted |= present & ~agents.opened
    for fact in Fact:
        if (rows := told.received & among[told.holder] & (told.fact == fact)).any():
            recovery.hand_in(fact, told.about[rows], told.values[rows, : fact.width(transcript.columns)])
    while any(map(len, (questions := recovery.questions()).values())):
        for fact, about in questions.items():
            recovery.unanswered(fact, about)
    return recovery.total()


def _repaired(transcript: Transcript, among: Flags) -> Ints:
    """Each host's last row, and the masked inputs of the silent devices that stayed in."""
    agents, told, repairs = transcript.agents, transcript.replies, transcript.repairs
    last_step = np.zeros(agents.host.max() + 1, np.int32)
    np.maximum.at(last_step, repairs.host[repairs.received], repairs.step[repairs.received])
    in_a_row = agents.opened & (agents.restated > 0) & (agents.restated == last_step[agents.host])
    last = np.isin(repairs.host, agents.host[in_a_row]) & (repairs.step == last_step[repairs.host])
    copies = np.flatnonzero(told.received & (told.fact == Fact.MASKED_INPUT))
    own = np.flatnonzero(told.received & (told.fact == Fact.OWN_INPUT))
    row_of = dict(
        zip([*transcript.edges.src[told.about[copies]], *told.about[own]], [*copies, *own], strict=True)
    )
    silent = [told.values[row_of[agent], :-1] for agent in np.flatnonzero(among & agents.opened & ~in_a_row)]
    total: Ints = np.sum([*repairs.values[last], *silent], axis=0)
    return total
