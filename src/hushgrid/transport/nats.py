"""A client of core NATS over TLS, which keeps one connection up to any one of some servers.

It knows nothing of hushgrid, and has no thread or timer of its own, so a process can run thousands.
 Reply subjects are ignored. Whatever was in flight when a connection ended is lost.

A frozen server's kernel still answers, so a server that has been quiet is pinged, and left if it stays quiet.
"""

import asyncio
import contextlib
import functools
import json
import random
import socket
import ssl
import time
from collections.abc import Callable, Sequence
from typing import Protocol

from hushgrid.system import tcp
from hushgrid.system.addresses import parse_address

_LARGEST_MESSAGE_BYTES = 1 << 20  # a server's default
_LONGEST_LINE_BYTES = 1 << 16
_CHUNK_BYTES = 1 << 18
_TURN_S = 0.01
_PING_AFTER_S = 1.0  # of quiet, if something has been published meanwhile
_IDLE_PING_AFTER_S = 10.0
_ANSWER_S = 3.0
_LONGEST_TICK_S = 0.5  # any more is this process's own stall
_FIRST_RETRY_S = 0.1
_LONGEST_RETRY_S = 2.0
_LONGEST_DIAL_S = 15.0  # each failure allows longer, since a whole fleet may be dialling


class Owner(Protocol):
    def broker_up(self, address: str) -> None: ...

    def broker_down(self, address: str, why: str) -> None:
        """Also after each dial that fails."""

    def broker_message(self, subject: bytes, payload: bytearray) -> None: ...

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

    _scratch = memoryview(bytearray(_CHUNK_BYTES))  # shared: emptied before anything else can run

    def __init__(self, tcp: socket.socket, context: ssl.SSLContext, name: str) -> None:
        self.tcp = tcp
        self.received = bytearray()
        self.unsent = bytearray()
        self._sealed_in = ssl.MemoryBIO()
        self._sealed_out = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._sealed_in, self._sealed_out, server_hostname=name)

    async def log_in(self, token: str) -> None:
        loop = asyncio.get_running_loop()
        greeting = b""  # it comes before TLS, and so is not believed
        while not greeting.endswith(b"\n"):
            greeting = await self._hear(loop)
        options = {"jwt": token, "verbose": False, "tls_required": True}
        while not self._shake_hands():
            self._sealed_in.write(await self._hear(loop))
        self.seal(b"CONNECT %b\r\nPING\r\n" % json.dumps(options).encode())
        while b"PONG\r\n" not in self.received:
            self._unseal(await self._hear(loop))
            if b"-ERR" in self.received or len(self.received) > _LONGEST_LINE_BYTES:
                raise _Refused(f"it said {bytes(self.received[-80:])!r}")

    def read(self) -> bool:
        """Into `received`. False if that was all."""
        size = self.tcp.recv_into(self._scratch)
        if not size:
            raise _Refused("it hung up")
        self._unseal(self._scratch[:size])
        return size == _CHUNK_BYTES

    def seal(self, data: bytes) -> None:
        """Into `unsent`."""
        self._tls.write(data)
        self.unsent += self._sealed_out.read()

    def _unseal(self, sealed: bytes | memoryview) -> None:
        self._sealed_in.write(sealed)
        with contextlib.suppress(ssl.SSLWantReadError):
            while self._sealed_in.pending:
                size: int = self._tls.read(_CHUNK_BYTES, self._scratch)  # type: ignore[assignment]
                if not size:
                    return
                self.received += self._scratch[:size]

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


class NatsClient:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        servers: Sequence[str],
        first: int,
        credentials: Callable[[], tuple[ssl.SSLContext, str]],
        owner: Owner,
    ) -> None:
        """`credentials` gives the TLS settings and a bearer JWT, afresh for each dial."""
        self._loop = loop
        self._servers = servers
        self._server = servers[first % len(servers)]
        self._credentials = credentials
        self._owner = owner
        self._subscriptions: dict[bytes, int] = {}
        self._subscriptions_made = 0
        self._connection: _Connection | None = None
        self._blocked = False
        self._quiet_s = 0.0
        self._ping_at_s = _IDLE_PING_AFTER_S
        self._pinged = False
        self._ticked_at = time.monotonic()
        self._dialling = loop.create_task(self._dial(0.0))

    @property
    def up(self) -> bool:
        return self._connection is not None

    @property
    def has_room(self) -> bool:
        """Whether the socket has taken all that was published. The owner is told when that is so again."""
        return self.up and not self._blocked

    def publish(self, subject: bytes, payload: bytes) -> None:
        """Written at once, or lost if there is no connection or a long backlog. Never calls the owner."""
        if self._connection and len(self._connection.unsent) > _LARGEST_MESSAGE_BYTES:
            return
        if not self._pinged:
            self._ping_at_s = min(self._ping_at_s, self._quiet_s + _PING_AFTER_S)
        self._send(b"PUB %b %d\r\n%b\r\n" % (subject, len(payload), payload))

    def subscribe_to(self, subjects: set[bytes]) -> None:
        """To these and no others, on every connection. The new ones start before the old ones end."""
        lines = []
        for subject in subjects - self._subscriptions.keys():
            self._subscriptions_made += 1
            self._subscriptions[subject] = self._subscriptions_made
            lines.append(b"SUB %b %d\r\n" % (subject, self._subscriptions_made))
        for subject in self._subscriptions.keys() - subjects:
            lines.append(b"UNSUB %d\r\n" % self._subscriptions.pop(subject))
        self._send(b"".join(lines))

    def tick(self) -> None:
        """Call a few times a second."""
        before, self._ticked_at = self._ticked_at, time.monotonic()
        if self._connection is None:
            return
        self._quiet_s += min(self._ticked_at - before, _LONGEST_TICK_S)
        if self._quiet_s > self._ping_at_s + _ANSWER_S:
            self._lose(self._connection, "it does not answer")
        elif self._quiet_s > self._ping_at_s and not self._pinged:
            self._pinged = True
            self._send(b"PING\r\n")

    def close(self) -> None:
        self._dialling.cancel()
        self._hang_up()

    async def _dial(self, wait_s: float) -> None:
        allowed_s = _ANSWER_S
        while True:
            await asyncio.sleep(random.uniform(0, wait_s))
            try:
                async with asyncio.timeout(allowed_s):
                    connection = await self._connect()
                break
            except OSError as error:
                self._leave(str(error) or "it does not answer")
            wait_s = min(max(1.5 * wait_s, _FIRST_RETRY_S), _LONGEST_RETRY_S)
            allowed_s = min(allowed_s + 1, _LONGEST_DIAL_S)
        self._connection = connection
        self._heard()
        self._loop.add_reader(connection.tcp.fileno(), self._readable, connection)
        self._send(b"".join(b"SUB %b %d\r\n" % each for each in self._subscriptions.items()))
        self._owner.broker_up(self._server)

    async def _connect(self) -> _Connection:
        context, token = self._credentials()
        with contextlib.ExitStack() as on_failure:
            plain = on_failure.enter_context(await tcp.connect(self._server))
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection = _Connection(plain, context, parse_address(self._server)[0])
            await connection.log_in(token)
            on_failure.pop_all()
        return connection

    def _readable(self, connection: _Connection) -> None:
        turn_ends_at, more = time.monotonic() + _TURN_S, True
        try:
            while more and self._connection is connection and time.monotonic() < turn_ends_at:
                more = connection.read()
                self._heard()
                self._deliver(connection.received)
        except BlockingIOError:
            pass
        except OSError as error:
            self._lose(connection, str(error))

    def _deliver(self, received: bytearray) -> None:
        while (size := received.find(b"\r\n")) >= 0:
            line, start = bytes(received[:size]), size + 2
            if line.startswith(b"MSG "):
                subject, size = _subject_and_size(line)
                if start + size + 2 > len(received):
                    break
                payload = received[start : start + size]
                del received[: start + size + 2]
                self._owner.broker_message(subject, payload)
                continue
            del received[:start]
            if line == b"PING" and not self._blocked:
                self._send(b"PONG\r\n")
            elif line.startswith(b"-ERR"):
                raise _Refused(f"it said {line[:200]!r}")
        if len(received) > _LARGEST_MESSAGE_BYTES + _LONGEST_LINE_BYTES:
            raise _Refused("it sent a line with no end")

    def _heard(self) -> None:
        self._quiet_s = 0.0
        self._ping_at_s = _IDLE_PING_AFTER_S
        self._pinged = False

    def _send(self, data: bytes) -> None:
        if self._connection:
            self._write(self._connection, data)

    def _write(self, connection: _Connection, data: bytes = b"") -> None:
        try:
            if data:
                connection.seal(data)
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

    def _lose(self, connection: _Connection, why: str) -> None:
        if self._connection is connection:
            self._hang_up()
            self._leave(why)
            self._dialling = self._loop.create_task(self._dial(_FIRST_RETRY_S))

    def _leave(self, why: str) -> None:
        """The next is drawn, so that one server's clients spread over all the others."""
        left = self._server
        self._server = random.choice([server for server in self._servers if server != left] or [left])
        self._owner.broker_down(left, why)

    def _hang_up(self) -> None:
        if self._connection:
            self._loop.remove_reader(self._connection.tcp.fileno())
            self._loop.remove_writer(self._connection.tcp.fileno())
            self._connection.tcp.close()
            self._connection = None
            self._blocked = False


def _subject_and_size(line: bytes) -> tuple[bytes, int]:
    """Of `MSG subject subscription [reply] size`."""
    words = line.split()
    if len(words) < 4 or not words[-1].isdigit() or len(words[-1]) > 8:
        raise _Refused(f"it said {line[:200]!r}")
    return words[1], int(words[-1])
