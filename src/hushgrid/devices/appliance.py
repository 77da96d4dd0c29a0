"""What a household knows of one of its devices: its bid, what it was told, and how well it follows."""

import logging
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from itertools import takewhile
from statistics import fmean
from typing import NamedTuple

import msgspec
import numpy as np

from hushgrid.devices import engine_states, lessons
from hushgrid.devices.adapters.port import Command, DeviceProblem, Port
from hushgrid.devices.decisions import Decision
from hushgrid.devices.following import (
    USUAL_ERROR,
    Build,
    Reach,
    Response,
    Seen,
    for_the_next_car,
    is_near,
    judged,
)
from hushgrid.devices.limits import METER_NOISE_KW, SAME_KW, Claim, Rank
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.engine import Engine
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import SwitchedHeatPump
from hushgrid.devices.models.modal_battery import ModalBattery, Mode
from hushgrid.devices.models.model import METER_SLACK, Model, Outlook, Segment, fixed, limits_kw, to_bids
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.devices.timed_model import TimedCalls
from hushgrid.devices.trace import Sample, Trace
from hushgrid.market.device_names import UNSTEERED
from hushgrid.market.rewriting import ON_OR_OFF

_MAX_SEGMENTS = 64
_COMMANDS_KEPT = 256
SLOWEST_CAR_KW = 3.68
"""Nearly every car can take 16 A on one phase."""
_FOLLOWED = "followed at"
"""Kept by a car's port: the rating under which it has followed a command of more than that, in this stay."""
_WARMS_UP_WITHIN = 6
"""In intervals. An engine that stays below its least output for longer is stopped."""
_LAGS_S = 10.0
"""A generator may set out this much after its command."""
_NO_PEAK = Sample(0.0, -math.inf)

Switched = SwitchedHeatPump | WaterHeater
"""It draws `max_kw` or nothing."""

log = logging.getLogger(__name__)


class Told(NamedTuple):
    """A command, and the powers between which a device that follows it stays."""

    at: float
    until: float
    kw: float
    low_kw: float
    high_kw: float
    is_cut: bool
    follows_the_house: bool = False
    """It is a battery's mode, in which it does what the house calls for. `kw` is then its setpoint."""


@dataclass(eq=False)
class Appliance:
    name: str
    port: Port
    own_bid: list[Segment] = field(default_factory=list)
    """Its model's, before it is cut to what the device has shown that it does, and to its home's limits."""
    bid: list[Segment] = field(default_factory=list)
    problem: str | None = None
    """Why its model could not bid."""
    paused: bool = False
    held_kw: float | None = None
    decision: Decision | None = None
    """Why it got its last fresh setpoint, unless that was taken up late."""
    is_resumed: bool = False
    """Its setpoint was taken up late, as after a restart, so `bid` is not the one that it came from."""
    narrowed: list[Segment] | None = None
    """The part of a generator's bid that it may hold within, while a shortage or a surplus lasts."""
    must_reach_kw: float | None = None
    """Of a generator whose limits are narrowed, or has left its power behind, in a shortage or a surplus."""
    may_hold_kw: float = 0.0
    """Of a car that bids nothing, since others would leave it too little. It may still hold this much."""
    probed_share: float = 0.0
    """Of the interval, for panels whose sun is probed."""
    may_export: bool = True
    """It is false for a battery whose exports another battery in its home would store."""
    response: Response = field(default_factory=Response)
    told: deque[Told] = field(default_factory=lambda: deque(maxlen=_COMMANDS_KEPT))
    called_for: Trace = field(default_factory=Trace)
    """The powers that the house has called for, from a battery whose mode follows it."""
    doubted_reading: Sample | None = None
    """Its latest reading, at a time when the house did not show that it had obeyed since."""
    earlier_duty_kw: float = 0.0
    """The least that its model asked to draw when it was last judged."""
    judged_through: float = -math.inf
    """The time of the last reading that was held against a command."""
    stay_peak: Sample = _NO_PEAK
    """The most that a car has drawn since it was last idle, and the time of the last reading looked at."""
    stays_judged: int = 0
    """How many of a car's stays had ended when it was last judged."""
    leaves_in_h: float = 0.0
    """Of a car, when it was last judged. So the order of cars does not change between gates."""
    state: engine_states.State | None = None
    """Of an engine, once it has been read."""
    intent: engine_states.Intent | None = None
    """The change that an engine has bid for, until a record takes it."""
    intervals_below_least: int = 0
    """For how long an engine has been known to fall short of its least output."""
    is_just_let_go: bool = False
    """It is a generator that was steered until this gate. Nobody knows yet what its own default does."""
    has_left_its_line: bool = False
    """It is a generator that was let go, or stopped or loaded by itself, and so is far from its line."""
    is_out: bool = False
    """It is a generator that the newest record lists as out."""
    is_ramping_out: bool = False
    """It is a generator whose outage has begun."""
    is_switched_off: bool = False
    """It is out, and a fresh record has lacked it. It still bids, since it may be back at any gate."""
    bidding: TimedCalls = field(default_factory=TimedCalls)
    planning: TimedCalls = field(default_factory=TimedCalls)
    """Apart, so that a late plan costs no bid."""

    @classmethod
    def recalled(cls, name: str, port: Port) -> "Appliance":
        """Returns one that knows what was learnt of it before a restart."""
        peak = _NO_PEAK._replace(value=lessons.recalled_peak_kw(port))
        state, intent = engine_states.recalled(port) if isinstance(port.model, Engine) else (None, None)
        return cls(name, port, response=lessons.recalled(port), stay_peak=peak, state=state, intent=intent)

    @property
    def is_meter(self) -> bool:
        return isinstance(self.port.model, BaseLoad)

    @property
    def is_a_generator(self) -> bool:
        return isinstance(self.port.model, Generator)

    @property
    def is_on(self) -> bool:
        """Returns whether a generator is bid to give power. An engine with no state goes on as it is."""
        if not isinstance(engine := self.port.model, Engine):
            return not self.is_ramping_out
        if self.intent:
            return self.intent.phase == "loading"
        return self.state.is_on if self.state else engine.is_giving(self.port.fixed_kw())

    @property
    def has_tripped(self) -> bool:
        return self.state is not None and self.state.phase == "tripped"

    @property
    def can_not_load(self) -> bool:
        """It is an engine that has had its time to warm up, and still falls short of its least output."""
        return self.intervals_below_least > _WARMS_UP_WITHIN

    @property
    def is_failing(self) -> bool:
        """It is a generator that can't be read or reached, or did not do as it was told."""
        is_off_its_line = self.response.strays or self.response.was_far_off or self.has_left_its_line
        return bool(self.problem or self.port.cut_off or is_off_its_line or self.is_just_let_go)

    def check_its_line(self) -> None:
        """Call at a gate, while a generator still has the bid and the setpoint of the last interval."""
        was_let_go, line_kw = self.held_kw is None, float(limits_kw(self.bid_or_guess)[0])
        self.is_just_let_go = self.is_let_go and not was_let_go and not self.is_switched_off
        seen = Seen(line_kw, line_kw, line_kw, self.port.fixed_kw())
        has_stopped = self.state is not None and self.state.is_at_rest and (self.held_kw or 0.0) < 0
        has_loaded = (
            self.state is not None and self.state.is_on and self.state.has_given and self.held_kw == 0
        )
        self.has_left_its_line = (
            has_stopped or has_loaded or (self.is_let_go and was_let_go and seen.is_far_off)
        )

    def unreached(self, allowed_s: float) -> str | None:
        """Says so if it has been cut off for longer than that, or is a generator whose readings have stopped.

        Other devices may report only when their power changes.
        """
        if self.port.cut_off_s > allowed_s:
            return self.port.cut_off
        is_silent = self.is_a_generator and self.port.is_overdue(allowed_s)
        return self.port.silence or "silent: its readings have stopped" if is_silent else None

    def with_its_run(self, command: Command) -> Command:
        """Adds whether an engine is to turn. One that won't ramp down is told to stop."""
        if not isinstance(self.port.model, Engine):
            return command
        if (state := self.state) is None or state.is_at_rest or self.is_switched_off:
            return command._replace(run=False)
        run = state.phase != "stopping" or (command.setpoint_kw < 0 and not self.response.strays)
        return command._replace(run=run, only_goes_on=run and state.has_given)

    @property
    def is_an_idle_car(self) -> bool:
        is_a_car = isinstance(self.port.model, Car)
        return is_a_car and self.port.latest("needed_kwh") == 0 and is_near(self.port.fixed_kw(), 0.0)

    @property
    def has_lost_its_car(self) -> bool:
        """It is a charger that was let go for a problem, and whose car has left since."""
        return self.problem is not None and not self.paused and self.stays_judged != self.port.stays_ended

    @property
    def has_shown_its_power(self) -> bool:
        """It is a car that in this stay has either followed a high command, or shown where it falls short."""
        return self.response.draws.cap_kw < math.inf or self.port.kept.get(_FOLLOWED) == self.port.rated_kw

    @property
    def is_let_go(self) -> bool:
        """It is left to its own default."""
        return self.paused or self.problem is not None

    @property
    def is_unsteered(self) -> bool:
        """It is bid as fixed load."""
        return self.is_let_go or self.response.strays

    @property
    def is_doubted(self) -> bool:
        """It counts at its last reading, whatever it has been told since."""
        return self.doubted_reading is not None and self.doubted_reading == self.port.powers.last

    @property
    def follows_the_house(self) -> bool:
        """It is a battery with modes that is forced neither to charge nor to discharge."""
        is_forced = (command := self.port.command) is not None and command.mode in ("charge", "discharge")
        return isinstance(self.port.model, ModalBattery) and not is_forced

    @property
    def measured_model(self) -> Model:
        """Returns its model as it works in this home.

        One that can't be told less than its rating is rated at any more that it has drawn.
        """
        model = self.port.model
        if isinstance(model, Battery) and not self.may_export:
            model = msgspec.structs.replace(model, export=False)
        if isinstance(model, Generator) and (pace := self.response.pace) < 1:
            up, down = pace * model.ramp_kw_per_min, pace * model.down_kw_per_min
            return msgspec.structs.replace(model, ramp_kw_per_min=up, ramp_down_kw_per_min=down)
        draws, gives = (max(1.0, reach.share) for reach in (self.response.draws, self.response.gives))
        if isinstance(model, Switched) and draws > 1:
            return msgspec.structs.replace(model, max_kw=draws * model.max_kw)
        if isinstance(model, ModalBattery) and max(draws, gives) > 1:
            charge_kw = draws * float(model.forced_kw)
            max_kw = max(charge_kw, gives * float(model.max_kw))
            return msgspec.structs.replace(model, max_kw=max_kw, charge_kw=charge_kw)
        return model

    def modes_kw(self, house_kw: float) -> dict[Mode, float]:
        """Returns a battery's power in each mode that it may use, while the rest of its home draws that."""
        battery = self.measured_model
        assert isinstance(battery, ModalBattery)
        return battery.powers_kw(house_kw, self.port.latest("soc_percent") or 0.0)

    @property
    def label(self) -> str:
        """Its name in a bid, which tells the host what an envelope does not count, and what it can't cut."""
        if isinstance(self.port.model, Switched | ModalBattery):
            return self.name + ON_OR_OFF
        return f"base ({self.name})" if self.is_meter and self.name != "base" else self.name

    @property
    def bid_label(self) -> str:
        """Fixed load goes under another name, so that no journal can hand our guess back as a setpoint."""
        return self.label + UNSTEERED * self.is_unsteered

    @property
    def bid_or_guess(self) -> list[Segment]:
        """After a restart it has no bid until it is taken up, but it counts towards its home's limits."""
        return self.bid or [fixed(self.port.fixed_kw())]

    @property
    def least_on_kw(self) -> float:
        model = self.port.model
        if isinstance(model, Car):
            return float(model.min_amps * model.kw_per_amp) * self.response.draws.share
        if isinstance(model, Switched):
            return self.response.limits_kw(0.0, float(model.max_kw))[1]
        return 0.0

    @property
    def claim(self) -> Claim:
        least_kw, most_kw = map(float, limits_kw(self.bid_or_guess))
        if self.is_unsteered or not self.bid:
            return Claim(least_kw, most_kw, Rank.PHYSICAL)
        due_in_h = self.leaves_in_h if self._rank == Rank.CAR else 0.0
        return Claim(least_kw, most_kw, self._rank, self.least_on_kw, due_in_h)

    @property
    def _rank(self) -> Rank:
        match self.port.model:
            case Solar():
                return Rank.SOLAR
            case Battery():
                return Rank.BATTERY
            case Car(charge_now=charge_now):
                return Rank.CAR_ON_CHARGE_NOW if charge_now else Rank.CAR
            case Generator():
                return Rank.PHYSICAL
        return Rank.OTHER

    def model_bid(self, outlook: Outlook) -> list[Segment]:
        """Raises `DeviceProblem`."""
        outlook = outlook._replace(read_at=self.port.read_at(), is_on=self.is_on)
        if self.is_a_generator and (last := self.port.powers.last):
            commands = self._unbroken_commands(last.at, max(last.at, outlook.starts_at))
            if told_kw := [told.low_kw for told in commands]:
                outlook = outlook._replace(told_kw=(min(told_kw), max(told_kw)))
        model, reading = self.measured_model, self.port.last_reading()

        def segments() -> list[Segment]:
            return [Segment(*map(float, segment)) for segment in model.bid(reading, outlook)]

        try:
            bid = self.bidding.run(model, segments)
        except DeviceProblem:
            raise
        except Exception as error:  # models can be anyone's code, and one must not take the home down
            raise DeviceProblem(f"its model failed: {error!r}") from error
        rows = to_bids([("device", np.zeros(1, np.int32), bid)])
        if not 0 < len(bid) <= _MAX_SEGMENTS or len(rows.unsound_agents()):
            raise DeviceProblem("its model made a bid that is empty, reversed, too large or not a number")
        return bid

    def tellable_kw(self, bid: list[Segment]) -> tuple[float, float]:
        """Returns the least and the most that it may be told, so as to do what that bid of its model offers.

        A car can be told more than it needs, and a generator more than it will ramp to.
        """
        least_kw, most_kw = map(float, limits_kw(bid))
        match self.port.model:
            case Car() as car:
                return least_kw, float(car.max_amps * car.kw_per_amp)
            case Generator() as generator:
                return min(least_kw, -float(generator.max_kw)), most_kw
        return least_kw, most_kw

    def shown_limits_kw(self, bid: list[Segment]) -> tuple[float, float]:
        """Returns those of the same, as far as it has shown that it follows. An engine keeps its least."""
        least_kw, most_kw = self.response.limits_kw(*self.tellable_kw(bid))
        if isinstance(engine := self.port.model, Engine):
            least_kw = min(least_kw, -float(engine.min_kw) * self.is_on)
        return least_kw, most_kw

    def with_its_probe(self, bid: list[Segment], period_s: float) -> list[Segment]:
        """Returns the bid of panels with the energy of their probe, which they give however they are held."""
        self.probed_share = 0.0 if self.port.sun is None else self.port.sun.probed_share(period_s)
        return [each._replace(p_max_kw=self.probed_share * each.p_min_kw) for each in bid]

    def between_probes_kw(self, mean_kw: float) -> float:
        """Returns the power at which it comes to that mean."""
        if not self.probed_share:
            return mean_kw
        sun_kw = float(limits_kw(self.own_bid)[0])
        if sun_kw > mean_kw + SAME_KW:  # after a restart, a limit hides its sun
            sun_kw = -self.port.rated_kw
        return min(0.0, (mean_kw - self.probed_share * sun_kw) / (1 - self.probed_share))

    def to_tell_kw(self, power_kw: float) -> float:
        """The command at which it draws that power."""
        model = self.port.model
        if isinstance(model, Switched):
            duty_kw = float(limits_kw(self.own_bid)[0])  # a small tank's is less than its element's power
            if 0 < min(self.least_on_kw, duty_kw or math.inf) <= power_kw + SAME_KW:
                return float(model.max_kw)
        if isinstance(model, ModalBattery):
            return power_kw
        told_kw = self.response.reach(power_kw).to_tell_kw(power_kw)
        if isinstance(model, Car):  # which runs for a part of the time at less than its least current
            least_kw = float(model.min_amps * model.kw_per_amp)
            return max(told_kw, min(power_kw / self.response.draws.share, least_kw))
        return told_kw

    def is_a_full_tank(self, now: float) -> bool:
        """Says whether its water is at `max_c`, by its last reading and the time that it has heated since."""
        tank = self.measured_model
        if not isinstance(tank, WaterHeater) or (water_c := self.port.latest("water_c")) is None:
            return False
        read_at = self.port.read_at()["water_c"]
        runs = (told for told in self.commands(read_at, now) if told.high_kw > 0)
        heated_s = sum(min(told.until, now) - max(told.at, read_at) for told in runs)
        return bool(water_c + tank.max_kw * heated_s / 3600 / tank.kwh_per_c >= tank.max_c)

    def let_go(self, now: float) -> None:
        self.port.command = None
        self._end_command(now)

    def _end_command(self, now: float) -> None:
        if self.told and self.told[-1].until > now:
            self.told[-1] = self.told[-1]._replace(until=now)

    def note_command(self, power_kw: float, is_cut: bool, now: float, lasts_s: float) -> None:
        """Call with each command that its port is given, and the power that should come of it."""
        model, told_kw = self.port.model, self.to_tell_kw(power_kw)
        low_kw = high_kw = power_kw
        if SAME_KW < power_kw < self.least_on_kw - SAME_KW:
            low_kw, high_kw = 0.0, self.least_on_kw * (isinstance(model, Car) or told_kw >= self.least_on_kw)
        elif isinstance(model, Car) and power_kw > SAME_KW:  # some chargers take only whole amps
            amps = told_kw / float(model.kw_per_amp)
            low_kw = power_kw * min(1.0, math.floor(amps + 1e-6) / amps)
        elif isinstance(model, Solar):
            low_kw = max(power_kw - self.port.spare_kw, self.port.ranges["power_kw"][0])
        self.note(Told(now, now + lasts_s, told_kw, low_kw, high_kw, is_cut))

    def note(self, told: Told) -> None:
        self._end_command(told.at)
        if self.told and self.told[-1].until == told.at and self.told[-1][2:] == told[2:]:
            told = told._replace(at=self.told.pop().at)
        self.told.append(told)

    def commands(self, start: float, end: float) -> list[Told]:
        """Those that were in force at some time between the two."""
        return [told for told in self.told if told.at <= end and told.until > start]

    def _unbroken_commands(self, start: float, end: float) -> list[Told]:
        """Returns the same, or none if it was on its own at any time between."""
        commands = self.commands(start, end)
        ends = [start, *(told.until for told in commands)]
        has_a_gap = ends[-1] < end or any(told.at > at for told, at in zip(commands, ends, strict=False))
        return [] if has_a_gap else commands

    def doubt_if_beyond_its_command(self, sign: int, now: float) -> None:
        """Doubts it if its last reading is above its command, or with a `sign` of -1 below."""
        sample = self.port.powers.last
        if sample and (seen := self.expected(sample._replace(at=now), 0.0)):
            beyond_kw = seen.did_kw - seen.high_kw if sign > 0 else seen.low_kw - seen.did_kw
            if beyond_kw > METER_NOISE_KW:
                self.doubted_reading = sample

    def last_seen(self, settle_s: float) -> Seen | None:
        """Returns its last reading beside the commands that it had then, though its clock may be slow."""
        if (sample := self.port.powers.last) is None:
            return None
        newer_s = self.port.may_be_newer_s
        return self.expected(sample._replace(at=sample.at + newer_s), settle_s + newer_s)

    def expected(self, sample: Sample, settle_s: float, called_since: float = math.inf) -> Seen | None:
        """What that reading should be. None if the device was on its own, up to `settle_s` before.

        A battery that follows the house may also do whatever that has called for from `called_since` on.
        """
        if not (commands := self._unbroken_commands(sample.at - settle_s, sample.at)):
            return None
        calls = self.called_for.around(min(called_since, sample.at - settle_s), sample.at)
        called_kw = [call.value for call in calls]
        powers_kw = [kw for told in commands for kw in _following_kw(told, called_kw)]
        if isinstance(self.port.model, Generator):  # it need only be on its way, at half its ramp
            powers_kw.append(self._way_kw(commands[0], sample.at - settle_s)[1])
        return Seen(commands[-1].kw, min(powers_kw), max(powers_kw), sample.value)

    def _way_kw(self, told: Told, at: float, pace: float = 0.5) -> tuple[float, float]:
        """Returns a generator's power as it got that command, and where that pace takes it by then."""
        from_kw = self.port.powers.around(told.at, told.at)[0].value
        moved_kw = pace * self._ramp_kw_per_s(told.low_kw < from_kw) * max(0.0, at - told.at)
        return from_kw, min(max(told.low_kw, from_kw - moved_kw), from_kw + moved_kw)

    def _pace_if_behind(self, sample: Sample, settle_s: float) -> float | None:
        """Returns the share of its ramp that a generator kept, if the whole would have it much further on."""
        told = self.commands(sample.at - settle_s, sample.at)[0]
        if any(later.low_kw != told.low_kw for later in self.commands(told.at, sample.at)[1:]):
            return None
        from_kw, due_kw = self._way_kw(told, sample.at - min(_LAGS_S, settle_s / 3), pace=1.0)
        if is_near(from_kw, due_kw):
            return None
        behind_kw = (due_kw - sample.value) * math.copysign(1.0, due_kw - from_kw)
        if behind_kw <= USUAL_ERROR * abs(due_kw) or is_near(sample.value, due_kw):
            return None
        halfway_at = (told.at + sample.at) / 2  # one that has met a ceiling has stood still since
        halfway = self.port.powers.around(halfway_at, halfway_at)[0]
        full_kw = self._ramp_kw_per_s(due_kw < from_kw) * (sample.at - halfway.at)
        return (sample.value - halfway.value) / math.copysign(full_kw, due_kw - from_kw) if full_kw else 0.0

    def _ramp_kw_per_s(self, is_rising: bool) -> float:
        generator = self.measured_model
        assert isinstance(generator, Generator)
        return float(generator.ramp_kw_per_min if is_rising else generator.down_kw_per_min) / 60

    def _by_its_progress(self, seen: Seen, at: float, settle_s: float) -> Seen:
        """A generator that has hardly moved is not on its way, however little its ramp asks of it."""
        commands = self.commands(at - settle_s, at)
        from_kw, due_kw = self._way_kw(commands[0], at - settle_s)
        has_had_time = at - commands[0].at >= 2 * settle_s
        if not has_had_time or (seen.did_kw - (from_kw + due_kw) / 2) * (due_kw - from_kw) >= 0:
            return seen
        powers_kw = [told.low_kw for told in commands]
        return seen._replace(low_kw=min(powers_kw), high_kw=max(powers_kw), stood_still=True)

    def judge(self, settle_s: float) -> bool:
        """Call once an interval, with `own_bid` up to date. Returns whether its reach has changed."""
        before, had_shown, model = self.response, self.has_shown_its_power, self.port.model
        if isinstance(model, Car):
            for sample in self.port.powers.after(self.stay_peak.at):
                self.stay_peak = Sample(max(self.stay_peak.value, sample.value), sample.at)
            left_h = self.port.latest("leaves_in_h") or 0.0
            self.leaves_in_h = left_h if left_h > 0 else math.inf  # one that can still be ready comes first
        if self.is_an_idle_car or self.stays_judged != self.port.stays_ended:
            self.stays_judged = self.port.stays_ended
            self.response = for_the_next_car(before, self.stay_peak.value)
            self.stay_peak = self.stay_peak._replace(value=0.0)
            self.port.kept.pop(_FOLLOWED, None)
        else:
            self.response = judged(before, seen := self._seen(settle_s), _build_of(model))
            if (
                isinstance(model, Car)
                and seen
                and not seen.is_a_miss
                and seen.did_kw > METER_SLACK * SLOWEST_CAR_KW
            ):
                self.port.kept[_FOLLOWED] = self.port.rated_kw
        if isinstance(model, Engine):
            self._judge_its_warming(model)
        self.earlier_duty_kw = max(0.0, float(limits_kw(self.own_bid)[0]))
        lessons.keep(self.port, self.response, self.stay_peak.value)
        if self.response.problem and not before.problem:
            log.warning("%s %s", self.name, self.response.problem)
        after = self.response
        has_a_new_reach = (before.draws, before.gives, before.pace) != (after.draws, after.gives, after.pace)
        return has_a_new_reach or had_shown != self.has_shown_its_power

    def _judge_its_warming(self, engine: Engine) -> None:
        """A cap below its least output says nothing of what it can do once it is warm, or in its next run."""
        least_kw = float(engine.min_kw)
        is_capped = self.response.gives.cap_kw < least_kw
        is_over = -self.port.fixed_kw() > (1 - USUAL_ERROR) * least_kw or not (
            self.state and self.state.has_given
        )
        if is_capped and is_over:
            self.response = replace(self.response, gives=Reach(), miss=None, pace=1.0)
        self.intervals_below_least = self.intervals_below_least + 1 if is_capped and not is_over else 0

    def _seen(self, settle_s: float) -> Seen | None:
        """Its newest reading, unless those since the last gate are right on average.

        A device may stop short at its own limits, as a car does when it is full. It may take up a new duty
        too, but not one that its home's limits have cut.
        """
        samples = self.port.powers.after(self.judged_through)
        if not samples or self.held_kw is None or self.is_let_go or self.is_meter:
            return None
        self.judged_through = samples[-1].at
        if (seen := self.expected(samples[-1], settle_s, samples[0].at)) is None:
            return None
        if isinstance(self.port.model, Generator):
            seen = self._by_its_progress(seen, samples[-1].at, settle_s)
            seen = seen._replace(pace=self._pace_if_behind(samples[-1], settle_s))
        least_kw, most_kw = map(float, limits_kw(self.own_bid))
        if self.earlier_duty_kw > max(0.0, seen.high_kw) + SAME_KW:
            least_kw = seen.high_kw
        seen = seen._replace(low_kw=min(seen.low_kw, most_kw), high_kw=max(seen.high_kw, least_kw))
        alike = takewhile(
            lambda told: told.kw == seen.told_kw, reversed(self.commands(-math.inf, samples[-1].at))
        )
        settled_at = min(told.at for told in alike) + settle_s
        mean_kw = fmean([sample.value for sample in samples if sample.at >= settled_at] or [seen.did_kw])
        has_tripped = self.is_a_generator and seen.is_far_off
        if seen.is_a_miss and not has_tripped and not seen._replace(did_kw=mean_kw).is_a_miss:
            return None
        return seen


def _following_kw(told: Told, called_kw: Sequence[float]) -> tuple[float, float]:
    """Returns the least and the most power that follow a command.

    A battery that follows the house must do as much as its setpoint, as far as the house has called for that.
    It draws no more than either.
    """
    if not told.follows_the_house:
        return told.low_kw, told.high_kw
    least_kw, most_kw = min(told.kw, *called_kw), max(told.kw, *called_kw)
    high_kw = min(max(most_kw, told.low_kw), told.high_kw)
    return min(least_kw, high_kw) if least_kw > 0 else told.low_kw, high_kw


def _build_of(model: Model) -> Build:
    if isinstance(model, Car):
        return Build(parts=model.phases, margin_kw=METER_SLACK * float(model.kw_per_amp))
    if isinstance(model, Generator):
        return Build(is_a_generator=True, is_an_engine=isinstance(model, Engine))
    return Build(isinstance(model, Battery), 1 if isinstance(model, Switched | ModalBattery) else None)
