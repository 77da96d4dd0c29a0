"""A home's file, the examples in the manual, what its owner is shown, and the systemd units."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np
import pytest

from hushgrid.devices.adapters.discovery import announcements
from hushgrid.devices.adapters.settings import MqttConfig
from hushgrid.devices.household import Household
from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Bid, Branch, HandIn, Ping, Seed, SentByHosts, encode
from hushgrid.services.home.config import load_home
from hushgrid.services.home.status import HomeStatus, describe
from hushgrid.services.home.traffic import NAMES, CountingWorld, name_of
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.support import eventually, free_port

ROOT = Path(__file__).parents[2]
PAGE = "".join((ROOT / f"docs/{name}.md").read_text() for name in ("home", "mqtt", "devices", "generators"))
FULL_HOME, OTHER_TOPICS, WITH_BOILER, GENERATORS, ENGINE = re.findall(r"```toml\n(.*?)```", PAGE, re.DOTALL)
INCLUDES = 'includes = ["solar", "battery", "heat_pump", "car"]'
AGENT = np.zeros(1, np.int32)


@pytest.fixture
def load(tmp_path):
    def load(text):
        (tmp_path / "node.toml").write_text("number = 4\n")
        (tmp_path / "home.toml").write_text(text)
        return load_home(tmp_path / "home.toml")

    return load


def household(config):
    return Household({device.name: device.port for device in config.devices}, 300)


@pytest.mark.parametrize(
    "text", [FULL_HOME, GENERATORS, ENGINE, OTHER_TOPICS], ids=["home", "generators", "engine", "topics"]
)
def test_the_examples_load_and_every_device_bids(load, text):
    config = load(text)
    for device in config.devices:
        for name, (low, high) in device.port.ranges.items():
            device.port.report(name, (low + high) / 2)
    bids = (home := household(config)).bids(0, AGENT)
    assert bids.names == tuple(re.findall(r"\[devices\.(\w+)\]", text))
    assert not any(device.problem for device in home.status().devices.values())


def test_the_example_of_a_new_device_works(load, tmp_path, monkeypatch):
    (tmp_path / "boiler.py").write_text(re.search(r"```python\n(.*?)```", PAGE, re.DOTALL)[1])
    monkeypatch.syspath_prepend(tmp_path)
    config = load(WITH_BOILER)
    tank, home = config.devices[0].port, household(config)
    tank.report("power_kw", 0.0)
    for water_c, when_cheap_kw, when_dear_kw in ((30, 3, 3), (55, 3, 0), (70, 0, 0)):
        tank.report("water_c", water_c)
        bids = home.bids(0, AGENT)
        assert (bids.power_kw(0).sum(), bids.power_kw(1000).sum()) == (when_cheap_kw, when_dear_kw)


@pytest.mark.parametrize(
    ("text", "old", "new", "said"),
    [
        (FULL_HOME, "capacity_kwh = 13.5", "capacity_kwh = nan", r"\[devices.battery\].*capacity_kwh"),
        (FULL_HOME, "capacity_kwh", "capacity", r"\[devices.battery\].*capacity"),
        (FULL_HOME, "reserve_percent = 30", "reserve_percent = 100", "reserve_percent must be below"),
        (FULL_HOME, "max_c = 22", "max_c = 18", r"\[devices.heat_pump\].*max_c"),
        (FULL_HOME, "devices.solar", "devices.roof", r"\[devices.roof\].*set kind"),
        (FULL_HOME, "devices.solar", 'devices."a/b"', "name it with"),
        (FULL_HOME, "{ soc_percent", "{ soc", "topics names soc"),
        (FULL_HOME, "inverter/battery/soc", "inverter/#", "topics"),
        (FULL_HOME, "sixteen or more characters", "short", "ocpp.password"),
        (FULL_HOME, INCLUDES, 'includes = ["van"]', r"no \[devices.van\]"),
        (FULL_HOME, INCLUDES, 'includes = ["base"]', "include itself"),
        (FULL_HOME, INCLUDES, 'includes = ["car", "car"]', "List it only under"),
        (GENERATORS, "[mqtt]", "", r"add an \[mqtt\] table"),
        (GENERATORS, "price = 140", "price = 10", "bands must rise"),
        (GENERATORS, "cost = {", "# {", "either cost or bands"),
        (WITH_BOILER, "boiler:", "nowhere:", "can't load nowhere:Boiler"),
    ],
    ids=lambda value: value[:20],
)
def test_a_mistake_is_refused_by_file_and_key(load, text, old, new, said):
    with pytest.raises(BadInput, match=f"home.toml.*{said}"):
        load(text.replace(old, new))


def test_the_owner_and_home_assistant_see_problems_and_what_left(load):
    class Outside:
        def __init__(self):
            self.sent = []

        def send(self, peers, message):
            self.sent += [(peer, len(encode(message))) for peer in peers]

    own, outside, home = Peer("host", 4), Outside(), household(load(FULL_HOME))
    world = CountingWorld(outside, own)
    world.send(iter([Peer("host", 1), Peer("host", 2), own]), Seed(1, b"1"))
    world.send([Peer("coordinator", 0)], Ping())
    world.close_interval()
    home.bids(0, AGENT)
    status = HomeStatus(home.status(), world.traffic, None)

    assert len(outside.sent) == 4
    assert world.traffic.last.bytes == sum(size for peer, size in outside.sent if peer != own)
    for line in ("3 messages", "to host-2: 1 random seed", "PROBLEM: silent: no power_kw reading yet"):
        assert line in describe(status)
    for sensor in announcements(MqttConfig(), status.household.devices).values():
        found = {"value_json": msgspec.to_builtins(status)}
        for key in re.findall(r"\w+", re.search(r"value_json\S+", sensor["value_template"])[0]):
            assert key in found, sensor
            found = found[key]


def test_all_that_can_leave_the_house_has_a_name_in_plain_words():
    assert NAMES.keys() == {*get_args(SentByHosts)}
    assert name_of(HandIn(1, 1)) == "sign of life"
    assert name_of(HandIn(1, 1, Bid(b"", [b""]), branches=[Branch(1, [0], b"")])) == "proof with masked sum"
    assert name_of(HandIn(1, 1, row=b"1", keys={1: b""})) == "masked bid with keys of absent neighbours"


@pytest.mark.processes
def test_systemd_accepts_the_units(tmp_path):
    assert shutil.which("systemd-analyze"), "install the Debian package systemd"
    units = sorted((ROOT / "deploy/systemd").glob("*.service"))
    users = (ROOT / "deploy/systemd/hushgrid.sysusers").read_text().split()
    for unit in units:
        assert re.search(r"User=(.*)", unit.read_text())[1] in users
        text = unit.read_text().replace("/opt/hushgrid/.venv/bin", str(Path(sys.executable).parent))
        (tmp_path / unit.name).write_text(text)
    command = ["systemd-analyze", "verify", "--man=no", *(tmp_path / unit.name for unit in units)]
    verified = subprocess.run(command, capture_output=True, text=True)
    assert len(units) == 10
    assert verified.returncode == 0 and "hushgrid" not in verified.stderr, verified.stderr


HOME = "host-5"


@pytest.mark.processes
def test_a_home_with_no_readings_is_left_out_and_says_why(tmp_path):
    with Enrolled(tmp_path, 5, "--period-s", 2) as enrolled:
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1")
        enrolled.copy("directory.signed", COORDINATOR)
        enrolled.start()
        config = shutil.copytree(enrolled.grid / "nodes" / HOME, enrolled.machine(HOME)) / "home.toml"
        config.write_text(
            f'host = "node.toml"\n[mqtt]\nport = {free_port()}\n[devices.base]\nfallback_kw = 7\n'
        )
        enrolled.run(HOME, "home", "home.toml")
        eventually(lambda: "left out: no device has reported" in hushgrid("home", config, "--status")[1])
        for _ in range(2):
            enrolled.await_fresh(50)
        assert "sits out" in (enrolled.machine(HOME) / "log").read_text()
