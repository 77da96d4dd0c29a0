"""A replica's copy of the coordinators' posts, so that no disk of the operator's is the only one with them.

The auditor acts on none of them. It keeps those that are in force, and gives them to any coordinator.
Each answer also tells the time, by which a console that has just started dates its posts.
"""

import logging
import time

from hushgrid.ledger.posts import copy_in
from hushgrid.ledger.signer import Signed, Signer
from hushgrid.ledger.stored_posts import Stored, standing
from hushgrid.protocol.ledger import Unavailable
from hushgrid.transport.config import NodeConfig

log = logging.getLogger(__name__)


class KeptPosts:
    def __init__(self, config: NodeConfig, signer: Signer) -> None:
        self._copy = copy_in(config)
        self._signer = signer
        self._has_failed = False

    def take(self, offered: bytes) -> bytes:
        """Adds the posts that a coordinator offers, and returns all that are now on disk."""
        held: tuple[Signed, ...] = ()
        try:
            held, directory = Stored.from_bytes(self._copy.notice("grid")).posts, self._signer.directory()
            every = {*held, *Stored.from_bytes(offered).posts}
            verdicts = {each: self._signer.judge("grid", each, directory) for each in every}
            posts = standing(each for each in every if verdicts[each] in ("genuine", "superseded"))[1]
            if posts != held:
                self._copy.change("grid", lambda _: Stored(posts).to_bytes())
                held = posts
                self._has_failed = False
        except Unavailable as error:
            if not self._has_failed:
                log.warning("the coordinators' posts can't be kept: %s", error)
            self._has_failed = True
        return Stored(held, answered_at=time.time()).to_bytes()
