"""W13, in a home: a wrong clock passed an old setpoint off as fresh, and a redial renewed one."""

import time
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.adapters.sunspec_controls import Control
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.services.home import home as homes
from hushgrid.services.home.config import load_home
from hushgrid_testbed.sunspec import SimulatedBattery
from tests.devices import test_time
from tests.devices.support import MqttPeer, mosquitto
from tests.devices.test_adapters import POWER, SETPOINT, command, running
from tests.devices.test_sunspec import connected, each_series, hurry  # noqa: F401
from tests.support import eventually, free_port

AGENT = np.zeros(1, np.int32)
FRESH = Setpoints(
    0, "hash", 80.0, ("battery",), AGENT, AGENT, np.array([-5.0]), AGENT, AGENT > 0, acted_at=np.ones(1)
)


def started(folder, gate_at):
    """A home whose battery has reported, and the battery's port."""
    (folder / "node.toml").write_text(f"number = 0\n[timetable]\nfirst_gate_at = {gate_at}\n")
    battery = "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5"
    (folder / "home.toml").write_text(f'host = "node.toml"\n[mqtt]\n{battery}\n')
    config = load_home(folder / "home.toml")
    config.host.data_dir.mkdir(parents=True, exist_ok=True)
    fleet = mock.Mock(limits=(-100, 1000), rating_of=np.full(1, 99.0).take, terms_at=lambda _: NO_TERMS)
    runtime = mock.Mock(now=time.monotonic, wall=time.time, **{"membership.fleet": fleet})
    home = homes._Home(config, runtime, print)
    home.host = mock.Mock(**{"device.clock.own": time.time, "device.clock.latest_own": time.time})
    port = config.devices[0].port
    port.report("power_kw", 0.0)
    port.report("soc_percent", 80.0)
    return home, port


@pytest.mark.parametrize("since", ["only a restart", "a boot", "an hour"])
def test_a_clock_alone_does_not_make_a_saved_setpoint_fresh(tmp_path, monkeypatch, since):
    """Each time, the clock says that its interval is under way."""
    gate_at = round(time.time()) - 10
    home, _ = started(tmp_path, gate_at)
    home.bids(0, AGENT)
    home.act(FRESH)
    if since == "a boot":
        monkeypatch.setattr("hushgrid.services.home.fresh_until.boot_id", lambda: "another")
    elif since == "an hour":
        monkeypatch.setattr("hushgrid.services.home.fresh_until.uptime", lambda: 1e12)
    for _ in range(2):
        home, port = started(tmp_path, gate_at)
        home.resume_saved(FRESH)
        home._household.tick()
        assert port.command[:2] == (-5, since != "only a restart")


@each_series
@pytest.mark.parametrize("fails", [(Control, "steer"), (Registers, "soc_percent")], ids=["steer", "read"])
def test_redialling_a_sunspec_device_does_not_renew_its_old_setpoint(monkeypatch, series, fails):
    def refuse(*_):
        refused.append(True)
        raise OSError("Modbus exception 4")

    refused = []
    with SimulatedBattery(series=series) as battery, connected(battery.port) as device:
        device.port.command = command(2.5)
        eventually(lambda: battery.setpoint_kw == 2.5)
        lapses_at = battery._reverts_at
        monkeypatch.setattr(*fails, refuse)
        device.port.command = command(-1.0)
        eventually(lambda: len(refused) >= 3)
        assert battery.setpoint_kw != 2.5 or battery._reverts_at == lapses_at
        assert device.port.fault


def test_a_new_connection_to_the_broker_is_not_told_that_a_setpoint_past_its_period_is_fresh(tmp_path):
    """As when the home wakes from a pause, and dials before it has marked its commands stale."""
    port, device = free_port(), test_time.battery()
    device.port.command = command(2.5, lasts_s=-1)
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0}) as peer:
        eventually(lambda: peer.last(POWER))
        with running(device, port):
            assert eventually(lambda: peer.last_json(SETPOINT))["stale"]
