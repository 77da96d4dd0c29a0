"""The prices, orders and readings that coordinators have posted, as one of them sees them.

The store is trusted no more than a disk that may fail. Each post is signed by the coordinator that took it.
Each coordinator keeps a copy of the posts in its `data_dir`, and leaves one with the auditor. It goes by all
three together, and puts back what any has lost. So whoever else can write to the store can't make a post up,
or take one back.

A superseded key may have ended up anywhere. So its posts count only from those copies, which had them while
it was good, and never from the store alone. The posts of a stolen key count nowhere.
"""

import logging
import statistics
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hushgrid.ledger.notices import FileNotices, Notices
from hushgrid.ledger.signer import Signed, Signer, Verdict
from hushgrid.ledger.stored_posts import MOST_POST_BYTES, Stored, is_unsigned, missed, post_in, standing
from hushgrid.market.controls import BETWEEN_POSTS_S, Posted
from hushgrid.market.posts import Post
from hushgrid.market.price_marks import PricePosts
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.process import locked
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.deposits import Deposits
from hushgrid.transport.membership import KEPT_FILE

_COPY = "posts"
_PLANS_COPY = "plans"
"""Plans are kept here too, since a node that goes back to 0.3.1 drops them from all the other copies."""

_decoded = lru_cache(maxsize=4)(Stored.from_bytes)

log = logging.getLogger(__name__)


class _View(NamedTuple):
    stored: Stored
    """What the store should hold: the genuine posts that are in force, oldest first."""
    posted: Posted


def note_an_upgrade(config: NodeConfig) -> None:
    """Before a coordinator starts. One that has run before and has no copy comes from an earlier release.

    Only that lets it adopt unsigned posts, so nothing that is done to the store can make it do so again.
    """
    with locked(config.data_dir), suppress(Unavailable):
        add_to_copy(config, ())


def has_yet_to_adopt(config: NodeConfig) -> bool:
    """Returns whether that coordinator will sign any unsigned posts that it finds as it starts."""
    return _copy_from(config, copy_in(config).notice("grid")).adopts


def add_to_copy(config: NodeConfig, posts: Iterable[Signed]) -> None:
    def change(kept: bytes) -> bytes:
        copy = _copy_from(config, kept)
        return replace(copy, posts=tuple(dict.fromkeys((*copy.posts, *posts)))).to_bytes()

    copy_in(config).change("grid", change)


def copy_in(config: NodeConfig) -> FileNotices:
    return FileNotices(config.data_dir / _COPY)


@lru_cache(maxsize=1)
def _plans_among(posts: tuple[Signed, ...]) -> tuple[Signed, ...]:
    """A plan may be nominated too, so whatever has since replaced or withdrawn that is kept with it."""
    return tuple(each for each in posts if post_in(each).kind in ("plans", "nominations"))


def _copy_from(config: NodeConfig, kept: bytes) -> Stored:
    return _decoded(kept) if kept else Stored(adopts=(config.data_dir / KEPT_FILE).exists())


class Posts:
    """It may be shared between threads. Any call may raise `Unavailable`."""

    def __init__(self, config: NodeConfig, store: Notices, signer: Signer) -> None:
        self._store = store
        self._signer = signer
        self._copy = copy_in(config)
        self._auditor = Deposits(config, signer.identity, signer.directory)
        self._has_heard = False
        self._confirmed: frozenset[Signed] = frozenset()
        """The posts in force that a replica has said that it holds."""
        self._auditors_offset_s: float | None = None
        """From the monotonic clock to the middle replica's."""
        self._timetable = config.timetable
        self._lock = threading.Lock()
        self._plans_copy = FileNotices(config.data_dir / _PLANS_COPY)
        self._kept_plans: tuple[Signed, ...] = ()
        with suppress(Unavailable):
            self._kept_plans = Stored.from_bytes(self._plans_copy.notice("grid")).posts
        self._seen = self._kept_plans
        """In force at the last look, or since given by the auditor. The copy's disk may be full."""
        self._last: tuple[object, _View] | None = None

    def read(self) -> Posted:
        """It writes nothing."""
        return self._view(self._store.notice("grid"), self._kept()).posted

    def for_the_leader(self, data: bytes) -> Posted:
        """Returns what is in force if the store holds `data`, and what a record's mark is made from."""
        return self._view(data, self._kept()).posted

    def sifted(self, data: bytes) -> Stored:
        """Returns what the store should hold, if it holds `data`."""
        return self._view(data, self._kept()).stored

    def add(self, make: Callable[[Posted], Post | None], now: Callable[[], float] = time.time) -> Posted:
        """Posts what `make` gives for what is in force, durably. It may be called several times."""

        def change(data: bytes) -> bytes:
            stored, posted = self._view(data, self._kept())
            if (post := make(posted)) is None:
                return stored.to_bytes()
            at = max([now(), *(each.at + BETWEEN_POSTS_S for each in stored.posts)])
            signed = self._signer.sign("grid", at, msgspec.msgpack.encode(post))
            return self._with(stored, post, signed).to_bytes()

        return self._remember(self._store.change("grid", change))

    def keep(self) -> None:
        """Brings the store and the copy up to each other."""
        data, kept = self._store.notice("grid"), self._kept()
        found, due = _decoded(data), self._view(data, kept).stored
        if set(due.posts) - set(found.posts) or due.revoked != found.revoked:
            data = self._store.change("grid", lambda data: self._view(data, kept).stored.to_bytes())
        self._remember(data, has_adopted=True)

    @property
    def seen(self) -> tuple[Signed, ...]:
        return self._seen

    @property
    def may_lack_some(self) -> bool:
        """Returns whether the auditor has yet to answer. Until then, this disk may be old or empty."""
        return not self._has_heard and bool(self._auditor.replicas())

    def pending(self) -> list[Post]:
        """Returns the posts of the last look that the auditor is not known to hold."""
        unconfirmed = set(self._seen) - self._confirmed if self._auditor.replicas() else ()
        return [*map(post_in, unconfirmed)]

    def auditors_time(self) -> float | None:
        """Returns Unix seconds, carried forward from when every replica was last asked and some told it."""
        return None if self._auditors_offset_s is None else time.monotonic() + self._auditors_offset_s

    def deposit(self, within_s: float, with_every_replica: bool = False) -> bool:
        """Gives the auditor the posts of the last look, and takes its own. Returns whether it has kept them.

        It does not touch the store, and raises nothing.
        """
        offered, is_kept, answers = self._seen, not self._auditor.replicas(), []
        offsets_s = []
        for answer in self._auditor.answers_to(Stored(offered).to_bytes(), within_s):
            answers.append(answer)
            told = Stored.from_bytes(answer)
            held = told.posts
            if told.answered_at is not None:
                offsets_s.append(told.answered_at - time.monotonic())
            with self._lock:
                if news := set(held) - set(self._seen):
                    self._seen = (*self._seen, *news)
                    self._last = self._last and (None, self._last[1])
                self._confirmed = self._confirmed.intersection(self._seen).union(held)
            is_kept = is_kept or held == offered or standing({*held, *offered})[1] == held
            if is_kept and not with_every_replica:
                break
        if offsets_s and with_every_replica:
            self._auditors_offset_s = statistics.median_low(offsets_s)
        self._has_heard = self._has_heard or bool(answers)
        return is_kept

    def _with(self, stored: Stored, post: Post, signed: Signed) -> Stored:
        """The operator's next prices or order end an alarm that asked for them."""
        posts = standing((*stored.posts, signed))[1]
        is_full = sum(len(each.body) + len(each.certificate) for each in posts) > MOST_POST_BYTES
        if is_full and (post.prices or post.nominations):
            raise OverflowError(f"Too many posts of {post.kind} are waiting for their gates")
        return Stored(
            posts,
            was_damaged=stored.was_damaged and post.kind == "reading",
            revoked={kind: signer for kind, signer in stored.revoked.items() if kind not in post.kinds},
            restored=None if post.prices else stored.restored,
        )

    def _kept(self) -> bytes:
        with suppress(Unavailable):
            return self._copy.notice("grid")
        return b""

    def _remember(self, data: bytes, has_adopted: bool = False) -> Posted:
        def change(kept: bytes) -> bytes:
            adopts = _decoded(kept).adopts and not has_adopted
            return Stored(self._view(data, kept).stored.posts, adopts=adopts).to_bytes()

        kept = self._kept()
        if _decoded(change(kept)) != _decoded(kept):
            with suppress(Unavailable):  # the store has it
                kept = self._copy.change("grid", change)
        stored, posted = self._view(data, kept)
        if (plans := _plans_among(stored.posts)) != self._kept_plans:
            with suppress(Unavailable):
                self._plans_copy.change("grid", lambda _: Stored(plans).to_bytes())
                self._kept_plans = plans
        return posted

    def _view(self, data: bytes, kept: bytes) -> _View:
        with self._lock:
            sources = data, kept, self._signer.directory()
            if self._last is None or self._last[0] != sources:
                self._last = sources, self._merge(data, _decoded(kept))
                self._seen = self._last[1].stored.posts
            return self._last[1]

    def _merge(self, data: bytes, copy: Stored) -> _View:
        found = _decoded(data)
        if copy.adopts and is_unsigned(data):
            found = Stored.adopted(data, self._signer, self._timetable, time.time())
        held, directory = {*copy.posts, *self._seen}, self._signer.directory()
        verdicts = {each: self._signer.judge("grid", each, directory) for each in {*found.posts, *held}}

        def judged(verdict: Verdict) -> set[Signed]:
            return {each for each in verdicts if verdicts[each] == verdict}

        posted, posts = standing(judged("genuine") | (judged("superseded") & held))
        revoked = found.revoked | missed(posts, judged("revoked"), self._timetable, time.time())
        # The auditor may yet vouch for these, so their alarm is not stored.
        doubted = missed(posts, judged("superseded") - held, self._timetable, time.time())
        was_damaged = found.was_damaged or not judged("forged").isdisjoint(found.posts)
        if was_damaged and not (self._last and self._last[1].stored.was_damaged):
            log.warning("something that was posted beside the ledger is damaged or forged, and is not used")
        stored = Stored(posts, was_damaged, revoked, found.restored)
        stolen_keys = len(directory.charter.stolen_keys)
        posted = replace(
            posted,
            was_damaged=was_damaged,
            revoked=doubted | revoked,
            restored=found.restored,
            price_posts=PricePosts(tuple(stored.price_posts()), stolen_keys),
            nomination_posts=PricePosts(tuple(stored.nomination_posts()), stolen_keys),
        )
        return _View(stored, posted)
