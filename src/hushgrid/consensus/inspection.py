"""After a failed certificate: finding who spoiled it.

The canaries and the weight start from public numbers, so every device may show those columns of all its
books. If the tests below all pass, the canaries' total is right. So when it is not, one of them fails:

1. A device holds what it started with, plus what it heard, less what it sent.
2. What it shows now is what it reported, and handed in, before.
3. A silent device's will is its canary plus the secret flow that its neighbours show.
4. The two ends of an edge show the same book, unless the settlement took both ends' word for it.

A device that fails one of the first three has contradicted itself, and is *guilty*. The fourth is one word
against another, so that edge is only *disputed*.
"""

from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.certificate import Columns, canaries
from hushgrid.consensus.roll_call import Roll
from hushgrid.consensus.rows import add_rows
from hushgrid.consensus.settlement import Fact, Reports, Settlement
from hushgrid.consensus.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints

SHOWN = (Fact.MASS, Fact.OPEN_SENT, Fact.SECRET_SENT, Fact.OPEN_HEARD, Fact.SECRET_HEARD)


@dataclass(frozen=True, eq=False)
class Blame:
    guilty: Flags
    """By agent."""
    silent: Flags
    """By agent: it was in the roll call, but has not shown its books."""
    disputed: Index
    """Edges."""


class Inspection:
    def __init__(
        self, graph: Graph, roll: Roll, reports: Reports, settlement: Settlement, columns: Columns
    ) -> None:
        self._graph = graph
        self._roll = roll
        self._reports = reports
        self._settlement = settlement
        self._columns = columns
        self._shown = np.zeros(graph.fleet.agents, np.bool_)
        self._books = {
            fact: np.zeros(
                (graph.fleet.agents if fact is Fact.MASS else len(graph), self.width(fact)), np.int64
            )
            for fact in SHOWN
        }

    def width(self, fact: Fact) -> int:
        return fact.width(self._columns) - self._columns.first_canary

    def subjects(self, fact: Fact, host: int) -> Index:
        """The agents or edges for which a host shows a row."""
        if fact is Fact.MASS:
            return self._graph.fleet.agents_of(host)
        return (self._graph.out_of_host if fact.at_sender else self._graph.into_host).of(host)

    def enter(self, host: int, alive: Flags, books: list[Ints]) -> None:
        for fact, rows in zip(SHOWN, books, strict=True):
            self._books[fact][self.subjects(fact, host)] = rows
        self._shown[self._graph.fleet.agents_of(host)] = alive

    def blame(self, pass_id: int) -> Blame:
        live = self._settlement.live & self._shown
        inputs = canaries(pass_id, np.arange(len(live), dtype=np.int32), self._columns.canaries)
        guilty = live & (self._unbalanced(inputs) | self._inconsistent())
        guilty |= self._false_wills(inputs, live)
        return Blame(guilty, self._roll.present & ~live, self._disputed(live & ~guilty))

    def _unbalanced(self, inputs: Ints) -> Flags:
        counted = np.flatnonzero(self._roll.counted >= 0).astype(np.int32)
        held = np.full((len(inputs), self.width(Fact.MASS)), self._columns.weight_unit)
        held[:, :-1] = inputs
        for fact in SHOWN[1:]:
            flow = np.zeros((len(counted), held.shape[1]), np.int64)
            flow[:, : self.width(fact)] = self._books[fact][counted]
            add_rows(held, self._settlement.holders(fact, counted), -flow if fact.at_sender else flow)
        unbalanced: Flags = (held != self._books[Fact.MASS]).any(axis=1)
        return unbalanced

    def _inconsistent(self) -> Flags:
        graph, reports, books = self._graph, self._reports, self._books
        inconsistent: Flags = books[Fact.MASS].any(axis=1) & ~(reports.weight > 0)
        inconsistent[graph.src[books[Fact.OPEN_SENT].any(axis=1) & (reports.sent < 0)]] = True
        inconsistent[graph.dst[books[Fact.OPEN_HEARD].any(axis=1) & (reports.heard < 0)]] = True
        for fact in SHOWN:
            about, rows = self._settlement.counted_rows(fact)
            differs = (rows[:, self._columns.first_canary :] != books[fact][about]).any(axis=1)
            inconsistent[self._settlement.holders(fact, about[differs])] = True
        return inconsistent

    def _false_wills(self, inputs: Ints, live: Flags) -> Flags:
        graph = self._graph
        counted = np.flatnonzero(self._roll.counted >= 0)
        due = inputs.copy()
        add_rows(due, graph.dst[counted], self._books[Fact.SECRET_SENT][counted])
        add_rows(due, graph.src[counted], -self._books[Fact.SECRET_HEARD][counted])
        unknown = np.zeros_like(live)  # a neighbour is silent too, so their book is not shown
        unknown[graph.dst[counted[~live[graph.src[counted]]]]] = True
        unknown[graph.src[counted[~live[graph.dst[counted]]]]] = True
        edges, wills = self._settlement.counted_rows(Fact.WILL)
        authors = graph.src[edges]
        false = np.zeros_like(live)
        false[authors] = (wills[:, self._columns.first_canary :] != due[authors]).any(axis=1)
        return false & ~unknown

    def _disputed(self, trusted: Flags) -> Index:
        graph, books = self._graph, self._books
        settled = (self._reports.sent >= 0) & (self._reports.heard < self._reports.sent)
        differs = (books[Fact.SECRET_SENT] != books[Fact.SECRET_HEARD]).any(axis=1)
        differs |= (books[Fact.OPEN_SENT] != books[Fact.OPEN_HEARD]).any(axis=1) & ~settled
        differs &= (self._roll.counted >= 0) & trusted[graph.src] & trusted[graph.dst]
        return np.flatnonzero(differs).astype(np.int32)
