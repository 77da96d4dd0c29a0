"""What a home's agent shows its owner. It stays in the house: in a private file, its page and its broker."""

from collections.abc import Callable
from typing import Literal

import msgspec

from hushgrid.devices.choices import PAUSE
from hushgrid.devices.reports import DeviceStatus, HouseholdStatus
from hushgrid.devices.saved_choices import Value
from hushgrid.market.bids import ROUNDING_KW, Bids
from hushgrid.market.outlook import FIRST_OUTLOOK, HOUR
from hushgrid.market.units import Floats, Index
from hushgrid.protocol.auditor.warnings import MANY_MISSED
from hushgrid.services.home.costs import CostsSoFar
from hushgrid.services.home.events import HomeEvent
from hushgrid.services.home.reasons import Check
from hushgrid.services.home.traffic import Traffic
from hushgrid.services.web.prices import Tariff

STATUS_FILE = "home.json"
MOVED = (
    "a peak event that you opted out of was cancelled, and there is one at other hours. "
    "Your home takes part in that, unless you opt out again"
)
RELIEVING = (
    "Your substation is being relieved for a few hours, so devices may use less than the price suggests. "
    "The limits and times that you set still come first"
)

SmartControl = Literal["paused", "on", "opted out", "waiting"]


class ForecastHour(msgspec.Struct, frozen=True):
    starts_at: float
    """Unix seconds."""
    price: float


class HomeStatus(msgspec.Struct, frozen=True):
    household: HouseholdStatus
    traffic: Traffic
    broker_problem: str | None
    bid_problem: str | None = None
    """Why the whole home is left out of the market."""
    clock_problem: str | None = None
    missed_records: int = 0
    """Of the last twelve fresh ones: the market found a price, and this home did not get to follow it."""
    reason: str | None = None
    """Why its devices are not following a fresh setpoint, whenever they are not."""
    check: Check = Check()
    costs: CostsSoFar = CostsSoFar()
    fee: float = 0.0
    forecast: list[ForecastHour] = []
    plans: dict[str, list[float]] = {}
    """By device, its power in each hour of the forecast."""
    choices: dict[str, Value] = {}
    choices_problem: str | None = None
    events: list[HomeEvent] = []
    """The peak events that are not over."""
    link_problem: str | None = None
    """The technical cause, while the cooperative's broker can't be reached."""
    holds_until: float | None = None
    """About when devices go back to their own defaults, if no fresh setpoint comes. Unix seconds."""
    currency: str = ""
    usual_price: float = FIRST_OUTLOOK.usual_price
    spread: float = FIRST_OUTLOOK.spread
    market_price: float | None = None
    """The market's present price, whether or not this home took part. It is None if none is known."""
    followed_choices: dict[str, Value] = {}
    """The choices from which the latest fresh setpoints were bid."""
    unused_choices: list[str] = []
    """A sentence on each choice that the home's file no longer allows."""
    includes: dict[str, tuple[str, ...]] = {}
    """By meter, where the home's file says: the devices that it also measures."""
    is_counting: bool = True
    """It is false while `costs` stands still, for want of a reading or a price."""
    file_problem: str | None = None
    is_relieving: bool = False
    """Its substation is being relieved."""

    @property
    def tariff(self) -> Tariff:
        return Tariff(self.currency, self.fee, self.usual_price, self.spread)

    @property
    def has_a_price(self) -> bool:
        """It is true while the home holds a fresh setpoint."""
        return self.household.interval is not None and not self.household.stale_for

    @property
    def live_price(self) -> float | None:
        """Returns the price that holds now, if the home has it."""
        return self.household.price if self.has_a_price else None

    @property
    def control(self) -> SmartControl:
        """Returns the state of smart control. An opt-out counts once it has let every device go."""
        if self.choices.get(PAUSE.key):
            return "paused"
        devices = self.household.devices.values()
        are_let_go = any(each.paused for each in devices) or all(each.setpoint_kw is None for each in devices)
        if are_let_go and any(event.is_running and event.opted_out for event in self.events):
            return "opted out"
        return "on" if self.has_a_price else "waiting"


def rating_problem(bids: Bids, rating_of: Callable[[Index], Floats]) -> str | None:
    """For one home's bids."""
    if not len(bids.agent):
        return None
    rating_kw = rating_of(bids.agent[:1])[0]
    if max(bids.p_max_kw.sum(), -bids.p_min_kw.sum()) <= rating_kw + ROUNDING_KW:
        return None
    return (
        f"its bid runs from {bids.p_min_kw.sum():+g} to {bids.p_max_kw.sum():+g} kW, beyond its rating of "
        f"{rating_kw:g} kW; check the settings and readings, or ask for a higher one"
    )


def sitting_out(bid_problem: str | None, clock_problem: str | None) -> list[str]:
    problems = ("is left out", bid_problem), ("sits out", clock_problem)
    return [f"this home {how}: {problem}" for how, problem in problems if problem]


def warnings(status: HomeStatus) -> list[str]:
    """Of the whole home, besides its `reason`."""
    found = [each for each in sitting_out(status.bid_problem, status.clock_problem) if each != status.reason]
    if status.missed_records >= MANY_MISSED:
        found.append(
            f"this home has missed {status.missed_records} of the last {HOUR} prices, so its bid may stand "
            "out from the others. If nothing is wrong here or with its connection, tell the board"
        )
    if status.choices_problem and status.choices_problem != status.reason:
        found.append(status.choices_problem)
    found += status.unused_choices
    if any(event.may_be_moved for event in status.events):
        found.append(MOVED)
    return found + [problem for problem in (status.broker_problem, status.file_problem) if problem]


def describe(status: HomeStatus) -> str:
    lines = [_headline(status.household)]
    if status.reason:
        lines.append(f"  WHY: {status.reason}")
        lines += [f"       ({status.link_problem})"] if status.link_problem else []
    for name, device in status.household.devices.items():
        setpoint = "own default" if device.setpoint_kw is None else f"{device.setpoint_kw:+.2f} kW"
        lines.append(f"  {name:<12} {setpoint:>12}   bid: {describe_bid(device)}")
        lines += [f"  {'':<12} mode: {device.mode}"] if device.mode else []
        lines += [f"  {'':<12} state: {device.generator.state}"] if device.generator else []
        if device.problem:
            lines.append(f"  {'':<12} PROBLEM: {device.problem}")
        lines += [f"  {'':<12} NOTE: {note}" for note in device.notes]
    lines += [f"  NOTE: {RELIEVING}"] * status.is_relieving
    lines += [f"  PROBLEM: {warning}" for warning in warnings(status)]
    sent = status.traffic.last
    lines.append(f"Left the house: {sent.messages} messages, {sent.bytes / 1000:.1f} kB")
    for peer, kinds in sorted(sent.to.items()):
        lines.append(f"  to {peer}: " + ", ".join(f"{count} {kind}" for kind, count in sorted(kinds.items())))
    return "\n".join(lines)


def _headline(household: HouseholdStatus) -> str:
    if household.interval is None:
        return "No setpoint yet"
    if household.stale_for or household.price is None:
        # A home that has never had a setpoint has no age to give, and its count stays at 1.
        so_long = f" for {household.stale_for} intervals" if household.stale_for > 1 else ""
        return f"Interval {household.interval}: STALE, no fresh setpoint{so_long}"
    return f"Interval {household.interval}: fresh, at {household.price:.2f} per MWh"


def describe_bid(device: DeviceStatus) -> str:
    moving = [segment for segment in device.bid if segment[0] > segment[1]]
    most_kw, least_kw = (sum(segment[end] for segment in device.bid) for end in (0, 1))
    if not moving:
        return f"{most_kw:+.2f} kW at any price" if device.bid else "none yet"
    low, high = min(segment[2] for segment in moving), max(segment[3] for segment in moving)
    return f"{most_kw:+.2f} kW below {low:.0f}, falling to {least_kw:+.2f} kW above {high:.0f}"
