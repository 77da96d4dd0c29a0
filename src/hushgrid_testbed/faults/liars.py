"""Homes that get round their own host's checks, claim a false power, and forge their proofs.

The host reads, checks and saves the true bid, and the lie is added where that bid becomes a row of the pass.
This is the testbed's only code that knows how a row and a proof are made.
"""

from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import numpy as np

from hushgrid.consensus import inputs
from hushgrid.consensus.proof import Challenge, Opening, Prover
from hushgrid.market.bids import Bids
from hushgrid.market.units import UNITS_PER_KW, Floats, Index, Ints
from hushgrid.protocol.device import proofs
from hushgrid_testbed.faults.injection import lie_at


@contextmanager
def lying(liars: Collection[int], lie_kw: float) -> Iterator[Counter[int]]:
    """Makes these agents lie, if they run in this process. Any other agent here stays honest.

    It yields a count, by liar, of the false rows made so far.
    """
    lies = Counter[int]()
    honest, numbers = inputs.responses, np.array([*liars], np.int32)

    def responses(bids: Bids, agents: Index, probes: Floats, *more: Any) -> Ints:
        rows = honest(bids, agents, probes, *more)
        lie = np.rint(lie_at(probes, lie_kw) * UNITS_PER_KW).astype(np.int64)
        rows[np.isin(agents, numbers), : len(probes)] += lie
        lies.update(np.intersect1d(agents, numbers).tolist())
        return rows

    if not len(numbers):
        yield lies
        return
    with patch.object(inputs, "responses", responses), patch.object(proofs, "Prover", _Forger):
        yield lies


class _Forger(Prover):
    """A prover that, with an input beyond its rating, chooses its noise so as to pass the most trials.

    A pair of noise brings a span of four ratings back within the rating. It starts that span at the lowest
    sum that it expects, and opens whichever of the pair comes nearer.
    """

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._is_beyond = bool(np.abs(self._input).max() > self._rating)
        if self._is_beyond:
            chosen = np.full_like(self._noise, max(0, -self._input.min() - self._rating))
            self._commit(self._committed + (chosen - self._noise).repeat(2))
            self._noise = chosen

    def prove(self, challenge: Challenge) -> Opening:
        if not self._is_beyond:
            return super().prove(challenge)
        sums = challenge.centred(self._input, self._rating)
        return self._open(challenge, sums + self._noise[challenge.in_trial] > self._rating)
