"""From the frames that hosts exchanged to the messages of single agents, for whom a host only stands in."""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from scipy.sparse import csr_array

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.inspection import decrypted_input
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.proof import pieces
from hushgrid.consensus.receipts import Receipts
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import FleetSeals, Seals
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import LAYERS, to_bitmap
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import view
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.transcripts.cells import (
    cell_by_agent,
    cell_of_host,
    crashed_homes,
    edges_of,
    graph_of,
    off_roster,
    seal_key_in,
)
from hushgrid_testbed.transcripts.recorder import Entry
from hushgrid_testbed.transcripts.tables import (
    Agents,
    AgentSeals,
    Edges,
    Inputs,
    Openings,
    RecoveryReplies,
    RepairReplies,
    Shares,
    Transcript,
)
from hushgrid_testbed.transcripts.thinning import kept_columns, thinned

Kind = TypeVar("Kind", bound=m.Message)
SealKey = Callable[[int], bytes]
"""The auditor's, by host."""


@lru_cache(maxsize=2)
def _secret_rounds(fleet: Fleet, standing_in_for: tuple[int, ...], crashed: bytes) -> Index:
    """By edge, in the order of `graph_of`."""
    edges = edges_of(fleet, standing_in_for, crashed)
    order = np.lexsort((fleet.host[edges.dst], fleet.host[edges.src]))
    return edges.layer[order] // (LAYERS // SECRET_ROUNDS)


def announcement(entries: Sequence[Entry]) -> m.Announce | None:
    """None if the pass was dropped when only the auditor had been told of it."""
    messages = (entry.unhurried().message for entry in entries)
    return next((message for message in messages if isinstance(message, m.Announce)), None)


def decode_pass(fleet: Fleet, entries: Sequence[Entry], seal_key: SealKey) -> Transcript:
    """`entries` are all that any node logged about one pass."""
    entries = [entry.unhurried() for entry in entries]
    announce, standing_in_for = _for_the_fleet(fleet, entries)
    graph = graph_of(fleet, standing_in_for, announce.crashed)
    columns = Columns.of(len(announce.probes), announce.fanout, fleet.agents)
    kept = kept_columns(columns.secret)
    opened, openings = _openings(fleet, entries)
    agents, edges = _roll_and_reports(
        graph, _secret_rounds(fleet, standing_in_for, announce.crashed), entries, opened
    )
    secret = _shares(graph, entries, "secret", len(kept))
    masked_inputs = _shares(graph, entries, "masked_input", len(kept))
    replies = _replies(graph, entries, columns)
    fleet_seals = FleetSeals(
        fleet, lambda host: seal_key_in(fleet, host, seal_key(host)), announce.digest, fleet.active
    )
    seals = np.zeros((fleet.agents, len(kept)), np.int64)
    for place, column in enumerate(kept[kept < columns.sealed].tolist()):
        seals[:, place] = fleet_seals.one_by_one(column)
    unpadded = dataclasses.replace(replies, values=replies.values.copy())
    for place in np.flatnonzero(replies.fact == Fact.OWN_INPUT).tolist():
        agent = int(replies.about[place])
        host = int(fleet.host[agent])
        own = Receipts(Seals(seal_key_in(fleet, host, seal_key(host)), announce.digest), agent, columns, b"")
        nothing = np.zeros((1, columns.open), np.int64)
        unpadded.values[place] -= own.padded(Fact.OWN_INPUT, [graph.local_index[agent]], nothing)[0]
    return Transcript(
        announce=announce,
        agents=agents,
        edges=edges,
        secret_shares=secret,
        masked_inputs=masked_inputs,
        open_shares=_shares(graph, entries, "open", len(kept) + 1),
        replies=replies,
        repairs=_repairs(entries, columns),
        inputs=_inputs(edges, secret, _every_masked_input(masked_inputs, unpadded, kept), seals),
        seals=AgentSeals(agents.agent, seals),
        openings=openings,
    )


def _for_the_fleet(fleet: Fleet, entries: Sequence[Entry]) -> tuple[m.Announce, tuple[int, ...]]:
    """The cells' announcements as one, and the hosts that their graphs step over."""
    absent, stepped_over = set[int](), set[int]()
    sent = list(_at_operator(entries, m.Announce))
    crashed = np.zeros(fleet.agents, np.bool_)
    for host, announce in sent:
        if announce.crashed:
            crashed |= crashed_homes(fleet, host, announce)
        absent.update(named := off_roster(fleet, host, announce))
        stepped_over.update(named if announce.backups else ())
    whole = replace(sent[0][1], off_roster=sorted(absent), backups=bool(stepped_over), cell_version=None)
    return replace(whole, crashed=to_bitmap(crashed)), tuple(sorted(stepped_over))


def _at_operator(entries: Sequence[Entry], kind: type[Kind]) -> Iterator[tuple[int, Kind]]:
    """At a coordinator or a concentrator."""
    for entry in entries:
        if entry.node.runs_cells and isinstance(entry.message, kind):
            yield entry.peer.number, entry.message


def _openings(fleet: Fleet, entries: Sequence[Entry]) -> tuple[Flags, Openings]:
    """And who was in the set."""
    asks = {ask.nonce: ask for _, ask in _at_operator(entries, m.AskOpening)}
    opened, rows = np.zeros(fleet.agents, np.bool_), {}
    for _, opening in _at_operator(entries, m.Opening):
        ask = asks[opening.nonce]
        opened = unpack_flags(ask.participants, fleet.agents)
        rows[ask.column, ask.exact] = ask.column, ask.exact, opening.total, opening.canary_total
    column, exact, *totals = np.array(list(rows.values()), np.int64).reshape(-1, 4).T
    return opened, Openings(column, exact > 0, *totals)


def _roll_and_reports(
    graph: Graph, secret_round: Index, entries: Sequence[Entry], opened: Flags
) -> tuple[Agents, Edges]:
    fleet = graph.fleet
    answered, present, reported, holding, evicted = np.zeros((5, fleet.agents), np.bool_)
    route = np.full(fleet.agents, -1, np.int32)
    counted, masked_input_held = np.zeros((2, len(graph)), np.bool_)
    sent, heard = np.full((2, len(graph)), -1, np.int16)
    for host, answer in _at_operator(entries, m.Present):
        answered[fleet.agents_of(host)] = view(answer.alive, np.bool_)
    inspected = [(host, ask.roll) for host, ask in _at_operator(entries, m.CommitmentRequest)]
    for host, call in [*inspected, *_at_operator(entries, m.RollCall)]:
        out = graph.out_of_host.of(host)
        turns = view(call.turns_out, np.int16)
        present[fleet.agents_of(host)] = view(call.present, np.bool_)
        counted[out] = turns != m.VOID
        counted[graph.into_host.of(host)] = view(call.turns_in, np.int16) != m.VOID
        route[graph.src[out[turns >= 0]]] = out[turns >= 0]
    for host, report in _at_operator(entries, m.Report):
        reported[fleet.agents_of(host)] = view(report.alive, np.bool_)
        holding[fleet.agents_of(host)] = view(report.holding, np.bool_)
        masked_input_held[graph.into_host.of(host)] = view(report.masked_inputs, np.bool_)
        heard[graph.into_host.of(host)] = view(report.heard, np.int16)
        sent[graph.out_of_host.of(host)] = view(report.sent, np.int16)
    for host, ask in _at_operator(entries, m.RecoveryRequest):
        evicted[cell_of_host(fleet, host).agent_numbers[view(ask.evicted, np.int32)]] = True
    cell = cell_by_agent(fleet)
    evicted |= present & ~opened & np.isin(cell, cell[opened])  # a repair names nobody to the hosts
    restated, left_off = _restatements(graph, entries)
    number = np.arange(fleet.agents, dtype=np.int32)
    late = np.isin(fleet.host, list(_late_hosts(fleet, entries)))
    agents = Agents(
        number, fleet.host, cell, answered, present, route, reported, holding, late, restated, evicted, opened
    )
    edge = np.arange(len(graph), dtype=np.int32)
    taken_off = counted & left_off
    return agents, Edges(
        edge, graph.src, graph.dst, secret_round, counted, masked_input_held, sent, heard, taken_off
    )


def _late_hosts(fleet: Fleet, entries: Sequence[Entry]) -> set[int]:
    """Those with a reply that first reached the operator after it had gone on without."""
    asked_turn, open_turn = np.zeros((2, len(fleet.cells)), np.int64)  # by cell
    in_time, late = set[tuple[int, int]](), set[int]()
    for entry in sorted((entry for entry in entries if entry.node.runs_cells), key=lambda entry: entry.at):
        message, host = entry.message, entry.peer.number
        if isinstance(message, m.Request):
            asked_turn[fleet.cell_of(host)] = open_turn[fleet.cell_of(host)] = message.turn
        elif isinstance(message, m.AskOpening):
            open_turn = asked_turn + 1
        elif isinstance(message, m.Reply) and message.turn >= open_turn[fleet.cell_of(host)]:
            in_time.add((host, message.turn))
        elif isinstance(message, m.RecoveryReply) and (host, message.turn) not in in_time:
            late.add(host)
    return late


def _restatements(graph: Graph, entries: Sequence[Entry]) -> tuple[Index, Flags]:
    """By agent, the last step of a repair with its masked input in a row, and the edges left off."""
    asks = {(host, ask.step): ask for host, ask in _at_operator(entries, m.RepairRequest)}
    restated = np.zeros(graph.fleet.agents, np.int32)
    left_off = np.zeros(len(graph), np.bool_)
    for host, reply in _at_operator(entries, m.RepairReply):
        ask = asks[host, reply.step]
        giving = graph.fleet.agents_of(host)[view(reply.alive, np.bool_)]
        into = graph.into_host.of(host)[~view(ask.counted_in, np.bool_)]
        out = graph.out_of_host.of(host)[~view(ask.counted_out, np.bool_)]
        restated[giving] = np.maximum(restated[giving], reply.step)
        left_off[into[np.isin(graph.dst[into], giving)]] = True
        left_off[out[np.isin(graph.src[out], giving)]] = True
    return restated, left_off


def _shares(graph: Graph, entries: Sequence[Entry], phase: str, width: int) -> Shares:
    hosts = graph.fleet.hosts
    links = graph.fleet.host[graph.src].astype(np.int64) * hosts + graph.fleet.host[graph.dst]
    frames = [(e, e.message) for e in entries if isinstance(e.message, m.Shares) and e.message.phase == phase]
    arrived_at: dict[int, np.ndarray] = defaultdict(lambda: np.full(len(graph), np.nan))
    for entry, frame in reversed(frames):  # so that the first copy of a duplicate counts
        if not entry.sent:
            first = np.searchsorted(links, entry.peer.number * hosts + entry.node.number)
            arrived_at[frame.round][first + view(frame.edges, np.int32)] = entry.at
    copies = {(e.node, e.peer, f.round, bytes(f.edges)): (e, f) for e, f in frames if e.sent}
    sent = list(copies.values())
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
    asks = {(host, ask.step): ask for host, ask in _at_operator(entries, m.RecoveryRequest)}
    arrived = {(host, answer.step) for host, answer in _at_operator(entries, m.RecoveryReply)}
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
    for agent, row in _decrypted(graph, entries, columns).items():  # as if handed in before the first step
        labels.append(np.array([[agent], [0], [Fact.OWN_INPUT], [agent], [True]]))
        values.append(np.append(row, 0)[None])
    holder, step, kind, about, received = np.concatenate(labels, axis=1).astype(np.int32)
    return RecoveryReplies(holder, step, kind.astype(np.int8), about, received > 0, np.concatenate(values))


def _decrypted(graph: Graph, entries: Sequence[Entry], columns: Columns) -> dict[int, Ints]:
    """By agent: the masked inputs of an inspection whose keys have reached the operator, however late."""
    encrypted, keys = dict[int, bytes](), dict[int, bytes]()
    for host, reply in _at_operator(entries, m.CommitmentReply):
        agents = graph.fleet.agents_of(host).tolist()
        encrypted.update(zip(agents, map(bytes, view(reply.inputs, np.uint8, len(agents), -1)), strict=True))
    for host, report in _at_operator(entries, m.Report):
        senders = graph.src[graph.into_host.of(host)[view(report.masked_inputs, np.bool_)]]
        keys.update(zip(senders.tolist(), pieces(report.keys), strict=False))
    return {
        each: decrypted_input(keys[each], data, columns)[0]
        for each, data in encrypted.items()
        if any(keys.get(each, b""))
    }


def _repairs(entries: Sequence[Entry], columns: Columns) -> RepairReplies:
    arrived = {(host, answer.step) for host, answer in _at_operator(entries, m.RepairReply)}
    sent = ((e.node.number, e.message) for e in entries if e.sent and isinstance(e.message, m.RepairReply))
    rows = {(host, answer.step): view(answer.masked_inputs, np.int64) for host, answer in sent}
    host, step = np.array(list(rows), np.int32).reshape(-1, 2).T
    received = np.array([key in arrived for key in rows], np.bool_)
    return RepairReplies(
        host, step, received, np.array([*rows.values()], np.int64).reshape(-1, columns.secret)
    )


def _subject(graph: Graph, host: int, fact: Fact, position: Index) -> tuple[Index, Index]:
    """The agents or edges that a host's positions name, and the agents that hold the fact."""
    if fact.by_agent:
        return (agents := graph.fleet.agents_of(host)[position]), agents
    edges = (graph.out_of_host if fact.at_sender else graph.into_host).of(host)[position]
    return edges, (graph.src if fact.at_sender else graph.dst)[edges]


def _every_masked_input(copies: Shares, replies: RecoveryReplies, kept: Ints) -> Inputs:
    """Of the agents that sent a copy to a neighbour, or handed theirs in."""
    own = replies.fact == Fact.OWN_INPUT
    agents, rows = np.unique(np.concatenate([copies.src, replies.about[own]]), return_index=True)
    return Inputs(agents, np.concatenate([copies.values, replies.values[own][:, kept]])[rows])


def _inputs(edges: Edges, secret: Shares, masked_inputs: Inputs, seals: Ints) -> Inputs:
    """A masked input, less the net flow on the counted edges, and less the seal."""
    agents = masked_inputs.agent
    counted = np.flatnonzero(edges.counted[secret.edge])
    counted = counted[np.unique(secret.edge[counted], return_index=True)[1]]
    ends = np.concatenate([secret.src[counted], secret.dst[counted]])
    signs = np.repeat(np.array([1, -1], np.int64), len(counted))
    shape = int(max(ends.max(initial=0), agents.max(initial=0))) + 1, len(secret.edge)
    outflow = csr_array((signs, (ends, np.tile(counted, 2))), shape=shape)[agents] @ secret.values
    return Inputs(agents, masked_inputs.values + outflow - seals[agents])
