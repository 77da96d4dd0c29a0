"""The real `Membership`: this node's identity, and the newest directory that it has seen.

A node starts from the newer of the directory that it was given and the one kept on its own disk, and
never goes back. If the disk is full the directory is adopted all the same, and saved when there is room.
"""

import logging

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.consensus.fleet import Fleet
from hushgrid.market.errors import BadInput
from hushgrid.wire.config import NodeConfig
from hushgrid.wire.directory import BadDirectory, open_directory
from hushgrid.wire.files import Watch, replace_file
from hushgrid.wire.identity import CERTIFICATE_FILE, KEY_FILE, Identity
from hushgrid.wire.names import peer_name
from hushgrid.wire.world import Rejected

KEPT_FILE = "adopted-directory.signed"
_CONTEXT = b"hushgrid record 1\0"  # the same key signs TLS handshakes, which never start like this

log = logging.getLogger(__name__)


class FileMembership:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._kept = config.data_dir / KEPT_FILE
        self._directory_watch = Watch(config.directory)
        self._keys_watch = Watch(config.keys / KEY_FILE, config.keys / CERTIFICATE_FILE)
        self.identity = Identity(config.keys, config.peer)
        try:
            self.signed = config.directory.read_bytes()
            self.directory = open_directory(self.signed, self.identity.authority)
        except (OSError, BadDirectory) as error:
            raise BadInput(f"{config.directory}: can't use it as the directory: {error}") from error
        self._unsaved = False
        self._resume()
        if self.directory.address(config.peer) is None:
            raise BadInput(f"{config.directory}: it does not list {peer_name(config.peer)}; get a newer one")

    @property
    def fleet(self) -> Fleet:
        return self.directory.fleet

    def adopt(self, signed: bytes) -> None:
        if self._switch(signed):
            log.info("adopted a directory", extra={"fields": {"version": self.fleet.version}})
            self._save()

    def sign(self, data: bytes) -> bytes:
        return self.identity.key.sign(_CONTEXT + data)

    def verify(self, coordinator: int, data: bytes, signature: bytes) -> bool:
        keys = self.directory.record_keys
        return 0 <= coordinator < len(keys) and any(
            _signed_by(key, _CONTEXT + data, signature) for key in reversed(keys[coordinator])
        )

    def refresh(self) -> None:
        """Pick up a directory or a certificate that has been put in place since the last call."""
        try:
            if self._unsaved:
                self._save()
            if self._directory_watch.changed():
                self.adopt(self._config.directory.read_bytes())
            if self._keys_watch.changed():
                self.identity = Identity(self._config.keys, self._config.peer)
                log.info(
                    "loaded a certificate", extra={"fields": {"serial": self.identity.credential.serial}}
                )
        except (OSError, Rejected, BadInput) as error:
            log.warning("ignored a new directory or certificate", extra={"fields": {"error": str(error)}})

    def _switch(self, signed: bytes) -> bool:
        if signed == self.signed:
            return False
        try:
            directory = open_directory(signed, self.identity.authority)
        except BadDirectory as error:
            raise Rejected("forged_directory") from error
        if directory.fleet.seed != self.fleet.seed:
            raise Rejected("redrawn_graph")
        if directory.fleet.version <= self.fleet.version:
            return False
        self.directory, self.signed = directory, signed
        return True

    def _resume(self) -> None:
        try:
            self._switch(self._kept.read_bytes())
        except FileNotFoundError:
            pass
        except (OSError, Rejected) as error:
            log.warning("ignored the kept directory", extra={"fields": {"error": str(error)}})

    def _save(self) -> None:
        try:
            replace_file(self._kept, self.signed)
        except OSError as error:
            if not self._unsaved:
                log.warning("can't keep the directory yet", extra={"fields": {"error": str(error)}})
            self._unsaved = True
        else:
            self._unsaved = False


def _signed_by(key: bytes, data: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except InvalidSignature:
        return False
    return True
