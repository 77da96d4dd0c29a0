"""All that is needed of a certified pass to open it, and to make a record of it.

The leader leaves it in the ledger's store before the first opening. Its successor can then finish the
interval with the same pass, which is the only one left once it has been opened exactly.
"""

import hashlib
from typing import Self

import msgspec
import numpy as np

from hushgrid.consensus.certificate import Columns, Totals, public_terms, signed
from hushgrid.consensus.checksum import checksum_of_first, checksums
from hushgrid.consensus.ratio import bracketing
from hushgrid.consensus.receipts import pack_names, unpack_names
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.controls import AtGate
from hushgrid.market.search import Window
from hushgrid.market.units import MAX_AGENT_KW, UNITS_PER_KW, Ints
from hushgrid.protocol.messages import Announce, CellTotal, Source, SummedReceipts, view
from hushgrid.protocol.record import pack_flags

_DIGEST_BYTES = 32


class SealedTotals(msgspec.Struct, frozen=True):
    announce: Announce
    window: Window
    participants: bytes
    left_out: bytes
    """By the pass's own directory. Both are packed as in a record."""
    at_probes: list[int]
    """Exact."""
    consensus: Source
    """What gave those."""
    gossiped: Totals | None
    """What one gossiping device's ratio gives, if that is near enough to be of use."""
    canary_seals: int
    """As the auditor gave them for the certificate."""
    ratio_terms: list[int]
    """For every column, with the probes' seals still on. Empty if no ratio can be turned into totals."""
    generators: bytes
    """int64, a row for each generator among the participants: its own power at each probe, sealed."""
    checksum: int | None = None
    """Of `at_probes` plus the generators' rows. It follows from the checksums that hosts made."""
    generator_ratings_kw: list[float] = []
    """For each of those rows, by the pass's own directory."""
    receipts: SummedReceipts | None = None
    mass_receipts: SummedReceipts | None = None
    """For the correction in `ratio_terms`, and the rest of the total. With no terms, all is correction."""
    operator: AtGate = AtGate()
    """The window has the price only with this grid connection's bid."""
    took_part_before: dict[int, bytes] = {}
    """By its pass id, the participants of the previous record, if the leader knew them."""

    @classmethod
    def of(
        cls, fleet: Fleet, announce: Announce, window: Window, cells: dict[int, CellTotal], canary_seals: Ints
    ) -> Self | None:
        """The sum of the cells' totals. None if it has too few homes to be opened."""
        participants = np.zeros(fleet.agents, np.bool_)
        for cell, each in cells.items():
            participants[fleet.cell(cell).agent_numbers] = view(each.participants, np.bool_)
        if (participants & fleet.homes).sum() < fleet.fewest_homes:
            return None
        totals = [cells[cell] for cell in sorted(cells)]
        total = np.sum([view(each.total, np.int64) for each in totals], axis=0)
        correction = np.sum([view(each.correction, np.int64) for each in totals], axis=0)
        columns = Columns.of(len(announce.probes), announce.fanout, fleet.agents)
        agents = np.flatnonzero(participants).astype(np.int32)
        generators = agents[fleet.generator[agents]]
        rows = np.empty((len(generators), columns.probes), np.int64)
        for cell, each in cells.items():
            in_cell = np.isin(generators, fleet.cell(cell).generator_numbers)
            rows[in_cell] = view(each.generators, np.int64, int(in_cell.sum()), columns.probes)
        has_ratio = any(each.has_ratio for each in totals)
        return cls(
            announce=announce,
            window=window,
            participants=pack_flags(participants),
            left_out=pack_flags(fleet.active & ~participants),
            at_probes=total[: columns.probes].tolist(),
            consensus="sum" if announce.fanout or any(each.repaired for each in totals) else "tree",
            gossiped=totals[0].gossiped,
            canary_seals=int(canary_seals[participants].sum()),
            ratio_terms=public_terms(columns, announce.pass_id, agents, correction) if has_ratio else [],
            generators=rows.tobytes(),
            generator_ratings_kw=np.minimum(fleet.rating_of(generators), MAX_AGENT_KW).tolist(),
            receipts=_together([each.receipts for each in totals]),
            mass_receipts=_together([each.mass_receipts for each in totals]),
            checksum=signed(
                int(checksum_of_first(columns.probes, total[:-1]))
                + sum(each.generators_checksum for each in totals)
            ),
        )

    def is_damaged(self) -> bool:
        """Since the cells certified it."""
        exact = np.array(self.at_probes, np.int64)
        rows = view(self.generators, np.int64, -1, len(exact))
        if self.checksum not in (None, checksums(exact + rows.sum(axis=0))):
            return True
        if self.gossiped is None:
            return False
        errors_kw = (np.array(self.gossiped.at_probes, np.int64) - exact) / UNITS_PER_KW
        return bool(np.abs(errors_kw).max() > self.gossiped.bound_kw)

    @property
    def took_part(self) -> dict[int, bytes]:
        return self.took_part_before | {self.announce.pass_id: self.participants}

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

    def terms_for(self, bracket: Bracket, seals: dict[int, int], agents: int) -> list[int]:
        """The record's `ratio_terms`. `seals` are the auditor's openings, by column."""
        needed = self._needed(bracket, agents) if self.ratio_terms else []
        return [signed(self.ratio_terms[column] - seals.get(column, 0)) for column in needed]

    def receipts_for(self, bracket: Bracket, agents: int) -> list[SummedReceipts | None]:
        """For the correction, and for the readers' mass."""
        needed = self._needed(bracket, agents)[:-1]
        return [each and _on_columns(each, needed) for each in (self.receipts, self.mass_receipts)]

    def _needed(self, bracket: Bracket, agents: int) -> list[int]:
        columns = Columns.of(len(self.at_probes), self.announce.fanout, agents)
        needed = bracketing(columns, np.array(self.announce.probes), bracket.price_lo, bracket.price_hi)
        return needed or []


def _on_columns(receipts: SummedReceipts, columns: list[int]) -> SummedReceipts:
    sums, tops = view(receipts.sums, np.uint32), view(receipts.tops, np.int64)
    return msgspec.structs.replace(receipts, sums=sums[columns].tobytes(), tops=tops[columns].tobytes())


def _together(cells: list[SummedReceipts | None]) -> SummedReceipts | None:
    names, sums, tops, readers = [], [], [], []
    for each in cells:
        if each is None or (named := unpack_names(each.names)) is None:
            return None
        if (reader := unpack_names(each.readers)) is None:
            return None
        names.append(named)
        readers.append(reader)
        sums.append(view(each.sums, np.uint32))
        tops.append(view(each.tops, np.int64))
    together = np.sum(sums, axis=0, dtype=np.uint32).tobytes(), np.sum(tops, axis=0).tobytes()
    return SummedReceipts(pack_names(np.concatenate(names)), *together, pack_names(np.concatenate(readers)))
