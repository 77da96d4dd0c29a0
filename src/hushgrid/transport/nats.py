"""A client of core NATS over TLS, which keeps one connection up to any one of some servers.

It knows nothing of hushgrid, has no thread or timer of its own, and holds no buffer while idle, so a process
can run thousands. Reply subjects are ignored. Whatever was in flight when a connection ended is lost.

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
_RECORD_BYTES = 1 << 14  # TLS gives no more in one read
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
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


class NatsClient:
    _scratch = memoryview(bytearray(_RECORD_BYTES))  # shared: emptied before anything else can run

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
        self._tls: ssl.SSLSocket | None = None
        self._received = bytearray()
        self._unsent = bytearray()
        self._blocked = False
        self._quiet_s = 0.0
        self._ping_at_s = _IDLE_PING_AFTER_S
        self._pinged = False
        self._ticked_at = time.monotonic()
        self._dialling = loop.create_task(self._dial(0.0))

    @property
    def up(self) -> bool:
        return self._tls is not None

    @property
    def has_room(self) -> bool:
        """Whether the socket has taken all that was published. The owner is told when that is so again."""
        return self._tls is not None and not self._blocked

    def publish(self, subject: bytes, payload: bytes) -> None:
        """Written at once, or lost if there is no connection or a long backlog. Never calls the owner."""
        if len(self._unsent) > _LARGEST_MESSAGE_BYTES:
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
        if self._tls is None:
            return
        self._quiet_s += min(self._ticked_at - before, _LONGEST_TICK_S)
        if self._quiet_s > self._ping_at_s + _ANSWER_S:
            self._lose(self._tls, "it does not answer")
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
                    tls = await self._log_in()
                break
            except OSError as error:
                self._leave(str(error) or "it does not answer")
            wait_s = min(max(1.5 * wait_s, _FIRST_RETRY_S), _LONGEST_RETRY_S)
            allowed_s = min(allowed_s + 1, _LONGEST_DIAL_S)
        self._tls = tls
        self._heard()
        self._loop.add_reader(tls.fileno(), self._readable, tls)
        self._send(b"".join(b"SUB %b %d\r\n" % each for each in self._subscriptions.items()))
        self._owner.broker_up(self._server)

    async def _log_in(self) -> ssl.SSLSocket:
        context, token = self._credentials()
        with contextlib.ExitStack() as on_failure:
            plain = on_failure.enter_context(await tcp.connect(self._server))
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._read_until(plain, b"\r\n")  # its INFO, which comes before TLS and so is not believed
            name, _ = parse_address(self._server)
            tls = context.wrap_socket(plain, server_hostname=name, do_handshake_on_connect=False)
            on_failure.enter_context(tls)
            await self._when_read(tls, tls.do_handshake)
            options = {"jwt": token, "verbose": False, "tls_required": True}
            tls.sendall(b"CONNECT %b\r\nPING\r\n" % json.dumps(options).encode())
            self._received = bytearray(await self._read_until(tls, b"PONG\r\n"))
            on_failure.pop_all()
        return tls

    async def _read_until(self, connection: socket.socket, end: bytes) -> bytes:
        """Returns what came after it."""
        said = bytearray()
        while end not in said:
            before = len(said)
            await self._when_read(connection, lambda: said.extend(connection.recv(_RECORD_BYTES)))
            if not before < len(said) < _LONGEST_LINE_BYTES:
                raise _Refused(f"it hung up, after saying {bytes(said[-80:])!r}")
        return bytes(said.partition(end)[2])

    async def _when_read(self, connection: socket.socket, attempt: Callable[[], None]) -> None:
        """Repeat `attempt` until enough has arrived for it."""
        readable, descriptor = asyncio.Event(), connection.fileno()
        self._loop.add_reader(descriptor, readable.set)
        try:
            while True:
                with contextlib.suppress(BlockingIOError, ssl.SSLWantReadError):
                    return attempt()
                readable.clear()
                await readable.wait()
        finally:
            self._loop.remove_reader(descriptor)

    def _readable(self, tls: ssl.SSLSocket) -> None:
        turn_ends_at = time.monotonic() + _TURN_S
        try:
            while self._tls is tls:
                size = tls.recv_into(self._scratch)
                if not size:
                    raise _Refused("it hung up")
                self._heard()
                self._received += self._scratch[:size]
                self._deliver()
                if time.monotonic() > turn_ends_at:
                    break
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            pass
        except OSError as error:
            self._lose(tls, str(error))

    def _deliver(self) -> None:
        received, start = self._received, 0
        while (line_end := received.find(b"\r\n", start)) >= 0:
            line = bytes(received[start:line_end])
            if line.startswith(b"MSG "):
                subject, size = _subject_and_size(line)
                end = line_end + 2 + size
                if end + 2 > len(received):
                    break
                self._owner.broker_message(subject, received[line_end + 2 : end])
                line_end = end
            elif line == b"PING" and not self._blocked:
                self._send(b"PONG\r\n")
            elif line.startswith(b"-ERR"):
                raise _Refused(f"it said {line[:200]!r}")
            start = line_end + 2
        del received[:start]
        if len(received) > _LARGEST_MESSAGE_BYTES + _LONGEST_LINE_BYTES:
            raise _Refused("it sent a line with no end")

    def _heard(self) -> None:
        self._quiet_s = 0.0
        self._ping_at_s = _IDLE_PING_AFTER_S
        self._pinged = False

    def _send(self, data: bytes) -> None:
        if self._tls is not None:
            self._unsent += data
            if not self._blocked:
                self._write(self._tls)

    def _write(self, tls: ssl.SSLSocket) -> None:
        try:
            while self._unsent:
                del self._unsent[: tls.send(self._unsent)]
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            self._blocked = True
            self._loop.add_writer(tls.fileno(), self._writable, tls)
        except OSError as error:
            self._blocked = True
            self._loop.call_soon(self._lose, tls, str(error))

    def _writable(self, tls: ssl.SSLSocket) -> None:
        self._heard()  # it is reading, and a ping would only wait behind the rest
        self._loop.remove_writer(tls.fileno())
        self._blocked = False
        self._write(tls)
        if not self._blocked:
            self._owner.broker_has_room()

    def _lose(self, tls: ssl.SSLSocket, why: str) -> None:
        if self._tls is tls:
            self._hang_up()
            self._leave(why)
            self._dialling = self._loop.create_task(self._dial(_FIRST_RETRY_S))

    def _leave(self, why: str) -> None:
        """The next is drawn, so that one server's clients spread over all the others."""
        left = self._server
        self._server = random.choice([server for server in self._servers if server != left] or [left])
        self._owner.broker_down(left, why)

    def _hang_up(self) -> None:
        if self._tls is not None:
            self._loop.remove_reader(self._tls.fileno())
            self._loop.remove_writer(self._tls.fileno())
            self._tls.close()
            self._tls = None
            self._received = bytearray()
            self._unsent = bytearray()
            self._blocked = False


def _subject_and_size(line: bytes) -> tuple[bytes, int]:
    """Of `MSG subject subscription [reply] size`."""
    words = line.split()
    if len(words) < 4 or not words[-1].isdigit() or len(words[-1]) > 8:
        raise _Refused(f"it said {line[:200]!r}")
    return words[1], int(words[-1])
