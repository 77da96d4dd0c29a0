"""A host's disk: for each interval its bids, the passes it joined, the record, setpoints and own prices."""

import errno
import os
from pathlib import Path
from typing import Literal, Protocol, get_args

from hushgrid.services.host.journal_entry import Damaged, unwrap, wrap
from hushgrid.system.files import sync

Kind = Literal["bids", "passes", "record", "setpoints", "prices"]
SET_ASIDE_FOLDER = "set-aside"
_UNREADABLE = (errno.EIO, errno.EISDIR, errno.EBADMSG)


class Journal(Protocol):
    def save(self, kind: Kind, interval: int, data: bytes) -> None:
        """Durably and atomically replace an entry. Raises `OSError` if the disk can't."""

    def load(self, kind: Kind, interval: int) -> bytes | None:
        """Raises `Damaged` unless it is exactly what was saved."""

    def set_aside(self, kind: Kind, interval: int) -> None:
        """Take an entry out of the journal, but keep it for whoever looks into the damage."""

    def intervals(self, kind: Kind) -> list[int]:
        """Ascending."""


class FileJournal:
    """A file an entry, readable only by its owner. Keeps the newest `keep` of each kind, or all."""

    def __init__(self, folder: Path, keep: int | None) -> None:
        self._folder, self._keep = folder, keep

    def save(self, kind: Kind, interval: int, data: bytes) -> None:
        folder = self._folder / kind
        if not folder.is_dir():
            for each in get_args(Kind):
                (self._folder / each).mkdir(mode=0o700, parents=True, exist_ok=True)
            sync(self._folder)
            sync(self._folder.parent)
        if self._keep is not None:
            others = [old for old in self.intervals(kind) if old != interval]
            for old in others[: max(0, len(others) - max(1, self._keep - 1))]:
                (folder / str(old)).unlink()
        draft = folder / "draft"
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.write(wrap(f"{kind}/{interval}", data))
            file.flush()
            os.fsync(file.fileno())
        draft.replace(folder / str(interval))
        sync(folder)

    def load(self, kind: Kind, interval: int) -> bytes | None:
        name = f"{kind}/{interval}"
        try:
            return unwrap(name, (self._folder / name).read_bytes())
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno not in _UNREADABLE:
                raise
            raise Damaged(f"{name} can't be read ({error.strerror})") from error

    def set_aside(self, kind: Kind, interval: int) -> None:
        folder = self._folder / SET_ASIDE_FOLDER
        folder.mkdir(mode=0o700, exist_ok=True)
        (self._folder / kind / str(interval)).replace(folder / f"{kind}-{interval}")

    def intervals(self, kind: Kind) -> list[int]:
        try:
            return sorted(int(path.name) for path in (self._folder / kind).iterdir() if path.name.isdigit())
        except FileNotFoundError:
            return []
