"""Invitations, and what a home and the enrolment service say to each other through a broker. No I/O.

An *invitation* is a private key, the authority's signed *grant* of one home to whoever holds that key, and
what it takes to reach the brokers. So issuing one changes nothing in the authority's books.

    home -> service    a signing request, signed by the invitation's key or, to renew, by the home's own
    service -> home    a refusal, or credentials encrypted to the home's key (HPKE, RFC 9180)

The authority signs each answer together with its request. The broker sees no private key, so all that it can
do with a request is repeat it, and a repeated request gets the same certificate.
Requests and answers only gain fields, at their ends, so that a home of any release can renew.

A grant's number becomes that certificate's serial number. So the register, which has every serial number,
shows which invitations are used, and it does so from the same write that enrols the home.
"""

import base64
import hashlib
import re
import secrets
import zlib
from datetime import UTC, datetime
from typing import Self, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.authority import MOST_DRAWN_SERIAL, request_pem
from hushgrid.fleet.exchange import ExchangeKey, encrypt_to
from hushgrid.market.timetable import Timetable
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.later_additions import decode_known

T = TypeVar("T")

GRACE_S = 7 * 86_400.0
"""The brokers take an invitation for so long after it expires, so that a join that was cut short can end."""

_SIGNATURE_BYTES = 64
_GRANT = b"hushgrid grant 1\0"
_REQUEST = b"hushgrid enrolment request 1\0"
_ANSWER = b"hushgrid enrolment answer 1\0"
_TEXT = re.compile(r"hushgrid-([0-9]{19})-([\w-]+)", re.ASCII)
_MOST_INVITATION_BYTES = 1 << 20


class Grant(msgspec.Struct, frozen=True, array_like=True):
    number: int
    key: bytes
    """The public half of the invitation's."""
    expires_at: float
    rating_kw: float
    for_host: int | None = None
    """Its holder takes over this host from the box that has it, and adds no home."""

    @property
    def expired(self) -> str:
        """What its holder is told then."""
        date = f"{datetime.fromtimestamp(self.expires_at, UTC):%Y-%m-%d %H:%M} UTC"
        return f"this invitation expired on {date}; ask the board for a new one"

    def signed(self, authority: Ed25519PrivateKey) -> bytes:
        return _sign(authority, _GRANT, self)

    @classmethod
    def open(cls, signed: bytes, authority: Ed25519PublicKey) -> Self:
        return _verify(authority, _GRANT, signed, cls)


def draw_number() -> int:
    return number_from(secrets.token_bytes(32))


def number_from(random: bytes) -> int:
    return MOST_DRAWN_SERIAL + 1 + int.from_bytes(random) % (MOST_DRAWN_SERIAL - 1)


def is_an_invitations(serial: int) -> bool:
    return serial > MOST_DRAWN_SERIAL


def invited_name(number: int) -> str:
    """What the broker knows the holder by."""
    return f"invited-{number}"


class Invitation(msgspec.Struct, frozen=True, array_like=True):
    authority: bytes
    """Its public key."""
    signed_grant: bytes
    key: bytes
    brokers: tuple[str, ...]
    broker_authority: str
    token: str

    @property
    def authority_key(self) -> Ed25519PublicKey:
        return Ed25519PublicKey.from_public_bytes(self.authority)

    @property
    def private_key(self) -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(self.key)

    @property
    def grant(self) -> Grant:
        return Grant.open(self.signed_grant, self.authority_key)

    def text(self) -> str:
        packed = base64.urlsafe_b64encode(zlib.compress(msgspec.msgpack.encode(self), 9))
        return f"hushgrid-{self.grant.number}-{packed.decode().rstrip('=')}"

    @classmethod
    def parse(cls, text: str) -> Self:
        """Mail may have broken it into lines, or it may be in a row of the CSV that `enroll` prints."""
        if len(found := [*_TEXT.finditer("".join(text.split()))]) != 1:
            raise BadInput('that is not one invitation, which is a long word that starts with "hushgrid-"')
        (match,) = found
        try:
            unpacker = zlib.decompressobj()
            packed = unpacker.decompress(base64.urlsafe_b64decode(match[2] + "=="), _MOST_INVITATION_BYTES)
            invitation = msgspec.msgpack.decode(packed, type=cls)
            grant = invitation.grant
            is_whole = unpacker.eof and not unpacker.unused_data and grant.number == int(match[1])
            fits = grant.key == invitation.private_key.public_key().public_bytes_raw()
            if not (is_whole and fits and [*map(parse_address, invitation.brokers)]):
                raise ValueError("its parts do not belong together")
        except (ValueError, zlib.error, msgspec.DecodeError, Rejected) as error:
            raise BadInput("this invitation is cut short, damaged or forged; copy all of it again") from error
        return invitation


class Request(msgspec.Struct, frozen=True, array_like=True):
    nonce: bytes
    """So that no earlier answer passes for this one's."""
    signing_request: bytes
    signed_grant: bytes
    """Empty in a renewal."""
    earned: bytes = b""
    """The certificate, in DER, that the invitation has already given this key. It shows a timely use."""

    @classmethod
    def make(cls, key: Ed25519PrivateKey, invitation: Invitation | None = None, earned: bytes = b"") -> bytes:
        signed_grant = invitation.signed_grant if invitation else b""
        request = cls(secrets.token_bytes(16), request_pem(key), signed_grant, earned)
        return _sign(invitation.private_key if invitation else key, _REQUEST, request)

    @classmethod
    def peek(cls, signed: bytes) -> Self:
        """Nothing in it is to be believed before `check`."""
        return _decode(signed[_SIGNATURE_BYTES:], cls)

    @classmethod
    def check(cls, signed: bytes, signer: Ed25519PublicKey) -> None:
        _verify(signer, _REQUEST, signed, cls)


class Credentials(msgspec.Struct, frozen=True, array_like=True):
    host: int
    certificate: bytes
    token: str
    authority_certificate: bytes
    timetable: Timetable
    directory: bytes
    """Its own cell's. Empty in a renewal."""


class Refusal(msgspec.Struct, frozen=True, array_like=True):
    reason: str
    """For the home's owner. The broker can read it."""
    is_final: bool = True


def sign_answer(authority: Ed25519PrivateKey, request: bytes, answer: Refusal | bytes) -> bytes:
    """`answer` is a refusal, or comes from `encrypt_credentials`."""
    return _sign(authority, _ANSWER + hashlib.sha256(request).digest(), answer)


def encrypt_credentials(credentials: Credentials, exchange_key: bytes) -> bytes:
    return encrypt_to(exchange_key, msgspec.msgpack.encode(credentials), _ANSWER)


def open_answer(
    authority: Ed25519PublicKey, request: bytes, signed: bytes, key: Ed25519PrivateKey
) -> Credentials | Refusal:
    """Raises `Rejected` unless the authority said it in answer to this request."""
    context = _ANSWER + hashlib.sha256(request).digest()
    answer: Refusal | bytes = _verify(authority, context, signed, Refusal | bytes)  # type: ignore[arg-type]
    if isinstance(answer, Refusal):
        return answer
    return _decode(ExchangeKey(key).decrypt(answer, _ANSWER), Credentials)


def _sign(key: Ed25519PrivateKey, context: bytes, content: object) -> bytes:
    body = msgspec.msgpack.encode(content)
    return key.sign(context + body) + body


def _verify(key: Ed25519PublicKey, context: bytes, signed: bytes, kind: type[T]) -> T:
    signature, body = signed[:_SIGNATURE_BYTES], signed[_SIGNATURE_BYTES:]
    try:
        key.verify(signature, context + body)
    except InvalidSignature as error:
        raise Rejected("forged") from error
    return _decode(body, kind)


def _decode(body: bytes, kind: type[T]) -> T:
    try:
        return decode_known(msgspec.msgpack.Decoder(kind), body)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise Rejected("malformed") from error
