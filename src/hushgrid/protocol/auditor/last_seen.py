"""The log as a replica last read or wrote it, and which requests need not read it again.

An append succeeds only if the log is still as it was seen, so it proves all that a read before it would have.
Between sites each costs a round trip. So a request is first decided on what was last seen, and the log is
read only if that leads to a refusal or a repeat. Two answers need neither, since they allow nothing: the sums
of cells whose proofs are all here, and the renewal of a term while this replica is serving its holder.
"""

from typing import NamedTuple

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor.log import Newest


class LastSeen(NamedTuple):
    newest: Newest
    at: float
    """On the monotonic clock."""
    was_logging: bool
    """This replica had just appended entries, and so another request of the clearing may follow at once."""

    def is_serving(self, now: float) -> bool:
        """Returns whether a read that could be left out would probably hold up such a request."""
        return self.was_logging and now < self.at + timeouts.RENEW_TERM_EVERY_S

    def will_do_for(self, request: m.AuditRequest, now: float) -> bool:
        """Only a read can show a restore that happened while the store was out of sight, so none is old."""
        if isinstance(request, m.AskTerm):
            return request.term is not None and self.is_serving(now)
        is_of_a_clearing = isinstance(request, m.AskStanding | m.AskAboutSeals | m.AskCountersignature)
        return is_of_a_clearing and now < self.at + 2 * timeouts.RENEW_TERM_EVERY_S


def allows_nothing(request: m.AuditRequest, reply: m.AuditReply) -> bool:
    """Sums that lack a cell wait for a read, since its proofs may be a moment behind its total."""
    if isinstance(request, m.AskCellSums) and isinstance(reply, m.CellSums):
        return reply.cells.keys() == request.participants.keys()
    return isinstance(reply, m.Term)
