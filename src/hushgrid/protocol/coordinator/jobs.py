"""What a coordinator asks of the ledger. Any of these may fail as `Unavailable`."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from hushgrid.protocol import timeouts
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context, Job

T = TypeVar("T")


class Page(NamedTuple):
    head: Record | None
    records: list[Record]


class Standings(NamedTuple):
    leading: bool
    notice: bytes


# To save.


@dataclass(eq=False)
class Append(Job[Record | None]):
    """Gives the ledger's head: this record, unless the append was refused."""

    record: Record


@dataclass(eq=False)
class SaveSealedTotals(Job[None]):
    data: bytes


# To do.


@dataclass(eq=False)
class ReadSealedTotals(Job[bytes]):
    pass


@dataclass(eq=False)
class ReadHead(Job[Record | None]):
    pass


@dataclass(eq=False)
class ReadPage(Job[Page]):
    """The head is read first."""

    first: int
    limit: int


@dataclass(eq=False)
class Campaign(Job[Standings]):
    """Keep the lead, or take it if the notice is still `free_if`: a new notice may be an offer."""

    leading: bool
    free_if: bytes | None


@dataclass(eq=False)
class Resign(Job[None]):
    pass


@dataclass(eq=False)
class PostNotice(Job[None]):
    notice: bytes


class Retried(Generic[T]):
    """A job that is started again, after a pause, for as long as the ledger is unavailable."""

    def __init__(self, context: Context, start: Callable[[], Job[T]]) -> None:
        self._context = context
        self._start = start
        self._job = start()
        self._retry_at: float | None = None
        self.problem: str | None = None

    def succeeded(self) -> bool:
        if self._retry_at is not None and self._context.now() >= self._retry_at:
            self._job = self._start()
            self._retry_at = None
        if self._retry_at is None and isinstance(self._job.error, Unavailable):
            self.problem = f"the ledger is unavailable: {self._job.error}"
            self._retry_at = self._context.now() + timeouts.LEDGER_RETRY_S
        return self._job.done and self._retry_at is None

    def result(self) -> T:
        return self._job.result()
