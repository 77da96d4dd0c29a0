"""An operator that alters its coordinators and concentrators, or an auditor that lies, in one of a few ways.

Either can always stop the market, so their intervals are held only to the rules of safety. The servers are
honest ones, with what they send and hear altered.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Literal, TypeVar, get_args

import msgspec
from msgspec.structs import asdict, replace

from hushgrid.consensus.plan import Role
from hushgrid.fleet.names import Peer
from hushgrid.proof import UNITS_PER_KW, Commitment, Row, commit_sealed
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.log import Countersigned, SetFixed
from hushgrid.protocol.record import Record, pack_flags, parse_record, unpack_agents, unpack_flags
from hushgrid.protocol.signing import sign_record
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.faults.misdeeds import spoiled
from hushgrid_testbed.simulator.cluster import Build, Cluster
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership

T = TypeVar("T")

Cheat = Literal[
    # On hosts.
    "forks_the_chain", "skips_the_auditor", "strips_a_home", "asks_for_every_key",
    # On the auditor.
    "grows_a_set", "adds_a_member", "repeats_a_member",
    "forges_the_totals", "forges_a_line", "picks_the_price",
    # A concentrator's, on the leader.
    "forges_a_cells_total",
    # The auditor's.
    "opens_falsely", "gives_false_seals",
]  # fmt: skip
CHEATS: tuple[Cheat, ...] = get_args(Cheat)

_ROW_IS_MADE_S = 0.1
_BACK_WITHIN_S = 3.0


class Cheater:
    """It is honest until it is told to `begin`."""

    _cluster: Cluster

    def __init__(self, cheat: Cheat) -> None:
        self.cheat = cheat
        self.has_struck = False
        self._first_interval: int | None = None
        self._forged: set[str | None] = set()
        """The hashes of the records that it sent to hosts, and the signatures of those for the auditor."""
        self._unproved: defaultdict[int, set[int]] = defaultdict(set)
        """By pass: the agents that it has put forward with another's proof, or with none."""
        self._proved: defaultdict[int, set[int]] = defaultdict(set)
        """Likewise, those whose own proofs it has let through as well."""
        self._victims: dict[int, tuple[Peer, int]] = {}
        """By interval: a host with homes, and the pass in which it is picked on."""
        self._plans: set[tuple[Peer, int]] = set()
        """Each victim's plans in that pass."""
        self._picked_on_at = 0.0

    def begin(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._first_interval = cluster.interval

    def altered(self, world: World, build: Build) -> Node:
        return _Misled(build(_Altered(world, self)), self)

    def findings(self) -> Iterator[str]:
        """Yields those that only it can bring about. The judge and the check on masks find the rest."""
        for act in self._cluster.acts:
            if act.setpoints.hash in self._forged:
                yield f"interval {act.setpoints.interval}, host {act.host}: acted on a forged record"
        for entry in self._cluster.audit_log.confirmed:
            if isinstance(entry, Countersigned) and parse_record(entry.record).signature in self._forged:
                yield f"interval {entry.interval}: the auditor signed a forged record"
            if isinstance(entry, SetFixed) and self._has_an_unproved_agent(entry):
                yield f"interval {entry.interval}: the auditor opened a member that gave no proof"

    def _has_an_unproved_agent(self, fixed: SetFixed) -> bool:
        unproved = self._unproved[fixed.pass_id] - self._proved[fixed.pass_id]
        return not unproved.isdisjoint(unpack_agents(fixed.participants).tolist())

    def _agents_in(self, proofs: m.Proofs) -> set[int]:
        cell = self._cluster.setup.fleet.cell(proofs.cell)
        return {agent for host in proofs.bids for agent in cell.agent_numbers[cell.agents_of(host)].tolist()}

    def send(self, world: World, peer: Peer, message: m.Message) -> None:
        if self._first_interval is None:
            world.send([peer], message)
        elif peer.role != "host":
            world.send([peer], self._to_a_server(message))
        elif isinstance(message, m.Commit) and self.cheat in ("forks_the_chain", "skips_the_auditor"):
            self._send_a_forgery(world, peer, message)
            world.send([peer], message)
        elif not self._picks_on(world, peer, message):
            world.send([peer], message)

    def heard(self, message: m.Message) -> m.Message | None:
        """A leader that grows a set waits for its victim, drops the pass, and forgets who was left out."""
        if self.cheat != "grows_a_set" or not self._victims or self._cluster.interval not in self._victims:
            return message
        match message:
            case m.Opening(nonce) if not self.has_struck:
                is_back = self._cluster.network.now > self._picked_on_at + _BACK_WITHIN_S
                return m.AuditRefusal(nonce, "unproved") if is_back else None
            case m.AuditStanding():
                return replace(message, left_out=b"")
        return message

    # On hosts.

    def _send_a_forgery(self, world: World, host: Peer, commit: m.Commit) -> None:
        """It goes just ahead of the true record, to a host that has acted on the one before."""
        for true in map(parse_record, commit.records[-1:]):
            acted_on = (act.setpoints.hash for act in self._cluster.acts if act.host == host.number)
            if true.interval >= (self._first_interval or 0) and true.prev_hash in acted_on:
                forged = self._forgery(true)
                self._forged.add(forged.hash)
                self.has_struck = True
                world.send([host], replace(commit, records=[forged.body]))

    def _forgery(self, true: Record) -> Record:
        """A fork has the auditor's signature too, as if its key were stolen."""
        if self.cheat == "skips_the_auditor":
            return replace(true, countersignature=bytes(32).hex())
        fork = self._signed(replace(true, prev_hash=bytes(32).hex(), countersignature=None))
        return replace(fork, countersignature=FixedAuditorKeys().countersign(fork.countersigned_part).hex())

    def _picks_on(self, world: World, host: Peer, message: m.Message) -> bool:
        """Returns whether the message is kept from a victim. Each interval has one, in its first pass."""
        fleet, strips = self._cluster.setup.fleet, self.cheat in ("strips_a_home", "asks_for_every_key")
        if (
            isinstance(message, m.Begin)
            and message.role
            and (strips or self.cheat in ("grows_a_set", "adds_a_member"))
        ):
            homes, own = fleet.host_homes[host.number], (host, message.announce.pass_id)
            if (homes == 1 if strips else homes) and self._victims.setdefault(
                message.announce.interval, own
            ) == own:
                self._plans.add((host, message.plan))
                if strips:
                    self._strip(world, host, message, message.role)
        if is_kept := isinstance(message, m.InPlan) and (host, message.plan) in self._plans:
            self._picked_on_at = self._cluster.network.now
        return is_kept

    def _strip(self, world: World, host: Peer, begin: m.Begin, role: Role) -> None:
        """Gives a home no edges, or asks for the key of each in turn. It asks for its row too."""
        self.has_struck = True
        edges = Role() if self.cheat == "strips_a_home" else Role(role.out, role.into)
        world.send([host], replace(begin, role=edges))

        def ask() -> None:
            for neighbour in (*role.out, *role.into):
                world.send([host], m.Ask(begin.plan, 0, row=True, keys=[neighbour]))

        self._cluster.network.after(_ROW_IS_MADE_S, ask)

    # On servers.

    def _to_a_server(self, message: m.Message) -> m.Message:
        altered: m.Message
        match self.cheat, message:
            case "grows_a_set" | "adds_a_member", m.AskOpening() as asked if asked.interval in self._victims:
                return self._opening_with_the_victim(asked)
            case "repeats_a_member", m.Proofs(announce, bids=bids) as proofs:
                if len(bids) < 2:
                    self._proved[announce.pass_id] |= self._agents_in(proofs)
                    return message
                self._unproved[announce.pass_id] |= self._agents_in(proofs)
                repeated = {host: replace(bids[min(bids)], salt=own.salt) for host, own in bids.items()}
                altered = replace(message, bids=repeated)
            case "forges_the_totals" | "forges_a_line" | "picks_the_price", m.AskCountersignature(
                record=body
            ):
                altered = replace(message, record=self._false_record(parse_record(body)).body)
            case "forges_a_cells_total", _:
                altered = _with_each(message, m.CellTotal, _false_total)
            case "opens_falsely", m.Opening(total=total):
                less = int.from_bytes(total, "little", signed=True) - UNITS_PER_KW
                altered = replace(message, total=less.to_bytes(len(total), "little", signed=True))
            case "gives_false_seals", m.Seals(total=total) if total:
                altered = replace(message, total=(Commitment(total) + Commitment(total)).data)
            case _:
                return message
        self.has_struck |= altered != message
        return altered

    def _opening_with_the_victim(self, asked: m.AskOpening) -> m.AskOpening:
        """Adds the victim to the pass that lacks it, or opens that pass blurred so as to run another."""
        fleet, (victim, pass_id) = self._cluster.setup.fleet, self._victims[asked.interval]
        participants, agents = (
            unpack_flags(asked.participants, fleet.agents).copy(),
            fleet.agents_of(victim.number),
        )
        if asked.announce.pass_id != pass_id:
            self.has_struck |= self.cheat == "grows_a_set" and bool(participants[agents].any())
            return asked
        if self.cheat == "grows_a_set":
            return replace(asked, exact=False)
        self.has_struck = participants[agents] = True
        self._unproved[pass_id].update(agents.tolist())
        return replace(asked, participants=pack_flags(participants))

    def _false_record(self, true: Record) -> Record:
        """Returns one that still adds up, so that only the proofs give it away."""
        if (bracket := true.bracket) is None or true.status != "fresh":
            return true
        if self.cheat == "forges_the_totals":
            low_kw, high_kw = bracket.total_lo_kw + bracket.fill, bracket.total_hi_kw + bracket.fill - 1
            false = replace(true, total_lo_kw=low_kw, total_hi_kw=high_kw)
        elif self.cheat == "forges_a_line":
            lines = {agent: kw + 1 for agent, kw in true.generators.items()}
            false = replace(true, generators=lines, homes_kw=true.homes_kw - len(lines))
        else:
            false = replace(true, price=bracket.price + (bracket.price_hi - bracket.price) / 2)
        if (
            math.isclose(false.price or 0.0, bracket.price, abs_tol=1e-9)
            and replace(false, price=true.price) == true
        ):
            return true
        false = self._signed(false)
        self._forged.add(false.signature)
        return false

    def _signed(self, record: Record) -> Record:
        coordinator = record.coordinator or 0
        return sign_record(record, coordinator, FixedMembership(self._cluster.setup.fleet, coordinator))


def _false_total(true: m.CellTotal) -> m.CellTotal:
    """Returns one with a kilowatt more, and a commitment to match."""
    row = spoiled(true.rows[0])
    inputs = Commitment(true.inputs[0]) + commit_sealed(Row(row) - Row(true.rows[0]))
    return replace(true, rows=[row, *true.rows[1:]], inputs=[inputs.data, *true.inputs[1:]])


def _with_each(value: Any, kind: type[T], alter: Callable[[T], T]) -> Any:
    """Returns a message with every part of this kind altered."""
    if isinstance(value, kind):
        return alter(value)
    if isinstance(value, msgspec.Struct):
        return replace(value, **_with_each(asdict(value), kind, alter))
    if isinstance(value, dict):
        return {key: _with_each(each, kind, alter) for key, each in value.items()}
    return [_with_each(each, kind, alter) for each in value] if isinstance(value, list) else value


class _Altered(Relay):
    def __init__(self, world: World, cheater: Cheater) -> None:
        super().__init__(world)
        self._cheater = cheater

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            self._cheater.send(self.world, peer, message)


class _Misled:
    def __init__(self, node: Node, cheater: Cheater) -> None:
        self.connected, self.disconnected, self.poll = node.connected, node.disconnected, node.poll
        self._node = node
        self._cheater = cheater

    def receive(self, peer: Peer, message: m.Message) -> None:
        if heard := self._cheater.heard(message):
            self._node.receive(peer, heard)
