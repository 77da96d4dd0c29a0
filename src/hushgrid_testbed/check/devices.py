"""Lines an interval's bids and setpoints up by device.

A device is an agent and a name. Each has a seat, its place in every per-device array. Seats are sorted by
agent, and move up when a device first bids in a later interval.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags, Floats, Index, Ints
from hushgrid_testbed.check.central import Curves
from hushgrid_testbed.check.envelopes import clip, counted_rows
from hushgrid_testbed.check.evidence import Acts, Terms
from hushgrid_testbed.check.verdict import Findings

_NAME_BITS = 32


class Seating:
    """Every device that has bid so far."""

    def __init__(self) -> None:
        self._numbers: dict[str, int] = {}
        self._keys: Ints = np.empty(0, np.int64)
        self.agent: Ints = np.empty(0, np.int64)

    def admit(self, bids: Bids) -> tuple[Ints, Ints]:
        """Each row's seat, and the old seats before which newcomers went, as `np.insert` takes them."""
        keys = self._keys_of(bids.names, bids.agent, bids.device)
        seat, known = self._look_up(keys)
        if known.all():
            return seat, np.empty(0, np.int64)
        new = np.sort(keys[~known])
        new = new[np.append(True, new[1:] != new[:-1])]
        before = np.searchsorted(self._keys, new)
        self._keys = np.insert(self._keys, before, new)
        self.agent = self._keys >> _NAME_BITS
        return np.searchsorted(self._keys, keys), before

    def find(self, acts: Acts) -> tuple[Ints, Flags]:
        """Each row's seat, and whether it has one."""
        return self._look_up(self._keys_of(acts.names, acts.agent, acts.device))

    def describe(self, seat: int) -> str:
        agent, number = divmod(int(self._keys[seat]), 1 << _NAME_BITS)
        return f"{list(self._numbers)[number]!r} of agent {agent}"

    def _keys_of(self, names: Sequence[str], agent: Index, device: Index) -> Ints:
        numbers = np.array([self._numbers.setdefault(name, len(self._numbers)) for name in names], np.int64)
        return (agent.astype(np.int64) << _NAME_BITS) | numbers[device]

    def _look_up(self, keys: Ints) -> tuple[Ints, Flags]:
        if not len(self._keys):
            return np.zeros(len(keys), np.int64), np.zeros(len(keys), np.bool_)
        seat = np.minimum(np.searchsorted(self._keys, keys), len(self._keys) - 1)
        return seat, self._keys[seat] == keys


class Offers:
    """One interval's bids, within any envelopes. Results are by seat, and zero for one that did not bid."""

    def __init__(self, seating: Seating, bids: Bids, seat: Ints, terms: Terms | None = None) -> None:
        self._bids, self._terms = bids, terms
        self.curves = Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)
        if terms and terms.envelopes:
            self.curves = clip(bids, terms.envelopes, terms.price_floor, terms.price_cap)
        self.public = Curves(*np.empty((4, 0)))
        """The grid connection's rows."""
        self.imbalance_kw: Floats = np.zeros(len(seating.agent))
        """For a participant's device: the record's shortage, or below zero its surplus."""
        self.row_agent = bids.agent
        self.row_seat = seat
        self.agent = seating.agent
        self.made: Flags = np.bincount(seat, minlength=len(self.agent)) > 0

    def by_device(self, row_kw: Floats) -> Floats:
        return np.asarray(np.bincount(self.row_seat, row_kw, len(self.agent)), np.float64)

    def curves_of(self, agents: Flags) -> Curves:
        """With the grid connection's."""
        own = self.curves.select(agents[self.row_agent])
        return Curves(*map(np.concatenate, zip(own, self.public, strict=True)))

    @cached_property
    def _ends_kw(self) -> tuple[Floats, Floats]:
        return self.by_device(self._bids.p_min_kw), self.by_device(self._bids.p_max_kw)

    @cached_property
    def limits_kw(self) -> tuple[Floats, Floats]:
        """For holding, before any envelope: the ends of the bid.

        Only a generator may state a narrower one, and only to help end the record's shortage or surplus.
        """
        ends_kw = self._ends_kw
        if self._bids.physical_kw is None or self._terms is None:
            return ends_kw
        least_kw, most_kw = (np.clip(self.by_device(kw), *ends_kw) for kw in self._bids.physical_kw.T)
        counts = self._terms.generator[self.agent] & (least_kw <= most_kw)
        in_surplus, in_shortage = counts & (self.imbalance_kw < 0), counts & (self.imbalance_kw > 0)
        return np.where(in_surplus, least_kw, ends_kw[0]), np.where(in_shortage, most_kw, ends_kw[1])

    def against_envelope(self, power_kw: Floats, side: int) -> tuple[Floats, Flags, Flags]:
        """Each device's power at its home's own price, and whether that home is at its limit, or beyond it.

        `side` is 1 for import and -1 for export. A device that an envelope does not count is neither.
        """
        own_kw = self.by_device(self.curves.p_max_kw if side > 0 else self.curves.p_min_kw)
        counted = self.by_device(counted_rows(self._bids).astype(np.float64)) > 0
        beyond_kw = np.bincount(self.agent, side * (power_kw - own_kw) * counted)[self.agent]
        rounding_kw = np.bincount(self.agent, self.rounding_kw)[self.agent]
        return own_kw, counted & (np.abs(beyond_kw) <= rounding_kw), counted & (beyond_kw > rounding_kw)

    @cached_property
    def rounding_kw(self) -> Floats:
        """What arithmetic may cost one setpoint: a milliwatt, and a billionth of the device's size."""
        size_kw: Floats = np.abs(self._ends_kw[0]) + np.abs(self._ends_kw[1])
        return 1e-6 + 1e-9 * size_kw


@dataclass(frozen=True, eq=False)
class Conduct:
    """What the devices did in one interval, by seat."""

    has_row: Flags
    fresh: Flags
    setpoint_kw: Floats
    """Zero without a row."""
    acted_at: Floats
    own_price: Floats


@dataclass(frozen=True)
class Blame:
    """Turns a flag for each device or agent into one finding, with a count and an example."""

    interval: int
    seating: Seating
    found: Findings

    def devices(self, promise: int, guilty: Flags, what: str, **figures: Floats) -> None:
        if guilty.any():
            seat = int(guilty.argmax())
            shown = "".join(f", {name} {values[seat]:.10g}" for name, values in figures.items())
            example = f"{int(guilty.sum())} in all; first {self.seating.describe(seat)}{shown}"
            self.say(promise, f"{what} ({example})")

    def agents(self, promise: int, guilty: Flags, what: str) -> None:
        if guilty.any():
            self.say(promise, f"{what} ({guilty.sum()} in all; first agent {guilty.argmax()})")

    def say(self, promise: int, what: str) -> None:
        self.found.add(promise, self.interval, what)


def seat_acts(acts: Acts, offers: Offers, record_hash: str, blame: Blame) -> Conduct:
    """Finds fault with rows that have no bid, a twin, no number or another record's hash."""
    seat, known = blame.seating.find(acts)
    known[known] = offers.made[seat[known]]
    if not known.all():
        row = int(known.argmin())
        device = f"{acts.names[acts.device[row]]!r} of agent {acts.agent[row]}"
        blame.say(2, f"a device that made no bid has a setpoint ({(~known).sum()} in all; first {device})")
    rows, seats = np.flatnonzero(known), len(offers.agent)
    seat = seat[rows]
    count = np.bincount(seat, minlength=seats)
    blame.devices(3, count > 1, "a device has more than one row")

    foreign, fresh = np.zeros(seats, np.bool_), np.zeros(seats, np.bool_)
    foreign[seat[np.array([h != record_hash for h in acts.hashes], np.bool_)[acts.hash[rows]]]] = True
    blame.devices(3, foreign, "a device followed a record that is not the committed one")

    setpoint_kw, acted_at = np.zeros(seats), np.full(seats, np.nan)
    setpoint_kw[seat], acted_at[seat] = acts.setpoint_kw[rows], acts.acted_at[rows]
    fresh[seat] = ~acts.stale[rows]
    senseless = ~np.isfinite(setpoint_kw)
    blame.devices(2, senseless, "a setpoint is not a finite number")
    setpoint_kw[senseless] = 0.0
    own_price = np.full(seats, np.nan)
    own_price[seat] = acts.own_price[rows]
    return Conduct(count > 0, fresh, setpoint_kw, acted_at, own_price)
