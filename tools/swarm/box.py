"""A home's machine, from one start to the next crash: its timers, its disk and its stalls."""

import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable
from time import monotonic
from typing import Any

from hushgrid.protocol.timeouts import PROMPT_S

from .compiled import native

USUAL_SAVE_S = 0.005
_SLICE_S = 0.001


class Timers:
    """Those of a whole process, and the work that its homes have for their worker threads.

    Work waits for the timers. Otherwise a far home's packets would queue behind thousands of proofs.
    """

    def __init__(self) -> None:
        self._due: list[tuple[float, int, Box | None, Callable[..., object], tuple[Any, ...]]] = []
        self._serial = itertools.count()
        self.work: deque[tuple[Box, Callable[[], object]]] = deque()

    def call_at(self, at: float, box: "Box | None", action: Callable[..., object], *arguments: Any) -> None:
        heapq.heappush(self._due, (at, next(self._serial), box, action, arguments))

    def call_later(self, seconds: float, action: Callable[..., object], *arguments: Any) -> None:
        self.call_at(monotonic() + seconds, None, action, *arguments)

    def run_some(self) -> float:
        """Runs what is due, but only for a moment. Returns the seconds until more is."""
        due, now = self._due, monotonic()
        ends_at = now + _SLICE_S
        while due and due[0][0] <= now < ends_at:
            _, serial, box, action, arguments = heapq.heappop(due)
            if box and box.stalled_until > now:
                heapq.heappush(due, (box.stalled_until, serial, box, action, arguments))
            elif box is None or box.is_up:
                action(*arguments)
            now = monotonic()
        ends_at = now + _SLICE_S
        while self.work and now < ends_at:
            box, job = self.work.popleft()
            if box.is_up:
                job()
            now = monotonic()
        return 0.0 if self.work else due[0][0] - now if due else math.inf


class Box:
    __slots__ = ("_bid_saved", "_saved_at", "_timers", "is_up", "save_s", "saving_s", "seat", "stalled_until")

    def __init__(self, timers: Timers, seat: int, save_s: float) -> None:
        self.seat = seat
        self.save_s = save_s
        self.is_up = True
        self.stalled_until = 0.0
        self._timers = timers
        self._saved_at = 0.0
        """When its disk will have finished all that it has been given."""
        self._bid_saved = -1, 0.0
        """The interval of its newest bid, and when that is on disk."""
        self.saving_s: float | None = None
        """How long that took."""

    @property
    def has_a_slow_disk(self) -> bool:
        """As far as the home knows."""
        return (self.saving_s or 0.0) > PROMPT_S

    def later(self, seconds: float, action: Callable[..., object], *arguments: Any) -> None:
        """The action waits for the end of a stall, and is forgotten in a crash."""
        self._timers.call_at(monotonic() + seconds, self, action, *arguments)

    def work_after(self, seconds: float, job: Callable[[], object]) -> None:
        self.later(seconds, self._timers.work.append, (self, job))

    def save(self) -> None:
        """Takes the time of one sync, after any that are under way."""
        self._saved_at = max(monotonic(), self._saved_at) + self.save_s

    def save_the_bid(self, interval: int, ago_s: float = 0.0) -> float:
        """Takes one sync an interval, which began so long ago. Returns the seconds until it is done."""
        now = monotonic()
        if self._bid_saved[0] != interval:
            self._saved_at = max(now - ago_s, self._saved_at) + self.save_s
            self._bid_saved, self.saving_s = (interval, self._saved_at), self._saved_at - now + ago_s
        return max(0.0, self._bid_saved[1] - now)

    def once_saved(self, action: Callable[..., object], *arguments: Any) -> None:
        """A usual disk's wait is not worth a timer."""
        if self.save_s > USUAL_SAVE_S and self._saved_at > monotonic():
            self._timers.call_at(self._saved_at, self, action, *arguments)
        else:
            action(*arguments)

    def stall(self, seconds: float) -> None:
        self.stalled_until = max(monotonic(), self.stalled_until) + seconds
        native.stall(self.seat, self.stalled_until)

    def crash(self, *, reset: bool) -> None:
        self.is_up = False
        native.crash(self.seat)
        if reset:
            native.hang_up(self.seat)
