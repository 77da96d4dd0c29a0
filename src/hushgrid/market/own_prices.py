"""The price as each device worked it out for itself, from what its neighbours sent."""

from dataclasses import dataclass
from typing import Self

import msgspec
import numpy as np

from hushgrid.market.units import Floats, Index


@dataclass(frozen=True, eq=False)
class OwnPrices:
    """One row for each participant that was still up, ascending."""

    interval: int
    agent: Index
    price: Floats
    """NaN where no ratio reached it, or none that bore the record out."""

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        """An earlier release saved a fourth field."""
        interval, agent, price, *_ = msgspec.msgpack.decode(data)
        return cls(interval, np.frombuffer(agent, np.int32), np.frombuffer(price))

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode([self.interval, self.agent.tobytes(), self.price.tobytes()])

    def of(self, agents: Index) -> Floats:
        prices = np.full(len(agents), np.nan)
        listed = np.isin(agents, self.agent)
        prices[listed] = self.price[np.searchsorted(self.agent, agents[listed])]
        return prices
