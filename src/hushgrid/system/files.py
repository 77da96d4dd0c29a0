"""Files that must be whole at every moment: another process may be reading, or the power may fail."""

import itertools
import os
import stat
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hushgrid.system.errors import BadInput


def replace_file(
    path: Path,
    data: bytes,
    *,
    durable: bool = True,
    private: bool = False,
    like: os.stat_result | None = None,
    last_check: Callable[[], None] = lambda: None,
) -> None:
    """Readers see the old contents or the new, never a part. If it fails, the old contents stay.

    With `like`, the file gets that mode, and that owner and group as far as this user may give them.
    `last_check` comes after the slow part, and may raise `OSError` to call it off.
    """
    draft = path.with_name(f".{path.name}.draft")
    draft.unlink(missing_ok=True)
    try:
        descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if private or like else 0o644)
        with os.fdopen(descriptor, "wb") as file:
            if like:
                with suppress(PermissionError):
                    os.fchown(descriptor, -1, like.st_gid)
                    os.fchown(descriptor, like.st_uid, -1)
                os.fchmod(descriptor, stat.S_IMODE(like.st_mode))
            file.write(data)
            file.flush()
            if durable:
                os.fsync(descriptor)
        last_check()
        draft.replace(path)
    except OSError:
        draft.unlink(missing_ok=True)
        raise
    if durable:
        sync(path.parent)


def write_key(path: Path, key: bytes, *, durable: bool = True) -> None:
    """No key is ever lost: another that is there stays beside it, as `node.old-1.key` or the like."""
    if os.path.lexists(path):
        held = path.read_bytes()
        if held == key:
            return
        names = (path.with_suffix(f".old-{number}{path.suffix}") for number in itertools.count(1))
        replace_file(next(name for name in names if not os.path.lexists(name)), held, private=True)
    replace_file(path, key, durable=durable, private=True)


def sync(path: Path) -> None:
    """Puts a file's contents, or the names in a folder, on disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(folder: Path) -> None:
    """Puts a folder on disk, with its own name and all that it holds."""
    for path in (*folder.rglob("*"), folder, folder.parent):
        if not path.is_symlink():
            sync(path)


@contextmanager
def new_file(path: Path) -> Iterator[Path]:
    """Yields a draft to write. It appears as `path` only if the block succeeds, and replaces nothing."""
    if os.path.lexists(path):
        raise BadInput(f"{path} exists already: choose another name")
    draft = path.with_name(f".{path.name}.{os.getpid()}.draft")
    try:
        draft.write_bytes(b"")
        yield draft
        sync(draft)
        if path.exists():
            raise BadInput(f"{path} appeared meanwhile: choose another name")
        draft.rename(path)
        sync(path.parent)
    except OSError as error:
        raise BadInput(f"{path}: can't be written: {error.strerror or error}") from error
    finally:
        draft.unlink(missing_ok=True)


class Watch:
    """Notices when any of some files is rewritten or replaced."""

    def __init__(self, *paths: Path) -> None:
        self._paths = paths
        self._seen = self._look()

    def changed(self) -> bool:
        """Since the last call."""
        before, self._seen = self._seen, self._look()
        return before != self._seen

    def _look(self) -> list[tuple[int, int, int]]:
        try:
            return [(found.st_ino, found.st_size, found.st_ctime_ns) for found in map(Path.stat, self._paths)]
        except OSError:
            return []
