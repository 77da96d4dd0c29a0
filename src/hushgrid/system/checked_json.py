"""Small JSON files that carry a checksum, so that damage is never taken for their contents."""

import zlib
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

T = TypeVar("T")


def with_checksum(data: bytes) -> bytes:
    """Returns a list, so that no flipped bit makes it look like an earlier release's bare table."""
    return b"[%d,%b]" % (zlib.crc32(data), data)


def read_checked(path: Path, kind: type[T]) -> T:
    """Raises `BadInput` if it is damaged. A file of an earlier release is given its checksum."""
    whole = path.read_bytes()
    is_old = whole.startswith(b"{")
    data = whole if is_old else whole.partition(b",")[2][:-1]
    if not is_old and whole != with_checksum(data):
        raise BadInput("its checksum is wrong")
    try:
        saved = msgspec.json.decode(data, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(str(error)) from error
    if is_old:
        with suppress(OSError):  # the next save does it
            replace_file(path, with_checksum(data), private=True)
    return saved
