"""What the judge is given, besides the bids and the records. Plain data."""

import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
import numpy as np

from hushgrid.market.controls import Order
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Flags, Floats, Index
from hushgrid_testbed.check.envelopes import Envelopes
from hushgrid_testbed.scenario.grid import Grid

Number = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]


@dataclass(frozen=True, eq=False)
class Lies:
    """What is needed to judge the faults of the kind `liar`."""

    lie_kw: float
    rating_kw: Callable[[], Floats]
    """By agent number. It is asked only if someone lied."""
    named: Mapping[int, Collection[int]]
    """By interval, the agents that the servers named for a false power."""
    member: Index | None = None
    """By agent number, which agents prove one bid together. With None, each proves its own."""

    def with_their_members(self, agents: Sequence[int]) -> list[int]:
        """Returns these agents and all that share a proof with one, since they are left out together."""
        if self.member is None:
            return [*agents]
        together: list[int] = np.flatnonzero(np.isin(self.member, self.member[[*agents]])).tolist()
        return together


class Given(msgspec.Struct, frozen=True):
    """A line of `orders.jsonl`: an order, as whoever gave it saw it."""

    order: Order
    first: Number
    last: Number
    """It must start at the gate of an interval from `first` through this one."""


LOW_SHARE_INTERVALS = {200_000: 72, 400_000: 144}
"""In 30 days, from so many homes."""
_LOW_SHARE, _INTERVALS_IN_30_DAYS = 0.45, 8640


@dataclass(frozen=True, eq=False)
class Terms:
    """What the run was meant to do."""

    generator: Flags
    """By agent number. The others are homes."""
    intervals: int
    price_floor: float
    price_cap: float
    min_homes: int = 1
    deadline_s: float | None = None
    """If known, no fresh record may be committed later than this after its gate."""
    expire_after: int = 12
    """Stale intervals in a row for which a device holds its setpoint."""
    clocks_jumped: bool = False
    """Times from different nodes, or from one, can't be compared. A `clock_jump` fault says the same."""
    period_s: float | None = None
    min_share: float = 0.0
    has_counted_each_kind: bool = False
    """The board has. Only then may a large fleet's share fall by itself."""
    lacks_cover: Callable[[Flags], bool] = lambda _: False
    """If the graph is known: whether, with only these agents, too many homes have too few neighbours."""
    envelopes: Envelopes | None = None
    grid: Grid | None = None
    enrolled: Callable[[int], Flags] | None = None
    """By interval, if not all agents were enrolled all through the run."""
    lies: Lies | None = None
    orders: Sequence[Given] | None = None
    """All that were given, oldest first. None if anyone may have used the controls unseen."""
    premium: float | None = None
    """That of the board's programme of events."""

    def enrolled_in(self, interval: int) -> Flags:
        return self.enrolled(interval).copy() if self.enrolled else np.ones_like(self.generator)

    def fewest_homes(self, counted: Flags, may_fall: bool = False) -> float:
        """Returns how many must take part, if `min_share` is of the homes among these agents."""
        share = min(self.min_share, _LOW_SHARE) if may_fall else self.min_share
        return max(self.min_homes, round(share * int((counted & ~self.generator).sum()), 6))

    def may_fall(self, interval: int, fell_in: Iterable[int]) -> bool:
        """Returns whether the low share is left for that interval, if those have had it."""
        homes = int((self.enrolled_in(interval) & ~self.generator).sum()) * self.has_counted_each_kind
        most = max((most for fewest, most in LOW_SHARE_INTERVALS.items() if homes >= fewest), default=0)
        return sum(interval - _INTERVALS_IN_30_DAYS < each < interval for each in fell_in) < most

    @property
    def fresh_for_s(self) -> float:
        """After its gate: until a record's deadline and period are both over."""
        return math.inf if self.deadline_s is None else max(self.deadline_s, self.period_s or 0.0)


class Fault(msgspec.Struct, frozen=True):
    """A line of `faults.jsonl`. Any kind excuses its `agents` from taking part, from `interval` to `until`.

    One with no agents befell the market as a whole: a coordinator, say. Only that excuses a stale interval.
    `slow_host` lasts the whole run unless it has an `until`. `disk_wipe`, `disk_rollback` and `disk_damage`
    also excuse rows that are missing up to then. `clock_jump` turns the comparison of times off.
    `auditor_kill` and `auditor_wipe` excuse openings that are missing up to then.
    """

    interval: Number
    kind: str
    agents: list[Number] = []
    until: Number | None = None
    """The last interval that it touched, if that is a later one."""
    over_at: float | None = None
    """Unix seconds at which the fault itself ended, if that is known. Its excuse may last longer."""
    out_of_reach_s: float | None = None
    """Given if it befell a server, and its `agents` are healthy: the longest that they need to get round it.

    Whatever the deadline, the answer must be the one that they would have given.
    """

    @property
    def last(self) -> int:
        return max(self.interval, self.until or 0)


class Named(msgspec.Struct, frozen=True):
    """A line of `named.jsonl`."""

    interval: Number
    agents: list[Number]


class Opening(msgspec.Struct, frozen=True, rename={"pass_number": "pass"}):
    """A line of `openings.jsonl`."""

    interval: Number
    pass_number: Number
    price: float | None
    homes: Number
    exact: bool = True
    countersigned: bool = True
    """Whether the interval's log goes on to a record."""
    look: bool = False


@dataclass(frozen=True, eq=False)
class Acts:
    """One interval's rows from all the devices' journals. `device` indexes `names`, and `hash` `hashes`."""

    names: Sequence[str]
    hashes: Sequence[str | None]
    agent: Index
    device: Index
    hash: Index
    setpoint_kw: Floats
    stale: Flags
    acted_at: Floats
    """NaN where the device came back too late to act."""
    own_price: Floats
    """NaN where its agent could not work one out."""

    @classmethod
    def from_journals(cls, entries: Sequence[Setpoints], prices: Sequence[OwnPrices] = ()) -> Self:
        """From what each host's journal holds for one interval. No entries make no rows."""
        starts = np.cumsum([0, *(len(entry.names) for entry in entries)], dtype=np.int32)
        numbers, floats = np.empty(0, np.int32), np.empty(0, np.float64)
        agent = np.concatenate([numbers, *(entry.agent for entry in entries)])
        return cls(
            [name for entry in entries for name in entry.names],
            [entry.hash for entry in entries],
            agent,
            np.concatenate([numbers, *(entry.device + starts[i] for i, entry in enumerate(entries))]),
            np.repeat(np.arange(len(entries), dtype=np.int32), [len(entry.agent) for entry in entries]),
            np.concatenate([floats, *(entry.setpoint_kw for entry in entries)]),
            np.concatenate([numbers, *(entry.stale_for for entry in entries)]) > 0,
            np.concatenate([floats, *(entry.acted_at for entry in entries)]),
            np.fmax.reduce([np.full(len(agent), np.nan), *(each.of(agent) for each in prices)]),
        )
