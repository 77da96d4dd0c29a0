"""The Home Assistant blueprints, played by a small stand-in for its automations, with Jinja."""

import ast
import contextlib
import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest
import yaml
from jinja2.sandbox import ImmutableSandboxedEnvironment

FOLDER = Path(__file__).parents[2] / "deploy/home-assistant"
NOW = datetime.datetime(2027, 1, 4, 22, tzinfo=datetime.UTC)
WATTS = {"unit_of_measurement": "W", "min": -5000, "max": 5000, "step": 1}
AMPS = {"unit_of_measurement": "A", "min": 6, "max": 16, "step": 1}
TAKE_OVER, HAND_BACK = ("take_over",), ("hand_back",)


class States(dict):
    def __call__(self, entity):
        return self[entity].state


class Automation:
    def __init__(self, blueprint, entities, **inputs):
        class Loader(yaml.SafeLoader):
            pass

        text = (FOLDER / f"{blueprint}.yaml").read_text()
        declared = yaml.safe_load(text.replace("!input", ""))["blueprint"]["input"]
        inputs = {name: each["default"] for name, each in declared.items() if "default" in each} | inputs
        Loader.add_constructor("!input", lambda _, node: inputs[node.value])
        self._config = yaml.load(text, Loader)
        self.states = States(entities | {"automation.it": entity("on", current=0)})
        self._names = {
            "states": self.states,
            "state_attr": lambda name, attribute: self.states[name].attributes.get(attribute),
            "is_state": lambda name, state: self.states(name) == state,
            "is_number": lambda text: text.lstrip("-").replace(".", "").isdigit(),
            "now": lambda: NOW,
            "this": SimpleNamespace(entity_id="automation.it"),
        }

    def run(self, trigger="", **payload):
        """What it does, until it ends or waits. If it waits, `finish` goes on from there."""
        assert not trigger or trigger in [each.get("id") for each in self._config["trigger"]]
        names = self._names | {"trigger": SimpleNamespace(id=trigger, payload_json=payload)}
        for name, template in self._config["variables"].items():
            names[name] = render(template, names)
        if not render(self._config["condition"], names):
            return []
        self._steps = self._do(self._config["action"], names)
        return self.finish()

    def finish(self):
        done = []
        self.waits_s = None
        for step in self._steps:
            if step[0] == "delay":
                self.waits_s = step[1]
                break
            done.append(step)
        self.states["automation.it"].attributes["current"] = int(self.waits_s is not None)
        return done

    def _do(self, actions, names):
        for action in actions:
            if "if" in action:
                yield from self._do(action["then"] if render(action["if"], names) else [], names)
            elif "choose" in action:
                yield from self._do(action["default"], names)
            elif "delay" in action:
                yield "delay", render(action["delay"]["seconds"], names)
            else:
                service = render(action["service"], names).partition(".")[2]
                data = [render(each, names) for each in action.get("data", {}).values()][-1:]
                if target := action.get("target"):
                    state = str(data[0]) if data else service.removeprefix("turn_")
                    self.states[render(target["entity_id"], names)].state = state
                yield service, *data


def render(template, names):
    if not isinstance(template, str):
        return template
    text = ImmutableSandboxedEnvironment().from_string(template).render(names).strip()
    with contextlib.suppress(ValueError, SyntaxError):
        return ast.literal_eval(text)
    return text


def entity(state, age_s=0, **attributes):
    reported_at = NOW - datetime.timedelta(seconds=age_s)
    changed_at = NOW - datetime.timedelta(days=1)
    return SimpleNamespace(
        state=state, attributes=attributes, last_reported=reported_at, last_updated=changed_at
    )


def follower(attributes, **inputs):
    entities = {"number.it": entity("16", **attributes), "switch.it": entity("on")}
    actions = {name: [{"service": f"script.{name}"}] for name in ("take_over", "hand_back")}
    return Automation("setpoint", entities, number="number.it", **actions, **inputs)


def tell(automation, setpoint_kw, late_s=0):
    valid_until = NOW.timestamp() - late_s + 320
    return automation.run("setpoint", setpoint_kw=setpoint_kw, valid_until=valid_until, valid_for_s=320)


@pytest.mark.parametrize(("late_s", "for_s"), [(0, 320), (100, 220), (400, None), (-3600, 320)])
def test_a_setpoint_that_comes_late_is_not_followed_past_its_end(late_s, for_s):
    automation = follower(WATTS)
    tell(automation, 1.0)
    done = tell(automation, 3.9, late_s)
    assert automation.waits_s == for_s
    assert (done if for_s is None else automation.finish()) == [HAND_BACK]


@pytest.mark.parametrize(
    ("attributes", "inputs", "value"),
    [
        (WATTS, {}, 4140),
        (WATTS, {"opposite_sign": True}, -4140),
        (WATTS | {"max": 3000}, {}, 3000),
        (WATTS | {"unit_of_measurement": "kW"}, {}, 4.14),
        (WATTS | {"unit_of_measurement": None}, {}, 4.14),
        (AMPS, {"phases": 3}, 6),
        (AMPS, {"phases": 2, "volts": 240}, 8),
        (AMPS | {"step": 0.1}, {"phases": 2, "volts": 240}, 8.6),
    ],
)
def test_a_setpoint_is_written_in_the_numbers_unit(attributes, inputs, value):
    assert tell(follower(attributes, **inputs), 4.14) == [TAKE_OVER, ("set_value", value)]


def test_a_number_in_another_unit_is_left_alone_and_its_owner_is_told():
    ((service, message),) = tell(follower(WATTS | {"unit_of_measurement": "%"}), 4.14)
    assert service == "create" and "not a power or a current" in message


@pytest.mark.parametrize("setpoint_kw", [0, 1.2])
def test_a_car_that_is_to_wait_is_switched_off_until_it_may_run_or_is_handed_back(setpoint_kw):
    automation = follower(AMPS, switch="switch.it")
    for told_kw, state in (setpoint_kw, "off"), (1.38, "on"), (setpoint_kw, "off"), (None, "on"):
        tell(automation, told_kw)
        assert automation.states("switch.it") == state


def test_a_switch_that_missed_its_hand_back_is_turned_on_by_the_next():
    automation = follower(AMPS, switch="switch.it")
    tell(automation, 0)
    tell(automation, None)
    automation.states["switch.it"].state = "off"
    assert automation.run("check") == [("turn_on",), HAND_BACK]


def test_with_no_switch_its_owner_is_told():
    assert "Give the automation a switch" in tell(follower(AMPS), 0)[0][1]


def test_only_a_change_is_written():
    automation = follower(WATTS)
    done = [tell(automation, kw) for kw in (None, 2, 2, 2, 3, None, None)]
    assert done == [
        [],
        [TAKE_OVER, ("set_value", 2000)],
        [],
        [],
        [TAKE_OVER, ("set_value", 3000)],
        [HAND_BACK],
        [],
    ]


def test_or_a_setpoint_that_the_device_has_dropped_or_needs_repeated():
    forgetful, watchful = follower(WATTS), follower(WATTS, repeat=True)
    first = tell(forgetful, 2)
    forgetful.states["number.it"].state = "0"
    assert tell(forgetful, 2) == tell(watchful, 2) == tell(watchful, 2) == first


def test_a_device_is_handed_back_when_the_home_goes_and_again_in_case_that_failed():
    automation = follower(WATTS)
    assert automation.run("start") == [HAND_BACK]
    tell(automation, 2)
    assert automation.run("check") == []
    assert automation.run("offline") == automation.run("check") == [HAND_BACK]


def published(sensor, reading="power_kw", name="sensor.it", **inputs):
    topic = f"hushgrid/home/heat_pump/{reading}"
    return [
        step[1] for step in Automation("reading", {name: sensor}, sensor=name, topic=topic, **inputs).run()
    ]


@pytest.mark.parametrize(
    ("reading", "state", "unit", "payload"),
    [
        ("power_kw", "500", "W", 0.5),
        ("power_kw", "0.002", "MW", 2),
        ("power_kw", "500000", "mW", 0.5),
        ("power_kw", "1.5", None, 1.5),
        ("power_kw", "3", "A", "unavailable"),
        ("power_kw", "3", "kWh", "unavailable"),
        ("power_kw", "unknown", "W", "unavailable"),
        ("needed_kwh", "8000", "Wh", 8),
        ("leaves_in_h", "90", "min", 1.5),
        ("indoor_c", "68", "°F", 20),
        ("indoor_c", "293.15", "K", 20),
        ("soc_percent", "55", "%", 55),
        ("water_litres", "80", "L", 80),
    ],
)
def test_a_reading_is_sent_in_its_own_unit(reading, state, unit, payload):
    assert published(entity(state, unit_of_measurement=unit), reading) == [payload]


def test_a_frozen_sensor_is_not_sent():
    assert published(entity("2", age_s=590)) == [2]
    assert published(entity("2", age_s=610)) == []
    assert published(entity("2", age_s=610), frozen_after_min=0) == [2]
    assert published(entity("2", age_s=610), name="input_number.it") == [2]
