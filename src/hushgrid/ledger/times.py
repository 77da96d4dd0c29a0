"""The times of past intervals, kept beside the ledger so that every coordinator has them.

They are in a ring of signed pages, so they take bounded room and nothing has to delete them. A page that is
damaged, or of another chain, reads as empty.
"""

import msgspec

from hushgrid.ledger.notices import Notices
from hushgrid.ledger.signed_notices import SignedNotices
from hushgrid.ledger.signer import Signer
from hushgrid.protocol.ledger import Page
from hushgrid.protocol.times import IntervalTimes

PAGE_INTERVALS = 24
_PAGES = 512
KEPT_INTERVALS = PAGE_INTERVALS * (_PAGES - 1)
"""At least so many are kept. That is six weeks at the usual period, and eight days at one of a minute."""


class StoredTimes:
    """Any call may raise `Unavailable`."""

    def __init__(self, store: Notices, signer: Signer) -> None:
        self._store = store
        self._signer = signer

    def read(self, first: int, end: int) -> dict[int, IntervalTimes]:
        """Returns those that are kept, of the intervals from `first` and before `end`."""
        pages = range(first // PAGE_INTERVALS, (end - 1) // PAGE_INTERVALS + 1)
        found = (each for page in pages for each in _parsed(self._notices().notice(_topic(page))))
        return {each.interval: each for each in found if first <= each.interval < end}

    def add(self, times: IntervalTimes) -> None:
        """It replaces what is kept of the same interval, and the page of the ring's last turn."""
        page = times.interval // PAGE_INTERVALS

        def change(data: bytes) -> bytes:
            kept = {each.interval: each for each in _parsed(data) if each.interval // PAGE_INTERVALS == page}
            return msgspec.msgpack.encode([*(kept | {times.interval: times}).values()])

        self._notices().change(_topic(page), change)

    def _notices(self) -> SignedNotices:
        """Each is new, since an older page, as in a store that has been restored, is better than none."""
        return SignedNotices(self._store, self._signer)


def _topic(page: int) -> Page:
    return Page(f"times/{page % _PAGES}")


def _parsed(data: bytes) -> list[IntervalTimes]:
    try:
        return msgspec.msgpack.decode(data, type=list[IntervalTimes])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return []
