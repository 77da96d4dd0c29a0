"""Turns the bytes that a store hands back into records, only if they are the bytes that were written.

The next record vouches for a record, by naming its hash. For the newest, the store keeps a `Head`.
"""

import hashlib
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from hushgrid.protocol.ledger import Damaged, NeedsUpgrade
from hushgrid.protocol.record import (
    BadRecord,
    NewerRecord,
    Record,
    header_of,
    parse_header,
    parse_record,
    parse_stored,
)

Parse = Callable[[bytes], Record]
Fetch = Callable[[int, int], list[bytes]]
"""The bodies from one interval up to another, as they were when the head was read."""


class Head(NamedTuple):
    interval: int
    hash: str | None
    """None in an empty ledger, and in a SQLite file from before heads were kept."""

    def names(self, body: bytes) -> bool:
        return hashlib.sha256(header_of(body)).hexdigest() == self.hash

    def shows_damage_to(self, body: bytes) -> bool:
        """In the header, or in the lists beside it. A header that is as it was written is not damaged, even
        if this release can't read it."""
        if not self.names(body):
            return True
        is_readable = False
        try:
            is_readable = parse_header(header_of(body)).hash == self.hash
            parse_record(body)
        except BadRecord:
            return is_readable
        return False


EMPTY = Head(-1, None)


def parse_whole(body: bytes, parse: Parse = parse_record) -> Record:
    """An excerpt has its record's hash but not all of its lists, so no ledger, backup or export holds one."""
    record = parse(body)
    if record.excerpt is not None:
        raise BadRecord("it is only an excerpt, which lacks part of its lists of agents")
    return record


def read_checked(
    head: Head, fetch: Fetch, first: int, limit: int, parse: Parse = parse_stored
) -> list[Record]:
    """Up to `limit` records from interval `first` on. Raises `Damaged` or `NeedsUpgrade`."""
    first = max(first, 0)
    if limit <= 0 or first > head.interval + 1:
        return []
    end = min(first + limit, head.interval + 1) + 1  # one more, which vouches for the last
    records: list[Record] = []
    for interval, body in enumerate(fetch(first, end), first):
        record = _parse(interval, body, head, fetch, parse)
        if record.interval != interval:
            raise Damaged(f"record {interval} is missing: record {record.interval} is in its place")
        if records and not record.follows(records[-1]):
            raise Damaged(f"record {interval} does not follow the one before it: one of them is altered")
        if interval > head.interval or (interval == head.interval and head.hash not in (None, record.hash)):
            raise Damaged(f"record {interval} is not the newest record that was written")
        records.append(record)
    if first + len(records) < min(end, head.interval + 1):
        raise Damaged(f"record {first + len(records)} is missing")
    return records[:limit]


def read_newest(head: Head, fetch: Fetch) -> Record | None:
    records = read_checked(head, fetch, head.interval, 1)
    return records[0] if records else None


def _parse(interval: int, body: bytes, head: Head, fetch: Fetch, parse: Parse) -> Record:
    try:
        return parse_whole(body, parse)
    except BadRecord as error:
        if isinstance(error, NewerRecord) and _newest_is_newer(head, fetch):
            raise NeedsUpgrade(f"record {interval} is from a later release: upgrade hushgrid") from error
        raise Damaged(f"record {interval} is damaged: {error}") from error


def _newest_is_newer(head: Head, fetch: Fetch) -> bool:
    """A flipped bit can pass for a later format too, but then the newest record does not bear it out."""
    for body in filter(head.names, fetch(head.interval, head.interval + 1)):
        with suppress(BadRecord):
            try:
                parse_record(body)
            except NewerRecord:
                return True
    return False
