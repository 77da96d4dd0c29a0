"""The real `Membership`: this node's identity, and the newest directory that it has seen.

A node starts from the newer of the directory that it was given and the one kept on its own disk, and
never goes back. If the disk is full the directory is adopted all the same, and saved when there is room.

A new key, its certificate and the directory that lists it may arrive in any order, with restarts in between.
So a node keeps a copy of the last key that the directory listed. A coordinator signs with that one, and a
host seals with it.
"""

import logging
from collections.abc import Sequence

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.directory import BadDirectory, NewerDirectory, RecordKey, open_directory
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, Identity, read_authority
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.files import Watch
from hushgrid.system.kept_file import KeptFile
from hushgrid.transport.config import DIRECTORY_FILE, NodeConfig

KEPT_FILE = "adopted-directory.signed"
COUNTERSIGNATURE_CONTEXT = b"hushgrid countersignature 1\0"
_KEPT_KEY_FILE = "adopted.key"
SIGNATURE_CONTEXT = b"hushgrid record 1\0"  # the same key signs TLS handshakes, which never start like this

log = logging.getLogger(__name__)


class FileMembership:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._kept_directory = KeptFile(config.data_dir / KEPT_FILE)
        self._kept_key = KeptFile(config.data_dir / _KEPT_KEY_FILE, private=True)
        self._directory_watch = Watch(config.directory)
        self._keys_watch = Watch(config.keys / KEY_FILE, config.keys / CERTIFICATE_FILE)
        read_authority(config.keys)  # or its damage would be blamed on the kept key
        self._listed = self._kept_key.load(lambda copy: Identity(config.keys, config.peer, copy))
        self.identity = self._first_identity()
        try:
            self.signed = config.directory.read_bytes()
            self.directory = open_directory(self.signed, self.identity.authority)
        except (OSError, BadDirectory) as error:
            raise BadInput(f"{config.directory}: can't use it as the directory: {error}") from error
        self._kept_directory.load(lambda copy: self._switch(copy.read_bytes()))
        if self.directory.address(config.peer) is None:
            raise BadInput(f"{config.directory}: it does not list {peer_name(config.peer)}; get a newer one")
        if self.directory.format == 1 and self.directory.revoked:
            log.warning("the directory is too old to say which keys are revoked; get a newer one")
        self._keep_listed_key()

    @property
    def fleet(self) -> Fleet:
        return self.directory.fleet

    @property
    def auditors(self) -> int:
        return len(self.directory.auditor.replicas)

    @property
    def key_problem(self) -> str | None:
        copy_keys = f"copy the newest {KEY_FILE} and {CERTIFICATE_FILE} to {self._config.keys}"
        if self.identity.credential.serial in self.directory.revoked:
            return f"its certificate is revoked; {copy_keys}"
        if self._listed is None or not self._is_current(self._listed):
            return (
                "the directory lists none of its keys as current; "
                f"copy the newest {DIRECTORY_FILE} to {self._config.directory}, and {copy_keys}"
            )
        return None

    def adopt(self, signed: bytes) -> None:
        if self._switch(signed):
            log.info("adopted a directory", extra={"fields": {"version": self.fleet.version}})
            self._kept_directory.save(signed)
            self._keep_listed_key()

    def sign(self, data: bytes) -> bytes:
        """A coordinator's signature is held against the directory, and a host's against its certificate."""
        signer = self._listed if self._config.role == "coordinator" else None
        return (signer or self.identity).key.sign(SIGNATURE_CONTEXT + data)

    def verify(self, coordinator: int, interval: int, data: bytes, signature: bytes) -> bool:
        keys = self.directory.record_keys
        if not 0 <= coordinator < len(keys):
            return False
        return _signed_by_any(keys[coordinator], interval, SIGNATURE_CONTEXT + data, signature)

    def verify_auditor(self, interval: int, data: bytes, signature: bytes) -> bool:
        keys = self.directory.auditor.record_keys
        return _signed_by_any(keys, interval, COUNTERSIGNATURE_CONTEXT + data, signature)

    @property
    def seal_key(self) -> bytes | None:
        if self._listed is None or not self._is_current(self._listed):
            return None
        return self._listed.exchange_key.seal_key(self.directory.auditor.exchange_key, self._config.number)

    @property
    def certificate(self) -> bytes:
        return self.identity.certificate

    def verify_host(self, host: int, certificate: bytes, data: bytes, signature: bytes) -> bool:
        match self.identity.vouched_for(certificate, Peer("host", host)):
            case (credential, key) if credential.serial not in self.directory.revoked:
                return _signed_by(key.public_bytes_raw(), SIGNATURE_CONTEXT + data, signature)
        return False

    def refresh(self) -> None:
        """Pick up a directory or a certificate that has been put in place since the last call."""
        self._kept_directory.retry()
        self._kept_key.retry()
        try:
            if self._directory_watch.changed():
                self.adopt(self._config.directory.read_bytes())
            if self._keys_watch.changed():
                self.identity = Identity(self._config.keys, self._config.peer)
                log.info(
                    "loaded a certificate", extra={"fields": {"serial": self.identity.credential.serial}}
                )
                self._keep_listed_key()
        except (OSError, Rejected, BadInput) as error:
            log.warning("ignored a new directory or certificate", extra={"fields": {"error": str(error)}})

    def _first_identity(self) -> Identity:
        try:
            return Identity(self._config.keys, self._config.peer)
        except BadInput as error:
            if self._listed is None:
                raise
            log.error("going on with the previous key", extra={"fields": {"error": str(error)}})
            return self._listed

    def _keep_listed_key(self) -> None:
        if not self._is_current(self.identity):
            log.warning("the directory does not list %s as current, so only links use it yet", KEY_FILE)
        elif self._listed is None or self._listed.pem != self.identity.pem:
            self._listed = self.identity
            self._kept_key.save(self.identity.pem)

    def _is_current(self, identity: Identity) -> bool:
        match self._config.peer:
            case Peer("host", number):
                return identity.exchange_key.public == self.directory.exchange_key(number)
            case Peer("coordinator", number):
                key = RecordKey(identity.key.public_key().public_bytes_raw())
                return key in self.directory.record_keys[number]
        return True  # an auditor's own key serves only its links

    def _switch(self, signed: bytes) -> bool:
        if signed == self.signed:
            return False
        try:
            directory = open_directory(signed, self.identity.authority)
        except NewerDirectory as error:
            raise Rejected("newer_directory") from error
        except BadDirectory as error:
            raise Rejected("forged_directory") from error
        if directory.fleet.seed != self.fleet.seed:
            raise Rejected("redrawn_graph")
        if directory.fleet.version <= self.fleet.version:
            return False
        self.directory, self.signed = directory, signed
        return True


def _signed_by_any(keys: Sequence[RecordKey], interval: int, data: bytes, signature: bytes) -> bool:
    return any(key.covers(interval) and _signed_by(key.public, data, signature) for key in reversed(keys))


def _signed_by(key: bytes, data: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except InvalidSignature:
        return False
    return True
