"""The auditor's own check of every proof, and the seals of the sets that have passed it.

It keeps the newest plan of each cell from each sender, in memory. A cell sends its proofs again to a replica
that has lost them. Once a set is in the log, its seals follow from that entry and the directory.
"""

import logging
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, Protocol, Self
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from hushgrid.consensus.members import Members, generators_among, in_order, members_of, salted_part, seal_of
from hushgrid.consensus.salts import traits_in
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.market.price_grid import is_a_ladder
from hushgrid.market.units import Flags
from hushgrid.proof import Commitment, Member, Row, commit_sealed, verify_all
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.auditor.census import UNSAID, Said
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

OnHost = tuple[int, Member]
Seals = list[tuple[Row, Commitment]]
"""The homes' sum first, and then each generator's."""


class Secrets(NamedTuple):
    """What the auditor needs of one directory. They are the same at every replica."""

    seal_key: Callable[[int], bytes]
    """What it shares with a host."""
    exchange_key: Callable[[int], bytes]
    """A host's public key."""
    blur_key: bytes


class HostKeys(NamedTuple):
    members: Members
    """With all its agents."""
    seal_key: bytes

    @classmethod
    def of(cls, cell: Fleet, secrets: Secrets, host: int) -> Self:
        number = cell.host_numbers[host]
        return cls(members_of(cell, host, secrets.exchange_key(number)), secrets.seal_key(number))


class ProvedSet(msgspec.Struct, frozen=True, array_like=True):
    """Some of a cell's agents."""

    participants: bytes
    generators: list[int]
    seals: list[bytes]
    """The rows, without `salts`: the homes' sum first, and then each generator's."""
    sum: m.CellSum
    salts: bytes
    """As in `SetFixed`."""
    said: bytes
    """As `Said`, by the cell's agents."""


class Given(NamedTuple):
    """What the members of a set have given the auditor, with their proofs."""

    inputs: list[Commitment]
    salts: bytes
    said: Said


class CellProofs:
    """The proofs of one plan of a cell. All work by home is done as a batch comes, so a set costs little."""

    def __init__(
        self,
        announce: m.Announce,
        fleet: Fleet,
        secrets: Secrets,
        plan: int = 0,
        known: dict[int, HostKeys] | None = None,
    ) -> None:
        """`known` is by host. It is filled in as need be, and serves every plan under this directory."""
        self.name = announce.digest, plan
        self._fleet = fleet
        self._secrets = secrets
        self._known = {} if known is None else known
        self._context = pass_context.of_a_plan(announce, fleet, plan)
        self._heard: set[int] = set()
        self._homes: list[OnHost] = []
        self._generators: list[OnHost] = []
        """Both have the members with a true proof."""
        self._inputs: dict[int, Commitment] = {}
        self._homes_seal = Row.sum(self._context.probes, [])
        self._own_seals: dict[int, tuple[Row, Commitment]] = {}
        """By generator. On a long ladder their commitments take longer than all the rest of a set."""
        self._one_by_one: dict[int, bytes] = {}
        """By the number of a member that has homes: the commitment to its seal, once a liar is sought."""
        self._salts: dict[int, bytes] = {}
        """By the number of a member that has homes."""
        self._salted = Row.sum(self._context.probes, [])
        self._said: Said = np.full(fleet.agents, UNSAID, np.int16)
        self._last: ProvedSet | None = None

    def take(self, bids: dict[int, m.Bid]) -> None:
        """Raises `Rejected` if any is false, and takes none."""
        hosts = sorted(self._fleet.carrying.intersection(bids) - self._heard)
        homes: list[OnHost] = []
        generators: list[OnHost] = []
        proofs = []
        for host in hosts:
            own = self._members_of(host, bids[host].down)
            for member, proof in zip(own.all, bids[host].proofs):  # noqa: B905
                if proof:
                    proofs.append((member, proof))
                    (homes if member is own.homes else generators).append((host, member))
        if (inputs := verify_all(self._context, proofs)) is None:
            raise Rejected("false_proof")
        self._heard.update(hosts)
        self._homes += homes
        self._generators += generators
        self._inputs |= inputs
        self._homes_seal += self._seal_of_homes(homes)
        for number, seal in self._generators_seals(generators).items():
            self._own_seals[number] = seal, commit_sealed(seal)
        self._salts |= {member.number: bids[host].salt for host, member in homes if bids[host].salt}
        self._salted += self._salted_part_of(homes)
        self._note_traits({host: bids[host].salt for host, _ in homes})

    def lacking(self, participants: bytes) -> list[int]:
        """Returns the hosts whose agents in this set are not just those of some of their proved members."""
        fleet, wanted, proved = self._fleet, self._numbers_in(participants), self._homes + self._generators
        wanted ^= {agent for _, member in proved if member.number in wanted for agent in member.agents}
        hosts: list[int] = np.unique(fleet.host[np.searchsorted(fleet.agent_numbers, [*wanted])]).tolist()
        return hosts

    def proved(self, participants: bytes) -> ProvedSet | None:
        if self._last and self._last.participants == participants:
            return self._last
        if self.lacking(participants):
            return None
        wanted = self._numbers_in(participants)
        homes = [member for _, member in self._homes if member.number in wanted]
        absent = [each for each in self._homes if each[1].number not in wanted]
        generators = [each for each in self._generators if each[1].number in wanted]
        own_seals = {number: self._own_seals[number] for number in sorted(wanted & self._own_seals.keys())}
        of_homes = self._homes_seal - self._seal_of_homes(absent)
        inputs = [Commitment.sum([self._inputs[member.number] for member in homes])]
        inputs += [self._inputs[number] for number in own_seals]
        rounding_kw = _most_rounding_kw(homes + [member for _, member in generators])
        salted = self._salted - self._salted_part_of(absent)
        seals = [(of_homes, commit_sealed(of_homes + salted)), *own_seals.values()]
        self._last = ProvedSet(
            participants=participants,
            generators=[*own_seals],
            seals=[row.data for row, _ in seals],
            sum=m.CellSum([each.data for each in inputs], [point.data for _, point in seals], rounding_kw),
            salts=salted.data if self._salts else b"",
            said=self._said.astype("<i2").tobytes(),
        )
        return self._last

    def seals_one_by_one(self) -> dict[int, bytes]:
        """Each is worked out once. A cell's take longer than it waits before it asks again."""
        for host, member in self._homes[len(self._one_by_one) :]:
            self._one_by_one[member.number] = commit_sealed(self._sure_seal(host, member)).data
        return self._one_by_one

    def seals_of(self, bitmap: bytes) -> list[Row]:
        """Returns the `seals` of a set that is in the log, whether or not this replica has its proofs."""
        fleet, participants = self._fleet, from_bitmap(bitmap, self._fleet.agents)
        down = dict.fromkeys(fleet.host[participants].tolist(), b"")
        for host in down.keys() & fleet.host[fleet.active & ~participants].tolist():
            down[host] = to_bitmap(~participants[fleet.agents_of(host)])
        inside = [(host, self._members_of(host, down[host])) for host in down]
        generators = self._generators_seals([(host, each) for host, own in inside for each in own.generators])
        return [
            self._seal_of_homes([(host, own.homes) for host, own in inside if own.homes]),
            *generators.values(),
        ]

    def _numbers_in(self, participants: bytes) -> set[int]:
        return {*self._fleet.agent_numbers[from_bitmap(participants, self._fleet.agents)].tolist()}

    def _keys_of(self, host: int) -> HostKeys:
        if host not in self._known:
            self._known[host] = HostKeys.of(self._fleet, self._secrets, host)
        return self._known[host]

    def _members_of(self, host: int, down: bytes) -> Members:
        if not down:
            return self._keys_of(host).members
        return members_of(self._fleet, host, self._secrets.exchange_key(self._fleet.host_numbers[host]), down)

    def _seal(self, host: int, member: Member) -> Row:
        return seal_of(self._context, self._fleet, member, self._keys_of(host).seal_key)

    def _salted_part_of(self, members: list[OnHost]) -> Row:
        parts = [
            salted_part(self._context, self._fleet, member, self._keys_of(host).seal_key, salt)
            for host, member in members
            if (salt := self._salts.get(member.number))
        ]
        return Row.sum(self._context.probes, parts)

    def _note_traits(self, salts: dict[int, bytes]) -> None:
        """Homes that share a host have none, or that host could stop the market by dying."""
        fleet = self._fleet
        alone = [host for host in salts if fleet.host_sizes.item(host) == 1]
        said = (traits_in(self._context, salts[host], self._keys_of(host).seal_key) for host in alone)
        agents = fleet.by_host[fleet.host_sizes.cumsum()[alone] - 1]
        self._said[agents] = [UNSAID if traits is None else traits for traits in said]

    def _sure_seal(self, host: int, member: Member) -> Row:
        """Draws it until two draws agree, since a member is blamed if its own seal does not fit its row."""

        def draw() -> Row:
            return self._seal(host, member) + self._salted_part_of([(host, member)])

        while (seal := draw()) != draw():
            log.error("two draws of the same seal differ; test this machine's memory")
        return seal

    def _seal_of_homes(self, homes: list[OnHost]) -> Row:
        return Row.sum(self._context.probes, [self._seal(host, member) for host, member in homes])

    def _generators_seals(self, generators: list[OnHost]) -> dict[int, Row]:
        seals = {member.number: self._sure_seal(host, member) for host, member in generators}
        return dict(sorted(seals.items()))


class ProvedAtAWorker(NamedTuple):
    """It stands for `CellProofs` that a worker holds, as far as their last set."""

    name: tuple[bytes, int]
    last: ProvedSet

    def proved(self, participants: bytes) -> ProvedSet | None:
        return self.last if self.last.participants == participants else None


class SetOfACell(NamedTuple):
    pass_digest: bytes
    cell: int
    participants: bytes


class Workers(Protocol):
    """Other processes of this replica. What they find comes to `note_proved` and `note_seals`."""

    def usually_have(self, cell: int) -> bool: ...

    def ask_for_seals(self, announce: m.Announce, of: SetOfACell) -> bool:
        """Returns whether one of them will add them up."""

    def check_receipts(self, leader: Peer, request: m.CheckReceipts) -> bool:
        """Returns whether one of them will. Its answer then goes to the leader."""


class SealsAreComing(Exception):
    """Workers have been asked for seals that the answer needs."""


class Proofs:
    def __init__(
        self, cell_in: Callable[[int, int], tuple[Fleet, Secrets] | None], workers: Workers | None = None
    ) -> None:
        """`cell_in` takes a version of the whole directory and a cell's number."""
        self._cell_in = cell_in
        self._known: WeakKeyDictionary[Fleet, dict[int, HostKeys]] = WeakKeyDictionary()
        self._workers = workers
        self._cells: dict[int, dict[Peer, CellProofs | ProvedAtAWorker]] = {}
        self._added_up: dict[int, tuple[SetOfACell, Seals]] = {}
        """By cell: the last that a worker has added up without proofs."""
        self._chosen: dict[int, tuple[bytes, int]] = {}
        """By cell: the name of the plan whose total the leader has."""

    def choose(self, announce: m.Announce, plans: dict[int, int]) -> None:
        """A deposed concentrator or a late message may bring another plan's proofs, which fit no total."""
        self._chosen |= {cell: (announce.digest, plans[cell]) for cell in plans.keys() & self._cells.keys()}

    def hear(self, sender: Peer, message: m.Proofs | m.AskSeals) -> m.Seals | None:
        proofs = self.of(sender, message)
        if isinstance(message, m.Proofs):
            proofs.take(message.bids)
            return None
        about = message.cell, message.plan, message.number
        if (proved := proofs.proved(message.participants)) is None:
            return m.Seals(*about, proofs.lacking(message.participants))
        total, *of_generators = proved.sum.seals
        each = proofs.seals_one_by_one() if message.one_by_one else {}
        return m.Seals(*about, [], total, each | dict(zip(proved.generators, of_generators, strict=True)))

    def note_proved(self, sender: Peer, asked: m.AskSeals, proved: ProvedSet) -> None:
        self._keep(sender, asked.cell, ProvedAtAWorker((asked.announce.digest, asked.plan), proved))

    def note_seals(self, of: SetOfACell, rows: list[bytes], commitments: list[bytes]) -> None:
        self._added_up[of.cell] = of, _seals_from(rows, commitments)

    def proved(self, announce: m.Announce, cell: int, participants: bytes) -> ProvedSet | None:
        """Unless the leader has chosen a plan, the newest sender's proofs come first."""
        plans = [
            each for each in reversed(self._cells.get(cell, {}).values()) if each.name[0] == announce.digest
        ]
        if (chosen := self._chosen.get(cell)) and chosen[0] == announce.digest:
            plans = [each for each in plans if each.name == chosen]
        return next(filter(None, (each.proved(participants) for each in plans)), None)

    def given(self, announce: m.Announce, fleet: Fleet, participants: Flags) -> Given | None:
        """Returns None unless it has checked all the proofs of that set."""
        proved, said = [], np.full(fleet.agents, UNSAID, np.int16)
        for cell, own in _by_cell(fleet, participants):
            if (of_the_cell := self.proved(announce, cell, to_bitmap(own))) is None:
                return None
            proved.append(of_the_cell)
            said[fleet.cell(cell).agent_numbers] = np.frombuffer(of_the_cell.said, "<i2")
        inputs = [[*map(Commitment, each.sum.inputs)] for each in proved]
        homes, generators = in_order(inputs, [each.generators for each in proved])
        salted = [Row(each.salts) for each in proved if each.salts]
        salts = Row.sum(len(announce.probes), salted).data if salted else b""
        return Given([Commitment.sum(homes), *generators], salts, said)

    def seals(self, announce: m.Announce, fleet: Fleet, participants: Flags, salts: bytes) -> Seals:
        """Returns those of a set that is in the log with these `salts`, or raises `SealsAreComing`."""
        cells = _by_cell(fleet, participants)
        at_hand = [
            self._seals_of(announce, SetOfACell(announce.digest, cell, to_bitmap(own))) for cell, own in cells
        ]
        if len(by_cell := [*filter(None, at_hand)]) < len(cells):
            raise SealsAreComing
        homes, generators = in_order(
            by_cell, [generators_among(fleet.cell(cell), own) for cell, own in cells]
        )
        total = Row.sum(len(announce.probes), [row for row, _ in homes])
        total = total + Row(salts) if salts else total
        return [(total, commit_sealed(total)), *generators]

    def add_up(self, announce: m.Announce, of: SetOfACell) -> Seals:
        """Returns the seals of one cell's part of a set that is in the log. It needs no proofs."""
        rows = self._new(announce, of.cell, plan=0).seals_of(of.participants)
        return [(row, commit_sealed(row)) for row in rows]

    def work_ahead(self, cell: Fleet, secrets: Secrets) -> Iterator[object]:
        """Works out what is not known of each host in turn, so that no pass waits for it."""
        known = self._known.setdefault(cell, {})
        for host in cell.carrying if len(known) < len(cell.carrying) else ():
            if host not in known:
                known[host] = keys = HostKeys.of(cell, secrets, host)
                yield [member.entry for member in keys.members.all]

    def of(self, sender: Peer, message: m.OfACell) -> CellProofs:
        """Returns the proofs of the message's plan, which takes the place of any other from that sender."""
        proofs = self._cells.get(message.cell, {}).get(sender)
        if not isinstance(proofs, CellProofs) or proofs.name != (message.announce.digest, message.plan):
            proofs = self._new(message.announce, message.cell, message.plan)
            self._keep(sender, message.cell, proofs)
        return proofs

    def _new(self, announce: m.Announce, number: int, plan: int) -> CellProofs:
        if (held := self._cell_in(announce.version, number)) is None:
            raise Rejected("other_directory")
        cell, secrets = held
        if not is_a_ladder(announce.ladder, cell.limits):
            raise Rejected("impossible_announcement")
        return CellProofs(announce, cell, secrets, plan, self._known.setdefault(cell, {}))

    def _keep(self, sender: Peer, cell: int, proofs: CellProofs | ProvedAtAWorker) -> None:
        senders = self._cells.setdefault(cell, {})
        senders.pop(sender, None)
        senders[sender] = proofs

    def _seals_of(self, announce: m.Announce, of: SetOfACell) -> Seals | None:
        if proved := self.proved(announce, of.cell, of.participants):
            return _seals_from(proved.seals, proved.sum.seals)
        if of.cell in self._added_up and self._added_up[of.cell][0] == of:
            return self._added_up[of.cell][1]
        return (
            None if self._workers and self._workers.ask_for_seals(announce, of) else self.add_up(announce, of)
        )


def _seals_from(rows: list[bytes], commitments: list[bytes]) -> Seals:
    return [*zip(map(Row, rows), map(Commitment, commitments), strict=True)]


def _most_rounding_kw(members: list[Member]) -> float:
    """It depends only on a member's rating, and few ratings differ."""
    one_of = {member.rating_kw: member for member in members}
    counts = Counter([member.rating_kw for member in members])
    return sum(count * one_of[rating_kw].most_rounding_kw for rating_kw, count in counts.items())


def _by_cell(fleet: Fleet, participants: Flags) -> Sequence[tuple[int, Flags]]:
    """Returns each cell that has any of the participants, with its own."""
    cells = ((cell, participants[fleet.cell(cell).agent_numbers]) for cell in fleet.cells)
    return [(cell, own) for cell, own in cells if own.any()]
