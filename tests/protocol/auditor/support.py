"""An auditor's machine on a log in memory, with its jobs carried out by hand."""

import zlib
from collections import deque
from dataclasses import dataclass, field
from random import Random

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.members import members_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.market.price_grid import price_grid
from hushgrid.market.timetable import Timetable
from hushgrid.proof import Commitment, Row, verify_all
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.auditor.auditor import AuditorMachine
from hushgrid.protocol.auditor.jobs import AppendToLog, ReadRecords
from hushgrid.protocol.auditor.log import Begun, Countersigned, IntervalLog, Opened, SetFixed
from hushgrid.protocol.auditor.proofs import CellProofs
from hushgrid.protocol.ledger import Conflict, Unavailable
from hushgrid.protocol.opened import digest_of_inputs
from hushgrid.protocol.record import Record, pack_flags, parse_header
from hushgrid.protocol.signing import hello_statement, sign_as_host
from hushgrid.protocol.step import Done, Received
from hushgrid_testbed.attack.active.game import take_any_totals
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership, SharedAuditLog
from tests.records import with_lists
from tests.signed import committed, requested

LIMITS = -500.0, 3000.0
GRID = price_grid(LIMITS).tolist()
LADDER = GRID[1000:1030]
GENERATORS = 2
LEADER = Peer("coordinator", 0)
TIMETABLE = Timetable(period_s=300.0, first_gate_at=1000.0, deadline_s=240.0)
EMPTY_PROOF = m.ProofOfTotals(
    about=m.AskSealsShown(1, 0, m.Announce(0, 1, 0, 1, 0.0, LADDER), b"", (0, 0)), inputs=[b""], opening=b""
)
"""It will do only for a replica that takes any totals."""


def fleet_of(homes: int, version: int = 1, gone=(), min_share: float = 0.5) -> Fleet:
    """The generators come first."""
    agents = np.arange(GENERATORS + homes, dtype=np.int32)
    return Fleet(
        version=version,
        seed=b"seed",
        price_floor=LIMITS[0],
        price_cap=LIMITS[1],
        min_homes=10,
        hosts=4,
        host=agents % 4,
        generator=agents < GENERATORS,
        active=~np.isin(agents, gone),
        cohort=np.zeros_like(agents),
        min_share=min_share,
        rating_kw=np.full(len(agents), 100.0),
    )


@dataclass
class Clock:
    time: float = TIMETABLE.first_gate_at
    random: Random = field(default_factory=lambda: Random(0))

    def now(self) -> float:
        return self.time

    wall = now

    def entropy(self, size: int) -> bytes:
        return self.random.randbytes(size)


class Replica:
    """It is its machine's `Membership` too, so a test changes the directory by setting `fleet`."""

    signed = b"the directory"
    auditors = 2
    checks_totals = False

    def __init__(self, fleet: Fleet, timetable=TIMETABLE, twin: "Replica | None" = None, recall=None) -> None:
        self.fleet = fleet
        self.clock = twin.clock if twin else Clock()
        self.log = twin.log if twin else SharedAuditLog(self.clock.wall, created_at=0.0)
        self.machine = AuditorMachine(self.clock, self, FixedAuditorKeys(), timetable, recall=recall)
        if not self.checks_totals:
            take_any_totals(self.machine)
        self._timetable = timetable
        self.jobs = deque()
        self.sent = []

    def verify(self, *signed) -> bool:
        return FixedMembership(self.fleet, 0).verify(*signed)

    def verify_auditor(self, interval: int, data: bytes, signature: bytes) -> bool:
        return signature == FixedAuditorKeys().countersign(data)

    def verify_host(self, *signed) -> bool:
        return FixedMembership(self.fleet, 0).verify_host(*signed)

    def witnessed(self, hosts=None) -> m.Witnessed:
        """These hosts, or else all, sign that they hold just what the log does."""
        end = self.log.newest().end
        said = m.HelloSummary(end.next_interval, end.record and end.record.hash)
        statement = hello_statement(end.challenge, said)
        sampled = {
            host: replace(said, signed=sign_as_host(statement, FixedMembership(self.fleet, host)))
            for host in (self.fleet.sample if hosts is None else hosts)
        }
        return m.Witnessed(end.challenge, m.Witnesses(self.fleet.agent_count, sampled=sampled))

    def step(self, event):
        step = self.machine.step(event)
        self.jobs += step.save + step.do
        self.sent += [m.decode(m.encode(message)) for _, message in step.send]
        return step

    def receive(self, message, peer=LEADER):
        return self.step(Received(peer, m.decode(m.encode(message))))

    def do_a_job(self) -> None:
        job = self.jobs.popleft()
        try:
            match job:
                case AppendToLog(after, entries, end):
                    result = self.log.append(after, entries, end)
                case ReadRecords(first, limit):
                    result = {page.interval: page.committed for page in self.log.read(first, limit)}
                case _:
                    result = self.log.newest()
        except (Conflict, Unavailable) as error:
            self.step(Done(job, None, error))
        else:
            self.step(Done(job, result, None))

    def about_to_append(self, request) -> None:
        self.receive(request)
        while not isinstance(self.jobs[0], AppendToLog):
            self.do_a_job()

    def finish(self):
        """The last thing that it sends."""
        while self.jobs:
            self.do_a_job()
        return self.sent[-1]

    def ask(self, request):
        self.receive(request)
        return self.finish()

    def standing(self, interval: int = 0):
        return self.ask(m.AskStanding(1, interval))

    def announce(self, number: int = 1, probes=LADDER, interval: int = 0) -> m.Announce:
        return m.Announce(
            interval=interval,
            number=number,
            pass_id=100 + number,
            version=self.fleet.version,
            gate_closed_at=0.0,
            probes=probes,
            token=self.standing(interval).token,
        )

    def open(self, announce: m.Announce, participants, column: int = 0, exact: bool = True):
        return self.ask(self.opening(announce, participants, column, exact))

    def opening(self, announce: m.Announce, participants, column: int = 0, exact: bool = True):
        """Gives the replica the proofs of a set, and returns the request to open it."""
        proofs, inputs = proofs_of(self.fleet, announce, participants)
        self.receive(proofs)
        return replace(opening(announce, participants, column, exact), inputs=inputs)

    def open_generators(self, announce: m.Announce, participants, columns=(0, 1)):
        return self.ask(m.AskSealsShown(1, announce.interval, announce, pack_flags(participants), columns))

    def request_for(self, record: Record) -> m.AskCountersignature:
        """Takes a term, and returns the request for this record as the next. Any before it were stale."""
        term = self.ask(m.AskTerm(self.clock.random.getrandbits(32), 0, None))
        last = term.head and parse_header(term.head)
        if record.interval > (last.interval + 1 if last else 0):
            times = {"gate_closed_at": 0.0, "committed_at": 0.0}
            last = committed(Record(interval=record.interval - 1, status="stale", prev_hash=None, **times))
            self.ask(m.AskTerm(1, 0, term.number, last.header))
        gate_at = self._timetable.gate_at(record.interval) or 0.0
        record = replace(record, prev_hash=last.hash if last else None, gate_closed_at=gate_at)
        return m.AskCountersignature(
            1, record.interval, requested(record).body, term.number, EMPTY_PROOF, self.witnessed()
        )

    def countersign(self, record: Record):
        return self.ask(self.request_for(record))


def opening(announce: m.Announce, participants, column: int = 0, exact: bool = True) -> m.AskOpening:
    return m.AskOpening(1, announce.interval, announce, pack_flags(participants), column, exact)


def proofs_of(fleet: Fleet, announce: m.Announce, participants) -> tuple[m.Proofs, bytes]:
    """Returns the proofs of a set in which all bid zero, and the digest of their commitments."""
    proofs, points = proved_points(fleet, announce, participants)
    return proofs, digest_of_inputs(point.data for point in points)


def proved_points(fleet: Fleet, announce: m.Announce, participants) -> tuple[m.Proofs, list[Commitment]]:
    plan = zlib.crc32(participants.tobytes())  # a host has one bid in each
    context, bids, proofs = pass_context.of_a_plan(announce, fleet, plan), {}, []
    for host in sorted(fleet.carrying):
        membership, down = FixedMembership(fleet, host), to_bitmap(~participants[fleet.agents_of(host)])
        members = members_of(fleet, host, membership.exchange_key_of(host), down).all
        own = [
            prove_openly(context, each, membership.proof_secret, 0 * announce.ladder, b"") for each in members
        ]
        bids[host] = m.Bid(down, [each.proof for each in own])
        proofs += zip(members, bids[host].proofs, strict=True)
    inputs = sorted(verify_all(context, proofs).items())
    homes = Commitment.sum([point for number, point in inputs if not fleet.generator[number]])
    points = [homes, *(point for number, point in inputs if fleet.generator[number])]
    return m.Proofs(announce, 0, plan, bids), points


def seals_of(fleet: Fleet, announce: m.Announce, participants) -> Row:
    rows = CellProofs(announce, fleet, FixedAuditorKeys().secrets()).seals_of(to_bitmap(participants))
    return Row.sum(len(announce.probes), rows)


def without(participants, *agents: int):
    return participants & ~np.isin(np.arange(len(participants)), agents)


def record_of(fleet: Fleet, announce: m.Announce, participants, columns=(0, 1)) -> Record:
    low, high = (announce.probes[column] for column in columns)
    record = Record(
        interval=announce.interval,
        status="fresh",
        price=low,
        price_lo=low,
        price_hi=high,
        pass_id=announce.pass_id,
        homes=int((participants & fleet.homes).sum()),
        homes_enrolled=fleet.home_count,
        gate_closed_at=0.0,
        committed_at=0.0,
        prev_hash=None,
    )
    left_out = np.flatnonzero(fleet.active & ~participants)
    return with_lists(record, left_out, enrolled=np.flatnonzero(fleet.active))


def refused(reply) -> str | None:
    return reply.reason if isinstance(reply, m.AuditRefusal) else None


def log_of(interval: int, *sets, prices=(LADDER[0],), bracket=None, blurred=(), fleet=None) -> IntervalLog:
    """A pass for each set. The last opens `prices` exactly. It has a record if it has a `bracket`."""
    entries = [Begun(interval, b"token", 1e9 + 300 * interval)]
    for number, agents in enumerate(sets, 1):
        packed = pack_flags(agents), pack_flags(~agents)
        entries.append(SetFixed(interval, number, number, b"", *packed, int(agents.sum()), len(agents)))
        if fleet:
            announce = m.Announce(interval, number, number, fleet.version, 0.0, [0.0])
            entries[-1] = SetFixed.of(fleet, announce, agents)
        is_last = number == len(sets)
        entries += [Opened(interval, number, price, False) for price in (blurred if is_last else prices[:1])]
    entries += [Opened(interval, len(sets), price, True) for price in prices]
    if bracket:
        low, high = bracket
        times = {"gate_closed_at": 0.0, "committed_at": 0.0}
        record = Record(
            interval=interval, status="fresh", price=low, price_lo=low, price_hi=high, prev_hash=None, **times
        )
        entries.append(Countersigned(interval, record.body))
    return IntervalLog(tuple(entries))
