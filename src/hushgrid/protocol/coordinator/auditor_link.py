"""A coordinator's link to the auditor: one request at a time, repeated until some replica answers it.

It goes to the replica that last answered, and then to all of them. Repeating is safe, because the auditor
answers a repeated request the same way.
"""

from typing import TypeVar

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.health import AuditorHealth
from hushgrid.protocol.coordinator.resend import Resend
from hushgrid.protocol.record import BadRecord, parse_record
from hushgrid.protocol.signing import is_countersigned
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

Reply = TypeVar("Reply", bound=m.AuditReply)

_MAY_PASS: tuple[m.AuditRefusalReason, ...] = ("outside_its_time", "log_unavailable", "other_directory")
"""Another replica may answer otherwise, or this one a moment later."""
_ADVICE: dict[m.AuditRefusalReason, str] = {
    "outside_its_time": "its clock or its timetable disagrees with this coordinator's",
    "log_unavailable": "it can't use its log; check its disk, or its etcd",
    "other_directory": "it has another directory than this coordinator",
    "log_lost": "it has lost its log, and will serve the next gate",
    "interval_is_over": "its log is at a later interval than the ledger",
}


class AuditorLink:
    def __init__(self, context: Context, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._connected: set[int] = set()
        self._versions_sent: dict[int, int] = {}
        """Of the directory, by replica, on its present link."""
        self._preferred = 0
        self._request: m.AuditRequest | None = None
        """Until it is answered."""
        self._reply: m.AuditReply | None = None
        self._asked_at = context.now()
        self._again = Resend()
        self._refusal: m.AuditRefusalReason | None = None
        """Of the latest request, unless it has since been granted."""
        self._unanswered = False
        """A request has long been, and none has been answered since."""

    @property
    def waiting(self) -> bool:
        return self._request is not None

    @property
    def stale_reason(self) -> str | None:
        """For the record, if the interval runs out while the auditor holds it up."""
        if not (self.waiting and self._unanswered):
            return None
        return "auditor_refused" if self._refusal and self._connected else "no_auditor"

    @property
    def has_other_directory(self) -> bool:
        return self.waiting and self._refusal == "other_directory"

    def health(self) -> AuditorHealth:
        problem = None
        if not self._connected:
            problem = "no auditor is connected"
        elif self._refusal and (self._unanswered or self._refusal not in _MAY_PASS):
            problem = f"the auditor refuses: {_ADVICE.get(self._refusal, self._refusal.replace('_', ' '))}"
        elif self._unanswered:
            problem = "the auditor does not answer"
        return AuditorHealth([each in self._connected for each in range(self._membership.auditors)], problem)

    def ask(self, request: m.AuditRequest) -> None:
        self._request = request
        self._reply = self._refusal = None
        self._asked_at = self._context.now()
        self._again = Resend()
        self._send({self._preferred} & self._connected or self._connected)

    def take(self, kind: type[Reply]) -> Reply:
        assert isinstance(self._reply, kind)
        return self._reply

    def take_refusal(self) -> m.AuditRefusalReason | None:
        if not isinstance(self._reply, m.AuditRefusal):
            return None
        refusal, self._reply = self._reply, None
        return refusal.reason

    def drop(self) -> None:
        """Nobody waits for the answer any more."""
        self._request = self._reply = None

    def tick(self) -> None:
        if self._request is None:
            return
        self._unanswered |= self._context.now() - self._asked_at > timeouts.AUDITOR_ANSWERS_WITHIN_S
        if self._context.now() >= self._again.due_at:
            self._send(self._connected)

    def spread_directory(self) -> None:
        """It may revoke a coordinator. Only between intervals: a replica opens no pass of an older one."""
        version = self._membership.fleet.version
        lacking = sorted(
            replica for replica in self._connected if self._versions_sent.get(replica) != version
        )
        self._versions_sent |= dict.fromkeys(lacking, version)
        if lacking:
            self._context.send(
                [Peer("auditor", each) for each in lacking], m.NewDirectory(self._membership.signed)
            )

    def connected(self, replica: int) -> None:
        self._versions_sent.pop(replica, None)
        self._connected.add(replica)
        self._again = Resend()

    def disconnected(self, replica: int) -> None:
        self._connected.discard(replica)
        self._again = Resend()

    def receive(self, replica: int, reply: m.AuditReply) -> None:
        if self._request is None or reply.nonce != self._request.nonce:
            return
        if isinstance(reply, m.AuditRefusal):
            self._refusal = reply.reason
            if reply.reason == "other_directory":
                self._context.send([Peer("auditor", replica)], m.NewDirectory(self._membership.signed))
            if reply.reason in _MAY_PASS:
                return
        else:
            self._check(self._request, reply)
            self._refusal = None
        self._request = None
        self._reply = reply
        self._preferred = replica
        self._unanswered = False

    def _check(self, request: m.AuditRequest, reply: m.AuditReply) -> None:
        """Devices would hold on a record whose countersignature they can't verify."""
        if not isinstance(reply, m.AUDIT_REPLIES[type(request)]):
            raise Rejected("unexpected_message")
        if isinstance(reply, m.AuditStanding | m.Countersignature) and reply.record is not None:
            try:
                genuine = is_countersigned(parse_record(reply.record), self._membership)
            except BadRecord:
                genuine = False
            if not genuine:
                self._refusal = "other_directory"
                raise Rejected("false_countersignature")

    def _send(self, replicas: set[int]) -> None:
        assert self._request
        self._again.sent(self._context.now())
        self._context.send([Peer("auditor", replica) for replica in sorted(replicas)], self._request)
