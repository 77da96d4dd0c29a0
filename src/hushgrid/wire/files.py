"""Files that another process may read, or replace, at any moment."""

import os
from pathlib import Path


def replace_file(path: Path, data: bytes, *, durable: bool = True, private: bool = False) -> None:
    """Readers see the old contents or the new, never a part. If it fails, the old contents stay."""
    draft = path.with_name(f".{path.name}.draft")
    draft.unlink(missing_ok=True)
    try:
        descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if private else 0o644)
        with os.fdopen(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            if durable:
                os.fsync(descriptor)
        draft.replace(path)
    except OSError:
        draft.unlink(missing_ok=True)
        raise
    if durable:
        folder = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)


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
