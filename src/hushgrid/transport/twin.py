"""Whether another process runs with this coordinator's key, as when its machine has been copied.

The auditor keeps the link that is in use, and tells a second caller so. That one then leaves the hosts and
the other servers to the first, and calls only that replica, until it is let in or the replica is gone.
"""

import logging
import math
import time

from hushgrid.fleet.names import Peer
from hushgrid.protocol.timeouts import TERM_STANDS_S
from hushgrid.transport.link import KEY_IN_USE

STANDS_BACK = "a copy of this coordinator is running with the same key, so this one stands back"

_OWN_LINK_LINGERS_S = TERM_STANDS_S + 1.0
"""For so long after its last frame, the link in use may be its own, if only this end has seen that break."""

log = logging.getLogger(__name__)


class Twin:
    def __init__(self) -> None:
        self.seen_by: Peer | None = None
        """The replica that serves the other process, while there is one."""
        self._sent_at: dict[Peer, float] = {}

    def note_welcome(self, peer: Peer) -> None:
        if peer == self.seen_by:
            log.info("no copy of this coordinator is in its way any more")
            self.seen_by = None

    def note_frame_to(self, replica: Peer) -> None:
        self._sent_at[replica] = time.monotonic()

    def note_failed_call(self, replica: Peer, reason: str | None) -> None:
        may_be_its_own = time.monotonic() < self._sent_at.get(replica, -math.inf) + _OWN_LINK_LINGERS_S
        if reason != KEY_IN_USE:
            self.note_welcome(replica)
        elif not (self.seen_by or may_be_its_own):
            log.error(STANDS_BACK)
            self.seen_by = replica
