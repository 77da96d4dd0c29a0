"""What an auditor asks of its log's store. Any may fail as `Unavailable`."""

from dataclasses import dataclass

from hushgrid.protocol.auditor.log import ChainEnd, Entry, Newest
from hushgrid.protocol.step import Job


@dataclass(eq=False)
class ReadLog(Job[Newest]):
    pass


@dataclass(eq=False)
class AppendToLog(Job[None]):
    """Fails as `Conflict` if another replica has written since `after` was read."""

    after: Newest
    entries: list[Entry]
    end: ChainEnd


@dataclass(eq=False)
class ReadRecords(Job[dict[int, bytes]]):
    """Gives, by interval, those of so many records that the auditor has."""

    first: int
    limit: int
