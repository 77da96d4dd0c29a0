"""Whether a console's newest record may have been followed by others that it has not seen. No I/O.

A restored or rolled-back ledger looks like one of a market that stands still. So a console takes its ledger
for whole only once it has had the record of the present interval, or its own leader has found nothing newer.
It takes that back if the coordinator finds that another serves the market, or that the head may be forged.
An unsigned head, of an earlier release, counts only while its own leader serves from that very end.
"""

from hushgrid.console.records import Recent
from hushgrid.ledger.genuine import has_signatures
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import Health

_LONGEST_UNREAD_S = 5.0
"""It reads the ledger twice a second. After this long, it has been paused."""


class CatchingUp:
    def __init__(self, timetable: Timetable) -> None:
        self._timetable = timetable
        self._whole_to: int | None = None
        """The ledger's end when it was last taken for whole."""

    def may_be_behind(self, recent: Recent, health: Health | None, now: float, unread_s: float) -> bool:
        """`health` is the coordinator's, if that reports. The ledger was last read `unread_s` ago."""
        present = self._timetable.interval_at(now)
        is_current = present is None or present < recent.end or recent.end == self._timetable.intervals
        if health and (health.is_superseded or health.has_an_unproved_head):
            self._whole_to = None
            return health.has_an_unproved_head or not is_current
        is_vouched_for = (
            health is not None
            and health.leading
            and health.phase != "recovering"
            and health.next_interval <= recent.end
        )
        if recent.head and not has_signatures(recent.head):
            return not (is_vouched_for and health and health.next_interval == recent.end)
        was_whole = self._whole_to is not None and self._whole_to <= recent.end
        if (is_whole := is_current or is_vouched_for or was_whole) and recent.error is None:
            self._whole_to = recent.end
        return not is_whole or (unread_s > _LONGEST_UNREAD_S and not is_current and recent.error is None)
