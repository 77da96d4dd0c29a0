"""A node's sessions with one peer, through a broker: when to call, whether to let it in, and when it is gone.

Sessions run the same ways as direct links do, and outlive the connection to the broker. Nobody is told when a
peer dies, or starts again with no sessions, and a session that is idle costs no message. So:

- a node that has just connected speaks first: it calls those that it sends to, and knocks at those that
  should call it. Whichever end has lost its session says so, and the caller makes a new one;
- a host repeats that for a short while only, since a peer that comes back will speak first itself. It also
  calls once whenever it has something to send;
- whoever runs a cell never stops knocking at its hosts. It also knocks at one that does not answer, and then
  gives it up;
- it also knocks at a host that a broker's guard has seen leave, and again if that stays quiet. A follower
  sends it nothing else, and would never learn that it has died. A machine can also die with its connection
  open, so a coordinator asks a host of several agents, which can afford the answers, after any such quiet;
- a host calls whoever knocks at it or sends its cell's beacon, which may be any concentrator.

A host is charged for its answers too, by their receiver and by the broker's guard. So it heeds only a few
packets a second from any peer, besides the parts of their sessions, and no reset or knock can make it flood.
Whoever is not heeded says it again, as if it had been lost.
"""

import math
import random
from collections.abc import Callable
from typing import Protocol

from hushgrid.fleet.broker_access import subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import Rejected
from hushgrid.transport.beacon import BrokerTrial
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.outbox import Outbox
from hushgrid.transport.peers import QUEUE_BYTES, Events, frame_limit_bytes
from hushgrid.transport.session import HELLO, KNOCK, PART, RESET, SESSION_ID, WELCOME, Session
from hushgrid.transport.whereabouts import Move

FIRST_RETRY_S = 0.4
RETRY_GROWTH = 4  # a packet is seldom lost, and far more often in a queue or meant for a peer that is down
LONGEST_RETRY_S = FIRST_RETRY_S * RETRY_GROWTH**3  # a host stops there
_LOOK_EVERY_S = 1.0  # at a peer for which a limit is running
_KNOCK_AFTER = 0.75  # of `silence_s`, since a coordinator sent something that has had no answer
_QUIET_S = 25.0  # before a coordinator knocks at a host that owes it no answer
_GIVE_UP_AFTER = 0.5  # of `silence_s`, since it began to knock
_LATER_S_A_HOST = 0.01  # both waits are so much longer, since a large fleet under load is slow as a whole
_MOST_LATER_S = 30.0
_UNPREPARED_IDLE_S = 2.0  # such a neighbour would not knock after a restart ...
_UNPREPARED_HOME_IDLE_S = 60.0  # ... but with one home that costs one edge, and is cheaper than handshakes
_STRAY_PACKET_S = 1e-4  # as CPU time, so that a stream of them gets its sender cut off
_HEEDED_A_SECOND = 5  # of a peer's stray packets. Each draws two answers at most
_HEEDED_AT_ONCE_S = 4.0  # of that rate


class RateLimit:
    """On the stray packets that a host heeds."""

    __slots__ = ("_spent_until",)

    def __init__(self) -> None:
        self._spent_until = 0.0

    def allows(self, kind: bytes, now: float, hosts: int = 1) -> bool:
        """At the rate of so many hosts. Parts get half of a burst, which leaves room for the next hello."""
        spent_until = max(self._spent_until, now) + 1 / (_HEEDED_A_SECOND * hosts)
        if spent_until - now > _HEEDED_AT_ONCE_S / (2 if kind == PART else 1):
            return False
        self._spent_until = spent_until
        return True


class OwnEnd(Protocol):
    """What all of a node's contacts share."""

    me: Peer
    config: NodeConfig
    membership: FileMembership
    events: Events
    outbox: Outbox
    trial: BrokerTrial
    now: Callable[[], float]
    """By the `LinkClock`."""

    def tend_later(self, contact: "Contact") -> None:
        """At its `tend_at`, which has changed."""

    def keeps_calling(self, peer: Peer) -> bool: ...

    def expects_a_call(self, peer: Peer) -> bool: ...

    def has_time_for(self, peer: Peer, kind: bytes) -> bool: ...

    def take_hello(self, contact: "Contact", hello: bytes) -> None:
        """Has the contact `answer` it, now or in its turn."""

    def objection(self, session: Session) -> str | None: ...

    def own_move(self) -> Move | None:
        """Returns None unless this host has changed brokers since it started."""

    def note_move(self, peer: Peer, move: Move | None) -> None:
        """With None, a host has a new session, and so may have started again."""


class Contact:
    __slots__ = (
        "_called_at", "_doubt_at", "_is_watched", "_later_s", "_own", "_retry_s", "_sending_limit_bytes",
        "_sent_at", "_strays", "_subject", "_unconfirmed", "answered", "called", "is_shut_out", "limit_bytes",
        "peer", "tend_at", "unreported_cpu_s",
    )  # fmt: skip

    def __init__(self, own: OwnEnd, peer: Peer) -> None:
        self.peer = peer
        self.called: Session | None = None
        self.answered: Session | None = None
        self.is_shut_out = False
        self.unreported_cpu_s = 0.0
        self._own = own
        self._strays = RateLimit()
        self._subject = subject(peer_name(own.me), peer_name(peer)).encode()
        self._unconfirmed: Session | None = None
        """Its hello has been answered, and nothing has come in it yet."""
        self._called_at = 0.0
        """Or, if later, when frames began to wait for the answer."""
        self._sent_at = 0.0
        self._doubt_at = math.inf
        """When its quiet calls for a knock."""
        self._is_watched = False
        """Its quiet calls for a knock even while no answer is awaited."""
        self._retry_s = FIRST_RETRY_S
        """Beyond `LONGEST_RETRY_S`, nothing more is repeated."""
        self.follow_directory()
        self._tend_in(0.0)

    @property
    def sessions(self) -> list[Session]:
        return [session for session in (self.answered, self.called, self._unconfirmed) if session]

    def follow_directory(self) -> None:
        own = self._own
        self.limit_bytes = frame_limit_bytes(own.config, own.membership, self.peer, own.me)
        self._sending_limit_bytes = frame_limit_bytes(own.config, own.membership, own.me, self.peer)
        self._later_s = min(_LATER_S_A_HOST * own.membership.fleet.hosts, _MOST_LATER_S)

    def send(self, frame: bytes) -> None:
        own = self._own
        between_hosts = self.peer.role == own.me.role
        session = self.called or (self._call() if between_hosts else self.answered)
        if session is None or not (session.credential or between_hosts):
            return
        if len(frame) > self._sending_limit_bytes:
            return own.events.drop("too_large_to_send", self.peer)
        if session.queued_bytes > self._sending_limit_bytes + QUEUE_BYTES:
            return own.events.drop("queue_full", self.peer)
        if not session.calling:
            self._doubt_in(_KNOCK_AFTER * own.config.limits.silence_s + self._later_s)
        elif between_hosts and not (session.credential and own.keeps_calling(self.peer)):
            self._keep_from_lapsing(session)
        own.outbox.send(self._subject, session, frame)

    def receive(self, packet: bytes) -> None:
        """Raises `Rejected`."""
        session = self._session_in(packet)
        if not (session and packet[:1] == PART):
            return self._hear_stray(packet[:1], session, packet)
        try:
            frame = session.open(packet, self.limit_bytes)
        except Rejected:
            if session is self._unconfirmed:  # the caller may have taken the welcome of a copy of this node
                self.end(session)
            raise
        if session is self._unconfirmed:
            self._confirm(session)
        elif frame == b"" and self._own.me.runs_cells:
            self._own.events.is_back(self.peer)
        self._doubt_at = self._own.now() + _QUIET_S if self._is_watched else math.inf
        if self.peer.role != "host":
            self._own.trial.heard_frame()
        elif frame and session.calling:
            raise Rejected("wrong_way")
        if frame:
            self._own.events.frame(self.peer, frame)

    def answer(self, hello: bytes) -> None:
        """Raises `Rejected`."""
        if self.peer.role != "host":
            raise Rejected("wrong_peer")
        if (session := self._session_in(hello)) is None:
            session = Session.answer(self._own.membership.identity, self.peer, hello)
            if reason := self._own.objection(session):
                raise Rejected(reason)
            self._unconfirmed = session
        if session is self._unconfirmed:
            self._say(session.greeting)

    def hear_beacon(self, *, sender_is_new: bool) -> None:
        if not self._heeds(KNOCK):
            return
        if sender_is_new:  # it may be on an old directory, and so not knock at this host
            self._show_life()
        self._call_back()

    def may_have_left(self) -> None:
        """One of the host's connections to a broker has ended. It may have a newer one."""
        self._say(KNOCK)
        self._doubt_in(_QUIET_S)

    def speak_first(self) -> None:
        """This node has just connected to a broker."""
        self._retry_s = FIRST_RETRY_S
        self._show_life()
        if self.answered and self._own.expects_a_call(self.peer):
            self._say(KNOCK)  # it may have started again meanwhile, and called in vain
        self.retry()

    def say_goodbye(self) -> None:
        for session in self.sessions:
            self._say(RESET + session.id)

    def shut_out(self) -> None:
        for session in self.sessions:
            self.end(session)
        self.is_shut_out = True
        self._tend_in(0.0)

    def end(self, session: Session, *, tell: bool = True) -> None:
        self._own.outbox.forget(session)
        if tell:
            self._say(RESET + session.id)
        if session is self._unconfirmed:
            self._unconfirmed = None
            return
        self._tend_in(0.0)
        if session is self.called:
            self.called = None
        else:
            self.answered, self._doubt_at = None, math.inf
        if session.credential and self.peer.role != self._own.me.role:
            self._own.events.disconnected(self.peer)
        if session.credential and session.calling and not tell:
            self.retry()

    def tend(self) -> None:
        """Give up what has had its time, and retry the rest."""
        own, called = self._own, self.called
        now = own.now()
        if called and called.credential is None and now - self._called_at > own.config.limits.handshake_s:
            # The hello stands: new ones would keep a coordinator that is behind from ever catching up.
            called.forget_queue()
            if not own.keeps_calling(self.peer):
                self.called = None
        elif called and self._is_passing() and now - self._sent_at > self._idle_s():
            if called.credential and not called.queued_bytes:
                self.end(called)
        elif self.answered and now > self._doubt_at + self._knocks_for_s():
            self.end(self.answered)
        self.retry()

    def retry(self) -> None:
        """Say whatever is still unanswered, and note when to tend this peer again."""
        if self.is_shut_out:
            return
        now = self._own.now()
        if self.answered and now >= self._doubt_at:
            self._say(KNOCK)
        if self._retry_s <= LONGEST_RETRY_S and self._call_or_knock():
            self._tend_in(self._retry_s * random.uniform(0.5, 1.0))
            self._retry_s *= RETRY_GROWTH
            if self._own.me.runs_cells:
                self._retry_s = min(self._retry_s, LONGEST_RETRY_S)
        elif self.called and (self.called.queued_bytes or self._is_passing()):
            self._tend_in(_LOOK_EVERY_S)
        elif (doubted_s := now - self._doubt_at) < 0:
            self._tend_in(max(_LOOK_EVERY_S, -doubted_s))
        else:  # each knock waits as long as all before it, since the answers may be in a queue
            self._tend_in(max(_LOOK_EVERY_S, min(doubted_s, self._knocks_for_s() - doubted_s)))

    # What it hears.

    def _session_in(self, packet: bytes) -> Session | None:
        named = packet[SESSION_ID]
        for session in (self.answered, self.called, self._unconfirmed):
            if session and session.id == named:
                return session
        return None

    def _heeds(self, kind: bytes) -> bool:
        own = self._own
        if own.me.role != "host":
            return True
        return self._strays.allows(kind, own.now()) and own.has_time_for(self.peer, kind)

    def _hear_stray(self, kind: bytes, session: Session | None, packet: bytes) -> None:
        """Takes any packet but a part of one of its sessions."""
        self.unreported_cpu_s += _STRAY_PACKET_S
        if not self._heeds(kind):
            self._own.events.drop("too_many_strays", self.peer)
        elif kind == PART:
            self._say(RESET + packet[SESSION_ID])
        elif kind == HELLO:
            self._own.take_hello(self, packet)
        elif kind == WELCOME:
            if session and session.credential is None:
                self._take_welcome(session, packet)
        elif kind == RESET:
            if session:
                self.end(session, tell=False)
        elif kind == KNOCK and packet != KNOCK:
            self._own.note_move(self.peer, Move.read(packet))
        elif kind == KNOCK:
            self._show_life()
            self._call_back()
        else:
            raise Rejected("other_version")

    def _confirm(self, session: Session) -> None:
        if self.answered:
            self.end(self.answered, tell=False)
        self.answered, self._unconfirmed = session, None
        self._own.note_move(self.peer, None)
        fleet, host = self._own.membership.fleet, self.peer.number
        is_coordinator = self._own.me.role == "coordinator"
        self._is_watched = is_coordinator and not fleet.cell_of(host) and fleet.size_of(host) > 1
        self._came_up()

    def _take_welcome(self, session: Session, welcome: bytes) -> None:
        session.welcomed(self._own.membership.identity, welcome)
        if reason := self._own.objection(session):
            self.called = None
            raise Rejected(reason)
        self._send_an_empty_frame(session)
        self._came_up()

    def _came_up(self) -> None:
        self._retry_s = FIRST_RETRY_S
        self._tend_in(FIRST_RETRY_S)
        if self.peer.role != self._own.me.role:
            self._own.events.connected(self.peer)

    # What it says.

    def _call_or_knock(self) -> bool:
        """Whether a session is missing."""
        knocks = self.answered is None and self._own.expects_a_call(self.peer)
        if knocks:
            self._say(KNOCK)
        return self._repeat_hello() or knocks

    def _repeat_hello(self) -> bool:
        """Whether there was one to say."""
        called = self.called
        if called and called.credential:
            return False
        if called and self._own.membership.identity.certificate in called.greeting:
            self._say(called.greeting)
            return True
        self.called = None
        return self._own.keeps_calling(self.peer) and self._call() is not None

    def _call(self) -> Session | None:
        if self.called is None and not self.is_shut_out:
            membership = self._own.membership
            tells_of_records = membership.holds_records and self.peer.role == "coordinator"
            self.called = Session.call(membership.identity, self.peer, tells_of_records)
            self._called_at = self._own.now()
            self._tend_in(FIRST_RETRY_S)
            if not self._own.keeps_calling(self.peer):
                self._retry_s = FIRST_RETRY_S
            self._say(self.called.greeting)
        return self.called

    def _call_back(self) -> None:
        if not self._repeat_hello() and self.peer.runs_cells:
            self._call()

    def _show_life(self) -> None:
        """With an empty frame. A peer that has lost the session will say so."""
        if self.called and self.called.credential and not self.called.queued_bytes:
            self._send_an_empty_frame(self.called)

    def _send_an_empty_frame(self, session: Session) -> None:
        self._own.outbox.send(self._subject, session, b"")
        if self.peer.runs_cells and (move := self._own.own_move()):
            self._say(move.packet())

    def _say(self, packet: bytes) -> None:
        self._own.outbox.publish(self._subject, packet)

    # Its limits.

    def _doubt_in(self, seconds: float) -> None:
        """Unless the host says something first."""
        if (doubt_at := self._own.now() + seconds) < self._doubt_at:
            self._doubt_at = doubt_at
            self._tend_by(doubt_at)

    def _keep_from_lapsing(self, session: Session) -> None:
        now = self._sent_at = self._own.now()
        if session.credential is None and not session.queued_bytes and self._called_at + TICK_S < now:
            self._called_at = now
            self._say(session.greeting)
        self._tend_by(now + _LOOK_EVERY_S)

    def _is_passing(self) -> bool:
        """A host that is a neighbour only in this pass."""
        return self.peer.role == "host" and not self._own.keeps_calling(self.peer)

    def _idle_s(self) -> float:
        is_one_home = self._own.membership.fleet.size_of(self.peer.number) == 1
        return _UNPREPARED_HOME_IDLE_S if is_one_home else _UNPREPARED_IDLE_S

    def _knocks_for_s(self) -> float:
        """No pass waits for this. Giving up too soon costs a slow host its pass, and a handshake."""
        return _GIVE_UP_AFTER * self._own.config.limits.silence_s + self._later_s

    def _tend_in(self, seconds: float) -> None:
        self.tend_at = self._own.now() + seconds
        self._own.tend_later(self)

    def _tend_by(self, at: float) -> None:
        if at < self.tend_at:
            self.tend_at = at
            self._own.tend_later(self)
