"""One mutual-TLS connection that carries frames.

    dialling -> handshake -> the owner admits the certificate -> welcome -> frames -> closed

In TLS 1.3 the caller finishes its handshake before it has been judged, so the answering end sends one
empty frame, the welcome, and only then is the link up for both. The node's logic holds this thread for
long steps, so `send` writes to the socket at once, and a read takes all that it can in one short turn.
TLS runs on memory buffers, so that one system call carries many records. `send` never calls back into the
owner.

The authority may call too (see `authority.enquiry`), and offer a directory. Its link never comes up.
"""

import asyncio
import socket
import ssl
import time
from collections import deque
from typing import Protocol

from hushgrid.fleet.identity import HOLDS_RECORDS, SPEAKS, is_the_authority, read_credential
from hushgrid.fleet.names import Credential, Peer
from hushgrid.system.errors import Rejected
from hushgrid.system.tcp import silent_for_s, unacknowledged_bytes
from hushgrid.transport import framing
from hushgrid.transport.fetching import MOST_FRAME_BYTES
from hushgrid.transport.peers import REPORT_EVERY_CPU_S

KEY_IN_USE = "key_in_use"
"""The one refusal that a caller is told of, in place of the welcome."""
BULK_CHUNK_BYTES = 1 << 18
_CHUNK_BYTES = 1 << 15  # a link's buffers never shrink, and a coordinator has thousands of links
_TURN_S = 0.01
_PIECE_OVERHEAD_BYTES = 256  # so that a queue of tiny frames is bounded too
_CERTIFICATE_EXPIRED = 10  # OpenSSL's X509_V_ERR_CERT_HAS_EXPIRED


class Owner(Protocol):
    loop: asyncio.AbstractEventLoop

    def admit(self, link: "Link", credential: Credential) -> None:
        """Raises `Rejected` to refuse the link."""

    def signed_directory(self) -> bytes: ...

    def authority_frame(self, link: "Link", frame: bytes) -> None: ...

    def link_up(self, link: "Link") -> None: ...

    def link_frame(self, link: "Link", frame: memoryview) -> None: ...

    def link_used(self, link: "Link", cpu_s: float) -> None:
        """What the handshake, or reading and handling frames, has cost since the last call."""

    def link_closed(self, link: "Link", reason: str | None) -> None:
        """`reason` is a counter's label if the link was dropped for a fault, not just lost."""


class Link:
    _scratch = memoryview(bytearray(BULK_CHUNK_BYTES))  # shared: emptied before anything else can run

    def __init__(self, owner: Owner, context: ssl.SSLContext, dialled: Peer | None) -> None:
        """Frames may be queued at once. Nothing moves until `start`."""
        self.dialled = dialled
        self.credential: Credential | None = None
        self.started_at: float | None = None
        self.up = False
        self.closed = False
        self.deframer = framing.Deframer(0)
        self.chunk_bytes = _CHUNK_BYTES
        self._owner = owner
        self._tcp: socket.socket | None = None
        self._sealed_in, self._sealed_out = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._sealed_in, self._sealed_out, server_side=dialled is None)
        self._queue: deque[memoryview] = deque()
        self._queued_bytes = 0
        self._unsent = memoryview(b"")
        self._blocked = False
        self._broken = False
        self._may_write = False
        self._turn_booked = False
        self._unreported_cpu_s = 0.0
        self._has_had_a_frame = False

    @property
    def peer(self) -> Peer:
        assert self.credential is not None
        return self.credential.peer

    @property
    def caller_holds_records(self) -> bool:
        return self._tls.selected_alpn_protocol() == HOLDS_RECORDS

    @property
    def newest_protocol(self) -> int:
        """Returns the newest that both ends speak, or zero if they share none."""
        number = (self._tls.selected_alpn_protocol() or "").partition(SPEAKS)[2]
        return int(number or 0)

    @property
    def is_sending(self) -> bool:
        """Whether anything that it was given has yet to reach the peer's machine."""
        return bool(self._queue or self._unsent or (self._tcp and unacknowledged_bytes(self._tcp)))

    def was_used_within(self, seconds: float) -> bool:
        """Returns whether the peer is still connected, and has sent frames so lately, read or not."""
        silent_s = silent_for_s(self._tcp) if self._tcp and self._has_had_a_frame else None
        return silent_s is not None and silent_s < seconds

    @property
    def binding(self) -> bytes:
        """Returns a value that its two ends share, and no other link has."""
        binding = self._tls.get_channel_binding()
        assert binding
        return binding

    def start(self, tcp: socket.socket) -> None:
        self._tcp, self.started_at = tcp, time.monotonic()
        self._owner.loop.add_reader(tcp.fileno(), self._readable)
        self._readable()

    def send(self, frame: bytes, limit_bytes: int) -> None:
        """A link that has `limit_bytes` waiting already is dropped, so what arrives never has a gap."""
        if self._broken or self.closed:
            return
        if self._queued_bytes > limit_bytes:
            self._break("queue_full")
            return
        for piece in framing.pieces(frame):
            self._queue.append(piece)
            self._queued_bytes += len(piece) + _PIECE_OVERHEAD_BYTES
        if self._tcp is not None:
            self._write()

    def close(self, reason: str | None = None) -> None:
        if self.closed:
            return
        self.closed = True
        self._queue.clear()
        if self._tcp is not None:
            self._owner.loop.remove_reader(self._tcp.fileno())
            self._owner.loop.remove_writer(self._tcp.fileno())
            self._tcp.close()
        self._owner.link_closed(self, reason)

    def _break(self, reason: str | None) -> None:
        self._broken = True
        self._owner.loop.call_soon(self._close_broken, reason)

    def _close_broken(self, reason: str | None) -> None:
        if self._tcp is not None:
            self._readable()  # the peer's last words may still be waiting
        self.close(reason)

    def _readable(self) -> None:
        was_up = self.up
        began_s = time.thread_time()
        self._take_turn()
        self._unreported_cpu_s += time.thread_time() - began_s
        if self.credential is not None and (self._unreported_cpu_s > REPORT_EVERY_CPU_S or not was_up):
            self._owner.link_used(self, self._unreported_cpu_s)
            self._unreported_cpu_s = 0.0

    def _take_turn(self) -> None:
        try:
            if not self._read() and not self._turn_booked:
                # Not left to the selector, which reports a socket that has failed only once.
                self._turn_booked = True
                self._owner.loop.call_soon(self._next_turn)
        except Rejected as refusal:
            self.close(refusal.args[0])
        except framing.Oversized:
            self.close("oversized")
        except MemoryError:
            self.close("out_of_memory")
        except ssl.SSLError as error:
            self._write()  # the alert that tells the peer why
            self.close(_reason(error))
        except OSError:
            self.close()

    def _next_turn(self) -> None:
        self._turn_booked = False
        self._readable()

    def _read(self) -> bool:
        """False if there is more, but it is other links' turn."""
        assert self._tcp is not None
        turn_ends_at = time.monotonic() + _TURN_S
        while True:
            if not self._may_write and not self.closed:
                self._shake_hands()
            if self._may_write:
                self._deliver(turn_ends_at)
            if self.closed or time.monotonic() > turn_ends_at:
                return self.closed
            try:
                size = self._tcp.recv_into(self._scratch, self.chunk_bytes)
            except BlockingIOError:
                return True
            if not size:
                raise ConnectionResetError
            self._sealed_in.write(self._scratch[:size])

    def _shake_hands(self) -> None:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            self._write()
            return
        certificate = self._tls.getpeercert() or {}
        try:
            if self.dialled is None and is_the_authority(certificate):
                self._may_write = True
                self.deframer.limit_bytes = MOST_FRAME_BYTES
                self.send(self._owner.signed_directory(), 0)
                return
            credential = read_credential(certificate)
        except (KeyError, ValueError) as error:
            raise Rejected("bad_certificate") from error
        try:
            self._owner.admit(self, credential)
        except Rejected as refusal:
            if refusal.args[0] == KEY_IN_USE:
                self._may_write = True
                self.send(KEY_IN_USE.encode(), 0)
            raise
        self.credential = credential
        self._may_write = True
        if self.dialled is None:
            self.send(b"", 0)
            self._come_up()
        self._write()

    def _come_up(self) -> None:
        self.up = True
        self._owner.link_up(self)

    def _deliver(self, turn_ends_at: float) -> None:
        """Hand over the frames in what has been received, until the turn ends."""
        deframer, tls = self.deframer, self._tls
        while not self.closed and (self._sealed_in.pending or tls.pending()):
            try:
                size: int = tls.read(len(deframer.room), deframer.room)  # type: ignore[assignment]
            except ssl.SSLWantReadError:
                break
            if not size:
                raise ConnectionResetError
            frame = deframer.filled(size)
            if frame is None:
                continue
            if self.up:
                self._has_had_a_frame = True
                self._owner.link_frame(self, frame)
            elif self.credential is None:
                self._owner.authority_frame(self, bytes(frame))
            elif frame == KEY_IN_USE.encode():
                raise Rejected(KEY_IN_USE)
            else:
                self._come_up()
            if time.monotonic() > turn_ends_at:
                break

    def _write(self) -> None:
        """Until everything is sent or the socket is full."""
        assert self._tcp is not None
        if self.closed:
            return
        try:
            while not self._broken and (self._unsent or self._seal()):
                self._unsent = self._unsent[self._tcp.send(self._unsent) :]
        except BlockingIOError:
            if not self._blocked:
                self._blocked = True
                self._owner.loop.add_writer(self._tcp.fileno(), self._write)
            return
        except OSError:
            self._break(None)
        if self._blocked:
            self._blocked = False
            self._owner.loop.remove_writer(self._tcp.fileno())

    def _seal(self) -> bool:
        """Encrypt the next chunk, while it will still be in cache when it is sent."""
        queue, room = self._queue, self.chunk_bytes
        while queue and room > 0 and self._may_write:
            size = self._tls.write(queue[0][:room])
            room -= size
            self._queued_bytes -= size
            if size < len(queue[0]):
                queue[0] = queue[0][size:]
            else:
                queue.popleft()
                self._queued_bytes -= _PIECE_OVERHEAD_BYTES
        self._unsent = memoryview(self._sealed_out.read())
        return bool(self._unsent)


def _reason(error: ssl.SSLError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return "expired" if error.verify_code == _CERTIFICATE_EXPIRED else "bad_certificate"
    return "refused_by_peer" if "ALERT" in str(error) else "bad_tls"
