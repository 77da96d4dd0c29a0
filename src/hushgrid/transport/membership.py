"""The real `Membership`: this node's identity, and the newest directory that it has seen.

A node starts from the newer of the directory that it was given and the one kept on its own disk, and
never goes back. If the disk is full the directory is adopted all the same, and saved when there is room.

A coordinator's new key, its certificate and the directory that lists it may arrive in any order, with
restarts in between. So it keeps a copy of the last key that the directory listed, and signs with that.
"""

import logging

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.directory import FORMAT, BadDirectory, NewerDirectory, RecordKey, open_directory
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, Identity, read_authority
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.files import Watch
from hushgrid.system.kept_file import KeptFile
from hushgrid.transport.config import DIRECTORY_FILE, NodeConfig

KEPT_FILE = "adopted-directory.signed"
_KEPT_KEY_FILE = "adopted.key"
_CONTEXT = b"hushgrid record 1\0"  # the same key signs TLS handshakes, which never start like this

log = logging.getLogger(__name__)


class FileMembership:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._kept_directory = KeptFile(config.data_dir / KEPT_FILE)
        self._kept_key = KeptFile(config.data_dir / _KEPT_KEY_FILE, private=True)
        self._directory_watch = Watch(config.directory)
        self._keys_watch = Watch(config.keys / KEY_FILE, config.keys / CERTIFICATE_FILE)
        read_authority(config.keys)  # or its damage would be blamed on the kept key
        self._signer = self._kept_key.load(lambda copy: Identity(config.keys, config.peer, copy))
        self.identity = self._first_identity()
        try:
            self.signed = config.directory.read_bytes()
            self.directory = open_directory(self.signed, self.identity.authority)
        except (OSError, BadDirectory) as error:
            raise BadInput(f"{config.directory}: can't use it as the directory: {error}") from error
        self._kept_directory.load(lambda copy: self._switch(copy.read_bytes()))
        if self.directory.address(config.peer) is None:
            raise BadInput(f"{config.directory}: it does not list {peer_name(config.peer)}; get a newer one")
        if self.directory.format < FORMAT and self.directory.revoked:
            log.warning("the directory is too old to say which keys are revoked; get a newer one")
        self._choose_signer()

    @property
    def fleet(self) -> Fleet:
        return self.directory.fleet

    @property
    def key_problem(self) -> str | None:
        copy_keys = f"copy the newest {KEY_FILE} and {CERTIFICATE_FILE} to {self._config.keys}"
        if self.identity.credential.serial in self.directory.revoked:
            return f"its certificate is revoked; {copy_keys}"
        if self._signer is None or not self._is_current(self._signer):
            return (
                "the directory lists none of its keys as current; "
                f"copy the newest {DIRECTORY_FILE} to {self._config.directory}, and {copy_keys}"
            )
        return None

    def adopt(self, signed: bytes) -> None:
        if self._switch(signed):
            log.info("adopted a directory", extra={"fields": {"version": self.fleet.version}})
            self._kept_directory.save(signed)
            self._choose_signer()

    def sign(self, data: bytes) -> bytes:
        return (self._signer or self.identity).key.sign(_CONTEXT + data)

    def verify(self, coordinator: int, interval: int, data: bytes, signature: bytes) -> bool:
        keys = self.directory.record_keys
        return 0 <= coordinator < len(keys) and any(
            key.covers(interval) and _signed_by(key.public, _CONTEXT + data, signature)
            for key in reversed(keys[coordinator])
        )

    @property
    def certificate(self) -> bytes:
        return self.identity.certificate

    def verify_host(self, host: int, certificate: bytes, data: bytes, signature: bytes) -> bool:
        match self.identity.vouched_for(certificate, Peer("host", host)):
            case (serial, key) if serial not in self.directory.revoked:
                return _signed_by(key.public_bytes_raw(), _CONTEXT + data, signature)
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
                self._choose_signer()
        except (OSError, Rejected, BadInput) as error:
            log.warning("ignored a new directory or certificate", extra={"fields": {"error": str(error)}})

    def _first_identity(self) -> Identity:
        try:
            return Identity(self._config.keys, self._config.peer)
        except BadInput as error:
            if self._signer is None:
                raise
            log.error("going on with the previous key", extra={"fields": {"error": str(error)}})
            return self._signer

    def _choose_signer(self) -> None:
        if self._config.role != "coordinator":
            return
        if not self._is_current(self.identity):
            log.warning("the directory does not list %s as current, so it signs nothing yet", KEY_FILE)
        elif self._signer is None or self._signer.pem != self.identity.pem:
            self._signer = self.identity
            self._kept_key.save(self.identity.pem)

    def _is_current(self, identity: Identity) -> bool:
        key = RecordKey(identity.key.public_key().public_bytes_raw())
        return key in self.directory.record_keys[self._config.number]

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


def _signed_by(key: bytes, data: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except InvalidSignature:
        return False
    return True
