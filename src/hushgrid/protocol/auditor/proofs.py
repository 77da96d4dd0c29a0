"""The auditor's own check of every proof, and the seals of the sets that have passed it.

It keeps the newest plan of each cell from each sender, in memory. A cell sends its proofs again to a replica
that has lost them. Once a set is in the log, its seals follow from the directory alone.
"""

import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from hushgrid.consensus.members import Members, generators_among, in_order, members_of, seal_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.market.price_grid import is_a_ladder
from hushgrid.market.units import Flags
from hushgrid.proof import Commitment, Member, Row, commit_sealed, verify_all
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)


class Secrets(NamedTuple):
    """What the auditor needs of one directory. They are the same at every replica."""

    seal_key: Callable[[int], bytes]
    """What it shares with a host."""
    exchange_key: Callable[[int], bytes]
    """A host's public key."""
    blur_key: bytes


@dataclass(frozen=True, eq=False)
class ProvedSet:
    """Some of a cell's agents. Each list has the homes' sum first, and then each generator."""

    participants: bytes
    members: list[Member]
    generators: list[int]
    inputs: list[Commitment]
    seals: list[Row]

    @cached_property
    def sum(self) -> m.CellSum:
        rounding_kw = sum(member.most_rounding_kw for member in self.members)
        seals = [commit_sealed(row).data for row in self.seals]
        return m.CellSum([each.data for each in self.inputs], seals, rounding_kw)


class CellProofs:
    """The proofs of one plan of a cell."""

    def __init__(self, announce: m.Announce, fleet: Fleet, secrets: Secrets, plan: int = 0) -> None:
        self.name = announce.digest, plan
        self._fleet = fleet
        self._secrets = secrets
        self._context = pass_context.of_a_plan(announce, fleet, plan)
        self._members: dict[int, Members] = {}
        """By host: those that have a true proof."""
        self._inputs: dict[int, Commitment] = {}
        self._homes_seal = Row.sum(self._context.probes, [])
        """It is added up as the proofs come, so that only the absent are left to do."""
        self._last: ProvedSet | None = None

    def take(self, bids: dict[int, m.Bid]) -> None:
        """Raises `Rejected` if any is false, and takes none."""
        members, proofs = {}, []
        for host in sorted(self._fleet.carrying.intersection(bids) - self._members.keys()):
            own = self._members_of(host, bids[host].down)
            true = [
                (member, proof) for member, proof in zip(own.all, bids[host].proofs, strict=False) if proof
            ]
            has_homes = bool(true) and true[0][0] is own.homes
            members[host] = Members(own.homes if has_homes else None, [each for each, _ in true[has_homes:]])
            proofs += true
        if (inputs := verify_all(self._context, proofs)) is None:
            raise Rejected("false_proof")
        self._members |= members
        self._inputs |= inputs
        self._homes_seal += self._seal_of_homes(members.items())

    def lacking(self, participants: bytes) -> list[int]:
        """Returns the hosts whose agents in this set are not just those of some of their proved members."""
        fleet, wanted = self._fleet, from_bitmap(participants, self._fleet.agents)
        numbers = [agent for _, own in self._among(wanted) for member in own.all for agent in member.agents]
        wanted[np.searchsorted(fleet.agent_numbers, numbers)] ^= True
        hosts: list[int] = np.unique(fleet.host[wanted]).tolist()
        return hosts

    def proved(self, participants: bytes) -> ProvedSet | None:
        if self._last and self._last.participants == participants:
            return self._last
        if self.lacking(participants):
            return None
        inside = dict(self._among(from_bitmap(participants, self._fleet.agents)))
        absent = [(host, own) for host, own in self._members.items() if not inside[host].homes]
        homes = [own.homes for own in inside.values() if own.homes]
        generators = self._generators_seals(inside.items())
        self._last = ProvedSet(
            participants,
            members=[member for own in inside.values() for member in own.all],
            generators=[*generators],
            inputs=[
                Commitment.sum([self._inputs[member.number] for member in homes]),
                *map(self._inputs.__getitem__, generators),
            ],
            seals=[self._homes_seal - self._seal_of_homes(absent), *generators.values()],
        )
        return self._last

    def seals_one_by_one(self) -> dict[int, bytes]:
        homes = ((host, own.homes) for host, own in self._members.items() if own.homes)
        return {member.number: commit_sealed(self._sure_seal(host, member)).data for host, member in homes}

    def seals_of(self, participants: Flags) -> list[Row]:
        """Returns the `seals` of a set that is in the log, whether or not this replica has its proofs."""
        fleet = self._fleet
        hosts = np.unique(fleet.host[participants]).tolist()
        inside = [(h, self._members_of(h, to_bitmap(~participants[fleet.agents_of(h)]))) for h in hosts]
        return [self._seal_of_homes(inside), *self._generators_seals(inside).values()]

    def _among(self, agents: Flags) -> Iterable[tuple[int, Members]]:
        """Yields each host with those of its members whose first agent is one of these."""
        numbers = {*self._fleet.agent_numbers[agents].tolist()}
        for host, own in self._members.items():
            homes = own.homes if own.homes and own.homes.number in numbers else None
            yield host, Members(homes, [each for each in own.generators if each.number in numbers])

    def _members_of(self, host: int, down: bytes) -> Members:
        return members_of(self._fleet, host, self._secrets.exchange_key(self._fleet.host_numbers[host]), down)

    def _seal(self, host: int, member: Member) -> Row:
        seal_key = self._secrets.seal_key(self._fleet.host_numbers[host])
        return seal_of(self._context, self._fleet, member, seal_key)

    def _sure_seal(self, host: int, member: Member) -> Row:
        """Draws it until two draws agree, since a member is blamed if its own seal does not fit its row."""
        while (seal := self._seal(host, member)) != self._seal(host, member):
            log.error("two draws of the same seal differ; test this machine's memory")
        return seal

    def _seal_of_homes(self, hosts: Iterable[tuple[int, Members]]) -> Row:
        return Row.sum(
            self._context.probes, [self._seal(host, own.homes) for host, own in hosts if own.homes]
        )

    def _generators_seals(self, hosts: Iterable[tuple[int, Members]]) -> dict[int, Row]:
        seals = {each.number: self._sure_seal(host, each) for host, own in hosts for each in own.generators}
        return dict(sorted(seals.items()))


class Proofs:
    def __init__(self, directory: Callable[[int], tuple[Fleet, Secrets] | None]) -> None:
        """`directory` gives the fleet and the secrets of a version."""
        self._directory = directory
        self._cells: dict[int, dict[Peer, CellProofs]] = {}

    def hear(self, sender: Peer, message: m.Proofs | m.AskSeals) -> m.Seals | None:
        proofs = self._of(sender, message)
        if isinstance(message, m.Proofs):
            proofs.take(message.bids)
            return None
        about = message.cell, message.plan, message.number
        if (proved := proofs.proved(message.participants)) is None:
            return m.Seals(*about, proofs.lacking(message.participants))
        total, *of_generators = proved.sum.seals
        each = proofs.seals_one_by_one() if message.one_by_one else {}
        return m.Seals(*about, [], total, each | dict(zip(proved.generators, of_generators, strict=True)))

    def proved(self, announce: m.Announce, cell: int, participants: bytes) -> ProvedSet | None:
        """The newest sender's proofs come first."""
        plans = (
            each for each in reversed(self._cells.get(cell, {}).values()) if each.name[0] == announce.digest
        )
        return next(filter(None, (each.proved(participants) for each in plans)), None)

    def inputs(self, announce: m.Announce, fleet: Fleet, participants: Flags) -> list[Commitment] | None:
        """Returns the commitments to a set's inputs, or None unless it has checked all their proofs."""
        cells = [self.proved(announce, cell, to_bitmap(own)) for cell, own in _by_cell(fleet, participants)]
        proved = [each for each in cells if each]
        if len(proved) < len(cells):
            return None
        homes, generators = in_order([each.inputs for each in proved], [each.generators for each in proved])
        return [Commitment.sum(homes), *generators]

    def seals(
        self, announce: m.Announce, fleet: Fleet, secrets: Secrets, participants: Flags
    ) -> list[tuple[Row, Commitment]]:
        """Returns the seals of a set that is in the log, each with its commitment."""
        by_cell, numbers = [], []
        for cell, own in _by_cell(fleet, participants):
            if proved := self.proved(announce, cell, to_bitmap(own)):
                by_cell.append([*zip(proved.seals, map(Commitment, proved.sum.seals), strict=True)])
            else:
                rows = CellProofs(announce, fleet.cell(cell), secrets).seals_of(own)
                by_cell.append([(row, commit_sealed(row)) for row in rows])
            numbers.append(generators_among(fleet.cell(cell), own))
        homes, generators = in_order(by_cell, numbers)
        total = Row.sum(len(announce.probes), [row for row, _ in homes])
        return [(total, Commitment.sum([point for _, point in homes])), *generators]

    def _of(self, sender: Peer, message: m.OfACell) -> CellProofs:
        announce, senders = message.announce, self._cells.get(message.cell, {})
        if sender not in senders or senders[sender].name != (announce.digest, message.plan):
            if (directory := self._directory(announce.version)) is None:
                raise Rejected("other_directory")
            fleet, secrets = directory
            if message.cell not in fleet.cells or not is_a_ladder(announce.ladder, fleet.limits):
                raise Rejected("impossible_announcement")
            senders.pop(sender, None)
            senders[sender] = CellProofs(announce, fleet.cell(message.cell), secrets, message.plan)
            self._cells[message.cell] = senders
        return senders[sender]


def work_ahead(fleet: Fleet, secrets: Secrets) -> Iterator[object]:
    """Works out each host's keys and members in turn, so that no pass waits for them."""
    for cell in map(fleet.cell, fleet.cells):
        for host in cell.carrying:
            number = cell.host_numbers[host]
            yield secrets.seal_key(number), members_of(cell, host, secrets.exchange_key(number))


def _by_cell(fleet: Fleet, participants: Flags) -> Sequence[tuple[int, Flags]]:
    """Returns each cell that has any of the participants, with its own."""
    cells = ((cell, participants[fleet.cell(cell).agent_numbers]) for cell in fleet.cells)
    return [(cell, own) for cell, own in cells if own.any()]
