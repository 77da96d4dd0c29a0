"""Frames from neighbours that are ahead of this host, kept until it can hear them."""

from collections import Counter, deque

from hushgrid.protocol.messages import Shares


class EarlyFrames:
    """When it is full, the neighbour that has sent the most loses its oldest: none can crowd out another."""

    def __init__(self, most_frames: int, most_bytes: int) -> None:
        self._most_frames = most_frames
        self._most_bytes = most_bytes
        self._frames: dict[int, deque[Shares]] = {}
        self._bytes: Counter[int] = Counter()
        self._count = 0

    def keep(self, host: int, frame: Shares) -> None:
        self._frames.setdefault(host, deque()).append(frame)
        self._bytes[host] += _size(frame)
        self._count += 1
        if self._count > self._most_frames:
            self._drop_from(max(self._frames, key=lambda host: len(self._frames[host])))
        while self._bytes.total() > self._most_bytes:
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
    return len(frame.edges) + len(frame.totals)
