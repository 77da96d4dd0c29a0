"""Frames from neighbours that are ahead of this host, kept until it can hear them."""

from collections import Counter, deque

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import most_edges_of
from hushgrid.protocol.messages import Shares, widest_row_bytes

_MOST_FRAMES = 512


class EarlyFrames:
    """When it is full, the neighbour that has sent the most loses its oldest: none can crowd out another."""

    def __init__(self, receiver: int) -> None:
        self._receiver = receiver
        self._frames: dict[int, deque[Shares]] = {}
        self._bytes: Counter[int] = Counter()
        self._count = 0

    def keep(self, host: int, frame: Shares, fleet: Fleet) -> None:
        """There is room for two secret messages on each in-edge, since one may be of an earlier pass."""
        most_bytes = widest_row_bytes(fleet.limits) * most_edges_of(fleet, fleet.own_host[self._receiver])
        self._frames.setdefault(host, deque()).append(frame)
        self._bytes[host] += _size(frame)
        self._count += 1
        if self._count > _MOST_FRAMES:
            self._drop_from(max(self._frames, key=lambda host: len(self._frames[host])))
        while self._bytes.total() > most_bytes:
            self._drop_from(self._bytes.most_common(1)[0][0])

    def take(self, pass_id: int) -> list[tuple[int, Shares]]:
        """Those of one pass. The rest are dropped."""
        taken = [
            (host, frame)
            for host, frames in self._frames.items()
            for frame in frames
            if frame.pass_id == pass_id
        ]
        self._frames.clear()
        self._bytes.clear()
        self._count = 0
        return taken

    def _drop_from(self, host: int) -> None:
        self._bytes[host] -= _size(self._frames[host].popleft())
        self._count -= 1


def _size(frame: Shares) -> int:
    return len(frame.edges) + len(frame.totals) + len(frame.keys)
