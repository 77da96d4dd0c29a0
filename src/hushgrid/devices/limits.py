"""How a home's devices share what its main fuse and its envelope allow. No I/O.

Limits go by the instant, and never by an average. A car can't run below its least current, so any power at
all takes that much room. Limits win against duties: a car may be late, and a room may cool.

Each rule is written for power that is drawn. For power that is given, it is applied to `Claim.mirrored`.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from hushgrid.devices.models.model import Segment, fixed, limits_kw, to_bids
from hushgrid.market.bids import NO_LIMITS, Bids
from hushgrid.market.rewriting import clipped

SAME_KW = 0.001
METER_NOISE_KW = 0.1
OBEYS_WITHIN_S = 10.0
SIGNS = 1, -1
"""The sign of a power in each direction of a `Room`."""


class Room(NamedTuple):
    """The most that the devices other than meters may draw together, and the most that they may give."""

    import_kw: float = math.inf
    export_kw: float = math.inf

    @classmethod
    def beside(cls, rest_kw: float, limit_kw: float) -> "Room":
        """Returns the room under a limit on the whole house, either way, while the rest of it draws that."""
        return cls(limit_kw - rest_kw, limit_kw + rest_kw)


class Rank(IntEnum):
    """The order in which devices give way."""

    SOLAR = 0
    BATTERY = 1
    CAR_ON_CHARGE_NOW = 2
    CAR = 3
    OTHER = 4
    PHYSICAL = 5
    """Its bid says what it can do, and not what it should: a generator, or a device that is not steered."""


class Claim(NamedTuple):
    """One device's need of room."""

    least_kw: float
    most_kw: float
    """The ends of its bid. If it must draw some power, that is its *duty*."""
    rank: Rank
    least_on_kw: float = 0.0
    """It draws at least this whenever it draws at all."""
    due_in_h: float = 0.0

    @property
    def precedence(self) -> tuple[Rank, float]:
        """Of equal ranks, the one that is due later gives way first."""
        return self.rank, -self.due_in_h

    def peak_kw(self, power_kw: float) -> float:
        """The most that it draws at any instant, at that mean power."""
        return max(power_kw, self.least_on_kw) if power_kw > SAME_KW else power_kw

    def within(self, power_kw: float, room_kw: float) -> float:
        """That power, cut so that its peak fits the room."""
        if self.peak_kw(power_kw) <= room_kw + SAME_KW:
            return power_kw
        return 0.0 if 0 < room_kw < self.least_on_kw else room_kw

    @property
    def mirrored(self) -> "Claim":
        return Claim(-self.most_kw, -self.least_kw, self.rank)


class Share(NamedTuple):
    """How a device's power counts against a limit. Against one on the home's sum, it counts whole."""

    part: float = 1.0
    makes_room: bool = True
    """What it gives is room for the others. Not so if it may be on another phase than the full one."""

    def of(self, power_kw: float) -> float:
        return self.part * (power_kw if self.makes_room else max(0.0, power_kw))

    def of_claim(self, claim: Claim) -> Claim:
        least_kw, most_kw, least_on_kw = map(self.of, (claim.least_kw, claim.most_kw, claim.least_on_kw))
        return claim._replace(least_kw=least_kw, most_kw=most_kw, least_on_kw=least_on_kw)


def granted_duties_kw(claims: Sequence[Claim], room_kw: float) -> dict[int, float]:
    """What is left of each duty that does not fit, by its place. Of equals, the first comes first."""
    duties = [k for k, claim in enumerate(claims) if claim.least_kw > 0 and claim.rank != Rank.PHYSICAL]
    room_kw -= sum(claim.least_kw for k, claim in enumerate(claims) if k not in duties)
    granted = {}
    for k in sorted(duties, key=lambda k: claims[k].precedence, reverse=True):
        claim = claims[k]
        power_kw = claim.within(claim.least_kw, max(0.0, room_kw))
        room_kw -= claim.peak_kw(power_kw)
        if power_kw != claim.least_kw:
            granted[k] = power_kw
    return granted


def cut_kw(claims: Sequence[Claim], powers_kw: Sequence[float], room_kw: float) -> list[float]:
    """The powers, cut until their peaks fit the room, as far as they can be.

    Devices first give up what they could do without, and then their duties. Last, batteries supply the rest.
    """
    powers_kw = list(powers_kw)
    order = sorted(range(len(claims)), key=lambda k: (claims[k].precedence, -k))
    steps = [(k, max(0.0, claims[k].least_kw)) for k in order]
    steps += [(k, 0.0) for k in order if claims[k].rank != Rank.PHYSICAL]
    steps += [(k, claims[k].least_kw) for k in order if claims[k].rank == Rank.BATTERY]
    for k, floor_kw in steps:
        own_room_kw = room_kw - peak_kw(claims, powers_kw) + claims[k].peak_kw(powers_kw[k])
        powers_kw[k] = min(powers_kw[k], max(floor_kw, claims[k].within(powers_kw[k], own_room_kw)))
    return powers_kw


def within_room_kw(
    claims: Sequence[Claim], shares: Sequence[Share], powers_kw: Sequence[float], room: Room
) -> list[float]:
    """Cut in both directions."""
    for room_kw in room:
        loads_kw = list(map(Share.of, shares, powers_kw))
        cuts_kw = cut_kw(list(map(Share.of_claim, shares, claims)), loads_kw, room_kw)
        powers_kw = [
            0.0 - (power_kw if cut == load_kw else cut / share.part)
            for share, power_kw, load_kw, cut in zip(shares, powers_kw, loads_kw, cuts_kw, strict=True)
        ]
        claims = [claim.mirrored for claim in claims]
    return list(powers_kw)


def peak_kw(claims: Sequence[Claim], powers_kw: Sequence[float]) -> float:
    return sum(map(Claim.peak_kw, claims, powers_kw))


def rows_within(bids: Bids, shares: Sequence[Share], room: Room) -> Bids:
    """One home's rows, cut so that at any price they fit the room. `shares` are by device."""
    part, makes_room = np.array(shares, np.float64)[bids.device].T
    unlimited = np.full(len(part), np.inf)
    for counts, limits_by_row in (
        (bids.p_max_kw > 0, (np.full(len(part), room.import_kw), unlimited)),
        (bids.p_min_kw < 0, (unlimited, np.full(len(part), room.export_kw))),
    ):
        counts |= makes_room > 0
        loads = replace(bids, p_max_kw=bids.p_max_kw * part * counts, p_min_kw=bids.p_min_kw * part * counts)
        cut = clipped(replace(loads, physical_kw=None), *limits_by_row, NO_LIMITS)
        bids = replace(
            bids,
            p_max_kw=np.where(counts, cut.p_max_kw / part, bids.p_max_kw),
            p_min_kw=np.where(counts, cut.p_min_kw / part, bids.p_min_kw),
            price_lo=np.where(counts, cut.price_lo, bids.price_lo),
            price_hi=np.where(counts, cut.price_hi, bids.price_hi),
            physical_kw=bids.physical_kw if cut.physical_kw is None else bids.physical_limits_kw,
        )
    return bids


def capped(bid: list[Segment], least_kw: float, most_kw: float) -> list[Segment]:
    """The same curve between those powers, and level beyond them."""
    low_kw, high_kw = map(float, limits_kw(bid))
    if least_kw <= low_kw and high_kw <= most_kw:
        return bid
    if low_kw >= most_kw or high_kw <= least_kw:
        return [fixed(most_kw if low_kw >= most_kw else least_kw)]
    rows = to_bids([("device", np.zeros(1, np.int32), bid)])
    rows = clipped(rows, np.full(len(bid), most_kw), np.full(len(bid), -least_kw), NO_LIMITS)
    columns = np.column_stack([rows.p_max_kw, rows.p_min_kw, rows.price_lo, rows.price_hi])
    return [Segment(*row) for row in columns.tolist()]
