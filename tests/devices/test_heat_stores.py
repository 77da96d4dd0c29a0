"""A water heater on a relay, and a heat pump that cools."""

import math
import time

import pytest

from benchmarks.devices.summer import play
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.relay import Relay
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.models.model import Hour, Outlook
from hushgrid.devices.plans import plan_kw
from hushgrid.system.errors import BadInput
from hushgrid_testbed.evcc import MODE_TOPIC, SimulatedEvcc
from tests.devices.homes import Agent, Home, base
from tests.devices.site import CHEAP, DEAR, TOPIC, Site
from tests.support import eventually

TANK = {"kind": "water_heater", "max_kw": 3, "litres": 200}
COOLER = {"kind": "heat_pump", "max_kw": 2, "cooling": True, "min_c": 23, "max_c": 26}
BATTERY = "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5\n"
SHED = BATTERY.replace("battery]", 'shed]\nkind = "battery"')


@pytest.mark.slow
@pytest.mark.parametrize("market", ["hourly prices", "always dear", "always cheap", "fickle"])
def test_a_summer_week_breaks_no_comfort_limit(market):
    week = play(20, market, seed=1)
    assert max(week.worst_c.values()) <= 0 and min(week.kwh_a_home.values()) > 20


@pytest.mark.parametrize(
    ("water_c", "fuse_kw", "cheap_kw", "dear_kw"),
    [(50, math.inf, 3, 3), (55, math.inf, 3, 0), (59.5, math.inf, 0, 0), (50, 3.2, 0, 0)],
)
def test_a_tank_bids_all_or_nothing_and_keeps_a_shower_in_hand(water_c, fuse_kw, cheap_kw, dear_kw):
    home = Home(fuse_kw, base=base(0.5), tank=(TANK, {"power_kw": 0, "water_c": water_c}))
    assert [home.power_kw(price) - 0.5 for price in (CHEAP, DEAR)] == [cheap_kw, dear_kw]


def test_the_relay_is_open_only_while_a_command_says_so():
    device = parse_device("tank", TANK | {"relay": {"topic": "plug"}}, "test")
    relay = Relay(device.wiring.relay, device.port)
    assert relay.messages(0, 0) == {"plug": "on"}
    for setpoint_kw, wall_s, payload in (3, 0, "on"), (1.5, 0, "off"), (0, 0, "off"), (0, 320, "on"):
        device.port.command = Command(setpoint_kw, False, 300, 320)
        assert relay.messages(0, wall_s) == {"plug": payload}


@pytest.mark.parametrize(
    ("table", "reading"), [(TANK, {"water_c": 54}), (COOLER, {"indoor_c": 25.5, "outdoor_c": 33})]
)
def test_each_plans_to_run_before_a_dear_evening_and_not_in_it(table, reading):
    forecast = tuple(Hour(hour, 1, 500 if 4 <= hour < 7 else 60) for hour in range(24))
    plan = plan_kw(parse_device("it", table, "test").port.model, reading, Outlook(1 / 12, 60, 20, forecast))
    assert sum(plan[:4]) >= 1.5 and sum(plan[4:7]) == 0


@pytest.mark.parametrize(
    ("devices", "said"),
    [
        (f"{BATTERY}export = false", "add your meter"),
        (f"[devices.base]\n{BATTERY}export = false", "which devices that meter also measures"),
        (f'[devices.base]\n{BATTERY}modes = ["charge"]', "must include hold and normal"),
        (f'{BATTERY}relay.topic = "plug"', "only kind = .water_heater."),
        (
            f"[devices.base]\nincludes = []\n{BATTERY}evcc = {{}}\n{SHED}evcc = {{}}",
            "Describe them as one device",
        ),
        ("[devices.heat_pump]\nmax_kw = 2\ncooling = true", "give min_c and max_c"),
        ("[devices.water_heater]\nmax_kw = 3000\nlitres = 200", "looks like watts"),
    ],
)
def test_a_file_that_cannot_work_is_refused_with_the_cause(tmp_path, devices, said):
    with pytest.raises(BadInput, match=said):
        Agent(tmp_path, devices)


@pytest.mark.processes
def test_a_real_agent_steers_a_tank_a_cooler_and_a_battery_behind_evcc(tmp_path):
    devices = f"""{BATTERY}evcc = {{}}
        [devices.water_heater]
        max_kw = 3
        litres = 200
        relay.topic = "plug/command"
        [devices.heat_pump]
        max_kw = 2
        cooling = true
        min_c = 23
        max_c = 26"""
    with Site(tmp_path) as site:
        client = site.mqtt.client
        evcc = SimulatedEvcc(lambda topic, payload: client.publish(topic, payload, retain=True))
        modes = []

        @client.topic_callback(MODE_TOPIC)
        def hear(_client, _data, message):
            modes.append(message.payload.decode())
            evcc.hear(modes[-1], time.time())

        def tank_kw():
            return 3 * (site.mqtt.last("plug/command") != b"off")

        site.readings |= {
            "evcc/updated": lambda: evcc.update(time.time()),
            f"{TOPIC}/water_heater/power_kw": tank_kw,
            f"{TOPIC}/water_heater/water_c": 56,
            f"{TOPIC}/heat_pump/power_kw": lambda: site.told_kw("heat_pump"),
            f"{TOPIC}/heat_pump/indoor_c": 24.5,
            f"{TOPIC}/heat_pump/outdoor_c": 32,
        }
        site.start(CHEAP, devices, base="includes = []")
        site.expect(0.5 + 5 + 3 + 2)
        assert (evcc.applied, tank_kw(), site.told_kw("heat_pump")) == ("charge", 3, 2)
        site.set_price(DEAR)
        site.expect(0)
        assert (evcc.applied, tank_kw(), site.told_kw("heat_pump")) == ("normal", 0, 0)
        client.publish(f"{TOPIC}/pause/set", "ON")
        eventually(lambda: modes[-1] == "none" and tank_kw() == 3)
        assert "Traceback" not in site.log()
