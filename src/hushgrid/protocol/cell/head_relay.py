"""Passes the auditor's signed head on to hosts that have just started, whether or not the ledger is up.

A coordinator asks the auditor's replicas, and a concentrator asks the coordinators. Each question is answered
only with a head that was fetched after it came. Questions that come together share one fetch. Nothing is sent
again here, since a host asks until it has its answer.
"""

import math

from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.step import Connected, Context, Disconnected, Event, Received, Tick


class HeadRelay:
    def __init__(self, context: Context, source_role: str) -> None:
        self._context = context
        self._source_role = source_role
        self._sources: set[Peer] = set()
        self._waiting: dict[Peer, int] = {}
        """The nonce of each asker's newest question, until the next fetch."""
        self._fetches: dict[int, tuple[float, dict[Peer, int]]] = {}
        """By nonce: when each began, and whom it is for."""
        self._fetched_at = -math.inf

    def takes(self, event: Event) -> bool:
        """Sees every event of its node. Returns whether this one was for the relay alone."""
        match event:
            case Connected(peer) if peer.role == self._source_role:
                self._sources.add(peer)
            case Disconnected(peer):
                self._sources.discard(peer)
            case Tick():
                self._fetch()
            case Received(peer, m.AskHead(nonce)) if peer.role != self._source_role:
                self._waiting[peer] = nonce
                return True
            case Received(peer, m.SignedHead() | m.SignedTime() as head) if peer.role == self._source_role:
                _, askers = self._fetches.get(head.nonce, (0.0, {}))
                if isinstance(head, m.SignedHead):  # after the time alone, another replica may have the head
                    self._fetches.pop(head.nonce, None)
                for asker, nonce in askers.items():
                    self._context.send([asker], replace(head, nonce=nonce))
                return True
        return False

    def _fetch(self) -> None:
        """One at a time, unless it is lost, so that hosts can't crowd out the leader's own requests."""
        now = self._context.now()
        pause_s = timeouts.ASK_THE_HEAD_AGAIN_S if self._fetches else timeouts.LEADER_TICK_S
        if not (self._waiting and self._sources) or now < self._fetched_at + pause_s:
            return
        oldest_at = now - timeouts.LONGEST_RESEND_S
        self._fetches = {nonce: fetch for nonce, fetch in self._fetches.items() if fetch[0] > oldest_at}
        nonce, self._fetched_at = self._context.nonce(), now
        self._fetches[nonce], self._waiting = (now, self._waiting), {}
        self._context.send(sorted(self._sources), m.AskHead(nonce, 0))
