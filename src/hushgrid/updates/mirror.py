"""A box's view of the web server that has the board's releases. python-tuf checks all that comes from it."""

import contextlib
import hashlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
from tuf.api import exceptions
from tuf.api.metadata import Metadata, TargetFile
from tuf.ngclient import Updater, Urllib3Fetcher
from urllib3.exceptions import HTTPError

from hushgrid.fleet.directory.charter import Updates
from hushgrid.market.controls import checked, with_checksum
from hushgrid.system.files import replace_file, sync_tree
from hushgrid.updates.plan import METADATA_FOLDER, PLAN_FILE, TARGETS_FOLDER, Plan, root_file

_FIRST_ROOT_FILE = "first-root.json"
_FIRST_HASH_FILE = "first-root.sha256"
_NEWEST_FILE = "newest.json"
_MOST_ROOT_BYTES = 512_000
_OLD_PLAN = "it offers an older plan than this box has seen"
_CAUSES: dict[type[Exception], str] = {
    exceptions.UnsignedMetadataError: "what it offers is not signed by the board",
    exceptions.BadVersionNumberError: _OLD_PLAN,
    exceptions.ExpiredMetadataError: "its plan has expired, or this box's clock is wrong",
    exceptions.LengthOrHashMismatchError: "a file is not as the board signed it",
    exceptions.DownloadLengthMismatchError: "a file is not as the board signed it",
    exceptions.RepositoryError: "what it offers is damaged",
    exceptions.DownloadError: "it can't be fetched",
    HTTPError: "it can't be fetched",
}


class NoUpdate(Exception):
    """Says why the box stays on the release that it has."""


class Mirror:
    def __init__(self, folder: Path, source: Updates) -> None:
        """`folder` keeps what this box has come to trust."""
        self._folder = folder
        self._url = source.url.rstrip("/")
        self._least_plan = source.least_plan
        folder.mkdir(parents=True, exist_ok=True)
        with self._explained():
            self._updater = Updater(
                str(folder),
                f"{self._url}/{METADATA_FOLDER}",
                target_base_url=f"{self._url}/{TARGETS_FOLDER}",
                bootstrap=self._first_root(source),
            )

    def plan(self) -> Plan:
        self.fetch(self.listing(PLAN_FILE), self._folder / PLAN_FILE)
        plan = msgspec.json.decode((self._folder / PLAN_FILE).read_bytes(), type=Plan)
        self._never_go_back(plan)
        if plan.number < self._least_plan:
            raise NoUpdate(f"{self._url}: it offers an older plan than the board's directory names")
        return plan

    def listing(self, target: str) -> TargetFile:
        with self._explained():
            listed = self._updater.get_targetinfo(target)
        if listed is None:
            raise NoUpdate(f"{self._url}: the board has not signed {target}")
        return listed

    def fetch(self, listed: TargetFile, path: Path) -> None:
        """Leaves the signed bytes at `path`. If they are there already, nothing is fetched."""
        with self._explained():
            if not self._updater.find_cached_target(listed, str(path)):
                self._updater.download_target(listed, str(path))

    def _first_root(self, source: Updates) -> bytes:
        """The charter is believed once. Its key is online, and a thief of that must not choose new keys.

        The root is kept with its hash. If the two differ, either vouches for what the web server has.
        """
        path, hash_path = self._folder / _FIRST_ROOT_FILE, self._folder / _FIRST_HASH_FILE
        root, noted = _read(path), _read(hash_path)
        trusted = {_hash_of(root), noted} if root or noted else {source.first_root.encode()}
        if noted != _hash_of(root):
            url = f"{self._url}/{METADATA_FOLDER}/{root_file(1)}"
            root = Urllib3Fetcher().download_bytes(url, _MOST_ROOT_BYTES)
            if _hash_of(root) not in trusted:
                raise exceptions.UnsignedMetadataError("its keys are not those that the charter named")
            replace_file(path, root)
            replace_file(hash_path, _hash_of(root))
        return root

    def _never_go_back(self, plan: Plan) -> None:
        """python-tuf does not sync its files, so after a power cut it might take an older plan or key."""
        path = self._folder / _NEWEST_FILE
        seen = _newest_in(kept := _read(path))
        offered = Metadata.from_file(str(self._folder / "root.json")).signed.version, plan.number
        if offered < seen:
            raise NoUpdate(f"{self._url}: {_OLD_PLAN}")
        if (noted := with_checksum(msgspec.json.encode(offered))) != kept:
            sync_tree(self._folder)
            replace_file(path, noted)

    @contextlib.contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except tuple(_CAUSES) as error:
            cause = next(words for kind, words in _CAUSES.items() if isinstance(error, kind))
            raise NoUpdate(f"{self._url}: {cause} ({error})") from error


def _read(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def _hash_of(root: bytes) -> bytes:
    return hashlib.sha256(root).hexdigest().encode()


def _newest_in(kept: bytes) -> tuple[int, int]:
    """A note that is damaged says nothing. Release 0.4.0 wrote it with no checksum."""
    try:
        return msgspec.json.decode(checked(kept) or kept, type=tuple[int, int])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return 0, 0
