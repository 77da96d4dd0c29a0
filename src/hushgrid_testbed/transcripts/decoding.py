"""From the messages of one pass to its tables. With the auditor's keys, they give every secret in it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from operator import sub
from typing import NamedTuple, TypeVar

import numpy as np

from hushgrid.consensus.masks import SECRET_ROUNDS, SecretEdge, edge_number
from hushgrid.consensus.members import members_of, seal_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap
from hushgrid.fleet.wiring import host_edges
from hushgrid.proof import Row
from hushgrid.proof.curve import SCALAR_BYTES
from hushgrid.proof.rows import CELL_BYTES
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.auditor import looks
from hushgrid.protocol.auditor.proofs import Secrets
from hushgrid.protocol.opened import to_kw
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.transcripts.recorder import NO_PASS, Entry
from hushgrid_testbed.transcripts.seeds import Log, SeedBook
from hushgrid_testbed.transcripts.tables import (
    OPERATOR,
    Agent,
    Branch,
    Edge,
    Input,
    Opening,
    Share,
    Transcript,
)

Kind = TypeVar("Kind", bound=m.Message)

_MOST_SPREAD = 64
"""Every column is masked alike, so this many, evenly spread, are as good to attack as all."""


class PlanName(NamedTuple):
    announce: m.Announce
    plan: int
    preparation: int


class _Granted(NamedTuple):
    ask: m.AskOpening | m.AskLook
    column: int
    seals: int


def passes_in(log: Log, subjects: Iterable[int]) -> list[list[PlanName]]:
    """Returns the passes that a cell began, in order, each as its plans."""
    begins, preparations = {}, {}
    for entry in (entry for subject in subjects if subject != NO_PASS for entry in log(subject)):
        if isinstance(entry.message, m.Begin):
            begins[entry.message.plan] = entry.message
        elif isinstance(entry.message, m.Ready):
            preparations[entry.message.exchange] = entry.message.preparation
    passes = defaultdict(list)
    for begin in begins.values():
        name = begin.announce.interval, begin.announce.number, begin.announce.pass_id
        passes[name].append(PlanName(begin.announce, begin.plan, preparations[begin.exchange]))
    return [passes[name] for name in sorted(passes)]


def decode_pass(
    fleet: Fleet, secrets: Secrets, log: Log, seeds: SeedBook, names: Sequence[PlanName]
) -> Transcript:
    announce = names[0].announce
    granted = _granted([*log(announce.pass_id)])
    last = len(announce.probes) - 1
    kept = sorted({*range(0, last, 1 + last // _MOST_SPREAD), last, *(each.column for each in granted)})
    plans = [_Plan(fleet, name, log, seeds, kept) for name in names]
    inputs = [each for plan in plans for each in plan.inputs(secrets)]
    opened = unpack_flags(granted[0].ask.participants if granted else b"", fleet.agents)
    in_the_set = {each.agents[0]: each for each in inputs if _is_its_hosts_part(each, fleet, opened)}
    sealed = [
        Row.sum(
            len(kept), [Row(it.input) + Row(it.seal) for it in in_the_set.values() if it.generator == kind]
        )
        for kind in (False, True)
    ]
    hosts, homes = fleet.host.tolist(), int(np.count_nonzero(opened & fleet.homes))

    def opening(ask: m.AskOpening | m.AskLook, column: int, seals: int) -> Opening:
        price, at = announce.probes[column], kept.index(column)
        if isinstance(ask, m.AskOpening):
            return Opening(price, ask.exact, to_kw(sum(row.cell(at) for row in sealed) - seals))
        total = looks.weighed(sealed, at, homes, ask.stands_for) - seals
        return Opening(price, False, to_kw(total // homes), ask.stands_for)

    return Transcript(
        announce=announce,
        kept_probes=[announce.probes[column] for column in kept],
        agents=[
            Agent(agent, host, fleet.cell_of(host), opened.item(agent)) for agent, host in enumerate(hosts)
        ],
        inputs=inputs,
        edges=[each for plan in plans for each in plan.edges],
        branches=[each for plan in plans for each in plan.branches],
        shares=[each for plan in plans for each in plan.shares()],
        openings=[opening(*each) for each in granted],
    )


def masked_rows(branches: Iterable[Branch]) -> dict[tuple[int, int], Row]:
    """Returns each host's own row, by plan and host. It is its branch, less the rows of those below it."""
    rows: dict[tuple[int, int], Row] = {}
    for branch in sorted(branches, key=lambda each: len(each.hosts)):
        top, *below = ((branch.plan, host) for host in branch.hosts)
        if top not in rows and rows.keys() >= {*below}:
            rows[top] = reduce(sub, map(rows.__getitem__, below), Row(branch.row))
    return rows


def _sent(entries: Iterable[Entry], kind: type[Kind]) -> Iterator[tuple[Entry, Kind]]:
    return ((entry, entry.message) for entry in entries if entry.sent and isinstance(entry.message, kind))


def _granted(entries: Sequence[Entry]) -> list[_Granted]:
    """Returns each opening once, in order."""
    asks = {
        it.message.nonce: it.message for it in entries if isinstance(it.message, m.AskOpening | m.AskLook)
    }
    granted = {}
    for entry in sorted(entries, key=lambda entry: entry.at):
        if isinstance(answer := entry.message, m.Opening | m.LookOpenings):
            ask = asks[answer.nonce]
            for column, seals in zip(ask.columns, answer.totals, strict=False):
                granted[column, isinstance(ask, m.AskOpening) and ask.exact] = _Granted(ask, column, seals)
    return [*granted.values()]


def _is_its_hosts_part(member: Input, fleet: Fleet, opened: np.ndarray) -> bool:
    """A host that loses a home between two plans has another member in each."""
    own = fleet.agents_of(member.host)
    if member.generator:
        return bool(opened[member.agents[0]])
    return bool(member.agents == own[opened[own] & ~fleet.generator[own]].tolist())


class _Plan:
    def __init__(self, fleet: Fleet, name: PlanName, log: Log, seeds: SeedBook, kept: list[int]) -> None:
        self._plan = name.plan
        self._entries = [*log(name.plan)]
        self._kept = np.array(kept)
        first, _ = next(_sent(self._entries, m.Begin))
        self._cell = fleet.cell(fleet.cell_of(first.peer.number))
        self._context = pass_context.of_a_plan(name.announce, self._cell, name.plan)
        self._hand_ins = [(entry.node.number, each) for entry, each in _sent(self._entries, m.HandIn)]
        self.edges = [*self._edges([*log(name.preparation)], seeds, first.at)]
        self.branches = [*{(*each[:3], *each.hosts): each for each in self._branches()}.values()]

    def inputs(self, secrets: Secrets) -> Iterator[Input]:
        """A host's homes have one only if its row has left it, alone or in a branch."""
        sealed = self._unmasked_rows()
        _, last_set = max(
            ((a.number, bytes(a.participants)) for _, a in _sent(self._entries, m.AskSeals)), default=(0, b"")
        )
        summed = {*self._cell.agent_numbers[from_bitmap(last_set, self._cell.agents)].tolist()}
        for host, bid in {host: each.bid for host, each in self._hand_ins if each.bid}.items():
            members = members_of(self._cell, self._cell.own_host[host], secrets.exchange_key(host), bid.down)
            rows = [sealed.get(host)] if members.homes else []
            rows += [Row(self._thin(row)) for row in bid.generators]
            for member, row, proof in zip(members.all, rows, bid.proofs, strict=False):
                if row is not None:
                    keys = secrets.seal_key(host), bid.salt if member is members.homes else b""
                    seal = self._thin(seal_of(self._context, self._cell, member, *keys).data)
                    yield Input(
                        plan=self._plan,
                        host=host,
                        agents=[*member.agents],
                        generator=member is not members.homes,
                        rating_kw=member.rating_kw,
                        summed=member.number in summed,
                        input=(row - Row(seal)).data,
                        seal=seal,
                        proof=bytes(proof),
                    )

    def shares(self) -> Iterator[Share]:
        requests = (request for _, request in _sent(self._entries, m.Gossip))
        prices = {each.gossip: [self._context.prices[at] for at in each.columns] for each in requests}
        for entry, share in _sent(self._entries, m.Share):
            ends = entry.node.number, entry.peer.number
            yield Share(self._plan, share.gossip, *ends, share.round, prices[share.gossip], share.running_sum)

    def _edges(self, preparation: list[Entry], book: SeedBook, began_at: float) -> Iterator[Edge]:
        """A host that restarts draws new seeds. Those count whose hashes the cell had last heard."""
        seeds = book.of(preparation[0].subject)
        heard = {
            entry.peer.number: entry.message.heard
            for entry in preparation
            if isinstance(entry.message, m.Ready) and not entry.sent and entry.at <= began_at
        }
        roles = {
            entry.peer.number: begin.role for entry, begin in _sent(self._entries, m.Begin) if begin.role
        }
        keys_shown = {edge for _, each in self._hand_ins for edge in each.keys}
        seeds_shown = {edge for _, each in self._hand_ins for edge in each.seeds}
        drawn = host_edges(self._cell, next(_sent(preparation, m.Prepare))[1].stepped_over)
        numbers = self._cell.host_numbers
        for src, dst, layer in zip(drawn.src.tolist(), drawn.dst.tolist(), drawn.layer.tolist(), strict=True):
            if numbers[dst] in roles and src in roles[numbers[dst]].into:
                seed, first = seeds[heard[numbers[dst]][src]]
                edge = SecretEdge(edge_number(src, dst), layer, seed)
                if edge.number in seeds_shown:
                    book.shown.add(first)
                mask = self._thin(edge.mask(self._context).data)
                shown = edge.number in keys_shown, first in book.shown
                yield Edge(
                    self._plan, numbers[src], numbers[dst], layer % SECRET_ROUNDS, edge.seed, mask, *shown
                )

    def _branches(self) -> Iterator[Branch]:
        sent = [
            (entry.node.number, entry.peer.number, each) for entry, each in _sent(self._entries, m.Branch)
        ]
        for host, hand_in in self._hand_ins:
            sent += [(host, OPERATOR, each) for each in hand_in.branches]
            sent += [(host, OPERATOR, each) for each in (hand_in.evidence.given if hand_in.evidence else ())]
            if hand_in.row is not None:
                yield Branch(self._plan, host, OPERATOR, [host], self._thin(hand_in.row))
        for src, dst, branch in sent:
            hosts = [self._cell.host_numbers[host] for host in branch.hosts]
            yield Branch(self._plan, src, dst, hosts, self._thin(branch.row))

    def _unmasked_rows(self) -> dict[int, Row]:
        """Returns each host's input and seal, added together."""
        rows = {host: row for (_, host), row in masked_rows(self.branches).items()}
        for edge in self.edges:
            if edge.src in rows:
                rows[edge.src] += Row(edge.mask)
            if edge.dst in rows:
                rows[edge.dst] -= Row(edge.mask)
        return rows

    def _thin(self, row: bytes) -> bytes:
        cells = np.frombuffer(row, f"V{CELL_BYTES}", self._context.probes)
        return bytes(cells[self._kept].tobytes()) + row[-SCALAR_BYTES:]
