"""The auditor's log in an etcd of the auditor's own, for replicas.

Keys, under the configured prefix:

    audit/newest                        the head
    audit/pages/<interval, 12 digits>   that interval's page

A swap is one transaction, which compares the head's value. No head is ever written twice, so a request that
arrives late or twice changes nothing.
"""

import base64
import time
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from hushgrid.ledger.audit.store import Fetch, Page
from hushgrid.ledger.etcd_store import REPORTS, EtcdStore, holds, only_value, put, value_of
from hushgrid.ledger.gateway import encoded
from hushgrid.protocol.ledger import Damaged

T = TypeVar("T")

_DIGITS = 12
_PAGES_AT_ONCE = 32


class EtcdAuditStore(EtcdStore):
    head_name = "audit/newest"

    def snapshot(self, read: Callable[[bytes, Fetch], T]) -> T:
        return self._from_an_intact_member(lambda head, revision: read(head, partial(self._fetch, revision)))

    def swap(self, before: bytes, head: bytes, page: Page | None = None, first_kept: int = 0) -> bool:
        steps = [put(self._head_key, head)]
        if page:
            steps.append(put(self._page_key(page.interval), page.data))
        if first_kept > 0:
            old = {"key": self._page_key(0), "range_end": self._page_key(first_kept)}
            steps.append({"request_delete_range": old})
        transaction = {"compare": [holds(self._head_key, before)], "success": steps}
        return bool(self._gateway.call("kv/txn", transaction).get("succeeded"))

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
        return [_page(found) for found in self._gateway.call("kv/range", request).get("kvs", [])]

    def _page_key(self, interval: int) -> str:
        return encoded(f"{self._prefix}audit/pages/{interval:0{_DIGITS}d}")


def _page(found: Any) -> Page:
    digits = base64.b64decode(found.get("key", ""))[-_DIGITS:]
    if not digits.isdigit():
        raise Damaged("the key of a page is altered")
    return Page(int(digits), value_of(found))
