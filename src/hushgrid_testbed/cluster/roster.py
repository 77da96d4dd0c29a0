"""The one file that a process of the swarm is given, in place of a folder for each of its homes."""

import msgspec


class Enrolled(msgspec.Struct, frozen=True, array_like=True):
    number: int
    key: bytes
    certificate: bytes
    token: str


class CellRoster(msgspec.Struct, frozen=True):
    directory: bytes
    homes: list[Enrolled]


class Roster(msgspec.Struct, frozen=True):
    authority: bytes
    """Its certificate."""
    cells: list[CellRoster]
