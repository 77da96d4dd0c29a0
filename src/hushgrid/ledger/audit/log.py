"""The auditor's log on any store, which hands back only what was written.

A page holds all the entries of an interval, and is rewritten by each append. The head says when the log was
created, vouches for the newest page, and holds the chain's end. Both start with their own checksum.

The rules read only the newest page. If that or the head is damaged, or a write meets damage, a new log is
begun. That is as safe as a wiped disk: the interval in progress loses its token, and its seals stay shut.
"""

import dataclasses
import hashlib
import logging
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple, TypeVar

import msgspec

from hushgrid.ledger.audit.store import Fetch, Page, Store, kept_intervals
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor.log import ChainEnd, Entry, IntervalLog, Newest
from hushgrid.protocol.ledger import Conflict, Damaged, NeedsUpgrade, Unavailable
from hushgrid.protocol.record import BadRecord, header_of, parse_header

log = logging.getLogger(__name__)

T = TypeVar("T")

_CHECKSUM_BYTES = 32
_CHANGED = "the log has changed since it was read"
_COPIED_AT_ONCE = 32


class _Claim(msgspec.Struct, frozen=True, array_like=True):
    """The start of what an earlier release kept of the last record that it allowed."""

    term: int
    attempt: int
    interval: int
    record: bytes
    took_part: bytes
    is_appended: bool = False

    @property
    def end(self) -> ChainEnd:
        """A record that no store had confirmed may have given way to another."""
        try:
            record = parse_header(header_of(self.record))
        except BadRecord:
            return ChainEnd()
        return ChainEnd(head=record.header) if self.is_appended else ChainEnd(inherited=record.hash)


class _Head(msgspec.Struct, frozen=True):
    created_at: float = 0.0
    interval: int | None = None
    page_checksum: bytes = b""
    end: ChainEnd = ChainEnd()
    claim: _Claim | None = None


class _State(NamedTuple):
    head: bytes
    newest: Newest


class AuditReader:
    """Safe to share between threads. Calls block, and may raise `Unavailable`."""

    def __init__(self, store: Store, timetable: Timetable | None = None) -> None:
        self._store = store
        self._kept = kept_intervals(timetable.period_s if timetable else None)
        self._damaged: frozenset[int] = frozenset()

    @property
    def store(self) -> Store:
        return self._store

    def read(self, first_interval: int, limit: int) -> list[IntervalLog]:
        """Up to `limit` intervals from `first_interval` on, in order.

        There are gaps where the auditor was never asked, and where a page is damaged: see `reports`.
        """
        logs: list[IntervalLog] = []
        first_interval = max(first_interval, 0)
        while len(logs) < limit and (pages := self._pages(first_interval, limit - len(logs))):
            for page in pages:
                try:
                    logs.append(_parse(page))
                except Damaged:
                    self._damaged |= {page.interval}
            first_interval = max(first_interval, pages[-1].interval) + 1
        return logs

    def peek(self) -> Newest | None:
        """What the rules would read, or `Damaged`. None if no log has been begun."""
        state = self._store.snapshot(_read_state)
        return state.newest if state else None

    def newest_interval(self) -> int | None:
        newest = self.peek()
        return newest.log.interval if newest and newest.log else None

    def reports(self) -> list[str]:
        """What the auditor's staff should see, such as a damaged log that was set aside."""
        damaged = [f"the entries of interval {interval} are damaged" for interval in sorted(self._damaged)]
        return self._store.reports() + damaged

    def close(self) -> None:
        self._store.close()

    def _pages(self, first: int, limit: int) -> list[Page]:
        """A page that the store can't get at comes back empty, so that it hides no later one."""
        try:
            return self._store.snapshot(lambda _, fetch: fetch(first, limit))
        except Damaged:
            if limit > 1:
                return self._pages(first, 1)
            newest = self.newest_interval()
            if newest is None or first > newest:
                return []
            return [Page(max(first, newest - self._kept + 1), b"")]


class StoredAuditLog(AuditReader):
    """An `AuditLog`. Only one thread may call `newest` and `append`."""

    def __init__(self, store: Store, timetable: Timetable | None = None) -> None:
        """With a `timetable`, it refuses the log of an earlier chain."""
        super().__init__(store, timetable)
        self._timetable = timetable
        self._known: _State | None = None
        """The last that was read or written. While the head is the same, no page need be read."""
        self.breaks = 0
        self._traced: tuple[bytes, int] | None = None
        """The token of an interval that it has traced from its beginning, and the `breaks` by then."""

    def newest(self) -> Newest:
        is_first_read = self._known is None
        self._known = self._look() or self._look()
        if self._known is None:
            raise Unavailable("the store does not keep the new log that it is given")
        audit = self._known.newest.log
        if self._timetable and audit:
            _check_chain(audit, self._timetable)
        if is_first_read and audit and not audit.committed:
            self._trace_back(audit, self._known.newest.created_at)
        is_traced = audit is not None and self._traced == (audit.begun.token, self.breaks)
        return dataclasses.replace(self._known.newest, breaks=self.breaks, is_traced=is_traced)

    def _trace_back(self, audit: IntervalLog, created_at: float) -> None:
        with suppress(Unavailable):
            if _has_only_grown(audit.interval, created_at, self._store.heads_since(audit.begun.at)):
                self._traced = audit.begun.token, self.breaks

    def append(self, after: Newest, entries: list[Entry], end: ChainEnd | None = None) -> None:
        before, newest, page = self._head_of(after), after.extended(entries, end or after.end), None
        head = _checked(before, _Head, "the log's head")
        head = msgspec.structs.replace(head, end=newest.end, claim=None)
        if entries and newest.log:
            encoded = [msgspec.Raw(msgspec.msgpack.encode(entry)) for entry in newest.log.entries]
            page = Page(newest.log.interval, _with_checksum(encoded), tuple(map(len, encoded)))
            head = _Head(head.created_at, page.interval, page.data[:_CHECKSUM_BYTES], newest.end)
        self._replace(before, _State(_with_checksum(head), newest), page)

    def continue_from(self, old: AuditReader) -> int:
        """Copies what it lacks of a log that is no longer in use. Returns how many intervals that was.

        It then counts as just created, so it opens nothing more for a gate that the old log may have served.
        """
        if (last := old.peek()) is None:
            raise Conflict("the old log has never been used")
        if self._timetable and last.log:
            _check_chain(last.log, self._timetable)
        own, copied = self.newest().log, 0
        if own and old.read(own.interval, 1) != [own]:
            raise Conflict(f"the new log has an interval {own.interval} of its own, so nothing was copied")
        head = self._head_of(self.newest())
        if not self._swap(head, _stamped(_checked(head, _Head, "the log's head"))):
            raise Conflict(_CHANGED)
        first = own.interval + 1 if own else 0
        while logs := old.read(first, _COPIED_AT_ONCE):
            for each in logs:
                self.append(self.newest(), [*each.entries])
            first, copied = logs[-1].interval + 1, copied + len(logs)
        if (newest := self.newest()).end.place < last.end.place:
            self.append(newest, [], last.end)
        return copied

    def _head_of(self, after: Newest) -> bytes:
        if self._known is None or self._known.newest != after:
            self.newest()
        assert self._known is not None
        if self._known.newest != after or self.breaks != after.breaks:
            raise Conflict(_CHANGED)
        return self._known.head

    def _replace(self, before: bytes, state: _State, page: Page | None) -> None:
        if not self._swap(before, state.head, page):
            raise Conflict(_CHANGED)
        self._known = state

    def _look(self) -> _State | None:
        """None if it had to write a head. Another replica may have been quicker, so look again."""
        try:
            state = self._store.snapshot(self._read_unless_known)
        except Damaged as error:
            self._note_breaks()
            self._begin_anew(error)
            return None
        self._note_breaks()
        if state is None:
            self._swap(b"", _stamped(_Head()))
        elif state.newest.created_at > time.time():  # by a clock that was ahead: it would serve no gate
            self._swap(state.head, _stamped(_checked(state.head, _Head, "the log's head")))
        else:
            return state
        return None

    def _note_breaks(self) -> None:
        heads = self._store.trace()
        self.breaks += heads is None or not _only_go_forward(heads)

    def _swap(self, before: bytes, head: bytes, page: Page | None = None) -> bool:
        """Some damage shows only to a write, such as that to SQLite's list of free space."""
        try:
            return self._store.swap(before, head, page, page.interval - self._kept + 1 if page else 0)
        except Damaged as error:
            self._begin_anew(error)
            raise

    def _begin_anew(self, error: Damaged) -> None:
        log.error("beginning a new log, as the old one can't be trusted: %s", error)
        self._store.swap(self._store.set_aside(), _stamped(_Head()))

    def _read_unless_known(self, head: bytes, fetch: Fetch) -> _State | None:
        known = self._known
        if known and known.head == head:
            return known
        state = _read_state(head, fetch)
        if known and state and _has_forgotten(state.newest, known.newest):
            raise Damaged("it has lost entries that it held before")
        return state


def _check_chain(audit: IntervalLog, timetable: Timetable) -> None:
    """No interval is begun before its gate."""
    if audit.begun.at < (timetable.gate_at(audit.interval) or 0.0):
        raise Unavailable(
            f"its interval {audit.interval} began before that gate of [timetable]. If a new chain has begun, "
            "move the old log to the archive, or on etcd give [log] the new `prefix`"
        )


def _read_state(head: bytes, fetch: Fetch) -> _State | None:
    """None for a store that has never been used."""
    if not head:
        if fetch(0, 1):
            raise Damaged("the log's head is missing")
        return None
    parsed = _checked(head, _Head, "the log's head")
    end = parsed.claim.end if parsed.claim else parsed.end
    if parsed.interval is None:
        return _State(head, Newest(parsed.created_at, None, end))
    pages = fetch(parsed.interval, 1)
    if not pages or not pages[0].data.startswith(parsed.page_checksum):
        raise Damaged(f"the page of interval {parsed.interval} is not the last that was written")
    return _State(head, Newest(parsed.created_at, _parse(pages[0]), end))


def _only_go_forward(heads: list[bytes]) -> bool:
    """Returns whether none has an earlier term, record or page than the one before it."""
    try:
        parsed = [_checked(head, _Head, "the log's head") if head else _Head() for head in heads]
        places = [(head.end.place, -1 if head.interval is None else head.interval) for head in parsed]
    except (Damaged, BadRecord):
        return False
    return places == sorted(places)


def _has_only_grown(interval: int, created_at: float, heads: Iterable[bytes]) -> bool:
    """Returns whether these heads, newest first, lead to before that page, and none is an old copy."""
    pages: list[bytes] = []
    for head in (_checked(each, _Head, "the log's head") for each in heads):
        if head.created_at != created_at or head.page_checksum in pages[:-1]:
            return False
        if head.interval != interval:
            return head.interval is None or head.interval < interval
        if head.page_checksum not in pages:
            pages.append(head.page_checksum)
    return False


def _has_forgotten(now: Newest, before: Newest) -> bool:
    """A log that goes back within an interval keeps its token, and would allow everything again."""
    if now.log is None or before.log is None or now.log.entries[0] != before.log.entries[0]:
        return False
    return now.log.entries[: len(before.log.entries)] != before.log.entries


def _parse(page: Page) -> IntervalLog:
    parsed = IntervalLog(_checked(page.data, tuple[Entry, ...], f"the page of interval {page.interval}"))
    if parsed.interval != page.interval:
        raise Damaged(f"the page of interval {parsed.interval} is in the place of {page.interval}")
    return parsed


def _stamped(head: _Head) -> bytes:
    return _with_checksum(msgspec.structs.replace(head, created_at=time.time()))


def _with_checksum(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return hashlib.sha256(body).digest() + body


def _checked(data: bytes, kind: type[T], name: str) -> T:
    body = data[_CHECKSUM_BYTES:]
    if hashlib.sha256(body).digest() != data[:_CHECKSUM_BYTES]:
        raise Damaged(f"{name} is altered")
    try:
        return msgspec.msgpack.decode(body, type=kind)
    except msgspec.DecodeError as error:
        raise NeedsUpgrade(f"{name} is from a later release: upgrade hushgrid") from error
