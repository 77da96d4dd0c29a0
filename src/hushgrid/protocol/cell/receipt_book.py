"""The receipts that a cell's hosts have given in one pass: see `consensus.receipts`."""

from collections.abc import Mapping
from contextlib import suppress

import numpy as np

from hushgrid.consensus.receipts import REPAIRED, Halves, pack_names
from hushgrid.market.units import Index, Ints
from hushgrid.protocol import messages as m


class ReceiptBook:
    def __init__(self, columns: int) -> None:
        self._columns = columns
        self._given: dict[tuple[int, int, int], tuple[Index, Ints, Halves]] = {}
        """By kind, host and step: the agents or edges that the rows are about, their names, and receipts."""

    def enter(
        self, kind: int, host: int, step: int, about: Index, names: Ints, receipts: memoryview | None
    ) -> None:
        """A row counts without its receipt too. Only a host's newest row in a repair does."""
        key = kind, host, 0 if kind == REPAIRED else step
        self._given.pop(key, None)
        with suppress(m.Malformed):
            self._given[key] = about, names, m.view(receipts or b"", np.uint32, len(about), self._columns)

    def summed(self, counted: Mapping[int, Index]) -> m.SummedReceipts | None:
        """For these rows, by kind. None if any has no receipt."""
        named, sums = [np.empty(0, np.int64)], np.zeros(self._columns, np.uint32)
        for kind, wanted in counted.items():
            if given := [each for key, each in self._given.items() if key[0] == kind and len(wanted)]:
                about, names, receipts = (np.concatenate(parts) for parts in zip(*given, strict=True))
                counts = np.isin(about, wanted)
                named.append(names[counts])
                sums += receipts[counts].sum(axis=0, dtype=np.uint32)
        if sum(map(len, named)) != sum(map(len, counted.values())):
            return None
        return m.SummedReceipts(pack_names(np.concatenate(named)), sums.tobytes())
