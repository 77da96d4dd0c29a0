"""An operator that alters its coordinators and concentrators, in one of a few ways.

Such an operator can always stop the market, so its intervals are held only to the rules of safety.
"""

from collections.abc import Iterable, Iterator
from functools import partial
from typing import Literal, get_args

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.log import SetFixed
from hushgrid.protocol.record import Record, pack_flags, parse_record, unpack_flags
from hushgrid.protocol.signing import sign_record
from hushgrid.protocol.world import World
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership

Cheat = Literal["forks_the_chain", "skips_the_auditor", "grows_a_set", "strips_a_home"]
CHEATS: tuple[Cheat, ...] = get_args(Cheat)

_ANSWER_S = 1.0  # the auditor drops a request if the next is already waiting
_REPORT_S = 0.1


class Cheater:
    """It is honest until it is told to `begin`."""

    _cluster: Cluster

    def __init__(self, cheat: Cheat) -> None:
        self.cheat = cheat
        self.has_struck = False
        self._first_interval: int | None = None
        self._forged: set[str] = set()
        """The hashes of its records."""
        self._asked_in: set[int] = set()
        self._stripped: dict[int, Peer] = {}
        """By pass."""

    def begin(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._first_interval = cluster.interval

    def altered(self, world: World) -> World:
        return _Altered(world, self)

    def findings(self) -> Iterator[str]:
        """Those that only it can bring about. The auditor's log and the masks have checks of their own."""
        for act in self._cluster.acts:
            if act.setpoints.hash in self._forged:
                yield f"interval {act.setpoints.interval}, host {act.host}: acted on a forged record"

    def send(self, world: World, peer: Peer, message: m.Message) -> None:
        if self._first_interval is None:
            return world.send([peer], message)
        match self.cheat, message:
            case "forks_the_chain" | "skips_the_auditor", m.Commit() if peer.role == "host":
                self._send_a_forgery(world, peer, message)
            case "grows_a_set", m.AskOpening():
                return self._open_without_a_home_and_then_with_it(world, peer, message)
            case "strips_a_home", _ if peer.role == "host" and self._is_stripping(world, peer, message):
                return None
        return world.send([peer], message)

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
        keys = FixedMembership(self._cluster.setup.fleet, 0)
        fork = sign_record(replace(true, prev_hash=bytes(32).hex(), countersignature=None), 0, keys)
        return replace(fork, countersignature=FixedAuditorKeys().countersign(fork.countersigned_part).hex())

    def _open_without_a_home_and_then_with_it(self, world: World, auditor: Peer, asked: m.AskOpening) -> None:
        """The two totals would differ by that home. Nothing else is asked in the interval."""
        fleet, announce = self._cluster.setup.fleet, asked.announce
        if announce.interval in self._asked_in:
            return
        self._asked_in.add(announce.interval)
        fewer = unpack_flags(asked.participants, fleet.agents).copy()
        fewer[(fewer & ~fleet.generator).argmax()] = False
        without = m.AskOpening(-1, asked.interval, announce, pack_flags(fewer), asked.column, exact=False)
        next_pass = replace(announce, number=announce.number + 1)
        again = replace(without, nonce=-2, announce=next_pass, participants=asked.participants)
        world.send([auditor], without)
        self._cluster.network.after(_ANSWER_S, partial(self._ask_again, world, auditor, again, fewer))

    def _ask_again(self, world: World, auditor: Peer, again: m.AskOpening, fewer: np.ndarray) -> None:
        sets = (each for each in self._cluster.audit_log.entries if isinstance(each, SetFixed))
        self.has_struck |= any(
            (each.interval, each.participants) == (again.interval, pack_flags(fewer)) for each in sets
        )
        world.send([auditor], again)

    def _is_stripping(self, world: World, host: Peer, message: m.Message) -> bool:
        """In each pass, one host is told that none of its edges counts, and then asked for its inputs."""
        request = message.request if isinstance(message, m.Hurry) else message
        if not isinstance(request, m.InPass):
            return False
        roll = request.roll if isinstance(request, m.CommitmentRequest) else request
        has_homes = self._cluster.setup.fleet.host_homes[host.number] > 0
        if isinstance(roll, m.RollCall) and has_homes and roll.pass_id not in self._stripped:
            self._stripped[roll.pass_id] = host
            self.has_struck |= any(roll.present)
            void_in, void_out = (
                m.pack(np.full_like(m.view(turns, np.int16), m.VOID))
                for turns in (roll.turns_in, roll.turns_out)
            )
            world.send([host], replace(roll, turns_in=void_in, turns_out=void_out))
            agents = np.arange(len(roll.present), dtype=np.int32)
            wanted = [m.pack(agents if fact is Fact.OWN_INPUT else agents[:0]) for fact in Fact]
            asking = m.RecoveryRequest(roll.pass_id, 1, m.pack(agents[:0]), wanted)
            self._cluster.network.after(_REPORT_S, partial(world.send, [host], asking))
        return self._stripped.get(request.pass_id) == host


class _Altered(Relay):
    def __init__(self, world: World, cheater: Cheater) -> None:
        super().__init__(world)
        self._cheater = cheater

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            self._cheater.send(self.world, peer, message)
