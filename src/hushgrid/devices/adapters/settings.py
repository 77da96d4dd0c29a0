"""The tables of a home's TOML file that describe its devices and how to reach them."""

import datetime
import inspect
import logging
import pkgutil
import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from hushgrid.devices.adapters.plausible import Doubt, doubts
from hushgrid.devices.adapters.port import PHASE_AMPS, PHASE_KW, Port
from hushgrid.devices.adapters.sources import UNITS, Source, check_parts, evcc_sources
from hushgrid.devices.adapters.sunlight import Sunlight
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.engine import Engine
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import HeatPump, SwitchedHeatPump
from hushgrid.devices.models.modal_battery import ModalBattery
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.errors import BadInput
from hushgrid.system.mqtt_readings import Topic

KINDS: dict[str, type[Model]] = {
    "base": BaseLoad,
    "battery": Battery,
    "car": Car,
    "generator": Generator,
    "heat_pump": HeatPump,
    "solar": Solar,
    "water_heater": WaterHeater,
}
_OF_AN_ENGINE = {*Engine.__struct_fields__} - {*Generator.__struct_fields__}
_NAME = r"^[A-Za-z0-9_-]{1,48}\Z"
_REGISTER_TYPES = {
    "uint16": (">H", 2**16 - 1),
    "int16": (">h", 2**15 - 1),
    "uint32": (">I", 2**32 - 1),
    "int32": (">i", 2**31 - 1),
    "float32": (">f", 3e38),
}
"""The form of each, and the most that it holds."""

log = logging.getLogger(__name__)

Name = Annotated[str, msgspec.Meta(pattern=_NAME)]
PortNumber = Annotated[int, msgspec.Meta(ge=1, le=65535)]
Address = Annotated[int, msgspec.Meta(ge=0, le=65534)]


class MqttConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=253)] = "127.0.0.1"
    port: PortNumber = 1883
    username: str | None = None
    password: str | None = None
    # Gains: nobody on the network can read or alter this link (not measured). Off because it needs a broker
    # with a certificate. Turn it on if the broker is on another machine. It has no journal entry of its own;
    # this part's is journal/design/devices.md.
    ca_file: Path | None = None
    """Connect over TLS, and trust this authority."""
    home: Name = "home"
    """Topics start with hushgrid/<home>/."""
    discovery_prefix: Topic = "homeassistant"

    @property
    def prefix(self) -> str:
        return f"hushgrid/{self.home}"


class OcppConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=253)] = "127.0.0.1"
    port: PortNumber = 9000
    # Gains: nobody on the network can read or alter this link (not measured). Off because it needs a
    # certificate that the charger trusts. Turn it on if the charger can use one. It has no journal entry of
    # its own; this part's is journal/design/devices.md.
    certificate_file: Path | None = None
    """Serve over TLS, with this PEM file of certificate chain and key."""


class ChargerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """OCPP 1.6 says nothing of the car's plans, so its owner does."""

    id: Name
    password: Annotated[str, msgspec.Meta(min_length=16, max_length=64)]
    energy_kwh: Annotated[float, msgspec.Meta(gt=0, le=1000)]
    """To deliver each time that the car is plugged in."""
    departure: datetime.time
    connector: Annotated[int, msgspec.Meta(ge=1, le=64)] = 1
    # Gains: the agent can start a charger that waits for a card (not measured). Off because anybody who plugs
    # in then charges. Turn it on for such a charger in a private place. See journal/design/real-devices.md.
    start_tag: Annotated[str, msgspec.Meta(min_length=1, max_length=20)] | None = None
    """For a charger that waits for a card: start any car that is plugged in, under this tag."""


class SunSpecConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=253)]
    port: PortNumber = 502
    unit: Annotated[int, msgspec.Meta(ge=0, le=255)] = 1
    sign: Literal[1, -1] | None = None
    """Of a meter: -1 if it counts export as positive. None goes by its maker."""


class PowerRegister(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    address: Address
    type: Literal["uint16", "int16", "uint32", "int32", "float32"]
    unit: Literal["W", "kW", "MW"]
    scale: Annotated[float, msgspec.Meta(ge=1e-6, le=1e6)] = 1.0
    """A count of 1 stands for so many of that unit."""
    low_word_first: bool = False
    input: bool = False
    """It is an input register, and not a holding register."""

    @property
    def form(self) -> str:
        return _REGISTER_TYPES[self.type][0]

    @property
    def step_kw(self) -> float:
        return self.scale * UNITS["kw"][self.unit][0]

    @property
    def most_kw(self) -> float:
        return _REGISTER_TYPES[self.type][1] * self.step_kw

    @property
    def holding(self) -> range:
        """Returns the addresses of the holding registers that it takes."""
        return range(self.address, self.address + (0 if self.input else 1 if "16" in self.type else 2))


class ModbusConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=253)]
    output: PowerRegister
    setpoint: PowerRegister
    run: Address | None = None
    heartbeat: Address | None = None
    port: PortNumber = 502
    unit: Annotated[int, msgspec.Meta(ge=0, le=255)] = 1

    def __post_init__(self) -> None:
        if self.setpoint.input:
            raise ValueError("the setpoint must be in a holding register")
        used = [
            *self.output.holding,
            *self.setpoint.holding,
            *{self.run} - {None},
            *{self.heartbeat} - {None},
        ]
        if len({*used}) < len(used):
            raise ValueError("output, setpoint, run and heartbeat must each have registers of their own")


class SgReadyConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The label's states are 1 (blocked), 2 (normal), 3 (asked to run) and 4 (told to run)."""

    relays: tuple[Topic, Topic]
    """The command topics of the relays on its first and second contacts."""
    closed: str = "on"
    open: str = "off"
    states: tuple[Topic, Topic] | None = None
    """Where the relays report their state, as `closed` or `open`, if they do."""
    on_state: Literal[3, 4] = 3
    off_state: Literal[1, 2] = 2

    def __post_init__(self) -> None:
        if self.relays[0] == self.relays[1] or self.closed == self.open:
            raise ValueError("the two relays must differ, and so must closed and open")


class RelayConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    topic: Topic
    closed: str = "on"
    open: str = "off"

    def __post_init__(self) -> None:
        if self.closed == self.open:
            raise ValueError("closed and open must differ")


class EvccConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    topic: Topic = "evcc"
    """The root of its topics."""

    @property
    def mode_topic(self) -> str:
        return f"{self.topic}/site/batteryMode/set"


class Wiring(msgspec.Struct, frozen=True):
    """The keys that every kind of device shares. The rest of its table belongs to its model."""

    kind: str
    silent_after_s: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 600.0
    fallback_kw: Annotated[float, msgspec.Meta(ge=-MAX_AGENT_KW, le=MAX_AGENT_KW)] = 0.0
    topics: dict[str, Topic | Source | Annotated[tuple[Source, ...], msgspec.Meta(min_length=1)]] = {}
    """By reading. Several are added up."""
    preset: str | None = None
    ocpp: ChargerConfig | None = None
    sunspec: SunSpecConfig | None = None
    modbus: ModbusConfig | None = None
    sg_ready: SgReadyConfig | None = None
    relay: RelayConfig | None = None
    evcc: EvccConfig | None = None
    includes: tuple[Name, ...] | None = None
    """Of a meter: the listed devices that it also measures."""
    phases: Annotated[int, msgspec.Meta(ge=1, le=3)] | None = None
    """How many it is wired to. A model that has such a setting, as a car's does, is given it too."""

    @property
    def steered_over_mqtt(self) -> bool:
        return self.ocpp is None and self.sunspec is None and self.modbus is None

    @property
    def switched_topics(self) -> tuple[str, ...]:
        """Returns the topics of its relays, or the one on which evcc takes its mode."""
        if self.sg_ready:
            return self.sg_ready.relays
        if self.evcc and self.kind == "battery":
            return (self.evcc.mode_topic,)
        return (self.relay.topic,) if self.relay else ()


@dataclass(frozen=True)
class Device:
    name: str
    wiring: Wiring
    port: Port
    sources: tuple[tuple[str, Source], ...] = ()
    """The readings that come from topics other than our own."""
    more_power: tuple[Source, ...] = ()
    """Topics that may not exist. Whatever they give is added to its power."""

    @property
    def needs_mqtt(self) -> bool:
        return self.wiring.steered_over_mqtt or bool(self.sources)


def is_a_name(text: str) -> bool:
    return re.match(_NAME, text) is not None


def parse_device(name: str, table: dict[str, Any], where: str) -> Device:
    """Raises `BadInput`, starting with `where`."""
    if not is_a_name(name):
        raise BadInput(f"{where}: name it with up to 48 letters, digits, - and _")
    table = {"kind": name} | table
    settings = {key: value for key, value in table.items() if key not in Wiring.__struct_fields__}
    try:
        wiring = msgspec.convert(table, Wiring)
        model_class = _model_class(wiring.kind, where)
        _check_kind(wiring, where)
        if wiring.phases and "phases" in inspect.signature(model_class).parameters:
            settings["phases"] = wiring.phases
        if wiring.sg_ready:
            model_class = SwitchedHeatPump
        if model_class is Battery and (wiring.evcc or "modes" in settings):
            model_class = ModalBattery
        if model_class is Generator and settings.keys() & _OF_AN_ENGINE:
            model_class = Engine
        model: Model = msgspec.convert(settings, model_class)
    except msgspec.ValidationError as error:
        raise BadInput(f"{where}: {error}") from error
    report(doubts(model), where)
    if wiring.modbus and isinstance(model, Generator):
        _check_registers(wiring.modbus, model, where)
    readings = [*model.readings(), *(PHASE_AMPS + PHASE_KW if isinstance(model, BaseLoad) else ())]
    if "power_kw" not in readings:
        raise BadInput(f"{where}: the readings of {wiring.kind} must include power_kw")
    if unknown := sorted(set(wiring.topics) - set(readings)):
        raise BadInput(f"{where}: topics names {unknown[0]}, but its readings are {', '.join(readings)}")
    if wiring.ocpp is not None and not isinstance(model, Car):
        raise BadInput(f'{where}: only kind = "car" can have an ocpp table')
    if "charge_now" in settings:
        raise BadInput(f"{where}: charge_now is chosen on the home's page, or in Home Assistant")
    if isinstance(model, HeatPump) and model.cooling and not {"min_c", "max_c"} <= settings.keys():
        raise BadInput(f"{where}: for cooling, give min_c and max_c, such as 23 and 26")
    sources = _sources(wiring, where)
    if name == "base" and not isinstance(model, BaseLoad):
        raise BadInput(f"{where}: give it another name, since `base` is for load that is only metered")
    if wiring.includes is not None and not isinstance(model, BaseLoad):
        raise BadInput(f'{where}: only a meter, of kind = "base", can have includes')
    port = Port(model, wiring.silent_after_s, wiring.fallback_kw)
    port.phases = wiring.phases
    if abs(wiring.fallback_kw) > (most_kw := max(map(abs, port.ranges["power_kw"]))):
        raise BadInput(
            f"{where}: fallback_kw is beyond the {most_kw:g} kW that it could show. Is it in watts?"
        )
    if isinstance(model, Solar) and wiring.sunspec and "available_kw" not in wiring.topics:
        port.sun = Sunlight()
    return Device(name, wiring, port, sources)


def report(found: Iterable[Doubt], where: str) -> None:
    """Raises `BadInput` for a setting that can't be right, and warns of one that may be wrong."""
    for doubt in found:
        if doubt.is_sure:
            raise BadInput(f"{where}: {doubt.text}")
        log.warning("%s: %s", where, doubt.text)


def _check_registers(config: ModbusConfig, model: Generator, where: str) -> None:
    for name, register in ("output", config.output), ("setpoint", config.setpoint):
        if register.most_kw < model.max_kw or (
            register.type != "float32" and register.step_kw > model.max_kw / 50
        ):
            raise BadInput(
                f"{where}: modbus.{name} holds up to {register.most_kw:g} kW in steps of "
                f"{register.step_kw:g}, which does not suit max_kw. Check its type, unit and scale"
            )
    if isinstance(model, Engine) and config.run is None:
        raise BadInput(f"{where}: give modbus.run, the register that starts and stops it")
    if not isinstance(model, Engine) and config.run is not None:
        raise BadInput(f"{where}: only a generator with a start_cost starts and stops, so remove modbus.run")


def _check_kind(wiring: Wiring, where: str) -> None:
    if wiring.modbus is not None and wiring.kind != "generator":
        raise BadInput(f'{where}: only kind = "generator" can have a modbus table')
    if wiring.modbus is not None and (wiring.topics or wiring.preset):
        raise BadInput(f"{where}: its registers give its reading, so remove topics and preset")
    if wiring.sunspec is not None and wiring.kind not in ("base", "battery", "solar"):
        raise BadInput(f'{where}: only kind = "base", "battery" or "solar" can have a sunspec table')
    if wiring.sunspec is not None and wiring.sunspec.sign and wiring.kind != "base":
        raise BadInput(f"{where}: only a meter's sunspec table can have a sign")
    if wiring.sg_ready is not None and wiring.kind != "heat_pump":
        raise BadInput(f'{where}: only kind = "heat_pump" can have an sg_ready table')
    if wiring.relay is not None and wiring.kind != "water_heater":
        raise BadInput(f'{where}: only kind = "water_heater" can have a relay table')
    if wiring.evcc is not None and not wiring.steered_over_mqtt:
        raise BadInput(f"{where}: it can't be reached both through evcc and directly, so remove one table")
    if wiring.ocpp is not None and (wiring.topics or wiring.preset):
        raise BadInput(f"{where}: its charger gives all its readings, so remove topics and preset")


def _sources(wiring: Wiring, where: str) -> tuple[tuple[str, Source], ...]:
    sources = []
    for reading, given in wiring.topics.items():
        parts = given if isinstance(given, tuple) else (Source(given) if isinstance(given, str) else given,)
        try:
            check_parts(parts, reading)
        except ValueError as error:
            raise BadInput(f"{where}: topics.{reading}: {error}") from error
        sources += [(reading, part) for part in parts]
    if wiring.preset not in (None, "evcc"):
        raise BadInput(f"{where}: preset must be evcc, not {wiring.preset}")
    if wiring.preset or wiring.evcc:
        kinds = evcc_sources((wiring.evcc or EvccConfig()).topic)
        if wiring.kind not in kinds:
            raise BadInput(f"{where}: the preset evcc is only for {', '.join(kinds)}")
        sources += [
            (reading, source) for reading, source in kinds[wiring.kind] if reading not in wiring.topics
        ]
    return tuple(sources)


def _model_class(kind: str, where: str) -> type[Model]:
    if kind in KINDS:
        return KINDS[kind]
    if ":" not in kind:
        raise BadInput(f'{where}: set kind to one of {", ".join(KINDS)}, or to "module:Class", not "{kind}"')
    try:
        found: type[Model] = pkgutil.resolve_name(kind)
    except (ImportError, AttributeError, ValueError) as error:
        raise BadInput(f"{where}: can't load {kind}: {error}") from error
    if not (isinstance(found, type) and hasattr(found, "readings") and hasattr(found, "bid")):
        raise BadInput(f"{where}: {kind} must be a class with the methods readings and bid")
    return found
