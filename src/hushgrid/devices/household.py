"""One agent's real devices, as the equipment of a host: when they bid, and for how long a setpoint holds.

`bidding` makes the bid, and `commanding` passes the setpoints on. The rules here are:
- Unless its meter, or with none some device, has reported its power within the hour, the home takes no part.
  Its bid would be known to anyone, and yet would count as one of the homes that hide each other in a total.
- A home that takes no part, for that reason or another, runs on its own defaults from the next record.
- A bid is safe for one interval, so no command outlives its bid by more than a short grace. At each gate, or
  when a gate fails to come, the held setpoint is cut to the device's present limits and renewed.
- A fresh setpoint turns stale when its period ends. If the next gate has closed on time, it first runs on
  into its grace for a moment, since its successor is probably about to come.
- While setpoints are only held, the owner's choices count at once, since the market has balanced nothing.
- Only a record starts or stops an engine, and no bid does: see `generating`.
- A generator's narrowed limits count once a record shows the same imbalance, even with nothing to hold.
- A generator that the operator has taken out is commanded zero, whatever its limits and its readings.
  In the ramp before an outage it still takes part, and is bid down to zero.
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
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np

from hushgrid.devices.adapters.port import PAUSED_S, DeviceProblem, Port, SetBack, uptime
from hushgrid.devices.appliance import Appliance
from hushgrid.devices.bidding import FUSE_SHARE_TO_PLAN_ON, Bidder
from hushgrid.devices.commanding import GRACE_S, Commander, Lapse, Orders
from hushgrid.devices.decisions import Decision, decided
from hushgrid.devices.generating import Generators
from hushgrid.devices.limits import SAME_KW, Room
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.engine import Engine, expected_prices
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.modal_battery import ModalBattery
from hushgrid.devices.models.model import Outlook, Segment, fixed, limits_kw, power_at, to_bids
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.phases import Fuse
from hushgrid.devices.plans import plan_kw
from hushgrid.devices.reports import (
    BLIND,
    Gaps,
    HouseholdStatus,
    LateCars,
    status_of,
    why_cut,
    why_not_charged,
)
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import FIRST_OUTLOOK, SignedOutlook
from hushgrid.market.rewriting import held_within, with_fee
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS, HomeTerms
from hushgrid.market.units import MAX_PRICE, Floats, Index, Limits

_GATE_JITTER_S = 0.5
_GATE_OVERDUE_S = 5.0
_PROMPT_CLEARING_S = GRACE_S / 2
_BUSY_S = 0.25
_MAX_BIDS_KEPT = 8
_HURRIED = "hurried"
"""Kept by a car's port while the setpoint that it holds came from "charge now"."""
_NO_READINGS = "no device has reported its power lately, or the meter has not; it joins once that has"

log = logging.getLogger(__name__)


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
        includes: Mapping[str, Sequence[str]] = {},
        main_fuse: Fuse | None = None,
        rating_of: Callable[[Index], Floats] | None = None,
    ) -> None:
        """`objection` says why the host will leave out those bids, if it will.

        `includes` names the devices that each meter also measures, where the home's file says so.
        `main_fuse` is kept on each phase, and `main_fuse_kw` only as a sum.
        `rating_of` gives the rating that bids are cut to. A generator, which is public, needs none.
        """
        self._objection, self._pays_fee = objection, pays_fee
        self._rating_of, self._limits = rating_of, limits
        self._bidder = Bidder(ports, period_s, main_fuse_kw, limits, includes, main_fuse)
        self._commander = Commander(self._bidder, period_s)
        self._devices = self._bidder.devices
        self.generators = Generators(self._devices, period_s, self._bidder.settle_s)
        self._period_s, self._wall = period_s, wall
        self._slept_s = 0.0
        self._now: Callable[[], float] = lambda: now() + self._slept_s
        self._hosts_time = hosts_time or self._now
        self._hosts_offset_s = math.inf
        """From `_now`, at the latest bid or setpoint."""
        self._since_gate_s = since_gate_s
        """Of that interval, or a later one that is under way. A bid lasts from then, even a late one."""
        self._outlook, self._terms = FIRST_OUTLOOK, NO_TERMS
        self._interval = 0
        self._bids_made: deque[tuple[float, list[list[Segment]]]] = deque(maxlen=_MAX_BIDS_KEPT)
        """For this interval: when each lapses, and every device's part."""
        self._models = self._present_models()
        """Of the latest bid. An owner's choice replaces one."""
        self._chosen = self._present_choices()
        self._lock = threading.Lock()
        self._bid_at = self._acted_at = self._judged_at = -math.inf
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
        self._late_cars = LateCars(self._bidder)
        self._gaps = Gaps(self._devices)
        self._carless: set[Appliance] = set()
        self._is_released = False
        self.bid_problem: str | None = None
        """Why the latest bid takes no part."""
        self.is_bid_fixed = False
        """A relief has fixed the bid that its setpoints come from, so their price says nothing of them."""
        self.awaits_fresh = False
        """It sat out a record. The host still has older setpoints, but the devices have been let go."""

    @property
    def has_a_problem(self) -> bool:
        """With any device, at the latest bid."""
        return any(device.problem for device in self._devices)

    def take_outlook(self, outlook: SignedOutlook, terms: HomeTerms) -> None:
        with self._lock:
            self._outlook, self._terms = outlook, terms

    def bids(self, interval: int, agents: Index) -> Bids:
        with self._lock:
            self._count_sleep(anew=True)
            if self._is_fresh() and self._bid_at <= self._acted_at:
                self._fresh_until = self._now() + min(_PROMPT_CLEARING_S, self._period_s / 10)
            has_readings = self._bidder.has_readings()
            if interval != self._interval:
                self._bids_made.clear()
            self._interval = interval
            if len(agents):
                self._be_agent(agents)
            self._rebid()
            self._bids_made.append((self._bid_at + self._period_s, self._present_bids()))
            self._command()
            bids = self._rows() if len(agents) else to_bids([])
            if len(agents) and any(each.narrowed or each.must_reach_kw is not None for each in self._devices):
                bids = replace(bids, physical_kw=self._limits_for_holding_kw())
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
            lacked_envelope = self._bidder.agent[0] < 0
            self._learn_agent(setpoints)
            self.awaits_fresh |= bool(self.bid_problem) and setpoints.hash is not None
            given_kw = self._to_follow_kw(setpoints)
            if lacked_envelope or self._resuming_kw is not None or self._bid_left_s() < 0:
                self._rebid()
            self._accept(setpoints, self._bid_left_s() if left_s is None else min(left_s, self._bid_left_s()))
            may_step = self._lasting_imbalance_kw() and self._bidder.agent[0] not in setpoints.must_hold
            for device, model in zip(self._devices, self._models, strict=True):
                device.is_resumed = False
                otherwise_kw = device.must_reach_kw if may_step else None
                device.held_kw = None if device.is_let_go else given_kw.get(device.bid_label, otherwise_kw)
                if isinstance(model, Car) and (model.charge_now or _are_fresh(setpoints)):
                    device.port.kept[_HURRIED] = float(model.charge_now)
            self._commit(setpoints, {it.label: it.held_kw for it in self._devices if it.held_kw is not None})
            if _are_fresh(setpoints) and setpoints.interval == self._interval and self._cuts_a_setpoint():
                self._go_back_to_their_bid()
            if _are_fresh(setpoints) and setpoints.price is not None:
                self._note_decisions(setpoints.price)
            self._command()

    def resume(self, setpoints: Setpoints, left_s: float) -> None:
        """After a restart: take up setpoints with so long to run, as each device's limits become known."""
        with self._lock:
            self._interval = setpoints.interval
            self._learn_agent(setpoints)
            self._accept(setpoints, left_s)
            self._bid_at = self._now() + left_s - self._period_s
            self._resuming_kw = self._to_follow_kw(setpoints)
            for device in self._devices:
                device.held_kw = None
            self._commit(setpoints, self._resuming_kw)
            self._take_up(self._resuming_kw)
            self._command()

    def tick(self) -> bool:
        """Call often, to keep the limits between gates, and to stand in for a gate that does not come.

        Returns False, and does nothing, while a bid is held up by an owner's model. So should its caller.
        """
        if not self._lock.acquire(timeout=_BUSY_S):
            return False
        try:
            self._tick()
        finally:
            self._lock.release()
        return True

    def release(self) -> None:
        """Hand every device back to its own default, until the next setpoint."""
        with self._lock:
            self._is_released = True
            self._command()

    def status(self) -> HouseholdStatus:
        with self._lock:
            devices = {it.name: status_of(it, self._period_s, *self._notes(it)) for it in self._devices}
            if (latest := self._latest) is None:
                return HouseholdStatus(None, None, None, 0, devices)
            is_fresh = self._is_fresh() and not any(each.is_resumed for each in self._commander.orders.cut)
            stale_for = int(latest.stale_for.max(initial=0 if is_fresh else 1))
            return HouseholdStatus(latest.interval, latest.hash, latest.price, stale_for, devices)

    def net_kw(self) -> float:
        """What the whole house draws now, by the readings that it has."""
        with self._lock:
            meters = {own: it for own, it in self._bidder.meters.items() if _is_heard(own)}
            included = {device for meter in meters.values() for device in meter.included}
            others = (each for each in self._bidder.counted if each in included or _is_heard(each))
            return sum(it.rest_kw() for it in meters.values()) + sum(each.port.fixed_kw() for each in others)

    def plans(self) -> tuple[Outlook, dict[str, list[float]]]:
        """The outlook of the latest bid, and each device's power in the hours of its forecast."""
        with self._lock:
            outlook = self._outlook_over(self._period_s)
        plans: dict[str, list[float]] = {device.name: [] for device in self._devices}
        for device in self._devices:
            with suppress(Exception):  # a missing reading, or anyone's model, costs only its own plan
                if not device.port.paused:
                    model, reading = device.port.model, device.port.reading()
                    plans[device.name] = device.planning.run(model, partial(plan_kw, model, reading, outlook))
        return outlook, plans

    def _tick(self) -> None:
        self._count_sleep(anew=self._hosts_offset_s == math.inf)
        for meter in self._bidder.meters.values():
            meter.watch()
        has_moved = bool(self._latest or self._bids_made) and self.generators.watch(self._interval)
        lost = {device for device in self._devices if device.has_lost_its_car}
        lost, self._carless = lost - self._carless, lost
        if has_moved or lost:
            self._command()
        is_held = not self._is_fresh()
        if self._bid_left_s() < -_GATE_OVERDUE_S:
            self._rebid()
            self._command()
        elif is_held and self._resuming_kw is None and self._chosen != self._present_choices():
            self._make_bids(is_new_interval=False)
            self._command()
        elif is_held and not self._commander.orders.is_stale:
            self._command()
        elif self._resuming_kw:
            self._take_up(self._resuming_kw)
        envelope, lapse = self._envelope(), self._lapse(self._commander.orders)
        self._commander.keep_up(envelope, lapse, self._bid_left_s(), self._now())
        self._late_cars.look(envelope)

    def _count_sleep(self, anew: bool) -> None:
        """The order of the readings is such that being held up between two never counts."""
        if (slept_s := self._hosts_time() - self._now() - self._hosts_offset_s) > PAUSED_S:
            self._slept_s += slept_s
            for device in self._devices:
                device.port.slept_s = self._slept_s
        if anew:
            self._hosts_offset_s = -self._now() + self._hosts_time()

    def _learn_agent(self, setpoints: Setpoints) -> None:
        """Its envelope and its rating go by its number."""
        if self._bidder.agent[0] < 0 and len(setpoints.agent):  # it has not bid since a restart
            self._be_agent(setpoints.agent)

    def _be_agent(self, agents: Index) -> None:
        self._bidder.agent = agents[:1]
        if self._rating_of:
            self._bidder.rating_kw = self._rating_of(agents[:1]).item()

    def _to_follow_kw(self, setpoints: Setpoints) -> dict[str, float]:
        self.awaits_fresh &= not _are_fresh(setpoints)
        return {} if self.awaits_fresh else _given_kw(setpoints)

    def _accept(self, setpoints: Setpoints, left_s: float) -> None:
        if (latest := self._latest) and latest.interval != setpoints.interval:
            self._imbalance_before_kw = latest.imbalance_kw or 0.0
        self._latest, self._acted_at, self._is_released = setpoints, self._now(), False
        for device in self._devices:
            device.is_switched_off = self._is_switched_off()
        self._period_ends_at, self._period_over_at = self._wall() + left_s, self._now() + left_s
        self._set_back = SetBack(self._now, self._wall)
        self._fresh_until = self._now() + left_s + _GATE_JITTER_S if _are_fresh(setpoints) else -math.inf
        self._commander.guard.ease()

    def _commit(self, setpoints: Setpoints, given_kw: Mapping[str, float]) -> None:
        self.generators.commit(
            setpoints.interval, given_kw, _are_fresh(setpoints), setpoints.imbalance_kw or 0.0
        )
        self.generators.watch(self._interval)

    def _take_up(self, resuming_kw: dict[str, float]) -> None:
        """Limits are for the rest of the interval, since some of its energy has been spent."""
        awaited = len(resuming_kw)
        self.generators.watch(self._interval)
        self._bidder.rooms = self._bidder.present_rooms(self._envelope())
        outlook = self._outlook_over(max(1.0, self._bid_left_s()))._replace(room_kw=0.0)
        for device in self._devices:
            if device.label not in resuming_kw:
                continue
            with suppress(DeviceProblem):
                device.bid = self._bidder.bid_of(device, outlook)
                device.held_kw, device.problem = resuming_kw.pop(device.label), None
                self._bidder.cover_its_hold(device, outlook)
                self._mark_resumed(device)
        if len(resuming_kw) < awaited:
            self._commander.guard.ease()
            self._command()

    def _mark_resumed(self, device: Appliance) -> None:
        if device.held_kw is None or device.is_unsteered:
            return
        device.is_resumed = True
        if device.is_meter:  # a reading is no limit
            device.bid = [fixed(device.held_kw)]
        elif isinstance(model := device.port.model, Generator) and self._is_fresh():  # it keeps its own ramp
            device.bid = _covering(device.bid, max(device.held_kw, -float(model.max_kw)))
        elif isinstance(device.port.model, Car | Solar) and self._is_fresh():
            device.bid = _reaching(device.bid, device.held_kw)

    def _note_decisions(self, price: float) -> None:
        rows, fee = self._rows(), self._fee()
        rows = with_fee(rows, fee, np.ones(len(rows.agent), np.bool_)) if fee else rows
        columns = np.column_stack([rows.p_max_kw, rows.p_min_kw, rows.price_lo, rows.price_hi])
        for place, device in enumerate(self._devices):
            device.decision = None
            if (
                device.held_kw is not None
                and device.own_bid
                and not (device.is_resumed or device.is_unsteered)
            ):
                offered = [Segment(*row) for row in columns[rows.device == place].tolist()]
                decision = decided(device.own_bid, offered, device.held_kw, price, fee)
                device.decision = Decision("relief") if self.is_bid_fixed else decision

    def _go_back_to_their_bid(self) -> None:
        """Any that has not lapsed is safe. The fuse still goes by the newest reading."""
        present = self._present_bids()
        for lapses_at, bids in reversed(self._bids_made):
            if self._now() < lapses_at:
                self._put_back(bids)
                if not self._cuts_a_setpoint():
                    return
        self._put_back(present)
        for device in self._devices:
            self._mark_resumed(device)

    def _present_bids(self) -> list[list[Segment]]:
        return [device.bid_or_guess for device in self._devices]

    def _present_models(self) -> list[object]:
        return [device.port.model for device in self._devices]

    def _present_choices(self) -> list[object]:
        """Returns all that its owner can choose, of each device."""
        ports = (device.port for device in self._devices)
        return [(port.model, port.paused, port.counts_down_to) for port in ports]

    def _put_back(self, bids: list[list[Segment]]) -> None:
        for device, bid in zip(self._devices, bids, strict=True):
            if not device.is_unsteered:
                device.bid, device.may_hold_kw = bid, 0.0

    def _cuts_a_setpoint(self) -> bool:
        return any(_is_cut(device, kw) for device, kw in self._held_kw().items() if not device.is_unsteered)

    def _held_kw(self) -> dict[Appliance, float]:
        """Each setpoint that is held, cut to the latest bid."""
        rows = self._rows()
        powers_kw = held_within(rows, rows.device, np.array([self._aim_kw(each) for each in self._devices]))
        pairs = zip(self._devices, powers_kw.tolist(), strict=True)
        return {device: power_kw for device, power_kw in pairs if device.held_kw is not None}

    def _aim_kw(self, device: Appliance) -> float:
        """A car stops holding what it took for "charge now", once that is turned off.

        An engine holds nothing below its least output, but goes on the way that it was going.
        """
        model, held_kw = device.port.model, device.held_kw or 0.0
        if (
            isinstance(model, Engine)
            and 0 < -held_kw < model.min_kw
            and device.own_bid
            and not self._is_fresh()
        ):
            return float(np.clip(held_kw, *limits_kw(device.own_bid)))
        was_hurried = isinstance(model, Car) and not model.charge_now and device.port.kept.get(_HURRIED)
        return (
            min(held_kw, self._at_the_price_kw(device)) if was_hurried and not self._is_fresh() else held_kw
        )

    def _at_the_price_kw(self, device: Appliance) -> float:
        """What its model would have it do at the latest price. With none, that is as little as it may."""
        if self._latest is None or self._latest.price is None:
            return float(np.clip(0.0, *limits_kw(device.own_bid)))
        return power_at(device.own_bid, self._latest.price + self._fee())

    def _rebid(self) -> None:
        self._resuming_kw = None
        self._bid_at = self._now() - self._since_gate_s(self._interval)
        if is_new_interval := self._bid_at > self._judged_at + self._period_s / 2:
            self._judged_at = self._bid_at
            self._gaps.count(self._now())
        self.generators.watch(self._interval, is_a_gate=is_new_interval)
        if is_new_interval:
            price, outlook = self._last_price(), self._outlook_over(self._period_s)
            self.generators.intend(self._interval, None if price is None else expected_prices(outlook, price))
        self._make_bids(is_new_interval)
        if is_new_interval:
            self.generators.note_bids()

    def _last_price(self) -> float | None:
        """Returns that of the last interval, if it took part. A shortage has the cap, a surplus the floor."""
        if (latest := self._latest) is None or latest.interval != self._interval - 1:
            return None
        if latest.imbalance_kw:
            return self._limits[latest.imbalance_kw > 0]
        return latest.price if _are_fresh(latest) else None

    def _make_bids(self, is_new_interval: bool) -> None:
        self._models, self._chosen = self._present_models(), self._present_choices()
        self._commander.guard.ease()
        outlook = self._outlook_over(self._period_s)
        self._bidder.rebid(outlook, self._envelope(), self._lasting_imbalance_kw(), is_new_interval)

    def _rows(self) -> Bids:
        return self._bidder.rows()

    def _limits_for_holding_kw(self) -> Floats:
        """A generator with nothing to hold states just where it will go, so that the record can say it."""
        rows, given_kw = self._bidder.rows(narrowed=True), _given_kw(self._latest) if self._latest else {}
        limits_kw = rows.physical_limits_kw
        for device in self._devices:
            if device.must_reach_kw is not None and device.bid_label not in given_kw:
                is_own = rows.device == rows.names.index(device.bid_label)
                limits_kw[is_own] = device.must_reach_kw / is_own.sum()
        return limits_kw

    def _lasting_imbalance_kw(self) -> float:
        """That of the latest setpoints, if the interval before theirs had one of the same kind."""
        imbalance_kw = (self._latest.imbalance_kw or 0.0) if self._latest else 0.0
        return imbalance_kw if imbalance_kw * self._imbalance_before_kw > 0 else 0.0

    def _outlook_over(self, seconds: float) -> Outlook:
        outlook = Outlook.of(self._outlook, self._interval, self._period_s / 3600)
        outlook = outlook._replace(starts_at=self._bid_at + self._period_s - seconds)
        import_kw = min(self._envelope().import_kw, FUSE_SHARE_TO_PLAN_ON * self._bidder.main_fuse_kw)
        return outlook._replace(interval_h=seconds / 3600, fee=self._fee(), import_kw=import_kw)

    def _fee(self) -> float:
        return self._terms.fee if self._terms.fee and self._pays_fee(self._bidder.agent) else 0.0

    def _envelope(self) -> Room:
        return Room(*(limit_kw.item() for limit_kw in self._terms.envelopes_of(self._bidder.agent)))

    def _bid_left_s(self) -> float:
        return self._bid_at + self._period_s - self._now()

    def _is_fresh(self) -> bool:
        return self._now() <= self._fresh_until

    def _is_switched_off(self) -> bool:
        return self._latest is not None and self._bidder.agent[0] in self._latest.switched_off

    def _command(self) -> None:
        """Works out what each device should do, and gives it that anew."""
        price = self._latest.price if self._latest and not self.is_bid_fixed else None
        is_stale = not self._is_fresh()
        if self._is_released or self._now() - self._acted_at > 2 * self._period_s + GRACE_S:
            orders = Orders(is_stale=is_stale, is_exact=self._is_released)
        elif self._is_switched_off():
            orders = Orders(dict.fromkeys(self._devices, 0.0), is_stale, is_exact=True)
        else:
            held_kw = self._held_kw()
            is_short = bool(self._latest and (self._latest.imbalance_kw or 0.0) > 0)
            held_kw |= self.generators.without_load_kw(held_kw, is_short)
            cut = [
                each for each, power_kw in held_kw.items() if not each.is_meter and _is_cut(each, power_kw)
            ]
            strays = (each for each in held_kw if each.response.strays and not each.is_a_generator)
            strays_kw = {each: self._at_the_price_kw(each) for each in strays}
            retries_kw = {} if is_stale else self._retries_kw(held_kw)
            held_kw |= {each: 0.0 for each in self._devices if each.has_lost_its_car}  # as it was bid
            wanted_kw = held_kw | strays_kw | retries_kw
            orders = Orders(wanted_kw, is_stale, price, self._fee(), cut, tried=[*strays_kw, *retries_kw])
        self._commander.renew(orders, self._envelope(), self._lapse(orders), self._now())

    def _retries_kw(self, held_kw: Mapping[Appliance, float]) -> dict[Appliance, float]:
        """Returns a power beyond its cap for each retried device that only that cap holds back."""
        retries_kw = {}
        for device in (each for each in held_kw if each.own_bid and not each.is_unsteered):
            least_kw, most_kw = device.tellable_kw(device.own_bid)
            wished_kw = self._at_the_price_kw(device)
            capped_kw = np.clip(wished_kw, *device.response.limits_kw(least_kw, most_kw))
            retried_kw = float(np.clip(wished_kw, *device.response.retried_limits_kw(least_kw, most_kw)))
            if abs(capped_kw - held_kw[device]) < SAME_KW < abs(retried_kw - capped_kw):
                retried_kw = min(device.claim.peak_kw(retried_kw), max(wished_kw, retried_kw))
                retries_kw[device] = wished_kw if isinstance(device.port.model, ModalBattery) else retried_kw
        return retries_kw

    def _lapse(self, orders: Orders) -> Lapse:
        """A fresh setpoint ends with its period, and a held one with the latest bid."""
        if orders.is_stale:
            return Lapse(self._wall() + self._bid_left_s(), self._bid_left_s())
        return Lapse(self._period_ends_at - self._set_back.seconds(), self._period_over_at - self._now())

    def _notes(self, device: Appliance) -> list[str | None]:
        cut = why_cut(device) if self._commander.is_cut(device) and not device.is_an_idle_car else None
        uncharged = why_not_charged(device, self._envelope(), self._bidder.main_fuse_kw)
        late, lost = self._late_cars.warnings.get(device), None if device.problem else device.port.lost_link
        blind = BLIND if device in self._bidder.blind_meters() else None
        found = meter.finding if (meter := self._bidder.meters.get(device)) else None
        return [lost, blind, found, late, cut, uncharged, self._gaps.note(device)]


def _reaching(bid: list[Segment], setpoint_kw: float) -> list[Segment]:
    """For a device that stops short by itself: a car that needs less by now, or panels with less sun."""
    least_kw, most_kw = map(float, limits_kw(bid))
    more_kw, less_kw = max(0.0, setpoint_kw - max(most_kw, 0.0)), min(0.0, setpoint_kw - min(least_kw, 0.0))
    return [*bid, Segment(more_kw, less_kw, *bid[-1][2:])] if more_kw or less_kw else bid


def _covering(bid: list[Segment], setpoint_kw: float) -> list[Segment]:
    least_kw, most_kw = map(float, limits_kw(bid))
    return [*bid, Segment(max(0.0, setpoint_kw - most_kw), min(0.0, setpoint_kw - least_kw), *bid[-1][2:])]


def _is_heard(device: Appliance) -> bool:
    return device.port.knows_power and not device.port.silence


def _is_cut(device: Appliance, power_kw: float) -> bool:
    return device.held_kw is not None and abs(power_kw - device.held_kw) > SAME_KW


def _are_fresh(setpoints: Setpoints) -> bool:
    return len(setpoints.stale_for) > 0 and not setpoints.stale_for.any()


def _given_kw(setpoints: Setpoints) -> dict[str, float]:
    usable = ~setpoints.expired & ~np.isnan(setpoints.acted_at)
    rows = zip(setpoints.device[usable], setpoints.setpoint_kw[usable].tolist(), strict=True)
    return {setpoints.names[device]: power_kw for device, power_kw in rows}
