"""Reads records whose lists of agents have left etcd. Its members keep them: see `hushgrid_etcd.archivist`.

Such a record's key holds a *stub*, which is its header alone. The header has the root of the lists, so an
archive is trusted no more than etcd is.
"""

import base64
import time
import zlib
from collections.abc import Sequence

import httpx
import msgspec

from hushgrid.ledger.etcd_store import value_of
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.protocol.ledger import ArchiveUnavailable, Damaged
from hushgrid.protocol.record import BadRecord, Record, hash_of, header_of, parse_header, parse_stored

DAY_RECORDS = 288
"""An archive has a file for each so many, which is a day at the default period."""
PORTS = "hushgrid-archives/"
"""Outside every prefix. By a member's client URL, the port on which it serves its archive."""

_STUB = b"\xc1"
"""No MessagePack starts with this byte."""
_LARGEST_HEADER_BYTES = 1 << 24
_USUAL_PORTS_ON = 2
_LEFT_ALONE_S = 60.0


def stub_of(record: Record) -> bytes:
    return _STUB + zlib.compress(record.header)


def is_stub(stored: bytes) -> bool:
    return stored.startswith(_STUB)


def lacks_its_lists(record: Record) -> bool:
    """Whether it was read from a stub. A root of zeros is that of a version 5 record that names nobody."""
    has_lists = record.packed_leaves or record.packed_left_out or record.packed_not_acted
    return bool((record.lists_root or "").strip("0")) and not has_lists


def parse_as_it_is(stored: bytes) -> Record:
    """Returns a record as etcd holds it, with or without its lists."""
    return parse_header(_header_in(stored)) if is_stub(stored) else parse_stored(stored)


def _header_in(stub: bytes) -> bytes:
    inflater = zlib.decompressobj()
    try:
        header = inflater.decompress(stub[len(_STUB) :], _LARGEST_HEADER_BYTES)
    except zlib.error as error:
        raise BadRecord(str(error)) from error
    if not inflater.eof:
        raise BadRecord("its header is cut short")
    return header


class Archives:
    """The members' archives. Safe to share between threads."""

    def __init__(
        self, client: httpx.Client, gateway: Gateway, endpoints: Sequence[str], is_urgent: bool
    ) -> None:
        """A reader that `is_urgent` gives each member a second, and then skips a silent one for a while."""
        self._client = client
        self._gateway = gateway
        self._endpoints = [url.rstrip("/") for url in endpoints]
        self._is_urgent = is_urgent
        self._silent_until: dict[str, float] = {}

    def whole(self, first: int, stored: list[bytes]) -> list[bytes]:
        """Returns the bodies of the records from `first` on. The caller checks each one's lists."""
        bodies = list(stored)
        for start in range(-(first % DAY_RECORDS), len(stored), DAY_RECORDS):
            in_a_day = range(max(start, 0), min(start + DAY_RECORDS, len(stored)))
            try:
                headers = {first + at: _header_in(stored[at]) for at in in_a_day if is_stub(stored[at])}
            except BadRecord as error:
                raise Damaged(f"a record from {first + in_a_day.start} on is damaged: {error}") from error
            for interval, body in self._fetch(headers).items() if headers else ():
                bodies[interval - first] = body
        return bodies

    def pass_over(self) -> None:
        """Asks another member first next time."""
        asked, *others = self._endpoints
        self._endpoints = [*others, asked]

    def _fetch(self, headers: dict[int, bytes]) -> dict[int, bytes]:
        """The headers are by interval, and of one day."""
        first, last, problems, ports = min(headers), max(headers), {}, self._ports()
        path = f"/archive/records/{first}/{last}/{hash_of(headers[last])}"
        for patience_s in (1.0,) if self._is_urgent else (1.0, 10.0):
            for endpoint in self._endpoints:
                url = httpx.URL(endpoint)
                url = url.copy_with(port=ports.get(endpoint, (url.port or 443) + _USUAL_PORTS_ON), path="/")
                try:
                    bodies = dict(enumerate(self._ask(url.join(path), patience_s), first))
                    if all(header_of(bodies.get(at, b"")) == header for at, header in headers.items()):
                        return {interval: bodies[interval] for interval in headers}
                    problems[url] = "it lacks them"
                except (httpx.HTTPError, OSError, msgspec.DecodeError) as error:
                    problems[url] = str(error) or type(error).__name__
                self.pass_over()
        details = "; ".join(sorted(f"{url}: {problem}" for url, problem in problems.items()))
        raise ArchiveUnavailable(
            f"no etcd member gave the archived lists of records {first} to {last} ({details})"
        )

    def _ask(self, url: httpx.URL, patience_s: float) -> list[bytes]:
        member = url.netloc.decode()
        if self._is_urgent and time.monotonic() < self._silent_until.get(member, 0.0):
            raise TimeoutError("it has just timed out")
        try:
            answer = self._client.get(url, timeout=patience_s)
        except httpx.TimeoutException:
            self._silent_until[member] = time.monotonic() + _LEFT_ALONE_S
            raise
        return msgspec.msgpack.decode(answer.raise_for_status().content, type=list[bytes])

    def _ports(self) -> dict[str, int]:
        found = self._gateway.call(
            "kv/range", {"key": encoded(PORTS), "range_end": encoded(f"{PORTS}~"), "limit": 64}
        )
        posted = {base64.b64decode(each.get("key", "")): value_of(each)[:6] for each in found.get("kvs", [])}
        ports = {endpoint: posted.get(f"{PORTS}{endpoint}".encode(), b"") for endpoint in self._endpoints}
        return {
            endpoint: int(port) for endpoint, port in ports.items() if port.isdigit() and int(port) < 1 << 16
        }
