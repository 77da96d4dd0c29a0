"""For how long a coordinator has had no reason to think that its ledger has lost a record."""

import math
from collections.abc import Callable

from hushgrid.protocol import timeouts


class LedgerWatch:
    """Only a leader knows of every record, so the watch begins with its lease, and again at each loss."""

    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._since = now()
        self._furthest = 0
        self._led_at = -math.inf

    @property
    def watched_s(self) -> float:
        return self._now() - self._since

    def note_lease(self, is_held: bool) -> None:
        """Notes what the ledger has just said. Another coordinator may have led in a long silence."""
        now = self._now()
        if now > self._led_at + timeouts.LEAD_UNCONFIRMED_S:
            self._since = now
        self._led_at = now if is_held else -math.inf

    def note_record(self, interval: int) -> None:
        """Notes that this interval has a record."""
        self._furthest = max(self._furthest, interval + 1)

    def note_end(self, next_interval: int) -> None:
        """Notes where the ledger ends. It has lost records if that is before one that was noted."""
        if next_interval < self._furthest:
            self._since = self._now()
        self._furthest = max(self._furthest, next_interval)
