"""The receipts that a cell's hosts have given in one pass: see `consensus.receipts`."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from hushgrid.consensus import field
from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.receipts import REPAIRED, as_counted, fold, hosts_of, pack_names, width
from hushgrid.market.units import Index, Ints
from hushgrid.protocol import messages as m


class _Given(NamedTuple):
    """By row."""

    about: Index
    """Its agent or edge."""
    names: Ints
    rows: Ints
    receipts: Ints


class ReceiptBook:
    def __init__(self, columns: Columns) -> None:
        self._columns = columns
        self._given: dict[tuple[int, int, int], _Given] = {}
        """By kind, host and step."""
        self._counted: dict[bool, Mapping[int, Index]] = {}
        """As last summed, by whether they were the readers' mass."""

    def enter(
        self,
        kind: int,
        host: int,
        step: int,
        about: Index,
        names: Ints,
        rows: Ints,
        receipts: Ints,
    ) -> None:
        """Only a host's newest row in a repair counts."""
        entry = _Given(about, names, rows[:, : self._columns.checksum], receipts)
        self._given[kind, host, 0 if kind == REPAIRED else step] = entry

    def summed(
        self, counted: Mapping[int, Index], readers: Sequence[int] = (), of_the_mass: bool = False
    ) -> m.SummedReceipts:
        """For these rows, by kind."""
        self._counted[of_the_mass] = counted
        given = self._as_counted(counted)
        return m.SummedReceipts(
            names=pack_names(given.names),
            sums=field.added(given.receipts).tobytes(),
            tops=(given.rows >> 32).sum(axis=0).tobytes(),
            readers=pack_names(np.array(readers, np.int64)),
        )

    def folds_by_host(self, weights: bytes) -> list[m.Folds]:
        """Of the rows that were last summed."""
        folds = []
        for given in map(self._as_counted, self._counted.values()):
            if len(given.names):
                order = given.names.argsort()
                firsts = np.unique(hosts_of(given.names[order]), return_index=True)[1]
                totals, tops = (
                    np.add.reduceat(each[order], firsts) for each in (given.rows, given.rows >> 32)
                )
                sums = field.added_in_runs(given.receipts[order], firsts)
                numbers = fold(self._columns, weights, totals, tops, sums)
                folds.append(m.Folds(pack_names(given.names), numbers.tobytes()))
        return folds

    def _as_counted(self, counted: Mapping[int, Index]) -> _Given:
        rows, receipts = (
            np.empty((0, each), np.int64) for each in (self._columns.checksum, width(self._columns))
        )
        parts = [_Given(np.empty(0, np.int32), rows[:, 0], rows, receipts)]
        for kind, wanted in counted.items():
            if of_kind := [each for key, each in self._given.items() if key[0] == kind and len(wanted)]:
                given = _joined(of_kind)
                counts = np.isin(given.about, wanted)
                given = _Given._make(each[counts] for each in given)
                parts.append(given._replace(rows=as_counted(kind, given.rows)))
        return _joined(parts)


def _joined(parts: list[_Given]) -> _Given:
    return _Given._make(map(np.concatenate, zip(*parts, strict=True)))
