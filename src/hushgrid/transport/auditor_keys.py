"""The real `AuditorKeys`: one secret, `auditor.key`, which is the same at every replica.

A new one may arrive before the directory that lists it, so a replica keeps a copy of the last that was
listed. A replica that lacks the listed key stops: its seals would be wrong, and homes would get the blame.
"""

from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import key_pem
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.identity import AUDITOR_KEY_FILE, read_key
from hushgrid.system.errors import BadInput
from hushgrid.system.kept_file import KeptFile
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.membership import COUNTERSIGNATURE_CONTEXT, FileMembership

_KEPT_FILE = "adopted-auditor.key"


class FileAuditorKeys:
    def __init__(self, config: NodeConfig, membership: FileMembership) -> None:
        """Raises `BadInput` unless it has the key that the directory lists. So may any later call."""
        self._path = config.keys / AUDITOR_KEY_FILE
        self._kept = KeptFile(config.data_dir / _KEPT_FILE, private=True)
        self._membership = membership
        self._load()

    def seal_key(self, host: int) -> bytes:
        self._follow_directory()
        public = self._membership.directory.exchange_key(host)
        if host not in self._seal_keys or self._seal_keys[host][0] != public:
            self._seal_keys[host] = public, self._agree(public, host)
        return self._seal_keys[host][1]

    def countersign(self, data: bytes) -> bytes:
        self._follow_directory()
        return self._key.sign(COUNTERSIGNATURE_CONTEXT + data)

    def _agree(self, public: bytes, host: int) -> bytes:
        """A host with no key gets one that only the auditor knows, or its homes could pad any set."""
        key = self._exchange.seal_key(public, host) or self._exchange.seal_key(self._exchange.public, host)
        assert key is not None
        return key

    def _follow_directory(self) -> None:
        if self._exchange.public != self._membership.directory.auditor.exchange_key:
            self._load()

    def _load(self) -> None:
        kept = self._kept.load(read_key)
        if kept is not None and self._is_listed(kept):
            self._key = kept
        else:
            self._key = self._read_listed(self._path)
            self._kept.save(key_pem(self._key))
        self._exchange = ExchangeKey(self._key)
        self._seal_keys: dict[int, tuple[bytes, bytes]] = {}
        """By host: its exchange key, and the seal key agreed with that."""

    def _read_listed(self, path: Path) -> Ed25519PrivateKey:
        key = read_key(path)
        if not self._is_listed(key):
            raise BadInput(
                f"{path}: it is not the auditor's key that version {self._membership.fleet.version} of the "
                f"directory lists; copy the newest {AUDITOR_KEY_FILE} and directory from the authority"
            )
        return key

    def _is_listed(self, key: Ed25519PrivateKey) -> bool:
        return ExchangeKey(key).public == self._membership.directory.auditor.exchange_key
