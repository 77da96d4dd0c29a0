"""The journal of an emulated home whose disk is healthy, but slow."""

import asyncio
from collections.abc import Sequence

from greenlet import getcurrent

from hushgrid.services.host.journal import Entry
from hushgrid_testbed.field.journals import HomeJournal

FSYNC_S = 1.5


class SlowJournal(HomeJournal):
    """Each save waits for one fsync, however many entries it holds. The other homes go on meanwhile."""

    def save_run(self, entries: Sequence[Entry]) -> int:
        self.time_a_sync()
        return super().save_run(entries)

    def time_a_sync(self) -> float:
        job = getcurrent()
        assert job.parent is not None
        asyncio.get_running_loop().call_later(FSYNC_S, job.switch)
        job.parent.switch()
        return FSYNC_S
