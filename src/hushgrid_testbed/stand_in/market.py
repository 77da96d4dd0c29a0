"""What the homes bid, and which are absent. The stand-ins and their judge each work it out from a seed.

Homes come in *kinds*, and all of a kind bid alike, which is what makes their proofs cheap. Each kind is one
home of the sample scenario, through its day.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags, Index
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

KINDS = 4096
ABSENT_SHARE = 0.02
_AGENTS_A_DISTRICT = 1024
_KINDS_A_DISTRICT = 4
_LARGEST_DEVICE_KW = 20.0  # the scenario's farms would exceed a home's rating
_SCRAMBLE = np.uint64(0x9E3779B97F4A7C15)


def kind_of(agents: Index) -> Index:
    return (agents // _AGENTS_A_DISTRICT * _KINDS_A_DISTRICT + agents % _KINDS_A_DISTRICT) % KINDS


class Market:
    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._days: Iterator[Bids] = iter(())
        self._newest: tuple[int, Bids] | None = None

    def bids(self, interval: int) -> Bids:
        """Returns one home of each kind, with the kind as its number. It is fastest for rising intervals."""
        if self._newest is None or self._newest[0] > interval:
            self._days = sample_bids(Recipe(KINDS, generators=4, intervals=2**31, seed=self._seed))
            self._newest = 0, self._next()
        while self._newest[0] < interval:
            self._newest = self._newest[0] + 1, self._next()
        return self._newest[1]

    def absent(self, interval: int, agents: Index) -> Flags:
        """Each agent's lot is drawn anew in every interval, and depends on no directory."""
        lots = agents.astype(np.uint64) + np.random.PCG64([self._seed, interval]).random_raw(1)
        for _ in range(2):
            lots = (lots ^ lots >> np.uint64(32)) * _SCRAMBLE
        is_absent: Flags = lots < np.uint64(ABSENT_SHARE * 2**64)
        return is_absent

    def _next(self) -> Bids:
        bids = next(self._days)
        bids = bids.select(bids.agent < KINDS)
        most_kw, least_kw = (np.minimum(each, _LARGEST_DEVICE_KW) for each in (bids.p_max_kw, bids.p_min_kw))
        return replace(bids, p_max_kw=most_kw, p_min_kw=least_kw)
