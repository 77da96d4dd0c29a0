"""A home's TOML file: which enrolled host it is, and what devices it has."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec

from hushgrid.devices.adapters.settings import Device, MqttConfig, OcppConfig, parse_device
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.model import METER_SLACK
from hushgrid.services.host.config import HostConfig
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config


class PageConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    password: Annotated[str, msgspec.Meta(min_length=12, max_length=128)]
    listen: str = "0.0.0.0:8480"
    names: tuple[str, ...] = ()
    """Host names that it answers to, besides those that only a home network can have."""
    # Gains: nobody on the network can read or alter this link (not measured). Off because it needs a
    # certificate that the owner's browser trusts. Turn it on if others share the home's network. It has no
    # journal entry of its own; this part's is journal/home-page.md.
    certificate_file: Path | None = None
    """Serve over TLS, with this PEM file of certificate chain and key."""

    def __post_init__(self) -> None:
        parse_address(self.listen)


class _HomeFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Path
    devices: Annotated[dict[str, dict[str, Any]], msgspec.Meta(min_length=1, max_length=32)]
    mqtt: MqttConfig | None = None
    ocpp: OcppConfig = OcppConfig()
    main_fuse_kw: Annotated[float, msgspec.Meta(gt=0)] = math.inf
    page: PageConfig | None = None


@dataclass(frozen=True)
class HomeConfig:
    source: Path
    host: HostConfig
    devices: list[Device]
    mqtt: MqttConfig | None
    ocpp: OcppConfig
    main_fuse_kw: float
    page: PageConfig | None


def load_home(path: Path) -> HomeConfig:
    file = load_table(path, _HomeFile)
    devices = [parse_device(name, table, f"{path}: [devices.{name}]") for name, table in file.devices.items()]
    charger_ids = set()
    addresses = set()
    for device in devices:
        where, charger = f"{path}: [devices.{device.name}]", device.wiring.ocpp
        if device.needs_mqtt and file.mqtt is None:
            raise BadInput(f"{where}: it is reached over MQTT, so add an [mqtt] table")
        if charger is not None:
            if charger.id in charger_ids:
                raise BadInput(f"{where}: another charger already has the id {charger.id}")
            charger_ids.add(charger.id)
        if (address := device.wiring.sunspec) is not None:
            part = address.host, address.port, address.unit, device.wiring.kind
            if part in addresses:
                raise BadInput(f"{where}: another device of its kind has that sunspec address")
            addresses.add(part)
        if isinstance(device.port.model, BaseLoad):
            device.port.believe_at_most(METER_SLACK * file.main_fuse_kw)
    host = load_config(file.host, HostConfig)
    return HomeConfig(path, host, devices, file.mqtt, file.ocpp, file.main_fuse_kw, file.page)
