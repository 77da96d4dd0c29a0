"""The moves of an operator whose software does as it likes. Each returns once the fleet has answered.

Its concentrators are altered too, so each cell can be told what it likes. All numbers here are the whole
fleet's, and only messages and roles have a cell's own.
"""

import dataclasses
import itertools
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.members import generators_among, in_order
from hushgrid.consensus.plan import Role, make_plan
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.market.units import Flags
from hushgrid.proof import Commitment
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import AgentLists, division_for
from hushgrid.protocol.opened import digest_of_inputs
from hushgrid.protocol.record import Record, pack_flags
from hushgrid.protocol.signing import sign_record
from hushgrid_testbed.attack.active.game import AUDITORS, GATE_AT, OPERATOR, Game, cell_of_host
from hushgrid_testbed.simulator.stores import FixedMembership

_WAIT_S = 0.5


@dataclass(eq=False)
class Pass:
    """One plan of a pass, in every cell."""

    announce: m.Announce
    fleet: Fleet
    plan: int
    begins: dict[int, m.Begin]
    """By host. They can be altered until they are sent."""
    bids: dict[int, m.Bid] = field(default_factory=dict)

    @property
    def present(self) -> Flags:
        """The agents that are in a bid."""
        present = np.zeros(self.fleet.agents, np.bool_)
        for host, bid in self.bids.items():
            agents = self.fleet.agents_of(host)
            present[agents] = ~from_bitmap(bid.down, len(agents))
        return present

    def role(self, host: int) -> Role:
        return (self.begins[host].role if host in self.begins else None) or Role()

    def neighbours(self, host: int) -> list[int]:
        numbers, role = cell_of_host(self.fleet, host).host_numbers, self.role(host)
        return sorted({numbers[other] for other in (*role.out, *role.into)})

    def alter(self, host: int, **changes: object) -> None:
        if host in self.begins:
            self.begins[host] = replace(self.begins[host], **changes)

    def count_only(self, host: int, neighbours: Iterable[int]) -> None:
        """That host is to count only its edges with these, and to be in no tree. Nobody else is told."""
        kept, role = {cell_of_host(self.fleet, host).own_host[other] for other in neighbours}, self.role(host)
        self.alter(host, role=Role(sorted(kept.intersection(role.out)), sorted(kept.intersection(role.into))))


class Operator:
    def __init__(self, game: Game) -> None:
        self.game = game
        self.fleet = game.fleet
        """By the directory that it announces."""
        self.token = b""
        self.passes: list[Pass] = []
        self.handovers = 0
        """How often it has given each cell to another concentrator."""
        self._numbers = itertools.count(1)
        self._nonces = itertools.count(1)
        self._preparation = 0
        self._prepared_for: object = None
        self._heard: dict[int, m.Ready] = {}
        self.take_token()

    def flags(self, agents: Iterable[int]) -> Flags:
        return np.isin(np.arange(self.fleet.agents), list(agents))

    def hosts_of(self, agents: Flags) -> list[int]:
        return sorted(set(self.fleet.host[agents].tolist()))

    # With the hosts.

    def draft(self, probes: Sequence[float]) -> m.Announce:
        """Returns the next pass's announcement."""
        pass_id = self.game.draw.getrandbits(63)
        return m.Announce(0, next(self._numbers), pass_id, self.fleet.version, GATE_AT, [*probes], self.token)

    def keep_cells_on(self, old: Fleet, newest: Fleet) -> None:
        """It names the newest directory to all, and runs the cells by their old ones."""
        self.fleet = dataclasses.replace(old, version=newest.version)

    def plan(self, announce: m.Announce, absent: Flags | None = None, backups: bool = False) -> Pass:
        """Returns an honest plan, but for the `absent`. It keeps the last seeds if it can."""
        fleet = self.fleet
        playing = fleet.active if absent is None else fleet.active & ~absent
        hosts = self.hosts_of(playing)
        stepped_over = sorted(fleet.carrying - {*hosts}) if backups else []
        if self._prepared_for != (fleet, stepped_over, self.handovers):
            self.prepare(stepped_over)
        self.passes.append(played := Pass(announce, fleet, next(self._nonces), {}))
        for cell in map(fleet.cell, fleet.cells):
            numbers, edges = cell.host_numbers, host_edges(cell, _own(cell, stepped_over))
            present = np.isin(numbers, [*self._heard.keys() & hosts])
            ends = zip(edges.src.tolist(), edges.dst.tolist(), strict=True)
            agreed = np.array(
                [present[dst] and src in self._heard[numbers[dst]].heard for src, dst in ends], bool
            )
            homes = np.bincount(cell.host[cell.homes & playing[cell.agent_numbers]], minlength=cell.hosts)
            roles = make_plan(edges.take(agreed), present, homes, present, cover_in(cell)).roles
            for host in np.flatnonzero(present).tolist():
                without, role = to_bitmap(~playing[fleet.agents_of(numbers[host])]), roles.get(host)
                played.begins[numbers[host]] = m.Begin(
                    played.plan, announce, self._heard[numbers[host]].exchange, role, without, _WAIT_S
                )
        return played

    def prepare(self, stepped_over: list[int], renew: bool = False) -> None:
        """Has the last seeds renewed, or new ones sent. Hosts that lack some say so when asked again."""
        last, self._preparation, self._heard = self._preparation, next(self._nonces), {}
        self._prepared_for = self.fleet, stepped_over, self.handovers
        cells = {
            host: cell_of_host(self.fleet, host) for host in sorted(self.fleet.carrying - {*stepped_over})
        }
        for _ in range(2):
            self.tell(
                {
                    host: m.Prepare(
                        self._preparation, cell.version, _own(cell, stepped_over), 0.0, [], last * renew
                    )
                    for host, cell in cells.items()
                    if host not in self._heard
                }
            )

    def begin(self, played: Pass, hosts: Iterable[int] | None = None) -> Pass:
        """It gets their bids, and the roots' branches."""
        self.tell({host: played.begins[host] for host in (played.begins if hosts is None else hosts)})
        for _ in range(2):
            self.game.wait(_WAIT_S)
        self.tell({})
        return played

    def play(self, probes: Sequence[float], absent: Flags | None = None, backups: bool = False) -> Pass:
        return self.begin(self.plan(self.draft(probes), absent, backups))

    def ask_for_rows(self, played: Pass, hosts: Iterable[int]) -> None:
        """It asks for their evidence too."""
        self.tell(dict.fromkeys(hosts, m.Ask(played.plan, 0, row=True, evidence=True, last_call=True)))

    def ask_for_edges(
        self, played: Pass, others: Mapping[int, Iterable[int]], what: Literal["keys", "seeds"] = "keys"
    ) -> None:
        """Tells each host that those neighbours are absent, or that they claim other masks."""
        lists = {host: _own(cell_of_host(played.fleet, host), each) for host, each in others.items()}
        self.tell({host: replace(m.Ask(played.plan, 0), **{what: each}) for host, each in lists.items()})

    def unmask(self, played: Pass, agents: Flags, what: Literal["keys", "seeds"] = "keys") -> None:
        """Takes their hosts' rows, and then their masks from their neighbours."""
        hosts = self.hosts_of(agents)
        self.ask_for_rows(played, hosts)
        self.ask_for_edges(
            played, {other: hosts for host in hosts for other in played.neighbours(host)}, what
        )

    def gossip(self, played: Pass, hosts: Iterable[int]) -> None:
        """Has each play one round in which it hears nobody. Its estimate is then its own row."""
        number = next(self._nonces)
        self.tell({h: m.Gossip(played.plan, number, (0, 1), 2, 1, 1, played.role(h).out, []) for h in hosts})

    def tell(self, messages: Mapping[int, m.Message]) -> None:
        game, passes = self.game, {played.plan: played for played in self.passes}
        for host, message in messages.items():
            cell = game.fleet.cell_of(host)
            runner = Peer("concentrator", cell + self.handovers) if cell else OPERATOR
            game.send(runner, Peer("host", host), message)
        game.settle()
        for entry in game.inbox:
            match entry.message:
                case m.Ready(preparation) as ready if preparation == self._preparation:
                    self._heard[entry.peer.number] = ready
                case m.HandIn(plan, _, m.Bid() as bid):
                    passes[plan].bids.setdefault(entry.peer.number, bid)
        game.inbox.clear()

    # With the auditor.

    def petition(self, *requests: m.AuditRequest) -> list[m.Message]:
        """Two requests go to two replicas at once."""
        self.tell({})
        for replica, request in zip(self.game.draw.sample(AUDITORS, 2), requests, strict=False):
            self.game.send(OPERATOR, replica, replace(request, nonce=next(self._nonces)))
        self.game.settle()
        return [entry.message for entry in self.game.inbox if entry.peer.role == "auditor"]

    def take_token(self) -> None:
        match self.petition(m.AskStanding(0, 0)):
            case [m.AuditStanding(token=token)]:
                self.token = token

    def send_proofs(self, played: Pass) -> None:
        """A replica keeps one plan from each concentrator, so each pass is sent by one of its own."""
        for cell in map(played.fleet.cell, played.fleet.cells):
            bids = {cell.own_host[host]: bid for host, bid in played.bids.items() if host in cell.own_host}
            true = {
                h: bid
                for h, bid in bids.items()
                if played.begins[cell.host_numbers[h]].announce == played.announce
            }
            self._to_the_replicas(m.Proofs(played.announce, cell.cell_number, played.plan, true))

    def ask_for_commitments(self, played: Pass, agents: Flags) -> None:
        """Asks for one to the seals of any set, and one to each seal. No rule limits these."""
        self.send_proofs(played)
        for cell, own in _by_cell(played.fleet, agents).items():
            self._to_the_replicas(m.AskSeals(played.announce, cell, played.plan, 0, to_bitmap(own), True))

    def opening(self, played: Pass, agents: Flags, exact: bool = True) -> m.AskOpening:
        """Returns the request for the first column, once the replicas have the proofs that it needs."""
        self.send_proofs(played)
        sets = _by_cell(played.fleet, agents)
        inputs: list[bytes] = []
        bitmaps = {cell: to_bitmap(own) for cell, own in sets.items()}
        match self.petition(m.AskCellSums(0, 0, played.announce, bitmaps)):
            case [m.CellSums(_, sums)] if sums.keys() == sets.keys():
                generators = [generators_among(played.fleet.cell(cell), own) for cell, own in sets.items()]
                homes, inputs = in_order([sums[cell].inputs for cell in sets], generators)
                inputs.insert(0, Commitment.sum(map(Commitment, homes)).data)
        return m.AskOpening(0, 0, played.announce, pack_flags(agents), 0, exact, digest_of_inputs(inputs))

    def open(
        self, played: Pass, agents: Flags | None = None, columns: Iterable[int] = (0, 1), exact: bool = True
    ) -> None:
        request = self.opening(played, played.present if agents is None else agents, exact)
        for column in columns:
            self.petition(replace(request, column=column))

    def blur(self, played: Pass, agents: Flags | None = None, columns: Iterable[int] = (0, 1)) -> None:
        self.open(played, agents, columns, exact=False)

    def look(self, played: Pass, agents: Flags, stands_for: int | None = None) -> None:
        """Has both columns opened as a look. By default its homes stand for the fleet."""
        self.send_proofs(played)
        weight = stands_for or played.fleet.home_count
        self.petition(m.AskLook(0, 0, played.announce, pack_flags(agents), {}, weight, [0, 1]))

    def ask_for_seals(self, played: Pass, agents: Flags, columns: tuple[int, int]) -> None:
        """Asks for each generator's, and for the homes' sum."""
        self.petition(m.AskSealsShown(0, 0, played.announce, pack_flags(agents), columns))

    def record(self, played: Pass, participants: Flags) -> Record:
        """Its price is at the ladder's first probe, whatever the totals."""
        enrolled, price = self.fleet.active, played.announce.probes[0]
        lists = AgentLists.of(division_for(self.fleet), enrolled, enrolled & ~participants, None)
        return Record(
            interval=0,
            status="fresh",
            price=price,
            price_lo=price,
            price_hi=price,
            fill=0.0,
            homes=int((participants & self.fleet.homes).sum()),
            homes_enrolled=self.fleet.home_count,
            pass_id=played.announce.pass_id,
            gate_closed_at=GATE_AT,
            committed_at=self.game.wall(),
            prev_hash=None,
        ).with_lists(lists)

    def have_countersigned(self, played: Pass, record: Record) -> None:
        signed = sign_record(record, OPERATOR.number, FixedMembership(self.fleet, OPERATOR.number))
        for replica in AUDITORS:  # one that has just booted ends the other's term
            self.tell({})
            self.game.send(OPERATOR, replica, m.AskTerm(next(self._nonces), 0, None))
            self.game.settle()
        terms = [entry.message.number for entry in self.game.inbox if isinstance(entry.message, m.Term)]
        proof = m.ProofOfTotals(m.AskSealsShown(0, 0, played.announce, b"", (0, 0)), [b""], b"")
        self.petition(m.AskCountersignature(0, 0, signed.body, max(terms, default=0), proof))

    def _to_the_replicas(self, message: m.Proofs | m.AskSeals) -> None:
        for replica in AUDITORS:
            self.game.send(Peer("concentrator", message.announce.number), replica, message)
        self.game.settle()


def _own(cell: Fleet, hosts: Iterable[int]) -> list[int]:
    """Returns those that are in the cell, by its own numbers."""
    return [cell.own_host[host] for host in hosts if host in cell.own_host]


def _by_cell(fleet: Fleet, agents: Flags) -> dict[int, Flags]:
    cells = {cell: agents[fleet.cell(cell).agent_numbers] for cell in fleet.cells}
    return {cell: own for cell, own in cells.items() if own.any()}
