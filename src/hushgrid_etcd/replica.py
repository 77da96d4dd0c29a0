"""Verifies one running member's copy of every ledger and auditor's log.

etcd keeps no checksum of its database.
"""

import base64
import re
from collections.abc import Iterable, Iterator

import httpx

from hushgrid.ledger.archive import DAY_RECORDS, lacks_its_lists
from hushgrid.ledger.audit.etcd import EtcdAuditStore
from hushgrid.ledger.audit.log import AuditReader
from hushgrid.ledger.chain import BrokenChain, walk
from hushgrid.ledger.etcd import EtcdReader
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.protocol.ledger import Damaged, Unavailable
from hushgrid.protocol.record import Record

Heads = dict[str, tuple[int, str]]
"""For each ledger's prefix, the interval and hash of its newest record."""

_KEY = re.compile(
    rb"(?P<prefix>.*)(head|records/\d{12}|(?P<audit>audit/newest|audit/pages/\d{12}|audit/parts/[^/]*))",
    re.DOTALL,
)


class Replica:
    """etcd answers a read from the database of the member that was asked."""

    def __init__(self, client: httpx.Client, url: str) -> None:
        self._client = client
        self._url = url
        self.heads: Heads = {}
        """As far as it has been verified."""
        self.archived: set[tuple[str, int]] = set()
        """Likewise, the prefix and the first interval of each day whose lists have left it."""

    def has_quorum(self) -> bool:
        """A linearizable read is answered only with a quorum, and only by a member that has caught up."""
        gateway = Gateway(self._client, [self._url])
        try:
            gateway.call("kv/range", {"key": encoded("quorum")}, within_s=1.0, attempt_s=1.0)
        except Unavailable:
            return False
        return True

    def ledgers(self) -> list[str]:
        """Returns their prefixes. Raises `BrokenChain`."""
        return sorted({prefix for prefix, is_audit in self._prefixes() if not is_audit})

    def walk(self) -> Iterator[Record]:
        """Raises `BrokenChain`."""
        for prefix, is_audit in sorted(set(self._prefixes())):
            if is_audit:
                self._verify_audit_log(prefix)
                continue
            reader = self._reader(prefix)
            for record in walk(reader, reader.read_headers):
                if lacks_its_lists(record):
                    self.archived.add((prefix, record.interval - record.interval % DAY_RECORDS))
                self.heads[prefix] = (record.interval, record.hash)
                yield record

    def require(self, known: Iterable[Heads]) -> None:
        """Raises `BrokenChain` unless it holds these records, and so all that lead up to them."""
        for prefix, (interval, wanted) in sorted({head for heads in known for head in heads.items()}):
            try:
                found = [record.hash for record in self._reader(prefix).read_headers(interval, 1)]
            except Damaged as error:
                raise BrokenChain(str(error)) from error
            if found != [wanted]:
                raise BrokenChain(f"it lacks record {interval} of {prefix}, which a member has held")

    def _verify_audit_log(self, prefix: str) -> None:
        """Only what the auditor's rules read. Older pages are checked by whoever reads them."""
        try:
            AuditReader(EtcdAuditStore(self._client, [self._url], prefix)).peek()
        except Damaged as error:
            raise BrokenChain(str(error)) from error

    def _reader(self, prefix: str) -> EtcdReader:
        return EtcdReader(self._client, [self._url], prefix)

    def _prefixes(self) -> Iterator[tuple[str, bool]]:
        """Each with whether it is an auditor's. It skips the records or pages of each after the first."""
        gateway = Gateway(self._client, [self._url])
        start = b"\0"
        request = {"range_end": encoded(b"\0"), "limit": 1, "keys_only": True}
        while found := gateway.call("kv/range", request | {"key": encoded(start)}).get("kvs"):
            key = base64.b64decode(found[0].get("key", ""))
            if key < start:
                raise BrokenChain(f"the key {key!r} is out of order")
            start = key + b"\0"
            if match := _KEY.fullmatch(key):
                yield match["prefix"].decode(errors="replace"), match["audit"] is not None
                if not key.endswith((b"head", b"newest")):
                    start = key.rpartition(b"/")[0] + b"0"
