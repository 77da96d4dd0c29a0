"""What a home's agent shows its owner. It stays in the house: in a private file, and on the home's broker."""

import msgspec

from hushgrid.devices.household import DeviceStatus, HouseholdStatus
from hushgrid.market.bids import ROUNDING_KW, Bids
from hushgrid.market.units import Floats
from hushgrid.services.home.traffic import Traffic

STATUS_FILE = "home.json"


class HomeStatus(msgspec.Struct, frozen=True):
    household: HouseholdStatus
    traffic: Traffic
    broker_problem: str | None
    bid_problem: str | None = None
    """Why the whole home is left out of the market."""


def rating_problem(bids: Bids, rating_kw: Floats | None) -> str | None:
    """For one home's bids."""
    if rating_kw is None or not len(bids.agent):
        return None
    if max(bids.p_max_kw.sum(), -bids.p_min_kw.sum()) <= rating_kw[bids.agent[0]] + ROUNDING_KW:
        return None
    return (
        f"its bid runs from {bids.p_min_kw.sum():+g} to {bids.p_max_kw.sum():+g} kW, beyond its rating of "
        f"{rating_kw[bids.agent[0]]:g} kW; check the settings and readings, or ask for a higher one"
    )


def describe(status: HomeStatus) -> str:
    lines = [_headline(status.household)]
    for name, device in status.household.devices.items():
        setpoint = "own default" if device.setpoint_kw is None else f"{device.setpoint_kw:+.2f} kW"
        lines.append(f"  {name:<12} {setpoint:>12}   bid: {_describe_bid(device)}")
        if device.problem:
            lines.append(f"  {'':<12} PROBLEM: {device.problem}")
    if status.bid_problem:
        lines.append(f"  PROBLEM: this home is left out: {status.bid_problem}")
    if status.broker_problem:
        lines.append(f"  PROBLEM: no MQTT broker: {status.broker_problem}")
    sent = status.traffic.last
    lines.append(f"Left the house: {sent.messages} messages, {sent.bytes / 1000:.1f} kB")
    for peer, kinds in sorted(sent.to.items()):
        lines.append(f"  to {peer}: " + ", ".join(f"{count} {kind}" for kind, count in sorted(kinds.items())))
    return "\n".join(lines)


def _headline(household: HouseholdStatus) -> str:
    if household.interval is None:
        return "No setpoint yet"
    if household.stale_for or household.price is None:
        return (
            f"Interval {household.interval}: STALE, no fresh setpoint for {household.stale_for} interval(s)"
        )
    return f"Interval {household.interval}: fresh, at {household.price:.2f} per MWh"


def _describe_bid(device: DeviceStatus) -> str:
    moving = [segment for segment in device.bid if segment[0] > segment[1]]
    most_kw, least_kw = (sum(segment[end] for segment in device.bid) for end in (0, 1))
    if not moving:
        return f"{most_kw:+.2f} kW at any price" if device.bid else "none yet"
    low, high = min(segment[2] for segment in moving), max(segment[3] for segment in moving)
    return f"{most_kw:+.2f} kW below {low:.0f}, falling to {least_kw:+.2f} kW above {high:.0f}"
