"""An output folder that never overwrites anything, and is not left half made."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hushgrid.system.errors import BadInput


@contextmanager
def new_folder(folder: Path) -> Iterator[None]:
    """`folder` must be absent or empty, and is put back that way if the body fails."""
    existed = folder.exists()
    try:
        if existed and (not folder.is_dir() or any(folder.iterdir())):
            raise BadInput(f"{folder} already exists and is not an empty folder: remove it or name another")
        folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise BadInput(f"{folder}: {error.strerror}") from error
    try:
        yield
    except BaseException as error:
        shutil.rmtree(folder, ignore_errors=True)
        if existed:
            folder.mkdir(exist_ok=True)
        if isinstance(error, OSError):
            raise BadInput(f"could not fill {folder}: {error}") from error
        raise
