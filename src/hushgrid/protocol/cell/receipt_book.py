"""The receipts that a cell's hosts have given in one pass: see `consensus.receipts`."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from hushgrid.consensus.receipts import REPAIRED, Halves, are_true, as_counted, hosts_of, pack_names
from hushgrid.market.units import Index, Ints
from hushgrid.protocol import messages as m


class _Given(NamedTuple):
    """By row."""

    about: Index
    """Its agent or edge."""
    names: Ints
    rows: Ints
    receipts: Halves


class ReceiptBook:
    def __init__(self, columns: int) -> None:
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
        receipts: Halves,
    ) -> None:
        """Only a host's newest row in a repair counts."""
        entry = _Given(about, names, rows[:, : self._columns], receipts)
        self._given[kind, host, 0 if kind == REPAIRED else step] = entry

    def summed(
        self, counted: Mapping[int, Index], readers: Sequence[int] = (), of_the_mass: bool = False
    ) -> m.SummedReceipts:
        """For these rows, by kind."""
        self._counted[of_the_mass] = counted
        given = self._as_counted(counted)
        return m.SummedReceipts(
            names=pack_names(given.names),
            sums=given.receipts.sum(axis=0, dtype=np.uint32).tobytes(),
            tops=(given.rows >> 32).sum(axis=0).tobytes(),
            readers=pack_names(np.array(readers, np.int64)),
        )

    def at_fault(self, key: m.ReceiptKey) -> list[int]:
        """The hosts whose receipts the `key` shows to be false."""
        if any(column >= self._columns for column in key.columns):
            return []
        given = self._as_counted(self._counted.get(key.of_the_mass, {}))
        order = hosts_of(given.names).argsort()
        hosts = hosts_of(given.names)[order]
        receipts, rows = given.receipts[:, key.columns][order], given.rows[:, key.columns][order]
        found = []
        for host, pads in sorted(key.pads.items()):
            own = slice(*np.searchsorted(hosts, [host, host + 1]))
            can_check = len(rows[own]) and len(pads) == rows[0].nbytes
            if can_check and not are_true(receipts[own], rows[own], key.key, m.view(pads, np.int64)):
                found.append(host)
        return found

    def _as_counted(self, counted: Mapping[int, Index]) -> _Given:
        none = np.empty((0, self._columns), np.int64)
        parts = [_Given(np.empty(0, np.int32), none[:, 0], none, none.astype(np.uint32))]
        for kind, wanted in counted.items():
            if of_kind := [each for key, each in self._given.items() if key[0] == kind and len(wanted)]:
                given = _joined(of_kind)
                counts = np.isin(given.about, wanted)
                given = _Given._make(each[counts] for each in given)
                parts.append(given._replace(rows=as_counted(kind, given.rows)))
        return _joined(parts)


def _joined(parts: list[_Given]) -> _Given:
    return _Given._make(map(np.concatenate, zip(*parts, strict=True)))
