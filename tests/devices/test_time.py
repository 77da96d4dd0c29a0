"""Readings keep their age through a pause, and commands their end when the clock is set back."""

import asyncio
import contextlib
import json
import signal
import time

import numpy as np
import psutil
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sg_ready import Relays
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid.devices.household import GRACE_S, Household
from hushgrid.market.setpoints import Setpoints
from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.sunspec import SimulatedBattery
from tests.devices.adapters import POWER, SETPOINT, SOC, command, reading, running
from tests.devices.chargers import FLAT_OUT, Box, car
from tests.devices.inverters import connected
from tests.devices.pumps import pump
from tests.devices.support import mosquitto
from tests.support import eventually, free_port

SILENT_AFTER_S = 3
BATTERY = {"capacity_kwh": 10, "max_kw": 5, "silent_after_s": SILENT_AFTER_S}


def battery():
    return parse_device("battery", BATTERY | {"topics": {"soc_percent": SOC}}, "test")


def watch_charge(port):
    """Each state of charge that the port is given, and whether it counts as a present one just then."""
    given, report = [], port.report

    def spy(name, value, *age_s):
        report(name, value, *age_s)
        if name == "soc_percent":
            given.append((value, port.latest(name) is not None))

    port.report = spy
    return given


@pytest.mark.processes
@pytest.mark.parametrize("waiting", [1, 600])
def test_readings_from_early_in_a_pause_are_not_dated_as_new(tmp_path, waiting):
    port, device, pauses = free_port(), battery(), []
    given = watch_charge(device.port)

    def pause():
        for _ in range(waiting):
            sent = peer.client.publish(SOC, 60, qos=1)
        sent.wait_for_publish(60)
        time.sleep(SILENT_AFTER_S + 1)

    def tick():
        if pauses:
            asyncio.get_running_loop().call_soon(pauses.pop())
        return b"{}"

    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0}) as peer, running(device, port, tick):
        eventually(lambda: device.port.has_reported_power)
        pauses.append(pause)
        eventually(lambda: len(given) == waiting)
        assert set(given) == {(60, False)}
        peer.readings[SOC] = 20
        assert eventually(lambda: reading(device))["soc_percent"] == 20


@pytest.mark.processes
def test_nor_are_those_that_waited_in_a_paused_broker(tmp_path):
    port, device = free_port(), battery()
    given = watch_charge(device.port)
    with mosquitto(tmp_path, port) as broker, MqttPeer(port, {POWER: 0}) as peer, running(device, port):
        eventually(lambda: device.port.has_reported_power)
        broker.send_signal(signal.SIGSTOP)
        eventually(lambda: psutil.Process(broker.pid).status() == psutil.STATUS_STOPPED)
        peer.client.publish(SOC, 60)
        device.port.command = command(1.0)
        time.sleep(SILENT_AFTER_S + 2)
        broker.send_signal(signal.SIGCONT)
        eventually(lambda: peer.last(SOC) and peer.last_json(SETPOINT).get("setpoint_kw"))
        assert (60, True) not in given
        peer.readings[SOC] = 20
        assert eventually(lambda: reading(device))["soc_percent"] == 20


@pytest.mark.slow
def test_nor_is_one_that_a_sunspec_battery_gave_just_before_a_pause(monkeypatch):
    read, pauses = Registers.soc_percent, []

    def read_and_pause(registers):
        if pauses:
            time.sleep(pauses.pop())
            return 60.0
        return read(registers)

    monkeypatch.setattr(Registers, "soc_percent", read_and_pause)
    with SimulatedBattery(soc_percent=20) as simulated:
        table = BATTERY | {"kind": "battery", "sunspec": {"host": "127.0.0.1", "port": simulated.port}}
        with connected(simulated.port, table) as device:
            given = watch_charge(device.port)
            pauses.append(SILENT_AFTER_S + 1)
            assert eventually(lambda: [each for each in given if each[0] == 60]) == [(60, False)]


class Clock:
    def __init__(self):
        self.back_s = 0
        self.true = time.time

    def __call__(self):
        return self.true() - self.back_s


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(time, "time", clock := Clock())
    return clock


@pytest.mark.processes
def test_a_clock_that_is_set_back_does_not_lengthen_a_command_over_mqtt(tmp_path, clock, monkeypatch):
    monkeypatch.setattr("hushgrid.devices.adapters.mqtt._REPEAT_S", 0.0)
    port, device = free_port(), battery()
    device.port.command = command(2.5)
    with mosquitto(tmp_path, port), MqttPeer(port) as peer, running(device, port):
        eventually(lambda: peer.last(SETPOINT))
        clock.back_s = 3600
        heard = len(peer.heard[SETPOINT])
        eventually(lambda: len(peer.heard[SETPOINT]) > heard + 10)
        assert peer.last_json(SETPOINT)["valid_until"] <= clock() + 320
    assert max(json.loads(each)["valid_for_s"] for each in peer.heard[SETPOINT]) <= 320


def test_nor_a_sunspec_batterys_timeout(clock):
    with SimulatedBattery() as simulated, connected(simulated.port) as device:
        device.port.command = command(2.5)
        eventually(lambda: simulated.setpoint_kw == 2.5)
        clock.back_s = 3600
        simulated.forget()
        eventually(lambda: simulated.setpoint_kw == 2.5)
        assert simulated.timeout_s <= 320


def test_nor_the_time_that_a_heat_pumps_relays_stay_closed(clock):
    device = pump()
    relays = Relays(device.wiring.sg_ready, device.port)
    device.port.command = command(3)
    clock.back_s = 3600
    assert relays.messages(0, clock())["two"] == "on"
    assert relays.messages(321, clock() + 321)["two"] == "off"


def test_nor_a_charging_profile_once_the_charger_has_taken_our_time(clock):
    port, device = free_port(), car()
    device.port.command = sent = command(0.0)
    with running(device, port), contextlib.ExitStack() as stack:
        box = Box(port, stack)
        box.boot()
        eventually(lambda: box.profiles)
        count = len(box.profiles)
        clock.back_s = 3600
        eventually(lambda: len(box.profiles) > count)
        assert box.amps(sent.valid_until - 2) == 0 and box.amps(sent.valid_until + 2) == FLAT_OUT
        box.call("Heartbeat")
        eventually(lambda: box.amps(sent.valid_until - 3600 + 2) == FLAT_OUT)
        assert box.amps(sent.valid_until - 3600 - 2) == 0


def test_nor_a_fresh_setpoint_that_is_cut_at_the_next_gate(clock):
    port, agent = (
        parse_device("battery", {"capacity_kwh": 10, "max_kw": 5}, "test").port,
        np.zeros(1, np.int32),
    )
    port.report("power_kw", 0)
    port.report("soc_percent", 50)
    household = Household({"battery": port}, 300, wall=clock)
    household.bids(0, agent)
    columns = [0], [2.0], [0], [False], [0.0]
    household.act(Setpoints(0, "hash", 80.0, ("battery",), agent, *map(np.array, columns)))
    clock.back_s = 3600
    household.bids(1, agent)
    assert not port.command.stale and 0 < port.command.valid_until - clock() <= 300 + GRACE_S


@pytest.mark.processes
def test_a_setpoint_whose_period_is_over_is_not_sent_again_as_fresh_for_the_clocks_sake(tmp_path, clock):
    port, device, status = free_port(), battery(), [b"0"]
    device.port.command = command(2.5, lasts_s=-1)
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0}) as peer:
        eventually(lambda: peer.last(POWER))
        with running(device, port, lambda: status[0]):
            eventually(lambda: peer.last(SETPOINT))
            clock.back_s = 3600
            for status[0] in (b"1", b"2"):
                eventually(lambda: peer.last("hushgrid/home/status") == status[0])
    assert len(peer.heard[SETPOINT]) == 1


@pytest.mark.parametrize("slow_s", [3600, 3 * 86_400])
def test_a_clock_that_is_put_right_at_last_does_not_free_a_charger_with_a_right_one(clock, slow_s):
    port, device = free_port(), car()
    clock.back_s = slow_s
    with running(device, port), contextlib.ExitStack() as stack:
        box = Box(port, stack)
        box.boot()
        clock.back_s = 0
        device.port.command = sent = command(0.0)
        eventually(lambda: box.profiles)
        assert box.amps(sent.ends_at) == 0 and box.amps(sent.valid_until + 2) == FLAT_OUT


@pytest.mark.processes
def test_a_clock_that_is_set_forward_just_after_the_act_loses_no_command(tmp_path, clock, monkeypatch):
    """It steps before the adapter has seen the command, and before the household has given it."""
    port, device, agent = free_port(), battery(), np.zeros(1, np.int32)
    household = Household({"battery": device.port}, 300, wall=clock)
    rows, columns = household._rows, ([0], [2.0], [0], [False], [0.0])

    def step_and_rows():
        clock.back_s = -3600
        return rows()

    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0, SOC: 50}) as peer, running(device, port):
        eventually(lambda: reading(device))
        household.bids(0, agent)
        device.port.command = before = command(2.0, lasts_s=100)
        eventually(lambda: peer.last_json(SETPOINT).get("valid_until") == before.valid_until)
        monkeypatch.setattr(household, "_rows", step_and_rows)
        household.act(Setpoints(0, "hash", 80.0, ("battery",), agent, *map(np.array, columns)))
        eventually(lambda: peer.last_json(SETPOINT)["valid_until"] != before.valid_until)
        sent = peer.last_json(SETPOINT)
    assert (sent["setpoint_kw"], sent["stale"]) == (2.0, False)
    assert 200 < sent["valid_for_s"] <= 320 and 200 < sent["valid_until"] - clock.true() <= 320


@pytest.mark.processes
def test_an_agent_that_starts_ends_its_earlier_setpoint_before_it_says_that_it_is_online(tmp_path):
    port, availability = free_port(), "hushgrid/home/availability"
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0}) as peer:
        eventually(lambda: peer.last(POWER))
        with running(battery(), port):
            eventually(lambda: peer.last(availability) and peer.last(SETPOINT))
    assert list(peer.heard).index(SETPOINT) < list(peer.heard).index(availability)


@pytest.mark.processes
def test_a_new_connection_to_the_broker_is_not_told_that_a_setpoint_past_its_period_is_fresh(tmp_path):
    """As when the home wakes from a pause, and dials before it has marked its commands stale."""
    port, device = free_port(), battery()
    device.port.command = command(2.5, lasts_s=-1)
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0}) as peer:
        eventually(lambda: peer.last(POWER))
        with running(device, port):
            assert eventually(lambda: peer.last_json(SETPOINT))["stale"]
