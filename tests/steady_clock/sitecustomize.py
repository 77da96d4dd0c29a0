"""Keeps the tests' wall clock from jumping when their virtual machine is suspended and resumed.

The monotonic clock stands still meanwhile, so no time limit runs out. But the wall clock jumps, and every
gate in between has passed: a fault of all nodes at once that the test did not ask for, and can't judge.
`conftest.py` puts this on the path of every Python that a test starts. Until such a jump it changes nothing.
"""

import os
import time
from collections.abc import Callable

VARIABLE = "HUSHGRID_TESTS_WALL_MINUS_MONOTONIC"
_LEAST_JUMP_S = 1.0


class SteadyClock:
    def __init__(self, read: Callable[[int], float] = time.clock_gettime) -> None:
        self._read = read
        self.offset_s = self.present_offset_s()

    def present_offset_s(self) -> float:
        """The greatest of several, since the process may be held up between two readings."""
        return max(self._read(time.CLOCK_REALTIME) - self._read(time.CLOCK_MONOTONIC) for _ in range(5))

    def time(self) -> float:
        wall, steady = self._read(time.CLOCK_REALTIME), self._read(time.CLOCK_MONOTONIC) + self.offset_s
        return wall if abs(wall - steady) < _LEAST_JUMP_S else steady

    def clock_gettime(self, clock: int) -> float:
        return self.time() if clock == time.CLOCK_REALTIME else self._read(clock)

    def install(self) -> None:
        time.time, time.clock_gettime = self.time, self.clock_gettime


# A test that moves a process's clock with libfaketime means it to jump.
if __name__ == "sitecustomize" and VARIABLE in os.environ and "FAKETIME_TIMESTAMP_FILE" not in os.environ:
    _clock = SteadyClock()
    _clock.offset_s = float(os.environ[VARIABLE])
    _clock.install()
