"""One agent's real devices, as the equipment of a host.

Rules:
- A device with a problem is bid as fixed load, left to its own default, and reported. It spoils no other bid.
  That load goes under another name, so that no journal can hand our guess back as the device's setpoint.
- So is every device while its owner has paused the home. The home still takes part, so nobody can tell.
- Unless its meter, or with none some device, has reported its power within the hour, the home takes no part.
  Its bid would be known to anyone, and yet would count as one of the homes that hide each other in a total.
- A home that takes no part, for that reason or another, runs on its own defaults from the next record.
- A bid is safe for one interval, so no command outlives its bid by more than a short grace. At each gate, or
  when a gate fails to come, the held setpoint is cut to the device's present limits and renewed.
- A fresh setpoint turns stale when its period ends. If the next gate has closed on time, it first runs on
  into its grace for a moment, since its successor is probably about to come.
- Bids and held setpoints alike are clipped to the main fuse and to the home's envelope. Only a duty passes
  those, and no price makes one: what a device may do without, it gives up by the market's floor or cap.
- After two shortages running, or two surpluses, generators narrow the limits that they hold within, and never
  their offers: see `generator`. Those count once the next record says the same, even with nothing to hold.
- A generator that the operator has taken out is commanded zero, whatever its limits and its readings.
- After a restart, a setpoint is taken up under the terms of its interval. It is stale while it has to be cut.
- A hold reads a second bid. A record that comes after it goes back to the first, or is taken up likewise.
- If the host's time leaps ahead, as after a suspension, then bids, setpoints and readings age as much.
- Renewal stops when the host stops speaking. If this whole process dies, the last command runs out by itself.
"""

import logging
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec
import numpy as np

from hushgrid.devices.adapters.port import PAUSED_S, Command, DeviceProblem, Port, SetBack, uptime
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import SwitchedHeatPump
from hushgrid.devices.models.model import Outlook, Segment, fixed, limits_kw, to_bids
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.plans import plan_kw
from hushgrid.devices.timed_model import TimedCalls
from hushgrid.market.bids import NO_LIMITS, Bids
from hushgrid.market.outlook import FIRST_OUTLOOK, SignedOutlook
from hushgrid.market.rewriting import ON_OR_OFF, clipped, held_within, is_base
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS, HomeTerms
from hushgrid.market.units import MAX_PRICE, Index, Limits

GRACE_S = 20.0
_GATE_JITTER_S = 0.5
_GATE_OVERDUE_S = 5.0
_PROMPT_CLEARING_S = GRACE_S / 2
_MAX_SEGMENTS = 64
_MAX_BIDS_KEPT = 8
_SAME_KW = 0.001
_FUSE_SHARE_TO_PLAN_ON = 0.6
"""The rest is for the load that nobody steers."""
_NO_READINGS = "no device has reported its power lately, or the meter has not; it joins once that has"

log = logging.getLogger(__name__)


class DeviceStatus(msgspec.Struct, frozen=True):
    bid: list[tuple[float, float, float, float]]
    """Segments: p_max_kw, p_min_kw, price_lo, price_hi."""
    setpoint_kw: float | None
    """None while it runs on its own default."""
    problem: str | None
    paused: bool = False
    """When it last bid."""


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
    is_resumed: bool = False
    """Its setpoint was taken up late, as after a restart, so `bid` is not the one that it came from."""
    paused: bool = False
    narrowed: list[Segment] | None = None
    """The part of a generator's bid that it may hold within, while a shortage or a surplus lasts."""
    must_reach_kw: float | None = None
    """Of a generator whose limits are narrowed, or has left its power behind, in a shortage or a surplus."""
    bidding: TimedCalls = field(default_factory=TimedCalls)
    planning: TimedCalls = field(default_factory=TimedCalls)
    """Apart, so that a late plan costs no bid."""

    @property
    def bid_or_guess(self) -> list[Segment]:
        """After a restart it has no bid until it is taken up, but it counts towards its home's limits."""
        return self.bid or [fixed(self.port.fixed_kw())]

    @property
    def is_unsteered(self) -> bool:
        return self.paused or self.problem is not None


class Household:
    def __init__(
        self,
        ports: Mapping[str, Port],
        period_s: float,
        now: Callable[[], float] = uptime,
        wall: Callable[[], float] = time.time,
        main_fuse_kw: float = math.inf,
        limits: Limits = (-MAX_PRICE, MAX_PRICE),
        objection: Callable[[Bids], str | None] = lambda _: None,
        since_gate_s: Callable[[int], float] = lambda _: 0.0,
        hosts_time: Callable[[], float] | None = None,
        pays_fee: Callable[[Index], bool] = lambda _: True,
    ) -> None:
        """`objection` says why the host will leave out those bids, if it will."""
        self._objection, self._pays_fee = objection, pays_fee
        self._devices = {name: _Device(port) for name, port in ports.items()}
        self._period_s, self._wall = period_s, wall
        self._slept_s = 0.0
        self._now: Callable[[], float] = lambda: now() + self._slept_s
        self._hosts_time = hosts_time or self._now
        self._hosts_offset_s = math.inf
        """From `_now`, at the latest bid or setpoint."""
        self._since_gate_s = since_gate_s
        """Of that interval, or a later one that is under way. A bid lasts from then, even a late one."""
        self._outlook, self._terms = FIRST_OUTLOOK, NO_TERMS
        self._main_fuse_kw, self._limits = main_fuse_kw, limits
        self._agent: Index = np.full(1, -1, np.int32)
        self._interval = 0
        self._bid_room_kw = math.inf, math.inf
        """Of the latest bid: see `_room_kw`."""
        self._bids_made: deque[tuple[float, list[list[Segment]]]] = deque(maxlen=_MAX_BIDS_KEPT)
        """For this interval: when each lapses, and every device's part."""
        self._lock = threading.Lock()
        self._bid_at = self._acted_at = -math.inf
        self._latest: Setpoints | None = None
        self._imbalance_before_kw = 0.0
        """Of the interval before theirs."""
        self._fresh_until = -math.inf
        self._period_ends_at = 0.0
        """Unix seconds. Of the latest setpoints."""
        self._period_over_at = -math.inf
        """The same, in uptime."""
        self._set_back = SetBack(self._now, wall)
        """Since they came."""
        self._resuming_kw: dict[str, float] | None = None
        """Between a restart and the next bid: the setpoints of the devices that have yet to be heard from."""
        self.bid_problem: str | None = None
        """Why the latest bid takes no part."""
        self.awaits_fresh = False
        """It sat out a record. The host still has older setpoints, but the devices have been let go."""

    @property
    def has_a_problem(self) -> bool:
        """With any device, at the latest bid."""
        return any(device.problem for device in self._devices.values())

    def take_terms(self, terms: HomeTerms) -> None:
        """For a household that takes no outlook, and so no fee. It still has its envelope."""
        self.take_outlook(FIRST_OUTLOOK, replace(terms, fee=0.0))

    def take_outlook(self, outlook: SignedOutlook, terms: HomeTerms) -> None:
        with self._lock:
            self._outlook, self._terms = outlook, terms

    def bids(self, interval: int, agents: Index) -> Bids:
        with self._lock:
            self._count_sleep(anew=True)
            if self._is_fresh() and self._bid_at <= self._acted_at:
                self._fresh_until = self._now() + min(_PROMPT_CLEARING_S, self._period_s / 10)
            has_readings = self._has_readings()
            if interval != self._interval:
                self._bids_made.clear()
            self._interval = interval
            self._agent = agents[:1] if len(agents) else self._agent
            self._rebid()
            self._bids_made.append((self._bid_at + self._period_s, self._present_bids()))
            self._command()
            bids = self._rows() if len(agents) else to_bids([])
            if len(agents) and any(device.narrowed for device in self._devices.values()):
                bids = replace(bids, physical_kw=self._rows(narrowed=True).physical_limits_kw)
            problems = None if has_readings else _NO_READINGS, self._objection(bids)
            self.bid_problem = "; and ".join(filter(None, problems)) or None
            if has_readings:
                return bids
            log.warning("this home sits out interval %d: %s", interval, self.bid_problem)
            return replace(bids, price_lo=np.full_like(bids.price_lo, np.nan))  # which a host leaves out

    def act(self, setpoints: Setpoints, left_s: float | None = None) -> None:
        """`left_s` of their interval, if known. After a late gate that is less than the bid is good for."""
        with self._lock:
            self._count_sleep(anew=True)
            lacked_envelope = self._agent[0] < 0
            self._learn_agent(setpoints)
            self.awaits_fresh |= bool(self.bid_problem) and setpoints.hash is not None
            given_kw = self._to_follow_kw(setpoints)
            if lacked_envelope or self._resuming_kw is not None or self._bid_left_s() < 0:
                self._rebid()
            self._accept(setpoints, self._bid_left_s() if left_s is None else min(left_s, self._bid_left_s()))
            for name, device in self._devices.items():
                device.is_resumed = False
                otherwise_kw = device.must_reach_kw if self._lasting_imbalance_kw() else None
                device.held_kw = given_kw.get(_label(name, device), otherwise_kw)
                if device.is_unsteered:
                    device.held_kw = None
            if _are_fresh(setpoints) and setpoints.interval == self._interval and self._cuts_a_setpoint():
                self._go_back_to_their_bid()
            self._command()

    def resume(self, setpoints: Setpoints, left_s: float, bids: Bids | None = None) -> None:
        """After a restart: take up setpoints with so long to run, as each device's limits become known.

        `bids` are those of their interval, if the journal has them.
        """
        with self._lock:
            self._interval = setpoints.interval
            self._learn_agent(setpoints)
            self._accept(setpoints, left_s)
            self._bid_at = self._now() + left_s - self._period_s
            self._resuming_kw = self._to_follow_kw(setpoints)
            for name, device in self._devices.items():
                device.held_kw = None
                device.port.offered_kw = _offered_kw(bids, _label(name, device))
            self._take_up(self._resuming_kw)
            self._command()

    def recall_offers(self, bids: Bids) -> None:
        """After a restart: the latest bids of the life before."""
        with self._lock:
            for name, device in self._devices.items():
                device.port.offered_before_kw = _offered_kw(bids, _label(name, device))

    def tick(self) -> None:
        """Call often, to stand in for a gate that does not come."""
        with self._lock:
            self._count_sleep(anew=self._hosts_offset_s == math.inf)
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
            is_fresh = self._is_fresh() and not any(map(_is_commanded_stale, self._devices.values()))
            stale_for = int(latest.stale_for.max(initial=0 if is_fresh else 1))
            return HouseholdStatus(latest.interval, latest.hash, latest.price, stale_for, devices)

    def plans(self) -> tuple[Outlook, dict[str, list[float]]]:
        """The outlook of the latest bid, and each device's power in the hours of its forecast."""
        with self._lock:
            outlook = self._outlook_over(self._period_s)
        plans: dict[str, list[float]] = {name: [] for name in self._devices}
        for name, device in self._devices.items():
            with suppress(Exception):  # a missing reading, or anyone's model, costs only its own plan
                if not device.port.paused:
                    model, reading = device.port.model, device.port.reading()
                    plans[name] = device.planning.run(model, partial(plan_kw, model, reading, outlook))
        return outlook, plans

    def _count_sleep(self, anew: bool) -> None:
        """The order of the readings is such that being held up between two never counts."""
        if (slept_s := self._hosts_time() - self._now() - self._hosts_offset_s) > PAUSED_S:
            self._slept_s += slept_s
            for device in self._devices.values():
                device.port.slept_s = self._slept_s
        if anew:
            self._hosts_offset_s = -self._now() + self._hosts_time()

    def _has_readings(self) -> bool:
        """An idle battery or inverter reports a zero that anyone could guess, so a meter has to be heard.

        So do panels at night. Of several meters `base` is the house's, and with none of that name any may be.
        """
        ports = [device.port for device in self._devices.values()]
        meters = {name: each.port for name, each in self._devices.items() if _is_a_meter(each)}
        if all(isinstance(port.model, Generator) for port in ports):  # it is public, and hides nobody
            return any(port.has_reported_power for port in ports)
        if "base" in meters:
            return meters["base"].knows_power
        if meters:
            return all(port.knows_power for port in meters.values())
        return any(port.knows_power for port in ports)

    def _learn_agent(self, setpoints: Setpoints) -> None:
        """Its envelope goes by its number."""
        if self._agent[0] < 0 and len(setpoints.agent):  # it has not bid since a restart
            self._agent = setpoints.agent[:1]

    def _to_follow_kw(self, setpoints: Setpoints) -> dict[str, float]:
        self.awaits_fresh &= not _are_fresh(setpoints)
        return {} if self.awaits_fresh else _given_kw(setpoints)

    def _accept(self, setpoints: Setpoints, left_s: float) -> None:
        if (latest := self._latest) and latest.interval != setpoints.interval:
            self._imbalance_before_kw = latest.imbalance_kw or 0.0
        self._latest, self._acted_at = setpoints, self._now()
        self._period_ends_at, self._period_over_at = self._wall() + left_s, self._now() + left_s
        self._set_back = SetBack(self._now, self._wall)
        self._fresh_until = self._now() + left_s + _GATE_JITTER_S if _are_fresh(setpoints) else -math.inf

    def _take_up(self, resuming_kw: dict[str, float]) -> None:
        """Limits are for the rest of the interval, since some of its energy has been spent."""
        awaited = len(resuming_kw)
        self._bid_room_kw = self._room_kw()
        outlook = self._outlook_over(max(1.0, self._bid_left_s()))._replace(room_kw=0.0)
        for name, device in self._devices.items():
            if (label := _label(name, device)) not in resuming_kw:
                continue
            with suppress(DeviceProblem):
                device.bid = self._bid_of(device, outlook)
                device.held_kw, device.problem = resuming_kw.pop(label), None
                self._mark_resumed(device)
        if len(resuming_kw) < awaited:
            self._command()

    def _mark_resumed(self, device: _Device) -> None:
        if device.held_kw is None:
            return
        device.is_resumed = True
        if isinstance(device.port.model, BaseLoad):  # a reading is no limit
            device.bid = [fixed(device.held_kw)]
        elif isinstance(device.port.model, Car | Solar) and self._is_fresh():
            device.bid = _reaching(device.bid, device.held_kw)

    def _go_back_to_their_bid(self) -> None:
        """Any that has not lapsed is safe. The fuse still goes by the newest reading."""
        present = self._present_bids()
        for lapses_at, bids in reversed(self._bids_made):
            if self._now() < lapses_at:
                self._put_back(bids)
                if not self._cuts_a_setpoint():
                    return
        self._put_back(present)
        for device in self._devices.values():
            self._mark_resumed(device)

    def _present_bids(self) -> list[list[Segment]]:
        return [device.bid_or_guess for device in self._devices.values()]

    def _put_back(self, bids: list[list[Segment]]) -> None:
        for device, bid in zip(self._devices.values(), bids, strict=True):
            if not device.is_unsteered:
                device.bid, device.port.offered_kw = bid, -float(limits_kw(bid)[0])

    def _cuts_a_setpoint(self) -> bool:
        return any(map(_is_cut, self._devices.values(), self._powers_kw()))

    def _powers_kw(self) -> list[float]:
        rows = self._rows()
        held_kw = np.array([device.held_kw or 0.0 for device in self._devices.values()])
        return list(map(float, held_within(rows, rows.device, held_kw)))

    def _rebid(self) -> None:
        self._resuming_kw = None
        self._bid_at = self._now() - self._since_gate_s(self._interval)
        self._bid_room_kw = self._room_kw()
        outlook = self._outlook_over(self._period_s)._replace(room_kw=0.0)
        for name, device in self._devices.items():
            try:
                device.bid, device.problem = self._bid_of(device, outlook), None
            except DeviceProblem as problem:
                if device.problem is None:
                    log.warning("%s is bid as fixed load: %s", name, problem)
                device.problem = str(problem)
            device.paused = device.port.paused and not isinstance(device.port.model, BaseLoad)
            if device.is_unsteered:
                device.bid, device.held_kw = [fixed(device.port.fixed_kw())], None
            device.port.offered_kw = -float(limits_kw(device.bid)[0])
            device.narrowed = device.must_reach_kw = None
        if imbalance_kw := self._lasting_imbalance_kw():
            self._move_generators(outlook, is_short=imbalance_kw > 0)
        self._give_cars_the_room(outlook)
        self._keep_cars_within_the_fuse()

    def _bid_of(self, device: _Device, outlook: Outlook) -> list[Segment]:
        """A generator's prices are its owner's. The others' follow the outlook, which a spike widens."""
        bid = _checked_bid(device, outlook)
        if isinstance(device.port.model, Generator):
            return bid
        floor, cap = self._limits
        return [_given_up_by(segment, floor, cap + outlook.fee) for segment in bid]

    def _lasting_imbalance_kw(self) -> float:
        """That of the latest setpoints, if the interval before theirs had one of the same kind."""
        imbalance_kw = (self._latest.imbalance_kw or 0.0) if self._latest else 0.0
        return imbalance_kw if imbalance_kw * self._imbalance_before_kw > 0 else 0.0

    def _move_generators(self, outlook: Outlook, is_short: bool) -> None:
        """Only into the room that fuse and envelope leave."""
        floor, cap = self._limits
        outlook = outlook._replace(shortage_at=cap) if is_short else outlook._replace(surplus_at=floor)
        import_kw, export_kw = self._bid_room_kw
        for device in self._devices.values():
            if not isinstance(device.port.model, Generator) or device.is_unsteered:
                continue
            rows = self._rows(narrowed=True)
            duty_kw = rows.power_kw(-np.inf if is_short else np.inf, self._limits)[~is_base(rows)].sum()
            room_kw = max(0.0, export_kw + duty_kw if is_short else import_kw - duty_kw)
            with suppress(DeviceProblem):  # it fell silent a moment ago
                narrowed = self._bid_of(device, outlook._replace(room_kw=room_kw))
                device.narrowed = None if narrowed == device.bid else narrowed
            power_kw = min(0.0, device.port.fixed_kw())
            nearest_kw = float(np.clip(power_kw, *limits_kw(device.narrowed or device.bid)))
            if device.narrowed or not math.isclose(nearest_kw, power_kw):
                device.must_reach_kw = nearest_kw

    def _give_cars_the_room(self, outlook: Outlook) -> None:
        """For "charge now", which is no duty. Every car bids again, or timing would show who chose it."""
        counted = [device for device in self._devices.values() if not isinstance(device.port.model, BaseLoad)]
        for device in counted:
            if isinstance(device.port.model, Car) and not device.is_unsteered:
                taken_kw = sum(max(0.0, float(limits_kw(each.bid)[0])) for each in counted)
                room_kw = max(0.0, min(self._bid_room_kw[0], float(outlook.import_kw)) - taken_kw)
                with suppress(DeviceProblem):  # it fell silent a moment ago
                    device.bid = self._bid_of(device, outlook._replace(room_kw=room_kw))

    def _keep_cars_within_the_fuse(self) -> None:
        """Any power at all means a car's least current for a while, and a fuse goes by no average.

        One car waits at a time, since its room then goes to the next.
        """
        devices = list(self._devices.values())
        least_kw = np.array([_least_kw_if_it_can_wait(device) for device in devices])
        for _ in range(np.count_nonzero(least_kw)):
            rows = self._rows()
            most_kw = np.bincount(rows.device, rows.p_max_kw, len(devices))
            beyond_kw = np.where((least_kw > 0) & (most_kw > _SAME_KW), np.maximum(least_kw - most_kw, 0), 0)
            if beyond_kw.sum() > max(0.0, self._main_fuse_kw - most_kw.sum()) + _SAME_KW:
                device = devices[beyond_kw.argmax()]
                device.bid = [segment._replace(p_max_kw=segment.p_min_kw) for segment in device.bid]

    def _outlook_over(self, seconds: float) -> Outlook:
        outlook = Outlook.of(self._outlook, self._interval, self._period_s / 3600)
        outlook = outlook._replace(starts_at=self._bid_at + self._period_s - seconds)
        import_kw = min(self._envelope_kw()[0], _FUSE_SHARE_TO_PLAN_ON * self._main_fuse_kw)
        return outlook._replace(interval_h=seconds / 3600, fee=self._fee(), import_kw=import_kw)

    def _fee(self) -> float:
        return self._terms.fee if self._terms.fee and self._pays_fee(self._agent) else 0.0

    def _envelope_kw(self) -> list[float]:
        return [limit_kw.item() for limit_kw in self._terms.envelopes_of(self._agent)]

    def _room_kw(self) -> tuple[float, float]:
        """The most that the devices other than `base` may draw together, and the most that they may give."""
        ports = (device.port for device in self._devices.values())
        base_kw = sum(port.fixed_kw() for port in ports if isinstance(port.model, BaseLoad))
        import_kw, export_kw = self._envelope_kw()
        return min(import_kw, self._main_fuse_kw - base_kw), min(export_kw, self._main_fuse_kw + base_kw)

    def _rows(self, narrowed: bool = False) -> Bids:
        bids = to_bids(
            (
                _label(name, device) + " (unsteered)" * device.is_unsteered,
                self._agent,
                device.narrowed if narrowed and device.narrowed else device.bid_or_guess,
            )
            for name, device in self._devices.items()
        )
        import_kw, export_kw = (np.full(len(bids.agent), room_kw) for room_kw in self._bid_room_kw)
        return clipped(bids, import_kw, export_kw, NO_LIMITS)

    def _bid_left_s(self) -> float:
        return self._bid_at + self._period_s - self._now()

    def _is_fresh(self) -> bool:
        return self._now() <= self._fresh_until

    def _is_switched_off(self) -> bool:
        return self._latest is not None and self._agent[0] in self._latest.switched_off

    def _command(self) -> None:
        host_is_silent = self._now() - self._acted_at > 2 * self._period_s + GRACE_S
        stale = not self._is_fresh()
        period_ends_at = self._period_ends_at - self._set_back.seconds()
        ends_at = self._wall() + self._bid_left_s() if stale else period_ends_at
        is_out = self._is_switched_off()
        powers_kw = self._powers_kw()
        left_s = self._bid_left_s() if stale else self._period_over_at - self._now()
        for device, power_kw in zip(self._devices.values(), powers_kw, strict=True):
            if is_out and not host_is_silent:
                device.port.spare_kw = 0.0
                device.port.give(Command(0.0, stale, ends_at, ends_at + GRACE_S), left_s)
            elif device.held_kw is None or host_is_silent:
                device.port.command = None
            else:
                device.port.spare_kw = self._spare_kw(device, powers_kw)
                is_stale = stale or (device.is_resumed and _is_cut(device, power_kw))
                device.port.give(Command(power_kw, is_stale, ends_at, ends_at + GRACE_S), left_s)

    def _spare_kw(self, device: _Device, powers_kw: list[float]) -> float:
        """A solar device's share of what the home could give beyond those powers, if the sun grows.

        At a price that it would not take, that is nothing, even if it bid nothing. Exports earn no fee.
        """
        model, price = device.port.model, self._latest.price if self._latest else None
        devices, room_kw = self._devices.values(), self._bid_room_kw[1]
        if isinstance(model, Solar) and price is not None and price < model.curtail_below_price:
            if price + self._fee() < model.curtail_below_price:
                return 0.0
            room_kw = min(room_kw, sum(each.port.fixed_kw() for each in devices if _is_a_meter(each)))
        net_kw = sum(kw for each, kw in zip(devices, powers_kw, strict=True) if not _is_a_meter(each))
        return max(0.0, room_kw + net_kw) / max(
            1, sum(isinstance(each.port.model, Solar) for each in devices)
        )


def _given_up_by(segment: Segment, floor: float, cap: float) -> Segment:
    """So that it gives nothing at the floor, and takes nothing at the cap, but what it must."""
    most_kw, least_kw, low, high = map(float, segment)
    if least_kw < min(most_kw, 0.0):
        low, high = max(low, floor), max(high, floor)
    if most_kw > max(least_kw, 0.0):
        low, high = min(low, cap), min(high, cap)
    return Segment(most_kw, least_kw, low, high)


def _label(name: str, device: _Device) -> str:
    """Its name in a bid, which tells the host what an envelope does not count, and what it can't cut."""
    if isinstance(device.port.model, SwitchedHeatPump):
        return name + ON_OR_OFF
    return f"base ({name})" if isinstance(device.port.model, BaseLoad) and name != "base" else name


def _least_kw_if_it_can_wait(device: _Device) -> float:
    """Of a car that has no duty. Zero for any other device."""
    if not isinstance(car := device.port.model, Car) or device.is_unsteered or limits_kw(device.bid)[0]:
        return 0.0
    return float(car.min_amps * car.kw_per_amp)


def _is_a_meter(device: _Device) -> bool:
    return isinstance(device.port.model, BaseLoad)


def _is_commanded_afresh(device: _Device) -> bool:
    return device.port.command is not None and not device.port.command.stale


def _is_commanded_stale(device: _Device) -> bool:
    return device.port.command is not None and device.port.command.stale


def _reaching(bid: list[Segment], setpoint_kw: float) -> list[Segment]:
    """For a device that stops short by itself: a car that needs less by now, or panels with less sun."""
    least_kw, most_kw = map(float, limits_kw(bid))
    more_kw, less_kw = max(0.0, setpoint_kw - max(most_kw, 0.0)), min(0.0, setpoint_kw - min(least_kw, 0.0))
    return [*bid, Segment(more_kw, less_kw, *bid[-1][2:])] if more_kw or less_kw else bid


def _is_cut(device: _Device, power_kw: float) -> bool:
    return device.held_kw is not None and abs(power_kw - device.held_kw) > _SAME_KW


def _offered_kw(bids: Bids | None, label: str) -> float:
    if bids is None or label not in bids.names:
        return 0.0
    return -float(bids.physical_limits_kw[bids.device == bids.names.index(label), 0].sum())


def _are_fresh(setpoints: Setpoints) -> bool:
    return len(setpoints.stale_for) > 0 and not setpoints.stale_for.any()


def _given_kw(setpoints: Setpoints) -> dict[str, float]:
    usable = ~setpoints.expired & ~np.isnan(setpoints.acted_at)
    rows = zip(setpoints.device[usable], setpoints.setpoint_kw[usable].tolist(), strict=True)
    return {setpoints.names[device]: power_kw for device, power_kw in rows}


def _checked_bid(device: _Device, outlook: Outlook) -> list[Segment]:
    outlook = outlook._replace(read_at=device.port.read_at())
    model, reading = device.port.model, device.port.reading()

    def segments() -> list[Segment]:
        return [Segment(*map(float, segment)) for segment in model.bid(reading, outlook)]

    try:
        bid = device.bidding.run(model, segments)
    except DeviceProblem:
        raise
    except Exception as error:  # models can be anyone's code, and one must not take the home down
        raise DeviceProblem(f"its model failed: {error!r}") from error
    rows = to_bids([("device", np.zeros(1, np.int32), bid)])
    if not 0 < len(bid) <= _MAX_SEGMENTS or len(rows.unsound_agents()):
        raise DeviceProblem("its model made a bid that is empty, reversed, too large or not a number")
    return bid


def _status_of(device: _Device) -> DeviceStatus:
    bid = [(float(high), float(low), float(start), float(end)) for high, low, start, end in device.bid]
    command = device.port.command
    return DeviceStatus(bid, None if command is None else command.setpoint_kw, device.problem, device.paused)
