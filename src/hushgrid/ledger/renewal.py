"""Renews a leader's lease from a thread of its own, so that a busy owner does not lose it."""

import threading
import time
from collections.abc import Callable

TTL_S = 2
GRACE_S = 0.6
"""How long a rival gives the owner once the lease has run out."""
_RENEW_EVERY_S = 0.2
_OWNER_SILENCE_S = 15.0
"""An owner that is alive but stuck must not keep the lead for ever."""


class Renewal:
    def __init__(self, renew: Callable[[], None]) -> None:
        self._wanted_at = time.monotonic()
        self._dropped = threading.Event()
        self._thread = threading.Thread(target=self._run, args=(renew,), name="ledger-lease", daemon=True)
        self._thread.start()

    def still_wanted(self) -> None:
        self._wanted_at = time.monotonic()

    def drop(self) -> None:
        self._dropped.set()
        self._thread.join()

    def _run(self, renew: Callable[[], None]) -> None:
        while not self._dropped.wait(_RENEW_EVERY_S):
            if time.monotonic() - self._wanted_at < _OWNER_SILENCE_S:
                renew()
