"""The bids that a cell's hosts have handed in. It checks their proofs, and passes them on.

They go to every replica of the auditor, so any of them can open the pass. A full batch goes at once, and is
checked here when the cell has time. A replica takes no batch with a false proof. One that lacks some proofs
says so when it is asked for the seals, and is sent the true ones again.
"""

import math
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.members import Members, members_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.proof import Commitment, Member, Row, verify
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context, timeouts
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_BATCH_BYTES = 900_000
_HOSTS_A_CHECK = 128
"""On a long ladder a batch has few proofs, and each check has a fixed cost that is worth about 40."""

_exchange_keys: WeakKeyDictionary[Fleet, list[bytes]] = WeakKeyDictionary()
"""By a cell's directory, and then by host. They can be read only while that directory is the newest."""


def newest_cell(membership: Membership, number: int) -> Fleet:
    """Returns a cell's newest directory, and keeps its hosts' keys for the passes that will run under it."""
    fleet = membership.fleet.cell(number)
    exchange_keys_in(membership, fleet)
    return fleet


def exchange_keys_in(membership: Membership, cell: Fleet) -> list[bytes]:
    if cell not in _exchange_keys:
        _exchange_keys[cell] = [*map(membership.exchange_key_of, cell.host_numbers)]
    return _exchange_keys[cell]


class SealsOfASet(NamedTuple):
    of_the_homes: Commitment
    by_member: dict[int, Commitment]
    """It has each generator's, and the others' if they were asked for."""


class ProofBook:
    def __init__(self, context: Context, membership: Membership, fleet: Fleet, announce: m.Announce) -> None:
        self.plan = context.nonce()
        self.context = pass_context.of_a_plan(announce, fleet, self.plan)
        self.members: dict[int, Members] = {}
        """By host."""
        self.inputs: dict[int, Commitment] = {}
        self.generator_rows: dict[int, Row] = {}
        """Both are by member. Only one whose proof is true has an input."""
        self._context = context
        self._membership = membership
        self._fleet = fleet
        self._about = announce, fleet.cell_number, self.plan
        self._replicas = [Peer("auditor", replica) for replica in range(membership.auditors)]
        self._bids: dict[int, m.Bid] = {}
        self._keys = exchange_keys_in(membership, fleet)
        self._unchecked: deque[list[int]] = deque()
        """The full batches, which have been sent."""
        self._unsent: list[int] = []
        self._unsent_bytes = 0
        self._asks = self._first_ask = 0
        self._resend = Resend()
        self._sent_again_after: dict[Peer, int] = {}
        self._wanted: tuple[bytes, bool] | None = None
        self._seals: SealsOfASet | None = None
        self._unanswered_since = math.inf
        self._awaited_since = math.inf

    @property
    def awaits_the_seals(self) -> bool:
        """An answer that only lists the proofs which it lacks does not end that."""
        return self._context.now() > self._awaited_since + timeouts.AUDITOR_ANSWERS_WITHIN_S

    @property
    def is_auditor_away(self) -> bool:
        return self._context.now() > self._unanswered_since + timeouts.AUDITOR_ANSWERS_WITHIN_S

    def note_link(self, replica: Peer) -> None:
        """A replica that has just connected may have started again, without the proofs or the last ask."""
        self._sent_again_after.pop(replica, None)
        self._resend = Resend()

    def will_be_long(self, host: int) -> bool:
        """Returns whether the proof of a host's homes has two roots for each probe."""
        homes = members_of(self._fleet, host, self._keys[host]).homes
        return homes is not None and homes.roots_per_probe > 1

    def has_kept_its_key(self, host: int) -> bool:
        """If a newer directory may have changed that, a proof that fails shows no lie."""
        return self._keys[host] == self._membership.exchange_key_of(self._fleet.host_numbers[host])

    @property
    def has_a_batch(self) -> bool:
        return bool(self._unchecked)

    def take(self, host: int, bid: m.Bid) -> None:
        """Raises `Rejected` unless the bid has just what its members must give."""
        members = members_of(self._fleet, host, self._keys[host], bid.down)
        if (len(bid.proofs), len(bid.generators)) != (len(members.all), len(members.generators)):
            raise Rejected("impossible_bid")
        for generator, row in zip(members.generators, bid.generators, strict=True):
            self.generator_rows[generator.number] = Row.read(row, self.context.probes)
        self.members[host] = members
        down = bid.down and bid.down[: self._fleet.host_sizes.item(host) // 8 + 1]
        self._keep(host, m.Bid(down, bid.proofs, salt=bid.salt))

    def _keep(self, host: int, bid: m.Bid) -> None:
        self._bids[host] = bid
        self._unsent.append(host)
        self._unsent_bytes += sum(map(len, bid.proofs))
        if self._unsent_bytes >= _BATCH_BYTES:
            self._unchecked.append(self._send_the_unsent())

    def _send_the_unsent(self) -> list[int]:
        hosts, self._unsent, self._unsent_bytes = self._unsent, [], 0
        self._send(self._replicas, hosts)
        return hosts

    def check(self) -> list[tuple[int, Member]]:
        """Checks the oldest full batches, or else the rest. Returns the false proofs' hosts and members."""
        hosts: list[int] = []
        while self._unchecked and len(hosts) < _HOSTS_A_CHECK:
            hosts += self._unchecked.popleft()
        if hosts:
            return self._check(hosts)
        false = self._check(self._unsent)
        self._send_the_unsent()
        return false

    def _check(self, hosts: list[int]) -> list[tuple[int, Member]]:
        proofs = {
            host: [*zip(self.members[host].all, self._bids[host].proofs, strict=True)] for host in hosts
        }
        self.inputs |= verify(self.context, [each for own in proofs.values() for each in own]).inputs
        false = [
            (host, member) for host in hosts for member, _ in proofs[host] if member.number not in self.inputs
        ]
        for host, _ in false:
            true = [proof if member.number in self.inputs else b"" for member, proof in proofs[host]]
            self._bids[host] = replace(self._bids[host], proofs=true)
        return false

    def participants(self, members: Iterable[Member]) -> bytes:
        """Returns a bitmap of the cell's agents that these members answer for."""
        agents = np.zeros(self._fleet.agents, np.bool_)
        numbers = [agent for member in members for agent in member.agents]
        agents[np.searchsorted(self._fleet.agent_numbers, numbers)] = True
        return to_bitmap(agents)

    def expect(self, participants: bytes, one_by_one: bool = False) -> None:
        """Asks for the seals of a set that may yet change, so that they are here by the time its keys are."""
        if self._wanted != (participants, one_by_one):
            self._wanted = participants, one_by_one
            self._seals, self._first_ask, self._resend = None, self._asks + 1, Resend()
            self._ask_for_seals()

    def seals(self, participants: bytes, one_by_one: bool = False) -> Work[SealsOfASet]:
        """Returns the auditor's commitments to their seals, once a replica has all their proofs."""
        self.expect(participants, one_by_one)
        self._awaited_since = self._context.now()
        while self._seals is None:
            if self._context.now() >= self._resend.due_at:
                self._ask_for_seals()
            yield
        self._awaited_since = math.inf
        self._wanted = None  # a replica may have lost the proofs by the next time
        return self._seals

    def _ask_for_seals(self) -> None:
        assert self._wanted
        self._resend.sent(self._context.now())
        self._asks += 1
        self._unanswered_since = min(self._unanswered_since, self._context.now())
        self._context.send(self._replicas, m.AskSeals(*self._about, self._asks, *self._wanted))

    def hear(self, replica: Peer, seals: m.Seals) -> None:
        self._unanswered_since = math.inf
        if seals.lacking and seals.number > self._sent_again_after.get(replica, 0):
            if replica not in self._sent_again_after:  # only once, since it may never take them
                self._resend = Resend()
            self._sent_again_after[replica] = self._asks
            self._send([replica], sorted(self._bids.keys() & seals.lacking))
        elif not seals.lacking and seals.number >= self._first_ask:
            by_member = {member: Commitment.read(point) for member, point in seals.each.items()}
            self._seals = SealsOfASet(Commitment.read(seals.total), by_member)

    def _send(self, replicas: list[Peer], hosts: list[int]) -> None:
        batch, size = {}, 0
        for host in hosts:
            batch[host] = self._bids[host]
            size += sum(map(len, batch[host].proofs))
            if size >= _BATCH_BYTES or host == hosts[-1]:
                self._context.send(replicas, m.Proofs(*self._about, batch))
                batch, size = {}, 0
