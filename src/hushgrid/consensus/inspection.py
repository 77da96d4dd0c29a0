"""After a failed certificate: finding who spoiled it.

The canaries and the weight start from public numbers, and the auditor shows the sealed canary's seals. So
every device may show those columns of all its running sums. If the tests below all pass, the canaries' total
is right. So when it is not, one of them fails:

1. A device holds what it started with, plus what it heard, less what it sent.
2. What it shows now is what it reported, and handed in, before.
3. A silent device's masked input is its canary plus the secret flow that its neighbours show.
4. The two ends of an edge show the same running sum, unless the recovery took both ends' word for it.

For a device that shows nothing, its neighbours' running sums and what it handed in stand in. A device that
fails one of the first two is *guilty*. The others are one word against another, since a masked input is
handed in by a neighbour. So that edge is only *disputed*. The third counts only if the rest pass: a liar also
spoils the masked inputs of its honest neighbours.
"""

from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.certificate import Columns, canaries
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.roll_call import Roll
from hushgrid.consensus.rows import add_rows
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints

SHOWN = (Fact.MASS, Fact.OPEN_SENT, Fact.SECRET_SENT, Fact.OPEN_HEARD, Fact.SECRET_HEARD)
_OTHER_END = {
    Fact.OPEN_SENT: Fact.OPEN_HEARD,
    Fact.OPEN_HEARD: Fact.OPEN_SENT,
    Fact.SECRET_SENT: Fact.SECRET_HEARD,
    Fact.SECRET_HEARD: Fact.SECRET_SENT,
}


@dataclass(frozen=True, eq=False)
class Blame:
    guilty: Flags
    """By agent."""
    silent: Flags
    """By agent: it was in the roll call, but has not shown its running sums."""
    disputed: Index
    """Edges."""


class Inspection:
    def __init__(
        self, graph: Graph, roll: Roll, reports: Reports, recovery: Recovery, columns: Columns
    ) -> None:
        self._graph = graph
        self._roll = roll
        self._reports = reports
        self._recovery = recovery
        self._columns = columns
        self._shown = np.zeros(graph.fleet.agents, np.bool_)
        self._running_sums = {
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

    def enter(self, host: int, alive: Flags, running_sums: list[Ints]) -> None:
        for fact, rows in zip(SHOWN, running_sums, strict=True):
            self._running_sums[fact][self.subjects(fact, host)] = rows
        self._shown[self._graph.fleet.agents_of(host)] = alive

    def blame(self, pass_id: int, canary_seals: Ints) -> Blame:
        """`canary_seals` are by agent, from the auditor."""
        live = self._recovery.live & self._shown
        inputs = canaries(pass_id, np.arange(len(live), dtype=np.int32), self._columns.canaries)
        inputs[:, 0] += canary_seals
        hiding = self._recovery.live & ~self._shown
        self._stand_in_for(hiding)
        unbalanced = self._unbalanced(inputs)
        guilty = live & (unbalanced | self._inconsistent())
        among_live = self._among(live)
        guilty |= hiding & unbalanced & among_live
        disputed = self._disputed(live & ~guilty)
        if not (len(disputed) or guilty.any()):
            false = self._false_masked_inputs(inputs)
            disputed = false[among_live[self._graph.src[false]]]
        return Blame(guilty, self._roll.present & ~live, disputed)

    def _stand_in_for(self, hiding: Flags) -> None:
        edges = np.arange(len(self._graph), dtype=np.int32)
        for fact, other_end in _OTHER_END.items():
            hidden = hiding[self._recovery.holders(fact, edges)]
            self._running_sums[fact][hidden] = self._running_sums[other_end][hidden]
        for fact in SHOWN:
            about, rows = self._recovery.counted_rows(fact)
            hidden = hiding[self._recovery.holders(fact, about)]
            self._running_sums[fact][about[hidden]] = rows[hidden, self._columns.first_canary :]

    def _among(self, live: Flags) -> Flags:
        """The devices whose every counted neighbour is live."""
        graph, counted = self._graph, self._roll.counted >= 0
        among = np.ones_like(live)
        among[graph.dst[counted & ~live[graph.src]]] = False
        among[graph.src[counted & ~live[graph.dst]]] = False
        return among

    def _unbalanced(self, inputs: Ints) -> Flags:
        counted = np.flatnonzero(self._roll.counted >= 0).astype(np.int32)
        held = np.full((len(inputs), self.width(Fact.MASS)), self._columns.weight_unit)
        held[:, :-1] = inputs
        for fact in SHOWN[1:]:
            flow = np.zeros((len(counted), held.shape[1]), np.int64)
            flow[:, : self.width(fact)] = self._running_sums[fact][counted]
            add_rows(held, self._recovery.holders(fact, counted), -flow if fact.at_sender else flow)
        unbalanced: Flags = (held != self._running_sums[Fact.MASS]).any(axis=1)
        return unbalanced

    def _inconsistent(self) -> Flags:
        graph, reports, running_sums = self._graph, self._reports, self._running_sums
        inconsistent: Flags = running_sums[Fact.MASS].any(axis=1) & ~(reports.weight > 0)
        inconsistent[graph.src[running_sums[Fact.OPEN_SENT].any(axis=1) & (reports.sent < 0)]] = True
        inconsistent[graph.dst[running_sums[Fact.OPEN_HEARD].any(axis=1) & (reports.heard < 0)]] = True
        for fact in SHOWN:
            about, rows = self._recovery.counted_rows(fact)
            differs = (rows[:, self._columns.first_canary :] != running_sums[fact][about]).any(axis=1)
            inconsistent[self._recovery.holders(fact, about[differs])] = True
        return inconsistent

    def _false_masked_inputs(self, inputs: Ints) -> Index:
        """The edges by which they came."""
        graph = self._graph
        counted = np.flatnonzero(self._roll.counted >= 0)
        due = inputs.copy()
        add_rows(due, graph.dst[counted], self._running_sums[Fact.SECRET_SENT][counted])
        add_rows(due, graph.src[counted], -self._running_sums[Fact.SECRET_HEARD][counted])
        edges, masked_inputs = self._recovery.counted_rows(Fact.MASKED_INPUT)
        false: Index = edges[
            (masked_inputs[:, self._columns.first_canary :] != due[graph.src[edges]]).any(axis=1)
        ]
        return false

    def _disputed(self, trusted: Flags) -> Index:
        graph, running_sums = self._graph, self._running_sums
        settled = (self._reports.sent >= 0) & (self._reports.heard < self._reports.sent)
        differs = (running_sums[Fact.SECRET_SENT] != running_sums[Fact.SECRET_HEARD]).any(axis=1)
        differs |= (running_sums[Fact.OPEN_SENT] != running_sums[Fact.OPEN_HEARD]).any(axis=1) & ~settled
        differs &= (self._roll.counted >= 0) & trusted[graph.src] & trusted[graph.dst]
        return np.flatnonzero(differs).astype(np.int32)
