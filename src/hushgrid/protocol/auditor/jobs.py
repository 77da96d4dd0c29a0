"""What an auditor asks of its log's store. Either may fail as `Unavailable`."""

from dataclasses import dataclass

from hushgrid.protocol.auditor.log import Entry, Newest
from hushgrid.protocol.messages import Claim
from hushgrid.protocol.step import Job


@dataclass(eq=False)
class ReadLog(Job[Newest]):
    pass


@dataclass(eq=False)
class AppendToLog(Job[None]):
    """Fails as `Conflict` if another replica has written since `after` was read."""

    after: Newest
    entries: list[Entry]


@dataclass(eq=False)
class GrantClaim(Job[None]):
    """Fails likewise."""

    after: Newest
    claim: Claim
