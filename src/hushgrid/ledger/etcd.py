"""A ledger in etcd, for several machines.

Keys, under the configured prefix:

    records/<interval, 12 digits>   the record's hashed bytes; written once
    head                            "<interval> <hash>" of the newest record
    leader                          the leading coordinator's number, attached to its lease

An append is one transaction: if `leader` is attached to my lease and `head` names my record's predecessor,
write the record and move `head`. etcd judges both at the moment of commit, so a leader that was paused or
deposed commits nothing, however late its request arrives. All reads are linearizable.
"""

import base64
from typing import Any

from hushgrid.ledger.gateway import Gateway, Refused, client_context, encoded, http_client
from hushgrid.ledger.lease import Lease
from hushgrid.ledger.location import LedgerConfig
from hushgrid.ledger.record import BadRecord, Record, parse_record
from hushgrid.ledger.store import Conflict, Unavailable

_PAGE_RECORDS = 64
_END_INTERVAL = 10**12 - 1


class EtcdReader:
    def __init__(self, config: LedgerConfig, first_endpoint: int = 0) -> None:
        self._client = http_client(client_context(config.ca_file, config.cert_file, config.key_file))
        self._gateway = Gateway(self._client, config.endpoints, first_endpoint)
        self._prefix = config.prefix
        self._head_key = encoded(f"{config.prefix}head")
        self._newest: Record | None = None

    def head(self) -> Record | None:
        found = self._get(self._head_key)
        if found is None:
            return None
        mark, newest = _value(found), self._newest
        if newest is None or _mark(newest.interval, newest.hash) != mark:
            interval = mark.partition(b" ")[0]
            records = self.read(int(interval), 1) if interval.isdigit() else []
            if not records or _mark(records[0].interval, records[0].hash) != mark:
                raise Unavailable(f"etcd: {self._prefix}head names a record that is missing or altered")
            newest = self._newest = records[0]
        return newest

    def read(self, first: int, limit: int) -> list[Record]:
        records: list[Record] = []
        first = max(first, 0)
        end = min(first + limit, _END_INTERVAL)
        for start in range(first, end, _PAGE_RECORDS):
            stop = min(start + _PAGE_RECORDS, end)
            request = {"key": self._record_key(start), "range_end": self._record_key(stop)}
            page = self._gateway.call("kv/range", request).get("kvs", [])
            records += map(_parsed, page)
            if len(page) < stop - start:
                break
        return records

    def close(self) -> None:
        self._client.close()

    def _get(self, key: str) -> Any:
        return _only(self._gateway.call("kv/range", {"key": key}))

    def _record_key(self, interval: int) -> str:
        return encoded(f"{self._prefix}records/{interval:012d}")


class EtcdLedger(EtcdReader):
    def __init__(self, config: LedgerConfig, coordinator: int) -> None:
        super().__init__(config, coordinator)
        self._coordinator = coordinator
        self._leader_key = encoded(f"{config.prefix}leader")
        self._lease: Lease | None = None

    def lead(self) -> bool:
        if self._lease is not None:
            self._lease.still_wanted()
        leader = self._get(self._leader_key) or self._campaign()
        if self._lease is not None and leader is not None and int(leader.get("lease", 0)) == self._lease.id:
            return True
        self._resign()
        return False

    def append(self, record: Record) -> None:
        parse_record(record.body)  # a record that could not be read back would end the ledger
        if self._lease is None:
            raise Conflict("this coordinator does not lead")
        self._lease.still_wanted()
        key, mark = self._record_key(record.interval), encoded(_mark(record.interval, record.hash))
        if record.follows(None):
            follows: dict[str, object] = {"target": "CREATE", "create_revision": 0}
        else:
            follows = {"target": "VALUE", "value": encoded(_mark(record.interval - 1, record.prev_hash))}
        transaction = {
            "compare": [
                {"key": self._leader_key, "target": "LEASE", "lease": self._lease.id},
                {"key": self._head_key} | follows,
            ],
            "success": [
                {"request_put": {"key": key, "value": encoded(record.body)}},
                {"request_put": {"key": self._head_key, "value": mark}},
            ],
            "failure": [{"request_range": {"key": self._head_key}}],
        }
        answer = self._gateway.call("kv/txn", transaction)
        # An attempt whose answer was lost may be the reason that this one failed.
        if not answer.get("succeeded") and (_read_back(answer) or {}).get("value") != mark:
            raise Conflict(f"this coordinator no longer leads, or record {record.interval} is not the next")
        self._newest = record

    def close(self) -> None:
        self._resign()
        super().close()

    def _campaign(self) -> Any:
        """Always on a new lease, so that no request from an earlier term of office can pass the fence."""
        self._resign()
        self._lease = Lease(self._gateway)
        claim = {"key": self._leader_key, "value": encoded(str(self._coordinator)), "lease": self._lease.id}
        look = {"request_range": {"key": self._leader_key}}
        transaction = {
            "compare": [{"key": self._leader_key, "target": "CREATE", "create_revision": 0}],
            "success": [{"request_put": claim}, look],
            "failure": [look],
        }
        try:
            return _read_back(self._gateway.call("kv/txn", transaction))
        except Refused as error:
            if "lease not found" not in str(error):
                raise
            return None

    def _resign(self) -> None:
        if self._lease is not None:
            self._lease.release()
            self._lease = None


def _mark(interval: int, record_hash: str | None) -> bytes:
    return f"{interval} {record_hash}".encode()


def _only(answer: Any) -> Any:
    return answer.get("kvs", [None])[0]


def _read_back(answer: Any) -> Any:
    return _only(answer["responses"][-1]["response_range"])


def _value(found: Any) -> bytes:
    return base64.b64decode(found.get("value", ""))


def _parsed(found: Any) -> Record:
    try:
        return parse_record(_value(found))
    except BadRecord as error:
        raise Unavailable(f"etcd: {base64.b64decode(found['key'])!r} is damaged: {error}") from error
