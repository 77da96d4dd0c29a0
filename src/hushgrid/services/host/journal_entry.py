"""The bytes of one entry in a host's journal: a version, a checksum, and the data.

The checksum also covers the entry's name, so a file that turns up in the wrong place is damaged too.
"""

import google_crc32c

_HEADER = b"hushgrid journal 3\n"
_CHECKSUM_BYTES = 4


class Damaged(Exception):
    """An entry is not as it was saved, or was saved by another release."""


def wrap(name: str, data: bytes) -> bytes:
    return _HEADER + _checksum(name, data) + data


def unwrap(name: str, entry: bytes) -> bytes:
    if not entry.startswith(_HEADER):
        raise Damaged(f"{name} is damaged, or from another release")
    data = entry[len(_HEADER) + _CHECKSUM_BYTES :]
    if entry[len(_HEADER) : len(_HEADER) + _CHECKSUM_BYTES] != _checksum(name, data):
        raise Damaged(f"{name} does not match its checksum")
    return data


def _checksum(name: str, data: bytes) -> bytes:
    checksum: int = google_crc32c.extend(google_crc32c.value(name.encode()), data)
    return checksum.to_bytes(_CHECKSUM_BYTES)
