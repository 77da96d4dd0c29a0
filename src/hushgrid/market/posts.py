"""One post of prices, nominations, a plan, an order or a reading, and what a series of them comes to.

A post is never rewritten, so it keeps the signature of the coordinator that took it. What is in force follows
from the series alone, so an old post that turns up again undoes no later one.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, pairwise
from typing import TypeVar

import msgspec
import numpy as np

from hushgrid.market.controls import MOST_CHANGES, Kind, Order, Posted, Reading, Span
from hushgrid.market.shaping import Nomination, Planned

Period = TypeVar("Period", Span, Nomination, Planned)


class Post(msgspec.Struct, frozen=True, omit_defaults=True):
    """It has prices, nominations, a plan, an order or a reading."""

    prices: tuple[Span, ...] = ()
    next_interval: int = 0
    """When those were posted. Any period that had ended by then is forgotten."""
    order: Order | None = None
    last_interval: int | None = None
    """The last whose record may list that order."""
    reading: Reading | None = None
    nominations: tuple[Nomination, ...] = ()
    plan: tuple[Planned, ...] = ()
    substation_reading: Reading | None = None
    held_reading: Reading | None = None
    first_gate: int = 0
    """The first that was open when those nominations were made. No earlier interval looks ahead to them."""

    @property
    def kind(self) -> Kind:
        if self.nominations or self.plan:
            return "plans" if self.plan else "nominations"
        return "prices" if self.prices else "controls" if self.order else "reading"

    @property
    def kinds(self) -> set[Kind]:
        """A plan that is also nominated is of both kinds."""
        return {self.kind, "nominations"} if self.nominations else {self.kind}

    def reaches(self, interval: int) -> bool:
        """Whether it could set anything of that interval, or of a later one."""
        is_pending = self.order is not None and (self.last_interval is None or self.last_interval >= interval)
        return is_pending or any(span.end > interval for span in self.prices + self.nominations + self.plan)


def in_force(posts: Sequence[Post]) -> tuple[Posted, set[int]]:
    """What the posts, oldest first, come to, and the places in the series of those that it rests on."""
    next_interval = max((post.next_interval for post in posts), default=0)
    prices = list(_uncovered([post.prices for post in posts], next_interval))
    nominations = list(_uncovered([post.nominations for post in posts], next_interval))
    nominated_from = max((post.first_gate for post in posts), default=0)
    in_time = [post.nominations if post.first_gate < nominated_from else () for post in posts]
    earlier = list(_uncovered(in_time, next_interval)) if next_interval < nominated_from else []
    plan = list(_uncovered([post.plan for post in posts], next_interval))
    by_time = {post.order.at: (place, post.order) for place, post in enumerate(posts) if post.order}
    orders = dict(by_time[at] for at in sorted(by_time)[-MOST_CHANGES:])
    ends = {order.at: posts[place].last_interval for place, order in orders.items()}
    read, loads = _newest(post.reading for post in posts), _newest(post.substation_reading for post in posts)
    held = _newest(post.held_reading for post in posts)
    posted = Posted(
        orders=tuple(orders.values()),
        reading=next(iter(read.values()), None),
        wholesale=tuple(span for _, span in prices),
        last_intervals={at: last for at, last in ends.items() if last is not None},
        nominations=tuple(each for _, each in nominations if each.import_kw is not None),
        nominated_from=nominated_from if next_interval < nominated_from else 0,
        earlier_nominations=tuple(each for _, each in earlier if each.import_kw is not None),
        plan=tuple(each for _, each in plan),
        substation_reading=next(iter(loads.values()), None),
        held_reading=next(iter(held.values()), None),
    )
    return posted, {
        *(place for place, _ in prices + nominations + earlier + plan),
        *orders,
        *read,
        *loads,
        *held,
    }


def posts_in(posted: Posted) -> list[Post]:
    """A series that comes to `posted`."""
    prices = [Post(prices=posted.wholesale)] if posted.wholesale else []
    orders = [Post(order=each, last_interval=posted.last_intervals.get(each.at)) for each in posted.orders]
    nominations = [Post(nominations=posted.nominations)] if posted.nominations else []
    return prices + nominations + orders + ([Post(reading=posted.reading)] if posted.reading else [])


def _newest(readings: Iterable[Reading | None]) -> dict[int, Reading]:
    """Returns the one that stands, if any, by its place."""
    newest: dict[int, Reading] = {}
    for place, reading in enumerate(readings):
        if reading and all(map(reading.replaces, newest.values())):
            newest = {place: reading}
    return newest


def _uncovered(posts: Sequence[Sequence[Period]], next_interval: int) -> Iterator[tuple[int, Period]]:
    """Each stretch of intervals with its newest figures, and the place of the post that gave them."""
    spans = [(place, span) for place, post in enumerate(posts) for span in post]
    edges = sorted({edge for _, span in spans for edge in (span.first, span.end)})
    numbers = {edge: number for number, edge in enumerate(edges)}
    newest = np.full(len(edges), -1)
    for index, (_, span) in enumerate(spans):
        newest[numbers[span.first] : numbers[span.end]] = index
    for index, group in groupby(zip(newest.tolist(), pairwise(edges), strict=False), lambda each: each[0]):
        pieces = [piece for _, piece in group]
        if index >= 0 and pieces[-1][1] > next_interval:
            place, span = spans[index]
            yield place, msgspec.structs.replace(span, first=pieces[0][0], end=pieces[-1][1])
