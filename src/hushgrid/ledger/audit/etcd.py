"""The auditor's log in an etcd of the auditor's own, for replicas.

Keys, under the configured prefix:

    audit/newest                        the head
    audit/pages/<interval, 12 digits>   that interval's page
    audit/parts/<interval>-<SHA-256>    part of a large entry, which the page names in its place

A swap is one transaction, which compares the head's revision too. So it changes nothing if it arrives late,
even if an old head has been written back. A part is written only once, and if it does not fit in that
transaction, then before it.
"""

import base64
import hashlib
import itertools
import time
from collections.abc import Callable, Iterator
from functools import cached_property, partial
from typing import Any, TypeVar

import msgspec

from hushgrid.ledger.audit.restarts import Restarts
from hushgrid.ledger.audit.store import Fetch, Page
from hushgrid.ledger.etcd_store import REPORTS, EtcdStore, holds, only_value, put, value_of
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.protocol.ledger import Damaged, Unavailable

T = TypeVar("T")

_DIGITS = 12
_PAGES_AT_ONCE = 32
_MOST_HEADS_TRACED = 64
_LARGE_ENTRY_BYTES = 1 << 14
_PART_BYTES = 1 << 19
_IN_PARTS = b"hushgrid page in parts\0"
_Outline = list[bytes | tuple[str]]
"""A page's bytes in order, with the digest of each part in its place."""


class EtcdAuditStore(EtcdStore):
    head_name = "audit/newest"
    _written: tuple[bytes, frozenset[str]] = b"", frozenset()
    """The last head that it wrote, and the keys of that page's parts."""
    _traced: Any = None
    """What etcd said of the head where the last trace ended, or what this store has since made of it."""

    @cached_property
    def _restarts(self) -> Restarts:
        return Restarts(self._gateway)

    def snapshot(self, read: Callable[[bytes, Fetch], T]) -> T:
        return self._from_an_intact_member(lambda head, revision: read(head, partial(self._fetch, revision)))

    def swap(self, before: bytes, head: bytes, page: Page | None = None, first_kept: int = 0) -> bool:
        """It is never sent again, since the log may have been put back to `before` meanwhile."""
        steps, parts = [put(self._head_key, head)], dict[str, bytes]()
        if page:
            value, by_digest = _in_parts(page)
            parts = {self._part_key(page.interval, digest): part for digest, part in by_digest.items()}
            steps += [put(self._page_key(page.interval), value), *self._write_ahead(before, parts)]
        for key_of in (self._page_key, self._part_key) if first_kept > 0 else ():
            steps.append({"request_delete_range": {"key": key_of(0), "range_end": key_of(first_kept)}})
        self._note_restarts()
        if (traced := self._traced) is None:
            return False
        unwritten = {"key": self._head_key, "target": "MOD", "mod_revision": traced.get("mod_revision", 0)}
        transaction = {"compare": [holds(self._head_key, before), unwritten], "success": steps}
        answer = self._gateway.write_once(transaction)
        if has_succeeded := bool(answer.get("succeeded")):
            self._written = head, frozenset(parts)
            revision, version = answer["header"]["revision"], _version(traced) + 1
            self._traced = {"value": encoded(head), "mod_revision": revision, "version": version}
        return has_succeeded

    def trace(self) -> list[bytes] | None:
        """A quorum that has kept running has every head in its history, unless that is compacted."""
        self._note_restarts()
        first, last = self._traced, self._head_read
        if first is None:
            self._traced = last
            return None
        heads = self._history(first, last)
        self._note_restarts()
        if self._traced is None:
            raise Unavailable("an etcd member restarted while the log was read")
        self._traced = last
        return heads

    def heads_since(self, since: float) -> Iterator[bytes]:
        if self._restarts.has_run_since(since):
            yield from itertools.islice(self._back_from(self._head_read), _MOST_HEADS_TRACED)

    def _history(self, first: Any, last: Any) -> list[bytes] | None:
        was_deleted = 0 < int(first.get("mod_revision", 0)) < int(last.get("create_revision", 0))
        if was_deleted or not 0 <= _version(last) - _version(first) <= _MOST_HEADS_TRACED:
            return None
        try:
            found = [*itertools.islice(self._back_from(last), max(1, _version(last) - _version(first)))]
        except Unavailable:
            return None
        return [value_of(first), *reversed(found)]

    def _back_from(self, found: Any) -> Iterator[bytes]:
        """Yields this head and each before it, as far as the key's creation."""
        yield value_of(found)
        while _version(found) > 1:
            request = {"key": self._head_key, "revision": int(found["mod_revision"]) - 1}
            found = self._gateway.call("kv/range", request).get("kvs", [{}])[0]
            yield value_of(found)

    def _try_its_own(self, own: Gateway) -> None:
        """A restart would break the trace, which costs the leader its term.

        But a process has lost nothing if the member in use, asked after it, has the same head.
        """
        start = self._restarts.start_of(own.member)
        is_level = self._head_at(own) == self._head_at(self._gateway)
        self._note_restarts()
        if not (start and is_level):
            raise Unavailable("its own member is not known to have the whole log")
        self._restarts.trust(own.member, start)

    def _note_restarts(self) -> None:
        if self._restarts.may_have_restarted():
            self._traced = None

    def _write_ahead(self, before: bytes, parts: dict[str, bytes]) -> list[dict[str, object]]:
        """Writes the new parts that do not fit in one transaction, and returns the steps for the others."""
        (last_head, written), steps, room = self._written, [], _PART_BYTES
        for key in sorted(parts.keys() - written if last_head == before else parts):
            if len(parts[key]) <= room:
                room -= len(parts[key])
                steps.append(put(key, parts[key]))
            else:
                self._gateway.call("kv/txn", {"success": [put(key, parts[key])]})
        return steps

    def set_aside(self) -> bytes:
        """The pages stay where they are, for members to read."""
        when = time.strftime("%F %T UTC", time.gmtime())
        report = f"the log was damaged on every member, and a new one was begun at {when}"
        self._gateway.call("kv/put", {"key": encoded(f"{REPORTS}audit"), "value": encoded(report)})
        return only_value(self._gateway.call("kv/range", {"key": self._head_key}))

    def _fetch(self, revision: str, first: int, limit: int) -> list[Page]:
        request = {
            "key": self._page_key(min(first, 10**_DIGITS - 1)),
            "range_end": encoded(f"{self._prefix}audit/pages0"),
            "limit": min(limit, _PAGES_AT_ONCE),
            "revision": revision,
        }
        pages = map(_page, self._gateway.call("kv/range", request).get("kvs", []))
        return [self._joined(revision, page) if page.data.startswith(_IN_PARTS) else page for page in pages]

    def _joined(self, revision: str, page: Page) -> Page:
        """If anything is damaged or missing, the page fails its checksum."""
        keys = {"key": self._part_key(page.interval), "range_end": self._part_key(page.interval + 1)}
        found = self._gateway.call("kv/range", keys | {"revision": revision}).get("kvs", [])
        parts = {each.get("key"): value_of(each) for each in found}
        try:
            outline = msgspec.msgpack.decode(page.data.removeprefix(_IN_PARTS), type=_Outline)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return page
        pieces = (
            parts.get(self._part_key(page.interval, *each), b"") if isinstance(each, tuple) else each
            for each in outline
        )
        return Page(page.interval, b"".join(pieces))

    def _part_key(self, interval: int, digest: str = "") -> str:
        return encoded(f"{self._prefix}audit/parts/{interval:0{_DIGITS}d}-{digest}")

    def _page_key(self, interval: int) -> str:
        return encoded(f"{self._prefix}audit/pages/{interval:0{_DIGITS}d}")


def _in_parts(page: Page) -> tuple[bytes, dict[str, bytes]]:
    """Returns the value of the page's key, and its parts by their digests."""
    outline: _Outline = []
    parts, begun_at = {}, len(page.data) - sum(page.entry_sizes)
    for start, end in itertools.pairwise([0, *itertools.accumulate(page.entry_sizes, initial=begun_at)]):
        for at in range(start, end, _PART_BYTES):
            piece = page.data[at : min(at + _PART_BYTES, end)]
            if len(piece) < _LARGE_ENTRY_BYTES:
                outline.append(piece)
            else:
                digest = hashlib.sha256(piece).hexdigest()
                outline.append((digest,))
                parts[digest] = piece
    return _IN_PARTS + msgspec.msgpack.encode(outline) if parts else page.data, parts


def _version(found: Any) -> int:
    """Returns how often the key has been written since it was created."""
    return int(found.get("version", 0))


def _page(found: Any) -> Page:
    digits = base64.b64decode(found.get("key", ""))[-_DIGITS:]
    if not digits.isdigit():
        raise Damaged("the key of a page is altered")
    return Page(int(digits), value_of(found))
