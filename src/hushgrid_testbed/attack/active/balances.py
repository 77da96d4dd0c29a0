"""The sums of sealed inputs that an attacker can free of the edges' masks, from the log of all messages.

Each agent that takes a roll call gives one *balance*, on every column:

    masked input = input + seal + the counted secret sums in - the counted secret sums out

The attacker is given every masked input, since any operator can ask for them, and all that the open rounds
carry is made of them. It knows a secret sum only if a reply, or a message to or from one of its own agents,
held it, or if a device left it off its row in a repair. Each of the others is in at most two balances,
with opposite signs, so eliminating them all is a search for components.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import mismatches
from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import view
from hushgrid_testbed.transcripts.cells import cell_of_host, crashed_homes, graph_of, off_roster
from hushgrid_testbed.transcripts.recorder import Entry


class Unexplained(AssertionError):
    """A message is not what the judge's model says, so no verdict can be trusted."""


class Balance(NamedTuple):
    announce: m.Announce
    agent: int
    masked_input: Ints
    signs: dict[int, int]
    """By counted edge."""


class Unmasked(NamedTuple):
    """The total of some agents' inputs and seals. Each may have been shown its own announcement."""

    members: list[tuple[m.Announce, int]]
    row: Ints


def subjects(graph: Graph, fact: Fact, host: int) -> Index:
    """The agents or edges that a host can be asked this fact about, by their position at that host."""
    if fact.by_agent:
        return graph.fleet.agents_of(host)
    return (graph.out_of_host if fact.at_sender else graph.into_host).of(host)


@dataclass(eq=False)
class _Part:
    """What passed between one host and the operator."""

    announce: m.Announce
    roll: m.RollCall | None = None
    report: m.Report | None = None
    requests: dict[int, m.RecoveryRequest | m.RepairRequest] = field(default_factory=dict)


class PassLog:
    """Of the hosts of one cell that were given one graph. Each host's entries must be in order."""

    def __init__(self, graph: Graph, entries: list[Entry]) -> None:
        self._graph = graph
        self._fleet = graph.fleet
        self._parts: dict[int, _Part] = {}
        self._sums: dict[int, Ints] = {}
        """The secret ones, by edge."""
        self._open_sums: dict[tuple[int, int], Ints] = {}
        """By edge and open round."""
        self._handed_in: set[int] = set()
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
            case m.RollCall() if host in self._parts:
                self._parts[host].roll = self._parts[host].roll or message
            case m.RecoveryRequest() | m.RepairRequest() if host in self._parts:
                self._parts[host].requests.setdefault(message.step, message)

    def _sent(self, host: int, receiver: int, message: m.Message) -> None:
        match message:
            case m.Shares() if len(message.edges):
                self._shared(host, receiver, message)
            case m.Report():
                self._parts[host].report = message
            case m.RecoveryReply():
                self._replied(host, message)
            case m.RepairReply():
                self._restated(host, message)

    def _shared(self, host: int, receiver: int, shares: m.Shares) -> None:
        edges = self._graph.out_of_host.of(host)
        edges = edges[self._fleet.host[self._graph.dst[edges]] == receiver][view(shares.edges, np.int32)]
        rows = view(shares.totals, np.int64, len(edges), -1)
        if shares.phase == "masked_input":
            self._masked_inputs.update(zip(self._graph.src[edges].tolist(), rows, strict=True))
        elif shares.phase == "secret":
            self._sums.update(zip(edges.tolist(), rows, strict=True))
        else:
            number = shares.round - m.FIRST_OPEN_ROUND
            self._open_sums.update(zip(((edge, number) for edge in edges.tolist()), rows, strict=True))

    def _replied(self, host: int, reply: m.RecoveryReply) -> None:
        request = self._parts[host].requests[reply.step]
        assert isinstance(request, m.RecoveryRequest)

        def given(fact: Fact) -> Iterable[tuple[int, Ints]]:
            about = view(request.wanted[fact], np.int32)[view(reply.given[fact], np.bool_)]
            rows = view(reply.rows[fact], np.int64, len(about), -1 if len(about) else 0)
            return zip(subjects(self._graph, fact, host)[about].tolist(), rows, strict=True)

        counted = self._counted(host)
        for fact in (Fact.SECRET_SENT, Fact.SECRET_HEARD):
            for edge, row in given(fact):
                if (edge, -1 if fact.at_sender else 1) in counted:  # a void edge's is handed in as zero
                    self._handed_in.add(edge)
                    self._sums.setdefault(edge, row)
        self._masked_inputs.update(given(Fact.OWN_INPUT))
        for agent, row in given(Fact.MASS):
            if agent not in self._masked_inputs:  # so it has passed nothing on
                self._masked_inputs[agent] = (row - sum(self._open_sums_heard(host, agent)))[:-1]

    def _restated(self, host: int, reply: m.RepairReply) -> None:
        """The row is the givers' masked inputs, without the edges that the request left off."""
        request = self._parts[host].requests[reply.step]
        assert isinstance(request, m.RepairRequest)
        givers = set(self._fleet.agents_of(host)[view(reply.alive, np.bool_)].tolist())
        kept = self._signed(host, view(request.counted_in, np.bool_), view(request.counted_out, np.bool_))
        left_off = [each for each in self._counted(host) - kept if self._own_end(*each) in givers]
        self._handed_in |= {edge for edge, _ in left_off if edge in self._sums}
        if any(edge not in self._sums for edge, _ in left_off):
            return  # it counted an edge to an absent host, whose mask nobody has seen
        rest = view(reply.masked_inputs, np.int64) + sum(sign * self._sums[edge] for edge, sign in left_off)
        rest -= sum(self._masked_inputs[agent] for agent in givers & self._masked_inputs.keys())
        unknown = givers - self._masked_inputs.keys()
        announce = self._parts[host].announce
        columns = Columns.of(len(announce.probes), announce.fanout, self._fleet.agents)
        unpadded = np.delete(rest, [columns.hidden, columns.checksum])
        if len(unknown) == 1:
            self._masked_inputs[unknown.pop()] = rest
        elif unknown or unpadded.any() or mismatches(rest):
            raise Unexplained(f"host {host}'s row in a repair is not the sum of known masked inputs")

    def _open_sums_heard(self, host: int, agent: int) -> Iterator[Ints]:
        report = self._parts[host].report
        assert report
        edges = self._graph.into.of(agent)
        rounds = view(report.heard, np.int16)[self._graph.in_position[edges]]
        for edge, heard in zip(edges.tolist(), rounds.tolist(), strict=True):
            if heard >= 0:
                yield self._open_sums[edge, heard]

    def _counted(self, host: int) -> set[tuple[int, int]]:
        """By the roll call that this host took."""
        if (roll := self._parts[host].roll) is None:
            return set()
        counted_in, counted_out = (
            view(turns, np.int16) != m.VOID for turns in (roll.turns_in, roll.turns_out)
        )
        return self._signed(host, counted_in, counted_out)

    def _signed(self, host: int, into: Flags, out: Flags) -> set[tuple[int, int]]:
        """Each of these edges of a host, with its sign in its own end's balance."""
        entering = self._graph.into_host.of(host)[into].tolist()
        leaving = self._graph.out_of_host.of(host)[out].tolist()
        return {(edge, 1) for edge in entering} | {(edge, -1) for edge in leaving}

    def _own_end(self, edge: int, sign: int) -> int:
        return int((self._graph.dst if sign > 0 else self._graph.src)[edge])

    def _balances(self) -> Iterator[Balance]:
        """Of the agents whose masked input ever left them."""
        for host, part in self._parts.items():
            signs: dict[int, dict[int, int]] = defaultdict(dict)
            for edge, sign in self._counted(host):
                signs[self._own_end(edge, sign)][edge] = sign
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
        holders: dict[int, list[int]] = defaultdict(list)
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

    def _is_known(self, secret: int, colluding: Flags) -> bool:
        own = colluding[self._graph.src[secret]] or colluding[self._graph.dst[secret]]
        return secret in self._handed_in or bool(own and secret in self._sums)

    def _without(self, balance: Balance, secrets: Iterable[int]) -> Ints:
        row = balance.masked_input.copy()
        for secret in secrets:
            row -= balance.signs[secret] * self._sums[secret]
        return row


class _Shown(NamedTuple):
    """Hosts that differ in any of this share no edge."""

    pass_id: int
    fleet: Fleet
    cell: int
    standing_in_for: tuple[int, ...]
    crashed: bytes

    @classmethod
    def to(cls, host: int, announce: m.Announce, fleets: Iterable[Fleet]) -> "_Shown":
        fleet = next(
            each for each in fleets if cell_of_host(each, host).version == announce.directory_version
        )
        stepped_over = off_roster(fleet, host, announce) if announce.backups else []
        crashed = to_bitmap(crashed_homes(fleet, host, announce))
        return cls(announce.pass_id, fleet, fleet.cell_of(host), tuple(stepped_over), crashed)


def pass_logs(fleets: Mapping[int, Fleet], entries: Iterable[Entry]) -> list[PassLog]:
    """`fleets` are by their directories' versions."""
    shown: dict[tuple[int, int], _Shown] = {}
    logs: dict[_Shown, list[Entry]] = defaultdict(list)
    for entry in map(Entry.unhurried, entries):
        if entry.node.role == "host" and isinstance(entry.message, m.Announce | m.InPass):
            joined = entry.node.number, entry.pass_id
            if isinstance(entry.message, m.Announce) and joined not in shown:
                shown[joined] = _Shown.to(entry.node.number, entry.message, fleets.values())
            if joined in shown:
                logs[shown[joined]].append(entry)
    return [
        PassLog(graph_of(each.fleet, each.standing_in_for, each.crashed), log) for each, log in logs.items()
    ]
