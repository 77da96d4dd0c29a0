"""All that is needed of a proved pass to open it, and to make a record of it.

The leader leaves it in the ledger's store before the first opening. Its successor can then finish the
interval with the same pass, which is the only one left once it has been opened exactly.
"""

import hashlib
from typing import Self

import msgspec

from hushgrid.consensus.members import generators_among, in_order
from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap
from hushgrid.market.controls import AtGate
from hushgrid.market.search import Window
from hushgrid.market.units import KW_DECIMALS, most_rounding_kw
from hushgrid.proof import Commitment, Row
from hushgrid.protocol import agent_runs
from hushgrid.protocol import messages as m
from hushgrid.protocol.opened import Columns
from hushgrid.protocol.record import Record

_DIGEST_BYTES = 32


class SealedTotals(msgspec.Struct, frozen=True):
    announce: m.Announce
    window: Window
    participants: bytes
    left_out: bytes
    """By the pass's own directory. Both are packed by `agent_runs.pack`."""
    rows: list[bytes]
    inputs: list[bytes]
    seals: list[bytes]
    """The sealed rows, and the commitments to their two parts. The homes' sum is first."""
    bound_kw: float
    """The most by which rounding can have moved a total."""
    consensus: m.Source
    operator: AtGate = AtGate()
    """The window has the price only with this grid connection's bid."""
    liars: dict[int, str] = {}
    """By host: the lie that its cell has proved. A successor names these, since their cells may be gone."""

    @classmethod
    def of(
        cls,
        fleet: Fleet,
        announce: m.Announce,
        window: Window,
        cells: dict[int, tuple[m.CellTotal, m.CellSum]],
    ) -> Self:
        """Adds up the cells' totals. Each comes with the auditor's word that bears it out."""
        absent, numbers, by_cell = [], [], []
        for cell, (total, proved) in cells.items():
            own = from_bitmap(total.participants, fleet.cell(cell).agents)
            absent.append((fleet.cell(cell), fleet.cell(cell).active & ~own))
            numbers.append(generators_among(fleet.cell(cell), own))
            by_cell.append([*zip(total.rows, proved.inputs, proved.seals, strict=True)])
        late = (agent_runs.enrolled_in(fleet.cell(cell)) for cell in fleet.cells if cell not in cells)
        left_out = agent_runs.joined([agent_runs.of_cells(absent), *late])
        participants = agent_runs.without(agent_runs.enrolled_in(fleet), left_out)
        homes, generators = in_order(by_cell, numbers)
        row = Row.sum(len(announce.probes), [Row(each[0]) for each in homes])
        points = (Commitment.sum([Commitment(each[part]) for each in homes]).data for part in (1, 2))
        rows, inputs, seals = map(list, zip((row.data, *points), *generators, strict=True))
        rounding_kw = sum(abs(proved.rounding_kw) for _, proved in cells.values()) + 10**-KW_DECIMALS / 2
        has_trees = announce.consensus == "tree" and not any(
            total.was_examined for total, _ in cells.values()
        )
        return cls(
            announce=announce,
            window=window,
            participants=agent_runs.pack(participants),
            left_out=agent_runs.pack(left_out),
            rows=rows,
            inputs=inputs,
            seals=seals,
            bound_kw=min(most_rounding_kw(agent_runs.count(participants)), rounding_kw),
            consensus="tree" if has_trees else "sum",
        )

    def committed_rows(self) -> list[tuple[Row, Commitment]]:
        parts = zip(self.rows, self.inputs, self.seals, strict=True)
        return [(Row(row), Commitment(inputs) + Commitment(seals)) for row, inputs, seals in parts]

    def total(self, column: int) -> int:
        return sum(Row(row).cell(column) for row in self.rows)

    def columns(self, price_lo: float, price_hi: float) -> Columns:
        return self.announce.probes.index(price_lo), self.announce.probes.index(price_hi)

    def masses(self, record: Record, cells: list[m.CellTotal]) -> m.Masses | None:
        """Returns what devices add up, if the record is of this pass. With no cells, it gives their sum."""
        is_on_the_ladder = {record.price_lo, record.price_hi} <= {*self.announce.probes}
        if record.bracket is None or not is_on_the_ladder or record.pass_id != self.announce.pass_id:
            return None
        columns = self.columns(record.bracket.price_lo, record.bracket.price_hi)
        parts = [(each.rows, each.agents) for each in cells]
        masses = (
            Mass.sum([Mass(0, 0, weight), *(Mass.of(Row(row), columns, 0) for row in rows)])
            for rows, weight in parts or [(self.rows, record.homes + len(record.generators))]
        )
        return m.Masses(self.announce.pass_id, [mass.to_bytes() for mass in masses])

    def to_bytes(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        return hashlib.sha256(body).digest() + body

    @classmethod
    def from_bytes(cls, data: bytes) -> Self | None:
        """None unless they are exactly what this release wrote."""
        digest, body = data[:_DIGEST_BYTES], data[_DIGEST_BYTES:]
        try:
            return msgspec.msgpack.decode(body, type=cls) if digest == hashlib.sha256(body).digest() else None
        except msgspec.DecodeError:
            return None
