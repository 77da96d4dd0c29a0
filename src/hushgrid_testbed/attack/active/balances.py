"""The sums of sealed inputs that an attacker can free of the edges' masks, from the log of all messages.

Each agent that takes a roll call gives one *balance*, on every column:

    masked input = input + seal + the counted secret sums in - the counted secret sums out

The attacker is given every masked input, since any operator can ask for them, and all that the open rounds
carry is made of them. It knows a secret sum only if a reply, or a message to or from one of its own agents,
held it. Each of the others is in at most two balances, with opposite signs, so eliminating them all is a
search for components.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.open_phase import FIRST_OPEN_ROUND
from hushgrid.protocol.messages import view
from hushgrid_testbed.transcripts.recorder import Entry


class RunningSum(NamedTuple):
    """Rounds count through the pass. An edge's two ends may have been told to count different ones."""

    edge: int
    round: int


class Balance(NamedTuple):
    announce: m.Announce
    agent: int
    masked_input: Ints
    signs: dict[RunningSum, int]


class Unmasked(NamedTuple):
    """The total of some agents' inputs and seals. Each may have been shown its own announcement."""

    members: list[tuple[m.Announce, int]]
    row: Ints


@lru_cache(maxsize=8)
def _graph(fleet: Fleet, stepped_over: tuple[int, ...]) -> Graph:
    return Graph(fleet, draw_edges(fleet, stepped_over))


def usual_graph(fleet: Fleet) -> Graph:
    return _graph(fleet, ())


def graph_of(fleet: Fleet, announce: m.Announce) -> Graph:
    return _graph(fleet, tuple(announce.off_roster) if announce.backups else ())


@dataclass(eq=False)
class _Part:
    """What passed between one host and the operator."""

    announce: m.Announce
    roll: m.RollCall | None = None
    report: m.Report | None = None
    requests: dict[int, m.RecoveryRequest] = field(default_factory=dict)


class PassLog:
    """All hosts must have been given one graph. Each host's entries must be in order."""

    def __init__(self, fleet: Fleet, entries: list[Entry]) -> None:
        self._fleet = fleet
        self._parts: dict[int, _Part] = {}
        self._sums: dict[RunningSum, Ints] = {}
        self._handed_in: set[RunningSum] = set()
        self._masked_inputs: dict[int, Ints] = {}
        for entry in entries:
            if entry.sent:
                self._sent(entry.node.number, entry.peer.number, entry.message)
            else:
                self._received(entry.node.number, entry.message)

    def _received(self, host: int, message: m.Message) -> None:
        match message:
            case m.Announce():
                self._parts.setdefault(host, _Part(message))
                self._graph = graph_of(self._fleet, message)
            case m.RollCall() if host in self._parts:
                self._parts[host].roll = self._parts[host].roll or message
            case m.RecoveryRequest() if host in self._parts:
                self._parts[host].requests.setdefault(message.step, message)

    def _sent(self, host: int, receiver: int, message: m.Message) -> None:
        match message:
            case m.Shares():
                self._shared(host, receiver, message)
            case m.Report():
                self._parts[host].report = message
            case m.RecoveryReply():
                self._replied(host, message)

    def _shared(self, host: int, receiver: int, shares: m.Shares) -> None:
        edges = self._graph.out_of_host.of(host)
        edges = edges[self._fleet.host[self._graph.dst[edges]] == receiver][view(shares.edges, np.int32)]
        rows = view(shares.totals, np.int64, len(edges), -1)
        if shares.phase == "masked_input":
            self._masked_inputs.update(zip(self._graph.src[edges].tolist(), rows, strict=True))
        else:
            self._sums.update(
                zip((RunningSum(edge, shares.round) for edge in edges.tolist()), rows, strict=True)
            )

    def _replied(self, host: int, reply: m.RecoveryReply) -> None:
        wanted = self._parts[host].requests[reply.step].wanted

        def given(fact: Fact) -> Iterable[tuple[int, Ints]]:
            about = view(wanted[fact], np.int32)[view(reply.given[fact], np.bool_)]
            rows = view(reply.rows[fact], np.int64, len(about), -1 if len(about) else 0)
            return zip(about.tolist(), rows, strict=True)

        for fact in (Fact.SECRET_SENT, Fact.SECRET_HEARD):
            counted = self._counted(host, fact.at_sender)
            for position, row in given(fact):
                self._handed_in.add(counted[position])
                self._sums.setdefault(counted[position], row)
        for position, row in given(Fact.MASS):
            agent = int(self._fleet.agents_of(host)[position])
            if agent not in self._masked_inputs:  # so it has passed nothing on
                self._masked_inputs[agent] = (row - sum(self._open_sums_heard(host, agent)))[:-1]

    def _open_sums_heard(self, host: int, agent: int) -> Iterator[Ints]:
        report = self._parts[host].report
        assert report
        edges = self._graph.into.of(agent)
        rounds = view(report.heard, np.int16)[self._graph.in_position[edges]]
        for edge, heard in zip(edges.tolist(), rounds.tolist(), strict=True):
            if heard >= 0:
                yield self._sums[RunningSum(edge, FIRST_OPEN_ROUND + heard)]

    def _counted(self, host: int, out: bool) -> list[RunningSum]:
        """By the position of the edge at that host."""
        roll = self._parts[host].roll
        assert roll
        edges: Index = (self._graph.out_of_host if out else self._graph.into_host).of(host)
        rounds = view(roll.counted_out if out else roll.counted_in, np.int8)
        return [*map(RunningSum, edges.tolist(), rounds.tolist())]

    def _balances(self) -> Iterator[Balance]:
        """Of the agents whose masked input ever left them."""
        for host, part in self._parts.items():
            signs: dict[int, dict[RunningSum, int]] = defaultdict(dict)
            for sign, own_end in ((-1, self._graph.src), (1, self._graph.dst)) if part.roll else ():
                for counted in self._counted(host, out=sign < 0):
                    if counted.round >= 0:
                        signs[int(own_end[counted.edge])][counted] = sign
            for agent in self._fleet.agents_of(host).tolist():
                if agent in self._masked_inputs:
                    yield Balance(part.announce, agent, self._masked_inputs[agent], signs[agent])

    def sealed_inputs(self) -> Iterator[tuple[m.Announce, int, Ints]]:
        """Only the referee can work these out, and only where all the secret sums were sent."""
        for balance in self._balances():
            if balance.signs.keys() <= self._sums.keys():
                yield balance.announce, balance.agent, self._without(balance, balance.signs)

    def unmasked(self, colluding: Flags) -> Iterator[Unmasked]:
        balances = [balance for balance in self._balances() if not colluding[balance.agent]]
        rows = []
        holders: dict[RunningSum, list[int]] = defaultdict(list)
        for index, balance in enumerate(balances):
            known = {each for each in balance.signs if self._is_known(each, colluding)}
            rows.append(self._without(balance, known))
            for each in balance.signs.keys() - known:
                holders[each].append(index)
        hidden = len(balances)  # stands for the missing end of a sum that is in only one balance
        pairs = np.array([[*indices, hidden][:2] for indices in holders.values()], np.int64).reshape(-1, 2)
        joined = coo_array((np.ones(len(pairs)), pairs.T), shape=(hidden + 1, hidden + 1))
        _, component = connected_components(joined, directed=False)
        for label in set(component.tolist()) - {component[hidden]}:
            members = np.flatnonzero(component == label).tolist()
            total = np.sum([rows[index] for index in members], axis=0)
            yield Unmasked([(balances[index].announce, balances[index].agent) for index in members], total)

    def _is_known(self, secret: RunningSum, colluding: Flags) -> bool:
        own = colluding[self._graph.src[secret.edge]] or colluding[self._graph.dst[secret.edge]]
        return secret in self._handed_in or bool(own and secret in self._sums)

    def _without(self, balance: Balance, secrets: Iterable[RunningSum]) -> Ints:
        row = balance.masked_input.copy()
        for secret in secrets:
            row -= balance.signs[secret] * self._sums[secret]
        return row


def pass_logs(fleet: Fleet, entries: Iterable[Entry]) -> list[PassLog]:
    by_pass: dict[int, list[Entry]] = defaultdict(list)
    for entry in entries:
        if entry.node.role == "host" and isinstance(entry.message, m.Announce | m.InPass):
            by_pass[entry.pass_id].append(entry)
    return [PassLog(fleet, each) for each in by_pass.values()]
