"""One agent's real devices, as the equipment of a host.

Rules:
- A device with a problem is bid as fixed load, left to its own default, and reported. It spoils no other bid.
  That load goes under another name, so that no journal can hand our guess back as the device's setpoint.
- Until some device has reported its power, the home takes no part. Its bid would be known to anyone, and yet
  would count as one of the homes that hide each other in a total.
- A bid is safe for one interval, so no command outlives its bid by more than a short grace. At each gate, or
  when a gate fails to come, the held setpoint is cut to the device's present limits and renewed.
- A fresh setpoint turns stale when its period ends. If the next gate has closed on time, it first runs on
  into its grace for a moment, since its successor is probably about to come.
- Renewal stops when the host stops speaking. If this whole process dies, the last command runs out by itself.
"""

import logging
import math
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from hushgrid.devices.adapters.port import Command, DeviceProblem, Port
from hushgrid.devices.models.model import Outlook, Segment, fixed, limits_kw, to_bids
from hushgrid.devices.models.prices import PriceMemory
from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index

GRACE_S = 20.0
_GATE_JITTER_S = 0.5
_GATE_OVERDUE_S = 5.0
_PROMPT_CLEARING_S = GRACE_S / 2
_MAX_SEGMENTS = 64
_NO_READINGS = "no device has reported its power since the agent started; it joins at the gate after one has"

log = logging.getLogger(__name__)


class DeviceStatus(msgspec.Struct, frozen=True):
    bid: list[tuple[float, float, float, float]]
    """Segments: p_max_kw, p_min_kw, price_lo, price_hi."""
    setpoint_kw: float | None
    """None while it runs on its own default."""
    problem: str | None


class HouseholdStatus(msgspec.Struct, frozen=True):
    interval: int | None
    record_hash: str | None
    price: float | None
    stale_for: int
    devices: dict[str, DeviceStatus]


@dataclass
class _Device:
    port: Port
    bid: list[Segment] = field(default_factory=list)
    problem: str | None = None
    held_kw: float | None = None


class Household:
    def __init__(
        self,
        ports: Mapping[str, Port],
        period_s: float,
        prices: PriceMemory,
        now: Callable[[], float] = time.monotonic,
        wall: Callable[[], float] = time.time,
    ) -> None:
        self._devices = {name: _Device(port) for name, port in ports.items()}
        self._period_s, self._prices, self._now, self._wall = period_s, prices, now, wall
        self._lock = threading.Lock()
        self._bid_at = self._acted_at = -math.inf
        self._latest: Setpoints | None = None
        self._fresh_until = -math.inf
        self._period_ends_at = 0.0
        """Unix seconds. Of the latest setpoints."""
        self._resuming_kw: dict[str, float] | None = None
        """Between a restart and the next bid: the setpoints of the devices that have yet to be heard from."""
        self.bid_problem: str | None = None
        """Why the latest bid takes no part."""
        self._awaits_fresh = False
        """It sat out a record. The host still has older setpoints, but the devices have been let go."""

    def bids(self, interval: int, agents: Index) -> Bids:
        with self._lock:
            if self._is_fresh() and self._bid_at <= self._acted_at:
                self._fresh_until = self._now() + min(_PROMPT_CLEARING_S, self._period_s / 10)
            has_readings = any(device.port.has_reported_power for device in self._devices.values())
            self._rebid()
            self._command()
            bids = to_bids(
                (f"{name} (unsteered)" if device.problem else name, agents[:1], device.bid)
                for name, device in self._devices.items()
            )
            if has_readings:
                self.bid_problem = None
                return bids
            self.bid_problem = _NO_READINGS
            log.warning("this home sits out interval %d: %s", interval, self.bid_problem)
            return replace(bids, price_lo=np.full_like(bids.price_lo, np.nan))  # which a host leaves out

    def act(self, setpoints: Setpoints, left_s: float | None = None) -> None:
        """`left_s` of their interval, if known. After a late gate that is less than the bid is good for."""
        with self._lock:
            if _are_fresh(setpoints):
                self._awaits_fresh = False
            elif self.bid_problem and setpoints.hash is not None:
                self._awaits_fresh = True
            given_kw = {} if self._awaits_fresh else _given_kw(setpoints)
            if self._resuming_kw is not None or self._bid_left_s() < 0:
                self._rebid()
            for name, device in self._devices.items():
                device.held_kw = None if device.problem else given_kw.get(name)
            self._accept(setpoints, self._bid_left_s() if left_s is None else min(left_s, self._bid_left_s()))
            self._prices.note(setpoints)
            self._command()

    def resume(self, setpoints: Setpoints, left_s: float) -> None:
        """After a restart: take up setpoints with so long to run, as each device's limits become known."""
        with self._lock:
            self._accept(setpoints, left_s)
            self._bid_at = self._now() + left_s - self._period_s
            self._resuming_kw = _given_kw(setpoints)

    def tick(self) -> None:
        """Call often, to stand in for a gate that does not come."""
        with self._lock:
            if self._bid_left_s() < -_GATE_OVERDUE_S:
                self._rebid()
                self._command()
            elif not self._is_fresh() and any(map(_is_commanded_afresh, self._devices.values())):
                self._command()
            elif self._resuming_kw:
                self._take_up(self._resuming_kw)

    def release(self) -> None:
        """Hand every device back to its own default, until the next setpoint."""
        with self._lock:
            self._acted_at = -math.inf
            self._command()

    def status(self) -> HouseholdStatus:
        with self._lock:
            devices = {name: _status_of(device) for name, device in self._devices.items()}
            if (latest := self._latest) is None:
                return HouseholdStatus(None, None, None, 0, devices)
            stale_for = int(latest.stale_for.max(initial=0 if self._is_fresh() else 1))
            return HouseholdStatus(latest.interval, latest.hash, latest.price, stale_for, devices)

    def _accept(self, setpoints: Setpoints, left_s: float) -> None:
        self._latest, self._acted_at = setpoints, self._now()
        self._period_ends_at = self._wall() + left_s
        self._fresh_until = self._now() + left_s + _GATE_JITTER_S if _are_fresh(setpoints) else -math.inf

    def _take_up(self, resuming_kw: dict[str, float]) -> None:
        """Limits are for the rest of the interval, since some of its energy has been spent."""
        outlook = self._prices.outlook(max(1.0, self._bid_left_s()) / 3600)
        for name in resuming_kw.keys() & self._devices.keys():
            device = self._devices[name]
            with suppress(DeviceProblem):
                device.bid = _checked_bid(device.port, outlook)
                device.held_kw, device.problem = resuming_kw.pop(name), None
                self._command()

    def _rebid(self) -> None:
        self._resuming_kw = None
        self._bid_at = self._now()
        outlook = self._prices.outlook(self._period_s / 3600)
        for name, device in self._devices.items():
            try:
                device.bid, device.problem = _checked_bid(device.port, outlook), None
            except DeviceProblem as problem:
                if device.problem is None:
                    log.warning("%s is bid as fixed load: %s", name, problem)
                device.bid, device.problem = [fixed(device.port.fixed_kw())], str(problem)
                device.held_kw = None

    def _bid_left_s(self) -> float:
        return self._bid_at + self._period_s - self._now()

    def _is_fresh(self) -> bool:
        return self._now() <= self._fresh_until

    def _command(self) -> None:
        host_is_silent = self._now() - self._acted_at > 2 * self._period_s + GRACE_S
        stale = not self._is_fresh()
        ends_at = self._wall() + self._bid_left_s() if stale else self._period_ends_at
        for device in self._devices.values():
            if device.held_kw is None or host_is_silent:
                device.port.command = None
            else:
                power_kw = float(np.clip(device.held_kw, *limits_kw(device.bid)))
                device.port.command = Command(power_kw, stale, ends_at, ends_at + GRACE_S)


def _is_commanded_afresh(device: _Device) -> bool:
    return device.port.command is not None and not device.port.command.stale


def _are_fresh(setpoints: Setpoints) -> bool:
    return len(setpoints.stale_for) > 0 and not setpoints.stale_for.any()


def _given_kw(setpoints: Setpoints) -> dict[str, float]:
    usable = ~setpoints.expired & ~np.isnan(setpoints.acted_at)
    rows = zip(setpoints.device[usable], setpoints.setpoint_kw[usable].tolist(), strict=True)
    return {setpoints.names[device]: power_kw for device, power_kw in rows}


def _checked_bid(port: Port, outlook: Outlook) -> list[Segment]:
    reading = port.reading()
    try:
        bid = [Segment(*map(float, segment)) for segment in port.model.bid(reading, outlook)]
    except Exception as error:  # models can be anyone's code, and one must not take the home down
        raise DeviceProblem(f"its model failed: {error!r}") from error
    rows = to_bids([("device", np.zeros(1, np.int32), bid)])
    if not 0 < len(bid) <= _MAX_SEGMENTS or len(rows.unsound_agents()):
        raise DeviceProblem("its model made a bid that is empty, reversed, too large or not a number")
    return bid


def _status_of(device: _Device) -> DeviceStatus:
    bid = [(float(high), float(low), float(start), float(end)) for high, low, start, end in device.bid]
    command = device.port.command
    return DeviceStatus(bid, None if command is None else command.setpoint_kw, device.problem)
