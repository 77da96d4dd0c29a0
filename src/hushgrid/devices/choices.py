"""What a household has chosen, on its page or in Home Assistant, over the settings in its file.

A choice is on disk before it counts, and changes only what the next bid is made from. So a device never
leaves a setpoint that the market has balanced, and everything that keeps a bid safe still holds.
It stands until its owner changes it. One that the home's file no longer allows is kept until it fits again.
Beside the choices, it saves what each device's port keeps, such as the departure that a car is late for.

Both files have a checksum. If either is damaged, the home is paused until its owner ends the pause, since
it no longer knows all of the limits that it must keep.
"""

import datetime
import math
import operator
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from hushgrid.devices.adapters.plausible import doubts
from hushgrid.devices.adapters.settings import Device
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.devices.saved_choices import SavedChoices, Value
from hushgrid.system.checked_json import read_checked, with_checksum
from hushgrid.system.errors import BadInput
from hushgrid.system.kept_file import KeptFile

DEFAULT = "default"
"""This text takes a choice back, as an empty one does."""
_KEPT_FILE = "devices.json"
_LAST_NEED = "last need"
"""Kept by a car's port, in whole kWh so that it is seldom written."""
_LEAST_TRIP_KWH = 1.0
_OPT_OUT = "(opt out)/"
"""An opt-out's key is this and its start. Its value is its end."""


class Span(NamedTuple):
    """A stretch of time, in Unix seconds."""

    starts_at: int
    ends_at: int

    def overlaps(self, other: "Span") -> bool:
        return self.starts_at < other.ends_at and other.starts_at < self.ends_at


class Control(NamedTuple):
    name: str
    """A number's is that of its model's setting."""
    label: str
    kind: Literal["switch", "number", "time"]
    low: float = 0.0
    high: float = 0.0
    step: float = 0.0
    unit: str = ""
    device: str = ""

    @property
    def key(self) -> str:
        return f"{self.device}/{self.name}" if self.device else self.name


PAUSE = Control("pause", "Pause", "switch")
_CONTROLS: dict[type, tuple[Control, ...]] = {
    Car: (Control("charge_now", "Charge now", "switch"), Control("departure", "Departure", "time")),
    Battery: (Control("reserve_percent", "Reserve", "number", 0, 99, 1, "%"),),
    HeatPump: (
        Control("min_c", "Coolest", "number", 5, 35, 0.1, "°C"),
        Control("max_c", "Warmest", "number", 5, 35, 0.1, "°C"),
    ),
    WaterHeater: (
        Control("min_c", "Coolest", "number", 35, 85, 1, "°C"),
        Control("max_c", "Warmest", "number", 35, 85, 1, "°C"),
    ),
}


class Choices:
    """Any thread may call it."""

    def __init__(
        self,
        devices: Sequence[Device],
        path: Path,
        spares: Sequence[Path] = (),
        on_disk: Callable[[Callable[[], None]], None] = operator.call,
    ) -> None:
        """It keeps the choices in `path`, and a copy in each of the `spares`.

        `on_disk` runs the part of each tick that writes. It may leave one out for a later one.
        """
        self._on_disk = on_disk
        self._devices = {device.name: device for device in devices}
        self._configured = {device.name: device.port.model for device in devices}
        self._lock = threading.Lock()
        self.controls = {PAUSE.key: PAUSE}
        for name, model in self._configured.items():
            offered = next((each for kind, each in _CONTROLS.items() if isinstance(model, kind)), ())
            own = (control._replace(device=name) for control in offered)
            self.controls |= {control.key: control for control in own}
        self._saved = SavedChoices(path, spares)
        self._kept_file = KeptFile(path.with_name(_KEPT_FILE), private=True)
        self._kept_file.load(self._restore_kept)
        self._last_kept = self._kept()
        self._damaged = self._saved.set_aside + [self._kept_file.aside] * self._kept_file.is_in_doubt
        """The copies that were set aside. They keep the home paused through a restart."""
        self._chosen: dict[str, Value] = {}
        """The choices that are in force."""
        self.unused: list[str] = []
        """A sentence for its owner on each choice that is kept, but is not in force."""
        self._silent_cars: set[str] = set()
        """The cars whose need was unknown at the last tick."""
        self._stays: dict[str, int] = {}
        """By control: how many of its car's stays had ended when it was last chosen, or counted down."""
        self._adopt()

    @property
    def problem(self) -> str | None:
        if not (names := " and ".join(aside.stem for aside in self._damaged)):
            return None
        return (
            f"this home has paused itself, because it found an old or damaged {names}. "
            "Check your choices, and then turn the pause off"
        )

    @property
    def times_saved(self) -> int:
        return self._saved.number

    @property
    def opt_outs(self) -> list[Span]:
        """Returns the hours of the peak events that its owner has opted out of."""
        saved = self._saved.values
        return [
            Span(int(key.removeprefix(_OPT_OUT)), int(saved[key]))
            for key in saved
            if key.startswith(_OPT_OUT)
        ]

    def save_opt_outs(self, spans: Iterable[Span]) -> None:
        """Replaces them all, or raises `BadInput`."""
        with self._lock:
            others = {key: value for key, value in self._saved.values.items() if not key.startswith(_OPT_OUT)}
            self._saved.save(others | {f"{_OPT_OUT}{start}": end for start, end in sorted(spans)})

    def values(self) -> dict[str, Value]:
        """Of every control. A car that tells its own departure has an empty one."""
        chosen = self._chosen
        return {key: chosen.get(key, self._default(control)) for key, control in self.controls.items()}

    def choose(self, texts: Mapping[str, str]) -> None:
        """All of them, or none and `BadInput`. An empty text goes back to the file's setting."""
        with self._lock:
            changes = {key: self._parsed(key, text.strip()) for key, text in texts.items()}
            self._models(_changed(self._chosen, changes))
            self._saved.save(_changed(self._saved.values, changes))
            for control in (self.controls[key] for key in changes if key != PAUSE.key):
                self._note_the_stay(control)
            if PAUSE.key in changes and changes[PAUSE.key] is None:
                for aside in self._damaged:
                    with suppress(OSError):  # then the next start pauses it again
                        aside.unlink()
                self._damaged = []
            self._adopt()

    def doubt(self) -> None:
        """Pauses the home until its owner has checked the choices, since a later one may be lost."""
        with self._lock:
            self._damaged = self._damaged or [self._saved.doubt()]
            self._adopt()

    def tick(self, wall_s: float) -> None:
        """Call often. It counts down to departures, and ends "charge now" once a car needs no more."""
        for control in self.controls.values():
            if control.name == "departure":
                self._count_down(control, wall_s)
        self._on_disk(partial(self._save_progress, self._kept()))

    def _save_progress(self, kept: bytes) -> None:
        for control in self.controls.values():
            if control.name == "charge_now" and control.key in self._chosen:
                self._end_if_charged(control)
        if kept != self._last_kept:
            self._kept_file.save(with_checksum(kept))
            self._last_kept = kept
        self._kept_file.retry()

    def _kept(self) -> bytes:
        kept = {name: device.port.kept for name, device in self._devices.items()}
        return msgspec.json.encode(kept, order="sorted")

    def _restore_kept(self, path: Path) -> None:
        saved = read_checked(path, dict[str, dict[str, float]])
        for name, device in self._devices.items():
            device.port.kept = saved.get(name, {})

    def _note_the_stay(self, control: Control) -> None:
        self._stays[control.key] = self._devices[control.device].port.stays_ended

    def _has_its_stay_ended(self, control: Control) -> bool:
        return self._stays.get(control.key, 0) != self._devices[control.device].port.stays_ended

    def _end_if_charged(self, control: Control) -> None:
        if self._needed_kwh(control.device) == 0 or self._has_its_stay_ended(control):
            with suppress(BadInput):  # a full disk; the next tick tries again
                self.choose({control.key: "off"})

    def _count_down(self, control: Control, wall_s: float) -> None:
        """A departure that passes while the car still needs charge stays passed, so the car hurries."""
        port = self._devices[name := control.device].port
        port.counts_down_to = time_of_day = port.departure
        note = f"departure {time_of_day:%H:%M}" if time_of_day else ""
        is_a_new_stay = self._has_been_out(name) or self._has_its_stay_ended(control)
        self._note_the_stay(control)
        noted_at = math.inf if is_a_new_stay else port.kept.get(note, math.inf)
        if time_of_day and (needed_kwh := self._needed_kwh(name)) is not None:
            port.kept[_LAST_NEED] = math.ceil(needed_kwh)
        for key in list(port.kept):  # in place, since other threads keep other keys
            if key.startswith("departure "):
                del port.kept[key]
        if time_of_day is None:
            port.given = {}
            return
        leaves_at = next_time(time_of_day, wall_s)
        if port.kept.get(_LAST_NEED) != 0:  # the clock may have been fast when it was noted
            port.kept[note] = leaves_at = min(leaves_at, noted_at)
        port.given = {"leaves_in_h": max(0.0, leaves_at - wall_s) / 3600}

    def _has_been_out(self, name: str) -> bool:
        """Says whether a car needs more after a silence. A charger's own count may only have begun afresh."""
        device, needed_kwh = self._devices[name], self._needed_kwh(name)
        was_silent = name in self._silent_cars
        if needed_kwh is None or device.wiring.ocpp:
            self._silent_cars.add(name)
            return False
        self._silent_cars.discard(name)
        return was_silent and needed_kwh > device.port.kept.get(_LAST_NEED, math.inf) + _LEAST_TRIP_KWH

    def _needed_kwh(self, name: str) -> float | None:
        return self._devices[name].port.latest("needed_kwh")

    def _default(self, control: Control) -> Value:
        if control.kind == "number":
            return float(getattr(self._configured[control.device], control.name))
        if control.kind == "time":
            charger = self._devices[control.device].wiring.ocpp
            return f"{charger.departure:%H:%M}" if charger else ""
        return False

    def _parsed(self, key: str, text: str) -> Value | None:
        """Returns None for a text that takes a choice back. A switch that is off is no choice either."""
        if (control := self.controls.get(key)) is None:
            raise BadInput(f"this home has no control called {key[:80]!r}")
        if text.lower() in ("", DEFAULT) or (value := _value_of(control, text)) is False:
            return None
        if control.name == "charge_now" and self._needed_kwh(control.device) == 0:
            raise BadInput(f"{control.device} is not plugged in, or has had all of its energy")
        return value

    def _models(self, chosen: dict[str, Value]) -> dict[str, Model]:
        settings: dict[str, dict[str, Value]] = {}
        for key, value in chosen.items():
            if (control := self.controls[key]).device and control.kind != "time":
                settings.setdefault(control.device, {})[control.name] = value
        models = dict(self._configured)
        for name, changes in settings.items():
            try:
                models[name] = msgspec.convert(
                    msgspec.to_builtins(models[name]) | changes, type(models[name])
                )
            except msgspec.ValidationError as error:
                raise BadInput(f"{name}: {self._in_labels(str(error))}") from error
            for doubt in doubts(models[name]):
                if doubt.is_sure:
                    raise BadInput(f"{name}: {self._in_labels(doubt.text)}")
        return models

    def _in_labels(self, message: str) -> str:
        for control in self.controls.values():
            message = message.replace(control.name, f'"{control.label}"')
        return message

    def _adopt(self) -> None:
        """Puts in force each saved choice that fits the home's file. Of two that clash, the newer wins."""
        chosen: dict[str, Value] = {PAUSE.key: True} if self._damaged else {}
        saved, unused = self._saved.values, []
        by_device: dict[str, dict[str, Value]] = {}
        for key in filter(self.controls.__contains__, reversed(list(saved))):
            by_device.setdefault(self.controls[key].device, {})[key] = saved[key]
        for own in by_device.values():
            all_fit = not self._objection(own)
            for key, value in own.items():
                if all_fit or not (objection := self._objection(chosen | {key: value})):
                    chosen[key] = value
                else:
                    choice = f'{as_text(value)} for "{self.controls[key].label}"'
                    unused.append(
                        f"your choice of {choice} is not in use, as it no longer fits ({objection})"
                    )
        self._chosen, self.unused = chosen, unused + self._left_behind()
        for name, model in self._models(chosen).items():
            port, departure = self._devices[name].port, chosen.get(f"{name}/departure")
            port.model = model
            port.paused = PAUSE.key in chosen
            port.departure = datetime.time.fromisoformat(str(departure)) if departure else None

    def _objection(self, chosen: dict[str, Value]) -> str | None:
        try:
            self._models(chosen)
        except BadInput as error:
            return str(error)
        return None

    def _left_behind(self) -> list[str]:
        """Tells of each choice for a device that has gone from the file, if it may only have a new name."""
        saved = self._saved.values
        return [
            f'your choice of {as_text(saved[key])} for "{control.label}" was for {key.rpartition("/")[0]}, '
            f"which is no longer in your file. Choose it again for {control.device}"
            for key in sorted(saved.keys() - self.controls.keys())
            for control in self.controls.values()
            if control.kind != "switch" and control.key not in saved and key.endswith(f"/{control.name}")
        ]


def as_text(value: Value) -> str:
    """Returns a number or a time as its owner would write it."""
    return value if isinstance(value, str) else f"{value:g}"


def _changed(values: Mapping[str, Value], changes: Mapping[str, Value | None]) -> dict[str, Value]:
    """Returns the values with the changed ones last. A change of None removes one."""
    others = {key: value for key, value in values.items() if key not in changes}
    return others | {key: value for key, value in changes.items() if value is not None}


def next_time(time_of_day: datetime.time, wall_s: float) -> float:
    """In local time."""
    today = datetime.datetime.combine(datetime.date.fromtimestamp(wall_s), time_of_day)
    return (today if today.timestamp() > wall_s else today + datetime.timedelta(days=1)).timestamp()


def _value_of(control: Control, text: str) -> Value:
    with suppress(ValueError):
        if control.kind == "switch" and text.lower() in ("on", "off"):
            return text.lower() == "on"
        if control.kind == "time":
            return f"{datetime.datetime.strptime(text, '%H:%M'):%H:%M}"
        if control.kind == "number" and control.low <= float(text) <= control.high:
            return float(text)
    wanted = {
        "switch": "on or off",
        "time": "a time of day, such as 07:30",
        "number": f"a number from {control.low:g} to {control.high:g}",
    }
    raise BadInput(f'"{control.label}" must be {wanted[control.kind]}')
