"""Turns the power that each device should have into the command on its port, by way of the guard."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from hushgrid.devices.adapters.port import Command
from hushgrid.devices.appliance import Appliance, Told
from hushgrid.devices.bidding import Bidder
from hushgrid.devices.guard import Guard, Steering
from hushgrid.devices.limits import METER_NOISE_KW, SAME_KW, Room
from hushgrid.devices.models.modal_battery import ModalBattery, Mode
from hushgrid.devices.models.model import limits_kw
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.modes import ModeChooser, fitting
from hushgrid.devices.trace import Sample

GRACE_S = 20.0
"""How long a command outlives its interval."""


class Orders(NamedTuple):
    """What the household wants of its devices, until it says otherwise."""

    wanted_kw: Mapping[Appliance, float] = {}
    """A device that is not in it runs on its own."""
    is_stale: bool = True
    price: float | None = None
    """That at which the setpoints were bid. None if there is none, or a relief fixed the bid at another."""
    fee: float = 0.0
    cut: Collection[Appliance] = ()
    """The devices whose setpoints are cut to a later bid than the one that they came from."""
    is_exact: bool = False
    """Neither the guard nor a probe may alter them, as when the operator has taken a generator out."""
    tried: Collection[Appliance] = ()
    """The devices that are told more than they are bid at, to see whether they follow again."""


class Lapse(NamedTuple):
    """When the interval of a command ends."""

    ends_at: float
    """Unix seconds."""
    left_s: float


class Commander:
    def __init__(self, bidder: Bidder, period_s: float) -> None:
        self._bidder, self._period_s = bidder, period_s
        self.guard = Guard(bidder, period_s, self._sun_room_kw, self._mode_within)
        self.orders = Orders()
        self._steerings: dict[Appliance, Steering] = {}
        self._choosers: dict[Appliance, ModeChooser] = {}
        self._full_tanks: set[Appliance] = set()
        """They have reached `max_c` under these orders, and stay off until the next."""

    def is_cut(self, device: Appliance) -> bool:
        return device in self._steerings and self._steerings[device].is_cut

    def renew(self, orders: Orders, envelope: Room, lapse: Lapse, now: float) -> None:
        """Gives every device its command anew."""
        self.orders = orders
        self._full_tanks.clear()
        self._steerings = self._steered(envelope, now)
        for device in self._bidder.devices:
            self._give(device, lapse, now)

    def keep_up(self, envelope: Room, lapse: Lapse, gate_in_s: float, now: float) -> None:
        """Call often. A device hears only of a new cut, or of one that is markedly eased."""
        for device in self._bidder.counted:
            if device.port.sun:
                may_probe = device in self.orders.wanted_kw and not self.orders.is_exact
                device.port.sun.tick(now, gate_in_s, self._period_s, may_probe)
        before, self._steerings = self._steerings, self._steered(envelope, now)
        for device in self._bidder.devices:
            steering, last = self._steerings.get(device), before.get(device)
            if steering and last and steering.is_much_like(last) and device in self._choosers:
                command = device.port.command
                if not command or command.mode != self._note_mode(device, steering, lapse, now):
                    self._give(device, lapse, now)
            elif steering and last and steering.is_much_like(last):
                self._steerings[device] = last._replace(spare_kw=steering.spare_kw)
                device.port.spare_kw = steering.spare_kw
                device.note_command(last.power_kw, last.is_cut, now, lapse.left_s + GRACE_S)
            elif steering or last:
                self._give(device, lapse, now)

    def _steered(self, envelope: Room, now: float) -> dict[Appliance, Steering]:
        if self.orders.is_exact:
            return {device: Steering(power_kw) for device, power_kw in self.orders.wanted_kw.items()}
        self._full_tanks.update(device for device in self.orders.wanted_kw if device.is_a_full_tank(now))
        wanted_kw = {device: device.between_probes_kw(kw) for device, kw in self.orders.wanted_kw.items()}
        wanted_kw |= dict.fromkeys(self._full_tanks, 0.0)
        return self.guard.steer(wanted_kw, envelope, now)

    def _give(self, device: Appliance, lapse: Lapse, now: float) -> None:
        """A command that is not the record's setpoint is marked stale."""
        if (steering := self._steerings.get(device)) is None:
            device.let_go(now)
            self._choosers.pop(device, None)
            return
        orders = self.orders
        is_ours = steering.is_cut or device in orders.cut
        is_stale = orders.is_stale or is_ours or device in orders.tried
        command = Command(
            device.to_tell_kw(steering.power_kw), is_stale, lapse.ends_at, lapse.ends_at + GRACE_S
        )
        command = device.with_its_run(command)
        if isinstance(device.port.model, ModalBattery):
            command = command._replace(mode=self._note_mode(device, steering, lapse, now))
        else:
            device.note_command(steering.power_kw, steering.is_cut, now, lapse.left_s + GRACE_S)
        device.port.spare_kw = steering.spare_kw
        device.port.give(command, lapse.left_s)

    def _mode_within(self, device: Appliance, setpoint_kw: float, spare: Room, now: float) -> Mode:
        """Chooses a battery's mode. One that has given nothing is held, in case it now could."""
        battery = device.port.model
        assert isinstance(battery, ModalBattery)
        rated_kw = device.modes_kw(sum(self._others_kw(device)))
        least_kw, most_kw = self._expected_limits_kw(device)
        powers_kw = {
            mode: min(max(kw, least_kw), most_kw) for mode, kw in rated_kw.items() if least_kw or kw >= 0
        }
        if setpoint_kw > rated_kw["hold"] + METER_NOISE_KW and rated_kw.get("normal") == rated_kw["hold"]:
            del powers_kw["normal"]  # it is to charge, so it must not supply a load that starts
        allowed_kw = fitting(
            powers_kw, setpoint_kw - max(0.0, spare.export_kw), setpoint_kw + max(0.0, spare.import_kw)
        )
        chooser = self._choosers.setdefault(
            device, ModeChooser(float(battery.max_kw), device.port.powers, now)
        )
        return chooser.choose(allowed_kw, setpoint_kw, now)

    def _note_mode(self, device: Appliance, steering: Steering, lapse: Lapse, now: float) -> Mode:
        """Returns a battery's mode, and notes the powers that would show that it is in it."""
        battery = device.port.model
        assert isinstance(battery, ModalBattery)
        mode = steering.mode or self._mode_within(device, steering.power_kw, Room(0.0, 0.0), now)
        others_kw, until = self._others_kw(device), now + lapse.left_s + GRACE_S
        rated_kw = device.modes_kw(sum(others_kw)).get(mode, 0.0)
        if mode in ("hold", "normal"):  # it then follows the house, faster than any reading shows
            low_kw = -float(battery.max_kw) * (mode == "normal")
            high_kw = float(battery.max_kw) * (min(others_kw) < 0)
            device.called_for.add(Sample(rated_kw, now))
            device.note(Told(now, until, steering.power_kw, low_kw, high_kw, True, follows_the_house=True))
        else:
            least_kw, most_kw = self._expected_limits_kw(device)
            power_kw = min(max(rated_kw, least_kw), most_kw)
            told_kw = float(battery.forced_kw if mode == "charge" else -battery.max_kw)
            device.note(Told(now, until, told_kw, power_kw, power_kw, False))
        return mode

    def _expected_limits_kw(self, device: Appliance) -> tuple[float, float]:
        """A battery with modes can't be told a little more than its cap, so it is retried in full."""
        unlimited = -math.inf, math.inf
        return unlimited if device in self.orders.tried else device.response.limits_kw(*unlimited)

    def _others_kw(self, device: Appliance) -> list[float]:
        others_kw = [each.port.fixed_kw() for each in self._bidder.counted if each is not device]
        return [*others_kw, self._bidder.rest_kw()]

    def _sun_room_kw(self, device: Appliance, model: Solar) -> float:
        """The most that the home may come to give as that device's sun grows, within its limits.

        At a price that the device would not take, its sun may not grow at all. Exports earn no fee.
        """
        price = self.orders.price
        if price is None:
            gives_all = self.orders.wanted_kw[device] <= float(limits_kw(device.bid)[0]) + SAME_KW
            return math.inf if gives_all else -math.inf
        if price >= model.curtail_below_price:
            return math.inf
        return self._bidder.rest_kw() if price + self.orders.fee >= model.curtail_below_price else -math.inf
