"""Reads a whole ledger again and again, a little at a time, to find damage while it can be mended."""

import time
from collections.abc import Callable, Iterator
from itertools import islice

from hushgrid.protocol.record import Record

_STEP_RECORDS = 64
_STEP_EVERY_S = 0.5
_REST_S = 5.0


class Scrub:
    def __init__(self, walk: Callable[[], Iterator[Record]]) -> None:
        self._walk = walk
        self._rest_of_walk: Iterator[Record] | None = None
        self._next_step_at = 0.0

    def step(self) -> bool:
        """Call it as often as you like. True when a walk has just ended well. Raises what the walk raises."""
        if time.monotonic() < self._next_step_at:
            return False
        walk = self._rest_of_walk or self._walk()
        self._rest_of_walk = None
        self._next_step_at = time.monotonic() + _REST_S
        if len(list(islice(walk, _STEP_RECORDS))) < _STEP_RECORDS:
            return True
        self._rest_of_walk = walk
        self._next_step_at = time.monotonic() + _STEP_EVERY_S
        return False
