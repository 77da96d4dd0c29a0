"""Who has nominated, withdrawn or fixed what. No record lists that, so it is kept beside the ledger."""

from contextlib import suppress

from pydantic import TypeAdapter, ValidationError

from hushgrid.console.views import ScheduleChange
from hushgrid.ledger.signed_notices import SignedNotices
from hushgrid.protocol.ledger import Page, Unavailable

_TOPIC = Page("changes/schedule")
_KEPT = 50
_CHANGES = TypeAdapter(list[ScheduleChange])


class ScheduleChanges:
    def __init__(self, notices: SignedNotices) -> None:
        self._notices = notices
        self.newest_first: list[ScheduleChange] = []

    def poll(self) -> None:
        """Learns of other consoles' changes. May raise `Unavailable`."""
        self.newest_first = _parsed(self._notices.notice(_TOPIC))

    def note(self, change: ScheduleChange) -> None:
        """It blocks. The post itself has been stored, so a failure here is no reason to deny it."""
        with suppress(Unavailable):
            self._notices.change(_TOPIC, lambda old: _CHANGES.dump_json([change, *_parsed(old)][:_KEPT]))
            self.poll()


def _parsed(data: bytes) -> list[ScheduleChange]:
    """What is damaged counts as none."""
    try:
        return _CHANGES.validate_json(data)
    except ValidationError:
        return []
