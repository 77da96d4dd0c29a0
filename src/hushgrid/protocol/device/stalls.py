"""How long this host has lately been kept from running. A leader trusts a host again once that is short."""

from hushgrid.protocol import timeouts


class Stalls:
    def __init__(self, now: float) -> None:
        self.longest_s = 0.0
        self._longest_at = 0.0
        self._due_at = now

    def due(self, at: float) -> None:
        """There is work for this time, if not for earlier."""
        self._due_at = min(self._due_at, at)

    def running(self, now: float) -> None:
        """A stall about as long as the one remembered renews the memory."""
        stall_s = now - self._due_at
        if 2 * stall_s >= self.longest_s or now - self._longest_at > timeouts.STALL_MEMORY_S:
            self.longest_s = max(0.0, stall_s)
            self._longest_at = now
        self._due_at = float("inf")
