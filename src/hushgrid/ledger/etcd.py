"""A ledger in etcd, for several machines.

Keys, under the configured prefix:

    records/<interval, 12 digits>   the record. Once its lists are in the `archive`, only its header
    head                            "<interval> <hash>" of the newest record
    leader                          "<coordinator> <lease>" of the leader; a rival replaces it once that
                                    lease is gone
    notice                          what coordinators tell each other about who should lead
    sealed_totals                   what the leader is about to have opened, for its successor
    acted                           who has told it that they acted on the newest record, likewise
    grid                            the operator's controls, the meter's reading and the wholesale prices
    acknowledged                    the alarms that the operator has seen

An append is one transaction: if `leader` names my lease and `head` names my record's predecessor,
write the record and move `head`. etcd judges both at the moment of commit, so a leader that was paused or
deposed commits nothing, however late its request arrives. All reads are linearizable, and checked: if one
member's answer is damaged, the next is asked.
"""

import base64
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import httpx

from hushgrid.ledger.archive import Archives, parse_as_it_is
from hushgrid.ledger.etcd_store import EtcdStore, connect, holds, only_value, put, value_of
from hushgrid.ledger.gateway import encoded
from hushgrid.ledger.lease import Lease, exists
from hushgrid.ledger.location import LedgerConfig
from hushgrid.ledger.renewal import GRACE_S
from hushgrid.ledger.stored import EMPTY, Fetch, Head, parse_whole, read_checked, read_newest
from hushgrid.market.controls import Posted
from hushgrid.protocol.ledger import Conflict, Damaged, Topic, Unavailable
from hushgrid.protocol.record import Record

log = logging.getLogger(__name__)

T = TypeVar("T")

_FIRST_PAGE_RECORDS = 8
_PAGE_RECORDS = 64
_PAGE_BYTES = 1 << 20
_TRIES_TO_CHANGE = 20
_END_INTERVAL = 10**12 - 1


class EtcdReader(EtcdStore):
    def __init__(
        self,
        client: httpx.Client,
        endpoints: Sequence[str],
        prefix: str,
        first_endpoint: int = 0,
        *,
        archives_at: Sequence[str] = (),
        is_urgent: bool = False,
    ) -> None:
        """`archives_at` are the endpoints of the members whose archives it reads, if those are others."""
        super().__init__(client, endpoints, prefix, first_endpoint)
        self._archives = Archives(client, self._gateway, archives_at or endpoints, is_urgent)
        self._newest: Record | None = None
        self._agreed: dict[str, Any] = {}

    def head(self) -> Record | None:
        return self._checked(self._read_newest)

    def read(self, first: int, limit: int) -> list[Record]:
        def read_whole(head: Head, fetch: Fetch) -> list[Record]:
            try:
                return read_checked(
                    head, lambda at, end: self._archives.whole(at, fetch(at, end)), first, limit
                )
            except Damaged:
                self._archives.pass_over()
                raise

        return self._checked(read_whole)

    def read_headers(self, first: int, limit: int) -> list[Record]:
        return self._checked(partial(read_checked, first=first, limit=limit, parse=parse_as_it_is))

    def notice(self, topic: Topic = "notice") -> bytes:
        return value_of(self._find_notice(topic))

    def change(self, topic: Topic, change: Callable[[bytes], bytes]) -> bytes:
        """See `notices`. It compares revisions, so a write whose answer was lost is not made twice."""
        key = encoded(self._prefix + topic)
        for _ in range(_TRIES_TO_CHANGE):
            try:
                found = self._find_notice(topic)
            except Damaged:  # members also seem to disagree while others are making changes
                continue
            changed = change(value_of(found))
            unchanged = {"key": key, "target": "MOD", "mod_revision": found.get("mod_revision", 0)}
            look = {"request_range": {"key": key}}
            transaction = {"compare": [unchanged], "success": [put(key, changed), look], "failure": [look]}
            if _read_back(self._gateway.call("kv/txn", transaction)) == changed:
                return changed
        raise Unavailable("too many changes were made at once, or etcd's members disagree")

    def _checked(self, read: Callable[[Head, Fetch], T]) -> T:
        return self._from_an_intact_member(lambda mark, at: read(_head(mark), partial(self._fetch, at)))

    def _read_newest(self, head: Head, fetch: Fetch) -> Record | None:
        newest = self._newest
        if newest is None or head != (newest.interval, newest.hash):
            newest = self._newest = read_newest(head, fetch)
        return newest

    def _fetch(self, revision: str, first: int, end: int) -> list[bytes]:
        """Each request is for about a megabyte, by the size of the records before."""
        bodies: list[bytes] = []
        end, records = min(end, _END_INTERVAL), _FIRST_PAGE_RECORDS
        while (start := first + len(bodies)) < end:
            stop = min(start + records, end)
            keys = {"key": record_key(self._prefix, start), "range_end": record_key(self._prefix, stop)}
            page = self._gateway.call("kv/range", keys | {"revision": revision}).get("kvs", [])
            bodies += map(value_of, page)
            if len(page) < stop - start:
                break
            records = min(_PAGE_RECORDS, max(1, _PAGE_BYTES // (1 + len(bodies[-1]))))
        return bodies

    def _find_notice(self, topic: Topic) -> Any:
        key = encoded(self._prefix + topic)
        return self._find(key, Posted.is_intact) if topic == "grid" else self._find(key)

    def _find(self, key: str, is_intact: Callable[[bytes], bool] = lambda _: True) -> Any:
        """A key's value and revision. New ones are believed once two members in a row give them.

        Each member judges a transaction for itself. One that compared with a damaged value would succeed on
        the damaged member alone, which would then confirm records that the others do not hold.
        A value that is not intact is passed over, and is given only if no member has a better one.
        """
        before, is_its_own = self._agreed.get(key), False
        damaged: list[Any] = []
        for turn in range(2 * self._members):
            (found,) = self._gateway.call("kv/range", {"key": key}).get("kvs", [{}])
            if found == before:
                if damaged:
                    log.warning("an etcd member's copy of %r is damaged", base64.b64decode(key))
                self._agreed[key] = found
                if is_its_own:  # or each later call would cross to another site and back
                    self._gateway.go_back()
                return found
            if is_intact(value_of(found)):
                before, is_its_own = found, self._gateway.is_at_its_own
            else:
                damaged.append(found)
            self._gateway.pass_over(and_the_silent=not turn)  # or a lost site would hold up each gate
        if len(damaged) == 2 * self._members:
            return damaged[0]
        raise Damaged(f"etcd: the members disagree about {base64.b64decode(key)!r}")


class EtcdLedger(EtcdReader):
    def __init__(self, config: LedgerConfig, coordinator: int) -> None:
        super().__init__(
            connect(config), config.endpoints, config.prefix, coordinator, is_urgent=coordinator >= 0
        )
        self._coordinator = coordinator
        self._leader_key = encoded(f"{config.prefix}leader")
        self._lease: Lease | None = None
        self._absence: tuple[bytes, float] | None = None
        """The leader whose lease has been gone at every look, and since when."""

    def lead(self) -> bool:
        if self._lease is not None:
            self._lease.still_wanted()
        leader = value_of(self._find(self._leader_key))
        if self._lease is not None and leader == self._claim(self._lease):
            return True
        self._drop_lease()
        return (not leader or self._has_left(leader)) and self._take_over(leader)

    def append(self, record: Record) -> None:
        parse_whole(record.body)  # a record that could not be read back would end the ledger
        if self._lease is None:
            raise Conflict("this coordinator does not lead")
        self._lease.still_wanted()
        key, mark = record_key(self._prefix, record.interval), _mark(record.interval, record.hash)
        previous = b"" if record.follows(None) else _mark(record.interval - 1, record.prev_hash)
        transaction = {
            "compare": [
                holds(self._leader_key, self._claim(self._lease)),
                holds(self._head_key, previous),
            ],
            "success": [put(key, record.body), put(self._head_key, mark)],
            "failure": [{"request_range": {"key": self._head_key}}],
        }
        answer = self._gateway.call("kv/txn", transaction)
        # An attempt whose answer was lost may be the reason that this one failed.
        if not answer.get("succeeded") and _read_back(answer) != mark:
            raise Conflict(f"this coordinator no longer leads, or record {record.interval} is not the next")
        self._newest = record

    def resign(self) -> None:
        """Hands over at once if etcd answers, and otherwise when the lease runs out."""
        if self._lease is not None:
            resign = {
                "compare": [holds(self._leader_key, self._claim(self._lease))],
                "success": [{"request_delete_range": {"key": self._leader_key}}],
            }
            with suppress(Unavailable):
                self._gateway.call("kv/txn", resign, within_s=1.0)
        self._drop_lease()

    def post(self, notice: bytes, topic: Topic = "notice") -> bool:
        """Sealed totals are fenced like a record, and waited for as long, since an interval rests on them."""
        with suppress(Unavailable):
            key = encoded(self._prefix + topic)
            if topic == "sealed_totals":
                return self._put_if_leading(key, notice)
            self._gateway.call("kv/put", {"key": key, "value": encoded(notice)}, within_s=1.0)
            return True
        return False

    def close(self) -> None:
        self.resign()
        super().close()

    def _put_if_leading(self, key: str, value: bytes) -> bool:
        if self._lease is None:
            return False
        fenced = {
            "compare": [holds(self._leader_key, self._claim(self._lease))],
            "success": [put(key, value)],
        }
        return bool(self._gateway.call("kv/txn", fenced).get("succeeded"))

    def _has_left(self, leader: bytes) -> bool:
        lease_id = leader.partition(b" ")[2]
        absence, self._absence = self._absence, None
        if lease_id.isdigit() and exists(self._gateway, int(lease_id)):
            return False
        self._absence = absence if absence and absence[0] == leader else (leader, time.monotonic())
        return time.monotonic() - self._absence[1] >= GRACE_S

    def _take_over(self, leader: bytes) -> bool:
        """Always on a new lease, so that no request from an earlier term of office can pass the fence."""
        self._lease = Lease(self._gateway)
        claim, look = self._claim(self._lease), {"request_range": {"key": self._leader_key}}
        transaction = {
            "compare": [holds(self._leader_key, leader)],
            "success": [put(self._leader_key, claim), look],
            "failure": [look],
        }
        return _read_back(self._gateway.call("kv/txn", transaction)) == claim

    def _claim(self, lease: Lease) -> bytes:
        return f"{self._coordinator} {lease.id}".encode()

    def _drop_lease(self) -> None:
        if self._lease is not None:
            self._lease.drop()
            self._lease = None


def record_key(prefix: str, interval: int) -> str:
    return encoded(f"{prefix}records/{interval:012d}")


def _mark(interval: int, record_hash: str | None) -> bytes:
    return f"{interval} {record_hash}".encode()


def _head(mark: bytes) -> Head:
    if not mark:
        return EMPTY
    interval, _, record_hash = mark.partition(b" ")
    if not interval.isdigit():
        raise Damaged("the key `head` is damaged")
    return Head(int(interval), record_hash.decode(errors="replace"))


def _read_back(answer: Any) -> bytes:
    return only_value(answer["responses"][-1]["response_range"])
