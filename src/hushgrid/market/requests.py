"""What a supplier's events ask for, and the cap that this gives each interval.

Records carry the requests that were taken, and what an operator has changed of them. So any coordinator can
tell what is new in the supplier's list, even one that has lost its disk.
"""

import math
from collections.abc import Iterable
from itertools import groupby
from typing import Annotated, NamedTuple, Self

import msgspec

from hushgrid.market.outlook import DAY

MOST_REQUESTS = 200
LONGEST_REQUEST = 30 * DAY
INHERITED = "call "
"""It begins the source of what release 0.3.0 had followed, since that kept no ids."""

Caps = dict[int, float]
"""A cap in kW for each interval that has one."""


class Request(NamedTuple):
    """One event of the supplier's asks for a cap from interval `first` up to, but not including, `end`."""

    first: int
    end: int
    source: str
    """It stands for the id of that event."""
    cap_kw: float | None
    """None asks for no cap, which lifts one of a lower priority."""
    priority: int | None = None
    """The lowest number wins, and None comes last."""
    is_level: bool = False
    """Whether the supplier gave a level, and not kW. Only requests of one kind are in conflict."""

    @property
    def rank(self) -> float:
        return math.inf if self.priority is None else self.priority

    def outranks(self, other: "Request") -> bool:
        overlaps = self.first < other.end and other.first < self.end
        return overlaps and self.is_level == other.is_level and self.rank < other.rank


class Override(NamedTuple):
    """An operator's cap for intervals that the supplier asks for. It is None if they were cancelled."""

    first: int
    end: int
    cap_kw: float | None


class Asked(NamedTuple):
    cap_kw: float
    source: str


class Followed(msgspec.Struct, frozen=True, array_like=True):
    """The supplier's requests that were taken, and the operator's changes to them."""

    requests: Annotated[tuple[Request, ...], msgspec.Meta(max_length=MOST_REQUESTS)] = ()
    overrides: tuple[Override, ...] = ()

    def since(self, interval: int) -> Self:
        """Returns it without the intervals before that one."""
        overrides = {at: cap_kw for at, cap_kw in self.overridden.items() if at >= interval}
        return type(self)(since(self.requests, interval), _joined(overrides))

    @property
    def is_bounded(self) -> bool:
        """Returns whether its intervals are few enough to be gone through one by one."""
        overridden = sum(max(0, each.end - each.first) for each in self.overrides)
        return max([overridden, *(each.end - each.first for each in self.requests)]) <= LONGEST_REQUEST

    @property
    def overridden(self) -> dict[int, float | None]:
        return {at: each.cap_kw for each in self.overrides for at in range(each.first, each.end)}

    @property
    def caps(self) -> Caps:
        caps = {at: each.cap_kw for at, each in asked_by(self.requests).items()} | self.overridden
        return {at: cap_kw for at, cap_kw in caps.items() if cap_kw is not None}

    def with_requests(self, requests: Iterable[Request]) -> Self:
        """Returns it with these in place of its own. An override ends if the supplier changed its event."""
        if len(ordered := in_order(requests)) > MOST_REQUESTS:
            raise ValueError(f"a record can list {MOST_REQUESTS} of the supplier's intervals at most")
        old, new, overrides = asked_by(self.requests), asked_by(ordered), self.overridden
        kept: dict[int, float | None] = {}
        for run in runs_of(old | new):
            altered = [at for at in run if at not in old or at not in new or old[at].cap_kw != new[at].cap_kw]
            winners = {asked[at].source for asked in (old, new) for at in altered if at in asked}
            changed = {each for each in winners if _own(self.requests, each, run) != _own(ordered, each, run)}
            unchanged = (at for at in run if at in new and new[at].source not in changed)
            kept |= {at: overrides[at] for at in unchanged if at in overrides}
        return type(self)(ordered, _joined(kept))

    def with_override(self, hours: range, cap_kw: float | None) -> Self:
        """Returns it after an operator's order for those hours, if they are the supplier's."""
        if hours not in (*runs_of(self.caps), *runs_of(asked_by(self.requests))):
            return self
        return type(self)(self.requests, _joined(self.overridden | dict.fromkeys(hours, cap_kw)))


class Listing(msgspec.Struct, frozen=True, omit_defaults=True):
    """The supplier's whole list, as a VEN posts it. An event that it does not name has been withdrawn."""

    requests: tuple[Request, ...]
    guard_kw: float
    unread: tuple[str, ...] = ()
    """The sources that are listed, but can't be understood. Each keeps its last reading."""
    inherited: Followed = Followed()
    """What had been followed by release 0.3.0, whose records do not say."""


def asked_by(requests: tuple[Request, ...]) -> dict[int, Asked]:
    """Returns the lowest cap for each interval, among the requests that no other outranks in it."""
    asked: dict[int, Asked] = {}
    for request in requests:
        if request.cap_kw is None:
            continue
        own = Asked(request.cap_kw, request.source)
        lost = (range(other.first, other.end) for other in requests if other.outranks(request))
        for at in set(range(request.first, request.end)).difference(*lost):
            asked[at] = min(own, asked.get(at, own))
    return asked


def since(requests: Iterable[Request], interval: int) -> tuple[Request, ...]:
    """Returns what they ask of that interval and of later ones."""
    return in_order(
        each._replace(first=max(each.first, interval)) for each in requests if each.end > interval
    )


def in_order(requests: Iterable[Request]) -> tuple[Request, ...]:
    """Returns each once, the soonest first, whatever order they came in."""
    return tuple(sorted(set(requests), key=lambda each: (each.first, msgspec.msgpack.encode(each))))


def runs_of(intervals: Iterable[int]) -> list[range]:
    """Returns the unbroken stretches of those intervals, the soonest first."""
    groups = groupby(enumerate(sorted(intervals)), lambda each: each[1] - each[0])
    runs = ([at for _, at in group] for _, group in groups)
    return [range(run[0], run[-1] + 1) for run in runs]


def _own(requests: Iterable[Request], source: str, run: range) -> set[tuple[int, float | None, float]]:
    """Returns what one event asks of those intervals, whatever the others do."""
    own = (each for each in requests if each.source == source and each.cap_kw is not None)
    return {
        (at, each.cap_kw, each.rank)
        for each in own
        for at in range(max(each.first, run.start), min(each.end, run.stop))
    }


def _joined(overrides: dict[int, float | None]) -> tuple[Override, ...]:
    joined = (
        Override(run.start, run.stop, cap_kw)
        for cap_kw in set(overrides.values())
        for run in runs_of(at for at in overrides if overrides[at] == cap_kw)
    )
    return tuple(sorted(joined))
