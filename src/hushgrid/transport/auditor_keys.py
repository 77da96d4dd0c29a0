"""The real `AuditorKeys`: one secret, `auditor.key`, which is the same at every replica.

A new one and the directory that lists it may arrive in either order, so a replica keeps a copy of the last
that was listed. While it lacks the listed key it uses none: its seals would be wrong, and homes would get the
blame.

It also keeps the last few directories, since a pass that has been opened exactly must end under its own.
"""

import contextlib
import logging
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import key_pem
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.directory.files import write_bundle
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import AUDITOR_KEY_FILE, read_key
from hushgrid.protocol.auditor.auditor import OLDER_DIRECTORIES, newest_few
from hushgrid.protocol.auditor.proofs import Secrets
from hushgrid.system.errors import BadInput
from hushgrid.system.kept_file import KeptFile
from hushgrid.transport.agreed_keys import AgreedKeys
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.earlier_key import EarlierKey, SealSecrets
from hushgrid.transport.membership import COUNTERSIGNATURE_CONTEXT, FileMembership

_KEPT_FILE = "adopted-auditor.key"
_DIRECTORY_FILE = "directory-{}.signed"

log = logging.getLogger(__name__)


class FileAuditorKeys:
    def __init__(self, config: NodeConfig, membership: FileMembership) -> None:
        """Raises `BadInput` if it can read no key at all. So does using it while there is a `problem`."""
        self._path = config.keys / AUDITOR_KEY_FILE
        self._kept = KeptFile(config.data_dir / _KEPT_FILE, private=True)
        self._data_dir = config.data_dir
        self._membership = membership
        self._problem: str | None = None
        self._at_hand: dict[int, Directory] = {}
        self._earlier = EarlierKey(config.data_dir)
        self._use(self._kept.load(read_key) or read_key(self._path))
        self._kept.save(key_pem(self._key))
        self.problem()

    def problem(self) -> str | None:
        """Why the replica can't serve now. Each call looks for the key again, and logs any change."""
        self._earlier.forget_if_old()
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

    def secrets(self) -> Secrets:
        self._follow_directory()
        self._keep_directory()
        return self._secrets_under(self._membership.directory, self._seals)

    def kept(self, version: int) -> tuple[Fleet, Secrets] | None:
        """Returns None also if it no longer has the key that the directory lists."""
        kept = self._directory_of(version)
        return (kept[0].fleet, self._secrets_under(*kept)) if kept else None

    def for_workers(self, version: int) -> tuple[Directory, bytes] | None:
        """Returns the newest directory or a kept one, and the exchange key that it lists."""
        kept = self._directory_of(version)
        return (kept[0], kept[1].exchange.secret) if kept else None

    def _directory_of(self, version: int) -> tuple[Directory, SealSecrets] | None:
        at_hand = self._at_hand | {self._membership.fleet.version: self._membership.directory}
        if (directory := at_hand.get(version)) is None:
            directory = KeptFile(self._directory_path(version)).load(self._membership.read_genuine)
        if directory is None or directory.fleet.version != version:
            return None
        self._at_hand = newest_few(at_hand | {version: directory})
        for seals in filter(None, (self._seals, self._earlier.secrets)):
            if seals.exchange.public == directory.auditor.exchange_key:
                return directory, seals
        return None

    def _directory_path(self, version: int) -> Path:
        return self._data_dir / _DIRECTORY_FILE.format(version)

    def _keep_directory(self) -> None:
        held = self._membership.directory
        if held.parts:
            write = partial(write_bundle, find=held.parts.get)
            KeptFile(self._directory_path(held.fleet.version), write=write).save(held.announcement)
        paths = self._data_dir.glob(_DIRECTORY_FILE.format("*"))
        for path in sorted(paths, key=lambda path: (len(path.name), path.name))[: -1 - OLDER_DIRECTORIES]:
            with contextlib.suppress(OSError):
                path.unlink()

    def _secrets_under(self, directory: Directory, seals: SealSecrets) -> Secrets:
        agreed = self._agreed if seals is self._seals else AgreedKeys(self._data_dir, seals.exchange)
        return Secrets(
            lambda host: agreed.seal_key(directory.cell_of(host), host),
            directory.exchange_key,
            seals.blur_key,
        )

    def countersign(self, data: bytes) -> bytes:
        self._follow_directory()
        return self._key.sign(COUNTERSIGNATURE_CONTEXT + data)

    def _follow_directory(self) -> None:
        if self._seals.exchange.public != self._membership.directory.auditor.exchange_key:
            listed = self._read_listed(self._path)
            self._earlier.keep(self._seals)
            self._use(listed)
            self._kept.save(key_pem(self._key))

    def _use(self, key: Ed25519PrivateKey) -> None:
        self._key = key
        self._seals = SealSecrets.of(key)
        self._agreed = AgreedKeys(self._data_dir, self._seals.exchange)

    def _read_listed(self, path: Path) -> Ed25519PrivateKey:
        key = read_key(path)
        if ExchangeKey(key).public != self._membership.directory.auditor.exchange_key:
            raise BadInput(
                f"{path}: it is not the auditor's key that version {self._membership.fleet.version} of the "
                f"directory lists; copy the newest {AUDITOR_KEY_FILE} here, and the newest directory to the "
                "coordinators, which pass it on"
            )
        return key
