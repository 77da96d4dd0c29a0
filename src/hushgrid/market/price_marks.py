"""Each record says which intervals had posted prices, so that a leader can tell if any are lost. No I/O.

Hosts give records back, even if every copy of the posts is gone. An interval's price is only ever replaced by
a newer post's. So if a record dates it later than any post in hand does, it has been lost. That interval is
then stale, and is not cleared at an older price or the config's.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Annotated, NamedTuple, Self

import msgspec

_LATEST_AT = 1e11
_TICKS_A_SECOND = 10_000
_MOST_STRETCHES = 4096
"""That is enough for all the prices that can wait, each with a post of its own."""
_NEVER = -(2**63)

_Count = Annotated[int, msgspec.Meta(ge=0, le=2**48)]
_Ticks = Annotated[int, msgspec.Meta(gt=-(2**51), lt=2**51)]


class Stretch(NamedTuple):
    """Intervals, up to but not including `end`, whose prices come from one post."""

    first: int
    end: int
    date: int
    """That post's, in tenths of a millisecond."""

    @classmethod
    def posted_at(cls, first: int, end: int, at: float) -> Self:
        return cls(first, end, round(_TICKS_A_SECOND * (at if abs(at) < _LATEST_AT else _LATEST_AT)))


class PriceMark(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    steps: Annotated[tuple[tuple[_Count, _Count, _Ticks], ...], msgspec.Meta(max_length=_MOST_STRETCHES)]
    """For each stretch: the gap since the one before, its length, and how much later its date is."""
    stolen_keys: int
    """One more voids some posts on purpose, and so ends this mark."""
    is_lost: bool = False
    """The leader lacked some of those posts."""

    @classmethod
    def of(cls, stretches: Iterable[Stretch], stolen_keys: int, is_lost: bool) -> Self:
        steps = [
            (each.first - before.end, each.end - each.first, each.date - before.date)
            for before, each in pairwise([Stretch(0, 0, 0), *stretches])
        ]
        return cls(tuple(steps[:_MOST_STRETCHES]), stolen_keys, is_lost)

    def stretches(self) -> Iterator[Stretch]:
        each = Stretch(0, 0, 0)
        for gap, length, later in self.steps:
            each = Stretch(each.end + gap, each.end + gap + length, each.date + later)
            yield each

    @property
    def newest_at(self) -> float:
        return max((each.date for each in self.stretches()), default=0) / _TICKS_A_SECOND


class PricePosts(msgspec.Struct, frozen=True):
    """The posts of prices that are in force, and the number of coordinators' keys whose posts are void."""

    posts: tuple[Stretch, ...]
    stolen_keys: int

    def mark_after(self, last: PriceMark | None, interval: int) -> PriceMark | None:
        """Returns the mark of that interval's record. `last` is that of the record before."""
        pieces = self._pieces(last, interval + 1)
        is_lost = any(each.held < each.marked for each in pieces)
        stretches = joined(Stretch(each.first, each.end, max(each.held, each.marked)) for each in pieces)
        return PriceMark.of(stretches, self.stolen_keys, is_lost) if stretches else None

    def lost(self, mark: PriceMark | None, interval: int) -> list[Stretch]:
        """Returns what that mark names, from that interval on, and has been neither kept nor posted again."""
        pieces = self._pieces(mark, interval)
        return joined(
            Stretch(each.first, each.end, each.marked) for each in pieces if each.held < each.marked
        )

    def lacks(self, last: PriceMark | None, interval: int) -> bool:
        """Returns whether that interval's own price is lost, by the mark of the record before."""
        return any(each.first == interval for each in self.lost(last, interval))

    def _pieces(self, mark: PriceMark | None, interval: int) -> list["_Piece"]:
        """Cuts the priced intervals, from that one on, wherever a post or a stretch begins or ends."""
        marked = [*mark.stretches()] if mark and mark.stolen_keys == self.stolen_keys else []
        edges = sorted({max(edge, interval) for each in (*self.posts, *marked) for edge in each[:2]})
        dates = zip(pairwise(edges), _newest(self.posts, edges), _newest(marked, edges), strict=False)
        return [_Piece(*ends, held, marked) for ends, held, marked in dates if max(held, marked) > _NEVER]


class _Piece(NamedTuple):
    first: int
    end: int
    held: int
    """The date of the newest post in hand that covers it."""
    marked: int


def joined(stretches: Iterable[Stretch]) -> list[Stretch]:
    """Returns them with each pair of neighbours that have the same date made one."""
    found: list[Stretch] = []
    for each in stretches:
        if found and (found[-1].end, found[-1].date) == (each.first, each.date):
            found[-1] = found[-1]._replace(end=each.end)
        else:
            found.append(each)
    return found


def _newest(stretches: Iterable[Stretch], edges: list[int]) -> list[int]:
    """Returns, for each edge, the newest date of the intervals from it to the next."""
    dates = [_NEVER] * len(edges)
    for each in sorted(stretches, key=lambda each: each.date):
        first, end = bisect_left(edges, each.first), bisect_left(edges, each.end)
        dates[first:end] = [each.date] * (end - first)
    return dates
