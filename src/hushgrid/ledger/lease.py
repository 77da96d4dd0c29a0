"""A leader's sign of life: an etcd lease.

The lease decides only how soon a dead leader is replaced. Safety never rests on it or on any clock.

An etcd leader that wakes from a pause may revoke leases that its successor has been renewing all along. So
the thread takes a revoked lease out again, and a rival acts only on one that stays away.

Each request about it is larger than one packet. So a coordinator whose large packets are dropped on the way,
and who could append no fresh record, loses the lead at once.
"""

import secrets
from contextlib import suppress

import msgspec

from hushgrid.ledger.gateway import Gateway, Refused
from hushgrid.ledger.renewal import TTL_S, Renewal
from hushgrid.protocol.ledger import Unavailable

_PADDING = b" " * 2000


def exists(gateway: Gateway, lease_id: int) -> bool:
    return "grantedTTL" in gateway.call("lease/timetolive", {"ID": lease_id})


class Lease(Renewal):
    def __init__(self, gateway: Gateway) -> None:
        self.id = 1 + secrets.randbits(62)
        self._gateway = gateway
        self._grant()
        super().__init__(self._renew)

    def _grant(self) -> None:
        try:
            self._gateway.call("lease/grant", _padded({"ID": self.id, "TTL": TTL_S}), within_s=TTL_S)
        except Refused as error:
            if "already exists" not in str(error):  # from an attempt whose answer was lost
                raise

    def _renew(self) -> None:
        with suppress(Unavailable):
            answer = self._gateway.call(
                "lease/keepalive", _padded({"ID": self.id}), within_s=1, attempt_s=0.3
            )
            if "TTL" not in answer.get("result", {}):
                self._grant()


def _padded(request: object) -> msgspec.Raw:
    return msgspec.Raw(_PADDING + msgspec.json.encode(request))
