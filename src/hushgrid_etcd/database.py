"""Tells whether etcd's database has lost its end. etcd only crashes on it, and a crash proves nothing.

The file is bbolt's. Each of its first two pages says how many pages are in use, under a checksum. bbolt
lengthens and syncs the file before it writes either, so a file that is shorter than they say was cut.
"""

import errno
import mmap
import os
import struct
from pathlib import Path

from hushgrid_etcd.raft_log import BAD_SECTOR

_PAGE_HEADER_BYTES = 16
_META = struct.Struct("=8xI28xQ8xQ")
"""The bytes in a page, the number of pages, and the checksum of all that comes before the checksum."""
_FNV_START, _FNV_PRIME = 0xCBF29CE484222325, 0x100000001B3


def is_cut_short(etcd_dir: Path) -> bool:
    """A bad sector in those pages counts too. Other errors are raised."""
    try:
        with (etcd_dir / "member" / "snap" / "db").open("rb") as file:
            start, size = file.read(2 * mmap.PAGESIZE), os.fstat(file.fileno()).st_size
    except OSError as error:
        if error.errno not in (errno.ENOENT, *BAD_SECTOR):
            raise
        return error.errno in BAD_SECTOR
    return any(size < _bytes_in_use(start[at + _PAGE_HEADER_BYTES :]) for at in (0, mmap.PAGESIZE))


def _bytes_in_use(meta: bytes) -> int:
    """0 if that page is torn, which a crash may do."""
    if len(meta) < _META.size:
        return 0
    page_bytes, pages, checksum = _META.unpack_from(meta)
    found = _FNV_START
    for byte in meta[: _META.size - 8]:
        found = (found ^ byte) * _FNV_PRIME % 2**64
    return int(page_bytes * pages) if found == checksum else 0
