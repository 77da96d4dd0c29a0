"""A home's machine as Python sees it, from one start to the next crash, and the timers of a whole process."""

import heapq
import itertools
import math
import random
from collections.abc import Callable
from time import monotonic
from typing import Any

from .compiled import native

_SLICE_S = 0.001


class Timers:
    def __init__(self) -> None:
        self._due: list[tuple[float, int, Box | None, Callable[..., object], tuple[Any, ...]]] = []
        self._serial = itertools.count()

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
            if box and (stalled_until := native.stalled_until(box.seat)) > now:
                heapq.heappush(due, (stalled_until, serial, box, action, arguments))
            elif box is None or box.life:
                action(*arguments)
            now = monotonic()
        return due[0][0] - now if due else math.inf


class Box:
    __slots__ = ("_timers", "life", "seat", "started_at")

    def __init__(self, timers: Timers, seat: int) -> None:
        self.seat = seat
        self.started_at = monotonic()
        self.life = random.randrange(1, 2**63)
        """Zero once it has crashed."""
        self._timers = timers
        native.boot(seat, self.life)

    def later(self, seconds: float, action: Callable[..., object], *arguments: Any) -> None:
        """The action waits for the end of a stall, and is forgotten in a crash."""
        self._timers.call_at(monotonic() + seconds, self, action, *arguments)

    def once_saved(self, action: Callable[..., object], *arguments: Any) -> None:
        self.later(native.until_saved_s(self.seat), action, *arguments)

    def crash(self, *, reset: bool) -> None:
        self.life = 0
        native.crash(self.seat)
        if reset:
            native.hang_up(self.seat)
