"""Clears up after a clearing: collects its garbage, and gives back the memory of an unusually large one.

A node keeps what it frees, since faulting it in again would slow every clearing. Left at that, it would
stay for ever as large as its longest ladder made it. So the heap is trimmed, but only when it has grown
beyond what is usual.
"""

import ctypes
import gc
import statistics
from collections import deque
from contextlib import suppress
from pathlib import Path

LOOK_EVERY_S = 20.0
_LOOKS_KEPT = 15  # a period of five minutes
_UNUSUAL = 1.05
_FULL_COLLECTION_EVERY = 10


def collect_garbage(not_again_for_objects: int) -> None:
    """For a node that is idle. Left to itself, the collector stops each pass for tens of milliseconds."""
    gc.collect(2 if gc.get_count()[2] >= _FULL_COLLECTION_EVERY else 1)
    gc.set_threshold(not_again_for_objects)


class Trimmer:
    def __init__(self) -> None:
        self._pages: deque[float] = deque(maxlen=_LOOKS_KEPT)
        self._trim = getattr(ctypes.CDLL(None), "malloc_trim", None)

    def look(self) -> None:
        with suppress(OSError):
            pages = int(Path("/proc/self/statm").read_text().split()[1])
            usual = statistics.median(self._pages or [pages])
            if self._trim and len(self._pages) == _LOOKS_KEPT and pages > _UNUSUAL * usual:
                self._trim(0)
            self._pages.append(max(pages, usual))  # the small size just after a trim is not the usual one
