"""Asking a cell's hosts to grant an interval to this leader: see `coordinator.claims`."""

from collections.abc import Collection

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.signing import is_rival, open_held_record
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected


class Poll:
    def __init__(
        self, context: Context, membership: Membership, cell: Fleet, hosts: Collection[int], poll: m.PollHosts
    ) -> None:
        self._context = context
        self._membership = membership
        self._cell = cell
        self._poll = poll
        self._missing = set(hosts)
        self._granting = self._refusing = 0
        self._again = Resend(wait_s=max(timeouts.FIRST_RESEND_S, timeouts.RESEND_S_A_HOST * len(hosts)))
        self._over_at = context.now() + timeouts.POLL_S

    def hear(self, host: int, grant: m.Grant) -> None:
        if host in self._missing and grant.name == self._poll.request.claim.name:
            self._missing.remove(host)
            agents = self._cell.size_of(host)
            self._granting += agents * grant.is_given
            self._refusing += agents * (not grant.is_given and self._has_grounds(grant))

    def _has_grounds(self, refusal: m.Grant) -> bool:
        """Without a coordinator's signature, a refusal counts as silence."""
        own = self._poll.request.claim
        if refusal.head is None:
            return refusal.rival is not None and is_rival(refusal.rival, own, self._membership)
        try:
            return open_held_record(refusal.head, self._membership).interval >= own.interval
        except Rejected:
            return False

    def reply(self) -> m.Polled | None:
        now = self._context.now()
        has_most = 2 * self._granting > self._cell.agent_count and not self._poll.waits_for_all
        if has_most or not self._missing or now >= self._over_at:
            return m.Polled(self._granting, self._refusing)
        if now >= self._again.due_at:
            self._again.sent(now)
            self._context.send([Peer("host", host) for host in sorted(self._missing)], self._poll.request)
        return None
