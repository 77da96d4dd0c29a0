"""Times a node's work on one packet, for its sender's budget.

Reading the thread's CPU clock is a system call, and two of them cost more than opening a packet does. So
brief work is timed by the wall, which never gives less. Longer work may have been interrupted, which is not
the sender's doing. That is held to the CPU time since a reading from at most a millisecond before it.
"""

import math
import time

_BRIEF_S = 2e-4
_READ_EVERY_S = 1e-3


class Stopwatch:
    __slots__ = ("_cpu_s", "_read_at", "_started_at")

    def __init__(self) -> None:
        self._cpu_s = self._started_at = 0.0
        self._read_at = -math.inf

    def start(self) -> None:
        now = self._started_at = time.monotonic()
        if now > self._read_at + _READ_EVERY_S:
            self._read_at, self._cpu_s = now, time.thread_time()

    def cpu_s(self) -> float:
        """Returns the CPU time since the start. It errs upwards, by a millisecond at most."""
        took_s = time.monotonic() - self._started_at
        return took_s if took_s < _BRIEF_S else min(took_s, time.thread_time() - self._cpu_s)
