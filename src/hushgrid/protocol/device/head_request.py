"""A host that can't tell whether its journal is an old copy asks for the auditor's signed head.

It asks every coordinator and concentrator that it has a link with, until one passes on an answer that is
genuine, and whose time is the host's own. So an old head or a wrong clock confirms nothing.
"""

import math
from collections import deque

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.signing import is_signed_head
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_QUESTIONS_KEPT = 8


class HeadRequest:
    def __init__(self, context: Context, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._servers: set[Peer] = set()
        self._again = Resend()
        self._asked: deque[tuple[int, float]] = deque(maxlen=_QUESTIONS_KEPT)
        """Each question's nonce, and when it was sent."""

    def connected(self, peer: Peer) -> None:
        if peer.runs_cells:
            self._servers.add(peer)
            self._again = Resend(wait_s=timeouts.ASK_THE_HEAD_AGAIN_S)

    def disconnected(self, peer: Peer) -> None:
        self._servers.discard(peer)

    def tick(self) -> float:
        """Returns the seconds until the next question is due."""
        if not self._servers:
            return math.inf
        if self._context.now() >= self._again.due_at:
            self._again.sent(self._context.now())
            self.ask(self._servers)
        return self._again.due_at - self._context.now()

    def ask(self, servers: set[Peer]) -> None:
        nonce = self._context.nonce()
        self._asked.append((nonce, self._context.now()))
        self._context.send(sorted(servers), m.AskHead(nonce, 0))

    def asked_at(self, head: m.SignedHead | m.SignedTime) -> float | None:
        """Returns when the question that this answers was sent, unless long ago. Raises `Rejected`."""
        asked_at = dict(self._asked).get(head.nonce)
        if asked_at is not None and not is_signed_head(head, self._membership):
            raise Rejected("unsigned_head")
        return asked_at
