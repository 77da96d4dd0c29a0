"""Files that are on disk, whole, before anyone relies on them."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hushgrid.market.errors import BadInput


def sync(path: Path) -> None:
    """A file's contents, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def new_file(path: Path) -> Iterator[Path]:
    """Yields a draft to write. It appears as `path` only if the block succeeds, and replaces nothing."""
    if path.exists():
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
