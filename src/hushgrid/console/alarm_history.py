"""Keeps a console's history of alarms beside the ledger, so that it outlasts a restart."""

import zlib

from pydantic import TypeAdapter, ValidationError

from hushgrid.console.alarms import Alarms
from hushgrid.console.problems.problem import EndedProblem
from hushgrid.ledger.signed_notices import SignedNotices
from hushgrid.protocol.ledger import Page

_AGAIN_S = 60.0
"""While alarms go on, they are stored so often. That tells until when a console that stops has seen them."""
_HISTORY = TypeAdapter(list[EndedProblem])


class AlarmHistory:
    def __init__(self, alarms: Alarms, notices: SignedNotices, coordinator: int) -> None:
        self._alarms = alarms
        self._notices = notices
        self._topic = Page(f"alarms/{coordinator}")
        self._stored: list[tuple[object, ...]] | None = None
        self._stored_at = 0.0

    def keep(self, now: float) -> None:
        """Reads what the last console left, and then stores each change. May raise `Unavailable`."""
        if self._stored is None:
            self._alarms.earlier = _parsed(self._notices.notice(self._topic))
            self._stored = _outline(self._alarms.earlier)
        ongoing = self._alarms.if_it_stopped(now)
        history = [*ongoing, *self._alarms.ended]
        if _outline(history) != self._stored or (ongoing and now >= self._stored_at + _AGAIN_S):
            self._notices.change(self._topic, lambda _: zlib.compress(_HISTORY.dump_json(history)))
            self._stored, self._stored_at = _outline(history), now


def _outline(history: list[EndedProblem]) -> list[tuple[object, ...]]:
    return [(each.code, each.since, each.worsened_at, each.acknowledged, each.unwatched) for each in history]


def _parsed(data: bytes) -> list[EndedProblem]:
    """What is damaged counts as none."""
    try:
        return _HISTORY.validate_json(zlib.decompress(data))
    except (zlib.error, ValidationError):
        return []
