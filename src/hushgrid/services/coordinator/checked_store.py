"""What a coordinator reads and leaves beside the ledger, with every post signed and checked."""

import contextlib
import threading
from collections.abc import Iterator

from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signed_notices import SignedNotices
from hushgrid.ledger.signer import Signer
from hushgrid.protocol.ledger import NoticeStore, Topic, Unavailable
from hushgrid.services.coordinator.config import CoordinatorConfig

_KEEP_EVERY_S = 0.5


class CheckedStore:
    """A `NoticeStore` that gives only what coordinators in good standing have signed."""

    def __init__(self, config: CoordinatorConfig, ledger: NoticeStore, signer: Signer) -> None:
        store = open_notices(config.ledger)
        self.posts = Posts(config, store, signer)
        self._notices = SignedNotices(store, signer)
        self._ledger = ledger

    def notice(self, topic: Topic = "notice") -> bytes:
        data = self._ledger.notice(topic)
        return self.posts.given(data).to_bytes() if topic == "grid" else self._notices.opened(topic, data)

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

        threading.Thread(target=keep, name="posts", daemon=True).start()
        try:
            yield
        finally:
            stopped.set()
