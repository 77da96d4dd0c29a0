"""A bid: how much power each device wants at each price.

A row draws `p_max_kw` at or below `price_lo`, `p_min_kw` above `price_hi`, and falls linearly between.
A device's curve is the sum of its rows. Consumption is positive, generation negative. At a step's own
price we take its upper end. No price exists beyond the market's `limits`, so a probe out there stands for
the limit itself, seen from outside: above the cap, a step at the cap is at its lower end.
"""

import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import msgspec
import numpy as np

from hushgrid.market.device_names import shared_names
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats, Index, Limits, among, distinct

_CELLS_AT_ONCE = 1 << 16  # keeps the rows-by-probes temporaries in cache
_PROBES_AT_ONCE = 128
_FEW_AGENTS = 8  # on a host with no more, one home could be told from the time that the host takes
MAX_ROWS = 1024  # of one agent. Each is worked out at every probe, while its whole host waits
ROUNDING_KW = 1e-6  # rows that add up to exactly a rating may come out a hair above it


NO_LIMITS = (-np.inf, np.inf)


class Row(NamedTuple):
    agent: int
    device: str
    p_max_kw: float
    p_min_kw: float
    price_lo: float
    price_hi: float


def share_given_up(price: Floats, low: Floats, high: Floats) -> Floats:
    """How far each row has fallen at a price, from 0 to 1. It is right for any finite `low` and `high`."""
    with np.errstate(over="ignore"):
        span, is_above = np.where(high > low, high - low, 1.0), price > high
        if np.count_nonzero(is_vast := np.isinf(span)):
            scale = np.where(is_vast, 0.5, 1.0)
            price, low, span = price * scale, low * scale, np.where(is_vast, high / 2 - low / 2, span)
        share: Floats = np.maximum(np.minimum((price - low) / span, 1.0), is_above)
    return share


@dataclass(frozen=True, eq=False)
class Bids:
    """One interval's rows for some agents, in any order. `device` indexes `names`."""

    names: tuple[str, ...]
    agent: Index
    device: Index
    p_max_kw: Floats
    p_min_kw: Floats
    price_lo: Floats
    price_hi: Floats
    physical_kw: Floats | None = None
    """The least and the most that each row may hold, if those are not its `p_min_kw` and `p_max_kw`.

    They are wider where an envelope has clipped the row, and narrower for a generator in a lasting shortage
    or surplus. The narrower ones count only if this interval's record shows that it goes on. Neither the
    price nor a fresh setpoint depends on them.
    """

    @classmethod
    def from_rows(cls, rows: Iterable[Row]) -> Self:
        listed = list(rows)
        names = tuple(sorted({row.device for row in listed}))
        numbers = np.array([row[2:] for row in listed], np.float64).reshape(-1, 4).T.copy()
        agent = np.array([row.agent for row in listed], np.int32)
        return cls(names, agent, np.array([names.index(row.device) for row in listed], np.int32), *numbers)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        names, agent, device, *numbers = msgspec.msgpack.decode(data)
        return cls(
            tuple(names),
            np.frombuffer(agent, np.int32),
            np.frombuffer(device, np.int32),
            *(np.frombuffer(column, np.float64) for column in numbers[:4]),
            *(np.frombuffer(column, np.float64).reshape(-1, 2) for column in numbers[4:]),
        )

    @classmethod
    def missing(cls, agents: Index) -> Self:
        """An unsound row for each, where no rows at all would be a bid of zero."""
        return cls(("unknown",), agents, np.zeros_like(agents), *np.full((4, len(agents)), np.nan))

    def joined(self, other: "Bids") -> "Bids":
        names, device = shared_names(self.names, other.names, other.device)
        both = [self, replace(other, device=device)]
        if any(each.physical_kw is not None for each in both):
            both = [replace(each, physical_kw=each.physical_limits_kw) for each in both]
        columns = zip(both[0]._columns, both[1]._columns, strict=True)
        return Bids(names, *map(np.concatenate, columns))

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode([self.names, *(column.tobytes() for column in self._columns)])

    def checksum(self) -> int:
        return zlib.crc32(self.to_bytes())

    def select(self, rows: Flags) -> "Bids":
        return Bids(self.names, *[column[rows] for column in self._columns])

    def of(self, agents: Index) -> "Bids":
        """Returns these agents' rows, with no copy if they are all that it has."""
        rows = among(self.agent, agents)
        return self if np.count_nonzero(rows) == len(rows) else self.select(rows)

    @property
    def physical_limits_kw(self) -> Floats:
        if self.physical_kw is None:
            return np.column_stack([self.p_min_kw, self.p_max_kw])
        return self.physical_kw

    def refusing(self, agents: Index) -> "Bids":
        """These agents' bids are made unsound. Their power stays, since a hold keeps to it."""
        if not len(agents):
            return self
        return replace(self, price_lo=np.where(among(self.agent, agents), np.nan, self.price_lo))

    def switched_off(self, agents: Index) -> "Bids":
        """These agents' devices can have no power but zero."""
        on = ~np.isin(self.agent, agents)
        most_kw, least_kw = np.where(on, [self.p_max_kw, self.p_min_kw], 0.0)
        physical_kw = None if self.physical_kw is None else self.physical_kw * on[:, None]
        return replace(self, p_max_kw=most_kw, p_min_kw=least_kw, physical_kw=physical_kw)

    def unsound_agents(self, rating_of: Callable[[Index], Floats] | None = None) -> Index:
        """Agents with a row that is not finite or is reversed, or whose rows add up to too much.

        Too much is beyond the fixed-point range, or beyond the agent's rating in kW.
        """
        sound = np.isfinite(self.price_lo) & np.isfinite(self.price_hi) & (self.price_lo <= self.price_hi)
        sound &= self.p_min_kw <= self.p_max_kw
        if (physical_kw := self.physical_kw) is not None:
            sound &= np.isfinite(physical_kw).all(axis=1) & (physical_kw[:, 0] <= physical_kw[:, 1])
        size_kw = np.where(sound, np.maximum(np.abs(self.p_max_kw), np.abs(self.p_min_kw)), np.inf)
        agents, local_index = distinct(self.agent)
        unsound = np.bincount(local_index, size_kw, len(agents)) > MAX_AGENT_KW
        if rating_of is not None:
            drawn_kw = np.bincount(local_index, self.p_max_kw, len(agents))
            given_kw = -np.bincount(local_index, self.p_min_kw, len(agents))
            unsound |= np.maximum(drawn_kw, given_kw) > rating_of(agents) + ROUNDING_KW
        return agents[unsound]

    def agents_with_too_many_rows(self) -> Index:
        if len(self.agent) <= MAX_ROWS:
            return self.agent[:0]
        agents, rows = np.unique(self.agent, return_counts=True)
        return agents[rows > MAX_ROWS]

    def power_kw(self, price: float, limits: Limits = NO_LIMITS) -> Floats:
        """Each row's power at one price."""
        return self.p_max_kw - self._drop_kw(np.array([price]), limits).ravel()

    def net_kw(self, probes: Floats, limits: Limits) -> Floats:
        """Returns the net power of all the rows together, at each of the ascending `probes`.

        For many agents it skips the rows that are level over each few probes. For a few it works out every
        row, or the time that it takes would show at which prices they respond.
        """
        if len(distinct(self.agent)[0]) <= _FEW_AGENTS:
            return self._less_the_drops(self.p_max_kw, probes, limits)
        parts_kw = []
        for some in np.split(probes, range(_PROBES_AT_ONCE, len(probes), _PROBES_AT_ONCE)):
            below = self.price_hi < min(max(some[0], limits[0]), limits[1])
            above = self.price_lo > max(some[-1], limits[0])
            moving = self.select(~(below | above | (self.p_max_kw <= self.p_min_kw)))
            parts_kw.append(
                moving._less_the_drops(np.where(below, self.p_min_kw, self.p_max_kw), some, limits)
            )
        return np.concatenate(parts_kw)

    def _less_the_drops(self, level_kw: Floats, probes: Floats, limits: Limits) -> Floats:
        step = max(1, _CELLS_AT_ONCE // max(1, len(self.agent)))
        drops_kw = [
            np.einsum("pr->p", self._drop_kw(probes[first : first + step], limits))
            for first in range(0, len(probes), step)
        ]
        net_kw: Floats = np.add.reduce(level_kw) - np.concatenate(drops_kw)
        return net_kw

    def _drop_kw(self, prices: Floats, limits: Limits) -> Floats:
        """How far below `p_max_kw` each row is, as ascending prices by rows."""
        (floor, cap), low, high = limits, self.price_lo, self.price_hi
        share = share_given_up(np.minimum(np.maximum(prices, floor), cap)[:, None], low, high)
        if prices[-1] > cap:
            share[prices.searchsorted(cap, "right") :] += (low == cap) & (high == low)
        return share * (self.p_max_kw - self.p_min_kw)

    @property
    def _columns(self) -> tuple[np.ndarray, ...]:
        columns = self.agent, self.device, self.p_max_kw, self.p_min_kw, self.price_lo, self.price_hi
        return columns if self.physical_kw is None else (*columns, self.physical_kw)
