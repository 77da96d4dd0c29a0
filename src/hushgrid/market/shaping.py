"""What keeps the import smooth, and on the operator's schedule. No I/O.

The ramp limit and a nomination are each a *band*: import above it costs more, and import below it costs less.
Both only change the connection's public bid, so nothing more is opened.

Bands are given as the fleet's net power, which is the import less the residual. So they tell nothing of a
residual that its record rounds. journal/design/ramp-and-schedule.md measures each rule.
"""

import math
from typing import Annotated, NamedTuple, TypedDict

import msgspec

from hushgrid.market.units import MAX_AGENT_KW, MAX_PRICE

USUAL_RAMP_SHARE = 0.07
"""Of the connection's larger limit."""
USUAL_RAMP_PRICE = 200.0
USUAL_DEVIATION_PRICE = 100.0
"""It is under the ramp's, so that a step of the schedule does not break the ramp limit."""
USUAL_PLAN_PRICE = 10.0
"""For a plan that is nominated. It halves the miss, and costs little. See journal/design/the-plan.md."""

_Kw = Annotated[float, msgspec.Meta(ge=-1e15, le=1e15)]
_Size = Annotated[float, msgspec.Meta(ge=0, le=MAX_AGENT_KW)]
_Premium = Annotated[float, msgspec.Meta(ge=0, le=MAX_PRICE)]


class Ramp(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    ramp_kw: _Size = 0.0
    """How far the import may move from one interval to the next at no cost. Zero stands for no limit."""
    ramp_price: _Premium = USUAL_RAMP_PRICE
    """What a further rise costs on top, and what a further fall takes off the price."""

    def __post_init__(self) -> None:
        for name, most in ("ramp_kw", MAX_AGENT_KW), ("ramp_price", MAX_PRICE):
            if not 0 <= (value := float(getattr(self, name))) <= most:
                raise ValueError(f"`{name}` must be from 0 to {most:,.12g}, not {value:,.12g}")
            msgspec.structs.force_setattr(self, name, value)  # a record's hash tells 1 from 1.0


NO_RAMP = Ramp()


class RampKeys(TypedDict, total=False):
    """Some of a `Ramp`, by name."""

    ramp_kw: _Size
    ramp_price: _Premium


class Nomination(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The mean import that the operator has promised, from one interval up to but not including another."""

    first: int
    end: int
    import_kw: _Kw | None
    """None withdraws what was nominated for those intervals."""
    up_price: _Premium = 0.0
    down_price: _Premium = 0.0
    """What it costs to import more, and to import less."""


class Planned(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The mean import that the fixed plan has for those intervals. It is a baseline, and steers nothing."""

    first: int
    end: int
    import_kw: _Kw


class Band(NamedTuple):
    low_kw: float
    high_kw: float
    down_price: float
    up_price: float


class Shape(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One interval's bands, and what they follow from. Its record has it."""

    ramp: Ramp | None = None
    last_kw: _Kw | None = None
    """The participants' net power in the interval before. Without it, the ramp limit does not apply."""
    nomination: Nomination | None = None
    owed_kw: _Kw = 0.0
    """By how much the import has fallen short of that, summed over its period's earlier intervals."""
    aim_kw: _Kw = 0.0
    """The net power that starts a straight line, on which that period gets its nominated mean."""
    planned_kw: _Kw | None = None

    @property
    def bands(self) -> list[Band]:
        bands = []
        if self.ramp and self.last_kw is not None:
            reach_kw, price = self.ramp.ramp_kw, self.ramp.ramp_price
            bands.append(Band(self.last_kw - reach_kw, self.last_kw + reach_kw, price, price))
        if self.nomination:
            bands.append(Band(self.aim_kw, self.aim_kw, self.nomination.down_price, self.nomination.up_price))
        return bands


def next_shape(
    last: Shape | None,
    interval: int,
    ramp: Ramp,
    nomination: Nomination | None,
    last_kw: float | None,
    residual_kw: float,
    following: Nomination | None = None,
    target_kw: float = math.inf,
    offset_kw: float = 0.0,
) -> Shape | None:
    """Returns None if there is neither a ramp limit nor a nomination.

    `last_kw` is the fleet's net power in the interval before, if that is known. With `residual_kw` it gives
    that interval's last reading, and with `offset_kw` its mean. A record must be free to show them all.

    If the `following` period is further off than one step of the ramp, the line rises or falls towards it.
    It is never steeper than the ramp limit, or the period could not make up what the lean owes.
    """
    shape = Shape(ramp, last_kw) if ramp.ramp_kw else None
    if nomination is None or (nominated_kw := nomination.import_kw) is None:
        return shape
    owed_kw = 0.0
    if last and last.nomination and _goes_on(last.nomination, nomination, interval):
        nomination = msgspec.structs.replace(nomination, first=last.nomination.first)
        owed_kw = last.owed_kw + (
            0.0 if last_kw is None else nominated_kw - last_kw - residual_kw - offset_kw
        )
    left, lean_kw = nomination.end - interval, 0.0
    if ramp.ramp_kw and following and following.import_kw is not None:
        step_kw = min(following.import_kw, target_kw) - min(nominated_kw, target_kw)
        half_kw = min(max(abs(step_kw) - ramp.ramp_kw, 0.0), left * ramp.ramp_kw) / 2
        lean_kw = math.copysign(half_kw, step_kw)
    aim_kw = nominated_kw + (owed_kw - lean_kw * (left - 1)) / left - residual_kw
    return msgspec.structs.replace(shape or Shape(), nomination=nomination, owed_kw=owed_kw, aim_kw=aim_kw)


def _goes_on(last: Nomination, nomination: Nomination, interval: int) -> bool:
    """A period seems to start earlier once a post that amended its beginning has been forgotten."""
    same = msgspec.structs.replace(last, first=nomination.first, end=nomination.end)
    return same == nomination and nomination.first <= last.first < interval < last.end
