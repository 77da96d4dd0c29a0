"""What a household has chosen, on its page or in Home Assistant, over the settings in its file.

A choice is on disk before it counts, and changes only what the next bid is made from. So a device never
leaves a setpoint that the market has balanced, and everything that keeps a bid safe still holds.
Beside the choices, it saves what each device's port keeps, such as the departure that a car is late for.

Both files have a checksum. If either is damaged, the home is paused until its owner ends the pause, since
it no longer knows all of the limits that it must keep.
"""

import datetime
import logging
import math
import threading
import zlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

import msgspec

from hushgrid.devices.adapters.plausible import doubts
from hushgrid.devices.adapters.settings import Device
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.system.kept_file import KeptFile

Value = bool | float | str
"""Of a switch, a number, or a time of day such as "07:30"."""

T = TypeVar("T")

_KEPT_FILE = "devices.json"

log = logging.getLogger(__name__)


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

    def __init__(self, devices: Sequence[Device], path: Path) -> None:
        self._devices = {device.name: device for device in devices}
        self._configured = {device.name: device.port.model for device in devices}
        self._path = path
        self._lock = threading.Lock()
        self.controls = {PAUSE.key: PAUSE}
        for name, model in self._configured.items():
            offered = next((each for kind, each in _CONTROLS.items() if isinstance(model, kind)), ())
            own = (control._replace(device=name) for control in offered)
            self.controls |= {control.key: control for control in own}
        self._chosen: dict[str, Value] = {}
        chosen_file = KeptFile(path)
        chosen_file.load(self._restore)
        self._kept_file = KeptFile(path.with_name(_KEPT_FILE), private=True)
        self._kept_file.load(self._restore_kept)
        self._saved = self._kept()
        files = chosen_file, self._kept_file
        self._damaged = [file.aside for file in files if file.was_damaged or file.aside.exists()]
        """The copies that were set aside. They keep the home paused through a restart."""
        if self._damaged:
            self._adopt(self._chosen | {PAUSE.key: True}, self._models(self._chosen))

    @property
    def problem(self) -> str | None:
        if not (names := " and ".join(aside.stem for aside in self._damaged)):
            return None
        return (
            f"this home has paused itself, because its disk damaged {names}. "
            "Check your choices, and then turn the pause off"
        )

    def values(self) -> dict[str, Value]:
        """Of every control. A car that tells its own departure has an empty one."""
        chosen = self._chosen
        return {key: chosen.get(key, self._default(control)) for key, control in self.controls.items()}

    def choose(self, texts: Mapping[str, str]) -> None:
        """All of them, or none and `BadInput`. An empty text goes back to the file's setting."""
        with self._lock:
            chosen = self._with(texts)
            for key in texts:
                control = self.controls[key]
                if control.name == "charge_now" and key in chosen and self._needed_kwh(control.device) == 0:
                    raise BadInput(f"{control.device} is not plugged in, or has had all of its energy")
            models = self._models(chosen)
            try:
                replace_file(self._path, _with_checksum(msgspec.json.encode(chosen)), private=True)
                if PAUSE.key not in chosen:
                    for aside in self._damaged:
                        aside.unlink(missing_ok=True)
                    self._damaged = []
            except OSError as error:
                raise BadInput(f"it can't be saved in {self._path}: {error.strerror}") from error
            self._adopt(chosen, models)

    def tick(self, wall_s: float) -> None:
        """Call often. It counts down to departures, and ends "charge now" once a car needs no more."""
        for control in self.controls.values():
            if control.name == "departure":
                self._count_down(control, wall_s)
            if control.name == "charge_now" and control.key in self._chosen:
                self._end_if_charged(control)
        if (kept := self._kept()) != self._saved:
            self._kept_file.save(_with_checksum(kept))
            self._saved = kept
        self._kept_file.retry()

    def _kept(self) -> bytes:
        kept = {name: device.port.kept for name, device in self._devices.items()}
        return msgspec.json.encode(kept, order="sorted")

    def _restore_kept(self, path: Path) -> None:
        saved = _checked(path, dict[str, dict[str, float]])
        for name, device in self._devices.items():
            device.port.kept = saved.get(name, {})

    def _end_if_charged(self, control: Control) -> None:
        if self._needed_kwh(control.device) == 0:
            with suppress(BadInput):  # a full disk; the next tick tries again
                self.choose({control.key: "off"})

    def _count_down(self, control: Control, wall_s: float) -> None:
        """A departure that passes while the car still needs charge stays passed, so the car hurries."""
        name, departure = control.device, self._chosen.get(control.key)
        port = self._devices[name].port
        note = f"departure {departure}"
        noted_at = port.kept.get(note, math.inf)
        for key in list(port.kept):  # in place, since other threads keep other keys
            if key.startswith("departure "):
                del port.kept[key]
        if departure is None:
            port.given = {}
            return
        leaves_at = next_time(datetime.time.fromisoformat(str(departure)), wall_s)
        if self._needed_kwh(name) != 0:  # the clock may have been fast when it was noted
            port.kept[note] = leaves_at = min(leaves_at, noted_at)
        port.given = {"leaves_in_h": max(0.0, leaves_at - wall_s) / 3600}

    def _needed_kwh(self, name: str) -> float | None:
        return self._devices[name].port.latest("needed_kwh")

    def _default(self, control: Control) -> Value:
        if control.kind == "number":
            return float(getattr(self._configured[control.device], control.name))
        if control.kind == "time":
            charger = self._devices[control.device].wiring.ocpp
            return f"{charger.departure:%H:%M}" if charger else ""
        return False

    def _with(self, texts: Mapping[str, str]) -> dict[str, Value]:
        chosen = dict(self._chosen)
        for key, text in texts.items():
            if (control := self.controls.get(key)) is None:
                raise BadInput(f"this home has no control called {key[:80]!r}")
            chosen[key] = _parsed(control, text.strip()) if text.strip() else self._default(control)
            if chosen[key] == self._default(control):
                del chosen[key]
        return chosen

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

    def _adopt(self, chosen: dict[str, Value], models: dict[str, Model]) -> None:
        self._chosen = chosen
        for name, device in self._devices.items():
            device.port.model = models[name]
            device.port.paused = PAUSE.key in chosen

    def _restore(self, path: Path) -> None:
        """The home's file may have changed since. A device's choices go if they no longer fit it."""
        saved = _checked(path, dict[str, Value])
        by_device: dict[str, dict[str, str]] = {}
        for key, value in saved.items():
            by_device.setdefault(key.rpartition("/")[0], {})[key] = "on" if value is True else str(value)
        for name, texts in by_device.items():
            try:
                chosen = self._with(texts)
                self._adopt(chosen, self._models(chosen))
            except BadInput as error:
                log.warning("forgot what was chosen for %s: %s", name, error)


def _with_checksum(data: bytes) -> bytes:
    """A list, so that no flipped bit makes it look like a file of an earlier release: a bare table."""
    return b"[%d,%b]" % (zlib.crc32(data), data)


def _checked(path: Path, kind: type[T]) -> T:
    """Raises `BadInput` if it is damaged. A file of an earlier release is given its checksum."""
    whole = path.read_bytes()
    is_old = whole.startswith(b"{")
    data = whole if is_old else whole.partition(b",")[2][:-1]
    if not is_old and whole != _with_checksum(data):
        raise BadInput("its checksum is wrong")
    try:
        saved = msgspec.json.decode(data, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(str(error)) from error
    if is_old:
        with suppress(OSError):  # the next save does it
            replace_file(path, _with_checksum(data), private=True)
    return saved


def next_time(time_of_day: datetime.time, wall_s: float) -> float:
    """In local time."""
    today = datetime.datetime.combine(datetime.date.fromtimestamp(wall_s), time_of_day)
    return (today if today.timestamp() > wall_s else today + datetime.timedelta(days=1)).timestamp()


def _parsed(control: Control, text: str) -> Value:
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
