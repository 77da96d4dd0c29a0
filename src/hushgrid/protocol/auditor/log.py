"""The auditor's log: all that it has allowed, written down before it answers. Members may read it.

It holds who took part and which prices were opened, and never a total or a seal.
"""

from dataclasses import dataclass
from typing import Protocol

import msgspec


class _Entry(msgspec.Struct, frozen=True, tag=True):
    interval: int


class Begun(_Entry, frozen=True):
    """The first entry of an interval."""

    token: bytes
    """Random. Seals depend on it, and a host uses only one in an interval."""
    at: float
    """Unix seconds."""
    spared: bytes = b""
    """Homes that have lately sat on a bench, and are not drawn for another. Packed as in a record."""


class SetFixed(_Entry, frozen=True):
    """Comes before a pass's first opening. Sets of agents are packed as in a record."""

    pass_number: int
    pass_id: int
    digest: bytes
    """Of the announcement, and so of the ladder."""
    participants: bytes
    left_out: bytes
    """The other enrolled agents."""
    homes: int
    """How many of the participants are homes."""
    bench: bytes
    """The homes that any smaller set must lack too. Empty if there may be no smaller set."""


class Opened(_Entry, frozen=True):
    pass_number: int
    price: float


class Countersigned(_Entry, frozen=True):
    """The last entry of an interval."""

    record: bytes
    """Its body, with the countersignature."""


Entry = Begun | SetFixed | Opened | Countersigned


@dataclass(frozen=True)
class IntervalLog:
    """All the entries of one interval, in order. There is at least one."""

    entries: tuple[Entry, ...]

    @property
    def begun(self) -> Begun:
        assert isinstance(self.entries[0], Begun)
        return self.entries[0]

    @property
    def interval(self) -> int:
        return self.begun.interval

    @property
    def sets(self) -> list[SetFixed]:
        return [entry for entry in self.entries if isinstance(entry, SetFixed)]

    @property
    def openings(self) -> list[Opened]:
        return [entry for entry in self.entries if isinstance(entry, Opened)]

    @property
    def record(self) -> bytes | None:
        last = self.entries[-1]
        return last.record if isinstance(last, Countersigned) else None

    def prices_opened(self, pass_number: int) -> list[float]:
        return [opened.price for opened in self.openings if opened.pass_number == pass_number]


class Newest(msgspec.Struct, frozen=True):
    created_at: float
    """Unix seconds at which the store was first used. A log that has been lost starts anew."""
    log: IntervalLog | None
    """Of the newest interval."""


class AuditLog(Protocol):
    """Where the log is kept. Replicas share one. Calls block, and may raise `ledger.Unavailable`."""

    def newest(self) -> Newest:
        """It reflects every append that returned before this call, by any replica."""

    def append(self, after: Newest, entries: list[Entry]) -> None:
        """Durably add entries of one interval, all or none.

        Raises `ledger.Conflict` if the log is no longer as `after` found it.
        """
