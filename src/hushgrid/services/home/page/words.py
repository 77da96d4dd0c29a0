"""What a device is doing and why, for someone who has never heard of a bid or a setpoint. No I/O."""

from collections.abc import Mapping
from typing import NamedTuple

from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.devices.reports import DeviceStatus
from hushgrid.services.web.prices import Tariff

AT_REST_KW = 0.05
_NEARLY_PERCENT = 1.0


class Verbs(NamedTuple):
    drawing: str = "Using"
    giving: str = "Supplying"
    resting: str = "Idle"
    draws: str = "runs"
    duty: str = "It has to run now, whatever the price."
    """Why it draws power at any price."""


_VERBS: dict[type, Verbs] = {
    BaseLoad: Verbs(giving="Exporting", resting="Using nothing"),
    Battery: Verbs(
        "Charging at",
        resting="Holding its charge",
        draws="charges",
        duty="It stores what your home has to spare.",
    ),
    Car: Verbs(
        "Charging at",
        resting="Waiting to charge",
        draws="charges",
        duty="It has to charge now, whatever the price, because you leave soon.",
    ),
    HeatPump: Verbs(
        "Running at", resting="Resting", duty="It has to run now, to keep your rooms comfortable."
    ),
    WaterHeater: Verbs(
        "Heating at", resting="Resting", draws="heats", duty="It has to heat now, to keep your water hot."
    ),
    Solar: Verbs(giving="Making", resting="Making nothing"),
    Generator: Verbs(giving="Making", resting="Off"),
}


class Seen(NamedTuple):
    """All that the page knows of one device."""

    model: Model
    status: DeviceStatus
    readings: Mapping[str, float]
    """Only those that are recent, and make sense."""

    @property
    def verbs(self) -> Verbs:
        return next((verbs for kind, verbs in _VERBS.items() if isinstance(self.model, kind)), Verbs())

    @property
    def is_an_idle_car(self) -> bool:
        return isinstance(self.model, Car) and self.readings.get("needed_kwh") == 0


def doing(seen: Seen, power_kw: float) -> str:
    if abs(power_kw) < AT_REST_KW:
        return "Not charging" if seen.is_an_idle_car else seen.verbs.resting
    return f"{seen.verbs.drawing if power_kw > 0 else seen.verbs.giving} {abs(power_kw):.1f} kW"


def why(seen: Seen, tariff: Tariff, has_a_price: bool) -> str:
    """Explains what it was told to do. If its readings show something else, it says that first."""
    told_kw, power_kw = seen.status.setpoint_kw, seen.readings.get("power_kw")
    if isinstance(seen.model, BaseLoad):
        return "This is only measured. Smart control never switches your lights or appliances."
    if seen.is_an_idle_car:
        return "It is unplugged, or has had all the charge that it needs."
    if seen.status.paused:
        return "Smart control is paused, so it follows its own settings."
    if seen.status.problem:
        return "Smart control can't steer it properly just now."
    if told_kw is None:
        return "It follows its own settings until your home gets a new price."
    reason = (
        _for_the_price(seen, told_kw, tariff)
        if has_a_price
        else "With no new price, it carries on as before."
    )
    if power_kw is not None and _direction(power_kw) == _direction(told_kw):
        return reason
    asked = doing(seen, told_kw)
    return f"It should be {asked[0].lower()}{asked[1:]}. {reason}"


def _direction(power_kw: float) -> int:
    return (power_kw >= AT_REST_KW) - (power_kw <= -AT_REST_KW)


def _for_the_price(seen: Seen, told_kw: float, tariff: Tariff) -> str:
    model, bid = seen.model, seen.status.bid
    least_kw = sum(low_kw for _, low_kw, _, _ in bid)
    if isinstance(model, Solar):
        is_turned_down = told_kw > least_kw + AT_REST_KW
        return (
            "It is turned down, as the grid can't use more now."
            if is_turned_down
            else "It may make all that it can."
        )
    if isinstance(model, Car) and model.charge_now and least_kw >= AT_REST_KW:
        return 'You chose "Charge now", so it charges at any price until it is done or unplugged.'
    if least_kw >= AT_REST_KW and told_kw < least_kw + AT_REST_KW:
        return seen.verbs.duty
    moving = [segment for segment in bid if segment[0] - segment[1] >= AT_REST_KW]
    rules = []
    if buys := [end for high_kw, _, _, end in moving if high_kw > 0]:
        rules.append(f"{seen.verbs.draws} below {tariff.per_kwh(max(buys))}")
    if sells := [start for _, low_kw, start, _ in moving if low_kw < 0]:
        rules.append(f"supplies power above {tariff.per_kwh(min(sells))}")
    rule = f" Just now it {', and '.join(rules)} per kWh." if rules else ""
    if direction := _direction(told_kw):
        return ("Power is cheap enough." if direction > 0 else "Power is expensive, so that pays.") + rule
    return _why_at_rest(seen, bool(buys), bool(sells)) + rule


def _why_at_rest(seen: Seen, would_buy: bool, would_sell: bool) -> str:
    if isinstance(seen.model, Battery) and (charge := seen.readings.get("soc_percent")) is not None:
        if charge < 100 - _NEARLY_PERCENT and not (would_buy or would_sell or seen.model.charges_from_grid):
            return "It charges only from your own spare power, and is waiting for some."
        if charge >= 100 - _NEARLY_PERCENT:
            return "It is full, and is waiting for a higher price."
        if charge <= seen.model.reserve_percent + _NEARLY_PERCENT:
            return "It is keeping your reserve, and is waiting for cheaper power."
    if would_buy and would_sell:
        return "Neither charging nor supplying pays at this price."
    if would_buy or would_sell:
        return f"It is waiting for {'cheaper power' if would_buy else 'a higher price'}."
    if isinstance(seen.model, Car):
        return "Your home's power limit leaves it too little for now."
    return "It has no need to run now, or your home's power limit leaves it too little."
