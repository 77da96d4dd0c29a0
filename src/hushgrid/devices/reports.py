"""What a household tells its owner about each device."""

import logging
import math
from collections import deque
from collections.abc import Sequence
from statistics import fmean
from typing import Literal

import msgspec

from hushgrid.devices import engine_states
from hushgrid.devices.appliance import Appliance
from hushgrid.devices.bidding import Bidder
from hushgrid.devices.decisions import Decision
from hushgrid.devices.limits import METER_NOISE_KW, SAME_KW, Room
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.engine import Engine
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.modal_battery import ModalBattery, Mode
from hushgrid.devices.rooms import Rooms

CUT = "it is held back for now, to keep the main fuse or the envelope"
CUT_TO_OWN_POWER = "it is held back for now, to keep to your home's own power and to its limits"
BLIND = "its readings have stopped, so whatever can wait is held back, to keep the main fuse"
LATE = "as things stand it will be late"
"""The warning of a late car starts with this."""
_SHORT_KWH = 0.05
_GAP_KW = 0.3
_LASTING_INTERVALS = 3

log = logging.getLogger(__name__)


class GeneratorStatus(msgspec.Struct, frozen=True):
    state: engine_states.Phase | Literal["failing", "paused"]
    most_kw: float
    """What it could ramp up to. It is zero unless it is on, and is steered."""
    free_from: int | None
    """The interval in which an engine's start time or least time ends."""


class DeviceStatus(msgspec.Struct, frozen=True):
    bid: list[tuple[float, float, float, float]]
    """Segments: p_max_kw, p_min_kw, price_lo, price_hi."""
    setpoint_kw: float | None
    """None while it runs on its own default."""
    problem: str | None
    paused: bool = False
    """A pause or an opt-out has left it to its own default."""
    notes: list[str] = []
    """What its owner should know, though nothing is broken."""
    mode: Mode | None = None
    wished_kw: float = 0.0
    """The most that its model asked for, before its home's limits cut that to `bid`."""
    is_resumed: bool = False
    """Its setpoint was taken up late, as after a restart, so `bid` does not explain it."""
    generator: GeneratorStatus | None = None
    decision: Decision | None = None


class HouseholdStatus(msgspec.Struct, frozen=True):
    interval: int | None
    record_hash: str | None
    price: float | None
    stale_for: int
    devices: dict[str, DeviceStatus]


def status_of(device: Appliance, period_s: float, *notes: str | None) -> DeviceStatus:
    bid = [(float(high), float(low), float(start), float(end)) for high, low, start, end in device.bid]
    setpoint_kw = None if (command := device.port.command) is None else command.setpoint_kw
    problem = device.port.fault if device.has_lost_its_car else device.problem
    problem = problem or device.port.silence or device.response.problem
    mode = command.mode if command else None
    paused = device.paused or (device.port.paused and command is None and not device.is_meter)
    wished_kw = float(sum(segment.p_max_kw for segment in device.own_bid))
    said = [note for note in notes if note]
    generator = _generator_status(device, period_s)
    return DeviceStatus(
        bid,
        setpoint_kw,
        problem,
        paused,
        said,
        mode,
        wished_kw,
        device.is_resumed,
        generator,
        device.decision,
    )


def _generator_status(device: Appliance, period_s: float) -> GeneratorStatus | None:
    if not isinstance(model := device.port.model, Generator):
        return None
    if (device.is_unsteered or device.port.cut_off) and not device.has_tripped:
        return GeneratorStatus("paused" if device.paused else "failing", 0.0, None)
    is_on = (device.state.is_on if device.state else device.is_on) and not device.is_switched_off
    most_kw = min(float(model.max_kw), device.response.gives.cap_kw) * is_on
    if isinstance(model, Engine) and (state := device.state):
        return GeneratorStatus(state.phase, most_kw, engine_states.free_from(model, state, period_s))
    if is_on:
        return GeneratorStatus("running", most_kw, None)
    return GeneratorStatus("stopping" if device.port.fixed_kw() < -METER_NOISE_KW else "off", 0.0, None)


def why_cut(device: Appliance) -> str:
    model = device.measured_model
    return (
        CUT_TO_OWN_POWER if isinstance(model, Battery) and not (model.grid_charge and model.export) else CUT
    )


def why_not_charged(device: Appliance, envelope: Room, fuse_kw: float) -> str | None:
    """Says so if the one power at which a battery can charge from the grid is beyond its home's limits."""
    model = device.port.model
    limit_kw, limit = min((envelope.import_kw, "the envelope"), (fuse_kw, "the main fuse"))
    if not (isinstance(model, ModalBattery) and model.charges_from_grid and model.forced_kw > limit_kw):
        return None
    return (
        f"it can't charge from the grid alone: it would take {model.forced_kw:g} kW, and {limit} is "
        f"{limit_kw:g} kW. Have its inverter set to charge more slowly, and that power entered as charge_kw"
    )


class Gaps:
    """Tells of a battery that keeps to its modes, and yet stays far from its setpoints."""

    def __init__(self, devices: Sequence[Appliance]) -> None:
        batteries = [device for device in devices if isinstance(device.port.model, ModalBattery)]
        self._gaps_kw = {device: deque([0.0], maxlen=_LASTING_INTERVALS) for device in batteries}
        self._counted_through = -math.inf

    def count(self, now: float) -> None:
        """Call as each interval ends."""
        for device, gaps_kw in self._gaps_kw.items():
            powers_kw = [sample.value for sample in device.port.powers.after(self._counted_through)]
            gaps_kw.append(
                fmean(powers_kw) - device.held_kw if powers_kw and device.held_kw is not None else 0.0
            )
        self._counted_through = now

    def note(self, device: Appliance) -> str | None:
        gaps_kw = self._gaps_kw.get(device, [0.0])
        if min(gaps_kw) <= _GAP_KW and max(gaps_kw) >= -_GAP_KW:
            return None
        return (
            f"it has been about {abs(fmean(gaps_kw)):.1f} kW off its setpoints for {_LASTING_INTERVALS} "
            "intervals: in its modes it follows the rest of the house, and any other battery"
        )


class LateCars:
    def __init__(self, bidder: Bidder) -> None:
        self._bidder = bidder
        self.warnings: dict[Appliance, str] = {}
        self._logged: set[Appliance] = set()

    def look(self, envelope: Room) -> None:
        """Call often. The log has each warning once in a car's stay, since the room comes and goes."""
        rooms = self._bidder.present_rooms(envelope)
        limit = "the envelope" if rooms.total.import_kw == envelope.import_kw else "the main fuse"
        rated = Room.beside(self._bidder.rest_kw(), self._bidder.rating_kw)
        if rated.import_kw < rooms.total.import_kw:
            rooms, limit = rooms.with_sum_within(rated), "your home's rating"
        self.warnings = _late_cars(self._bidder.counted, rooms, limit)
        for device in self.warnings.keys() - self._logged:
            log.warning("%s: %s", device.name, self.warnings[device])
        self._logged = {device for device in self._logged | self.warnings.keys() if not device.is_an_idle_car}


def _late_cars(devices: Sequence[Appliance], rooms: Rooms, limit: str) -> dict[Appliance, str]:
    """A warning for each car that can't be ready, if the others' duties and that room stay as they are.

    `limit` names what sets the room for their sum. Cars that leave sooner are taken to have it first.
    """
    cars = [(device, model) for device in devices if isinstance(model := device.port.model, Car)]
    rooms = rooms.for_cars(devices)
    warnings, taken_kwh = {}, 0.0
    for device, car in sorted(cars, key=lambda each: each[0].port.latest("leaves_in_h") or 0.0):
        needed_kwh, left_h = device.port.latest("needed_kwh"), device.port.latest("leaves_in_h")
        if not needed_kwh or left_h is None or device.port.paused:
            continue
        left_h, room_kw = max(0.0, left_h), rooms.left_for(device).import_kw
        full_kw = device.response.limits_kw(0.0, float(car.max_amps * car.kw_per_amp))[1]
        fits = room_kw >= device.least_on_kw - SAME_KW
        shared_kwh = max(0.0, room_kw * left_h - taken_kwh) if fits and left_h else 0.0
        gets_kwh = min(needed_kwh, full_kw * left_h, shared_kwh)
        taken_kwh += gets_kwh
        if needed_kwh - gets_kwh > _SHORT_KWH:
            cause = f"it charges at {full_kw:.1f} kW at most"
            if shared_kwh < full_kw * left_h:
                tightest = limit if room_kw == rooms.total.import_kw else "the main fuse's fullest phase"
                cause = f"{tightest} leaves {max(0.0, room_kw):.1f} kW for charging"
                cause += "" if fits else ", which is less than its least current"
            warnings[device] = (
                f"{LATE}, about {needed_kwh - gets_kwh:.1f} kWh short: "
                f"it needs {needed_kwh:.1f} kWh in {left_h:.1f} h, and {cause}"
            )
    return warnings
