"""What a coordinator reads and leaves beside the ledger, with every post signed and checked."""

import contextlib
import threading
import time
from collections.abc import Iterator

from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signed_notices import SignedNotices
from hushgrid.ledger.signer import Signer
from hushgrid.protocol.ledger import NoticeStore, Topic, Unavailable
from hushgrid.protocol.timeouts import POST_STANDS_S
from hushgrid.services.coordinator.config import CoordinatorConfig

_KEEP_EVERY_S = 0.5
_DEPOSIT_AGAIN_S = 2.0
"""With no change here, the auditor may have lost its copy, or have another coordinator's post."""
_SHARE_FOR_A_LAST_LOOK = 0.004
"""Of the deadline, which makes a second by default."""
_LONGEST_WAIT_S = 1.0
"""The thread that waits also renews the lead."""


class CheckedStore:
    """A `NoticeStore` that gives only what coordinators in good standing have signed."""

    def __init__(self, config: CoordinatorConfig, ledger: NoticeStore, signer: Signer) -> None:
        store = open_notices(config.ledger)
        self.posts = Posts(config, store, signer)
        self._notices = SignedNotices(store, signer)
        self._ledger = ledger
        self._directory = signer.directory
        self._last_look_s = min(_SHARE_FOR_A_LAST_LOOK * config.timetable.deadline_s, _LONGEST_WAIT_S)

    def notice(self, topic: Topic = "notice") -> bytes:
        data = self._ledger.notice(topic)
        if topic != "grid":
            return self._notices.opened(topic, data)
        self._hear_the_auditor()
        return self.posts.for_the_leader(data).to_bytes()

    def _hear_the_auditor(self) -> None:
        """No gate is cleared before it has answered once.

        After that it can only have what another console took, and the store has lost a moment ago.
        """
        if self.posts.may_lack_some:
            self.posts.deposit(_LONGEST_WAIT_S, with_every_replica=True)
        elif len(self._directory().charter.coordinators) > 1:
            self.posts.deposit(self._last_look_s, with_every_replica=True)
        if self.posts.may_lack_some:
            raise Unavailable("the auditor has not yet said which prices and controls it holds")

    def post(self, notice: bytes, topic: Topic = "notice") -> bool:
        with contextlib.suppress(Unavailable):
            return self._ledger.post(self._notices.signed(topic, notice), topic)
        return False

    @contextlib.contextmanager
    def keeping_posts(self) -> Iterator[None]:
        """On a thread of its own, so that a slow disk or a ledger that is away holds up no gate."""
        stopped = threading.Event()

        def keep() -> None:
            while not stopped.wait(_KEEP_EVERY_S):
                with contextlib.suppress(Unavailable):
                    self.posts.keep()

        def deposit() -> None:
            offered, again_at = self.posts.seen, 0.0
            while not stopped.wait(_KEEP_EVERY_S / 2):
                if self.posts.may_lack_some or offered != self.posts.seen or time.monotonic() >= again_at:
                    offered, again_at = self.posts.seen, time.monotonic() + _DEPOSIT_AGAIN_S
                    self.posts.deposit(POST_STANDS_S, with_every_replica=True)

        for work in (keep, deposit):
            threading.Thread(target=work, name="posts", daemon=True).start()
        try:
            yield
        finally:
            stopped.set()
