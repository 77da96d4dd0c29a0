"""Asking a cell's hosts to grant an interval to a leader: see `coordinator.claims`."""

from collections.abc import Set

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.signing import is_rival, open_held_record
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership, sample_of
from hushgrid.system.errors import Rejected


class Poll:
    def __init__(self, context: Context, membership: Membership, cell: int, request: m.AskGrant) -> None:
        self._context = context
        self._membership = membership
        self._cell = membership.fleet.cell(cell)
        self._request = request
        self._missing: set[int] = set()
        self._answered: set[int] = set()
        self._granting = self._refusing = 0
        self._sampled: dict[int, m.HostSignature | None] = {}
        wait_s = max(timeouts.FIRST_RESEND_S, timeouts.RESEND_S_A_HOST * self._cell.hosts)
        self._again = Resend(wait_s=wait_s)

    def ask(self, hosts: Set[int]) -> None:
        """Those that have not answered, if that is due."""
        self._missing = {*hosts} - self._answered
        if self._missing and self._context.now() >= self._again.due_at:
            self._again.sent(self._context.now())
            self._context.send([Peer("host", host) for host in sorted(self._missing)], self._request)

    def hear(self, host: int, grant: m.Grant) -> bool:
        """Whether the leader should be told at once."""
        if host not in self._missing or grant.name != self._request.claim.name:
            return False
        self._missing.remove(host)
        self._answered.add(host)
        had_most, agents = self._has_most(), self._membership.fleet.size_of(host)
        self._granting += agents * grant.is_given
        self._refusing += agents * (not grant.is_given and self._has_grounds(grant))
        if grant.is_given and host in sample_of(self._membership):
            self._sampled[host] = grant.signed
        return not self._missing or self._has_most() != had_most

    def votes(self) -> m.Votes:
        return m.Votes(self._granting, self._refusing, not self._missing, dict(self._sampled))

    def _has_most(self) -> bool:
        return 2 * self._granting > self._cell.agent_count

    def _has_grounds(self, refusal: m.Grant) -> bool:
        """Without a coordinator's signature, a refusal counts as silence."""
        own = self._request.claim
        if refusal.head is None:
            return refusal.rival is not None and is_rival(refusal.rival, own, self._membership)
        try:
            return open_held_record(refusal.head, self._membership).interval >= own.interval
        except Rejected:
            return False
