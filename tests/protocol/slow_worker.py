"""For the simulator: a node whose jobs take time, one after another."""

from collections import deque
from concurrent.futures import Future

from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.machines import run_into


class SlowWorker(Relay):
    def __init__(self, process):
        super().__init__(process)
        self.busy_s = 0.0
        """A job adds to this while it runs."""
        self._process, self._queue = process, deque()

    def submit(self, work):
        self._queue.append((work, future := Future()))
        if len(self._queue) == 1:
            self._after(0.001, self._begin)
        return future

    def _begin(self):
        self.busy_s, outcome = 0.001, Future()
        run_into(self._queue[0][0], outcome)
        self._after(self.busy_s, lambda: self._end(outcome))

    def _end(self, outcome):
        run_into(outcome.result, self._queue.popleft()[1])
        if self._queue:
            self._begin()

    def _after(self, seconds, event):
        self._process._network.after(seconds, lambda: self._process.deliver(event))
