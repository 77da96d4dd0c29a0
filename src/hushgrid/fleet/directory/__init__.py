"""The directory: who is enrolled, where they listen, and whose keys no longer count.

The enrolment authority signs it, so it can travel by any path. It is made of parts, so that a change is news
only to those whom it concerns: the `charter`, each cell's `roll` and keys, and the `index` that names them.
"""

from hushgrid.fleet.directory.charter import END_OF_TIME, NO_INTERVAL, AuditorListing, RecordKey
from hushgrid.fleet.directory.flat import CELL_HOSTS
from hushgrid.fleet.directory.held import Directory
from hushgrid.fleet.directory.opening import open_directory
from hushgrid.fleet.directory.parts import (
    FORMAT,
    MAX_AGENTS,
    BadDirectory,
    ConflictingDirectory,
    NewerDirectory,
)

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
    "RecordKey",
    "open_directory",
]
