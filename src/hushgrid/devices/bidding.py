"""How a home's bid is made from its devices' models, what they have been seen to do, and its limits.

Rules:
- A device with a problem is bid as fixed load, left to its own default, and reported. It spoils no other bid.
- So is every device while its owner has paused the home. Outside a peak event, nobody can tell.
- No price moves a device that can't be reached: it is bid at its last reading, and gets that if it is back.
  Nothing is counted of such a generator, or of an engine in the interval in which it is let go.
- A device is bid at no more than it has shown that it does (`following`), and a meter at what is left of its
  reading after the devices that it includes (`metering`).
- At any price the devices keep the main fuse (`phases`) and the envelope, at every instant (`limits`).
- While a meter's readings have stopped, nobody sees the fuse. So devices draw only their duties.
- They keep the home's rating too. Otherwise the home would be left out, and the ledger would show when.
- A car that has not shown its power in this stay draws all it can, once the slowest could wait no longer.
- Batteries bid last, since one may be kept to what the rest of its home spares or uses (`own_power`).
  They bid again once duties are cut to the limits, so that none offers to supply a duty that is not granted.
- No price makes a duty: what a device may do without, it gives up by the market's floor or cap.
- After two shortages running, or two surpluses, generators narrow the limits that they hold within, and never
  their offers: see `generator`.
"""

import logging
import math
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np

from hushgrid.devices.adapters.port import DeviceProblem, Port
from hushgrid.devices.appliance import SLOWEST_CAR_KW, Appliance
from hushgrid.devices.crowding import crowded_h
from hushgrid.devices.generating import cover_for_its_hold
from hushgrid.devices.limits import (
    OBEYS_WITHIN_S,
    SAME_KW,
    Claim,
    Rank,
    Room,
    Share,
    capped,
    granted_duties_kw,
    rows_within,
)
from hushgrid.devices.metering import meters_of
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.engine import Engine
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.model import METER_SLACK, Outlook, Segment, fixed, limits_kw, to_bids
from hushgrid.devices.own_power import (
    batteries_in_turn,
    check_its_meters,
    forbid_futile_exports,
    keep_the_sun_for_batteries,
    with_own_power,
)
from hushgrid.devices.phases import Fuse, Phases
from hushgrid.devices.rooms import Limit, Rooms
from hushgrid.market.bids import Bids
from hushgrid.market.rewriting import is_base
from hushgrid.market.units import Index, Limits

FUSE_SHARE_TO_PLAN_ON = 0.6
"""The rest is for the load that nobody steers."""
_LEAST_SETTLE_S = 1.5
_LONGEST_LAG_S = 10.0
_METER_STOPPED_AFTER_S = 30.0
"""At the soonest. A broker's restart takes less, and should switch nothing off."""

log = logging.getLogger(__name__)


class Bidder:
    def __init__(
        self,
        ports: Mapping[str, Port],
        period_s: float,
        main_fuse_kw: float,
        limits: Limits,
        includes: Mapping[str, Sequence[str]],
        fuse: Fuse | None,
    ) -> None:
        self.devices = [Appliance.recalled(name, port) for name, port in ports.items()]
        self._period_s = period_s
        self.settle_s = max(_LEAST_SETTLE_S, period_s / 4)
        """How long a device may take to follow a command."""
        self.lag_s = min(_LONGEST_LAG_S, period_s / 4)
        """How long a reading may take to show a change."""
        self.meters = meters_of(self.devices, includes, self.lag_s)
        self.counted = [device for device in self.devices if not device.is_meter]
        """The devices that share the room."""
        forbid_futile_exports(self.counted)
        self.main_fuse_kw = min(main_fuse_kw, fuse.total_kw) if fuse else main_fuse_kw
        self._phases = Phases(fuse, self.devices, self.meters) if fuse else None
        self._limits = limits
        self.agent: Index = np.full(1, -1, np.int32)
        self.rating_kw = math.inf
        self.rooms = Rooms()
        """Of the latest bid."""

    def rest_kw(self) -> float:
        """What the house draws now, besides the devices that share the room."""
        return sum(meter.rest_kw() for meter in self.meters.values())

    def present_rooms(self, envelope: Room) -> Rooms:
        """A device that a meter may include makes no room under the fuse: the meter may show that already.

        Nor does one that is lost or overdue, unless a meter would show it stopping.
        """
        rooms = self._fuse_rooms(self.rest_kw(), self._phases.limit() if self._phases else None)
        lost = [each for each in self._unmetered(self.counted) if _is_unheard(each)]
        limits = rooms.with_sum_within(envelope).with_none_made_by(lost).limits
        in_doubt = [device for meter in self.meters.values() for device in meter.in_doubt]
        if self.main_fuse_kw == math.inf or not in_doubt:
            return Rooms(limits)
        return Rooms((Limit(rooms.total, dict.fromkeys(in_doubt, Share(makes_room=False))), *limits))

    def _unmetered(self, devices: Iterable[Appliance]) -> list[Appliance]:
        """Returns those that no meter includes, but for meters that are lost."""
        meters = (meter for own, meter in self.meters.items() if not _is_unheard(own))
        included = {device for meter in meters for device in meter.included}
        return [device for device in devices if device not in included]

    def stopped_meters(self) -> list[Appliance]:
        """Returns those whose readings have stopped, and whose load no other meter shows."""
        stopped = (
            own for own in self.meters if own.port.silence or own.port.is_overdue(_METER_STOPPED_AFTER_S)
        )
        return self._unmetered(stopped)

    def blind_meters(self) -> list[Appliance]:
        """Returns those without which the fuse is not seen. After an hour, the file's figure stands in."""
        return [own for own in self.stopped_meters() if own.port.knows_power and self.main_fuse_kw < math.inf]

    def metered_rooms(self) -> Rooms:
        """Returns what is left of the fuse, by the readings of the meters and of devices outside them."""
        rest_kw = sum(
            own.port.fixed_kw() - sum(device.port.fixed_kw() for device in (*meter.included, *meter.in_doubt))
            for own, meter in self.meters.items()
        )
        rooms = self._fuse_rooms(rest_kw, self._phases.metered_limit() if self._phases else None)
        for device in self.counted:
            rooms = rooms.less(device, device.port.fixed_kw())
        return rooms

    def metered_at(self) -> float:
        """Returns the time of the newest reading of any meter."""
        return max(
            (last.at + own.port.may_be_newer_s for own in self.meters if (last := own.port.powers.last)),
            default=-math.inf,
        )

    def note_overload(self, sign: int, assumes_the_worst: bool) -> None:
        for meter in self.meters.values():
            meter.note_overload(sign, assumes_the_worst)
        if self._phases and assumes_the_worst:
            self._phases.assume_the_worst(sign)

    def _fuse_rooms(self, rest_kw: float, phase: Limit | None) -> Rooms:
        total = Limit(Room.beside(rest_kw, self.main_fuse_kw))
        return Rooms((phase, total) if phase else (total,))

    def has_readings(self) -> bool:
        """An idle battery or inverter reports a zero that anyone could guess, so a meter has to be heard.

        So do panels at night. Of several meters `base` is the house's, and with none of that name any may be.
        """
        ports = [device.port for device in self.devices]
        meters = {meter.name: meter.port for meter in self.meters}
        if all(isinstance(port.model, Generator) for port in ports):  # it is public, and hides nobody
            return any(port.has_reported_power for port in ports)
        if "base" in meters:
            return meters["base"].knows_power
        if meters:
            return all(port.knows_power for port in meters.values())
        return any(port.knows_power for port in ports)

    def rebid(self, outlook: Outlook, envelope: Room, imbalance_kw: float, is_new_interval: bool) -> None:
        """`imbalance_kw` is that of a shortage or a surplus that lasts."""
        for meter in self.meters.values():
            meter.watch()
        self.rooms = self.present_rooms(envelope).with_sum_within(Room.beside(self.rest_kw(), self.rating_kw))
        outlook = outlook._replace(room_kw=0.0)
        batteries = batteries_in_turn(self.counted)
        for device in (*(each for each in self.devices if each not in batteries), *batteries):
            self._rebid_one(device, outlook, is_new_interval)
        bid_rest_kw = sum(meter.claim.most_kw for meter in self.meters)  # a reading may have come meanwhile
        rooms = self.present_rooms(envelope).with_sum_within(self.rooms.total)  # duties may have changed it
        self.rooms = rooms.with_sum_within(Room.beside(bid_rest_kw, self.rating_kw))
        self._cut_duties()
        for device in batteries:
            if not device.is_let_go:
                with suppress(DeviceProblem):  # it fell silent a moment ago
                    device.bid = self.bid_of(device, outlook)
        keep_the_sun_for_batteries(self.counted, self.rest_kw())
        for device in self.counted:
            self.cover_its_hold(device, outlook)
        if imbalance_kw:
            self._move_generators(outlook, is_short=imbalance_kw > 0)
        self._give_cars_the_room(outlook)
        self._cut_duties()
        for limit in self.rooms.limits:
            self._hold_back_cars(limit)

    def bid_of(self, device: Appliance, outlook: Outlook) -> list[Segment]:
        """Raises `DeviceProblem`. It also renews the device's `own_bid`."""
        device.own_bid = self._own_bid(device, outlook)
        return self._as_measured(device, device.own_bid)

    def cover_its_hold(self, device: Appliance, outlook: Outlook) -> None:
        if cover := cover_for_its_hold(device, 60 * outlook.interval_h, self._limits):
            device.bid = [*device.bid, cover]

    def rows(self, narrowed: bool = False) -> Bids:
        """A car's duty that is below its least current keeps the others out of the room that it peaks in."""
        bids = to_bids(
            (each.bid_label, self.agent, each.narrowed if narrowed and each.narrowed else each.bid_or_guess)
            for each in self.devices
        )
        if any(may_hold_kw := [device.may_hold_kw for device in self.devices]):
            physical_kw = bids.physical_limits_kw
            physical_kw[np.unique(bids.device, return_index=True)[1], 1] += may_hold_kw
            bids = replace(bids, physical_kw=physical_kw)
        for limit in self.rooms.limits:
            room = limit.room._replace(import_kw=self._room_for_means_kw(limit))
            bids = rows_within(bids, [limit.share(device) for device in self.devices], room)
        return bids

    def _room_for_means_kw(self, limit: Limit) -> float:
        claims = (limit.share(device).of_claim(device.claim) for device in self.counted)
        return limit.room.import_kw - sum(claim.peak_kw(claim.least_kw) - claim.least_kw for claim in claims)

    def _rebid_one(self, device: Appliance, outlook: Outlook, is_new_interval: bool) -> None:
        try:
            device.own_bid, device.problem = self._own_bid(device, outlook), None
        except DeviceProblem as problem:
            if _kind_of(device.problem or "") != _kind_of(str(problem)):
                log.warning("%s is bid as fixed load: %s", device.name, problem)
            device.problem = str(problem)
        device.paused = device.port.paused and not device.is_meter
        if is_new_interval and device.is_a_generator:
            device.check_its_line()
        if is_new_interval and device.judge(self.settle_s):
            with suppress(DeviceProblem):
                device.own_bid = self._own_bid(device, outlook)
        device.bid = self._as_measured(device, device.own_bid)
        if device.is_let_go:
            device.held_kw = None
        device.narrowed = device.must_reach_kw = None
        device.may_hold_kw = 0.0

    def _as_measured(self, device: Appliance, bid: list[Segment]) -> list[Segment]:
        if (meter := self.meters.get(device)) and (meter.included or device.is_unsteered):
            return [fixed(meter.rest_kw())]
        may_stop = device.is_just_let_go and isinstance(device.port.model, Engine)  # its `run` ends
        if (
            device.is_a_generator
            and (may_stop or device.unreached(self.settle_s))
            and self._unmetered([device])
        ):
            return [fixed(0.0)]
        if device.is_unsteered:
            return [fixed(device.port.fixed_kw())]
        least_kw, most_kw = device.shown_limits_kw(bid)
        if device.unreached(self.settle_s) and not device.is_meter:
            return [fixed(float(np.clip(device.port.fixed_kw(), *limits_kw(capped(bid, least_kw, most_kw)))))]
        if self.blind_meters():
            most_kw = min(most_kw, max(0.0, float(limits_kw(bid)[0])))
        return capped(bid, least_kw, most_kw)

    def _own_bid(self, device: Appliance, outlook: Outlook) -> list[Segment]:
        """A generator's prices are its owner's. The others' follow the outlook, which a spike widens."""
        if device.is_a_generator and (problem := device.unreached(self.settle_s)):
            raise DeviceProblem(problem)
        if isinstance(device.port.model, Car):
            planned_kw = self._to_plan_on_kw(device, float(outlook.import_kw))
            lost_h = crowded_h(device, planned_kw, self.counted, self.rooms)
            outlook = outlook._replace(import_kw=planned_kw, crowded_h=lost_h)
        if isinstance(device.port.model, Battery):
            check_its_meters(device, self.stopped_meters())
            outlook = with_own_power(outlook, device, self.counted, self.rest_kw())
        bid = device.model_bid(outlook)
        if isinstance(device.port.model, Generator):
            return bid
        if device.port.sun:
            bid = device.with_its_probe(bid, self._period_s)
        if _must_show_its_power(device, outlook) or (self._takes_turns(device) and limits_kw(bid)[0] > 0):
            bid = [segment._replace(p_min_kw=segment.p_max_kw) for segment in bid]
        floor, cap = self._limits
        return [_given_up_by(segment, floor, cap + outlook.fee) for segment in bid]

    def _takes_turns(self, device: Appliance) -> bool:
        """Says whether it is one of several cars whose least currents don't all fit, so each fills a turn."""
        cars = [each for each in self.counted if isinstance(each.port.model, Car)]
        cars = [car for car in cars if car.port.latest("needed_kwh")]
        if device not in cars or len(cars) == 1:
            return False
        left = self.rooms.for_cars(self.counted)
        for car in cars:
            left = left.less(car, car.least_on_kw)
        return left.left_for(device).import_kw < -SAME_KW

    def _to_plan_on_kw(self, car: Appliance, import_kw: float) -> float:
        """Since no duty passes a limit, a car must start in time for the room that it will really get."""
        cars = [device for device in self.counted if isinstance(device.port.model, Car)]
        needs_kwh = {device: device.port.latest("needed_kwh") or 0.0 for device in cars}
        share = needs_kwh[car] / sum(needs_kwh.values()) if needs_kwh[car] else 1.0
        room_kw = min(import_kw, self.rooms.for_cars(self.counted).left_for(car).import_kw)
        if phases := self._phases:
            room_kw = min(room_kw, FUSE_SHARE_TO_PLAN_ON * phases.fuse.phase_kw / phases.share(car).part)
        model, reach = car.port.model, car.response.draws
        assert isinstance(model, Car)
        measured_kw = min(reach.most_kw, reach.share * float(model.max_amps * model.kw_per_amp))
        return min(share * max(0.0, room_kw), measured_kw)

    def _move_generators(self, outlook: Outlook, is_short: bool) -> None:
        """Only into the room that fuse and envelope leave."""
        floor, cap = self._limits
        outlook = outlook._replace(shortage_at=cap) if is_short else outlook._replace(surplus_at=floor)
        for device in self.counted:
            if not isinstance(device.port.model, Generator) or device.is_unsteered:
                continue
            rows = self.rows(narrowed=True)
            duty_kw = rows.power_kw(-np.inf if is_short else np.inf, self._limits)[~is_base(rows)].sum()
            room = self.rooms.left_for(device)
            room_kw = max(0.0, room.export_kw + duty_kw if is_short else room.import_kw - duty_kw)
            with suppress(DeviceProblem):  # it fell silent a moment ago
                narrowed = self._as_measured(device, self._own_bid(device, outlook._replace(room_kw=room_kw)))
                narrowed = narrowed + [fixed(0.0)] * (len(device.bid) - len(narrowed))  # for its cover
                device.narrowed = None if narrowed == device.bid else narrowed
            power_kw = min(0.0, device.port.fixed_kw())
            nearest_kw = float(np.clip(power_kw, *limits_kw(device.narrowed or device.bid)))
            if device.narrowed or not math.isclose(nearest_kw, power_kw):
                device.must_reach_kw = nearest_kw

    def _give_cars_the_room(self, outlook: Outlook) -> None:
        """For "charge now", which is no duty. Every car bids again, or timing would show who chose it."""
        for device in self.counted:
            if isinstance(device.port.model, Car) and not device.is_let_go:
                with suppress(DeviceProblem):  # it fell silent a moment ago
                    device.bid = self.bid_of(device, outlook)  # its duty goes by the others' newest
                    device.bid = self.bid_of(device, outlook._replace(room_kw=self._beyond_duties_kw(device)))

    def _beyond_duties_kw(self, car: Appliance) -> float:
        """Returns all the room that is there now, and not just the share that a car plans on."""
        left = self.rooms
        for each in self.counted:
            if not (each is car and each.is_unsteered):
                left = left.less(each, max(0.0, each.claim.least_kw))
        return max(0.0, left.left_for(car).import_kw)

    def _cut_duties(self) -> None:
        for limit in self.rooms.limits:
            self._cut_duties_to(limit)

    def _cut_duties_to(self, limit: Limit) -> None:
        shares = [limit.share(device) for device in self.counted]
        claims = self._offered_claims()
        for sign, room_kw in zip((1, -1), limit.room, strict=True):
            loads = [share.of_claim(claim) for share, claim in zip(shares, claims, strict=True)]
            for k, load_kw in granted_duties_kw(loads, room_kw).items():
                self.counted[k].bid = [fixed(0.0 + sign * load_kw / shares[k].part)]
            claims = [claim.mirrored for claim in claims]

    def _offered_claims(self) -> list[Claim]:
        """Returns the claims, less any room that a device could make only by passing another limit."""
        rows, claims = self.rows(), []
        for device in self.counted:
            claim, is_own = device.claim, rows.device == self.devices.index(device)
            least_kw = max(claim.least_kw, min(0.0, rows.p_min_kw[is_own].sum()))
            most_kw = min(claim.most_kw, max(0.0, rows.p_max_kw[is_own].sum()))
            claims.append(claim._replace(least_kw=least_kw, most_kw=most_kw))
        return claims

    def _hold_back_cars(self, limit: Limit) -> None:
        """A car that could wait does, if it would get less than its least current and that would not fit.

        One car waits at a time, since its room then goes to the next.
        """
        shares = [limit.share(device) for device in self.devices]
        claims = [share.of_claim(device.claim) for share, device in zip(shares, self.devices, strict=True)]
        may_wait = [
            claim.rank in (Rank.CAR, Rank.CAR_ON_CHARGE_NOW) and not claim.least_kw for claim in claims
        ]
        least_kw = np.where(may_wait, [claim.least_on_kw for claim in claims], 0.0)
        for _ in range(sum(may_wait)):
            rows = self.rows()
            powers_kw = np.bincount(rows.device, rows.p_max_kw * ~is_base(rows), len(claims))
            most_kw = np.array([share.of(kw) for share, kw in zip(shares, powers_kw, strict=True)])
            beyond_kw = np.where(most_kw > SAME_KW, np.maximum(least_kw - most_kw, 0), 0) * may_wait
            if beyond_kw.sum() > max(0.0, self._room_for_means_kw(limit) - most_kw.sum()) + SAME_KW:
                device = self.devices[beyond_kw.argmax()]
                room_kw = max(0.0, self.rooms.left_for(device).import_kw)
                device.may_hold_kw = device.claim.within(device.claim.most_kw, room_kw)
                device.bid = [segment._replace(p_max_kw=segment.p_min_kw) for segment in device.bid]


def _is_unheard(device: Appliance) -> bool:
    return device.port.is_lost or device.port.is_overdue(OBEYS_WITHIN_S)


def _kind_of(problem: str) -> str:
    return problem.partition(":")[0]


def _must_show_its_power(device: Appliance, outlook: Outlook) -> bool:
    """Says whether it is a car that may be slower than it is planned on, and then could wait no longer."""
    car, is_planned_slow = device.port.model, outlook.import_kw <= METER_SLACK * SLOWEST_CAR_KW
    if not isinstance(car, Car) or device.has_shown_its_power or is_planned_slow:
        return False
    needed_kwh, left_h = (device.port.latest(name) or 0.0 for name in ("needed_kwh", "leaves_in_h"))
    return needed_kwh > SLOWEST_CAR_KW * max(0.0, left_h - float(car.spare_h + outlook.interval_h))


def _given_up_by(segment: Segment, floor: float, cap: float) -> Segment:
    """So that it gives nothing at the floor, and takes nothing at the cap, but what it must."""
    most_kw, least_kw, low, high = map(float, segment)
    if least_kw < min(most_kw, 0.0):
        low, high = max(low, floor), max(high, floor)
    if most_kw > max(least_kw, 0.0):
        low, high = min(low, cap), min(high, cap)
    return Segment(most_kw, least_kw, low, high)
