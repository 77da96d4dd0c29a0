"""The grid connection: one more bid, and a public one.

It has a fixed *residual*, which is the load that nobody schedules. It sells up to the target at the wholesale
price, up to the limit at a premium, and without limit at the cap. It buys up to the export limit a little
under the wholesale price, and without limit at the floor. So some price always balances the market.
A ramp limit and a nomination add further steps: see `shaping`.

It takes no part in the consensus. Whoever holds a total of the fleet adds this bid to it.
"""

import dataclasses
import math
from functools import lru_cache
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np

from hushgrid.market.bracket import Bracket, bracket_between
from hushgrid.market.price_grid import price_grid
from hushgrid.market.shaping import Shape
from hushgrid.market.units import MAX_AGENT_KW, MAX_PRICE, Floats, Limits

UNLIMITED_KW = 1e9
"""Far beyond any fleet, yet a float still holds a total with it to a tenth of a milliwatt."""
RESIDUAL_STEP_KW = 100.0
"""It hides the homes that were left out. journal/design/coarse-residual.md measures smaller steps."""
_DIGITS = 6
_SLACK_KW = 10**-_DIGITS
_WATT_KW = 0.001

Row = tuple[int, str, float, float, float, float]
"""With the fields of `bids.Row`. A coordinator may not import that module."""


class Terms(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the operator has agreed with the grid."""

    target_kw: float = 0.0
    limit_kw: float = 0.0
    export_limit_kw: float = 0.0
    peak_price: float = 0.0
    """What import above the target costs, on top of the wholesale price."""
    export_spread: float = 0.0
    """What export earns less than the wholesale price."""
    meter_range_kw: float = MAX_AGENT_KW
    """A reading beyond this, either way, is absurd."""
    # Gains: an island's shortage gets a fresh record that says how much to shed (not measured). Off because
    # that schedule balances only if somebody sheds the load. Turn it on if there is no grid and the operator
    # can do so. Its journal entry is the connection's, journal/design/grid.md; docs/grid.md describes it.
    island: bool = False
    """There is no grid. Only the band at the cap is bid, and what it supplies is the load to shed."""

    def __post_init__(self) -> None:
        for name in ("target_kw", "limit_kw", "export_limit_kw", "meter_range_kw"):
            self._take(name, MAX_AGENT_KW)
        for name in ("peak_price", "export_spread"):
            self._take(name, MAX_PRICE)
        if self.target_kw > self.limit_kw:
            raise ValueError(
                f"`target_kw`, {self.target_kw:,.12g}, can't be above `limit_kw`, {self.limit_kw:,.12g}"
            )
        if self.island and (self.limit_kw or self.export_limit_kw):
            raise ValueError("an island can't import or export, so its limits must be 0")

    def _take(self, name: str, most: float) -> None:
        """As a float, since a record's hash tells 1 from 1.0."""
        value = float(getattr(self, name))
        if not 0 <= value <= most:
            raise ValueError(f"`{name}` must be from 0 to {most:,.12g}, not {value:,.12g}")
        msgspec.structs.force_setattr(self, name, value)

    def over_limit_kw(self, import_kw: float) -> float:
        """The import above the limit or, negative, the export beyond its limit."""
        allowed_kw = min(max(import_kw, -self.export_limit_kw), self.limit_kw)
        return round(import_kw - allowed_kw, _DIGITS) + 0.0

    def is_plausible(self, reading_kw: float | None) -> bool:
        return reading_kw is not None and abs(reading_kw) <= self.meter_range_kw


class LastSchedule(msgspec.Struct, frozen=True):
    """What a fresh record gave the fleet. Devices hold it through the stale intervals that follow."""

    price: float
    net_kw: float
    homes: int
    homes_kw: float
    earlier_homes: tuple[int, ...] = ()
    """How many the two fresh records before it had, the newer first."""


class Ceiling(msgspec.Struct, frozen=True):
    """An event's cap or guard, where that is above the target. Import beyond it costs the premium."""

    import_kw: float
    premium: float


class Doubt(msgspec.Struct, frozen=True):
    """The residual may be so much more or less. It bids the one below the last price, and the other above."""

    price: float
    more_kw: float
    less_kw: float


class GridBid(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One interval's. Its power is the residual less the import, so positive for consumption."""

    terms: Terms
    wholesale_price: float = 0.0
    residual_kw: float = 0.0
    meter_stale: bool = False
    """The meter was silent, or its reading absurd, so the residual is an older one."""
    shape: Shape | None = None
    ceiling: Ceiling | None = None
    """No record has it: see `for_the_record`."""
    last: LastSchedule | None = None
    doubt: Doubt | None = None
    """Nor has any these two: see `turnover`."""

    def rows(self, limits: Limits, agent: int = 0, unlimited_kw: float = UNLIMITED_KW) -> list[Row]:
        """Its devices are `residual` and `grid`. The power of `grid` is the import, negated."""
        terms, (floor, cap) = self.terms, limits
        ceiling = self.ceiling or Ceiling(terms.limit_kw, 0.0)
        steps = [
            (0.0 if terms.island else unlimited_kw, 0.0, floor),
            *self._steps(-terms.export_limit_kw, 0.0, self.wholesale_price - terms.export_spread),
            *self._steps(0.0, terms.target_kw, self.wholesale_price),
            *self._steps(terms.target_kw, ceiling.import_kw, self.wholesale_price + terms.peak_price),
            *self._steps(ceiling.import_kw, terms.limit_kw, self.wholesale_price + ceiling.premium)
            * bool(self.ceiling),
            (0.0, -unlimited_kw, cap),
        ]
        rows = [(agent, "residual", self.residual_kw, self.residual_kw, 0.0, 0.0)]
        for most_kw, least_kw, price in steps:
            clipped = min(max(price, floor), cap)
            rows.append((agent, "grid", most_kw, least_kw, clipped, clipped))
        return self._in_doubt(rows, self.doubt, limits) if self.doubt else rows

    def _in_doubt(self, rows: list[Row], doubt: Doubt, limits: Limits) -> list[Row]:
        """Adds the doubt's step. It takes the import past no target or limit whose price is unpaid."""
        terms, (floor, cap), agent = self.terms, limits, rows[0][0]
        premiums = [(terms.target_kw, terms.peak_price), (terms.limit_kw, math.inf)]
        premiums += [(self.ceiling.import_kw, self.ceiling.premium)] if self.ceiling else []
        edges = [(kw, min(max(self.wholesale_price + premium, floor), cap)) for kw, premium in premiums]
        rows = [*rows, (agent, "residual", doubt.more_kw, -doubt.less_kw, doubt.price, doubt.price)]
        prices, powers_kw = sorted({*(row[4] for row in rows), *(due for _, due in edges)}), []
        for price in *prices, math.inf:
            unpaid_kw = [kw for kw, due in edges if price <= due]
            least_kw = -terms.export_limit_kw if price > floor else -math.inf
            import_kw = max(self.residual_kw - _power_kw(rows, price), least_kw)
            powers_kw.append(self.residual_kw - min(import_kw, *unpaid_kw, math.inf))
        steps = zip(prices, powers_kw, powers_kw[1:], strict=False)
        base_kw = next(kw for price, kw in zip((*prices, math.inf), powers_kw, strict=True) if price > floor)
        return [
            (agent, "residual", base_kw, base_kw, floor, floor),
            *(
                (
                    agent,
                    "grid",
                    *((0.0, above - below) if price > floor else (below - above, 0.0)),
                    price,
                    price,
                )
                for price, below, above in steps
            ),
        ]

    def _steps(self, from_kw: float, to_kw: float, price: float) -> list[tuple[float, float, float]]:
        """Cuts one stretch of import at the bands' edges. No band keeps the import above the target."""
        rises, residual_kw = [], self.residual_kw
        for band in self.shape.bands if self.shape else ():
            rises.append((min(band.low_kw + residual_kw, self.terms.target_kw), -band.down_price, 0.0))
            rises.append((band.high_kw + residual_kw, 0.0, band.up_price))
        edges_kw = [from_kw, *sorted({kw for kw, _, _ in rises if from_kw < kw < to_kw}), to_kw]
        steps = []
        for low_kw, high_kw in pairwise(edges_kw):
            own_price = price + math.fsum(below if low_kw < kw else above for kw, below, above in rises)
            width_kw = high_kw - low_kw
            steps.append((width_kw, 0.0, own_price) if from_kw < 0 else (0.0, -width_kw, own_price))
        return steps

    def power_kw(self, price: float, limits: Limits) -> float:
        """At a step's own price, its upper end. Only a price beyond the cap is past the step at the cap."""
        return _power_kw(self.rows(limits), price)

    def import_kw(self, price_lo: float, price_hi: float, fill: float, limits: Limits) -> float:
        """By a record's bracket and fill, as a device finds its setpoint. Negative for export."""
        low_kw = self.residual_kw - self.power_kw(price_lo, limits)
        high_kw = self.residual_kw - self.power_kw(price_hi, limits)
        return round(low_kw + fill * (high_kw - low_kw), _DIGITS) + 0.0

    def gives(
        self, import_kw: float | None, over_limit_kw: float | None, at: Bracket, limits: Limits
    ) -> bool:
        due_kw = self.import_kw(at.price_lo, at.price_hi, at.fill, limits)
        return (import_kw, over_limit_kw) == (due_kw, self.terms.over_limit_kw(due_kw))

    def figures(self, at: Bracket | None, limits: Limits, last_import_kw: float | None) -> dict[str, Any]:
        """A record's fields. With no bracket it is stale, and repeats the last import."""
        import_kw = self.import_kw(at.price_lo, at.price_hi, at.fill, limits) if at else last_import_kw or 0.0
        return {
            "grid_terms": self.terms,
            "wholesale_price": self.wholesale_price,
            "residual_kw": self.residual_kw,
            "meter_stale": self.meter_stale,
            "shape": self.shape,
            "import_kw": import_kw,
            "over_limit_kw": self.terms.over_limit_kw(import_kw),
        }


def _power_kw(rows: list[Row], price: float) -> float:
    return math.fsum(least if price > step else most for _, _, most, least, step, _ in rows)


def coarse_kw(exact_kw: float) -> float:
    return RESIDUAL_STEP_KW * round(exact_kw / RESIDUAL_STEP_KW)


def ends_kw(bid: GridBid | None, bracket: Bracket, limits: Limits) -> tuple[float, float]:
    """Its power at the bracket's two prices. Zero if there is no bid."""
    if bid is None:
        return 0.0, 0.0
    return bid.power_kw(bracket.price_lo, limits), bid.power_kw(bracket.price_hi, limits)


def with_grid(bracket: Bracket, bid: GridBid | None, limits: Limits) -> Bracket:
    """The fleet's bracket, with the whole market's totals."""
    low_kw, high_kw = ends_kw(bid, bracket, limits)
    return dataclasses.replace(
        bracket, total_lo_kw=bracket.total_lo_kw + low_kw, total_hi_kw=bracket.total_hi_kw + high_kw
    )


def for_the_record(bid: GridBid, bracket: Bracket, limits: Limits) -> tuple[GridBid, Bracket]:
    """Returns a bid with no ceiling that clears at the same two prices, and the bracket that then follows.

    A record's terms have one target. It is the ceiling once the import has reached that, and else their own.
    If devices tie with the peak price, and the grid would pass the ceiling, that is their limit instead.
    """
    if bid.ceiling is None:
        return bid, bracket
    plain = msgspec.structs.replace(bid, ceiling=None)
    if bid.residual_kw - bid.power_kw(bracket.price_lo, limits) >= bid.ceiling.import_kw - _SLACK_KW:
        terms = msgspec.structs.replace(
            bid.terms, target_kw=bid.ceiling.import_kw, peak_price=bid.ceiling.premium
        )
        plain = msgspec.structs.replace(plain, terms=terms)
    if ends_kw(plain, bracket, limits) == ends_kw(bid, bracket, limits):
        return plain, bracket
    moved = refilled(bracket, plain, limits)
    ends = bracket.price_lo, bracket.price_hi
    most_kw = max(bid.ceiling.import_kw, bid.import_kw(*ends, bracket.fill, limits))
    if plain.import_kw(*ends, moved.fill, limits) <= most_kw + _WATT_KW:
        return plain, moved
    terms = msgspec.structs.replace(bid.terms, limit_kw=bid.ceiling.import_kw)
    plain = msgspec.structs.replace(plain, terms=terms)
    return plain, refilled(bracket, plain, limits)


def refilled(bracket: Bracket, bid: GridBid, limits: Limits) -> Bracket:
    """Returns the fleet's bracket with the price and the fill at which it clears with another bid."""
    market = with_grid(bracket, bid, limits)
    due = bracket_between(market.price_lo, market.price_hi, market.total_lo_kw, market.total_hi_kw, limits)
    return dataclasses.replace(bracket, price=due.price, fill=due.fill) if due else bracket


def with_a_coarse_residual(
    bid: GridBid, bracket: Bracket, bound_kw: float, limits: Limits
) -> tuple[GridBid, Bracket]:
    """Returns the bid with its residual rounded, and the fleet's bracket with the fill that then follows.

    The exact residual shows what the homes that were left out draw. It is rounded only where the grid takes
    up the difference, at the same two prices and within its limits. Otherwise both are returned as they are.
    """
    coarse = msgspec.structs.replace(bid, residual_kw=coarse_kw(bid.residual_kw))
    market = with_grid(bracket, coarse, limits)
    if min(market.total_lo_kw, -market.total_hi_kw) <= bound_kw:
        return bid, bracket
    moved = refilled(bracket, coarse, limits)
    least_kw, most_kw = (bid.residual_kw - end_kw for end_kw in ends_kw(bid, bracket, limits))
    is_taken_up = least_kw - _SLACK_KW <= moved.net_kw + bid.residual_kw <= most_kw + _SLACK_KW
    is_within_limits = not any(map(bid.terms.over_limit_kw, (least_kw, most_kw)))
    return (coarse, moved) if is_taken_up and is_within_limits else (bid, bracket)


def next_bid(
    terms: Terms,
    wholesale_price: float,
    last_residual_kw: float,
    metered_kw: float | None,
    scheduled_kw: float | None,
) -> GridBid:
    """From the last interval's metered import, and what its record scheduled for homes and generators.

    `metered_kw` is None if the meter was silent, and `scheduled_kw` if that record was stale.
    """
    if terms.island:
        return GridBid(terms)
    is_read = terms.is_plausible(metered_kw)
    residual_kw = last_residual_kw
    if is_read and metered_kw is not None and scheduled_kw is not None:
        residual_kw = metered_kw - scheduled_kw
    return GridBid(terms, float(wholesale_price), float(residual_kw), not is_read)


@lru_cache(maxsize=4)
def curve_kw(bid: GridBid | None, limits: Limits) -> Floats:
    """Its power at each price of the public grid. Zero if there is no bid."""
    curve = np.zeros(len(price_grid(limits)))
    if bid:
        rows = bid.rows(limits)
        steps = np.array([row[4] for row in rows])
        _, first, between = np.unique(
            np.searchsorted(np.sort(steps), price_grid(limits)), return_index=True, return_inverse=True
        )
        curve = np.array([_power_kw(rows, price) for price in price_grid(limits)[first]])[between]
    curve.flags.writeable = False
    return curve
