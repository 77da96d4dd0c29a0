"""Fits the connection's bid to the homes that take part, once those are known. No I/O.

The residual and the bands rest on what the participants drew in the last interval. A record gives that only
if it is fresh, and has the same homes. Homes that leave, return or hold still draw power, so otherwise:

- Each home more or fewer moves the last mean home's power between the residual and the fleet.
- What the meter has gained while devices held is put in the residual, and what it has lost in the fleet.
- Both are guesses. So within their doubt, the residual is whatever keeps the price nearest to the last one,
  at which few have cause to move. But the guessed import passes no target or limit for that.

The reading is still `last_kw` plus the residual. journal/design/turnover.md has the options.
"""

from itertools import pairwise

from msgspec.structs import replace

from hushgrid.market.bracket import Bracket, bracket_at
from hushgrid.market.connection import Doubt, GridBid, coarse_kw, ends_kw, refilled, with_grid
from hushgrid.market.shaping import Shape
from hushgrid.market.units import Limits

_DOUBT_A_HOME_KW = 5.0
"""At least. The homes of one gateway may be quite unlike the mean."""
_LEAST_DOUBT = 0.25
"""Of the ramp limit, or with none of a tenth of the target. A few homes come and go in every interval."""
_MOST_IN_A_ROW = 2
"""Homes that come and go at every gate must not hold the price for good."""
_WATT_KW = 0.001


def for_participants(bid: GridBid, homes: int, is_private: bool) -> GridBid:
    """If the fleet `is_private`, its guesses go by steps that the residual's rounding hides."""
    last, bid = bid.last, replace(bid, last=None)
    shape = bid.shape or Shape()
    if last is None or (shape.last_kw is None and (shape.ramp or bid.meter_stale)):
        return bid
    last_kw = last.net_kw if shape.last_kw is None else shape.last_kw
    shown, home_kw = coarse_kw if is_private else float, last.homes_kw / max(last.homes, 1)
    joined_kw, drift_kw = shown((homes - last.homes) * home_kw), shown(last_kw - last.net_kw)
    if bid.meter_stale:  # no reading ties the residual to those homes
        return replace(bid, shape=replace(shape, last_kw=last_kw + joined_kw))
    scale_kw = shape.ramp.ramp_kw if shape.ramp else bid.terms.target_kw / 10
    counts, each_kw = (homes, last.homes, *last.earlier_homes), max(abs(home_kw), _DOUBT_A_HOME_KW)
    turnovers_kw = [abs(one - other) * each_kw for one, other in pairwise(counts)]
    are_large = [kw > _LEAST_DOUBT * scale_kw for kw in turnovers_kw]
    turnover_kw = turnovers_kw[0] if are_large[0] and sum(are_large) <= _MOST_IN_A_ROW else 0.0
    shift_kw, doubt = joined_kw - max(drift_kw, 0.0), None
    if (less_kw := turnover_kw + abs(drift_kw)) > _WATT_KW:
        doubt = Doubt(last.price, turnover_kw, less_kw)
    elif abs(shift_kw) < _WATT_KW:
        return bid
    return _shifted(replace(bid, shape=replace(shape, last_kw=last_kw), doubt=doubt), shift_kw)


def without_doubt(bid: GridBid, bracket: Bracket, bound_kw: float, limits: Limits) -> tuple[GridBid, Bracket]:
    """Returns the bid whose residual is nearest to its guess, of those that clear at the fleet's bracket."""
    if bid.doubt is None:
        return bid, bracket
    sure = replace(bid, doubt=None)
    market = with_grid(bracket, sure, limits)
    margin_kw = bound_kw + _WATT_KW
    if market.fall_kw <= 2 * margin_kw:  # neither side moves between the two prices
        return _shifted(sure, market.total_lo_kw), bracket_at(bracket.price_lo, bracket.total_lo_kw, limits)
    most_kw, least_kw = (bracket.net_kw + kw for kw in ends_kw(sure, bracket, limits))
    shift_kw = min(max(0.0, least_kw), most_kw)
    sure = _shifted(sure, min(max(shift_kw, market.total_hi_kw + margin_kw), market.total_lo_kw - margin_kw))
    return sure, refilled(bracket, sure, limits)


def _shifted(bid: GridBid, by_kw: float) -> GridBid:
    """Moves so much from the residual to the fleet. The bands stay at the same imports."""
    assert bid.shape and bid.shape.last_kw is not None
    aim_kw = bid.shape.aim_kw + by_kw if bid.shape.nomination else 0.0
    shape = replace(bid.shape, last_kw=bid.shape.last_kw + by_kw, aim_kw=aim_kw)
    return replace(bid, residual_kw=bid.residual_kw - by_kw, shape=shape)
