"""A device's side of the settlement: what it hands in, and what it refuses.

Open books, wills and masses are safe to show. A secret book is shown only for an evicted neighbour, and only
while the device keeps a counted edge to a neighbour that is not evicted. Otherwise it stays silent, and is
evicted with them.
"""

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.inspection import SHOWN
from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Flags, Index, Ints


class Improper(Exception):
    """A request that would strip a device's cover. The argument says which kind."""


class Testimony:
    def __init__(self, wiring: Wiring, books: dict[Fact, Ints], counted: tuple[Flags, Flags]) -> None:
        self._wiring, self._books = wiring, books
        self._counted_in, self._counted_out = counted
        self._evicted = np.empty(0, np.int32)
        self._step = -1

    def answer(
        self, step: int, evicted: Index, wanted: dict[Fact, Index], alive: Flags
    ) -> tuple[list[Flags], list[Ints]]:
        """For each fact, which of the things wanted are given, and their rows."""
        if step <= self._step:
            raise Improper("restarted_settlement")
        self._step, self._evicted = step, np.union1d(self._evicted, evicted)
        into, out = self._wiring.into, self._wiring.out
        lost_in, lost_out = np.isin(into.neighbour, self._evicted), np.isin(out.neighbour, self._evicted)
        hidden = np.zeros_like(alive)
        hidden[into.seat[self._counted_in & ~lost_in]] = hidden[out.seat[self._counted_out & ~lost_out]] = (
            True
        )
        given = []
        for fact, about in wanted.items():
            if len(about) and not 0 <= about.min() <= about.max() < len(self._books[fact]):
                raise Improper("unknown_edge")
            if fact.secret and not (lost_out if fact.at_sender else lost_in)[about].all():
                raise Improper("secret_books_of_a_live_neighbour")
            if fact is Fact.WILL and lost_in[about].any():
                raise Improper("will_of_an_evicted_neighbour")
            seats = self._seats(fact, about)
            given.append(alive[seats] & hidden[seats] if fact.secret else alive[seats])
        return given, [
            self._books[fact][wanted[fact][gives]] for fact, gives in zip(wanted, given, strict=True)
        ]

    def public_columns(self, columns: Columns, alive: Flags) -> list[Ints]:
        """The canaries and weight of every book. Each column has masks of its own, so these hide nothing."""
        shown = []
        for fact in SHOWN:
            book = self._books[fact]
            holders = self._seats(fact, np.arange(len(book), dtype=np.int32))
            shown.append(book[:, columns.first_canary :] * alive[holders, None])
        return shown

    def _seats(self, fact: Fact, about: Index) -> Index:
        if fact is Fact.MASS:
            return about
        return (self._wiring.out if fact.at_sender else self._wiring.into).seat[about]
