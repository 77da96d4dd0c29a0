"""The stored form of the prices, orders and readings, in a store, a coordinator's copy or a backup.

Two of these are merged by taking the posts of both, which needs no key. Readers drop what they don't believe.
"""

import zlib
from collections.abc import Collection, Iterable, Iterator
from typing import Annotated, Self

import msgspec

from hushgrid.ledger.signer import Signed, Signer
from hushgrid.market.controls import Kind, Posted, Restored, checked, with_checksum
from hushgrid.market.posts import Post, in_force, posts_in
from hushgrid.market.price_marks import Stretch, joined
from hushgrid.market.timetable import Timetable

MOST_POST_BYTES = 1 << 21
"""Of all the posts that are in force, before they are packed."""
_MOST_POSTS = 10_000
_MOST_BYTES = 4 * MOST_POST_BYTES
_MARK = b"\xc1"  # it begins no MessagePack, so no release takes the other's form for its own
_BEFORE_ANY_SIGNED_S = 2.0**32


class Stored(msgspec.Struct, frozen=True, omit_defaults=True):
    """Only the posts are signed. In the store, the rest can raise an alarm and do nothing else."""

    posts: Annotated[tuple[Signed, ...], msgspec.Meta(max_length=_MOST_POSTS)] = ()
    was_damaged: bool = False
    revoked: dict[Kind, int] = {}
    restored: Restored | None = None
    """These three are as in `Posted`."""
    adopts: bool = False
    """In a coordinator's copy: it has just been upgraded, and has yet to look for unsigned posts."""
    is_sifted: bool = False
    """In a backup: a coordinator believed all these posts as it was made."""
    answered_at: float | None = None
    """In the auditor's answer: the time by its clock. Release 0.3.1 tells none."""

    def to_bytes(self) -> bytes:
        return with_checksum(_MARK + zlib.compress(msgspec.msgpack.encode(self), 1))

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        """Anything but this form, whole, counts as damage."""
        try:
            if (body := checked(data)).startswith(_MARK):
                unpacked = zlib.decompressobj().decompress(body[len(_MARK) :], _MOST_BYTES)
                return msgspec.msgpack.decode(unpacked, type=cls)
        except (zlib.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            pass
        return cls(was_damaged=bool(data))

    @classmethod
    def adopted(cls, unsigned: bytes, signer: Signer, timetable: Timetable, now: float) -> Self:
        """What a release that signed nothing had posted. It is dated so that any other post outranks it."""
        posted = Posted.for_chain(unsigned, timetable)
        at = min(now, posted.priced_at) - _BEFORE_ANY_SIGNED_S
        posts = tuple(signer.sign("grid", at, msgspec.msgpack.encode(post)) for post in posts_in(posted))
        return cls(posts, posted.was_damaged, restored=posted.restored)

    def with_backup(self, backup: Self, restored: Restored) -> Self:
        has_newer_prices = backup._priced_at() > self._priced_at()
        return msgspec.structs.replace(
            self,
            posts=tuple(dict.fromkeys(self.posts + backup.posts))[-_MOST_POSTS:],
            was_damaged=self.was_damaged or backup.was_damaged,
            revoked=backup.revoked | self.revoked,
            restored=restored if has_newer_prices else self.restored,
        )

    def price_posts(self) -> Iterator[Stretch]:
        for each in self.posts:
            yield from joined(
                Stretch.posted_at(span.first, span.end, each.at) for span in post_in(each).prices
            )

    def nomination_posts(self) -> Iterator[Stretch]:
        for each in self.posts:
            yield from joined(
                Stretch.posted_at(span.first, span.end, each.at) for span in post_in(each).nominations
            )

    def _priced_at(self) -> float:
        return max((each.at for each in self.posts if post_in(each).prices), default=float("-inf"))


def standing(posts: Iterable[Signed]) -> tuple[Posted, tuple[Signed, ...]]:
    """Returns what the posts come to, and those that it rests on, oldest first."""
    series = sorted(posts, key=lambda each: (each.at, each.signature))
    posted, places = in_force([post_in(each) for each in series])
    return posted, tuple(series[place] for place in sorted(places))


def missed(
    believed: Iterable[Signed], others: Collection[Signed], timetable: Timetable, now: float
) -> dict[Kind, int]:
    """Returns, by kind, a coordinator whose posts among the `others` would still have had an effect."""
    would_stand = (each for each in standing((*believed, *others))[1] if each in others) if others else ()
    next_gate = (timetable.interval_at(now) or 0) + 1
    posts = ((post_in(each), each.coordinator) for each in would_stand)
    return {kind: signer for post, signer in posts if post.reaches(next_gate) for kind in sorted(post.kinds)}


def is_unsigned(data: bytes) -> bool:
    """Whether it is in the form that releases wrote before posts were signed."""
    return bool(data) and Posted.from_bytes(data) != Posted(was_damaged=True)


def post_in(signed: Signed) -> Post:
    """An empty one if it can't be read."""
    try:
        return msgspec.msgpack.decode(signed.body, type=Post)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return Post()
