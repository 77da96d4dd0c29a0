"""evcc's `homePower` lacks its load points, batteries and panels. Each must still count once."""

import asyncio
import contextlib
import math
from unittest import mock

import aiomqtt
import pytest

from hushgrid.devices.adapters.evcc import as_a_whole_meter
from hushgrid.devices.adapters.mqtt import Bridge
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sources import Source, Sum
from hushgrid.devices.household import Household
from hushgrid.devices.trace import Sample
from hushgrid.services.home.config import load_home
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.devices.adapters import running
from tests.devices.homes import BATTERY, SOLAR
from tests.devices.support import mosquitto
from tests.support import eventually, free_port

WATTS = {"site/homePower": 500, "loadpoints/1/chargePower": 7000, "loadpoints/2/chargePower": 2000}


@pytest.mark.processes
@pytest.mark.parametrize(("cars", "power_kw"), [([], 9.5), ([{"preset": "evcc"}], 2.5), ([{}], 2.5)])
def test_load_points_that_the_file_does_not_describe_count_as_the_houses(tmp_path, cars, power_kw):
    devices = [
        parse_device("base", {"preset": "evcc"}, "test"),
        *(parse_device("car", car, "test") for car in cars),
    ]
    meter, port = as_a_whole_meter(devices[0], devices), free_port()
    with contextlib.ExitStack() as stack:
        stack.enter_context(mosquitto(tmp_path, port))
        stack.enter_context(MqttPeer(port, {f"evcc/{topic}": watts for topic, watts in WATTS.items()}))
        stack.enter_context(running(meter, port))
        eventually(lambda: len(meter.port.powers.after(0)) > 4)
        assert meter.port.latest("power_kw") == pytest.approx(power_kw)


def counted_kw(folder, tables, watts):
    """Returns what a home with evcc's meter counts, of the devices that it reads from those topics."""
    (folder / "node.toml").write_text("number = 0\n")
    (folder / "home.toml").write_text(
        f'host = "node.toml"\n[mqtt]\n[devices.base]\npreset = "evcc"\n{tables}'
    )
    config = load_home(folder / "home.toml")
    bridge = Bridge(config.mqtt, config.devices, bytes)

    async def messages():
        for topic, value in watts.items():
            yield aiomqtt.Message(topic, str(value).encode(), 0, False, 0, None)

    asyncio.run(bridge._listen(mock.Mock(messages=messages()), mock.Mock(take=float)))
    ports = {device.name: device.port for device in config.devices}
    return Household(ports, 300, includes=config.includes).net_kw()


PV, OLD_BATTERY, NEW_BATTERY = (f"evcc/site/{name}" for name in ("pvPower", "batteryPower", "battery/power"))
PRESET = 'preset = "evcc"\n'
SAID = "includes = []\n"


def read_from(topic):
    return f'topics.power_kw = {{ topic = "{topic}", unit = "W", sign = -1 }}\n'


@pytest.mark.parametrize(
    ("tables", "watts", "house_kw"),
    [
        ("", {PV: 4000}, -3),
        ("", {NEW_BATTERY: -2000}, 3),
        ("", {OLD_BATTERY: 800}, 0.2),
        ("", {PV: 4000, OLD_BATTERY: -2000, NEW_BATTERY: -2000}, -1),
        (SOLAR + PRESET, {PV: 4000, NEW_BATTERY: -2000}, -1),
        (SAID + BATTERY + PRESET, {PV: 4000, NEW_BATTERY: -2000}, -1),
        (SAID + BATTERY + read_from(OLD_BATTERY), {OLD_BATTERY: -2000, NEW_BATTERY: -2000}, 3),
        (SAID + SOLAR + read_from("roof"), {PV: 4000, "roof": 4000}, -3),
        ('includes = ["solar"]\n' + SOLAR + read_from("roof"), {PV: 4000, "roof": 1500}, -3),
        (SOLAR + read_from("evcc/site/pv/1/power"), {PV: 4000, "evcc/site/pv/1/power": 1500}, -3),
        ("", {PV: -500}, 1),
        (SOLAR + PRESET, {PV: -500}, 1),
        (SOLAR + PRESET, {PV: -900}, 1),
        ('[devices.roof]\nkind = "base"\n' + read_from(PV), {PV: -500}, 1),
    ],
)
def test_panels_and_batteries_count_once_and_so_does_an_inverters_own_use(tmp_path, tables, watts, house_kw):
    assert counted_kw(tmp_path, tables, watts | {"evcc/site/homePower": 1000}) == pytest.approx(house_kw)


@pytest.mark.parametrize(("last_kw", "after_s", "sum_kw"), [(7, 600, 8), (7, 601, 1), (math.nan, 1, 1)])
def test_a_load_point_that_is_removed_or_cleared_stops_counting(last_kw, after_s, sum_kw):
    house, load_point = Source("homePower"), Source("chargePower")
    whole = Sum(optional=[load_point], kept_s=600)
    whole.hear(load_point, Sample(last_kw, 0))
    assert whole.hear(house, Sample(1, after_s)) == (sum_kw, after_s)


def test_a_battery_that_evcc_has_taken_off_is_not_taken_off_again(tmp_path):
    (tmp_path / "node.toml").write_text("number = 0\n")
    meter = '[devices.base]\npreset = "evcc"\nincludes = ["battery", "heat_pump"]\n'
    devices = f"{meter}{BATTERY}evcc = {{}}\n[devices.heat_pump]\nmax_kw = 3\n"
    (tmp_path / "home.toml").write_text(f'host = "node.toml"\n[mqtt]\n{devices}')
    assert load_home(tmp_path / "home.toml").includes == {"base": ("heat_pump",)}
