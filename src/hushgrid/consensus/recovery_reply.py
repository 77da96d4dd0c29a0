"""A device's side of the recovery: what it hands in, and what it refuses.

Open running sums, masked inputs and masses are safe to show. A secret running sum is shown only for an
evicted neighbour, and only while the device keeps an edge that gives `cover`, to a neighbour that is not
evicted. It is never shown for an edge whose masked input has been. Otherwise it stays silent, and is
evicted with them.
"""

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.cover import gives_cover
from hushgrid.consensus.inspection import SHOWN
from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Flags, Index, Ints


class Improper(Exception):
    """A request that would strip a device's cover. The argument says which kind."""


class RecoveryReplies:
    def __init__(
        self,
        wiring: Wiring,
        running_sums: dict[Fact, Ints],
        counted: tuple[Flags, Flags],
        home_edges_needed: Ints,
    ) -> None:
        self._wiring, self._running_sums = wiring, running_sums
        self._cover_in, self._cover_out = (
            edges & gives_cover(side.to_home, home_edges_needed[side.local_index])
            for side, edges in zip((wiring.into, wiring.out), counted, strict=True)
        )
        self._evicted = np.empty(0, np.int32)
        self._inputs_given = np.zeros(len(wiring.into), np.bool_)
        self._step = -1

    def answer(
        self, step: int, evicted: Index, wanted: dict[Fact, Index], alive: Flags
    ) -> tuple[list[Flags], list[Ints]]:
        """For each fact, which of the things wanted are given, and their rows."""
        if step <= self._step:
            raise Improper("restarted_recovery")
        self._step, self._evicted = step, np.union1d(self._evicted, evicted)
        into, out = self._wiring.into, self._wiring.out
        lost_in, lost_out = np.isin(into.neighbour, self._evicted), np.isin(out.neighbour, self._evicted)
        hidden = np.zeros_like(alive)
        hidden[into.local_index[self._cover_in & ~lost_in]] = True
        hidden[out.local_index[self._cover_out & ~lost_out]] = True
        given = []
        for fact, about in wanted.items():
            if len(about) and not 0 <= about.min() <= about.max() < len(self._running_sums[fact]):
                raise Improper("unknown_edge")
            if fact.secret and not (lost_out if fact.at_sender else lost_in)[about].all():
                raise Improper("secret_running_sums_of_a_live_neighbour")
            if fact is Fact.MASKED_INPUT and lost_in[about].any():
                raise Improper("masked_input_of_an_evicted_neighbour")
            local_indices = self._local_indices(fact, about)
            gives = alive[local_indices] & hidden[local_indices] if fact.secret else alive[local_indices]
            if fact is Fact.SECRET_HEARD:
                gives &= ~self._inputs_given[about]
            elif fact is Fact.MASKED_INPUT:
                self._inputs_given[about] |= gives
            given.append(gives)
        return given, [
            self._running_sums[fact][wanted[fact][gives]] for fact, gives in zip(wanted, given, strict=True)
        ]

    def public_columns(self, columns: Columns, alive: Flags) -> list[Ints]:
        """Every running sum's canaries and weight. Each column has its own masks, so these reveal nothing."""
        shown = []
        for fact in SHOWN:
            running_sum = self._running_sums[fact]
            holders = self._local_indices(fact, np.arange(len(running_sum), dtype=np.int32))
            shown.append(running_sum[:, columns.first_canary :] * alive[holders, None])
        return shown

    def _local_indices(self, fact: Fact, about: Index) -> Index:
        if fact is Fact.MASS:
            return about
        return (self._wiring.out if fact.at_sender else self._wiring.into).local_index[about]
