"""The board's folder of releases, in the format of The Update Framework (TUF).

DIR/keys/      the keys that sign releases, until they are handed to members of the board
DIR/public/    what a web server gives to the boxes. Nobody has to trust that server

The board's keys fill all four of TUF's roles, so no key is online and the operator has none.
Boxes read `timestamp.json` first, and it is written last. So a command that is cut short changes no plan.
"""

import hashlib
import time
import zipfile
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from installer.sources import WheelFile
from packaging.utils import parse_wheel_filename
from securesystemslib.signer import CryptoSigner
from tuf.api.exceptions import RepositoryError, StorageError
from tuf.api.metadata import Metadata, MetaFile, Root, Snapshot, TargetFile, Targets, Timestamp

from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, sync_tree, write_key
from hushgrid.updates.plan import METADATA_FOLDER, PLAN_FILE, TARGETS_FOLDER, Plan, root_file, target_of

KEYS_FOLDER = "keys"
PUBLIC_FOLDER = "public"
_TIMESTAMP_FILE = "timestamp.json"
_KEYS_LAST = timedelta(days=36_500)  # they end by being replaced


def first_root_hash(folder: Path) -> str:
    """Returns what the charter says of these keys."""
    return hashlib.sha256(Repository.load(folder).root_path(1).read_bytes()).hexdigest()


class Repository:
    """Boxes see no change of plan until `publish`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.plan = Plan()
        self.targets = Targets()
        self._roots: list[Root] = []
        self._signers: dict[str, CryptoSigner] = {}
        self._metadata = folder / PUBLIC_FOLDER / METADATA_FOLDER

    @classmethod
    def load(cls, folder: Path) -> "Repository":
        """What is there is checked first, or the board might sign damage."""
        self = cls(folder)
        if not self.exists:
            raise BadInput(f"{folder}: it holds no releases; begin with `hushgrid release {folder} init`")
        try:
            while (path := self.root_path(len(self._roots) + 1)).exists():
                self._roots.append(self._read(path.name).signed)
            version = self._read(_TIMESTAMP_FILE).signed.version
            targets = self._read(f"{version}.targets.json")
            signed = targets.signed_bytes, targets.signatures
            if not any(root.get_verification_result(Targets.type, *signed) for root in self._roots):
                raise RepositoryError("the board did not sign its list of files")
            self.targets = targets.signed
            plan = self._path_of(listed := self.targets.targets[PLAN_FILE]).read_bytes()
            listed.verify_length_and_hashes(plan)
        except (OSError, RepositoryError, StorageError) as error:
            raise BadInput(f"{folder / PUBLIC_FOLDER} is damaged, so restore it: {error}") from error
        self.plan = msgspec.json.decode(plan, type=Plan)
        return self

    @property
    def exists(self) -> bool:
        return (self._metadata / _TIMESTAMP_FILE).exists()

    @property
    def has_been_used(self) -> bool:
        """It is false for what an `init` that was cut short left, since no box can know those keys."""
        return self.exists or self.root_path(2).exists() or any(self._metadata.parent.rglob("*.whl"))

    def root_path(self, version: int) -> Path:
        return self._metadata / root_file(version)

    def unlock(self, key_files: Sequence[Path]) -> None:
        """Takes these keys, and those in the folder. Raises `BadInput` unless they are enough."""
        role, later = self._roots[-1].roles[Root.type], len(self._roots) + 1
        if any((self.folder / KEYS_FOLDER).glob(f"board-{later}-*.key")):
            raise BadInput(
                f"{self._metadata} is older than the keys board-{later}-*.key, so boxes would refuse what it "
                "signs. Copy it back from the web server. If `replace-keys` was cut short, delete those keys"
            )
        for path in (*key_files, *(self.folder / KEYS_FOLDER).glob("*.key")):
            signer = _read_key(path)
            if signer.public_key.keyid in role.keyids:
                self._signers[signer.public_key.keyid] = signer
            elif path in key_files:
                raise BadInput(f"{path} is not one of the keys that sign these releases")
        if len(self._signers) < role.threshold:
            raise BadInput(
                f"this takes {role.threshold} of the board's keys, and has {len(self._signers)}. "
                "Give each with --key FILE"
            )

    def make_keys(self, count: int, threshold: int) -> list[Path]:
        """Any earlier keys sign the change, and then sign nothing more. Returns the new keys' files."""
        root = Root(len(self._roots) + 1, expires=datetime.now(UTC) + _KEYS_LAST)
        signers = [CryptoSigner.generate_ed25519() for _ in range(count)]
        paths = [self.folder / KEYS_FOLDER / f"board-{root.version}-{each + 1}.key" for each in range(count)]
        (self.folder / KEYS_FOLDER).mkdir(mode=0o700, exist_ok=True)
        for path, signer in zip(paths, signers, strict=True):
            write_key(path, signer.private_bytes)
        for name, role in root.roles.items():
            role.threshold = threshold
            for signer in signers:
                root.add_key(signer.public_key, name)
        new = {signer.public_key.keyid: signer for signer in signers}
        self._signers |= new
        self._metadata.mkdir(parents=True, exist_ok=True)
        self._write(root_file(root.version), root)
        self._roots.append(root)
        self._signers = new
        return paths

    def add(self, groups: Sequence[Sequence[Path]]) -> str:
        """Adds hushgrid's wheel and those that it needs. Returns the release's version.

        Each group that has hushgrid is for one kind of box, and the other groups go with each of those.
        The new sets come after the earlier ones, so no box that has the release gets other wheels.
        Two machines may build a library's wheel with different bytes. The first is kept.
        """
        release = _release_among(wheels := [*chain(*groups)])
        for wheel in wheels:
            name, data = target_of(release, wheel.name), wheel.read_bytes()
            if (listed := self.targets.targets.get(name)) is None:
                self._store(name, data)
            elif wheel.name.startswith("hushgrid-") and listed != TargetFile.from_data(name, data):
                raise BadInput(f"release {release} has another {wheel.name} already. Raise the version")
        names = sorted({*self.plan.wheels.get(release, ()), *(wheel.name for wheel in wheels)})
        sets = self.plan.sets_of(release)
        sets = sets + [each for each in _sets_in(groups) if each not in sets]
        self.plan = msgspec.structs.replace(
            self.plan,
            wheels=self.plan.wheels | {release: names},
            wheel_sets=self.plan.wheel_sets | {release: sets},
        )
        return release

    def choose(self, release: str, share: float) -> None:
        if release not in self.plan.wheels:
            added = ", ".join(self.plan.wheels) or "none"
            raise BadInput(f"there is no release {release}. Those that have been added: {added}")
        self.plan = self.plan.followed_by(release, share, _after(self.plan.number))

    def publish(self, days: float) -> None:
        version, expires = _after(self.targets.version), datetime.now(UTC) + timedelta(days=days)
        self._store(PLAN_FILE, msgspec.json.encode(self.plan))
        self.targets = Targets(version, expires=expires, targets=self.targets.targets)
        targets = self._write(f"{version}.targets.json", self.targets)
        snapshot = Snapshot(version, expires=expires, meta={"targets.json": targets})
        listed = self._write(f"{version}.snapshot.json", snapshot)
        sync_tree(self.folder)
        self._write(_TIMESTAMP_FILE, Timestamp(version, expires=expires, snapshot_meta=listed))

    def _store(self, name: str, data: bytes) -> None:
        listed = self.targets.targets[name] = TargetFile.from_data(name, data)
        path = self._path_of(listed)
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(path, data)

    def _path_of(self, listed: TargetFile) -> Path:
        path = self.folder / PUBLIC_FOLDER / TARGETS_FOLDER / listed.path
        return path.with_name(f"{listed.hashes['sha256']}.{path.name}")

    def _read(self, name: str) -> Metadata[Any]:
        return Metadata.from_file(str(self._metadata / name))

    def _write(self, name: str, body: Any) -> MetaFile:
        metadata = Metadata(body)
        for signer in self._signers.values():
            metadata.sign(signer, append=True)
        replace_file(self._metadata / name, data := metadata.to_bytes())
        return MetaFile.from_data(body.version, data, ["sha256"])


def _sets_in(groups: Sequence[Sequence[Path]]) -> list[list[str]]:
    """Those with more wheels for one platform come first, since a set with none fits every box."""
    named = [{wheel.name for wheel in group} for group in groups]
    kinds = [each for each in named if any(name.startswith("hushgrid-") for name in each)]
    extras = set[str]().union(*(each for each in named if each not in kinds))
    sets = (sorted(each | extras) for each in kinds)
    return sorted(sets, key=lambda names: -sum(not name.endswith("-any.whl") for name in names))


def _after(number: int) -> int:
    """Numbers follow the clock, so that a folder from a backup goes on above what the boxes have seen."""
    return max(number + 1, int(time.time()))


def _read_key(path: Path) -> CryptoSigner:
    try:
        key = load_pem_private_key(path.read_bytes(), None)
    except (ValueError, TypeError):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise BadInput(f"{path} is not a key that `hushgrid release` made")
    return CryptoSigner(key)


def _release_among(wheels: Sequence[Path]) -> str:
    versions = set()
    for wheel in wheels:
        try:
            name, version, _, _ = parse_wheel_filename(wheel.name)
            with WheelFile.open(wheel) as source:
                source.validate_record()
        except (ValueError, zipfile.BadZipFile) as error:
            raise BadInput(f"{wheel} is not a whole wheel: {error}") from error
        if name == "hushgrid":
            versions.add(str(version))
    if len(versions) != 1:
        raise BadInput(f"the wheels must hold one version of hushgrid, and they hold {len(versions)}")
    return versions.pop()
