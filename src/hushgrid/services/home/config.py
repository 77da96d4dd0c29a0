"""A home's TOML file: which enrolled host it is, and what devices it has."""

from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec

from hushgrid.devices.adapters.settings import Device, MqttConfig, OcppConfig, parse_device
from hushgrid.services.host.config import HostConfig
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config


class _HomeFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Path
    devices: Annotated[dict[str, dict[str, Any]], msgspec.Meta(min_length=1, max_length=32)]
    mqtt: MqttConfig | None = None
    ocpp: OcppConfig = OcppConfig()


@dataclass(frozen=True)
class HomeConfig:
    source: Path
    host: HostConfig
    devices: list[Device]
    mqtt: MqttConfig | None
    ocpp: OcppConfig


def load_home(path: Path) -> HomeConfig:
    file = load_table(path, _HomeFile)
    devices = [parse_device(name, table, f"{path}: [devices.{name}]") for name, table in file.devices.items()]
    charger_ids = set()
    for device in devices:
        where, charger = f"{path}: [devices.{device.name}]", device.wiring.ocpp
        if charger is None and file.mqtt is None:
            raise BadInput(f"{where}: it is reached over MQTT, so add an [mqtt] table")
        if charger is not None:
            if charger.id in charger_ids:
                raise BadInput(f"{where}: another charger already has the id {charger.id}")
            charger_ids.add(charger.id)
    return HomeConfig(path, load_config(file.host, HostConfig), devices, file.mqtt, file.ocpp)
