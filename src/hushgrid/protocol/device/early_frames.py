"""Secret rounds from neighbours that heard of a pass before this host did."""

from collections import deque

from hushgrid.protocol.messages import Shares

_MAX_FRAMES = 512
_MAX_FRAME_BYTES = 1 << 19


class EarlyFrames:
    """When it is full, the neighbour that has sent the most loses its oldest: none can crowd out another."""

    def __init__(self) -> None:
        self._by_host: dict[int, deque[Shares]] = {}
        self._count = 0

    def keep(self, host: int, frame: Shares) -> None:
        if len(frame.edges) + len(frame.totals) > _MAX_FRAME_BYTES:
            return
        self._by_host.setdefault(host, deque()).append(frame)
        if self._count < _MAX_FRAMES:
            self._count += 1
        else:
            max(self._by_host.values(), key=len).popleft()

    def take(self, pass_id: int) -> list[tuple[int, Shares]]:
        """Those of one pass. The rest are dropped."""
        by_host, self._by_host, self._count = self._by_host, {}, 0
        return [(host, f) for host, frames in by_host.items() for f in frames if f.pass_id == pass_id]
