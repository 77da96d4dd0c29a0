"""A client of core NATS over TLS, which keeps one connection up to any one of some servers.

It knows nothing of hushgrid, and has no thread or timer of its own, so a process can run thousands.
Whatever was in flight when a connection ended is lost.

A server passes on a reply subject unchecked, and one that begins `$JS.ACK` after a carriage return replaces
the message's subject on its way through a second server. Such a message is delivered only if it came by a
subscription with no wildcard, which shows its true subject.

A frozen server's kernel still answers, so a server that has been quiet is pinged, and left if it stays quiet.
It may only be slow, and a login costs far more than a ping. So that connection is *set aside* while another
is dialled, and is taken up again if it speaks first.
"""

import asyncio
import contextlib
import functools
import json
import math
import random
import re
import socket
import ssl
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from hushgrid.system import lookups, tcp
from hushgrid.system.addresses import parse_address
from hushgrid.transport.link_clock import TICK_S, LinkClock

ANSWER_S = 3.0
"""A server has so long to answer a ping or a dial."""

_LARGEST_MESSAGE_BYTES = 1 << 20  # a server's default
_LONGEST_LINE_BYTES = 1 << 16
_CHUNK_BYTES = 1 << 18
_GATHER_BYTES = 1 << 16  # each write wakes the server
_TURN_S = 0.01
_PING_AFTER_S = 1.0  # of quiet, once the owner has asked for a check
_IDLE_PING_AFTER_S = 45.0  # a home's router may forget a connection after 60 s
_SUBSCRIBED_WITHIN_S = 0.5
_SILENCES, _SILENCES_WITHIN_S = 3, 25.0  # more than the failures of two brokers can explain
_FIRST_RETRY_S = 0.1
_LONGEST_RETRY_S = 2.0
_BRIEF_CONNECTION_S = 1.0  # it waits longer after one, or a line that drops each at once would alarm a guard
_LOG_IN_S = 15.0  # once a server has spoken. A whole fleet may be dialling, and giving up wastes its work
# A sender chooses the subject, the reply subject and how the size is spelt: all but a space or a line feed.
_MSG = re.compile(rb"MSG ([^ \n]*) (\d{1,18}) (?:([^\n]*) )?(\d{1,18})\r\n")
_REPLACES_THE_SUBJECT = b"$JS.ACK"
_RECORD_BYTES = 1 << 14  # the most that TLS puts in one. The last read may have left a part of one
_SCRATCH = memoryview(
    bytearray(_CHUNK_BYTES + 2 * _RECORD_BYTES)
)  # shared: emptied before anything else runs

Credentials = Callable[[], tuple[ssl.SSLContext, str]]
"""Gives the TLS settings and a bearer JWT, afresh for each dial."""


class Owner(Protocol):
    def broker_up(self, address: str) -> None: ...

    def broker_down(self, address: str, why: str) -> None:
        """Also after each dial that fails."""

    def broker_message(self, subject: bytes, payload: bytes) -> None: ...

    def broker_has_room(self) -> None: ...


class _Refused(OSError):
    """The server said no, or made no sense."""


@functools.lru_cache(maxsize=4)
def trusting(authorities_pem: str) -> ssl.SSLContext:
    """Shared, since a context is larger than a connection."""
    context = ssl.create_default_context(cadata=authorities_pem)
    tcp.tune_tls(context)
    return context


class _Connection:
    """TLS runs on memory buffers, so that one system call carries many records."""

    __slots__ = (
        "_sealed_in", "_sealed_out", "_tls", "has_backlog", "received", "tcp", "turn_booked", "unsent",
    )  # fmt: skip

    def __init__(self, tcp: socket.socket, context: ssl.SSLContext, name: str) -> None:
        self.tcp = tcp
        self.received = b""
        self.has_backlog = False
        """The last turn ended before all that was received had been looked at."""
        self.unsent = bytearray()
        self.turn_booked = False
        self._sealed_in = ssl.MemoryBIO()
        self._sealed_out = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._sealed_in, self._sealed_out, server_hostname=name.rstrip("."))

    async def await_greeting(self) -> None:
        """It comes before TLS, and so is not believed."""
        while not (await self._hear(asyncio.get_running_loop())).endswith(b"\n"):
            pass

    async def log_in(self, token: str) -> None:
        loop = asyncio.get_running_loop()
        options = {"jwt": token, "verbose": False, "tls_required": True}
        while not self._shake_hands():
            self._sealed_in.write(await self._hear(loop))
        self.unsent += self.seal(b"CONNECT %b\r\nPING\r\n" % json.dumps(options).encode())
        while b"PONG\r\n" not in self.received:
            self._unseal(await self._hear(loop))
            if b"-ERR" in self.received or len(self.received) > _LONGEST_LINE_BYTES:
                raise _Refused(f"it said {self.received[-80:]!r}")

    def read(self) -> None:
        """Into `received`. Raises `BlockingIOError` if there is nothing."""
        size = self.tcp.recv_into(_SCRATCH, _CHUNK_BYTES)
        if not size:
            raise _Refused("it hung up")
        self._unseal(_SCRATCH[:size])

    def seal(self, data: bytes) -> bytes:
        self._tls.write(data)
        return self._sealed_out.read()

    def _unseal(self, sealed: bytes | memoryview) -> None:
        self._sealed_in.write(sealed)
        filled = 0
        try:
            while self._sealed_in.pending:
                size: int = self._tls.read(_RECORD_BYTES, _SCRATCH[filled:])  # type: ignore[assignment]
                if not size:
                    break
                filled += size
        except ssl.SSLWantReadError:
            pass
        self.received += _SCRATCH[:filled]

    def _shake_hands(self) -> bool:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            self.unsent += self._sealed_out.read()
            return False
        return True

    async def _hear(self, loop: asyncio.AbstractEventLoop) -> bytes:
        """The answer to what is unsent."""
        await loop.sock_sendall(self.tcp, bytes(self.unsent))
        self.unsent.clear()
        if heard := await loop.sock_recv(self.tcp, _LONGEST_LINE_BYTES):
            return heard
        raise _Refused("it hung up")


class _SetAside(NamedTuple):
    connection: _Connection
    server: str
    subscriptions: dict[bytes, int]
    """Those that its server knows of."""
    left_alive_at: float | None


class NatsClient:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        servers: Sequence[str],
        first: int,
        credentials: Credentials,
        owner: Owner,
    ) -> None:
        self.redial_within_s = 0.0
        """Clients that lose their server together must not all dial the next at once."""
        self.on_reply_subject: Callable[[bytes | None, int], None] = lambda subject, size: None
        """Told of each message that has one, and its size. Its own subject is None if it can't be known."""
        self.on_return: Callable[[bool], None] | None = None
        """Told in place of `broker_up` when a connection that was set aside speaks, which has lost nothing.

        It is given whether a dial had begun by then."""
        self._has_dialled = False
        self._loop = loop
        self._note_servers(servers)
        self._server = servers[first % len(servers)]
        self._credentials = credentials
        self._owner = owner
        self._subscriptions: dict[bytes, int] = {}
        self._subscriptions_made = 0
        self._subject_of: dict[int, bytes] = {}
        """By subscription."""
        self._connection: _Connection | None = None
        self._set_aside: _SetAside | None = None
        self._gave_up_at = (-math.inf,) * _SILENCES
        """When a new login last took the place of a connection that had fallen silent."""
        self._connected_at = 0.0
        self._heard_at = -math.inf
        self.left_alive_at: float | None = None
        """When the server of its last connection was last known to be alive. None until it tries another."""
        self._gathered = bytearray()
        self._is_write_booked = False
        self._blocked = False
        self.clock = LinkClock()
        self._ping_at = self._clear_at = math.inf
        self._pinged = False
        self._dialling = loop.create_task(self._dial(0.0))

    @property
    def up(self) -> bool:
        return self._connection is not None

    @property
    def server(self) -> str:
        return self._server

    @property
    def heard_at(self) -> float:
        """When any server last showed life, by the monotonic clock."""
        return self._heard_at

    @property
    def keeps_falling_silent(self) -> bool:
        """Whether one connection after another does, though logins pass. A wrong MTU does that."""
        return time.monotonic() < self._gave_up_at[0] + _SILENCES_WITHIN_S

    def could_move_to(self, server: str) -> bool:
        return server != self._server and server in self._servers

    @property
    def has_room(self) -> bool:
        """Whether the socket has taken all that was published. The owner is told when that is so again."""
        return self._connection is not None and not self._blocked

    @property
    def is_behind(self) -> bool:
        """Whether messages are waiting for it to read them, or for the server to."""
        return self._blocked or (self._connection is not None and self._connection.turn_booked)

    def publish(self, subject: bytes, payload: bytes) -> None:
        """Lost if there is no connection or a long backlog. Never calls the owner.

        Small messages from one turn of the event loop go in one write.
        """
        if not self._takes_more():
            return
        if not self._is_write_booked:
            self._is_write_booked = True
            self._loop.call_soon(self._end_turn)
        self._gathered += publication(subject, payload)
        if len(self._gathered) >= _GATHER_BYTES:
            self._send(b"")

    def check(self, within_s: float = _PING_AFTER_S) -> None:
        """Ping the server, unless it says something so soon."""
        if not self._pinged:
            self._ping_at = min(self._ping_at, self.clock.now() + within_s)

    def try_another(self, why: str) -> None:
        """Leave this server, if there is another."""
        if self._connection and len(set(self._servers)) > 1:
            self._heard()
            self._lose(self._connection, why)

    def move_to(self, server: str, why: str) -> None:
        if self._connection and self.could_move_to(server):
            self._heard()
            self._lose(self._connection, why)
            self._server = server

    def use(self, servers: Sequence[str], first: int) -> None:
        """These from now on. It stays with its server, if that is among them."""
        self._note_servers(servers)
        if self._server not in servers and self._connection:
            self._lose(self._connection, "it is no longer one of this node's")
            self._server = servers[first % len(servers)]

    def subscribe_to(self, subjects: set[bytes], *, may_cross_a_route: bool = True) -> None:
        """To these and no others, on every connection. The new ones start before the old ones end.

        A subject may be followed by a space and a queue group.
        """
        before = dict(self._subscriptions)
        kept = self._set_aside.subscriptions if self._set_aside else {}
        for subject in subjects - before.keys():
            self._subscriptions_made += 1
            self._subscriptions[subject] = number = kept.get(subject, self._subscriptions_made)
            self._subject_of[number] = subject
        for subject in before.keys() - subjects:
            del self._subject_of[self._subscriptions.pop(subject)]
        self._send_subscriptions(before, may_cross_a_route)

    def tick(self) -> float:
        """Returns the seconds until the next is due. To wait longer than `TICK_S`, tell the clock."""
        if self._connection is None:
            return math.inf
        self.clock.run_for(TICK_S)
        if self.clock.now() >= self._clear_at:
            self._clear_the_servers_cache()
        due_in_s = self._ping_at - self.clock.now()
        if due_in_s < -ANSWER_S:
            aside = _SetAside(self._connection, self._server, dict(self._subscriptions), self.left_alive_at)
            self._lose(self._connection, "it does not answer", aside)
        elif due_in_s < 0 and not self._pinged:
            self._pinged = True
            self._send(b"PING\r\n")
        return min(due_in_s, self._clear_at - self.clock.now())

    def close(self) -> None:
        self._dialling.cancel()
        self._send(b"")
        self._hang_up()
        self._close_what_is_set_aside()

    def _send_subscriptions(self, known: dict[bytes, int], may_cross_a_route: bool = True) -> None:
        """Takes those that the server has."""
        wanted = self._subscriptions.items()
        new = [b"SUB %b %d\r\n" % each for each in wanted if each not in known.items()]
        ended = [b"UNSUB %d\r\n" % each[1] for each in known.items() if each not in wanted]
        self._send(b"".join(new + ended))
        if new and may_cross_a_route and self._connection:
            self._clear_at = self.clock.now() + _SUBSCRIBED_WITHIN_S

    def _clear_the_servers_cache(self) -> None:
        """A server caches who reads each subject that comes over a route, until any subscription changes.

        It can miss one that is made while it fills that cache. So this makes another, and ends it at once.
        """
        self._clear_at = math.inf
        if subject := min(self._subscriptions, key=lambda each: b" " in each, default=None):
            self._send(b"SUB %b 0\r\nUNSUB 0\r\n" % subject)

    def _note_servers(self, servers: Sequence[str]) -> None:
        self._servers = servers
        for server in servers:
            lookups.begin(parse_address(server)[0])

    async def _dial(self, wait_s: float) -> None:
        allowed_s = ANSWER_S
        while True:
            await asyncio.sleep(random.uniform(0, wait_s))
            self._has_dialled = True
            try:
                connection = await self._connect(allowed_s)
                break
            except OSError as error:
                self._leave(str(error) or "it does not answer")
            wait_s = max(min(1.5 * wait_s, _LONGEST_RETRY_S), _FIRST_RETRY_S, self.redial_within_s)
            allowed_s = min(allowed_s + 1, _LOG_IN_S)
        if self._set_aside:
            self._gave_up_at = (*self._gave_up_at[1:], time.monotonic())
        self._close_what_is_set_aside()
        self._connected_at = time.monotonic()
        self._take_up(connection, {})
        self._owner.broker_up(self._server)

    def _take_up(self, connection: _Connection, subscriptions: dict[bytes, int]) -> None:
        self._connection = connection
        self.clock.run_for(TICK_S)
        self._heard()
        self._loop.add_reader(connection.tcp.fileno(), self._readable, connection)
        self._write(connection)
        self._send_subscriptions(subscriptions)

    def _hear_what_is_set_aside(self, aside: _SetAside) -> None:
        try:
            aside.connection.read()
        except BlockingIOError:
            return None
        except OSError:
            return self._close_what_is_set_aside()
        if aside.server not in self._servers:
            return self._close_what_is_set_aside()
        self._dialling.cancel()
        self._server, self.left_alive_at = aside.server, aside.left_alive_at
        if self.on_return:
            self.on_return(self._has_dialled)
        self._set_aside, aside.connection.has_backlog = None, True
        self._take_up(aside.connection, aside.subscriptions)
        if self.on_return:
            self._owner.broker_has_room()
        else:
            self._owner.broker_up(self._server)
        return self._readable(aside.connection)

    def _close_what_is_set_aside(self) -> None:
        if self._set_aside:
            self._loop.remove_reader(self._set_aside.connection.tcp.fileno())
            self._set_aside.connection.tcp.close()
            self._set_aside = None

    async def _connect(self, allowed_s: float) -> _Connection:
        context, token = self._credentials()
        with contextlib.ExitStack() as on_failure:
            async with asyncio.timeout(allowed_s):
                plain = on_failure.enter_context(await tcp.connect(self._server))
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection = _Connection(plain, context, parse_address(self._server)[0])
                await connection.await_greeting()
            async with asyncio.timeout(_LOG_IN_S):
                await connection.log_in(token)
            on_failure.pop_all()
        return connection

    def _readable(self, connection: _Connection) -> None:
        """Reads to the end, in turns. The selector reports a socket that has failed only once."""
        turn_ends_at = time.monotonic() + _TURN_S
        try:
            while self._connection is connection and not connection.turn_booked:
                if not connection.has_backlog:
                    connection.read()
                self._heard()
                self._deliver(connection, turn_ends_at)
                if time.monotonic() > turn_ends_at:
                    connection.turn_booked = True
                    self._loop.call_soon(self._next_turn, connection)
        except BlockingIOError:
            pass
        except OSError as error:
            self._lose(connection, str(error))

    def _next_turn(self, connection: _Connection) -> None:
        connection.turn_booked = False
        self._readable(connection)

    def _deliver(self, connection: _Connection, turn_ends_at: float) -> None:
        """At least one message. A single read may hold thousands, so the clock is looked at after each."""
        received, at, length = connection.received, 0, len(connection.received)
        connection.has_backlog = False
        while at < length and self._connection is connection:
            if at and time.monotonic() > turn_ends_at:
                connection.received, connection.has_backlog = received[at:], True
                return
            if line := _MSG.match(received, at):
                subject, subscription, reply, size = line.groups()
                start = line.end()
                end = start + int(size)
                if end + 2 > length:
                    break
                at = end + 2
                if reply is not None:
                    subject = self._true_subject(subject, subscription, reply, size)
                if subject:
                    self._owner.broker_message(subject, received[start:end])
            elif (end := received.find(b"\r\n", at)) >= 0:
                self._obey(received[at:end])
                at = end + 2
            else:
                break
        connection.received = received[at:]
        if len(connection.received) > _LARGEST_MESSAGE_BYTES + _LONGEST_LINE_BYTES:
            raise _Refused("it sent a line with no end")

    def _true_subject(self, subject: bytes, subscription: bytes, reply: bytes, size: bytes) -> bytes | None:
        known: bytes | None = subject
        if reply.startswith(_REPLACES_THE_SUBJECT):
            wanted = self._subject_of.get(int(subscription), b"*").partition(b" ")[0]
            known = None if b"*" in wanted else wanted
        self.on_reply_subject(known, int(size))
        return known

    def _obey(self, line: bytes) -> None:
        if line == b"PING" and not self._blocked:
            self._send(b"PONG\r\n")
        elif line.startswith((b"-ERR", b"MSG ")):
            raise _Refused(f"it said {line[:200]!r}")

    def _heard(self) -> None:
        self._heard_at = time.monotonic()
        self._ping_at = self.clock.now() + _IDLE_PING_AFTER_S
        self._pinged = False

    def _takes_more(self) -> bool:
        return self._connection is not None and len(self._connection.unsent) <= _LARGEST_MESSAGE_BYTES

    def _end_turn(self) -> None:
        self._is_write_booked = False
        self._send(b"")

    def _send(self, data: bytes) -> None:
        """After all that has been gathered."""
        whole, self._gathered = self._gathered, bytearray()
        whole += data
        if self._connection and whole:
            self._write(self._connection, bytes(whole))

    def _write(self, connection: _Connection, data: bytes = b"") -> None:
        try:
            if data:
                connection.unsent += connection.seal(data)
            while connection.unsent and not self._blocked:
                del connection.unsent[: connection.tcp.send(connection.unsent)]
        except BlockingIOError:
            self._blocked = True
            self._loop.add_writer(connection.tcp.fileno(), self._writable, connection)
        except OSError as error:
            self._blocked = True
            self._loop.call_soon(self._lose, connection, str(error))

    def _writable(self, connection: _Connection) -> None:
        self._heard()  # it is reading, and a ping would only wait behind the rest
        self._loop.remove_writer(connection.tcp.fileno())
        self._blocked = False
        self._write(connection)
        if not self._blocked:
            self._owner.broker_has_room()

    def _lose(self, connection: _Connection, why: str, aside: _SetAside | None = None) -> None:
        if self._connection is connection:
            self._set_aside, self._has_dialled = aside, False
            self._hang_up()
            self._leave(why)
            too_brief_s = _BRIEF_CONNECTION_S - (time.monotonic() - self._connected_at)
            wait_s = max(_FIRST_RETRY_S, self.redial_within_s, too_brief_s)
            self._dialling = self._loop.create_task(self._dial(wait_s))

    def _leave(self, why: str) -> None:
        """The next is drawn, so that one server's clients spread over all the others."""
        left = self._server
        self._server = random.choice([server for server in self._servers if server != left] or [left])
        if self._server != left:
            self.left_alive_at = self._heard_at
        self._owner.broker_down(left, why)

    def _hang_up(self) -> None:
        if self._connection:
            self._loop.remove_reader(self._connection.tcp.fileno())
            self._loop.remove_writer(self._connection.tcp.fileno())
            if aside := self._set_aside:
                self._loop.add_reader(aside.connection.tcp.fileno(), self._hear_what_is_set_aside, aside)
            else:
                self._connection.tcp.close()
            self._connection = None
            self.clock.run_for(0.0)
            self._gathered.clear()
            self._blocked = False


NewClient = Callable[..., NatsClient]
"""Takes what `NatsClient` does."""


def publication(subject: bytes, payload: bytes) -> bytes:
    return b"PUB %b %d\r\n%b\r\n" % (subject, len(payload), payload)
