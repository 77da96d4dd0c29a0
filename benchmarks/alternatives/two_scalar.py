"""The published method that hushgrid descends from, played in lock-step on hushgrid's own graph.

After Zhao, He, Cheng and Chen (2017), masked by Zhao, Chen, He and Cheng (2018), as secondary sources
describe them. Each device keeps two scalars, and in every round:

    price    <- the mean of its own and the prices it heard + step x mismatch
    power    <- its best response to that price
    mismatch <- the shares of mismatch that it kept and heard + the change in its own power

The mismatches always add up to the fleet's net demand, so the prices come to rest only where that is zero.
A mask is one noise for all of a device's neighbours, which decays and is taken back in the next round.

It has no stopping rule, so it plays a fixed number of rounds and an outside witness says when it was right.
`two_scalar_study` compares it with hushgrid, and `two_scalar_leak` reads homes from its messages.
"""

from dataclasses import dataclass

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags, Floats
from hushgrid_testbed.check.central import Curves, Optimum, solve
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR

_PRICE_MASK = 10.0
_CRASHES_WITHIN = 0.5  # of the rounds, which leaves the rest to recover in


@dataclass(frozen=True)
class Method:
    step: float
    """Price for each kW of mismatch."""
    first_price: float
    rounds: int
    mask_kw: float = 0.0
    decay: float = 0.8
    repaired: bool = False
    """Not in the published method: messages carry running totals, and neighbours know of a crash at once."""


def optimum_of(bids: Bids) -> Optimum:
    optimum = solve(
        Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi), PRICE_FLOOR, PRICE_CAP
    )
    assert isinstance(optimum, Optimum)
    return optimum


class Devices:
    """All the agents, after the method's rounds under these crashes, losses and delays."""

    def __init__(self, fleet: Fleet, bids: Bids, method: Method, faults: Faults) -> None:
        self.edges = draw_edges(fleet)
        self._fleet, self._bids, self._method = fleet, bids, method
        self._draw = faults.generator(5)
        self._device = np.unique(bids.agent * len(bids.names) + bids.device, return_inverse=True)[1]
        victims, moments = faults.victims(1, 0, np.flatnonzero(fleet.homes), faults.agent_churn)
        self._crash_round = np.full(fleet.agents, np.inf)
        self._crash_round[victims] = moments * method.rounds * _CRASHES_WITHIN
        self.price = np.full(fleet.agents, method.first_price)
        self.power_kw, self.demand_kw = self.respond(self.price)
        self.history: list[tuple[float, float, float, float]] = []
        """After each round, of the live agents: the lowest and highest price, net power and demand."""
        self.first_said_kw, self.last_said_kw, self.all_said_kw = np.zeros((3, len(self.edges.src)))
        """What the listener on each edge was told of the mismatch."""
        self._heard_kw = np.zeros(len(self.edges.src))
        self._mismatch_kw, self._owed = self.power_kw.copy(), np.zeros((2, fleet.agents))
        late: list[tuple[Flags, Floats]] = []
        for _ in range(method.rounds):
            used, said = self._speak()
            arrives = used & (self._draw.random(len(used)) >= faults.loss)
            is_late = self._draw.random(len(used)) < faults.reorder
            self._update([*late, (arrives & ~is_late, said)])
            late = [(arrives & is_late, said)]

    @property
    def alive(self) -> Flags:
        return self._crash_round > len(self.history)

    def respond(self, price: Floats) -> tuple[Floats, Floats]:
        """Returns each agent's net power at its own price, and the sum of its devices that consume."""
        bids = self._bids
        span = np.maximum(bids.price_hi - bids.price_lo, 1e-12)
        share = np.clip((price[bids.agent] - bids.price_lo) / span, 0, 1)
        rows_kw = bids.p_max_kw - share * (bids.p_max_kw - bids.p_min_kw)
        consuming = (np.bincount(self._device, rows_kw) > 0)[self._device]
        return np.bincount(bids.agent, rows_kw), np.bincount(bids.agent, rows_kw * consuming)

    def _speak(self) -> tuple[Flags, Floats]:
        """Returns the edges in use, and every edge's price and share of mismatch."""
        method, src, rounds = self._method, self.edges.src, len(self.history)
        size = np.array([[_PRICE_MASK * bool(method.mask_kw)], [method.mask_kw]]) * method.decay**rounds
        noise = size * self._draw.uniform(-1, 1, self._owed.shape)
        mask, self._owed = noise - self._owed, noise
        used = self.alive[src] & (self.alive[self.edges.dst] | (not method.repaired))
        self._said_price = self.price + mask[0]
        self._kept_kw = (self._mismatch_kw + mask[1]) / (1 + np.bincount(src, used, len(self.price)))
        self.last_said_kw = self._kept_kw[src] * used
        self.all_said_kw = self.all_said_kw + self.last_said_kw
        if not rounds:
            self.first_said_kw = self.last_said_kw
        return used, np.stack(
            [self._said_price[src], self.all_said_kw if method.repaired else self.last_said_kw]
        )

    def _update(self, arrivals: list[tuple[Flags, Floats]]) -> None:
        """Ends the round. A message that was overtaken still counts, a round late, and a copy does not."""
        agents, prices, voices, mismatch_kw = len(self.price), self._said_price, 1.0, self._kept_kw
        for heard, (said_price, shares_kw) in arrivals:
            new_kw = shares_kw - self._heard_kw * self._method.repaired
            self._heard_kw[heard] = shares_kw[heard]
            mismatch_kw = mismatch_kw + np.bincount(self.edges.dst, new_kw * heard, agents)
            prices = prices + np.bincount(self.edges.dst, said_price * heard, agents)
            voices = voices + np.bincount(self.edges.dst, heard, agents)
        self.price = np.clip(prices / voices + self._method.step * self._mismatch_kw, *self._fleet.limits)
        before_kw, (self.power_kw, self.demand_kw) = self.power_kw, self.respond(self.price)
        self._mismatch_kw = mismatch_kw + self.power_kw - before_kw
        alive = self._crash_round > len(self.history) + 1
        spread = self.price[alive].min(), self.price[alive].max()
        self.history.append((*spread, self.power_kw[alive].sum(), self.demand_kw[alive].sum()))
