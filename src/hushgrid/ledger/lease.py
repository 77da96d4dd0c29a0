"""A leader's sign of life: an etcd lease, renewed by its own thread so that a busy owner does not lose it.

The lease decides only how soon a dead leader is replaced. Safety never rests on it or on any clock.

An etcd leader that wakes from a pause may revoke leases that its successor has been renewing all along. So
the thread takes a revoked lease out again, and a rival acts only on one that stays away.
"""

import secrets
import threading
import time
from contextlib import suppress

from hushgrid.ledger.gateway import Gateway, Refused
from hushgrid.protocol.ledger import Unavailable

TTL_S = 2
GRACE_S = 0.6
"""How long a rival gives the owner to take a lease out again."""
_RENEW_EVERY_S = 0.2
_OWNER_SILENCE_S = 15.0
"""An owner that is alive but stuck must not keep the lead for ever."""


def exists(gateway: Gateway, lease_id: int) -> bool:
    return "grantedTTL" in gateway.call("lease/timetolive", {"ID": lease_id})


class Lease:
    def __init__(self, gateway: Gateway) -> None:
        self.id = 1 + secrets.randbits(62)
        self._gateway = gateway
        self._wanted_at = time.monotonic()
        self._dropped = threading.Event()
        self._grant()
        self._thread = threading.Thread(target=self._renew, name="ledger-lease", daemon=True)
        self._thread.start()

    def still_wanted(self) -> None:
        self._wanted_at = time.monotonic()

    def drop(self) -> None:
        self._dropped.set()
        self._thread.join()

    def _grant(self) -> None:
        try:
            self._gateway.call("lease/grant", {"ID": self.id, "TTL": TTL_S}, within_s=TTL_S)
        except Refused as error:
            if "already exists" not in str(error):  # from an attempt whose answer was lost
                raise

    def _renew(self) -> None:
        while not self._dropped.wait(_RENEW_EVERY_S):
            if time.monotonic() - self._wanted_at < _OWNER_SILENCE_S:
                with suppress(Unavailable):
                    answer = self._gateway.call("lease/keepalive", {"ID": self.id}, within_s=1, attempt_s=0.3)
                    if "TTL" not in answer.get("result", {}):
                        self._grant()
