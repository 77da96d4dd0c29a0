"""The two ways to agree on a session's keys.

With the product's own nodes it is the product's `Session`. Between two of the swarm's homes it is a
`Pretence`: the same packets, of the same size, with no signature or key exchange behind them.
"""

import hashlib
import os
from functools import lru_cache, partial
from types import SimpleNamespace
from typing import Self, cast
from unittest.mock import patch

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.exchange import KEY_BYTES
from hushgrid.fleet.identity import Identity, vouched_for
from hushgrid.fleet.names import Peer
from hushgrid.transport.session import HELLO, SESSION_ID, WELCOME, Session
from hushgrid_testbed.cluster.roster import Enrolled

from .peers import peer_of

_NO_SIGNATURE = bytes(64)


class Pretence:
    def __init__(self, enrolled: Enrolled, start: bytes) -> None:
        self.greeting = start + _NO_SIGNATURE + enrolled.certificate
        self.id = start[SESSION_ID]
        self._sending = self._receiving = hashlib.sha256(self.id).digest()

    @classmethod
    def call(cls, enrolled: Enrolled) -> Self:
        return cls(enrolled, HELLO + os.urandom(KEY_BYTES))

    @classmethod
    def answer(cls, enrolled: Enrolled, hello: bytes) -> Self:
        return cls(enrolled, WELCOME + hello[1 : 1 + KEY_BYTES] + bytes(KEY_BYTES))


Handshake = Session | Pretence


class Handshakes:
    def __init__(self, authority: bytes, is_of_the_swarm: bytes) -> None:
        """`is_of_the_swarm` has a flag for each host of the fleet."""
        self._vouched_for = partial(vouched_for, authority)
        self._is_of_the_swarm = is_of_the_swarm
        self._answer = lru_cache(maxsize=1024)(self._answer_truly)
        """A hello that is said again must get the same welcome."""
        patch("hushgrid.transport.session.AESGCM", bytes).start()  # so that a session shows its keys

    def call(self, enrolled: Enrolled, peer: int) -> Handshake:
        if peer >= 0 and self._is_of_the_swarm[peer]:
            return Pretence.call(enrolled)
        return Session.call(self._identity(enrolled), peer_of(peer))

    def answer(self, enrolled: Enrolled, peer: int, hello: bytes) -> Handshake:
        return (
            Pretence.answer(enrolled, hello)
            if self._is_of_the_swarm[peer]
            else self._answer(enrolled, peer, hello)
        )

    def take_welcome(self, enrolled: Enrolled, handshake: Handshake, welcome: bytes) -> None:
        if isinstance(handshake, Session):
            handshake.welcomed(self._identity(enrolled), welcome)

    def _answer_truly(self, enrolled: Enrolled, peer: int, hello: bytes) -> Session:
        return Session.answer(self._identity(enrolled), peer_of(peer), hello)

    def _identity(self, enrolled: Enrolled) -> Identity:
        """Returns as much of one as a session takes. A whole one would be most of a home's memory."""
        identity = SimpleNamespace(
            key=Ed25519PrivateKey.from_private_bytes(enrolled.key),
            certificate=enrolled.certificate,
            credential=SimpleNamespace(peer=Peer("host", enrolled.number)),
            vouched_for=self._vouched_for,
        )
        return cast(Identity, identity)


def keys_of(handshake: Handshake) -> tuple[bytes, bytes]:
    """Returns the key for sending, and that for receiving."""
    return cast(tuple[bytes, bytes], (handshake._sending, handshake._receiving))
