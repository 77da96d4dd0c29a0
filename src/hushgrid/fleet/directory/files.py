"""A directory on a disk.

The file is a bundle. If a divided fleet's would be large, it holds only the index and the charter, and each
other part is in `directory.parts` beside it, under its hash. So a change writes only what has changed. All
the directories in one folder share those parts.
"""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.directory.bundle import Bundle, Find
from hushgrid.fleet.directory.held import Directory, LacksParts
from hushgrid.fleet.directory.index import unchecked_index
from hushgrid.fleet.directory.opening import open_directory
from hushgrid.fleet.directory.parts import BadDirectory, hash_of
from hushgrid.system.files import replace_file, sync

PARTS_FOLDER = "directory.parts"
MOST_BYTES_IN_ONE_FILE = 1 << 20
_LEAST_AGE_S = 60.0
"""Of a part that is removed. Another process may have written it, and be about to write the index."""


def read_directory(path: Path, authority: Ed25519PublicKey, held: Directory | None = None) -> Directory:
    """Raises `OSError` or `BadDirectory`."""
    try:
        return open_directory(path.read_bytes(), authority, held, parts_beside(path))
    except LacksParts as error:
        raise BadDirectory(f"{error}; copy the folder {PARTS_FOLDER} along with it") from error


def parts_beside(path: Path) -> Find:
    """A damaged part is removed, so that it will be written again."""

    def find(name: bytes) -> bytes | None:
        file = path.parent / PARTS_FOLDER / name.hex()
        with contextlib.suppress(OSError):
            if hash_of(part := file.read_bytes()) == name:
                return part
            file.unlink()
        return None

    return find


def write_directory(path: Path, signed_index: bytes, find: Find, *, durable: bool = True) -> None:
    """Readers see the old version or the new. `find` must give every part that is not in the folder yet."""

    def part(name: bytes) -> bytes:
        if (found := find(name)) is None:
            raise LacksParts(index.version, [name])
        return found

    index = unchecked_index(signed_index)
    parts, size = [], 0
    for name in index.hashes:
        parts.append(part(name))
        size += len(parts[-1])
        if index.is_divided and size > MOST_BYTES_IN_ONE_FILE:
            _write_parts(path.parent / PARTS_FOLDER, index.hashes[1:], part, durable)
            del parts[1:]
            break
    replace_file(path, Bundle(signed_index, tuple(parts)).encode(), durable=durable)
    with contextlib.suppress(OSError):
        _remove_unnamed_parts(path, index.hashes)


def write_bundle(path: Path, signed: bytes, find: Find) -> None:
    """Writes a home's bundle as it is, and a server's with the parts that it names."""
    if signed_index := Bundle.decode(signed).index:
        write_directory(path, signed_index, find)
    else:
        replace_file(path, signed)


def _write_parts(folder: Path, hashes: list[bytes], part: Callable[[bytes], bytes], durable: bool) -> None:
    folder.mkdir(exist_ok=True)
    there = _names_in(folder)
    drafts = {name: folder / f".{name.hex()}.draft" for name in hashes if name.hex() not in there}
    for name, draft in drafts.items():
        draft.write_bytes(part(name))
    for name, draft in drafts.items():  # after all are written, the first sync does most of the work
        if durable:
            sync(draft)
        draft.replace(folder / name.hex())
    if durable and drafts:
        sync(folder)


def _remove_unnamed_parts(written: Path, hashes: list[bytes]) -> None:
    folder = written.parent / PARTS_FOLDER
    unnamed = _names_in(folder).difference(map(bytes.hex, hashes))
    for path in {*written.parent.glob("*.signed")} - {written}:
        with contextlib.suppress(BadDirectory):  # as is a home's, or one in an older format
            index = unchecked_index(Bundle.decode(path.read_bytes()).index)
            unnamed.difference_update(map(bytes.hex, index.hashes))
    for file in map(folder.joinpath, unnamed):
        if abs(time.time() - file.stat().st_mtime) > _LEAST_AGE_S:
            file.unlink()


def _names_in(folder: Path) -> set[str]:
    with os.scandir(folder) as entries:
        return {entry.name for entry in entries}
