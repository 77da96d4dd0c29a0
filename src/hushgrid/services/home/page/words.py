"""What a device is doing and why, for someone who has never heard of a bid or a setpoint. No I/O."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from hushgrid.devices.adapters.charger import TAKES_NO_CHARGE
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.devices.reports import LATE, DeviceStatus
from hushgrid.services.home.status import SmartControl
from hushgrid.services.web.prices import Tariff

AT_REST_KW = 0.05
_NEARLY_PERCENT = 1.0
_SAME_PRICE = 0.5
"""Prices per MWh that are this close look the same on the page."""
_AS_AGREED = "It keeps to what was agreed with the last price, within your home's limits."
_UNTIL_A_PRICE = "It follows its own settings until your home gets a new price."
_NEW_CHOICE = "It goes by your new choice from the next price."
_TAKES_NO_CHARGE = (
    "It is offered power and takes none, so it is probably full. If not, check whether it has a timer of its "
    "own, or ask whoever set it up to raise its least current, `min_amps`."
)
_WHY_IT_GIVES = {
    "off": "It is off, until a start would pay and it is free to make one.",
    "starting": "It is starting, as the prices ahead will pay for that.",
    "stopping": "It is ramping down to stop.",
    "tripped": "It stopped by itself, or did not start. It will be tried again after a rest.",
}
_WHY_LET_GO: dict[SmartControl, str] = {
    "paused": "Smart control is paused, so it follows its own settings.",
    "opted out": "You have opted out of this peak event, so it follows its own settings.",
}


class Verbs(NamedTuple):
    drawing: str = "Using"
    giving: str = "Supplying"
    resting: str = "Idle"
    draws: str = "runs"
    duty: str = "It has to run now, whatever the price."
    """Why it draws power at any price."""
    promise: str = ""
    """Why its owner need not mind that it waits."""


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
        duty="It has to charge now, whatever the price, because you leave soon or it may charge slowly.",
        promise="There is still time to finish before you leave.",
    ),
    HeatPump: Verbs(
        "Heating at",
        resting="Resting",
        draws="heats",
        duty="It has to run now, whatever the price, to keep your rooms comfortable.",
        promise="It will run at any price if your rooms need it.",
    ),
    WaterHeater: Verbs(
        "Heating at",
        resting="Resting",
        draws="heats",
        duty="It has to heat now, whatever the price, so that you don't run out of hot water.",
        promise="It will heat at any price if hot water runs low.",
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
    price: float | None = None
    """The market's price for its setpoint, without the fee."""
    has_a_new_choice: bool = False
    """Its owner has chosen something since its setpoint was bid."""
    includes: tuple[str, ...] | None = None
    """The devices that a meter also measures, if the home's file says."""
    control: SmartControl = "on"
    fault: str | None = None
    """What its adapter says is wrong just now, which is newer than its `status`."""
    is_readable: bool = False
    """All the readings that its model needs are there just now, and make sense."""

    @property
    def takes_no_charge(self) -> bool:
        """Says whether it is a car that refuses what it is offered, as a full one does."""
        return (self.fault or self.status.problem) == TAKES_NO_CHARGE

    @property
    def problem(self) -> str | None:
        """Returns what is wrong with it now. Readings that were lacking at its last bid may be back."""
        problem = self.fault or self.status.problem or ""
        is_back = self.is_readable and problem.startswith(("silent", "nonsense"))
        return None if is_back or self.takes_no_charge else problem or None

    @property
    def notes(self) -> list[str]:
        """Returns its notes. A car that seems full is not late, whatever it was thought to need."""
        return [note for note in self.status.notes if not (self.takes_no_charge and note.startswith(LATE))]

    @property
    def verbs(self) -> Verbs:
        if isinstance(self.model, HeatPump) and self.model.cooling:
            return _VERBS[HeatPump]._replace(drawing="Cooling at", draws="cools")
        return next((verbs for kind, verbs in _VERBS.items() if isinstance(self.model, kind)), Verbs())

    @property
    def is_an_idle_car(self) -> bool:
        return self.takes_no_charge or (isinstance(self.model, Car) and self.readings.get("needed_kwh") == 0)


def needs_attention(seen: Seen) -> str:
    """Returns the words that follow a device's name at the top of the page, or nothing if all is well."""
    if problem := seen.problem:
        return "is not answering" if problem.startswith("silent") else "has a problem"
    return "won't be ready in time" if any(note.startswith(LATE) for note in seen.notes) else ""


def doing(seen: Seen, power_kw: float) -> str:
    if abs(power_kw) < AT_REST_KW:
        return "Not charging" if seen.is_an_idle_car else seen.verbs.resting
    return f"{seen.verbs.drawing if power_kw > 0 else seen.verbs.giving} {abs(power_kw):.1f} kW"


def why(seen: Seen, tariff: Tariff, has_a_price: bool) -> str:
    """Explains what it was told to do. If its readings show something else, it says that first."""
    told_kw, power_kw = seen.status.setpoint_kw, seen.readings.get("power_kw")
    if isinstance(seen.model, BaseLoad):
        return f"{_what_it_measures(seen.includes)} Smart control never switches your lights or appliances."
    if seen.takes_no_charge:
        return _TAKES_NO_CHARGE if seen.fault else _UNTIL_A_PRICE
    if seen.is_an_idle_car:
        return "It is unplugged, or has had all the charge that it needs."
    if seen.status.paused:
        return _WHY_LET_GO.get(seen.control, _UNTIL_A_PRICE)
    if seen.problem:
        return "Smart control can't steer it properly just now."
    if told_kw is None:
        return _UNTIL_A_PRICE
    reason = (
        _for_the_price(seen, told_kw, tariff)
        if has_a_price
        else "With no new price, it carries on as before."
    )
    if power_kw is not None and _direction(power_kw) == _direction(told_kw):
        return reason
    asked = doing(seen, told_kw)
    return f"It should be {asked[0].lower()}{asked[1:]}. {reason}"


def _what_it_measures(includes: tuple[str, ...] | None) -> str:
    if includes is None:
        return "This meter might not include the other devices on this page."
    names = ", ".join(name.replace("_", " ") for name in includes)
    return (
        f"This meter also measures: {names}."
        if names
        else "This meter measures no other device on this page."
    )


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
            else "It is free to make all that it can from the sun."
        )
    if generator := seen.status.generator:
        return _WHY_IT_GIVES.get(generator.state, "It gives what pays at this price, within its limits.")
    if seen.has_a_new_choice:
        return _NEW_CHOICE
    is_hurried = isinstance(model, Car) and model.charge_now
    if is_hurried and told_kw >= AT_REST_KW:
        return 'You chose "Charge now", so it charges at any price until it is done or unplugged.'
    if seen.status.is_resumed:
        return _NEW_CHOICE if is_hurried else _AS_AGREED
    if least_kw >= AT_REST_KW and told_kw < least_kw + AT_REST_KW:
        return seen.verbs.duty
    moving = [segment for segment in bid if segment[0] - segment[1] >= AT_REST_KW]
    rules = []
    if buys := [end for high_kw, _, _, end in moving if high_kw > 0]:
        rules.append(f"{seen.verbs.draws} if a kWh costs under {tariff.per_kwh(max(buys))}")
    if sells := [start for _, low_kw, start, _ in moving if low_kw < 0]:
        rules.append(f"supplies power if a kWh costs over {tariff.per_kwh(min(sells))}")
    rule = f" For now, it {', and '.join(rules)}." if rules else ""
    if _direction(told_kw) > 0:
        return _why_it_draws(seen.price, max(buys, default=-math.inf), tariff) + rule
    if _direction(told_kw) < 0:
        pays = seen.price is None or seen.price + tariff.fee >= min(sells, default=math.inf) - _SAME_PRICE
        return ("Power is expensive, so that pays." if pays else _AS_AGREED) + rule
    promise = seen.verbs.promise if buys and not seen.status.notes else ""
    return f"{_why_at_rest(seen, bool(buys), bool(sells))}{rule} {promise}".rstrip()


def _why_it_draws(price: float | None, most: float, tariff: Tariff) -> str:
    """`most` is the most that it would pay. The home's own power bears no fee."""
    if price is None or price + tariff.fee <= most + _SAME_PRICE:
        return "Power is cheap enough."
    if price <= most + _SAME_PRICE:
        return (
            f"It uses your home's own power, which would earn only {tariff.per_kwh(price)} a kWh if exported."
        )
    return _AS_AGREED


def _why_at_rest(seen: Seen, would_buy: bool, would_sell: bool) -> str:
    if isinstance(seen.model, Battery) and (charge := seen.readings.get("soc_percent")) is not None:
        if charge < 100 - _NEARLY_PERCENT and not (would_buy or would_sell or seen.model.charges_from_grid):
            return "It charges only from your own spare power, and is waiting for some."
        has_some = charge > seen.model.reserve_percent + _NEARLY_PERCENT
        if has_some and not (would_sell or seen.model.gives_to_grid):
            return "It supplies only your own home, which needs nothing from it just now."
        if charge >= 100 - _NEARLY_PERCENT:
            return "It is full, and is waiting for a higher price."
        waits = ", and is waiting for cheaper power" * would_buy
        if charge < seen.model.reserve_percent - _NEARLY_PERCENT:
            return f"It is below your reserve of {seen.model.reserve_percent:g}%, so supplies nothing{waits}."
        if not has_some:
            return f"It is keeping your reserve{waits}."
    if would_buy and would_sell:
        return "Neither charging nor supplying pays at this price."
    if would_buy or would_sell:
        return f"It is waiting for {'cheaper power' if would_buy else 'a higher price'}."
    if seen.status.wished_kw >= AT_REST_KW:
        return _has_enough(seen) or "Your home's power limit leaves it too little for now."
    if isinstance(seen.model, Car):
        return "It needed no charge when the last price was set, so it is planned from the next."
    return _has_enough(seen) or "It is between runs."


def _has_enough(seen: Seen) -> str:
    """Says so if its temperature is nearer to the limit at which it stops than to the other."""
    model = seen.model
    celsius = seen.readings.get("water_c", seen.readings.get("indoor_c"))
    if celsius is None or not isinstance(model, HeatPump | WaterHeater):
        return ""
    is_warm = celsius > (model.min_c + model.max_c) / 2
    if isinstance(model, WaterHeater):
        return "The water is hot enough." if is_warm else ""
    if model.cooling:
        return "" if is_warm else "Your rooms are cool enough."
    return "Your rooms are warm enough." if is_warm else ""
