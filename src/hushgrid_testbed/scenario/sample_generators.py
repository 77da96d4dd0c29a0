"""Made-up generators, sized to the homes that they serve.

A quarter each: peakers with bands up to the cap, base load on a ramp above a minimum output, mid-merit
plant with step bands, and wind farms that offer below zero. The peakers alone can carry three times the
demand that no price removes, and minimum outputs stay far below what homes can absorb. So the market still
clears with a third of the hosts gone.
"""

import numpy as np

from hushgrid.market.units import Floats, Index
from hushgrid_testbed.scenario.sample_homes import Block, Conditions

_TINY_KW = 100.0  # below this peak, a few hosts may carry nearly all of the demand


class Generators:
    def __init__(self, rng: np.random.Generator, agents: Index, peak_kw: float, price_cap: float):
        self._rng, self._peak_kw, self._price_cap = rng, peak_kw, price_cap
        self._agents = np.array_split(agents, 4)
        sizes = [rng.uniform(0.5, 1.5, len(kind)) for kind in self._agents]
        self._shares = [size / size.sum() for size in sizes]
        self._costs = [rng.uniform(0.75, 1.3, len(kind)) for kind in self._agents]

    def blocks(self, now: Conditions, least_demand_kw: float, most_demand_kw: float) -> list[Block]:
        """The two demands are the homes' at the cap and at the floor."""
        peakers_kw = max(self._peak_kw, 3 * least_demand_kw)
        minimum_kw = min(0.12 * self._peak_kw, 0.2 * most_demand_kw) if self._peak_kw > _TINY_KW else 0.0
        return [
            *self._bands(0, peakers_kw, now.markup, [180, 300, 1000, 5000, self._price_cap]),
            self._base_load(0.4 * self._peak_kw, minimum_kw, now.markup),
            *self._bands(2, 0.55 * self._peak_kw, now.markup, [60, 85, 120]),
            self._wind(0.35 * self._peak_kw * now.wind),
        ]

    def _bands(self, kind: int, total_kw: float, markup: float, prices: list[float]) -> list[Block]:
        band_kw = self._shares[kind] * total_kw / len(prices)
        offers = [self._capped(np.round(price * self._costs[kind] * markup)) for price in prices]
        return [Block("unit", self._agents[kind], 0 * band_kw, -band_kw, offer, offer) for offer in offers]

    def _base_load(self, total_kw: float, minimum_kw: float, markup: float) -> Block:
        share, cost = self._shares[1], self._costs[1] * markup
        low, high = self._capped(32 * cost), self._capped(55 * cost)
        return Block("unit", self._agents[1], -share * minimum_kw, -share * total_kw, low, high)

    def _wind(self, total_kw: float) -> Block:
        output_kw = self._shares[3] * total_kw * self._rng.uniform(0.9, 1.1, len(self._shares[3]))
        offer = np.round(-40 * self._costs[3])
        return Block("unit", self._agents[3], 0 * output_kw, 0 - output_kw, offer, offer)

    def _capped(self, prices: Floats) -> Floats:
        return np.minimum(prices, self._price_cap)
