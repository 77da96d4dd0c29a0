"""The prices, orders and readings that coordinators have posted, as one of them sees them.

The store is trusted no more than a disk that may fail. Each post is signed by the coordinator that took it,
and each coordinator keeps a copy of the posts in its `data_dir`. It goes by the store and its copy together,
and puts back what the store has lost. So whoever else can write there can delay a post on its way from one
coordinator to another, but can't make one up, or take back one that the leader has seen.

A coordinator with a new certificate signs its own posts again, so a routine change of key loses none.
"""

import logging
import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hushgrid.ledger.notices import FileNotices, Notices
from hushgrid.ledger.signer import Signed, Signer
from hushgrid.ledger.stored_posts import MOST_POST_BYTES, Stored, is_unsigned, post_in
from hushgrid.market.controls import BETWEEN_POSTS_S, Kind, Posted
from hushgrid.market.posts import Post, in_force
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.process import locked
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.membership import KEPT_FILE

_COPY = "posts"

_decoded = lru_cache(maxsize=4)(Stored.from_bytes)

log = logging.getLogger(__name__)


class _View(NamedTuple):
    stored: Stored
    """What the store should hold: the genuine posts that are in force, oldest first."""
    posted: Posted
    own: frozenset[bytes]
    """The signatures of those that this coordinator took."""


def note_an_upgrade(config: NodeConfig) -> None:
    """Before a coordinator starts. One that has run before and has no copy comes from an earlier release.

    Only that lets it adopt unsigned posts, so nothing that is done to the store can make it do so again.
    """
    has_run = (config.data_dir / KEPT_FILE).exists()
    with locked(config.data_dir), suppress(Unavailable):
        _copy_of(config).change("grid", lambda data: data or Stored(adopts=has_run).to_bytes())


class Posts:
    """It may be shared between threads. Any call may raise `Unavailable`."""

    def __init__(self, config: NodeConfig, store: Notices, signer: Signer) -> None:
        self._store = store
        self._signer = signer
        self._copy = _copy_of(config)
        self._timetable = config.timetable
        self._lock = threading.Lock()
        self._seen: tuple[Signed, ...] = ()
        """In force at the last look. The copy may be behind that, or its disk full."""
        self._last: tuple[object, _View] | None = None

    def read(self) -> Posted:
        """It writes nothing."""
        return self.given(self._store.notice("grid"))

    def given(self, data: bytes) -> Posted:
        """What is in force if the store holds `data`."""
        return self._view(data, self._kept()).posted

    def add(self, make: Callable[[Posted], Post | None], now: Callable[[], float] = time.time) -> Posted:
        """Posts what `make` gives for what is in force, durably. It may be called several times."""
        made: list[Signed] = []

        def change(data: bytes) -> bytes:
            stored, posted, _ = self._view(data, self._kept())
            if (post := make(posted)) is None:
                return stored.to_bytes()
            at = max([now(), *(each.at + BETWEEN_POSTS_S for each in stored.posts)])
            made.append(self._signer.sign("grid", at, msgspec.msgpack.encode(post)))
            return self._with(stored, post, made[-1]).to_bytes()

        return self._remember(self._store.change("grid", change), frozenset(each.signature for each in made))

    def keep(self) -> None:
        """Brings the store and the copy up to each other."""
        data, kept = self._store.notice("grid"), self._kept()
        found, (due, _, own) = _decoded(data), self._view(data, kept)
        if set(due.posts) - set(found.posts) or due.revoked != found.revoked:
            data = self._store.change("grid", lambda data: self._view(data, kept).stored.to_bytes())
        self._remember(data, own, has_adopted=True)

    def _with(self, stored: Stored, post: Post, signed: Signed) -> Stored:
        """The operator's next prices or order end an alarm that asked for them."""
        posts = _in_force((*stored.posts, signed))[1]
        if post.prices and sum(len(each.body) + len(each.certificate) for each in posts) > MOST_POST_BYTES:
            raise OverflowError("Too many posts of prices are waiting for their gates")
        return Stored(
            posts,
            was_damaged=stored.was_damaged and post.kind == "reading",
            revoked={kind: signer for kind, signer in stored.revoked.items() if kind != post.kind},
            restored=None if post.prices else stored.restored,
        )

    def _kept(self) -> bytes:
        with suppress(Unavailable):
            return self._copy.notice("grid")
        return b""

    def _remember(self, data: bytes, own: frozenset[bytes], has_adopted: bool = False) -> Posted:
        def change(kept: bytes) -> bytes:
            stored, _, known = self._view(data, kept)
            standing = (own | known) & {each.signature for each in stored.posts}
            adopts = _decoded(kept).adopts and not has_adopted
            return Stored(stored.posts, own=frozenset(standing), adopts=adopts).to_bytes()

        kept = self._kept()
        if _decoded(change(kept)) != _decoded(kept):
            with suppress(Unavailable):  # the store has it
                kept = self._copy.change("grid", change)
        return self._view(data, kept).posted

    def _view(self, data: bytes, kept: bytes) -> _View:
        with self._lock:
            copy = _decoded(kept)
            sources = data, kept, self._signer.directory(), self._certificate(copy)
            if self._last is None or self._last[0] != sources:
                self._last = sources, self._merge(data, copy)
                self._seen = self._last[1].stored.posts
            return self._last[1]

    def _merge(self, data: bytes, copy: Stored) -> _View:
        found = replace(_decoded(data), own=frozenset(), adopts=False)
        if copy.adopts and is_unsigned(data):
            found = Stored.adopted(data, self._signer, self._timetable, time.time())
        renewed = self._signed_again(copy)
        every = {*found.posts, *copy.posts, *self._seen, *renewed}
        directory = self._signer.directory()
        verdicts = {each: self._signer.judge("grid", each, directory) for each in every}
        posted, posts = _in_force(tuple(each for each in every if verdicts[each] == "genuine"))
        revoked = found.revoked | self._missed(posts, [each for each in every if verdicts[each] == "revoked"])
        was_damaged = found.was_damaged or any(verdicts[each] == "forged" for each in found.posts)
        if was_damaged and not (self._last and self._last[1].stored.was_damaged):
            log.warning("something that was posted beside the ledger is damaged or forged, and is not used")
        own = found.own | copy.own | {each.signature for each in renewed}
        return _View(
            Stored(posts, was_damaged, revoked, found.restored),
            replace(posted, was_damaged=was_damaged, revoked=revoked, restored=found.restored),
            own,
        )

    def _missed(self, genuine: tuple[Signed, ...], revoked: list[Signed]) -> dict[Kind, int]:
        """By kind, a coordinator whose revoked posts would still have had an effect."""
        would_stand = set(revoked) & set(_in_force((*genuine, *revoked))[1]) if revoked else ()
        next_gate = (self._timetable.interval_at(time.time()) or 0) + 1
        posts = ((post_in(each), each.coordinator) for each in sorted(would_stand, key=lambda each: each.at))
        return {post.kind: coordinator for post, coordinator in posts if post.reaches(next_gate)}

    def _certificate(self, copy: Stored) -> bytes | None:
        """The one that the copy's own posts should be signed under, if it has any."""
        return self._signer.certificate() if copy.own else None

    def _signed_again(self, copy: Stored) -> list[Signed]:
        """Each comes just after its original, and so takes its place."""
        certificate = self._certificate(copy)
        own = (each for each in copy.posts if each.signature in copy.own)
        older = (each for each in own if each.certificate != certificate)
        of_this_chain = (each for each in older if self._signer.judge("grid", each) in ("genuine", "revoked"))
        with suppress(Unavailable):
            return [
                self._signer.sign("grid", math.nextafter(each.at, math.inf), each.body)
                for each in of_this_chain
            ]
        return []


def _in_force(posts: tuple[Signed, ...]) -> tuple[Posted, tuple[Signed, ...]]:
    series = sorted(posts, key=lambda each: (each.at, each.signature))
    posted, places = in_force([post_in(each) for each in series])
    return posted, tuple(series[place] for place in sorted(places))


def _copy_of(config: NodeConfig) -> FileNotices:
    return FileNotices(config.data_dir / _COPY)
