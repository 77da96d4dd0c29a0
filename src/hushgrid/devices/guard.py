"""The last step before the devices: it keeps the fuse and the envelope by what is measured now. No I/O.

A bid is made for the room at its gate. The house may draw more later, a cloud may come, or a device may not
follow. So the room is worked out again from each reading, and setpoints are cut to it at once. A cut is eased
only after a minute, or at the next gate, so that a load that comes and goes does not rattle a charger.

Only measured power counts. A device that can't be reached, or is not seen to obey, is *stuck*. It is still
told its cut, but it counts at its reading, and the others make the room. `overloads` has the meter's part.

A car or panels that have no setpoint, as after a long outage, run on their own as far as the limits allow.
"""

import math
from collections.abc import Callable, Collection, Container, Hashable, Iterable, Mapping
from functools import reduce
from typing import NamedTuple

from hushgrid.devices.appliance import Appliance
from hushgrid.devices.bidding import Bidder
from hushgrid.devices.following import USUAL_ERROR, is_near
from hushgrid.devices.limits import (
    METER_NOISE_KW,
    OBEYS_WITHIN_S,
    SAME_KW,
    SIGNS,
    Claim,
    Rank,
    Room,
    within_room_kw,
)
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.modal_battery import ModalBattery, Mode
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.overloads import Overloads
from hushgrid.devices.own_power import present_claim
from hushgrid.devices.rooms import Limit, Rooms
from hushgrid.devices.trace import Sample

_EASED_AFTER_S = 60.0


class Steering(NamedTuple):
    """What one device is to do."""

    power_kw: float
    spare_kw: float = 0.0
    """How much further it could go without passing a limit: solar by giving, and any other by drawing."""
    cut_kw: float = 0.0
    """How far that is from its wanted power, to keep a limit or to let an inverter see its sun."""
    mode: Mode | None = None
    """The one that a battery with modes is to be in."""

    @property
    def is_cut(self) -> bool:
        return self.cut_kw > SAME_KW

    def is_much_like(self, last: "Steering") -> bool:
        """A cut that is a little looser is not worth a command, since a meter's noise would bring many."""
        slack_kw = METER_NOISE_KW if SAME_KW < self.cut_kw < last.cut_kw else SAME_KW
        return abs(self.power_kw - last.power_kw) < slack_kw and self.is_cut == last.is_cut


SunRoom = Callable[[Appliance, Solar], float]
"""The most that the price lets a home give, as that device's sun grows."""
ModeWithin = Callable[[Appliance, float, Room, float], Mode]
"""Chooses a battery's mode, given its setpoint, the room that is spare beyond that, and the time."""


class _Tightest(NamedTuple):
    kw: float = math.inf
    at: float = -math.inf


class _Plan:
    """The powers of the steered devices, while they are being cut."""

    def __init__(self, claims: Mapping[Appliance, Claim], powers_kw: Mapping[Appliance, float]) -> None:
        self._claims = claims
        self.powers_kw = dict(powers_kw)

    def span_kw(self, device: Appliance) -> tuple[float, float]:
        """Returns the highest and the lowest power that it counts at."""
        return self._claims[device].peak_kw(self.powers_kw[device]), self.powers_kw[device]

    def left_of(self, rooms: Rooms, devices: Iterable[Appliance]) -> Rooms:
        for device in devices:
            rooms = rooms.less(device, *self.span_kw(device))
        return rooms

    def fit(self, devices: list[Appliance], rooms: Rooms) -> Rooms:
        """Cuts those devices to the rooms that they share. Returns what they leave."""
        claims = [self._claims[device] for device in devices]
        powers_kw = [self.powers_kw[device] for device in devices]
        for limit in rooms.limits:
            powers_kw = within_room_kw(claims, list(map(limit.share, devices)), powers_kw, limit.room)
        self.powers_kw.update(zip(devices, powers_kw, strict=True))
        return self.left_of(rooms, devices)

    def refit(self, devices: list[Appliance], left: Rooms) -> Rooms:
        """Cuts those devices by as much as `left` is short. Returns what is then left."""
        for device in devices:
            left = left.without(device, *self.span_kw(device))
        return self.fit(devices, left)


class Guard:
    def __init__(
        self, bidder: Bidder, period_s: float, sun_room_kw: SunRoom, mode_within: ModeWithin
    ) -> None:
        self._bidder = bidder
        self._sun_room_kw = sun_room_kw
        self._mode_within = mode_within
        self._eased_after_s = min(_EASED_AFTER_S, period_s)
        self._settle_s = min(bidder.settle_s, OBEYS_WITHIN_S)
        self._overloads = Overloads(bidder, self._settle_s, self._eased_after_s)
        self._tightest: dict[Hashable, _Tightest] = {}
        self._stuck: dict[int, list[Appliance]] = {sign: [] for sign in SIGNS}
        self._disobeyed: dict[tuple[Appliance, int], Sample] = {}
        """By the sign of the excess: a power well beyond a device's command, and when it last had that."""

    def ease(self) -> None:
        """Forget how tight the room has been."""
        self._tightest = {}

    def steer(
        self, wanted_kw: Mapping[Appliance, float], envelope: Room, now: float
    ) -> dict[Appliance, Steering]:
        """Call often. Each device with a wanted power is steered, and so is any that would pass a limit."""
        counted = self._bidder.counted
        steered = [device for device in counted if device in wanted_kw and not device.is_unsteered]
        own_kw = {
            device: wanted_kw.get(device, _own_kw(device)) for device in counted if device not in steered
        }
        loose_kw = {device: power_kw for device, power_kw in own_kw.items() if power_kw is not None}
        self._overloads.watch(envelope, steered, now)
        rooms = self._bidder.present_rooms(envelope)
        rooms = _less_readings(rooms, own_kw.keys() - loose_kw.keys())
        plan = self._uncut_plan(steered, wanted_kw)
        left = _with_room_for_a_probe(plan, self._cut(plan, rooms, loose_kw, now))
        modes, left = self._choose_modes(plan, left, now)
        steerings = {meter: Steering(wanted_kw[meter]) for meter in self._bidder.meters if meter in wanted_kw}
        for device in sorted(loose_kw, key=lambda each: each.is_an_idle_car):
            steering, left = _should_it_obey(device, loose_kw[device], left)
            if steering.is_cut or device in wanted_kw:
                steerings[device] = steering
        for device, power_kw in plan.powers_kw.items():
            spare_kw = max(0.0, self._spare_kw(device, plan, left))
            steerings[device] = Steering(
                power_kw, spare_kw, abs(power_kw - wanted_kw[device]), modes.get(device)
            )
        return _with_a_probe_of_the_sun(steerings, left)

    def _uncut_plan(self, steered: list[Appliance], wanted_kw: Mapping[Appliance, float]) -> _Plan:
        """Returns each device's claim and power, within what is known of the rest of the house."""
        spans_kw = {device: [device.port.fixed_kw()] for device in self._bidder.counted}
        for device in steered:
            spans_kw[device] = [wanted_kw[device], *([] if device.follows_the_house else spans_kw[device])]
        rests_kw = [-math.inf, math.inf] if self._bidder.stopped_meters() else [self._bidder.rest_kw()]
        is_blind = bool(self._bidder.blind_meters())
        claims, powers_kw = {}, {}
        for device in steered:
            claims[device] = claim = present_claim(device, spans_kw, rests_kw)
            least_kw, most_kw = (-math.inf, math.inf) if claim == device.claim else claim[:2]
            if is_blind:
                most_kw = min(most_kw, max(0.0, claim.least_kw))
            powers_kw[device] = min(max(wanted_kw[device], least_kw), most_kw)
        return _Plan(claims, powers_kw)

    def _cut(self, plan: _Plan, rooms: Rooms, loose: Collection[Appliance], now: float) -> Rooms:
        """Cuts the steered devices to what the loose ones have lately left. Returns what is left now.

        That goes by the loose ones' present readings, or whatever one gave up would be taken from it again.
        """
        shared = self._shared(plan, _less_readings(rooms, loose), loose, "beside the loose", now)
        apart = self._shared(plan, rooms, loose, "apart from them", now) if loose else shared
        for devices, theirs in shared:
            plan.fit(devices, theirs)
        left = reduce(Rooms.within, (plan.left_of(theirs, devices) for devices, theirs in apart))
        return _less_readings(left, loose)

    def _shared(
        self, plan: _Plan, rooms: Rooms, loose: Container[Appliance], key: str, now: float
    ) -> list[tuple[list[Appliance], Rooms]]:
        """Returns the room of all the devices if they obey, and of the rest beside each that does not."""
        steered = list(plan.powers_kw)
        shared = [(steered, self._lasting(key, self._less_excesses(rooms, steered, loose, now), now))]
        for sign in SIGNS:
            beside, stuck = rooms, self._stuck_in_turn(steered, sign, now)
            for count, device in enumerate(stuck, 1):
                powers_kw = *plan.span_kw(device), device.port.fixed_kw()
                beside = beside.less(device, max(powers_kw), min(powers_kw))
                others = [each for each in steered if each not in stuck[:count]]
                shared.append(
                    (others, self._lasting((key, sign, *stuck[:count]), _one_way(beside, sign), now))
                )
        return shared

    def _less_excesses(
        self, rooms: Rooms, steered: Container[Appliance], loose: Container[Appliance], now: float
    ) -> Rooms:
        """Takes off what devices do beyond their commands, and notes those that do much more.

        A loose device already counts at its reading, so only a small error of it is taken off.
        A reading is never held against a later command, or each cut would call for another.
        """
        for device in self._bidder.counted:
            if not (device in steered or device in loose) or not (seen := device.last_seen(self._settle_s)):
                continue
            if self._stores_the_surplus(device):
                continue
            usual_kw = USUAL_ERROR * abs(seen.did_kw)
            excesses_kw = [
                _past_noise_kw(seen.did_kw - seen.high_kw),
                _past_noise_kw(seen.low_kw - seen.did_kw),
            ]
            for sign, excess_kw in zip(SIGNS, excesses_kw, strict=True):
                if excess_kw > usual_kw:
                    self._disobeyed[device, sign] = Sample(seen.did_kw, now)
            more_kw, less_kw = (kw * (device in steered or kw <= usual_kw) for kw in excesses_kw)
            rooms = rooms.less(device, more_kw, -less_kw)
        return rooms

    def _stuck_in_turn(self, steered: list[Appliance], sign: int, now: float) -> list[Appliance]:
        """Returns the stuck devices in the order in which they stuck. Each keeps its cut for those before."""
        devices = dict.fromkeys((*self._stuck[sign], *steered))
        self._stuck[sign] = [each for each in devices if each in steered and self._is_stuck(each, sign, now)]
        return self._stuck[sign]

    def _is_stuck(self, device: Appliance, sign: int, now: float) -> bool:
        """A device that has disobeyed is trusted again only a while after it has been seen to move."""
        if sign > 0 and isinstance(device.port.model, Generator):  # it may take minutes to give its setpoint
            return True
        if last := self._disobeyed.pop((device, sign), None):
            if is_near(device.port.fixed_kw(), last.value):
                last = last._replace(at=now)
            if now - last.at <= self._eased_after_s:
                self._disobeyed[device, sign] = last
        return (device, sign) in self._disobeyed or device.is_doubted or device.port.fault is not None

    def _stores_the_surplus(self, device: Appliance) -> bool:
        """Says whether it is a battery that takes just what its house has left, as its mode calls for."""
        if not device.follows_the_house:
            return False
        house_kw = self._bidder.rest_kw() + sum(each.port.fixed_kw() for each in self._bidder.counted)
        return device.port.fixed_kw() > METER_NOISE_KW and is_near(house_kw, 0.0)

    def _choose_modes(self, plan: _Plan, left: Rooms, now: float) -> tuple[dict[Appliance, Mode], Rooms]:
        """Each battery with modes takes its room from what is spare. Also returns what is then left.

        One that is using spare room keeps it. If no mode fits, the other devices make up for that.
        """
        batteries = [device for device in plan.powers_kw if isinstance(device.port.model, ModalBattery)]
        if not batteries:
            return {}, left
        powers_kw = {device: device.port.fixed_kw() for device in self._bidder.counted} | plan.powers_kw
        modes = {}
        for device in sorted(batteries, key=lambda each: each.follows_the_house):
            setpoint_kw = powers_kw.pop(device)
            own = left.without(device, setpoint_kw).left_for(device)
            spare = Room(own.import_kw - setpoint_kw, own.export_kw + setpoint_kw)
            modes[device] = mode = self._mode_within(device, setpoint_kw, spare, now)
            house_kw = self._bidder.rest_kw() + sum(powers_kw.values())
            powers_kw[device] = mode_kw = device.modes_kw(house_kw).get(mode, 0.0)
            high_kw, low_kw = (
                setpoint_kw + self._beyond_kw(device, setpoint_kw, mode_kw, sign) for sign in SIGNS
            )
            left = left.without(device, setpoint_kw).less(device, high_kw, low_kw)
        settled = {*modes, *self._stuck[1], *self._stuck[-1]}
        return modes, plan.refit([device for device in plan.powers_kw if device not in settled], left)

    def _beyond_kw(self, device: Appliance, setpoint_kw: float, mode_kw: float, sign: int) -> float:
        """Returns how far a mode takes a battery in that direction, beyond what it already counts at."""
        counted_kw = [setpoint_kw, device.port.fixed_kw()] if device in self._stuck[sign] else [setpoint_kw]
        return sign * max(0.0, min(sign * (mode_kw - kw) for kw in counted_kw))

    def _spare_kw(self, device: Appliance, plan: _Plan, left: Rooms) -> float:
        if not isinstance(model := device.port.model, Solar):
            return left.left_for(device).import_kw
        panels = sum(map(_are_panels, plan.powers_kw))
        by_the_price_kw = self._sun_room_kw(device, model) + sum(plan.powers_kw.values())
        rated_kw = self._bidder.rating_kw + self._bidder.rest_kw() + sum(plan.powers_kw.values())
        rated_kw += sum(each.port.fixed_kw() for each in self._bidder.counted if each not in plan.powers_kw)
        most_sun_kw = sum(-each.port.ranges["power_kw"][0] for each in plan.powers_kw if _are_panels(each))
        rated_kw = rated_kw if rated_kw < most_sun_kw else math.inf
        return min(left.left_for(device).export_kw, by_the_price_kw, rated_kw) / panels

    def _lasting(self, key: Hashable, rooms: Rooms, now: float) -> Rooms:
        """Returns the tightest that the rooms under that key have lately been."""
        limits = []
        for k, (room, shares) in enumerate(rooms.limits):
            for direction, kw in enumerate(room):
                tightest = self._tightest.get((key, k, direction), _Tightest())
                if kw <= tightest.kw or now - tightest.at > self._eased_after_s:
                    self._tightest[key, k, direction] = _Tightest(kw, now)
            limits.append(Limit(Room(self._tightest[key, k, 0].kw, self._tightest[key, k, 1].kw), shares))
        return Rooms(tuple(limits))


def _are_panels(device: Appliance) -> bool:
    return isinstance(device.port.model, Solar)


def _less_readings(rooms: Rooms, devices: Iterable[Appliance]) -> Rooms:
    for device in devices:
        rooms = rooms.less(device, device.port.fixed_kw())
    return rooms


def _one_way(rooms: Rooms, sign: int) -> Rooms:
    """Returns those rooms with no limit in the other direction."""
    other = {"export_kw" if sign > 0 else "import_kw": math.inf}
    return Rooms(tuple(limit._replace(room=limit.room._replace(**other)) for limit in rooms.limits))


def _probed(devices: Iterable[Appliance]) -> list[Appliance]:
    return [device for device in devices if device.port.sun and device.port.sun.is_probed]


def _export_kw(probed: list[Appliance], left: Rooms) -> float:
    return max(0.0, min(left.left_for(device).export_kw for device in probed))


def _with_room_for_a_probe(plan: _Plan, left: Rooms) -> Rooms:
    """Batteries stop giving, to make room for an inverter that is probed. Returns what is then left."""
    if not (probed := _probed(plan.powers_kw)):
        return left
    wanted_kw = sum(plan.powers_kw[device] - device.port.ranges["power_kw"][0] for device in probed)
    for device, power_kw in plan.powers_kw.items():
        freed_kw = min(-power_kw, wanted_kw - _export_kw(probed, left), left.left_for(device).import_kw)
        if isinstance(device.port.model, Battery) and freed_kw > SAME_KW:
            plan.powers_kw[device] += freed_kw
            left = left.without(device, -freed_kw)
    return left


def _with_a_probe_of_the_sun(steerings: dict[Appliance, Steering], left: Rooms) -> dict[Appliance, Steering]:
    """An inverter that is probed may fill the export limit."""
    probed = _probed(steerings)
    for device, steering in steerings.items():
        if probed and isinstance(device.port.model, Solar):
            spare_kw = _export_kw(probed, left) / len(probed) if device in probed else 0.0
            steerings[device] = steering._replace(spare_kw=spare_kw)
    return steerings


def _past_noise_kw(kw: float) -> float:
    return kw if kw > METER_NOISE_KW else 0.0


def _own_kw(device: Appliance) -> float | None:
    """What a car or panels would do on their own. None for a device whose command is not a ceiling."""
    if isinstance(model := device.port.model, Car):
        return device.port.rated_kw * device.response.draws.share
    if isinstance(model, Solar):
        sun_kw = None if device.port.sun else device.port.latest("available_kw")  # a limit would hide it
        return -float(model.peak_kw) if sun_kw is None else min(device.port.fixed_kw(), -sun_kw)
    return None


def _should_it_obey(device: Appliance, wanted_kw: float, left: Rooms) -> tuple[Steering, Rooms]:
    """A device that is bid as fixed load is told no more than would fit. Also returns what is then left."""
    drawn_kw = device.port.fixed_kw()
    left, claim = left.without(device, drawn_kw), Claim(0.0, 0.0, Rank.OTHER, device.least_on_kw)
    own = left.left_for(device)
    power_kw = max(claim.within(wanted_kw, max(0.0, own.import_kw)), min(0.0, -own.export_kw))
    left = left.less(device, max(drawn_kw, claim.peak_kw(power_kw)), min(drawn_kw, power_kw))
    spare_kw = 0.0 if isinstance(device.port.model, Solar) else max(0.0, left.left_for(device).import_kw)
    return Steering(power_kw, spare_kw, abs(power_kw - wanted_kw)), left
