"""What a coordinator needs from the place where records are kept. Every call blocks, for a bounded time."""

from typing import Literal, NewType, Protocol

from hushgrid.protocol.record import Record

Page = NewType("Page", str)
"""One of many topics of a kind, such as `times/7`."""
Topic = Literal["notice", "sealed_totals", "acted", "grid", "acknowledged"] | Page
"""What coordinators leave for each other: who should lead, the totals that are about to be opened, and who
has acted on the newest record. A leader also leaves the times of each interval.

Their consoles leave what the operator gives the market, and the alarms that it has acknowledged."""


KEPT_WHOLE = 576
"""At least so many of the newest records are read from the store alone."""


class Unavailable(Exception):
    """The ledger did not answer, or can't write. An append may or may not have happened."""


class Damaged(Unavailable):
    """What the store handed back is not what was written."""


class NeedsUpgrade(Unavailable):
    """A later release has written to the ledger. Nothing is damaged."""


class ArchiveUnavailable(Unavailable):
    """The lists of these records have left the store, and no archive gave them. The store itself answers."""


class Conflict(Exception):
    """An append was refused: the caller no longer leads, or the record does not follow the head."""


class LedgerReader(Protocol):
    def head(self) -> Record | None:
        """The newest record. It reflects every append that returned before this call."""

    def read(self, first: int, limit: int) -> list[Record]:
        """Up to `limit` records from interval `first` on."""

    def close(self) -> None: ...


class ReportingReader(LedgerReader, Protocol):
    def read_headers(self, first: int, limit: int) -> list[Record]:
        """Returns the same records as `read`, but asks no archive, so their lists may be absent."""

    def reports(self) -> list[str]:
        """What the store wants an operator to see, such as a damaged copy that it has set aside."""


class NoticeStore(Protocol):
    def post(self, notice: bytes, topic: Topic = "notice") -> bool:
        """Replace the one notice on a topic. It is no record, and may fail: then False. Never raises."""

    def notice(self, topic: Topic = "notice") -> bytes:
        """The last that was posted. Empty if there is none."""


class Ledger(LedgerReader, NoticeStore, Protocol):
    def lead(self) -> bool:
        """Take or keep the lead, if nobody else has it. Called a few times a second."""

    def resign(self) -> None:
        """Let another have the lead, if the caller has it. Never raises."""

    def append(self, record: Record) -> None:
        """Durably add the next record, if the caller still leads: one atomic compare-and-swap.

        Appending the head again changes nothing and succeeds, so it is safe to retry after `Unavailable`.
        """
