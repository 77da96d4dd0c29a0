"""From the frames that hosts exchanged to the messages of single agents, for whom a host only stands in."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from typing import TypeVar

import numpy as np
from scipy.sparse import csr_array

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import FleetSeals
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import view
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.transcripts.recorder import Entry
from hushgrid_testbed.transcripts.tables import (
    Agents,
    AgentSeals,
    Edges,
    Inputs,
    Openings,
    RecoveryReplies,
    Shares,
    Transcript,
)
from hushgrid_testbed.transcripts.thinning import kept_columns, thinned

Kind = TypeVar("Kind", bound=m.Message)
SealKey = Callable[[int], bytes]
"""The auditor's, by host."""


@lru_cache(maxsize=2)
def graph_of(fleet: Fleet, standing_in_for: tuple[int, ...]) -> Graph:
    return Graph(fleet, draw_edges(fleet, standing_in_for))


def decode_pass(fleet: Fleet, entries: Sequence[Entry], seal_key: SealKey) -> Transcript:
    """`entries` are all that any node logged about one pass."""
    announce = next(entry.message for entry in entries if isinstance(entry.message, m.Announce))
    graph = graph_of(fleet, tuple(announce.off_roster) if announce.backups else ())
    columns = Columns.of(len(announce.probes), announce.fanout, fleet.agents)
    kept = kept_columns(columns.secret)
    opened, openings = _openings(fleet, entries)
    agents, edges = _roll_and_reports(graph, entries, opened)
    secret = _shares(graph, entries, "secret", len(kept))
    masked_inputs = _shares(graph, entries, "masked_input", len(kept))
    fleet_seals = FleetSeals(fleet, seal_key, announce.digest, fleet.active)
    seals = np.zeros((fleet.agents, len(kept)), np.int64)
    for place, column in enumerate(kept[kept < columns.sealed].tolist()):
        seals[:, place] = fleet_seals.one_by_one(column)
    return Transcript(
        announce=announce,
        agents=agents,
        edges=edges,
        secret_shares=secret,
        masked_inputs=masked_inputs,
        open_shares=_shares(graph, entries, "open", len(kept) + 1),
        replies=_replies(graph, entries, columns),
        inputs=_inputs(edges, secret, masked_inputs, seals),
        seals=AgentSeals(agents.agent, seals),
        openings=openings,
    )


def _at_coordinator(entries: Sequence[Entry], kind: type[Kind]) -> Iterator[tuple[int, Kind]]:
    for entry in entries:
        if entry.node.role == "coordinator" and isinstance(entry.message, kind):
            yield entry.peer.number, entry.message


def _openings(fleet: Fleet, entries: Sequence[Entry]) -> tuple[Flags, Openings]:
    """And who was in the set."""
    asks = {ask.nonce: ask for _, ask in _at_coordinator(entries, m.AskOpening)}
    opened, by_column = np.zeros(fleet.agents, np.bool_), {}
    for _, opening in _at_coordinator(entries, m.Opening):
        ask = asks[opening.nonce]
        opened = unpack_flags(ask.participants, fleet.agents)
        by_column[ask.column] = ask.column, opening.total, opening.canary_total
    return opened, Openings(*np.array(list(by_column.values()), np.int64).reshape(-1, 3).T)


def _roll_and_reports(graph: Graph, entries: Sequence[Entry], opened: Flags) -> tuple[Agents, Edges]:
    fleet, number = graph.fleet, np.arange(graph.fleet.agents, dtype=np.int32)
    answered, present, reported, evicted = np.zeros((4, fleet.agents), np.bool_)
    route, weight = np.full(fleet.agents, -1, np.int32), np.zeros(fleet.agents, np.float32)
    counted, masked_input_held = np.full(len(graph), -1, np.int8), np.zeros(len(graph), np.bool_)
    sent, heard = np.full((2, len(graph)), -1, np.int16)
    for host, answer in _at_coordinator(entries, m.Present):
        answered[fleet.agents_of(host)] = view(answer.alive, np.bool_)
    for host, call in _at_coordinator(entries, m.RollCall):
        own, out, position = fleet.agents_of(host), graph.out_of_host.of(host), view(call.route, np.int32)
        present[own], counted[out] = view(call.present, np.bool_), view(call.counted_out, np.int8)
        counted[graph.into_host.of(host)] = view(call.counted_in, np.int8)
        route[own[position >= 0]] = out[position[position >= 0]]
    for host, report in _at_coordinator(entries, m.Report):
        own, into = fleet.agents_of(host), graph.into_host.of(host)
        reported[own], weight[own] = view(report.alive, np.bool_), view(report.weight, np.float32)
        heard[into], masked_input_held[into] = (
            view(report.heard, np.int16),
            view(report.masked_inputs, np.bool_),
        )
        sent[graph.out_of_host.of(host)] = view(report.sent, np.int16)
    for _, ask in _at_coordinator(entries, m.RecoveryRequest):
        evicted[view(ask.evicted, np.int32)] = True
    return (
        Agents(number, answered, present, route, reported, weight, evicted, opened),
        Edges(
            np.arange(len(graph), dtype=np.int32),
            graph.src,
            graph.dst,
            counted,
            masked_input_held,
            sent,
            heard,
        ),
    )


def _shares(graph: Graph, entries: Sequence[Entry], phase: str, width: int) -> Shares:
    hosts = graph.fleet.hosts
    links = graph.fleet.host[graph.src].astype(np.int64) * hosts + graph.fleet.host[graph.dst]
    frames = [(e, e.message) for e in entries if isinstance(e.message, m.Shares) and e.message.phase == phase]
    arrived_at: dict[int, np.ndarray] = defaultdict(lambda: np.full(len(graph), np.nan))
    for entry, frame in reversed(frames):  # so that the first copy of a duplicate counts
        if not entry.sent:
            first = np.searchsorted(links, entry.peer.number * hosts + entry.node.number)
            arrived_at[frame.round][first + view(frame.edges, np.int32)] = entry.at
    sent = [(entry, frame) for entry, frame in frames if entry.sent]
    sizes = [len(frame.edges) // 4 for _, frame in sent]
    edge, received_at = np.empty(sum(sizes), np.int32), np.empty(sum(sizes))
    values, end = np.empty((len(edge), width), np.int64), 0
    for (entry, frame), size in zip(sent, sizes, strict=True):
        rows, end = slice(end, end + size), end + size
        edge[rows] = np.searchsorted(links, entry.node.number * hosts + entry.peer.number)
        edge[rows] += view(frame.edges, np.int32)
        is_thin = len(frame.totals) == values[rows].nbytes
        values[rows] = view((frame if is_thin else thinned(frame)).totals, np.int64, size, width)
        received_at[rows] = arrived_at[frame.round][edge[rows]]
    rounds = np.repeat(np.array([frame.round for _, frame in sent], np.int16), sizes)
    sent_at = np.repeat(np.array([entry.at for entry, _ in sent], np.float64), sizes)
    return Shares(edge, graph.src[edge], graph.dst[edge], rounds, sent_at, received_at, values)


def _replies(graph: Graph, entries: Sequence[Entry], columns: Columns) -> RecoveryReplies:
    asks = {(host, ask.step): ask for host, ask in _at_coordinator(entries, m.RecoveryRequest)}
    arrived = {(host, answer.step) for host, answer in _at_coordinator(entries, m.RecoveryReply)}
    labels, values = [np.empty((5, 0), np.int32)], [np.empty((0, columns.open), np.int64)]
    sent = ((e.node.number, e.message) for e in entries if e.sent and isinstance(e.message, m.RecoveryReply))
    for key, answer in {(host, answer.step): answer for host, answer in sent}.items():  # some are sent again
        for fact in Fact:
            position = view(asks[key].wanted[fact], np.int32)[view(answer.given[fact], np.bool_)]
            if len(position):
                about, holder = _subject(graph, key[0], fact, position)
                labels.append(np.stack(np.broadcast_arrays(holder, answer.step, fact, about, key in arrived)))
                rows = view(answer.rows[fact], np.int64, len(about), -1)
                values.append(np.zeros((len(about), columns.open), np.int64))
                values[-1][:, : rows.shape[1]] = rows
    holder, step, kind, about, received = np.concatenate(labels, axis=1).astype(np.int32)
    return RecoveryReplies(holder, step, kind.astype(np.int8), about, received > 0, np.concatenate(values))


def _subject(graph: Graph, host: int, fact: Fact, position: Index) -> tuple[Index, Index]:
    """The agents or edges that a host's positions name, and the agents that hold the fact."""
    if fact is Fact.MASS:
        return (agents := graph.fleet.agents_of(host)[position]), agents
    edges = (graph.out_of_host if fact.at_sender else graph.into_host).of(host)[position]
    return edges, (graph.src if fact.at_sender else graph.dst)[edges]


def _inputs(edges: Edges, secret: Shares, masked_inputs: Shares, seals: Ints) -> Inputs:
    """A masked input, less the net flow on the counted edges, and less the seal."""
    agents, masked_input_row = np.unique(masked_inputs.src, return_index=True)
    counted = np.flatnonzero(secret.round == edges.counted[secret.edge])
    counted = counted[np.unique(secret.edge[counted], return_index=True)[1]]
    ends = np.concatenate([secret.src[counted], secret.dst[counted]])
    signs = np.repeat(np.array([1, -1], np.int64), len(counted))
    shape = int(max(ends.max(initial=0), agents.max(initial=0))) + 1, len(secret.edge)
    outflow = csr_array((signs, (ends, np.tile(counted, 2))), shape=shape)[agents] @ secret.values
    return Inputs(agents, masked_inputs.values[masked_input_row] + outflow - seals[agents])
