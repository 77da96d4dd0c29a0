"""What one replica has seen of the log, so that it can tell if the log is put back to a copy.

A copy from the middle of an interval has that interval's token, but not all that was opened. So the replica
keeps a note where no backup reaches. The note outlasts the process, but not the machine's next boot.
"""

import hashlib
from collections.abc import Callable

import msgspec

from hushgrid.protocol.auditor.log import Countersigned, IntervalLog
from hushgrid.protocol.step import Senses

Seen = dict[bytes, tuple[int, int, bytes]]
"""By an interval's token: its number, how many entries its log had, and their digest."""

_INTERVALS_KEPT = 16


class Recall:
    def __init__(
        self,
        senses: Senses,
        seen: Seen | None = None,
        kept_for_s: float = 0.0,
        keep: Callable[[Seen], None] = lambda _: None,
    ) -> None:
        """`seen` is the note that earlier processes left, and `kept_for_s` how long ago they began it."""
        self._senses = senses
        self._seen = dict(seen or {})
        self._since = senses.now() - kept_for_s
        self._keep = keep

    def vouches_for(self, log: IntervalLog) -> bool:
        """Whether the log has all that this replica has ever allowed in its interval. If so it is noted."""
        token, entries = log.begun.token, len(log.entries)
        if noted := self._seen.get(token):
            if noted[1] > entries or noted != _mark(log, noted[1]):
                return False
        elif self._senses.wall() - log.begun.at > self._senses.now() - self._since:
            return False  # it began before the note did
        if not noted or noted[1] < entries:
            oldest = log.interval - _INTERVALS_KEPT  # not by count, or other tokens could push this one out
            recent = {each: mark for each, mark in self._seen.items() if mark[0] > oldest}
            self._seen = recent | {token: _mark(log, entries)}
            self._keep(self._seen)
        return True


def _mark(log: IntervalLog, entries: int) -> tuple[int, int, bytes]:
    allowed = [each.record if isinstance(each, Countersigned) else each for each in log.entries[1:entries]]
    return log.interval, entries, hashlib.sha256(msgspec.msgpack.encode(allowed)).digest()
