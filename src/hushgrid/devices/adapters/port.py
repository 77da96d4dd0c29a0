"""Where one real device meets the market: its latest readings, and the command that it should be following.

Adapters write readings and watch the command from their own thread. The gate only ever looks here, so it
never waits for a broker or a charger. Each field is replaced whole, which is all the locking it needs.
"""

import datetime
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from hushgrid.devices.adapters.sunlight import Sunlight
from hushgrid.devices.models.engine import Engine
from hushgrid.devices.models.modal_battery import Mode
from hushgrid.devices.models.model import METER_SLACK, Model
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.trace import Sample, Trace

POLL_S = 0.1
"""How often adapters look for a new command."""
PAUSED_S = 2.0
"""An adapter that has not run for this long may have old readings waiting in its socket."""
PHASE_AMPS, PHASE_KW = ("l1_amps", "l2_amps", "l3_amps"), ("l1_kw", "l2_kw", "l3_kw")
"""Readings that a meter may give besides its power."""
_LAST_POWER_KEPT_S = 3600.0
_PHASES_KEPT_S = 60.0
"""A phase's reading counts for this long, while the meter's power goes on being reported."""
_REPORTS_WITHIN_S = 60.0
"""The manual asks for a reading this often."""
_OVERDUE_AFTER_GAPS = 2.5
"""So one reading may be lost."""
_NEWER_BY_S = 1.9
"""Readings that are closer count as one towards a device's pace, so that a trace holds an hour of them."""
_BRIEF_LOSS_S = 10.0
"""An engine is taken to run on through a loss of its broker that is no longer."""
_COARSEST_LIMIT = 0.015
"""Of the rating of panels. An inverter may take its limit in whole percents, and be larger than they are."""
_CLOCK_NOISE_S = 0.1
_AT_REST_KW = 0.05
"""The meter of a device that only draws may show this much below zero."""
_MOST_OVERLOAD = 5
_MOST_OVERLOAD_KW = 25.0
"""Such a device may really draw far more than its range, as a heat pump does with its backup heater."""
_MOST_PERCENT = 110
"""A battery that counts its charge may run past 100 before it finds that it is full."""


def uptime() -> float:
    """Seconds that nobody can set. Unlike `time.monotonic`, they go on while the computer sleeps."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class SetBack:
    """How far the computer's clock has been set back since this was made.

    A time that was noted then must be brought forward by as much, or it would come that much later.
    """

    def __init__(self, now: Callable[[], float] = uptime, wall: Callable[[], float] | None = None) -> None:
        self._now = now
        self._wall = wall or time.time
        self._offset_s = self._present_offset_s()
        self._seconds = 0.0

    def seconds(self) -> float:
        """The same number each time, until the clock is set again."""
        seconds = max(0.0, self._offset_s - self._present_offset_s())
        if abs(seconds - self._seconds) > _CLOCK_NOISE_S:
            self._seconds = seconds
        return self._seconds

    def _present_offset_s(self) -> float:
        """The middle of three, since a thread can be held up between one clock and the other."""
        return sorted(self._wall() - self._now() for _ in range(3))[1]


class DeviceProblem(Exception):
    """A device can't be bid from its model. The message is for its owner."""


class Command(NamedTuple):
    setpoint_kw: float
    stale: bool
    ends_at: float
    """Unix seconds. The end of the interval that the setpoint is an average over."""
    valid_until: float
    """Unix seconds. Unless renewed by then, the device must go back to its own default."""
    mode: Mode | None = None
    """For a battery that has only modes: the one that it is to be in now."""
    run: bool | None = None
    """For an engine: whether it is to be turning, which it must be before it can give power."""
    only_goes_on: bool = False
    """For an engine that has been giving power: this must not start it again, should it have stopped."""


class _Given(NamedTuple):
    command: Command
    set_back: SetBack
    at: float
    lasts_s: float
    """From then until its `ends_at`."""


class Port:
    def __init__(
        self,
        model: Model,
        silent_after_s: float,
        fallback_kw: float = 0.0,
        now: Callable[[], float] = uptime,
    ) -> None:
        self.model = model
        self.ranges = {name: (float(low), float(high)) for name, (low, high) in model.readings().items()}
        self.rated_kw = max(map(abs, self.ranges["power_kw"])) / METER_SLACK
        """Its rating, by its settings."""
        self._given_command: _Given | None = None
        self.fault: str | None = None
        """Set by an adapter while the device won't do as it is told."""
        self._link_problem: str | None = None
        self._broker_problem: str | None = None
        self._cut_off_at = -math.inf
        """When its link or its broker was last lost."""
        self._broker_back_at = -math.inf
        """After a loss that was not brief."""
        self._paused = False
        self.sits_out = False
        """Its owner had opted out of the peak event that was running at the latest gate."""
        self.phases: int | None = None
        """How many it is wired to, if its file says."""
        self.spare_kw = 0.0 if isinstance(model, Solar) else math.inf
        """How far it may pass its setpoint, within its home's limits: solar by giving, others by drawing."""
        self.sun: Sunlight | None = None
        """Works out `available_kw` for an inverter that does not report it."""
        self.powers = Trace()
        """Its believable readings of power."""
        self.may_be_newer_s = 0.0
        """How much newer those may be than their stamps say, if the sensor's clock is slow."""
        self.given: dict[str, float] = {}
        """Readings that its owner's choices stand in for."""
        self.departure: datetime.time | None = None
        """When its owner has chosen that a car leaves."""
        self.counts_down_to: datetime.time | None = None
        """The same, once `given` goes by it."""
        self.stays_ended = 0
        """How often a car has come to need nothing. That may be too brief for anyone to see."""
        self.kept: dict[str, float] = {}
        """What must outlast a restart. `Choices` saves it, and puts it back before the adapters are made."""
        self.slept_s = 0.0
        """Set by the household: how much `now` has missed, while a virtual machine was suspended."""
        self._silent_after_s, self._fallback_kw = silent_after_s, fallback_kw
        self._now: Callable[[], float] = lambda: now() + self.slept_s
        self._samples: dict[str, Sample] = {}
        self._arrivals = Trace()
        """When each new reading of power came. Its value is the time at which it was taken."""

    @property
    def paused(self) -> bool:
        """Returns whether its owner has let it go, by a pause or an opt-out."""
        return self._paused or self.sits_out

    @paused.setter
    def paused(self, paused: bool) -> None:
        self._paused = paused

    @property
    def command(self) -> Command | None:
        """None leaves the device to its own default. Its times are by the clock as it is set now."""
        return self.command_and_left_s()[0]

    @command.setter
    def command(self, command: Command | None) -> None:
        if command is None:
            self._given_command = None
        else:
            self.give(command, command.ends_at - time.time())

    def give(self, command: Command, left_s: float) -> None:
        """`left_s` until its `ends_at`, which the clock no longer shows if it has been set forward."""
        self._given_command = _Given(command, SetBack(), self._now(), left_s)

    def command_and_left_s(self) -> tuple[Command | None, float]:
        """With the seconds until its `ends_at`, however the clock has been set."""
        if (given := self._given_command) is None:
            return None, math.inf
        command, back_s = given.command, given.set_back.seconds()
        command = command._replace(ends_at=command.ends_at - back_s, valid_until=command.valid_until - back_s)
        return command, given.at + given.lasts_s - self._now()

    def ceiling_and_left_s(self) -> tuple[Command | None, float]:
        """Returns the same for a device that is told only one power, and goes no further than that.

        The setpoint of panels then rises with their sun, as far as they may pass it. An engine is told to go
        on only while its readings show that it has not stopped.
        """
        command, left_s = self.command_and_left_s()
        if command and isinstance(self.model, Solar):
            given_kw = min(self.latest("available_kw") or 0.0, self.spare_kw - command.setpoint_kw)
            command = command._replace(setpoint_kw=min(command.setpoint_kw, -given_kw))
        if command and command.only_goes_on:
            last = self.powers.last
            if self.has_stopped:
                command = command._replace(setpoint_kw=0.0, stale=True, run=False)
            elif last is None or last.at < self._broker_back_at or self.is_overdue(2 * _REPORTS_WITHIN_S):
                return None, math.inf
        return command, left_s

    @property
    def has_stopped(self) -> bool:
        """Says whether it is an engine that reads at rest. One such reading amid others may be a glitch."""
        if not isinstance(engine := self.model, Engine) or (last := self.powers.last) is None:
            return False
        lately = self.powers.after(last.at - _NEWER_BY_S)
        return not any(engine.is_giving(sample.value) for sample in lately)

    @property
    def has_reported_power(self) -> bool:
        return self.powers.last is not None

    @property
    def knows_power(self) -> bool:
        """Or else `fixed_kw` is the figure in the home's file."""
        kept_s = max(_LAST_POWER_KEPT_S, self._silent_after_s)
        return (last := self.powers.last) is not None and self._now() - last.at <= kept_s

    @property
    def lost_link(self) -> str | None:
        """Its fault, if all that is wrong is that it can't be reached."""
        fault = self.fault
        return fault if fault == self._link_problem else None

    @property
    def cut_off(self) -> str | None:
        """Says why no command can reach it now, if that is known."""
        return self.lost_link or self._broker_problem

    @property
    def cut_off_s(self) -> float:
        return self._now() - self._cut_off_at if self.cut_off else 0.0

    @property
    def silence(self) -> str | None:
        """Says so if it has reported its power, and has since been silent for too long."""
        sample = self._samples.get("power_kw")
        return self._silence("power_kw", sample) if sample else None

    @property
    def is_lost(self) -> bool:
        return bool(self.silence or self.lost_link)

    def is_overdue(self, least_s: float) -> bool:
        """Says whether its readings of power have stopped, for that long and by its own pace of late.

        One gap of over a minute may have been an outage, so it takes two to show so slow a pace.
        """
        if (last := self._arrivals.last) is None or (waited_s := self._now() - last.at) <= least_s:
            return False
        arrivals = self._arrivals.around(last.at - max(_LAST_POWER_KEPT_S, self._silent_after_s), last.at)
        gaps_s = sorted(after.at - before.at for before, after in pairwise(arrivals))
        pace_s = max(gaps_s[-2], min(gaps_s[-1], _REPORTS_WITHIN_S)) if len(gaps_s) > 1 else math.inf
        return waited_s > min(_OVERDUE_AFTER_GAPS * pace_s, self._silent_after_s)

    def _silence(self, name: str, sample: Sample) -> str | None:
        is_silent = self._now() - sample.at > self._silent_after_s
        return f"silent: no {name} reading for over {self._silent_after_s:g} s" if is_silent else None

    def lose_broker(self, problem: str) -> None:
        self._cut_off_at = self._now() - self.cut_off_s
        self._broker_problem = problem

    def regain_broker(self) -> None:
        if self.cut_off_s > _BRIEF_LOSS_S:
            self._broker_back_at = self._now()
        self._broker_problem = None

    def lose_link(self, problem: str) -> None:
        self._cut_off_at = self._now() - self.cut_off_s
        if self.fault is None or self.lost_link:
            self._link_problem = problem
        elif self.fault != problem:
            self._link_problem = None
        self.fault = problem

    def believe_at_most(self, most_kw: float) -> None:
        """For a meter, either way."""
        self.ranges["power_kw"] = -most_kw, most_kw

    def believe_more_sun(self, more_kw: float) -> None:
        """For panels that can give that much more than the inverter by which they may have been rated."""
        low_kw, high_kw = self.ranges["power_kw"]
        most_kw = METER_SLACK * more_kw - low_kw
        self.ranges = self.ranges | {"power_kw": (-most_kw, high_kw), "available_kw": (0.0, most_kw)}

    def report(self, name: str, value: float, age_s: float = 0.0, spread_s: float = 0.0) -> None:
        """Take a reading that may be as old as that. NaN stands for one that was not a number.

        Of a sum, the newest part is `spread_s` newer. It is silent by the oldest, and dated by the newest.
        """
        if name == "power_kw" and self.ranges[name][0] == 0 and -_AT_REST_KW <= value < 0:
            value = 0.0
        if name == "soc_percent" and 100 < value <= _MOST_PERCENT:
            value = 100.0
        if name == "needed_kwh" and value == 0:
            self.stays_ended += name not in self._samples or self._samples[name].value != 0
        self._samples[name] = sample = Sample(value, self._now() - age_s)
        if name == "power_kw" and self._could_be_drawn(value):
            self.powers.add(Sample(value, sample.at + spread_s * (age_s <= self._silent_after_s)))
            if (last := self._arrivals.last) is None or sample.at > last.value + _NEWER_BY_S:
                self._arrivals.add(Sample(sample.at, self._now()))
            if self.sun:
                step_kw = _COARSEST_LIMIT * self.rated_kw
                sun_kw = self.sun.hear(max(0.0, -value), self.most_given_kw, sample.at, step_kw)
                self.report("available_kw", sun_kw, age_s)

    def _could_be_drawn(self, power_kw: float) -> bool:
        """An overload is reported as a problem. But it is still bid, and other devices make room for it."""
        low_kw, high_kw = self.ranges["power_kw"]
        if low_kw == 0:
            high_kw = min(_MOST_OVERLOAD * high_kw, high_kw + _MOST_OVERLOAD_KW)
        return low_kw <= power_kw <= high_kw

    def report_if_newer(self, name: str, value: float, age_s: float, spread_s: float = 0.0) -> None:
        """For a reading that says when it was taken. A broker may bring it after a later one."""
        last = self._samples.get(name)
        if last is None or self._now() - age_s > last.at - _CLOCK_NOISE_S:
            self.report(name, value, age_s, spread_s)
            if name == "power_kw":
                self.may_be_newer_s = (age_s - spread_s) * (age_s <= self._silent_after_s)

    @property
    def most_given_kw(self) -> float:
        """The limit that an inverter is to keep. Infinite if it may give all that it can."""
        command = self.command
        if command is None or time.time() >= command.valid_until:
            return math.inf
        most_kw = self.spare_kw - command.setpoint_kw
        return most_kw if most_kw < -self.ranges["power_kw"][0] else math.inf

    def reading(self) -> dict[str, float]:
        """Every reading that the model needs. Raises `DeviceProblem` if one is missing, old or nonsense."""
        if fault := self.fault:
            power = self._samples.get("power_kw")
            if power and math.isfinite(power.value) and not self._could_be_drawn(power.value):
                fault = f"{self._nonsense('power_kw', power.value)}. Besides, {fault}"
            raise DeviceProblem(fault)
        return self._believed()

    def last_reading(self) -> dict[str, float]:
        """The same, but with no regard to a lost link. Its caller says how long one may last."""
        if self.lost_link:
            with suppress(DeviceProblem):
                return self._believed()
        return self.reading()

    def _believed(self) -> dict[str, float]:
        reading = dict(self.given)
        for name, (low, high) in self.ranges.items():
            if name in reading:
                continue
            sample = self._samples.get(name)
            if sample is None:
                raise DeviceProblem(f"silent: no {name} reading yet")
            if silence := self._silence(name, sample):
                raise DeviceProblem(silence)
            if name == "power_kw" and sample.value > high and self._could_be_drawn(sample.value):
                raise DeviceProblem(
                    f"overload: it draws {sample.value:g} kW, which is well above its rating in your file, "
                    "and is bid so; check that rating and the reading's unit"
                )
            if not low <= sample.value <= high:
                raise DeviceProblem(self._nonsense(name, sample.value))
            reading[name] = sample.value
        return reading

    def _nonsense(self, name: str, value: float) -> str:
        low, high = self.ranges[name]
        problem = f"nonsense: {name} is {value:g}, not from {low:g} to {high:g}"
        return problem + "; check its unit and sign" * math.isfinite(value)

    def read_at(self) -> dict[str, float]:
        """When each reading was taken. Ask before `reading`, so that none passes for newer than it is."""
        return {name: sample.at for name, sample in self._samples.copy().items() if name not in self.given}

    def age_s(self, at: float) -> float:
        return self._now() - at

    def ages_s(self) -> dict[str, float]:
        return {name: self.age_s(at) for name, at in self.read_at().items()}

    def latest(self, name: str) -> float | None:
        """None if it is missing, old or nonsense. Its owner's choice stands in for it, as in `reading`."""
        if (given := self.given.get(name)) is not None:
            return given
        sample, (low, high) = self._samples.get(name), self.ranges[name]
        if sample is None or self._now() - sample.at > self._silent_after_s:
            return None
        return sample.value if low <= sample.value <= high else None

    def phases_kw(self, names: Sequence[str], factor: float) -> list[Sample] | None:
        """Returns those of a meter's readings, times that factor. None if one is old or nonsense."""
        if (power := self.powers.last) is None:
            return None
        phases = [
            Sample(factor * value, at)
            for value, at in filter(None, map(self._samples.get, names))
            if at >= power.at - _PHASES_KEPT_S and abs(factor * value) <= self.ranges["power_kw"][1]
        ]
        return phases if len(phases) == len(names) else None

    def fixed_kw(self) -> float:
        """The best guess at what a device with a problem is drawing."""
        return last.value if (last := self.powers.last) and self.knows_power else self._fallback_kw
