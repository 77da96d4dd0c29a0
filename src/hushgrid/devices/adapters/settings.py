"""The tables of a home's TOML file that describe its devices and how to reach them."""

import datetime
import pkgutil
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.solar import Solar
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.errors import BadInput

KINDS: dict[str, type[Model]] = {
    "base": BaseLoad,
    "battery": Battery,
    "car": Car,
    "generator": Generator,
    "heat_pump": HeatPump,
    "solar": Solar,
}
_NAME = r"^[A-Za-z0-9_-]{1,48}\Z"

Name = Annotated[str, msgspec.Meta(pattern=_NAME)]
Topic = Annotated[str, msgspec.Meta(pattern=r"^[^#+\x00-\x1f]{1,256}\Z")]
PortNumber = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class MqttConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=253)] = "127.0.0.1"
    port: PortNumber = 1883
    username: str | None = None
    password: str | None = None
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


class Wiring(msgspec.Struct, frozen=True):
    """The keys that every kind of device shares. The rest of its table belongs to its model."""

    kind: str
    silent_after_s: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 600.0
    fallback_kw: Annotated[float, msgspec.Meta(ge=-MAX_AGENT_KW, le=MAX_AGENT_KW)] = 0.0
    topics: dict[str, Topic] = {}
    ocpp: ChargerConfig | None = None


@dataclass(frozen=True)
class Device:
    name: str
    wiring: Wiring
    port: Port


def parse_device(name: str, table: dict[str, Any], where: str) -> Device:
    """Raises `BadInput`, starting with `where`."""
    if not re.match(_NAME, name):
        raise BadInput(f"{where}: name it with up to 48 letters, digits, - and _")
    table = {"kind": name} | table
    settings = {key: value for key, value in table.items() if key not in Wiring.__struct_fields__}
    try:
        wiring = msgspec.convert(table, Wiring)
        model = msgspec.convert(settings, _model_class(wiring.kind, where))
    except msgspec.ValidationError as error:
        raise BadInput(f"{where}: {error}") from error
    readings = model.readings()
    if "power_kw" not in readings:
        raise BadInput(f"{where}: the readings of {wiring.kind} must include power_kw")
    if unknown := sorted(set(wiring.topics) - set(readings)):
        raise BadInput(f"{where}: topics names {unknown[0]}, but its readings are {', '.join(readings)}")
    if wiring.ocpp is not None and not isinstance(model, Car):
        raise BadInput(f'{where}: only kind = "car" can have an ocpp table')
    return Device(name, wiring, Port(model, wiring.silent_after_s, wiring.fallback_kw))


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
