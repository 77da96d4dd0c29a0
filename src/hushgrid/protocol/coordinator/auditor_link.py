"""A coordinator's link to the auditor: one request at a time, repeated until some replica answers it.

It goes to the replica that last answered, and then to all of them. One about a term goes to all at once, so
that none takes the leader to be silent. Repeating is safe: the auditor answers a repeat the same way.
"""

import math
from collections import deque
from typing import TypeVar

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.health import AuditorHealth
from hushgrid.protocol.record import BadRecord, parse_record
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.signing import is_genuine
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, until
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

Reply = TypeVar("Reply", bound=m.AuditReply)

_MAY_PASS: tuple[m.AuditRefusalReason, ...] = (
    "outside_its_time", "log_unavailable", "other_directory",
)  # fmt: skip
"""Another replica may answer otherwise, or this one a moment later."""
ENDS_THE_TERM: tuple[m.AuditRefusalReason, ...] = ("not_leading", "out_of_turn", "unwitnessed")
"""The auditor serves another leader, or a record may exist that this one lacks."""
_RENEWALS_COMPARED = 16
_A_MOMENT_BEHIND: tuple[m.AuditRefusalReason, ...] = ("outside_its_time", "unproved")
"""Its clock may be just short of the gate, or a worker just short of the last proof."""
_ADVICE: dict[str, str] = {
    "outside_its_time": "its clock or its timetable disagrees with this coordinator's",
    "log_unavailable": "it can't use its log; check its disk, or its etcd",
    "other_directory": "it has another directory than this coordinator",
    "outside_the_programme": "a peak event is outside the board's newest programme, and will be refused",
    "log_lost": "it has lost its log, and will serve the next gate",
    "log_in_doubt": "its log may have been put back to a copy, and it will serve the next gate",
    "old_outlook": "the last record lacked its newest outlooks, and it will serve the next gate",
    "unproved": "it lacks the proofs of a pass, so that is run again",
    "unconfirmed": "the proofs don't bear out this coordinator's totals; check its software and memory",
    "too_few_of_a_kind": "too many homes of one kind are away, or too few of those present have a meter",
    "interval_is_over": "its log is at a later interval than the ledger",
}


class Refused(Exception):
    """By the auditor's rules. The argument is its reason."""


class AuditorLink:
    def __init__(self, context: Context, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self.replicas: set[int] = set()
        """Those that are connected."""
        self._versions_sent: dict[int, int] = {}
        """Of the directory, by replica, on its present link."""
        self.requests = 0
        """How many it has been given."""
        self._preferred = 0
        self._quickest: deque[int] = deque(maxlen=_RENEWALS_COMPARED)
        """The first to answer each of the last renewals of a term, while all of those could have signed."""
        self._request: m.AuditRequest | None = None
        """Until it is answered."""
        self._reply: m.AuditReply | None = None
        self._asked_at = context.now()
        self._again = Resend()
        self._retry_at = math.inf
        """When to ask the preferred replica again, unless all are asked before that."""
        self._refusal: str | None = None
        """Of the latest request, unless it has since been granted."""
        self._unanswered = False
        """A request has long been, and none has been answered since."""
        self._outage: tuple[float, float, str | None] = math.inf, math.inf, None
        """When that last began and ended, and the `stale_reason` meanwhile."""
        self.day_ahead = ""
        """As in the latest `Countersignature`."""
        self.missed_at = -math.inf
        """When no replica was last connected, or none answered."""

    @property
    def waiting(self) -> bool:
        return self._request is not None

    @property
    def is_overdue(self) -> bool:
        is_much_work = isinstance(self._request, m.AskAboutSeals)
        allowed_s = timeouts.AUDITOR_OVERDUE_S if is_much_work else timeouts.AUDITOR_ANSWERS_WITHIN_S
        return self.waiting and self._waited_s() > allowed_s

    @property
    def stale_reason(self) -> str | None:
        """For the record, if the interval runs out while the auditor holds it up."""
        if not (self.waiting and self._unanswered):
            return None
        return "auditor_refused" if self._refusal and self.replicas else "no_auditor"

    def stale_reason_at(self, at: float) -> str | None:
        """Likewise, for an interval that ran out at that time."""
        began_at, ended_at, reason = self._outage
        return reason if began_at <= at <= ended_at else None

    @property
    def has_other_directory(self) -> bool:
        return self.waiting and self._refusal == "other_directory"

    def health(self) -> AuditorHealth:
        problem = None
        if not self.replicas:
            problem = "no auditor is connected"
        elif self._refusal in ENDS_THE_TERM:
            pass  # that is not the auditor's doing
        elif self._refusal and (self._unanswered or self._refusal not in _MAY_PASS):
            problem = f"the auditor refuses: {_ADVICE.get(self._refusal, self._refusal.replace('_', ' '))}"
        elif self._unanswered:
            problem = "the auditor does not answer"
        return AuditorHealth([each in self.replicas for each in range(self._membership.auditors)], problem)

    def ask(self, request: m.AuditRequest) -> None:
        self.requests += 1
        self._request = request
        self._reply = self._refusal = None
        self._asked_at = self._context.now()
        self._again = Resend()
        preferred = set() if isinstance(request, m.AskTerm) else {self._preferred}
        self._send(preferred & self.replicas or self.replicas)

    def take(self, kind: type[Reply]) -> Reply:
        """Once it is no longer `waiting`. Raises `Refused`."""
        if not isinstance(self._reply, kind):
            raise Refused(self._refusal)
        return self._reply

    def answer(self, request: m.AuditRequest, kind: type[Reply]) -> Work[Reply]:
        self.ask(request)
        yield from until(lambda: not self.waiting)
        return self.take(kind)

    def prefer_another(self) -> None:
        """The replica that last answered lacks some proofs, which another may have."""
        self._preferred = min(self.replicas, key=lambda each: (each <= self._preferred, each), default=0)

    def prefer_the_quickest(self, for_terms: "AuditorLink") -> None:
        """Changes replica if its own has been the first to answer none of the last renewals of the term.

        Those go to all, and cost a trip to the replica and one to its log's quorum, as an opening does.
        """
        quickest = for_terms._quickest
        if len(quickest) == _RENEWALS_COMPARED and self._preferred not in quickest:
            self._preferred = max(quickest, key=quickest.count)

    def drop(self) -> None:
        """Nobody waits for the answer any more."""
        self._request = self._reply = None

    def stand_down(self) -> None:
        """Each term starts by sending its directory, which a replica answers with any newer one."""
        self.drop()
        self._versions_sent.clear()
        self._quickest.clear()

    def tick(self) -> None:
        if self.stale_reason or not self.replicas:
            self.missed_at = self._context.now()
        if self._request is None:
            return
        began_at = self._outage[0] if self._unanswered else self._asked_at
        self._unanswered |= self._waited_s() > timeouts.AUDITOR_ANSWERS_WITHIN_S
        if self._unanswered:
            self._outage = began_at, self._context.now(), self.stale_reason
        if self._context.now() >= self._again.due_at:
            self._send(self.replicas)
        elif self._context.now() >= self._retry_at:
            self._retry_at = math.inf
            self._context.send([Peer("auditor", self._preferred)], self._request)

    def spread_directory(self) -> None:
        """It may revoke a coordinator. Only between intervals: a replica opens no pass of an older one."""
        self._send_directory(self.replicas)

    def _send_directory(self, replicas: set[int]) -> None:
        """Each gets it once on a link, since copies of a large one would hold up the requests."""
        version = self._membership.fleet.version
        lacking = sorted(replica for replica in replicas if self._versions_sent.get(replica) != version)
        self._versions_sent |= dict.fromkeys(lacking, version)
        if lacking:
            self._context.send(
                [Peer("auditor", each) for each in lacking], m.NewDirectory(self._membership.signed)
            )

    def note_link(self, replica: int, is_up: bool) -> None:
        self._versions_sent.pop(replica, None)
        self._quickest.clear()
        self.replicas = self.replicas | {replica} if is_up else self.replicas - {replica}
        self._again = Resend()

    def receive(self, replica: int, reply: m.AuditReply) -> None:
        if self._request is None or reply.nonce != self._request.nonce:
            return
        if isinstance(reply, m.AuditRefusal):
            self._refusal = reply.reason
            if reply.reason in ("other_directory", "outside_the_programme"):
                self._send_directory({replica})
            another_may_vouch = reply.reason == "log_in_doubt" and self._membership.auditors > 1
            is_soon = self._waited_s() < timeouts.AUDITOR_ANSWERS_WITHIN_S
            another_may_have_them = reply.reason == "unproved" and len(self.replicas) > 1 and is_soon
            if reply.reason in _A_MOMENT_BEHIND:
                self._retry_at = self._context.now() + max(
                    self._context.now() - self._asked_at, timeouts.LEAST_RETRY_S
                )
                self._context.wake_by(self._retry_at)
            if reply.reason in _MAY_PASS or another_may_vouch or another_may_have_them:
                return
        else:
            self._check(self._request, reply)
            self._refusal = None
            if isinstance(reply, m.Countersignature):
                self.day_ahead = reply.day_ahead
            elif isinstance(reply, m.Term) and reply.may_sign:
                self._quickest.append(replica)
            else:
                self._quickest.clear()
        self._request = None
        self._reply = reply
        self._preferred = replica
        self._unanswered = False

    def _waited_s(self) -> float:
        """Beyond what adding up the hosts' seals may take."""
        work_s = min(timeouts.SEALS_S_A_HOST * self._membership.fleet.hosts, timeouts.MOST_FOR_SEALS_S)
        return self._context.now() - self._asked_at - work_s

    def _check(self, request: m.AuditRequest, reply: m.AuditReply) -> None:
        """Devices would hold on a record whose countersignature they can't verify."""
        if not isinstance(reply, m.AUDIT_REPLIES[type(request)]):
            raise Rejected("unexpected_message")
        if isinstance(reply, m.Countersignature):
            try:
                genuine = is_genuine(parse_record(reply.record), self._membership)
            except BadRecord:
                genuine = False
            if not genuine:
                self._refusal = "other_directory"
                raise Rejected("false_countersignature")

    def _send(self, replicas: set[int]) -> None:
        assert self._request
        self._again.sent(self._context.now())
        self._retry_at = math.inf
        self._context.send([Peer("auditor", replica) for replica in sorted(replicas)], self._request)
