"""The auditor's state machine. It takes requests one at a time: read the log, apply `rules`, append, answer.

It remembers nothing that matters. Replicas share the log and have no leader: an append succeeds only if
nobody has written since the read, and otherwise the request is taken again.
"""

import logging
import math
from collections import deque
from random import Random
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from hushgrid.consensus.seals import FleetSeals
from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.jobs import AppendToLog, ReadLog
from hushgrid.protocol.auditor.log import Countersigned, Entry, IntervalLog, Newest
from hushgrid.protocol.ledger import Conflict
from hushgrid.protocol.record import BadRecord, Record, parse_record, unpack_flags
from hushgrid.protocol.step import Context, Done, Event, Received, Senses, Step, Tick
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_MOST_WAITING = 64
"""From each coordinator, so that one can't shut out another."""


class AuditorKeys(Protocol):
    """The same at every replica."""

    def seal_key(self, host: int) -> bytes:
        """What it shares with that host."""

    def countersign(self, data: bytes) -> bytes: ...


class _Request(NamedTuple):
    peer: Peer
    message: m.AuditRequest


class _SealedSet(NamedTuple):
    name: tuple[bytes, bytes]
    """The announcement's digest, and the packed participants."""
    seals: FleetSeals
    canary_total: int


class _Unpredictable(Random):
    """Draws from the machine's own entropy, as `random.SystemRandom` does from the system's."""

    def __init__(self, context: Context) -> None:
        super().__init__(0)
        self._entropy = context.entropy

    def getrandbits(self, k: int, /) -> int:
        return int.from_bytes(self._entropy(k // 8 + 1)) % (1 << k)


class AuditorMachine:
    def __init__(
        self, senses: Senses, membership: Membership, keys: AuditorKeys, timetable: Timetable
    ) -> None:
        self._context = Context(senses)
        self._membership = membership
        self._keys = keys
        self._timetable = timetable
        self._draw = _Unpredictable(self._context)
        self._waiting: deque[_Request] = deque()
        """The first is being dealt with."""
        self._set: _SealedSet | None = None
        """The last that was asked about."""

    def step(self, event: Event) -> Step:
        match event:
            case Received(Peer("coordinator") as peer, message) if isinstance(message, m.AuditRequest):
                self._receive(_Request(peer, message))
            case Received(_, m.NewDirectory()):
                pass  # the membership has it already
            case Received():
                self._context.step.rejected = Rejected("unexpected_message")
            case Done(_, _, Conflict()):
                self._context.do(ReadLog())
            case Done(_, _, BaseException() as error):
                log.warning("the log is unavailable: %s", error)
                self._finish(m.AuditRefusal(self._waiting[0].message.nonce, "log_unavailable"))
            case Done(ReadLog(), newest):
                self._decide(newest)
            case Done(AppendToLog(after, entries)):
                # Again, since the directory may have changed meanwhile. It is now a repeated request.
                self._decide(Newest(after.created_at, _extended(after.log, entries)))
            case Tick():
                self._context.step.wake_in_s = math.inf
        return self._context.end_step()

    def _receive(self, request: _Request) -> None:
        if sum(each.peer == request.peer for each in self._waiting) >= _MOST_WAITING:
            self._context.step.rejected = Rejected("too_many_requests")
        elif request not in self._waiting:
            self._waiting.append(request)
            if len(self._waiting) == 1:
                self._context.do(ReadLog())

    def _decide(self, newest: Newest) -> None:
        peer, request = self._waiting[0]
        try:
            entries = self._entries_for(request, newest)
        except rules.Refused as refusal:
            if refusal.reason == "other_directory":
                self._context.send([peer], m.NewDirectory(self._membership.signed))
            return self._finish(m.AuditRefusal(request.nonce, refusal.reason))
        if entries:
            self._context.save(AppendToLog(newest, entries))
        else:
            assert newest.log
            self._answer(newest.log)

    def _entries_for(self, request: m.AuditRequest, newest: Newest) -> list[Entry]:
        now = self._context.wall()
        rules.check_time(request.interval, newest, self._timetable, now)
        match request:
            case m.AskStanding():
                return rules.begin(request.interval, newest, now, self._draw)
            case m.AskCanarySeals():  # they hide nothing, so they are not counted
                rules.check_token(newest.log, self._announcement(request, newest.log))
                self._participants(request)
                return []
            case m.AskOpening():
                audit = rules.check_token(newest.log, self._announcement(request, newest.log))
                if request.column >= len(request.announce.probes):
                    raise rules.Refused("malformed")
                fleet, participants = self._membership.fleet, self._participants(request)
                return rules.open_column(
                    audit, fleet, request.announce, participants, request.column, self._draw
                )
            case m.AskCountersignature():
                return self._countersign(newest.log, _parsed(request))

    def _countersign(self, audit: IntervalLog | None, record: Record) -> list[Entry]:
        """Whoever asks once there is a countersigned record is given that one."""
        if audit is None or audit.interval != record.interval:
            raise rules.Refused("log_lost")
        if audit.record is not None:
            return []
        rules.check_record(audit, record)
        signed = replace(record, countersignature=self._keys.countersign(record.countersigned_part).hex())
        return [Countersigned(record.interval, signed.body)]

    def _answer(self, audit: IntervalLog) -> None:
        """The log shows that the request is granted."""
        request = self._waiting[0].message
        match request:
            case m.AskStanding():
                self._finish(_standing(request.nonce, audit))
            case m.AskCanarySeals():
                seals, canary = self._seals_of(request)
                each = seals.one_by_one(len(request.announce.probes)).tobytes() if request.one_by_one else b""
                self._finish(m.CanarySeals(request.nonce, canary, each))
            case m.AskOpening():
                seals, canary = self._seals_of(request)
                self._finish(m.Opening(request.nonce, seals.total(request.column), canary))
            case m.AskCountersignature():
                assert audit.record
                self._finish(m.Countersignature(request.nonce, audit.record))

    def _finish(self, reply: m.AuditReply) -> None:
        self._context.send([self._waiting.popleft().peer], reply)
        if self._waiting:
            self._context.do(ReadLog())

    def _announcement(
        self, request: m.AskCanarySeals | m.AskOpening, audit: IntervalLog | None
    ) -> m.Announce:
        if request.announce.interval != request.interval:
            raise rules.Refused("malformed")
        if not self._is_being_opened(request, audit):
            rules.check_directory(self._membership.fleet, request.announce)
        return request.announce

    def _is_being_opened(self, request: m.AskCanarySeals | m.AskOpening, audit: IntervalLog | None) -> bool:
        """Its seals were worked out under its own directory, so a new one need not cost it its set."""
        name = request.announce.digest, request.participants
        fixed = audit is not None and any(each.digest == name[0] for each in audit.sets)
        return fixed and self._set is not None and self._set.name == name

    def _participants(self, request: m.AskCanarySeals | m.AskOpening) -> Flags:
        try:
            return unpack_flags(request.participants, self._membership.fleet.agents)
        except BadRecord as error:
            raise rules.Refused("malformed") from error

    def _seals_of(self, request: m.AskCanarySeals | m.AskOpening) -> tuple[FleetSeals, int]:
        fleet, announce = self._membership.fleet, request.announce
        name = announce.digest, request.participants
        if self._set is None or self._set.name != name:
            seals = FleetSeals(fleet, self._keys.seal_key, announce.digest, self._participants(request))
            self._set = _SealedSet(name, seals, seals.total(len(announce.probes)))
        return self._set.seals, self._set.canary_total


def _parsed(request: m.AskCountersignature) -> Record:
    try:
        record = parse_record(request.record)
    except BadRecord as error:
        raise rules.Refused("malformed") from error
    if record.interval != request.interval or not record.takes_a_countersignature:
        raise rules.Refused("malformed")
    return record


def _extended(audit: IntervalLog | None, entries: list[Entry]) -> IntervalLog:
    same_interval = audit is not None and audit.interval == entries[0].interval
    return IntervalLog((*(audit.entries if audit and same_interval else ()), *entries))


def _standing(nonce: int, audit: IntervalLog) -> m.AuditStanding:
    standing = m.AuditStanding(nonce, audit.begun.token, record=audit.record)
    if not audit.sets:
        return standing
    last = audit.sets[-1]
    return replace(
        standing,
        pass_number=last.pass_number,
        participants=last.participants,
        bench=last.bench,
        prices=audit.prices_opened(last.pass_number),
        openings=len(audit.openings),
        benches_used=rules.benches_used(audit),
    )
