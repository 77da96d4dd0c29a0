"""What a coordinator asks of the ledger. Any of these jobs may fail as `Unavailable`."""

from dataclasses import dataclass

from hushgrid.market.controls import AtGate
from hushgrid.protocol.ledger import Topic
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Job


@dataclass(eq=False)
class Append(Job[Record | None]):
    """Gives the ledger's head: this record, unless the append was refused."""

    record: Record


@dataclass(eq=False)
class ReadControls(Job[AtGate]):
    """Gives the operator's controls and the grid connection's bid, for the interval after this record."""

    previous: Record | None


@dataclass(eq=False)
class ReadHead(Job[Record | None]):
    pass


@dataclass(eq=False)
class ReadPage(Job[tuple[Record | None, list[Record]]]):
    """Gives the head, which is read first, and the records. They begin later if the first are damaged."""

    first: int
    limit: int


@dataclass(eq=False)
class Post(Job[bool]):
    topic: Topic
    data: bytes


@dataclass(eq=False)
class ReadNotice(Job[bytes]):
    topic: Topic


@dataclass(eq=False)
class Campaign(Job[tuple[bool, bytes]]):
    """Keep the lead, or take it if the notice is still `free_if`: a new notice may be an offer.

    Gives whether this coordinator leads, and the notice.
    """

    leading: bool
    free_if: bytes | None


@dataclass(eq=False)
class Resign(Job[None]):
    pass
