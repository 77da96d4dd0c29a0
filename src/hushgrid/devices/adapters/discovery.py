"""Home Assistant's MQTT discovery: sensors that appear by themselves, grouped as one device."""

from collections.abc import Iterable

from hushgrid.devices.adapters.settings import MqttConfig

_MEASURED = {"state_class": "measurement"}
_POWER = _MEASURED | {"device_class": "power", "unit_of_measurement": "kW"}
_SIZE = _MEASURED | {"device_class": "data_size", "unit_of_measurement": "B"}
_PROBLEM = {"device_class": "problem"}


def announcements(config: MqttConfig, devices: Iterable[str]) -> dict[str, dict[str, object]]:
    """The retained payload for each discovery topic. Every sensor reads the status topic."""
    sensors = [
        ("sensor", "price", "value_json.household.price", _MEASURED | {"unit_of_measurement": "/MWh"}),
        ("sensor", "bytes_sent", "value_json.traffic.last.bytes", _SIZE),
        ("binary_sensor", "stale", "'ON' if value_json.household.stale_for else 'OFF'", _PROBLEM),
    ]
    for name in devices:
        own = f"value_json.household.devices['{name}']"
        sensors.append(("sensor", f"{name}_setpoint", f"{own}.setpoint_kw", _POWER))
        sensors.append(("binary_sensor", f"{name}_problem", f"'ON' if {own}.problem else 'OFF'", _PROBLEM))
    node = f"hushgrid_{config.home}"
    return {
        f"{config.discovery_prefix}/{component}/{node}/{key}/config": {
            "name": key.replace("_", " ").capitalize(),
            "unique_id": f"{node}_{key}",
            "state_topic": f"{config.prefix}/status",
            "value_template": "{{ " + template + " }}",
            "availability_topic": f"{config.prefix}/availability",
            "device": {"identifiers": [node], "name": f"hushgrid {config.home}"},
            **extra,
        }
        for component, key, template, extra in sensors
    }
