"""Notes what each phase of an interval costs the process, and how long it keeps packets waiting."""

import time
from pathlib import Path
from typing import get_args

import numpy as np

from hushgrid_testbed.cluster.stage import append_line
from hushgrid_testbed.cluster.swarm import Phase

from .compiled import native


class Load:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.phase: Phase = "start"
        self._interval = 0
        self._cpu_s = 0.0

    def enter(self, phase: Phase, interval: int) -> None:
        """It ignores a phase that is over. A preparation in mid-clearing belongs to the passes."""
        order = get_args(Phase)
        if (interval, order.index(phase)) > (self._interval, order.index(self.phase)):
            self.note()
            self.phase, self._interval = phase, interval

    def note(self) -> None:
        before_s, self._cpu_s = self._cpu_s, time.process_time()
        unread_ms, late_ms = (
            np.trim_zeros(np.frombuffer(each, np.uint32), "b").tolist() for each in native.take_waits()
        )
        line = {"interval": self._interval, "phase": self.phase, "cpu_s": self._cpu_s - before_s}
        append_line(self._path, line | {"unread_ms": unread_ms, "late_ms": late_ms})
