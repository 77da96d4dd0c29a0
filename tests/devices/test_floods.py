"""No caller, charger or broker can use up a home's memory, descriptors or disk, or lock its charger out."""

import contextlib
import json
import logging
import select
import socket
import ssl
import subprocess
import tracemalloc

import pytest
from websockets.headers import build_authorization_basic

from hushgrid.devices.adapters import central_system
from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.settings import OcppConfig, parse_device
from hushgrid.services.home.page import server
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.devices.adapters import PASSWORD, POWER, problem, reading, running
from tests.devices.chargers import Box, car, dial
from tests.devices.support import mosquitto
from tests.services.page.support import Home
from tests.support import PATIENCE_S, eventually, free_port

MOST_STRANGERS = 64
MB = 1 << 20


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def pem(tmp_path):
    made = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=pi -keyout -"
    (tmp_path / "pem").write_bytes(subprocess.run(made.split(), capture_output=True, check=True).stdout)
    return tmp_path / "pem"


@pytest.fixture
def peak_mb():
    tracemalloc.start()
    yield lambda: tracemalloc.get_traced_memory()[1] / MB
    tracemalloc.stop()


def call_idly(port, stack, addresses):
    """Until all but the allowed number have been dropped."""
    callers = select.poll()
    for address in addresses:
        link = socket.create_connection(("127.0.0.1", port), PATIENCE_S, (address, 0))
        callers.register(stack.enter_context(link), select.POLLIN)
    eventually(lambda: len(callers.poll(0)) >= len(addresses) - MOST_STRANGERS)


def shake_hands(link):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context.wrap_socket(link)


def warnings(caplog):
    return [record for record in caplog.records if record.levelno >= logging.WARNING]


@pytest.mark.processes
@pytest.mark.parametrize("serves", ["chargers", "page"])
def test_silent_callers_are_limited_before_tls(tmp_path, pem, stack, peak_mb, monkeypatch, serves):
    monkeypatch.setattr(central_system, "_HANDSHAKE_S", 600)
    monkeypatch.setattr(server, "_REQUEST_S", 600)
    if serves == "page":
        port = Home(tmp_path, certificate_file=pem).port
    else:
        adapters = Adapters(
            None, OcppConfig(port=(port := free_port()), certificate_file=pem), [car()], bytes
        )
        adapters.start()
        stack.callback(adapters.close)
    call_idly(port, stack, [f"127.0.0.{2 + n % 8}" for n in range(600)])
    assert peak_mb() < 60
    shake_hands(socket.create_connection(("127.0.0.1", port), PATIENCE_S)).close()


def test_strangers_neither_lock_a_charger_out_nor_push_it_out(monkeypatch):
    monkeypatch.setattr(central_system, "_HANDSHAKE_S", 600)
    port, device = free_port(), car()
    with running(device, port), contextlib.ExitStack() as stack:
        call_idly(port, stack, ["127.0.0.1"] * 80)
        box = Box(port, stack)
        box.boot()
        call_idly(port, stack, ["127.0.0.1"] * 80)
        box.say("Preparing")
        assert eventually(lambda: reading(device))["needed_kwh"] == 20


@pytest.mark.processes
@pytest.mark.parametrize("has_tls", [False, True])
def test_strangers_at_many_addresses_do_not_lock_the_owner_out_of_the_page(
    tmp_path, pem, stack, monkeypatch, has_tls
):
    monkeypatch.setattr(server, "_REQUEST_S", 600)
    home = Home(tmp_path, certificate_file=pem if has_tls else None)
    call_idly(home.port, stack, [f"127.0.0.{2 + n % 8}" for n in range(200)])
    link = socket.create_connection(("127.0.0.1", home.port), PATIENCE_S)
    with shake_hands(link) if has_tls else link as owner:
        owner.sendall(b"GET / HTTP/1.1\r\nHost: pi\r\n\r\n")
        assert owner.recv(12) == b"HTTP/1.1 200"


def test_rubbish_and_wrong_passwords_do_not_fill_the_log(caplog):
    caplog.set_level(logging.WARNING, "hushgrid")
    port = free_port()
    wrong = b"GET /garage HTTP/1.1\r\nHost: pi\r\n\r\n"
    with running(car(), port):
        for request in (wrong, b"rubbish\r\n\r\n") * 100:
            with socket.create_connection(("127.0.0.1", port), PATIENCE_S) as link:
                link.sendall(request)
                link.recv(1)
    assert 1 <= len(warnings(caplog)) < 40


@pytest.mark.slow
def test_answers_that_nobody_asked_for_are_not_kept(peak_mb):
    port = free_port()
    with running(car(), port), contextlib.ExitStack() as stack:
        box = Box(port, stack)
        box.boot()
        eventually(lambda: "ClearChargingProfile" in box.heard)
        for count in range(1000):
            box.link.send(json.dumps([3, "unasked", {"status": "x" * 60_000}]))
            if count % 4 == 0:
                box.call("Heartbeat")
        assert peak_mb() < 20


def test_a_charger_that_pings_and_never_reads_is_cut_off():
    port = free_port()
    request = (
        "GET /garage HTTP/1.1\r\nHost: pi\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: ocpp1.6\r\n"
        f"Authorization: {build_authorization_basic('garage', PASSWORD)}\r\n\r\n"
    )
    ping = b"\x89\xfd" + bytes(4 + 125)
    with running(car(), port), socket.create_connection(("127.0.0.1", port), PATIENCE_S) as link:
        link.sendall(request.encode())
        assert link.recv(12) == b"HTTP/1.1 101"
        with pytest.raises(ConnectionError):
            link.sendall(ping * (128 * MB // len(ping)))


def test_a_stranger_with_endless_headers_is_cut_off(monkeypatch):
    monkeypatch.setattr(central_system, "_HANDSHAKE_S", 600)
    port = free_port()
    with (
        running(car(), port),
        socket.create_connection(("127.0.0.1", port), PATIENCE_S) as link,
        contextlib.suppress(ConnectionError),
    ):
        link.sendall(b"GET /garage HTTP/1.1\r\n" + (b"a: " + b"b" * 8000 + b"\r\n") * 16)
        assert link.recv(1) == b""


def test_a_charger_cannot_pack_many_messages_into_one_packet():
    port = free_port()
    with running(car(), port), dial(port) as link:
        assert link.protocol.extensions == []


@pytest.mark.slow
@pytest.mark.parametrize("topic", [b"a/#", b"\xff\xff\xff"], ids=["wildcard", "not_text"])
def test_a_bad_mqtt_packet_costs_a_connection_and_no_more(caplog, monkeypatch, topic):
    monkeypatch.setattr("hushgrid.devices.adapters.mqtt._TIMEOUT_S", 2.0)
    port = free_port()
    meter = parse_device("base", {}, "test")
    with socket.create_server(("127.0.0.1", port)) as broker, running(meter, port):
        broker.settimeout(PATIENCE_S)
        with broker.accept()[0] as link:
            link.settimeout(PATIENCE_S)
            link.recv(4096)
            link.sendall(b"\x20\x02\x00\x00" + (b"\x30\x06\x00\x03" + topic + b"1") * 2)  # CONNACK, PUBLISH
            with contextlib.suppress(ConnectionError):
                while link.recv(4096):
                    pass
        broker.accept()[0].close()
    assert len(warnings(caplog)) < 10


@pytest.mark.slow
def test_a_huge_mqtt_packet_is_not_read_whole(peak_mb):
    port = free_port()
    with socket.create_server(("127.0.0.1", port)) as broker, running(parse_device("base", {}, "test"), port):
        broker.settimeout(PATIENCE_S)
        with broker.accept()[0] as link:
            link.settimeout(PATIENCE_S)
            link.recv(4096)
            link.sendall(b"\x20\x02\x00\x00" + b"\x30\xff\xff\xff\x7f")  # CONNACK, PUBLISH of 256 MB
            with contextlib.suppress(ConnectionError):
                for _ in range(100):
                    link.sendall(bytes(MB))
    assert peak_mb() < 20


@pytest.mark.processes
def test_a_huge_mqtt_payload_is_nonsense_and_is_not_queued_whole(tmp_path, monkeypatch):
    port = free_port()
    device = parse_device("battery", {"capacity_kwh": 10, "max_kw": 5}, "test")
    sizes = []
    monkeypatch.setattr(
        "hushgrid.devices.adapters.sources.Source.read", lambda _, __, payload: sizes.append(len(payload))
    )
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: " " * MB + "1"}), running(device, port):
        assert eventually(lambda: sizes)[0] < MB / 8
        monkeypatch.undo()
        eventually(lambda: "nonsense: power_kw" in problem(device))
