"""All of one node's links: whom to dial, whom to let in, and when to try again.

    host -> host            dialled when there is first something to send; frames go one way
    host -> coordinator     to each, and kept up; frames go both ways
    coordinator -> auditor  likewise, to each replica, and to each concentrator
    concentrator -> auditor likewise, to each replica, for its cells' proofs

Nobody else is let in. There is at most one link each way for a peer: a new one replaces the old, which may
be the remains of a machine that lost power. `twin` has the exception.

A host can dial only the coordinators that its directory lists. While none of them answers, it asks its
neighbours in turn for a newer directory. An auditor gives its own to each coordinator that dials it, since a
standby may have missed one, and nobody else would tell it.
"""

import asyncio
import math
import random
import socket
import time
from collections.abc import Iterable
from functools import partial

from hushgrid.fleet.identity import HOLDS_RECORDS
from hushgrid.fleet.names import Credential, Peer, Role, peer_name
from hushgrid.protocol.messages import NewDirectory, encode
from hushgrid.system import tcp
from hushgrid.system.errors import Rejected
from hushgrid.transport.acceptor import Acceptor
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.enquiries import answer_the_authority
from hushgrid.transport.fetching import is_about_parts
from hushgrid.transport.link import BULK_CHUNK_BYTES, Link
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.peers import (
    ANSWERS,
    PROOFS_QUEUE_BYTES,
    QUEUE_BYTES,
    REVIEW_EVERY_S,
    Events,
    frame_limit_bytes,
    objection,
)
from hushgrid.transport.twin import Twin

_KEEPS_LINKS_TO: dict[Role, list[Role]] = {
    "host": ["coordinator"],
    "coordinator": ["auditor", "concentrator"],
    "concentrator": ["auditor"],
}

_ASKS_FOR_DIRECTORY = b"any directory newer than "
_ASK_EVERY_S = 3.0

_FIRST_RETRY_S = 0.05
_LONGEST_RETRY_S = {"auditor": 0.75, "concentrator": 0.75, "coordinator": 0.75, "host": 2.0}
_COORDINATOR_RETRY_S_A_HOST = 5e-4  # so that a whole fleet dials only a few thousand times a second


class Links:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        config: NodeConfig,
        membership: FileMembership,
        listener: socket.socket | None,
        events: Events,
    ) -> None:
        """Without a `listener` it only dials."""
        self.loop = loop
        self._config = config
        self._membership = membership
        self._events = events
        self._dialled: dict[Peer, Link] = {}
        self._answered: dict[Peer, Link] = {}
        self._prepared: set[Peer] = set()
        self._retry_s: dict[Peer, float] = {}
        self._retries: dict[Peer, asyncio.TimerHandle] = {}
        self._connecting: dict[Link, asyncio.Task[None]] = {}
        self._ask_at = time.monotonic() + _ASK_EVERY_S
        self._directory_sent_at: dict[Peer, float] = {}
        self._callers_speak: dict[str, int] = {}
        """See `Software.callers`."""
        self._closing = False
        self._twin = Twin()
        self.stands_back = False
        """It has let go of its peers, since a copy of this coordinator serves them."""
        self._reviewed = membership.directory
        self._acceptor = listener and Acceptor(
            self, listener, config.limits, lambda: Link(self, membership.identity.answering, None)
        )
        self._review()

    def send(self, peer: Peer, frame: bytes) -> None:
        if peer.role == self._config.role == "host":
            link = self._dial(peer)
        else:
            link = self._dialled.get(peer) or self._answered.get(peer)
        if link is None or not (link.up or peer.role == "host"):
            return
        if peer.role == "auditor":
            self._twin.note_frame_to(peer)
        limit_bytes = frame_limit_bytes(self._config, self._membership, self._config.peer, peer)
        if len(frame) > limit_bytes:
            self._events.drop("too_large_to_send", peer)
        else:
            link.send(frame, limit_bytes + (PROOFS_QUEUE_BYTES if peer.role == "auditor" else QUEUE_BYTES))

    def is_congested(self, host: Peer) -> bool:
        return host in self._answered and self._answered[host].is_sending

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer] = ()) -> None:
        """Dial these hosts, and again whenever their links are lost. Replaces the last call's."""
        self._prepared = set(peers) - {self._config.peer}
        for peer in self._prepared:
            self._dial(peer)

    def hang_up(self, peer: Peer) -> None:
        for links in (self._dialled, self._answered):
            if peer in links:
                links[peer].close()

    def frame_limit_bytes(self, peer: Peer) -> int:
        """Of what that peer sends."""
        return frame_limit_bytes(self._config, self._membership, peer, self._config.peer)

    def tick(self) -> None:
        """Call a few times a second."""
        if self._acceptor:
            self._acceptor.tick()
        now = time.monotonic()
        for link in list(self._dialled.values()):
            if not link.up and link.started_at and now - link.started_at > self._config.limits.handshake_s:
                link.close("slow_handshake")
        if self.stands_back != bool(self._twin.seen_by):
            self.stands_back = not self.stands_back
            self._review()
        if self._reviewed is not self._membership.directory or now - self._reviewed_at > REVIEW_EVERY_S:
            self._review()
        if now >= self._ask_at:
            self._ask_at = now + _ASK_EVERY_S
            self._ask_for_directory()

    def close(self) -> None:
        self._closing = True
        if self._acceptor:
            self._acceptor.close()
        for retry in self._retries.values():
            retry.cancel()
        for link in [*self._dialled.values(), *self._answered.values()]:
            link.close()

    def admit(self, link: Link, credential: Credential) -> None:
        peer = credential.peer
        if link.dialled is not None and peer != link.dialled:
            raise Rejected("wrong_peer")
        if link.dialled is None and (
            peer.role not in ANSWERS[self._config.role] or peer == self._config.peer
        ):
            raise Rejected("wrong_peer")
        if (reason := objection(self._membership.directory, credential)) is not None:
            if reason == "unknown_peer":
                self._membership.note_unlisted(peer, link.caller_holds_records)
            raise Rejected(reason)
        if self._acceptor and link.dialled is None and self._events.is_cut_off(peer):
            self._acceptor.slow_down(link)
            raise Rejected("cut_off")
        link.deframer.limit_bytes = self.frame_limit_bytes(peer)
        if peer.role == self._config.role or "auditor" in (peer.role, self._config.role):
            link.chunk_bytes = BULK_CHUNK_BYTES

    def signed_directory(self) -> bytes:
        return self._membership.signed

    def authority_frame(self, link: Link, frame: bytes) -> None:
        answer_the_authority(self._membership, self._callers_speak, link, frame)

    def link_up(self, link: Link) -> None:
        peer = link.peer
        if self._acceptor and link.dialled is None:
            self._acceptor.forget(link)
            if peer in self._answered:
                self._answered[peer].close()
            self._answered[peer] = link
            if peer.runs_cells:
                self._callers_speak[peer_name(peer)] = link.newest_protocol
        else:
            self._retry_s.pop(peer, None)
            self._twin.note_welcome(peer)
        if self._config.role == "auditor" and peer.role == "coordinator":
            self.send(peer, encode(NewDirectory(self._membership.signed)))
        if peer.role != self._config.role:
            self._events.connected(peer)

    def link_frame(self, link: Link, frame: memoryview) -> None:
        if link.dialled is not None and link.dialled.role == "host":
            link.close("wrong_way")
        elif link.peer.role == self._config.role and frame[: len(_ASKS_FOR_DIRECTORY)] == _ASKS_FOR_DIRECTORY:
            self._send_directory(link.peer, int.from_bytes(frame[-4:]))
        elif "host" not in (link.peer.role, self._config.role) and is_about_parts(frame):
            self._membership.fetcher.hear(link.peer, frame, partial(self.send, link.peer))
        else:
            self._events.frame(link.peer, frame)

    def link_used(self, link: Link, cpu_s: float) -> None:
        self._events.used(link.peer, cpu_s)

    def link_closed(self, link: Link, reason: str | None) -> None:
        if link.dialled is not None:
            del self._dialled[link.dialled]
            if link in self._connecting:
                self._connecting.pop(link).cancel()
            self._retry_later(link.dialled)
            if link.dialled.role == "auditor" and not link.up:
                self._twin.note_failed_call(link.dialled, reason)
        elif link.up:
            del self._answered[link.peer]
        elif self._acceptor:
            self._acceptor.forget(link)
            self._membership.fetcher.forget(link)  # it may be the authority's
        if reason is not None:
            self._events.drop(reason, link.peer if link.up else link.dialled)
        if link.up and link.peer.role != self._config.role and not self._closing:
            self._events.disconnected(link.peer)

    def _ask_for_directory(self) -> None:
        up = [peer for peer, link in self._dialled.items() if link.up]
        if up and all(peer.role == "host" for peer in up):
            self.send(random.choice(up), _ASKS_FOR_DIRECTORY + self._membership.fleet.version.to_bytes(4))

    def _send_directory(self, peer: Peer, newer_than: int) -> None:
        is_due = time.monotonic() >= self._directory_sent_at.get(peer, -math.inf) + _ASK_EVERY_S
        if is_due and self._membership.fleet.version > newer_than:
            self._directory_sent_at[peer] = time.monotonic()
            self.send(peer, encode(NewDirectory(self._membership.signed)))

    def _review(self) -> None:
        """Hold every link against the directory and the date."""
        changed = self._reviewed is not self._membership.directory
        self._reviewed, self._reviewed_at = self._membership.directory, time.monotonic()
        for link in [*self._dialled.values(), *self._answered.values()]:
            if link.dialled and self._leaves_to_a_copy(link.dialled):
                link.close()
            if link.credential is None or link.closed:
                continue
            if (reason := objection(self._reviewed, link.credential)) is not None:
                link.close(reason)
            elif changed:
                link.deframer.limit_bytes = self.frame_limit_bytes(link.peer)
        for role in _KEEPS_LINKS_TO.get(self._config.role, []):
            for number in range(len(self._reviewed.addresses(role))):
                self._dial(Peer(role, number))

    def _leaves_to_a_copy(self, peer: Peer) -> bool:
        return self.stands_back and self._twin.seen_by != peer

    def _dial(self, peer: Peer) -> Link | None:
        """The link to `peer`, new if there is none. None if the peer has no address, or is cut off."""
        if peer in self._dialled:
            return self._dialled[peer]
        address = self._membership.directory.address(peer)
        if not address or self._closing or self._events.is_cut_off(peer) or self._leaves_to_a_copy(peer):
            return None
        if peer in self._retries:
            self._retries.pop(peer).cancel()
        context = self._membership.identity.dialling
        if self._membership.holds_records:
            context.set_alpn_protocols([HOLDS_RECORDS])
        link = self._dialled[peer] = Link(self, context, peer)
        address = self._config.dial.get(peer_name(peer), address)
        self._connecting[link] = self.loop.create_task(self._connect(link, address))
        return link

    async def _connect(self, link: Link, address: str) -> None:
        try:
            connection = await tcp.connect(address)
        except OSError:
            del self._connecting[link]
            link.close()
            return
        del self._connecting[link]
        tcp.tune(connection, self._config.limits.silence_s)
        link.start(connection)

    def _retry_later(self, peer: Peer) -> None:
        if not self._closing and (peer.role != "host" or peer in self._prepared):
            wait_s = self._retry_s.get(peer, _FIRST_RETRY_S)
            longest_s = _LONGEST_RETRY_S[peer.role]
            if peer.role == "coordinator":
                longest_s = max(longest_s, _COORDINATOR_RETRY_S_A_HOST * self._membership.fleet.hosts)
            self._retry_s[peer] = min(2 * wait_s, longest_s)
            self._retries[peer] = self.loop.call_later(wait_s * random.uniform(0.5, 1.0), self._dial, peer)
