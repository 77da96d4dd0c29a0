"""What a ledger and an auditor's log both need of etcd: a `head` key, and reads that get round damage.

Outside every prefix, `hushgrid-reports/<name>` holds what an operator should see.
"""

import base64
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

import httpx

from hushgrid.ledger.gateway import Gateway, client_context, encoded, http_client
from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.ledger import Damaged, Unavailable

T = TypeVar("T")

REPORTS = "hushgrid-reports/"


def connect(config: LedgerConfig) -> httpx.Client:
    return http_client(client_context(config.ca_file, config.cert_file, config.key_file), config.endpoints)


class EtcdStore:
    head_name = "head"

    def __init__(
        self, client: httpx.Client, endpoints: Sequence[str], prefix: str, first_endpoint: int = 0
    ) -> None:
        self._client = client
        self._gateway = Gateway(client, endpoints, first_endpoint)
        self._own_member = self._gateway.member
        self._members = len(endpoints)
        self._prefix = prefix
        self._head_key = encoded(prefix + self.head_name)
        self._head_read: Any = {}
        """What etcd last said of that key."""

    def reports(self) -> list[str]:
        request = {"key": encoded(REPORTS), "range_end": encoded(f"{REPORTS}~")}
        found = self._gateway.call("kv/range", request).get("kvs", [])
        return [report for one in found for report in value_of(one).decode(errors="replace").splitlines()]

    def come_home(self) -> str:
        """Goes back to its own member, if it has left that and may. Returns the member that it now asks."""
        if not self._gateway.is_at_its_own:
            with suppress(Unavailable):
                self._try_its_own(Gateway(self._client, [self._own_member]))
                self._gateway.go_back()
        return self._gateway.member

    def _try_its_own(self, own: Gateway) -> None:
        """Raises `Unavailable`, unless that member is fit for use."""
        self._head_at(own)

    def _head_at(self, gateway: Gateway) -> Any:
        return gateway.call("kv/range", {"key": self._head_key}, within_s=0.4).get("kvs")

    def close(self) -> None:
        self._client.close()

    def _from_an_intact_member(self, read: Callable[[bytes, str], T]) -> T:
        """`read` is given the head and its revision. If it raises `Damaged`, the next member is asked."""
        for _ in range(self._members):
            answer = self._gateway.call("kv/range", {"key": self._head_key})
            self._head_read = answer.get("kvs", [{}])[0]
            try:
                return read(only_value(answer), answer["header"]["revision"])
            except Damaged as error:
                damage = error
                self._gateway.pass_over()
        raise Damaged(f"etcd, under {self._prefix}: {damage}")


def holds(key: str, value: bytes) -> dict[str, object]:
    """A transaction's condition. An empty value stands for a key that is not there."""
    if not value:
        return {"key": key, "target": "CREATE", "create_revision": 0}
    return {"key": key, "target": "VALUE", "value": encoded(value)}


def put(key: str, value: bytes) -> dict[str, object]:
    """A transaction's step."""
    return {"request_put": {"key": key, "value": encoded(value)}}


def only_value(answer: Any) -> bytes:
    """The value in the answer to a read of one key. Empty if there is none."""
    return value_of(answer.get("kvs", [{}])[0])


def value_of(found: Any) -> bytes:
    return base64.b64decode(found.get("value", ""))
