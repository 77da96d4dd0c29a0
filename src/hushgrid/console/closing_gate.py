"""Which gate a post has reached, if one closed while it was being stored.

The leader may have looked at the posts before or after, and only that interval's record tells which.
"""

import asyncio
import time

from fastapi import HTTPException

from hushgrid.console.board import POLL_S, Board
from hushgrid.market.controls import Span
from hushgrid.market.posts import Post
from hushgrid.market.shaping import Nomination, Planned
from hushgrid.protocol.record import Record
from hushgrid.protocol.timeouts import POST_STANDS_S


async def records_meanwhile(board: Board, first: int, next_gate: int) -> list[Record]:
    """Returns the records from a post's first gate up to the first that was open once it was stored.

    There are usually none. If one does not come in time, the client is told that nobody can say yet.
    """
    until = time.monotonic() + POST_STANDS_S / 2
    while (recent := board.records.recent).end < next_gate > first:
        if time.monotonic() > until:
            raise HTTPException(
                424,
                f"The gate of interval {first} closed as this was stored, so only its record can say "
                "whether it reached that gate. Send it again.",
            )
        await asyncio.sleep(POLL_S / 5)
    return [each for each in recent.records if first <= each.interval < next_gate]


async def first_reached(board: Board, post: Post, next_gate: int) -> int:
    """Returns the first interval that the prices, nominations or plan of a post really set."""
    periods: tuple[Span | Nomination | Planned, ...] = (*post.prices, *post.nominations, *post.plan)
    first = min(each.first for each in periods)
    for record in await records_meanwhile(board, first, next_gate):
        if all(_has(record, each) for each in periods if each.first <= record.interval < each.end):
            return record.interval
    if max(each.end for each in periods) <= next_gate:
        raise HTTPException(400, "Its last gate closed as this was stored, so it sets no interval.")
    return max(first, next_gate)


def _has(record: Record, period: Span | Nomination | Planned) -> bool:
    if isinstance(period, Span):
        return record.wholesale_price == period.price
    if isinstance(period, Planned):
        return record.shape is not None and record.shape.planned_kw == period.import_kw
    if (used := record.shape.nomination if record.shape else None) is None:
        return period.import_kw is None
    return all(
        getattr(used, name) == getattr(period, name) for name in ("import_kw", "up_price", "down_price")
    )
