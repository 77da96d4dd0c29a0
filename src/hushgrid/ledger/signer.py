"""Signing what a coordinator posts beside the ledger, and judging what is found there.

A signature covers the topic, the chain and the post's place in the order of posts. A post carries its
signer's certificate, since a coordinator may get a new key before the others get the directory that lists it.
"""

import hashlib
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import Generic, Literal, Self, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.fleet.directory import BadDirectory, Directory, RecordKey
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.identity import (
    CERTIFICATE_FILE,
    KEY_FILE,
    Identity,
    public_key,
    read_authority,
    vouched_for,
)
from hushgrid.fleet.names import Credential, Peer
from hushgrid.protocol.ledger import Topic, Unavailable
from hushgrid.system.errors import BadInput
from hushgrid.system.files import Watch
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.membership import KEPT_FILE, KEPT_KEY_FILE, FileMembership

T = TypeVar("T")
Verdict = Literal["genuine", "superseded", "revoked", "other_chain", "forged"]

_CONTEXT = b"hushgrid post 1\0"
_SMALL_BYTES = 1 << 12  # or each version of a page of times would stay in the cache


class Signed(msgspec.Struct, frozen=True, array_like=True):
    coordinator: int
    certificate: bytes
    chain: tuple[float | None, float | None]
    """Its first gate and its period. Each chain numbers its intervals from 0."""
    at: float
    """The time, or later if that is needed to follow every post that its signer knew of."""
    body: bytes
    signature: bytes = b""

    def statement(self, topic: Topic) -> bytes:
        named = topic, self.coordinator, self.certificate, self.chain, self.at
        return _CONTEXT + msgspec.msgpack.encode([*named, hashlib.sha256(self.body).digest()])


class Signer:
    """It may be shared between threads."""

    def __init__(
        self, config: NodeConfig, identity: Callable[[], Identity], directory: Callable[[], Directory]
    ) -> None:
        self.identity = identity
        self.directory = directory
        self._number = config.number
        self._chain = config.timetable.gate_at(0), config.timetable.period_s
        self._authority = read_authority(config.keys).public_bytes(Encoding.DER)

    @classmethod
    def of_node(cls, config: NodeConfig, membership: FileMembership) -> Self:
        return cls(config, lambda: membership.identity, lambda: membership.directory)

    @classmethod
    def from_files(cls, config: NodeConfig) -> Self:
        """For a process beside the coordinator. It writes nothing, and reads the key only to sign."""
        keys = config.keys / KEY_FILE, config.keys / CERTIFICATE_FILE
        directories = config.data_dir / KEPT_FILE, config.directory
        identity = _Followed(keys, lambda _: _read_identity(config))
        return cls(config, identity, _Followed(directories, partial(_newest_directory, config, directories)))

    def sign(self, topic: Topic, at: float, body: bytes) -> Signed:
        """Raises `Unavailable` if nobody would believe the post."""
        try:
            identity = self.identity()
        except BadInput as error:
            raise Unavailable(f"this coordinator can't sign: {error}") from error
        if _is_revoked(self.directory(), identity.credential, identity.key.public_key().public_bytes_raw()):
            raise Unavailable("this coordinator's certificate is revoked")
        unsigned = Signed(self._number, identity.certificate, self._chain, at, body)
        return msgspec.structs.replace(unsigned, signature=identity.key.sign(unsigned.statement(topic)))

    def judge(self, topic: Topic, signed: Signed, directory: Directory | None = None) -> Verdict:
        """Give its `directory` to judge many posts, since finding that may take a look at the disk."""
        is_small = len(signed.body) + len(signed.certificate) + len(signed.signature) < _SMALL_BYTES
        signer = (_signer_of if is_small else _signer_of.__wrapped__)(self._authority, topic, signed)
        if signer is None:
            return "forged"
        if signed.chain != self._chain:
            return "other_chain"
        directory, (credential, key) = directory or self.directory(), signer
        is_renewed = any(RecordKey(key) in own for own in directory.charter.record_keys)
        if is_renewed or not _is_revoked(directory, credential, key):
            return "genuine"
        return "superseded" if key in directory.charter.superseded_keys else "revoked"


class _Followed(Generic[T]):
    """A value that is read again when its files change. It stands while they can't be read."""

    def __init__(self, paths: tuple[Path, ...], read: Callable[[T | None], T]) -> None:
        self._watches = [Watch(path) for path in paths]
        self._read = read
        self._value: T | None = None

    def __call__(self) -> T:
        if self._value is None:
            self._value = self._read(self._value)
        elif [watch for watch in self._watches if watch.changed()]:
            with suppress(BadInput):
                self._value = self._read(self._value)
        return self._value


def _is_revoked(directory: Directory, credential: Credential, key: bytes) -> bool:
    return directory.has_revoked(credential) or key in directory.revoked_keys


@lru_cache(maxsize=4096)  # the same posts are read twice a second
def _signer_of(authority: bytes, topic: Topic, signed: Signed) -> tuple[Credential, bytes] | None:
    if vouched := vouched_for(authority, signed.certificate, Peer("coordinator", signed.coordinator)):
        credential, key = vouched
        with suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(key).verify(signed.signature, signed.statement(topic))
            return credential, key
    return None


def _read_identity(config: NodeConfig) -> Identity:
    """A new key and its certificate may arrive apart, and the coordinator then goes on with its copy."""
    try:
        return Identity(config.keys, config.peer)
    except BadInput:
        if not (copy := config.data_dir / KEPT_KEY_FILE).exists():
            raise
        return Identity(config.keys, config.peer, copy)


def _newest_directory(config: NodeConfig, paths: tuple[Path, ...], held: Directory | None) -> Directory:
    authority, found = public_key(read_authority(config.keys)), []
    for path in paths:
        with suppress(OSError, BadDirectory):
            found.append(read_directory(path, authority, held))
    if not found:
        raise BadInput(f"{config.directory}: can't use it as the directory; copy it again")
    return max(found, key=lambda directory: directory.fleet.version)
