"""What one replica has seen of the log, so that it can tell if the log is put back to a copy.

A copy from the middle of an interval has that interval's token, but not all that was opened, and any copy may
lack records. So the replica keeps a note where no backup reaches. The note outlasts the process, but not the
machine's next boot. After that, only an etcd that has kept running can vouch for the interval's log.

It can't note what another replica signs between two of its reads. So it believes a shared log only as far as
it can trace every write since its last read. After a *break* in that, it does not vouch for the end that it
finds. The next term has the hosts' word, and the next record that of a replica that had no break.
"""

import hashlib
from collections.abc import Callable

import msgspec

from hushgrid.protocol.auditor.log import ChainEnd, Countersigned, IntervalLog, Newest
from hushgrid.protocol.record import header_of
from hushgrid.protocol.step import Senses

Seen = dict[bytes, tuple[int, int, bytes]]
"""By an interval's token: its number, how many entries its log had, and their digest.
Under `_END`: the chain's next interval, the term, and the newest record."""

_INTERVALS_KEPT = 16
_END = b"end"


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

    def vouches_for(self, newest: Newest) -> bool:
        """Whether the log has all that this replica has ever allowed in its interval. If so it is noted."""
        if (log := newest.log) is None:
            return True
        token, entries = log.begun.token, len(log.entries)
        if noted := self._seen.get(token):
            if noted[1] > entries or noted != _mark(log, noted[1]):
                return False
        elif not newest.is_traced and self._senses.wall() - log.begun.at > self._senses.now() - self._since:
            return False  # it began before the note did
        if not noted or noted[1] < entries:
            oldest = log.interval - _INTERVALS_KEPT  # not by count, or other tokens could push this one out
            recent = {each: mark for each, mark in self._seen.items() if mark[0] > oldest or each == _END}
            self._seen = recent | {token: _mark(log, entries)}
            self._keep(self._seen)
        return True

    @property
    def record(self) -> bytes | None:
        """The newest that this replica has seen. It is whole if the log had it so, and else only a header."""
        return self._seen[_END][2] or None if _END in self._seen else None

    def lost_end(self, end: ChainEnd) -> ChainEnd | None:
        """Returns the end that it remembers, unless it can vouch that the log's is no older."""
        if _END not in self._seen:
            return ChainEnd()
        next_interval, term, record = self._seen[_END]
        is_older = end.proved.next_interval < next_interval or end.term < term
        return ChainEnd(term, head=header_of(record) or None, body=record or None) if is_older else None

    def note_end(self, newest: Newest) -> None:
        end = newest.end.proved
        if self._seen.get(_END, ())[:2] != (end.next_interval, end.term):
            bodies = newest.log and newest.log.committed, end.body, self.record
            record = next((body for body in bodies if body and header_of(body) == end.head), end.head)
            self._seen[_END] = end.next_interval, end.term, record or b""
            self._keep(self._seen)


class Sight(msgspec.Struct, frozen=True):
    """What the breaks in a replica's sight of the log may hide from it."""

    breaks: int = 0
    """The highest `Newest.breaks` so far."""
    found: tuple[int, int] | None = None
    """The place of the end that it found after the last break. A record may have followed that."""

    def after(self, newest: Newest) -> "Sight":
        return Sight(newest.breaks, newest.end.place) if newest.breaks > self.breaks else self

    def may_have_missed_a_record(self, end: ChainEnd) -> bool:
        """A later record that a leader has only shown settles nothing, since another may have followed it."""
        if self.found is None or end.term > self.found[0]:
            return False
        return not (end.is_whole and end.place > self.found)


def _mark(log: IntervalLog, entries: int) -> tuple[int, int, bytes]:
    allowed = [each.record if isinstance(each, Countersigned) else each for each in log.entries[1:entries]]
    return log.interval, entries, hashlib.sha256(msgspec.msgpack.encode(allowed)).digest()
