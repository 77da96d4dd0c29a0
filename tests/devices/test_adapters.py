"""The adapters, against a real broker and a real OCPP peer."""

import asyncio
import contextlib
import datetime
import json
import math
import select
import signal
import socket
import time

import pytest
from websockets import InvalidStatus
from websockets.headers import build_authorization_basic
from websockets.sync.client import connect

from hushgrid.devices.adapters import central_system, charger
from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.adapters.settings import OcppConfig, parse_device
from hushgrid.system.errors import BadInput
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.wallbox import Wallbox
from tests.devices.adapters import (
    AVAILABILITY,
    PASSWORD,
    POWER,
    SETPOINT,
    SOC,
    command,
    problem,
    reading,
    running,
)
from tests.devices.support import mosquitto
from tests.support import eventually


@pytest.fixture
def port():
    with contextlib.closing(Ports()) as ports:
        yield ports.reserve()


@pytest.fixture
def battery():
    return parse_device("battery", {"capacity_kwh": 10, "max_kw": 5, "topics": {"soc_percent": SOC}}, "test")


@pytest.fixture
def car():
    ocpp = {"id": "garage", "password": PASSWORD, "energy_kwh": 20, "departure": "07:00:00"}
    return parse_device("car", {"ocpp": ocpp}, "test")


@pytest.mark.processes
def test_mqtt_carries_readings_in_and_setpoints_out(tmp_path, port, battery):
    with mosquitto(tmp_path, port), MqttPeer(port, {SOC: 55, POWER: -1.5}) as peer:
        with running(battery, port):
            assert eventually(lambda: reading(battery)) == {"power_kw": -1.5, "soc_percent": 55}
            battery.port.command = sent = command(2.5)
            eventually(lambda: peer.last_json(SETPOINT).get("setpoint_kw") == 2.5)
            assert peer.last_json(SETPOINT)["valid_until"] == sent.valid_until
            peer.readings[SOC] = "unavailable"
            eventually(lambda: "nonsense: soc_percent" in problem(battery))
            with MqttPeer(port) as latecomer:
                eventually(lambda: latecomer.last(AVAILABILITY) == b"online")
                found = "homeassistant/sensor/hushgrid_home/battery_setpoint/config"
                assert eventually(lambda: latecomer.last_json(found))["availability_topic"] == AVAILABILITY
            battery.port.command = None
        eventually(lambda: peer.last(AVAILABILITY) == b"offline")
        assert json.loads(peer.last(SETPOINT)) == {"setpoint_kw": None}


@pytest.mark.processes
def test_readings_that_came_during_a_pause_are_taken_in_before_the_next_tick(tmp_path, port, battery):
    seen = []

    def pause():
        peer.readings[SOC] = 20
        peer.client.publish(SOC, 20, qos=1).wait_for_publish(30)
        time.sleep(2.5)

    def tick():
        if found := reading(battery):
            seen.append(found["soc_percent"])
        if len(seen) == 1:
            asyncio.get_running_loop().call_soon(pause)
        return b"{}"

    with mosquitto(tmp_path, port), MqttPeer(port, {SOC: 55, POWER: 0}) as peer, running(battery, port, tick):
        eventually(lambda: len(seen) > 1)
    assert seen[:2] == [55, 20]


@pytest.mark.processes
def test_a_fresh_setpoint_is_not_repeated_once_its_period_is_over(tmp_path, port, battery, monkeypatch):
    monkeypatch.setattr("hushgrid.devices.adapters.mqtt._REPEAT_S", 0.0)
    battery.port.command = command(2.5, lasts_s=-1)
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0}) as peer:
        eventually(lambda: peer.last(POWER))
        with running(battery, port):
            eventually(lambda: len(peer.heard.get("hushgrid/home/status", ())) > 3)
    assert len(peer.heard[SETPOINT]) == 1


@pytest.mark.processes
def test_a_retained_reading_is_not_believed(tmp_path, port, battery):
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 1.0}) as peer:
        eventually(lambda: peer.last(POWER))
        peer.client.publish(SOC, "55", qos=1, retain=True).wait_for_publish(30)
        with running(battery, port):
            eventually(lambda: peer.last(AVAILABILITY))
            peer.readings[POWER] = 2.0
            eventually(lambda: battery.port.fixed_kw() == 2.0)
            assert problem(battery) == "silent: no soc_percent reading yet"


@pytest.mark.processes
def test_the_bridge_outlives_a_missing_a_frozen_and_a_killed_broker(tmp_path, port, battery):
    with running(battery, port) as adapters:
        eventually(lambda: "refused" in adapters.broker_problem)
        with mosquitto(tmp_path, port) as broker, MqttPeer(port, {SOC: 55, POWER: 0}):
            eventually(lambda: reading(battery))
            broker.send_signal(signal.SIGSTOP)
            battery.port.command = command(1.0)
            assert reading(battery)["soc_percent"] == 55  # what the gate does, while a publish hangs
        eventually(lambda: adapters.broker_problem)
        with mosquitto(tmp_path, port), MqttPeer(port, {SOC: 60, POWER: 0}) as peer:
            eventually(lambda: reading(battery)["soc_percent"] == 60)
            eventually(lambda: peer.last_json(SETPOINT).get("setpoint_kw") == 1.0)


def test_a_charger_follows_profiles_that_end_by_themselves(port, car):
    with Wallbox(port, "garage", PASSWORD) as box:
        with running(car, port):
            assert 19 < eventually(lambda: reading(car))["needed_kwh"] <= 20
            car.port.command = sent = command(3.333)
            eventually(lambda: box.amps() == 14.5)
            assert (
                box.amps(sent.valid_until - 1) == 14.5 and box.amps(sent.valid_until + 1) == box.DEFAULT_AMPS
            )
            eventually(lambda: reading(car)["power_kw"] == pytest.approx(3.335))

            car.port.command = sent = command(0.69)  # half of the least current
            eventually(lambda: box.amps() == 6)
            assert box.amps(sent.ends_at - 160) == 6 and box.amps(sent.ends_at - 100) == 0

            box.register_wh += 12_500
            eventually(lambda: 6 < reading(car)["needed_kwh"] <= 7.5)
            box.register_wh += 12_500
            eventually(lambda: reading(car)["needed_kwh"] == 0)
            car.port.command = None
        assert box.profile is None


def test_a_charger_in_trouble_is_reported(port, car, monkeypatch):
    monkeypatch.setattr(charger, "_RETRY_S", 0.3)
    with running(car, port):
        with Wallbox(port, "garage", PASSWORD) as box:
            box.accepts_profiles, car.port.command = False, command(3.0)
            eventually(lambda: "refuses" in problem(car))
            box.accepts_profiles, car.port.command = True, None
            eventually(lambda: reading(car))
            for status, said in (("Faulted", "faulted"), ("SuspendedEV", "takes no charge")):
                box.status = status
                eventually(lambda said=said: said in problem(car))
        eventually(lambda: "not connected" in problem(car))
        with Wallbox(port, "garage", PASSWORD):
            eventually(lambda: reading(car))


@pytest.mark.parametrize(
    ("path", "credentials"),
    [("garage", None), ("garage", ("garage", "wrong")), ("other", ("garage", PASSWORD))],
)
def test_a_stranger_cannot_pose_as_the_charger(port, car, path, credentials):
    headers = {"Authorization": build_authorization_basic(*credentials)} if credentials else {}
    with running(car, port), pytest.raises(InvalidStatus, match="401"):
        connect(
            f"ws://127.0.0.1:{port}/{path}", subprotocols=["ocpp1.6"], additional_headers=headers, proxy=None
        )


def test_garbage_from_a_charger_does_not_lock_it_out(port, car):
    headers = {"Authorization": build_authorization_basic("garage", PASSWORD)}
    with running(car, port):
        url = f"ws://127.0.0.1:{port}/garage"
        with connect(url, subprotocols=["ocpp1.6"], additional_headers=headers, proxy=None) as link:
            for frame in ("{", "[]", '[2,"1","Nope",{}]', '[2,"2","MeterValues",{"connectorId":"x"}]'):
                link.send(frame)
            with Wallbox(port, "garage", PASSWORD):
                eventually(lambda: reading(car))


def test_idle_strangers_are_limited(port, car, monkeypatch):
    monkeypatch.setattr(central_system, "_HANDSHAKE_S", 600)
    with running(car, port):
        with contextlib.ExitStack() as stack:
            callers = select.poll()  # `select` fails in a process that has over 1,024 files open
            for _ in range(80):
                callers.register(
                    stack.enter_context(socket.create_connection(("127.0.0.1", port))), select.POLLIN
                )
            eventually(lambda: len(callers.poll(0)) == 80 - 64)
        with Wallbox(port, "garage", PASSWORD):
            eventually(lambda: reading(car))


def test_chargers_are_served_on_loopback_and_a_taken_port_is_refused(car):
    assert OcppConfig().host == "127.0.0.1"
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(BadInput, match="can't listen"):
        Adapters(None, OcppConfig(port=taken.getsockname()[1]), [car], bytes)


def test_a_session_counts_from_plugging_in_until_the_next_departure(car):
    session, evening = (
        ChargingSession(car.wiring.ocpp, car.port),
        datetime.datetime(2027, 1, 4, 22).timestamp(),
    )
    phases = [{"value": "1200", "measurand": "Power.Active.Import", "phase": f"L{n}"} for n in (1, 2, 3)]
    session.set_status("Charging", evening)
    session.read_register(100.0)
    session.read_meter([{"value": "105.0", "unit": "kWh"}, *phases], evening)
    session.report(evening)
    assert reading(car) == pytest.approx({"power_kw": 3.6, "needed_kwh": 15, "leaves_in_h": 9})
    session.report(evening + 10 * 3600)
    assert reading(car)["leaves_in_h"] == 0
    for register_kwh in (0.0, 3.0, math.nan):
        session.read_register(register_kwh)
        session.report(evening)
        assert reading(car)["needed_kwh"] == 15
    session.set_status("Available", evening)
    session.report(evening)
    assert reading(car)["needed_kwh"] == 0
    session.set_status("Preparing", evening)
    session.report(evening)
    assert reading(car)["needed_kwh"] == 20
