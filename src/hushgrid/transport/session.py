"""What two nodes say to each other through a broker that they do not trust. No I/O.

    caller -> callee    HELLO    a fresh X25519 key, its certificate, and its signature on the names and key
    callee -> caller    WELCOME  likewise, and the signature covers both keys
    either way          PART     a piece of a frame, under AES-GCM with that direction's key
    either way          RESET    "I have no such session"
    callee -> caller    KNOCK    "if you are there, say something"
    host -> its cell    KNOCK    and where it is, if it has changed brokers: see `whereabouts`

This is the signed Diffie-Hellman exchange of ISO/IEC 9798-3. Its keys are never stored, so nothing from
before a restart can be replayed after it, and a node's stolen key opens no recording. A hello may itself be a
replay, so the callee believes in a session only once a part has come in it.

Parts are numbered, and one that is no newer than the last is refused. The number is also the nonce, which so
never repeats under one key. A lost part costs its own frame and no other.
Resets and knocks are not signed: forging them does no more than dropping messages would.

These packets are frozen. A later release may add kinds, and may put more after the certificate in a hello or
a welcome. The signature covers that too, and a reader that does not know it skips it.
"""

import struct
from collections import deque

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hushgrid.fleet.exchange import KEY_BYTES, derive_key
from hushgrid.fleet.identity import HOLDS_RECORDS, Identity
from hushgrid.fleet.names import Credential, Peer, peer_name
from hushgrid.system.errors import Rejected

HELLO, WELCOME, PART, RESET, KNOCK = b"H", b"W", b"P", b"R", b"K"
PART_BYTES = 1 << 17

_ID_BYTES = 8
_SIGNATURE_BYTES = 64
_CONTEXT = b"hushgrid session 2\0"
_PART_HEADER = struct.Struct(f">c{_ID_BYTES}s??Q")  # kind, session, first, last, number
_HEADER_BYTES = _PART_HEADER.size
_NONCE_AT = _HEADER_BYTES - 12
_FRAME_OVERHEAD_BYTES = 256  # so that a queue of tiny frames is bounded too
SESSION_ID = slice(1, 1 + _ID_BYTES)
"""It is how the caller's fresh key starts, and follows the kind in every packet but a knock."""


class Session:
    """Made by `call` or `answer`. Frames may be queued at once."""

    __slots__ = (
        "_names", "_next_part", "_parts_sent", "_pieces", "_pieces_bytes", "_public", "_queue", "_receiving",
        "_secret", "_sending", "_starts_a_frame", "calling", "credential", "greeting", "id", "peer",
        "queued_bytes",
    )  # fmt: skip

    def __init__(self, identity: Identity, peer: Peer, *, calling: bool) -> None:
        self.peer = peer
        self.calling = calling
        self.id = b""
        self.greeting = b""
        """This end's hello or welcome, for as long as it may have to be said again."""
        self.credential: Credential | None = None
        """The peer's, once the keys are agreed."""
        self.queued_bytes = 0
        ends = [identity.credential.peer, peer]
        self._names = " ".join(map(peer_name, ends if calling else ends[::-1])).encode() + b"\0"
        self._secret: X25519PrivateKey | None = X25519PrivateKey.generate()
        self._public = self._secret.public_key().public_bytes_raw()
        self._queue: deque[memoryview] | None = None  # an empty one is as large as all the rest
        self._starts_a_frame = True
        self._parts_sent = 0
        self._next_part = 0
        self._pieces: list[bytes] | None = None
        self._pieces_bytes = 0

    @classmethod
    def call(cls, identity: Identity, peer: Peer, holds_records: bool = False) -> "Session":
        session = cls(identity, peer, calling=True)
        session._greet(identity, HELLO + session._public, HOLDS_RECORDS.encode() if holds_records else b"")
        return session

    @classmethod
    def answer(cls, identity: Identity, peer: Peer, hello: bytes) -> "Session":
        """Raises `Rejected` unless `peer` said that hello to this node."""
        session = cls(identity, peer, calling=False)
        theirs = session._agree(identity, hello, HELLO)
        session._greet(identity, WELCOME + theirs + session._public)
        return session

    def welcomed(self, identity: Identity, welcome: bytes) -> None:
        """Raises `Rejected`, and changes nothing, unless the peer said that in answer to this hello."""
        self._agree(identity, welcome, WELCOME + self._public)
        self.greeting = b""

    def queue(self, frame: bytes) -> None:
        self._queue = self._queue or deque()
        self._queue.append(memoryview(frame))
        self.queued_bytes += len(frame) + _FRAME_OVERHEAD_BYTES

    def forget_queue(self) -> None:
        self._queue = None
        self.queued_bytes = 0
        self._starts_a_frame = True

    def next_part(self) -> bytes:
        """Of the oldest frame that is queued."""
        assert self._queue
        frame = self._queue.popleft()
        first, last = self._starts_a_frame, len(frame) <= PART_BYTES
        self._starts_a_frame = last
        self.queued_bytes -= len(frame) + _FRAME_OVERHEAD_BYTES if last else PART_BYTES
        if not last:
            self._queue.appendleft(frame[PART_BYTES:])
        elif not self._queue:
            self._queue = None
        return self.seal(frame[:PART_BYTES], first, last)

    def seal(self, piece: bytes | memoryview, first: bool = True, last: bool = True) -> bytes:
        """A frame that fits one part need not be queued, if nothing else is."""
        header = _PART_HEADER.pack(PART, self.id, first, last, self._parts_sent)
        self._parts_sent += 1
        return header + self._sending.encrypt(header[_NONCE_AT:], piece, header)

    def open(self, part: bytes, limit_bytes: int) -> bytes | None:
        """The frame that this part completes, if any. Raises `Rejected`."""
        header = part[:_HEADER_BYTES]
        if self.credential is None or len(header) < _HEADER_BYTES:
            raise Rejected("forged")
        _, _, first, last, number = _PART_HEADER.unpack(header)
        if number < self._next_part:
            raise Rejected("replayed")
        try:
            piece = self._receiving.decrypt(header[_NONCE_AT:], part[_HEADER_BYTES:], header)
        except InvalidTag as error:
            raise Rejected("forged") from error
        follows, self._next_part = number == self._next_part, number + 1
        self.greeting = b""
        pieces, self._pieces = self._pieces, None
        if first and last and len(piece) <= limit_bytes:
            return piece
        if first:
            pieces, self._pieces_bytes = [], 0
        elif pieces is None or not follows:
            return None
        self._pieces_bytes += len(piece)
        if self._pieces_bytes > limit_bytes or not (last or len(piece) == PART_BYTES):
            raise Rejected("oversized")
        pieces.append(piece)
        if last:
            return b"".join(pieces)
        self._pieces = pieces
        return None

    def _greet(self, identity: Identity, said: bytes, more: bytes = b"") -> None:
        """The signature covers the certificate too, since one certificate can be spelt in two ways."""
        signature = identity.key.sign(_CONTEXT + self._names + said + identity.certificate + more)
        self.greeting = said + signature + identity.certificate + more
        self.id = said[SESSION_ID]

    def _agree(self, identity: Identity, packet: bytes, start: bytes) -> bytes:
        """`packet` is `start`, the peer's fresh key, a signature and a certificate. Returns that key."""
        if self._secret is None:
            raise Rejected("replayed")
        signature_at = len(start) + KEY_BYTES
        theirs = packet[len(start) : signature_at]
        signature = packet[signature_at : signature_at + _SIGNATURE_BYTES]
        rest = packet[signature_at + _SIGNATURE_BYTES :]
        vouched = identity.vouched_for(_certificate_in(rest), self.peer)
        if vouched is None:
            raise Rejected("bad_certificate")
        credential, key = vouched
        try:
            Ed25519PublicKey.from_public_bytes(key).verify(
                signature, _CONTEXT + self._names + start + theirs + rest
            )
            shared = self._secret.exchange(X25519PublicKey.from_public_bytes(theirs))
        except (InvalidSignature, ValueError) as error:
            raise Rejected("forged") from error
        self._sending = AESGCM(derive_key(shared, _CONTEXT + self._names + self._public + theirs))
        self._receiving = AESGCM(derive_key(shared, _CONTEXT + self._names + theirs + self._public))
        self._secret = None
        self.credential = credential
        return theirs


def caller_holds_records(packet: bytes) -> bool:
    """Returns whether this is the hello of a host that says so."""
    return packet.startswith(HELLO) and packet.endswith(HOLDS_RECORDS.encode())


def _certificate_in(data: bytes) -> bytes:
    """Returns the DER value that `data` starts with. Its second byte says how many more give its length."""
    contents_at = 2 + int.from_bytes(data[1:2]) % 0x80
    return data[: contents_at + int.from_bytes(data[2:contents_at])]
