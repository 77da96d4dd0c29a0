"""Home Assistant's MQTT discovery: sensors and controls that appear by themselves, grouped as one device."""

from collections.abc import Iterable, Mapping

from hushgrid.devices.adapters.settings import MqttConfig
from hushgrid.devices.choices import DEFAULT, Control

_MEASURED = {"state_class": "measurement"}
_PRICE = _MEASURED | {"unit_of_measurement": "/MWh"}
_POWER = _MEASURED | {"device_class": "power", "unit_of_measurement": "kW"}
_SIZE = _MEASURED | {"device_class": "data_size", "unit_of_measurement": "B"}
_PROBLEM = {"device_class": "problem"}

_Entity = tuple[str, str, str, Mapping[str, object]]
"""Its component, its key, the template of its state, and the rest of its announcement."""


def announcements(
    config: MqttConfig, devices: Iterable[str], controls: Iterable[Control] = ()
) -> dict[str, dict[str, object]]:
    """The retained payload for each discovery topic. Every entity reads the status topic."""
    status = f"{config.prefix}/status"

    def with_attribute(name: str, source: str) -> dict[str, object]:
        template = "{{ {'" + name + "': " + source + " } | tojson }}"
        return {"json_attributes_topic": status, "json_attributes_template": template}

    forecast = with_attribute("forecast", "value_json.forecast")
    entities: list[_Entity] = [
        ("sensor", "price", _rounded("value_json.household.price"), _PRICE | forecast),
        ("sensor", "cost_today", _rounded("value_json.costs.today.cost"), {}),
        ("sensor", "cost_this_month", _rounded("value_json.costs.month.cost"), {}),
        ("sensor", "bytes_sent", "value_json.traffic.last.bytes", _SIZE),
        ("sensor", "own_check", "value_json.check.verdict", {}),
        ("sensor", "reason", "( value_json.reason or 'taking part')[:255]", {}),
        ("binary_sensor", "stale", "'ON' if value_json.household.stale_for else 'OFF'", _PROBLEM),
    ]
    for name in devices:
        own = f"value_json.household.devices['{name}']"
        plan = with_attribute("plan_kw", f"value_json.plans['{name}']")
        entities.append(("sensor", f"{name}_setpoint", _rounded(f"{own}.setpoint_kw"), _POWER | plan))
        entities.append(("binary_sensor", f"{name}_problem", f"'ON' if {own}.problem else 'OFF'", _PROBLEM))
    entities += [_entity_of(config, control) for control in controls]
    node = f"hushgrid_{config.home}"
    return {
        f"{config.discovery_prefix}/{component}/{node}/{key}/config": {
            "name": key.replace("_", " ").capitalize(),
            "unique_id": f"{node}_{key}",
            "state_topic": status,
            "value_template": "{{ " + template + " }}",
            "availability_topic": f"{config.prefix}/availability",
            "device": {"identifiers": [node], "name": f"hushgrid {config.home}"},
            **extra,
        }
        for component, key, template, extra in entities
    }


def command_topic(config: MqttConfig, control: Control) -> str:
    return f"{config.prefix}/{control.key}/set"


def _rounded(source: str) -> str:
    return f"{source} | round(2, default=None)"


def _entity_of(config: MqttConfig, control: Control) -> _Entity:
    key, value = control.key.replace("/", "_"), f"value_json.choices['{control.key}']"
    name = f"{control.device.replace('_', ' ')} {control.label}".strip().capitalize()
    shared = {"name": name, "command_topic": command_topic(config, control)}
    if control.kind == "switch":
        return "switch", key, f"'ON' if {value} else 'OFF'", shared
    if control.kind == "time":
        or_default = "{{ value or '" + DEFAULT + "' }}"
        text = {"pattern": r"^(([01]?\d|2[0-3]):[0-5]\d)?$", "command_template": or_default}
        return "text", key, value, shared | text
    limits = {"min": control.low, "max": control.high, "step": control.step}
    return "number", key, value, {**shared, **limits, "unit_of_measurement": control.unit, "mode": "box"}
