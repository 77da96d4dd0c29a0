"""The secret rounds, which turn each device's input into a masked value that is safe to show.

In each round a device pushes a share of its mass along every out-edge, adds a fresh mask to each, and takes
back its earlier masks *evenly over all its edges*. The masks so sum to zero across time for the device, but
not for any one edge: each edge keeps a lasting secret that only its two ends know. What a device has not
yet taken back is its debt, and its masked input releases that.

A device never waits here. Any round's total is as good a secret as the last one's, so the two ends count
the newest that got through, and an edge is void only if every round was lost.
"""

import numpy as np

from hushgrid.consensus.conservation import assert_conserved, checksum
from hushgrid.consensus.masks import SECRET_ROUNDS, Masks
from hushgrid.consensus.rows import add_rows, charge
from hushgrid.consensus.running_sums import HeardSums
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Index, Ints


class SecretRounds:
    def __init__(self, wiring: Wiring, inputs: Ints, masks: Masks) -> None:
        self._wiring, self._masks = wiring, masks
        self._mass, self._debt = inputs, np.zeros_like(inputs)
        degree = np.bincount(wiring.out.local_index, minlength=len(inputs))
        # NumPy divides by one number several times faster than by a column of them.
        self._degree = degree[:, None] if len(degree) == 0 or np.ptp(degree) else degree[0]
        self._sent: list[Ints] = []
        self._began_with = checksum(inputs)
        self.heard = HeardSums(wiring.into, inputs.shape[1])

    def begin(self) -> None:
        """Start the next round. Every out-edge must then be pushed, once."""
        assert len(self._sent) < SECRET_ROUNDS
        share, back = self._mass // (self._degree + 1), self._debt // np.maximum(self._degree, 1)
        self._mass -= share * self._degree
        self._debt -= back * self._degree
        self._each = share - back
        self._sent.append(np.empty((len(self._wiring.out), share.shape[1]), np.int64))

    def push(self, edges: slice) -> Ints:
        """These out-edges' new running totals."""
        *before, now = self._sent
        totals = self._masks.for_round(len(before), edges, now.shape[1])
        charge(
            totals,
            self._wiring.out.local_index[edges],
            self._debt,
            self._each,
            before[-1][edges] if before else None,
        )
        now[edges] = totals
        return totals

    def hear(self, round_number: int, edges: Index, totals: Ints) -> None:
        self.heard.hear(round_number, edges, totals, self._mass)

    def close(self, counted_in: np.ndarray, counted_out: np.ndarray) -> tuple[Ints, Ints]:
        """Each device's input plus the net flow on its counted edges, and the out-edges' running sums."""
        masked_inputs, sent = self._mass - self._debt, self._sent[-1]
        short = np.flatnonzero(counted_out < len(self._sent) - 1)
        uncounted = sent[short]
        sent[short] = 0
        for round_number, totals in enumerate(self._sent[:-1]):
            earlier = short[counted_out[short] == round_number]
            sent[earlier] = totals[earlier]
        add_rows(masked_inputs, self._wiring.out.local_index[short], uncounted - sent[short])
        void = np.flatnonzero(counted_in < 0)
        add_rows(masked_inputs, self._wiring.into.local_index[void], -self.heard.total[void])
        self.heard.total[void] = 0
        self._sent.clear()
        assert_conserved(self._began_with, masked_inputs, sent, self.heard.total)
        return masked_inputs, sent
