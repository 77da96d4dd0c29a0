"""The directory: who is enrolled, where they listen, and whose keys no longer count.

The enrolment authority signs it, so it can travel by any path. It is made of parts, so that a change is news
only to those whom it concerns: the `charter`, each cell's `roll` and keys, and the `index` that names them.
"""

from hushgrid.fleet.directory.charter import END_OF_TIME, NO_INTERVAL, AuditorListing, RecordKey
from hushgrid.fleet.directory.flat import (
    CELL_HOSTS,
    FORMAT,
    ConflictingDirectory,
    Directory,
    OtherKey,
    decode_directory,
    encode_directory,
    open_directory,
    sign_cells,
    sign_directory,
)
from hushgrid.fleet.directory.parts import MAX_AGENTS, BadDirectory, NewerDirectory

__all__ = [
    "CELL_HOSTS",
    "END_OF_TIME",
    "FORMAT",
    "MAX_AGENTS",
    "NO_INTERVAL",
    "AuditorListing",
    "BadDirectory",
    "ConflictingDirectory",
    "Directory",
    "NewerDirectory",
    "OtherKey",
    "RecordKey",
    "decode_directory",
    "encode_directory",
    "open_directory",
    "sign_cells",
    "sign_directory",
]
