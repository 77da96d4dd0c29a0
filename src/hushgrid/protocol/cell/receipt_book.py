"""The receipts that a cell's hosts have given in one pass: see `consensus.receipts`."""

from collections.abc import Mapping
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from hushgrid.consensus.receipts import REPAIRED, Halves, as_counted, pack_names
from hushgrid.market.units import Index, Ints
from hushgrid.protocol import messages as m


class ReceiptBook:
    def __init__(self, columns: int) -> None:
        self._columns = columns
        self._given: dict[tuple[int, int, int], tuple[Index, Ints, Halves, NDArray[np.int32]]] = {}
        """By kind, host and step: the rows' agents or edges, names, receipts and top halves."""

    def enter(
        self,
        kind: int,
        host: int,
        step: int,
        about: Index,
        names: Ints,
        rows: Ints,
        receipts: memoryview | None,
    ) -> None:
        """A row counts without its receipt too. Only a host's newest row in a repair does."""
        key = kind, host, 0 if kind == REPAIRED else step
        self._given.pop(key, None)
        with suppress(m.Malformed):
            given = m.view(receipts or b"", np.uint32, len(about), self._columns)
            tops = as_counted(kind, rows[:, : self._columns]) >> 32
            self._given[key] = about, names, given, tops.astype(np.int32)

    def summed(self, counted: Mapping[int, Index]) -> m.SummedReceipts | None:
        """For these rows, by kind. None if any has no receipt."""
        named, sums = [np.empty(0, np.int64)], np.zeros(self._columns, np.uint32)
        top_sums = np.zeros(self._columns, np.int64)
        for kind, wanted in counted.items():
            if given := [each for key, each in self._given.items() if key[0] == kind and len(wanted)]:
                about, names, receipts, tops = (np.concatenate(parts) for parts in zip(*given, strict=True))
                counts = np.isin(about, wanted)
                named.append(names[counts])
                sums += receipts[counts].sum(axis=0, dtype=np.uint32)
                top_sums += tops[counts].sum(axis=0, dtype=np.int64)
        if sum(map(len, named)) != sum(map(len, counted.values())):
            return None
        return m.SummedReceipts(pack_names(np.concatenate(named)), sums.tobytes(), top_sums.tobytes())
