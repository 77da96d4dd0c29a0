"""The real `AuditorKeys`: one secret, `auditor.key`, which is the same at every replica.

A new one and the directory that lists it may arrive in either order, so a replica keeps a copy of the last
that was listed. While it lacks the listed key it uses none: its seals would be wrong, and homes would get the
blame.
"""

import logging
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

log = logging.getLogger(__name__)


class FileAuditorKeys:
    def __init__(self, config: NodeConfig, membership: FileMembership) -> None:
        """Raises `BadInput` if it can read no key at all. So does using it while there is a `problem`."""
        self._path = config.keys / AUDITOR_KEY_FILE
        self._kept = KeptFile(config.data_dir / _KEPT_FILE, private=True)
        self._membership = membership
        self._problem: str | None = None
        self._use(self._kept.load(read_key) or read_key(self._path))
        self._kept.save(key_pem(self._key))
        self.problem()

    def problem(self) -> str | None:
        """Why the replica can't serve now. Each call looks for the key again, and logs any change."""
        problem = None
        try:
            self._follow_directory()
        except BadInput as error:
            problem = str(error)
        if problem != self._problem:
            if problem:
                log.error("serving nothing for now: %s", problem)
            else:
                log.info("serving again, with the key that the directory lists")
        self._problem = problem
        return problem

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
            self._use(self._read_listed(self._path))
            self._kept.save(key_pem(self._key))

    def _use(self, key: Ed25519PrivateKey) -> None:
        self._key = key
        self._exchange = ExchangeKey(key)
        self._seal_keys: dict[int, tuple[bytes, bytes]] = {}
        """By host: its exchange key, and the seal key agreed with that."""

    def _read_listed(self, path: Path) -> Ed25519PrivateKey:
        key = read_key(path)
        if ExchangeKey(key).public != self._membership.directory.auditor.exchange_key:
            raise BadInput(
                f"{path}: it is not the auditor's key that version {self._membership.fleet.version} of the "
                f"directory lists; copy the newest {AUDITOR_KEY_FILE} here, and the newest directory to the "
                "coordinators, which pass it on"
            )
        return key
