"""Walking a chain of records, wherever they come from.

A chain that verifies is unaltered *up to its head*. Only a hash known from elsewhere, such as a host's
newest record, shows that its end has not been cut off or rewritten.
"""

from collections.abc import Callable, Iterable, Iterator

from hushgrid.protocol.ledger import Damaged, LedgerReader
from hushgrid.protocol.record import Record

Read = Callable[[int, int], list[Record]]

_PAGE_RECORDS = 256


class BrokenChain(Exception):
    """The message says at which interval, and how."""


def walk(reader: LedgerReader, read: Read | None = None) -> Iterator[Record]:
    """Every record up to the present head, checked, in bounded memory. Appends may go on meanwhile.

    `read` takes the place of the reader's own.
    """
    try:
        yield from linked(_pages(reader.head(), read or reader.read))
    except Damaged as error:
        raise BrokenChain(str(error)) from error


def linked(records: Iterable[Record]) -> Iterator[Record]:
    previous = None
    for interval, record in enumerate(records):
        if record.interval != interval:
            raise BrokenChain(f"record {interval} is missing: record {record.interval} is in its place")
        if not record.follows(previous):
            raise BrokenChain(f"record {interval} does not follow the one before it: one of them is altered")
        yield record
        previous = record


def last(records: Iterable[Record]) -> Record | None:
    newest = None
    for record in records:
        newest = record
    return newest


def _pages(head: Record | None, read: Read) -> Iterator[Record]:
    end = 0 if head is None else head.interval + 1
    for first in range(0, end, _PAGE_RECORDS):
        wanted = min(_PAGE_RECORDS, end - first)
        page = read(first, wanted)
        yield from page
        if len(page) < wanted:
            raise BrokenChain(f"record {first + len(page)} is missing")
