"""Why a device got its fresh setpoint, noted from the bid that the record cleared. No I/O."""

from typing import Literal

import msgspec

from hushgrid.devices.models.model import Segment, limits_kw, power_at

AT_REST_KW = 0.05
_SAME_PRICE = 0.5
"""Prices per MWh that are this close may have tied."""

Reason = Literal["price", "duty", "own power", "no room", "no use at home", "relief"]


class Decision(msgspec.Struct, frozen=True):
    reason: Reason
    draws_under: float | None = None
    """The price, with the fee, below which it would have drawn more than it must."""
    gives_over: float | None = None
    """That above which it would have given more than it must."""


def decided(
    wished: list[Segment], offered: list[Segment], setpoint_kw: float, price: float, fee: float
) -> Decision:
    """`wished` is its model's bid, in the home's own price. `offered` is what the market saw of that."""
    least_kw, most_kw = map(float, limits_kw(offered))
    bends = sorted({float(each) for segment in offered for each in segment[2:]})
    draws_under = gives_over = None
    if most_kw > (duty_kw := max(least_kw, 0.0)) + AT_REST_KW:
        draws_under = fee + min(at for at in bends if power_at(offered, at + 1e-6) < duty_kw + AT_REST_KW)
    if least_kw < (duty_kw := min(most_kw, 0.0)) - AT_REST_KW:
        gives_over = fee + max(at for at in bends if power_at(offered, at) > duty_kw - AT_REST_KW)
    is_a_duty = AT_REST_KW <= least_kw > setpoint_kw - AT_REST_KW
    reason = "duty" if is_a_duty else _reason(wished, power_at(offered, price), setpoint_kw, price, fee)
    return Decision(reason, draws_under, gives_over)


def _reason(wished: list[Segment], offered_kw: float, setpoint_kw: float, price: float, fee: float) -> Reason:
    """The home's own price is the market's while it exports, and has the fee too while it imports."""
    least_kw, most_kw = (power_at(wished, at) for at in (price + fee + _SAME_PRICE, price - _SAME_PRICE))
    importing_kw = power_at(wished, price + fee - _SAME_PRICE)
    if setpoint_kw >= AT_REST_KW:
        return "price" if importing_kw >= AT_REST_KW else "own power"
    if not least_kw - AT_REST_KW < offered_kw < most_kw + AT_REST_KW:
        return "no room"
    return "no use at home" if setpoint_kw > -AT_REST_KW > importing_kw else "price"
