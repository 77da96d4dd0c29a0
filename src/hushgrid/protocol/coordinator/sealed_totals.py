"""All that is needed of a certified pass to open it, and to make a record of it.

The leader leaves it in the ledger's store before the first opening. Its successor can then finish the
interval with the same pass, which is the only one left once it has been opened exactly.
"""

import hashlib
from typing import Self

import msgspec
import numpy as np

from hushgrid.consensus import field
from hushgrid.consensus.certificate import Columns, Totals, public_terms, signed
from hushgrid.consensus.checksum import checksum_of_first, checksums
from hushgrid.consensus.ratio import bracketing
from hushgrid.consensus.receipts import fold, pack_names, shown, unpack_names
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.controls import AtGate
from hushgrid.market.search import Window
from hushgrid.market.units import MAX_AGENT_KW, UNITS_PER_KW, Ints
from hushgrid.protocol.messages import Announce, CellTotal, Folds, Source, SummedReceipts, view
from hushgrid.protocol.record import pack_flags

_DIGEST_BYTES = 32


class SealedTotals(msgspec.Struct, frozen=True):
    announce: Announce
    window: Window
    participants: bytes
    left_out: bytes
    """By the pass's own directory. Both are packed by `pack_flags`."""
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
    folds: list[Folds] = []
    """Of both sums of receipts. An earlier release left none."""

    @classmethod
    def of(
        cls,
        fleet: Fleet,
        announce: Announce,
        window: Window,
        cells: dict[int, CellTotal],
        canary_seals: Ints,
        weights: bytes,
    ) -> Self | None:
        """The sum of the cells' totals. None if it has too few homes to be opened."""
        participants = np.zeros(fleet.agents, np.bool_)
        for cell, each in cells.items():
            participants[fleet.cell(cell).agent_numbers] = view(each.participants, np.bool_)
        if (participants & fleet.homes).sum() < fleet.fewest_homes_at(announce.interval):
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
        of_correction, of_mass = (
            _together([each.receipts for each in totals]),
            _together([each.mass_receipts for each in totals]),
        )
        as_handed_in = correction.copy()
        as_handed_in[columns.first_canary : columns.sealed] += canary_seals[participants].sum()
        both = (of_correction, as_handed_in), (of_mass, total - correction)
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
            receipts=of_correction,
            mass_receipts=of_mass,
            folds=[_fold(columns, weights, summed, rows) for summed, rows in both if summed],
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
        columns, total = (
            Columns.of(len(self.at_probes), self.announce.fanout, agents),
            np.array(self.at_probes),
        )
        correction = np.array(self.ratio_terms[: columns.probes] or total)
        both = (self.receipts, correction), (self.mass_receipts, total - correction)
        return [each and _as_shown(columns, needed, each, at_probes) for each, at_probes in both]

    def _needed(self, bracket: Bracket, agents: int) -> list[int]:
        columns = Columns.of(len(self.at_probes), self.announce.fanout, agents)
        needed = bracketing(columns, np.array(self.announce.probes), bracket.price_lo, bracket.price_hi)
        return needed or []


def _fold(columns: Columns, weights: bytes, receipts: SummedReceipts, total: Ints) -> Folds:
    """From the very numbers that the auditor will be shown, so that those pass if this does."""
    sums, tops = view(receipts.sums, np.int64), view(receipts.tops, np.int64)
    return Folds(receipts.names, fold(columns, weights, total[: columns.checksum], tops, sums).tobytes())


def _as_shown(
    columns: Columns, needed: list[int], receipts: SummedReceipts, at_probes: Ints
) -> SummedReceipts:
    sums, tops = view(receipts.sums, np.int64), view(receipts.tops, np.int64)
    sums = shown(columns, needed, at_probes, tops, sums)
    return msgspec.structs.replace(receipts, sums=sums.tobytes(), tops=tops[needed].tobytes())


def _together(cells: list[SummedReceipts | None]) -> SummedReceipts | None:
    names, sums, tops, readers = [], [], [], []
    for each in cells:
        if each is None or (named := unpack_names(each.names)) is None:
            return None
        if (reader := unpack_names(each.readers)) is None:
            return None
        names.append(named)
        readers.append(reader)
        sums.append(view(each.sums, np.int64))
        tops.append(view(each.tops, np.int64))
    together = field.added(np.array(sums)).tobytes(), np.sum(tops, axis=0).tobytes()
    return SummedReceipts(pack_names(np.concatenate(names)), *together, pack_names(np.concatenate(readers)))
