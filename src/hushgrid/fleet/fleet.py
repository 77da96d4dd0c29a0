"""Who is enrolled, and the market's rules. The enrolment authority signs this; the operator cannot."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from hushgrid.market.units import Flags, Floats, Index


@dataclass(frozen=True, eq=False)
class Fleet:
    """Arrays are by agent number. Numbers are never reused: an agent that leaves stays, as not `active`."""

    version: int
    seed: bytes
    """Fixes the neighbour graph. The same in every version."""
    price_floor: float
    price_cap: float
    min_homes: int
    hosts: int
    host: Index
    generator: Flags
    active: Flags
    cohort: Index
    """Agents enrolled together share a cohort. It never falls as the agent number rises."""
    links: Index | None = None
    """Rows of (source host, destination host): if given, the only paths that neighbours may use."""
    min_share: float = 0.0
    """A fresh interval needs this share of the enrolled homes, as well as `min_homes`."""
    rating_kw: Floats | None = None
    """The most that each agent may bid, either way: infinite where it has no rating. None if nobody has."""

    @property
    def agents(self) -> int:
        return len(self.host)

    @property
    def limits(self) -> tuple[float, float]:
        return self.price_floor, self.price_cap

    @cached_property
    def homes(self) -> Flags:
        return self.active & ~self.generator

    @cached_property
    def fewest_homes(self) -> int:
        """How many homes a fresh interval needs."""
        return max(self.min_homes, math.ceil(round(self.min_share * int(self.homes.sum()), 6)))

    @cached_property
    def host_sizes(self) -> Index:
        return np.bincount(self.host[self.active], minlength=self.hosts).astype(np.int32)

    @cached_property
    def carrying(self) -> frozenset[int]:
        """The hosts that have any agents."""
        return frozenset(np.flatnonzero(self.host_sizes).tolist())

    @cached_property
    def host_homes(self) -> Index:
        return np.bincount(self.host[self.homes], minlength=self.hosts).astype(np.int32)

    def agents_of(self, host: int) -> Index:
        """A host's active agents, ascending."""
        order, starts = self._by_host
        return order[starts[host] : starts[host + 1]]

    @cached_property
    def _by_host(self) -> tuple[Index, list[int]]:
        active = np.flatnonzero(self.active).astype(np.int32)
        order = active[np.argsort(self.host[active], kind="stable")]
        return order, [0, *np.cumsum(self.host_sizes).tolist()]
