"""A home's TOML file: which enrolled host it is, and what devices it has."""

import json
import logging
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from hushgrid.devices.adapters.evcc import with_whole_meters
from hushgrid.devices.adapters.plausible import of_a_fuse
from hushgrid.devices.adapters.port import PHASE_AMPS, PHASE_KW
from hushgrid.devices.adapters.settings import Device, MqttConfig, OcppConfig, parse_device, report
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.modal_battery import ModalBattery
from hushgrid.devices.phases import Fuse
from hushgrid.services.host.config import HostConfig
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config

_A_FUSE = "main_fuse = { amps = 25, phases = 3 }"
_OVERLOAD = 2.0
"""A meter is believed up to this many times the fuse, since that is when it matters most."""

log = logging.getLogger(__name__)


class PageConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    password: Annotated[str, msgspec.Meta(min_length=12, max_length=128)]
    listen: str = "0.0.0.0:8480"
    names: tuple[str, ...] = ()
    """Host names that it answers to, besides those that only a home network can have."""
    # Gains: nobody on the network can read or alter this link (not measured). Off because it needs a
    # certificate that the owner's browser trusts. Turn it on if others share the home's network. It has no
    # journal entry of its own; this part's is journal/design/home-page.md.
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
    main_fuse: Fuse | None = None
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
    main_fuse: Fuse | None
    file_problem: str | None = None
    """What its owner is asked to add, and what holds meanwhile."""

    @property
    def includes(self) -> dict[str, tuple[str, ...]]:
        """By meter, where the file says: the devices that it also measures."""
        return {each.name: names for each in self.devices if (names := each.wiring.includes) is not None}


class _Question(NamedTuple):
    """A fact that the file lacks, and that can't be guessed."""

    request: str
    meanwhile: str


def load_home(path: Path, asks_later: bool = False) -> HomeConfig:
    """Raises `BadInput`.

    A box that has updated itself has nobody at hand, and would keep no fuse at all if it did not start. So
    with `asks_later`, a file that lacks only the fuse or `includes` is run in the safe case.
    """
    file = load_table(path, _HomeFile)
    devices = [parse_device(name, table, f"{path}: [devices.{name}]") for name, table in file.devices.items()]
    report(of_a_fuse(file.main_fuse_kw), str(path))
    _check_phases(devices, file, path)
    fuse_kw = min(file.main_fuse_kw, file.main_fuse.total_kw if file.main_fuse else math.inf)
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
        if (plant := device.wiring.modbus) is not None:
            register = plant.host, plant.port, plant.unit, str(plant.setpoint.address)
            if register in addresses:
                raise BadInput(f"{where}: another generator has its setpoint in that register")
            addresses.add(register)
        if isinstance(device.port.model, BaseLoad):
            is_by_the_fuse = "max_kw" not in file.devices[device.name] and fuse_kw < math.inf
            most_kw = math.inf if is_by_the_fuse else device.port.ranges["power_kw"][1]
            device.port.believe_at_most(min(most_kw, _OVERLOAD * fuse_kw))
    _check_includes(devices, path)
    _check_steering(devices, path)
    devices = with_whole_meters(devices)
    questions = [*_ask_for_the_fuse(devices, file), *_ask_for_includes(devices)]
    if questions and not asks_later:
        raise BadInput(f"{path}: {'. '.join(question.request for question in questions)}")
    if problem := ". ".join(f"{each.request}. Until then, {each.meanwhile}" for each in questions):
        log.warning("%s: %s", path, problem)
    if file.main_fuse is None:
        _hold_cars_to_their_least_current(devices)
    host = load_config(file.host, HostConfig)
    asked = f"the file {path.name} needs more. {problem}" if problem else None
    return HomeConfig(path, host, devices, file.mqtt, file.ocpp, fuse_kw, file.page, file.main_fuse, asked)


def _ask_for_the_fuse(devices: list[Device], file: _HomeFile) -> list[_Question]:
    """A sum alone would let a car overload one phase."""
    if file.main_fuse or not any(isinstance(device.port.model, Car) for device in devices):
        return []
    request = f"A car needs your main fuse's amps and phases. Write them at the top, as in {_A_FUSE}"
    return [_Question(request, "a car charges only at its least current, and may be late")]


def _hold_cars_to_their_least_current(devices: list[Device]) -> None:
    for device in devices:
        if isinstance(car := device.port.model, Car):
            device.port.model = msgspec.structs.replace(car, max_amps=car.min_amps)


def _ask_for_includes(devices: list[Device]) -> list[_Question]:
    """Of several meters `base` is the house's, and with none of that name any may be."""
    meters = [device for device in devices if isinstance(device.port.model, BaseLoad)]
    questions = []
    for meter in [each for each in meters if each.name == "base"] or meters:
        others = [device.name for device in devices if device is not meter]
        if others and meter.wiring.includes is None:
            request = (
                f"Say under [devices.{meter.name}] which devices that meter also measures, as in "
                f"includes = {json.dumps(others)}, or includes = [] for none"
            )
            questions.append(_Question(request, "they may count twice, and be held back for the fuse"))
    return questions


def _check_phases(devices: list[Device], file: _HomeFile, path: Path) -> None:
    fuse = file.main_fuse
    for device in devices:
        where = f"{path}: [devices.{device.name}]"
        if fuse and (device.wiring.phases or 1) > fuse.phases:
            raise BadInput(f"{where}: phases = {device.wiring.phases}, but main_fuse has only {fuse.phases}")
        for names in PHASE_AMPS, PHASE_KW:
            if device.wiring.topics.keys().isdisjoint(names):
                continue
            if fuse is None:
                raise BadInput(f"{where}: readings by the phase need a fuse, such as {_A_FUSE}")
            if missing := [name for name in names[: fuse.phases] if name not in device.wiring.topics]:
                raise BadInput(f"{where}: topics lacks {missing[0]}. Give every phase of the fuse, or none")


def _check_steering(devices: list[Device], path: Path) -> None:
    """A battery that follows the house moves with its meter, so it has no safe case without `includes`."""
    meters = [device for device in devices if isinstance(device.port.model, BaseLoad)]
    meter = min(meters, key=lambda each: each.name != "base", default=None)
    switched: dict[str, str] = {}
    for device in devices:
        where, model = f"{path}: [devices.{device.name}]", device.port.model
        is_limited = isinstance(model, Battery) and not (model.grid_charge and model.export)
        if is_limited or isinstance(model, ModalBattery):
            why = f"{where}: its power depends on the house's, so"
            if meter is None:
                raise BadInput(f"{why} add your meter as [devices.base]")
            if meter.wiring.includes is None:
                raise BadInput(
                    f"{why} say under [devices.{meter.name}] which devices that meter also measures, as in "
                    f'includes = ["{device.name}"], or includes = [] for none'
                )
        for topic in device.wiring.switched_topics:
            if switched.setdefault(topic, device.name) != device.name:
                raise BadInput(f"{where}: {topic} steers {switched[topic]} too. Describe them as one device")


def _check_includes(devices: list[Device], path: Path) -> None:
    """Each device comes off one meter at most, or it would be taken off the home's total twice."""
    names = [device.name for device in devices]
    meter_of: dict[str, str] = {}
    for device in devices:
        where = f"{path}: [devices.{device.name}]: includes"
        for name in device.wiring.includes or ():
            if name not in names:
                raise BadInput(
                    f"{where} names {name}, but there is no [devices.{name}]. Describe it, or remove it"
                )
            if name in meter_of:
                raise BadInput(
                    f"{where} names {name}, as {meter_of[name]} does. List it only under the nearest meter"
                )
            outer: str | None = device.name
            while outer is not None and outer != name:
                outer = meter_of.get(outer)
            if outer == name:
                raise BadInput(f"{where} names {name}, which would then include itself")
            meter_of[name] = device.name
