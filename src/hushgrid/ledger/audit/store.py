"""What the auditor's log needs of a store: one *page* of bytes for each interval, and a *head*."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol, TypeVar

T = TypeVar("T")

KEPT_INTERVALS = 10_000
"""At least so many, and all that is kept in a market with no period."""
_KEPT_S = 5 * 7 * 86_400


def kept_intervals(period_s: float | None) -> int:
    """Five weeks of them. Older pages are deleted."""
    return max(KEPT_INTERVALS, math.ceil(_KEPT_S / period_s) + 1 if period_s else 0)


class Page(NamedTuple):
    interval: int
    data: bytes
    entry_sizes: tuple[int, ...] = ()
    """A page that is written ends with its entries. A store need not write an unchanged one again."""


Fetch = Callable[[int, int], list[Page]]
"""Up to so many pages from an interval on, and at least one if there is any."""


class Store(Protocol):
    """Every call blocks for a bounded time, and may raise `Unavailable`."""

    def snapshot(self, read: Callable[[bytes, Fetch], T]) -> T:
        """`read` gets the head, empty in a new store, and the pages as they were with it.

        If it raises `Damaged`, it is tried on any other copy.
        """

    def swap(self, before: bytes, head: bytes, page: Page | None = None, first_kept: int = 0) -> bool:
        """If the head is still `before`, durably write both, and delete older pages. False if it is not."""

    def trace(self) -> list[bytes] | None:
        """Returns every head in turn, from the last trace or swap to the last snapshot. None if it can't.

        A store to which no other replica can write lists no heads. Call it between a snapshot and a swap.
        """

    def heads_since(self, since: float) -> Iterator[bytes]:
        """Yields the last snapshot's head and some before it, unless a restore since then could be hidden."""

    def set_aside(self) -> bytes:
        """Make way for a new log, and add that to the reports. Returns the head to swap from."""

    def reports(self) -> list[str]: ...

    def close(self) -> None: ...
