"""For how long a coordinator has had no reason to think that its ledger has lost a record."""

from collections.abc import Callable


class LedgerWatch:
    """A restore stops the coordinators, so the watch begins with the process, and again at each loss."""

    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._since = now()
        self._furthest = 0

    @property
    def watched_s(self) -> float:
        return self._now() - self._since

    def note_record(self, interval: int) -> None:
        """Notes that this interval has a record."""
        self._furthest = max(self._furthest, interval + 1)

    def note_end(self, next_interval: int) -> None:
        """Notes where the ledger ends. It has lost records if that is before one that was noted."""
        if next_interval < self._furthest:
            self._since = self._now()
        self._furthest = max(self._furthest, next_interval)
