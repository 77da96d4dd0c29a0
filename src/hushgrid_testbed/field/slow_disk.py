"""The journal of an emulated home whose disk is healthy, but slow."""

import asyncio
from typing import Any

from greenlet import getcurrent

from hushgrid_testbed.field.journals import HomeJournal

FSYNC_S = 1.5


class SlowJournal(HomeJournal):
    """Each save waits for one fsync, however many entries it holds. The other homes go on meanwhile."""

    _is_saving = False

    def save(self, *arguments: Any, **more: Any) -> None:
        if self._is_saving:
            super().save(*arguments, **more)
            return
        job = getcurrent()
        assert job.parent is not None
        asyncio.get_running_loop().call_later(FSYNC_S, job.switch)
        job.parent.switch()
        self._is_saving = True
        try:
            super().save(*arguments, **more)
        finally:
            self._is_saving = False
