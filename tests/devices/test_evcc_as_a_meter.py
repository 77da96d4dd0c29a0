"""evcc's `homePower` lacks its load points, batteries and panels. Each must still count once."""

import contextlib
import math

import pytest

from hushgrid.devices.adapters.evcc import as_a_whole_meter
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sources import Source, Sum
from hushgrid.devices.trace import Sample
from hushgrid.services.home.config import load_home
from tests.devices.adapters import running
from tests.devices.homes import BATTERY
from tests.devices.support import MqttPeer, mosquitto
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
