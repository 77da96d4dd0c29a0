"""What an auditor asks of its log's store. Any may fail as `Unavailable`."""

from dataclasses import dataclass

from hushgrid.protocol.auditor.log import ChainEnd, Entry, IntervalLog, Newest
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
class ReadPages(Job[list[IntervalLog]]):
    first: int
    limit: int
