"""A node's links as sessions through a broker: whom to call, whom to let in, and when a peer is gone.

Sessions run the same ways as direct links do, and outlive the connection to the broker. Nobody is told when a
peer dies, or starts again with no sessions. So:

- a host calls its coordinators and the neighbours that it sends to, until they answer;
- a node knocks at those who should have called it, until they do;
- a coordinator also knocks at a host that has gone quiet, and gives it up if it stays so.

Frames wait in their sessions until the connection has room, and the sessions then take turns. So a heartbeat
never waits behind another peer's large frame.
"""

import asyncio
import logging
import math
import random
import ssl
import time
from collections.abc import Iterable
from dataclasses import dataclass

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, MOST_SUBSCRIPTIONS, TOKEN_FILE, subject
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.nats import NatsClient, trusting
from hushgrid.transport.peers import (
    ANSWERS,
    REPORT_EVERY_CPU_S,
    REVIEW_EVERY_S,
    Events,
    frame_limit_bytes,
    objection,
)
from hushgrid.transport.session import HELLO, KNOCK, PART, RESET, WELCOME, Session, session_id

CONNECTED = "connected to a broker"

_FIRST_RETRY_S = 0.4
_RETRY_GROWTH = 1.5
_LONGEST_RETRY_S = 20.0  # a peer that comes back does not wait for this: it calls or knocks itself
_LOOK_EVERY_S = 1.0  # at a peer whose sessions are up
_UNANSWERED_S = 2.0  # after sending to a host, before knocking
_IDLE_S = 120.0  # likewise, if nothing was sent
_UNPREPARED_IDLE_S = 2.0  # such a neighbour would not knock after a restart
_LONGEST_TICK_S = 0.5  # any more is this process's own stall
_READING_S = 2e-6  # what a message has cost before its sender is known
_READING_S_A_BYTE = 2e-9

log = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class _Contact:
    """All that is kept for one peer. Times are on the clock of `BrokerLinks`."""

    peer: Peer
    subject: bytes
    limit_bytes: int
    called: Session | None = None
    answered: Session | None = None
    unconfirmed: Session | None = None
    """Its hello has been answered, and nothing has come in it yet."""
    called_at: float = 0.0
    sent_at: float = 0.0
    doubt_at: float = math.inf
    """When its quiet calls for a knock."""
    retry_at: float = 0.0
    retry_s: float = _FIRST_RETRY_S
    unreported_cpu_s: float = 0.0

    @property
    def sessions(self) -> list[Session]:
        return [session for session in (self.answered, self.called, self.unconfirmed) if session]


class BrokerLinks:
    def __init__(
        self, loop: asyncio.AbstractEventLoop, config: NodeConfig, membership: FileMembership, events: Events
    ) -> None:
        self._config = config
        self._me = config.peer
        self._membership = membership
        self._events = events
        self._contacts: dict[Peer, _Contact] = {}
        self._by_subject: dict[bytes, _Contact] = {}
        self._prepared: set[Peer] = set()
        self._callers: set[Peer] = set()
        self._shut_out: set[Peer] = set()
        self._taking_turns: dict[Session, bytes] = {}
        """Those with something to send, and their subjects."""
        self._failures: dict[str, str] = {}
        self._now = 0.0
        """Stands still while there is no connection, or this process is stalled: that is no peer's fault."""
        self._ticked_at = self._online_at = time.monotonic()
        try:
            self._credentials()
        except OSError as error:
            files = f"{TOKEN_FILE} and {BROKER_AUTHORITY_FILE}"
            raise BadInput(f"{config.keys}: a broker takes {files}; copy them again: {error}") from error
        self._client = NatsClient(loop, config.broker, config.number, self._credentials, self)
        self._review()

    def send(self, peer: Peer, frame: bytes) -> None:
        contact = self._contact(peer)
        if contact is None:
            return
        between_hosts = peer.role == self._me.role
        session = self._call(contact) if between_hosts else contact.called or contact.answered
        if session is None or not (session.credential or between_hosts):
            return
        if len(frame) > contact.limit_bytes:
            self._events.drop("too_large_to_send", peer)
        elif session.queued_bytes > contact.limit_bytes:
            self._events.drop("queue_full", peer)
        else:
            contact.sent_at = self._now
            contact.doubt_at = min(contact.doubt_at, self._now + _UNANSWERED_S)
            self._queue(contact, session, frame)

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer]) -> None:
        """Keep sessions with the hosts that this one sends to, and hears from. Replaces the last call's."""
        self._prepared = set(peers)
        self._callers = set(callers)
        for contact in filter(None, map(self._contact, self._prepared | self._callers)):
            self._retry(contact)

    def hang_up(self, peer: Peer) -> None:
        """On a host that is cut off. The broker stops delivering its messages until it no longer is."""
        if contact := self._contacts.get(peer):
            for session in contact.sessions:
                self._end(contact, session)
            self._shut_out.add(peer)
            self._subscribe()

    def tick(self) -> None:
        """Call a few times a second."""
        self._client.tick()
        before, self._ticked_at = self._ticked_at, time.monotonic()
        if (
            self._reviewed is not self._membership.directory
            or self._ticked_at - self._reviewed_at > REVIEW_EVERY_S
            or not all(map(self._events.is_cut_off, self._shut_out))
        ):
            self._review()
        if self._client.up:
            self._online_at = self._ticked_at
            self._now += min(self._ticked_at - before, _LONGEST_TICK_S)
            for contact in [each for each in self._contacts.values() if each.retry_at <= self._now]:
                self._tend(contact)

    def close(self) -> None:
        for contact in self._contacts.values():
            for session in contact.sessions:
                self._say(contact, RESET + session.id)
        self._client.close()

    # The client's side.

    def broker_up(self, address: str) -> None:
        log.info(CONNECTED, extra={"fields": {"address": address}})
        self._failures.clear()
        too_old = time.monotonic() - self._online_at > self._config.limits.silence_s
        if too_old:
            self._taking_turns.clear()
        for contact in self._contacts.values():
            for session in contact.sessions if too_old else []:
                session.forget_queue()
            contact.retry_s = _FIRST_RETRY_S
            self._show_life(contact)
            self._retry(contact)
        self.broker_has_room()

    def broker_down(self, address: str, why: str) -> None:
        self._events.drop("no_broker", None)
        if self._failures.get(address) != why:
            log.warning("can't use a broker", extra={"fields": {"address": address, "error": why}})
        self._failures[address] = why

    def broker_has_room(self) -> None:
        while self._taking_turns and self._client.has_room:
            session = next(iter(self._taking_turns))
            to = self._taking_turns.pop(session)
            self._client.publish(to, session.next_part())
            if session.queued_bytes:
                self._taking_turns[session] = to

    def broker_message(self, subject: bytes, payload: bytearray) -> None:
        contact = self._by_subject.get(subject) or self._sender(subject)
        if contact is None:
            return self._events.drop("unknown_peer", None)
        if contact.peer in self._shut_out:
            return None
        began_s = time.thread_time()
        try:
            self._receive(contact, payload)
        except Rejected as refusal:
            self._events.drop(refusal.args[0], contact.peer)
        reading_s = _READING_S + _READING_S_A_BYTE * len(payload)
        contact.unreported_cpu_s += time.thread_time() - began_s + reading_s
        if contact.unreported_cpu_s > REPORT_EVERY_CPU_S:
            used_s, contact.unreported_cpu_s = contact.unreported_cpu_s, 0.0
            self._events.used(contact.peer, used_s)
        return None

    def _credentials(self) -> tuple[ssl.SSLContext, str]:
        authorities, token = (
            (self._config.keys / name).read_text(errors="replace")
            for name in (BROKER_AUTHORITY_FILE, TOKEN_FILE)
        )
        if not (authorities and authorities.isascii()):
            raise OSError(f"{BROKER_AUTHORITY_FILE} holds no certificate")
        return trusting(authorities), token.strip()

    def _receive(self, contact: _Contact, packet: bytearray) -> None:
        kind, named = packet[:1], session_id(packet)
        session = next((session for session in contact.sessions if session.id == named), None)
        if kind == PART and session:
            self._open(contact, session, packet)
        elif kind == PART:
            self._say(contact, RESET + named)
        elif kind == HELLO:
            self._answer(contact, session, packet)
        elif kind == WELCOME:
            if session and session.credential is None:
                self._take_welcome(contact, session, packet)
        elif kind == RESET:
            if session:
                self._end(contact, session, tell=False)
        elif kind == KNOCK:
            self._show_life(contact)
            self._repeat_hello(contact)
        else:
            raise Rejected("forged")

    def _open(self, contact: _Contact, session: Session, part: bytearray) -> None:
        frame = session.open(part, contact.limit_bytes)
        if session is contact.unconfirmed:
            if contact.answered:
                self._end(contact, contact.answered, tell=False)
            contact.answered, contact.unconfirmed = session, None
            self._came_up(contact)
        contact.doubt_at = self._now + _IDLE_S
        if frame and session.calling and contact.peer.role == "host":
            raise Rejected("wrong_way")
        if frame:
            self._events.frame(contact.peer, frame)

    def _answer(self, contact: _Contact, session: Session | None, hello: bytearray) -> None:
        if contact.peer.role != ANSWERS[self._me.role]:
            raise Rejected("wrong_peer")
        if session is None:
            session = Session.answer(self._membership.identity, contact.peer, hello)
            if reason := self._objection(session):
                raise Rejected(reason)
            contact.unconfirmed = session
        if session is contact.unconfirmed:
            self._say(contact, session.greeting)

    def _take_welcome(self, contact: _Contact, session: Session, welcome: bytearray) -> None:
        session.welcomed(self._membership.identity, welcome)
        if reason := self._objection(session):
            contact.called = None
            raise Rejected(reason)
        self._queue(contact, session, b"")
        self._came_up(contact)

    def _came_up(self, contact: _Contact) -> None:
        contact.retry_s = _FIRST_RETRY_S
        contact.retry_at = self._now + _FIRST_RETRY_S
        if contact.peer.role != self._me.role:
            self._events.connected(contact.peer)

    def _end(self, contact: _Contact, session: Session, *, tell: bool = True) -> None:
        self._taking_turns.pop(session, None)
        if tell:
            self._say(contact, RESET + session.id)
        if session is contact.unconfirmed:
            contact.unconfirmed = None
            return
        contact.retry_at = self._now
        if session is contact.called:
            contact.called = None
        else:
            contact.answered = None
        if session.credential and contact.peer.role != self._me.role:
            self._events.disconnected(contact.peer)
        if session.credential and session.calling and not tell:
            self._retry(contact)

    def _tend(self, contact: _Contact) -> None:
        now, limits, called = self._now, self._config.limits, contact.called
        if called and called.credential is None and now - contact.called_at > limits.handshake_s:
            # The hello stands: new ones would keep a coordinator that is behind from ever catching up.
            called.forget_queue()
            contact.called_at = now
            certificate = self._membership.identity.certificate
            if not (called.greeting.endswith(certificate) and self._keeps_calling(contact.peer)):
                contact.called = None
        elif called and now - contact.sent_at > _UNPREPARED_IDLE_S and not self._keeps_calling(contact.peer):
            if called.credential and not called.queued_bytes:
                self._end(contact, called)
        elif contact.answered and self._in_doubt(contact) and now > contact.doubt_at + limits.silence_s:
            self._end(contact, contact.answered)
        self._retry(contact)

    def _retry(self, contact: _Contact) -> None:
        """Say whatever is still unanswered."""
        peer = contact.peer
        if peer in self._shut_out:
            return
        called = self._repeat_hello(contact)
        expected = self._me.role == "coordinator" or peer in self._callers
        knocks = expected and (contact.answered is None or self._in_doubt(contact))
        if knocks:
            self._say(contact, KNOCK)
        unanswered = called or (knocks and contact.answered is None)
        wait_s = contact.retry_s if unanswered else _LOOK_EVERY_S
        contact.retry_at = self._now + wait_s * random.uniform(0.5, 1.0)
        contact.retry_s = min(_RETRY_GROWTH * wait_s, _LONGEST_RETRY_S) if unanswered else _FIRST_RETRY_S

    def _repeat_hello(self, contact: _Contact) -> bool:
        """Whether there was one to say."""
        if contact.called is None:
            return self._keeps_calling(contact.peer) and self._call(contact) is not None
        if contact.called.credential is None:
            self._say(contact, contact.called.greeting)
        return contact.called.credential is None

    def _call(self, contact: _Contact) -> Session | None:
        if contact.called is None and contact.peer not in self._shut_out:
            contact.called = Session.call(self._membership.identity, contact.peer)
            contact.called_at = self._now
            contact.retry_at = self._now + _FIRST_RETRY_S
            self._say(contact, contact.called.greeting)
        return contact.called

    def _show_life(self, contact: _Contact) -> None:
        """With an empty frame. A peer that has lost the session will say so."""
        if contact.called and contact.called.credential and not contact.called.queued_bytes:
            self._queue(contact, contact.called, b"")

    def _keeps_calling(self, peer: Peer) -> bool:
        return peer.role == "coordinator" or peer in self._prepared

    def _in_doubt(self, contact: _Contact) -> bool:
        return self._me.role == "coordinator" and self._now > contact.doubt_at

    def _queue(self, contact: _Contact, session: Session, frame: bytes) -> None:
        session.queue(frame)
        if session.credential:
            self._taking_turns[session] = contact.subject
            self.broker_has_room()

    def _say(self, contact: _Contact, packet: bytes) -> None:
        self._client.publish(contact.subject, packet)

    def _sender(self, subject: bytes) -> _Contact | None:
        try:
            return self._contact(parse_peer(subject.rpartition(b".")[2].decode()))
        except ValueError:
            return None

    def _contact(self, peer: Peer) -> _Contact | None:
        """None for a node that this one has no business with."""
        contact, me = self._contacts.get(peer), self._me
        if contact or peer == me or peer.role == "auditor" or "host" not in (peer.role, me.role):
            return contact
        if self._membership.directory.address(peer) is None:
            return None
        limit_bytes = frame_limit_bytes(self._config, self._membership.fleet, peer)
        contact = _Contact(peer, subject(peer_name(me), peer_name(peer)).encode(), limit_bytes)
        self._contacts[peer] = self._by_subject[self._subject_from(peer_name(peer))] = contact
        return contact

    def _subject_from(self, sender: str) -> bytes:
        return subject(sender, peer_name(self._me)).encode()

    def _objection(self, session: Session) -> str | None:
        return session.credential and objection(self._membership.directory, session.credential)

    def _review(self) -> None:
        """Hold every session against the directory and the date."""
        self._reviewed, self._reviewed_at = self._membership.directory, time.monotonic()
        for contact in list(self._contacts.values()):
            contact.limit_bytes = frame_limit_bytes(self._config, self._reviewed.fleet, contact.peer)
            for session in contact.sessions:
                if reason := self._objection(session):
                    self._events.drop(reason, contact.peer)
                    self._end(contact, session)
        role = "coordinator" if self._me.role == "host" else ANSWERS[self._me.role]
        for number in range(len(self._reviewed.addresses(role))):
            self._contact(Peer(role, number))
        self._shut_out = set(filter(self._events.is_cut_off, self._shut_out))
        self._subscribe()

    def _subscribe(self) -> None:
        """A wildcard can't leave a sender out, so while one is shut out the others are named one by one."""
        senders = {"*"}
        if self._shut_out:
            hosts = self._membership.fleet.hosts
            few = (Peer("host", number) for number in range(hosts if 2 * hosts <= MOST_SUBSCRIPTIONS else 0))
            senders = set(map(peer_name, {*self._contacts, *few} - self._shut_out))
        self._client.subscribe_to(set(map(self._subject_from, senders)))
