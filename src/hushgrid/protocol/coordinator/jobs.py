"""What a coordinator asks of the ledger, and how it waits. Any of these jobs may fail as `Unavailable`.

A coordinator's work is a series of waits: for the ledger, the cells and the auditor. So each phase is a
generator, which yields whenever it must wait and is resumed at the next `Tick`.
"""

from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import TypeVar

from hushgrid.market.controls import AtGate
from hushgrid.protocol.ledger import Topic
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context, Job

T = TypeVar("T")
Work = Generator[None, None, T]
"""It yields while it waits, and then returns its result."""


def until(is_over: Callable[[], object]) -> Work[None]:
    while not is_over():
        yield


def sleep(context: Context, seconds: float, unless: Callable[[], object] = lambda: False) -> Work[None]:
    wake_at = context.now() + seconds
    yield from until(lambda: unless() or context.now() >= wake_at)


def before(context: Context, at: float, work: Work[T]) -> Work[T | None]:
    """Its result, or None if it is not done by then."""
    while context.now() < at:
        try:
            next(work)
        except StopIteration as done:
            result: T = done.value
            return result
        yield
    return None


def result_of(job: Job[T]) -> Work[T]:
    yield from until(lambda: job.done)
    return job.result()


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
class ReadSealedTotals(Job[bytes]):
    pass


@dataclass(eq=False)
class ReadOverride(Job[bytes]):
    pass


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
