"""The worker threads of an emulator's homes, as greenlets that take turns with its event loop.

A real home answers messages while its worker proves a bid. If an emulator ran a thousand homes' jobs in one
turn of its loop, all of them would be silent for seconds. So it reads its sockets after each few jobs.
"""

import asyncio
import contextvars
import time
from collections import deque
from collections.abc import Callable

from greenlet import greenlet

_SLICE_S = 0.01


class Workers:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._waiting: deque[greenlet] = deque()

    @property
    def is_busy(self) -> bool:
        return bool(self._waiting)

    def start(self, work: Callable[[], None]) -> None:
        """Runs `work` on a greenlet, in the caller's context, after all that was started before it."""
        worker = greenlet(work)
        worker.gr_context = contextvars.copy_context()
        self.resume(worker)

    def resume(self, worker: greenlet) -> None:
        """Lets one go on in its turn, once it has waited for the disk."""
        if not self._waiting:
            self._loop.call_soon(self._run_some, time.monotonic())
        self._waiting.append(worker)

    def _run_some(self, booked_at: float) -> None:
        """A slice grows with the loop's turn, so that a flood of messages can't starve the jobs."""
        now = time.monotonic()
        ends_at = now + max(_SLICE_S, (now - booked_at) / 4)
        while self._waiting:
            self._waiting.popleft().switch()
            if self._waiting and time.monotonic() >= ends_at:
                self._loop.call_soon(self._run_some, time.monotonic())
                return
