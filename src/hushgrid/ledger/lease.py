"""An etcd lease that a thread of its own keeps alive, so that a busy owner does not lose it.

The lease decides only how soon a dead leader is replaced. Safety never rests on it or on any clock.
"""

import secrets
import threading
import time
from contextlib import suppress

from hushgrid.ledger.gateway import Gateway, Refused
from hushgrid.ledger.store import Unavailable

TTL_S = 2
_RENEW_EVERY_S = 0.25
_OWNER_SILENCE_S = 15.0
"""An owner that is alive but stuck must not keep the lead for ever."""


class Lease:
    def __init__(self, gateway: Gateway) -> None:
        self.id = 1 + secrets.randbits(62)
        self._gateway = gateway
        self._wanted_at = time.monotonic()
        self._released = threading.Event()
        try:
            gateway.call("lease/grant", {"ID": self.id, "TTL": TTL_S})
        except Refused as error:
            if "already exists" not in str(error):  # from an attempt whose answer was lost
                raise
        self._thread = threading.Thread(target=self._renew, name="ledger-lease", daemon=True)
        self._thread.start()

    def still_wanted(self) -> None:
        self._wanted_at = time.monotonic()

    def release(self) -> None:
        """Hands over at once if etcd answers, and otherwise by expiry."""
        self._released.set()
        with suppress(Unavailable):
            self._gateway.call("lease/revoke", {"ID": self.id}, within_s=1.0)
        self._thread.join()

    def _renew(self) -> None:
        while not self._released.wait(_RENEW_EVERY_S):
            if time.monotonic() - self._wanted_at < _OWNER_SILENCE_S:
                with suppress(Unavailable):
                    self._gateway.call("lease/keepalive", {"ID": self.id}, within_s=1.2, attempt_s=0.3)
