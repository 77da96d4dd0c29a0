"""Each record says how far prices had been posted, so that a leader can tell if they have been lost. No I/O.

Hosts give records back, even if every copy of the posts is gone. An interval whose price may have been among
those is then stale, and is not cleared at an older price or the config's.
"""

from typing import Annotated, NamedTuple

import msgspec

LATEST_AT = 1e11
Date = Annotated[float, msgspec.Meta(ge=-LATEST_AT, le=LATEST_AT)]


class PriceMark(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    newest_at: Date
    """The date of the newest post of prices."""
    next_at: Date | None
    """The date of the post that has the next interval's price, if any has."""
    end: int
    """No interval from this one on has a posted price."""
    stolen_keys: int
    """One more voids some posts on purpose, and so ends this mark."""
    is_lost: bool = False
    """Those posts are missing. The mark is repeated until its `end`, unless they come back."""


class PricePost(NamedTuple):
    at: float
    first: int
    end: int


class PricePosts(msgspec.Struct, frozen=True):
    """The posts of prices that are in force, and the number of coordinators' keys whose posts are void."""

    posts: tuple[PricePost, ...]
    stolen_keys: int

    def mark_after(self, last: PriceMark | None, interval: int) -> PriceMark | None:
        """Returns the mark of that interval's record. `last` is that of the record before."""
        is_binding = last and last.stolen_keys == self.stolen_keys and interval < last.end
        if last and is_binding and not self._bears_out(last, interval):
            return msgspec.structs.replace(last, is_lost=True)
        if self._end <= interval + 1:
            return None
        return PriceMark(self._newest_at, self._at_of(interval + 1), self._end, self.stolen_keys)

    def lacks(self, interval: int, mark: PriceMark | None) -> bool:
        """Returns whether that interval's price may be among the lost, and has not been posted since."""
        at = self._at_of(interval)
        return mark is not None and mark.is_lost and (at is None or at <= mark.newest_at)

    def _bears_out(self, mark: PriceMark, interval: int) -> bool:
        if any(post.at == mark.newest_at for post in self.posts):
            return True
        at = self._at_of(interval)
        has_the_next = mark.next_at is None or (at is not None and at >= mark.next_at)
        return (
            not mark.is_lost and has_the_next and self._newest_at > mark.newest_at and self._end >= mark.end
        )

    @property
    def _newest_at(self) -> float:
        return max((post.at for post in self.posts), default=-LATEST_AT)

    @property
    def _end(self) -> int:
        return max((post.end for post in self.posts), default=0)

    def _at_of(self, interval: int) -> float | None:
        return max((post.at for post in self.posts if post.first <= interval < post.end), default=None)
