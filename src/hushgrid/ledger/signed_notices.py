"""The topics on which each notice replaces the last: who should lead, sealed totals and alarms.

A notice that is forged, is from a revoked key or another chain, or is older than one that this process has
seen, reads as damage. Whoever reads these topics carries on without a damaged notice.
"""

import time
from collections import defaultdict
from collections.abc import Callable

import msgspec

from hushgrid.ledger.notices import Change, Notices
from hushgrid.ledger.signer import Signed, Signer
from hushgrid.market.controls import BETWEEN_POSTS_S
from hushgrid.protocol.ledger import Topic

_NOT_GENUINE = b"not genuine"


class SignedNotices:
    def __init__(self, store: Notices, signer: Signer, wall: Callable[[], float] = time.time) -> None:
        self._store = store
        self._signer = signer
        self._wall = wall
        self._newest_at: defaultdict[Topic, float] = defaultdict(float)

    def notice(self, topic: Topic) -> bytes:
        return self.opened(topic, self._store.notice(topic))

    def change(self, topic: Topic, change: Change) -> None:
        self._store.change(topic, lambda data: self.signed(topic, change(self.opened(topic, data))))

    def signed(self, topic: Topic, notice: bytes) -> bytes:
        """What to store for that notice. May raise `Unavailable`."""
        at = max(self._wall(), self._newest_at[topic] + BETWEEN_POSTS_S)
        return msgspec.msgpack.encode(self._signer.sign(topic, at, notice))

    def opened(self, topic: Topic, data: bytes) -> bytes:
        """The notice in what was stored."""
        try:
            signed = msgspec.msgpack.decode(data, type=Signed)
        except msgspec.DecodeError:
            return data and _NOT_GENUINE
        if self._signer.judge(topic, signed) != "genuine" or signed.at < self._newest_at[topic]:
            return _NOT_GENUINE
        self._newest_at[topic] = signed.at
        return signed.body
