"""What a device is doing and why, for someone who has never heard of a bid or a setpoint. No I/O."""

from collections.abc import Mapping
from typing import NamedTuple

from hushgrid.devices.adapters.charger import TAKES_NO_CHARGE
from hushgrid.devices.decisions import AT_REST_KW, Decision
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.devices.reports import CUT, LATE, DeviceStatus
from hushgrid.services.home.status import SmartControl
from hushgrid.services.web.prices import Tariff

_NEARLY_PERCENT = 1.0
_AS_AGREED = "It keeps to what was agreed with the last price, within your home's limits."
_UNTIL_A_PRICE = "It follows its own settings until your home gets a new price."
_NEW_CHOICE = "It goes by your new choice from the next price."
_HURRIED = 'You chose "Charge now", so it charges at any price until it is done or unplugged.'
_NOT_PLANNED = "It needed no charge when the last price was set, so it is planned from the next."
_NO_ROOM = "Your home's power limit leaves it no room for now."
_RELIEVED = "Your substation is being relieved, or was lately, so it follows the price a little late."
_TAKES_NO_CHARGE = (
    "It is offered power and takes none, so it is probably full. If not, check whether it has a timer of its "
    "own, or ask whoever set it up to raise its least current (min_amps)."
)
_WHY_IT_GIVES = {
    "off": "It is off, until a start would pay and it is free to make one.",
    "starting": "It is starting, as the prices ahead will pay for that.",
    "needed": "It runs on, as the market needs its power.",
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
    new_choices: tuple[str, ...] = ()
    """The labels of what its owner has chosen since its last fresh setpoint was bid."""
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
        is_charging = self.readings.get("power_kw", 0.0) >= AT_REST_KW
        return (self.fault or self.status.problem) == TAKES_NO_CHARGE and not is_charging

    @property
    def problem(self) -> str | None:
        """Returns what is wrong with it now. Readings that were lacking at its last bid may be back."""
        problem = self.fault or self.status.problem or ""
        is_back = self.is_readable and problem.startswith(("silent", "nonsense"))
        return None if is_back or problem == TAKES_NO_CHARGE else problem or None

    @property
    def notes(self) -> list[str]:
        """Returns its notes. A car that seems full is neither late nor held back."""
        return [
            note for note in self.status.notes if not (self.takes_no_charge and note.startswith((LATE, CUT)))
        ]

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
        return _TAKES_NO_CHARGE
    if seen.is_an_idle_car:
        return "It is unplugged, or has had all the charge that it needs."
    if seen.status.paused:
        return _WHY_LET_GO.get(seen.control, _UNTIL_A_PRICE)
    if seen.problem:
        return "Smart control can't steer it properly just now."
    if told_kw is None:
        return _UNTIL_A_PRICE
    reason = _for_the_price(seen, told_kw, tariff) if has_a_price else _with_no_price(seen, told_kw)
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


def _is_hurried(seen: Seen) -> bool:
    return isinstance(seen.model, Car) and seen.model.charge_now


def _with_no_price(seen: Seen, told_kw: float) -> str:
    if _is_hurried(seen) and told_kw >= AT_REST_KW:
        return _HURRIED
    if chosen := " and ".join(f'"{label}"' for label in seen.new_choices):
        return f"It keeps to your new choice for {chosen}. With no new price, it changes nothing else."
    return "With no new price, it carries on as before."


def _for_the_price(seen: Seen, told_kw: float, tariff: Tariff) -> str:
    """Puts the agent's decision into words."""
    decision = seen.status.decision
    if generator := seen.status.generator:
        return _WHY_IT_GIVES.get(generator.state, "It gives what pays at this price, within its limits.")
    if isinstance(seen.model, Solar):
        return _of_the_sun(seen, told_kw, decision)
    if seen.new_choices:
        return _NEW_CHOICE
    if _is_hurried(seen) and told_kw >= AT_REST_KW:
        return _HURRIED
    if decision is None:
        is_new = isinstance(seen.model, Car) and not seen.status.is_resumed
        return _NEW_CHOICE if _is_hurried(seen) else _NOT_PLANNED if is_new else _AS_AGREED
    if decision.reason in ("duty", "relief"):
        return seen.verbs.duty if decision.reason == "duty" else _RELIEVED
    rules = []
    if decision.draws_under is not None:
        rules.append(f"{seen.verbs.draws} if a kWh costs under {tariff.per_kwh(decision.draws_under)}")
    if decision.gives_over is not None:
        rules.append(f"supplies power if a kWh costs over {tariff.per_kwh(decision.gives_over)}")
    rule = f" For now, it {', and '.join(rules)}." if rules else ""
    if _direction(told_kw):
        return _why_it_runs(seen, told_kw, decision, tariff) + rule
    if decision.reason == "no room" or (CUT in seen.notes and decision.reason == "price"):
        return _has_enough(seen) or _NO_ROOM
    if decision.reason == "no use at home":
        return f"Your home needs nothing from it just now, and exporting would earn too little.{rule}"
    would_buy, would_sell = decision.draws_under is not None, decision.gives_over is not None
    promise = seen.verbs.promise if would_buy and not seen.status.notes else ""
    return f"{_why_at_rest(seen, would_buy, would_sell)}{rule} {promise}".rstrip()


def _of_the_sun(seen: Seen, told_kw: float, decision: Decision | None) -> str:
    if decision and decision.reason == "no room":
        return "It is turned down, to keep your home's power limit."
    if told_kw > sum(low_kw for _, low_kw, _, _ in seen.status.bid) + AT_REST_KW:
        return "It is turned down, as the grid can't use more now."
    return "It is free to make all that it can from the sun."


def _why_it_runs(seen: Seen, told_kw: float, decision: Decision, tariff: Tariff) -> str:
    """It agrees with what the page calls the price."""
    price = tariff.usual_price if seen.price is None else seen.price
    if told_kw < 0:
        is_expensive = tariff.level(price) == "expensive"
        return "Power is expensive, so that pays." if is_expensive else "That pays at this price."
    if decision.reason == "own power":
        earned = tariff.per_kwh(price)
        return f"It uses your home's own power, which would earn only {earned} a kWh if exported."
    if tariff.level(price) == "expensive":
        return "Power is expensive, but is worth that much to it now."
    return "Power is cheap enough."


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
        return _NOT_PLANNED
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
