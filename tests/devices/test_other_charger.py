"""Against a charger that shares no library with us: see ocpp_peer/charger.js."""

import contextlib
import json
import subprocess
import threading

import pytest
from websockets.headers import build_authorization_basic
from websockets.sync.client import connect

from hushgrid.devices.adapters import charger
from hushgrid.devices.adapters.charging_session import ChargingSession
from tests.devices.adapters import PASSWORD, command, reading, running
from tests.devices.chargers import PEER, car, needs_peer
from tests.support import eventually, free_port


class Peer:
    def __init__(self, process):
        self._process = process
        self._events = []
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self):
        for line in self._process.stdout:
            self._events.append(json.loads(line))

    def tell(self, line):
        print(line, file=self._process.stdin, flush=True)

    def said(self, event):
        return [each for each in self._events if each["event"] == event]

    def limits(self, purpose="TxProfile"):
        profiles = [each for each in self.said("profile") if each["chargingProfilePurpose"] == purpose]
        return [each["chargingSchedule"]["chargingSchedulePeriod"][0]["limit"] for each in profiles]


@contextlib.contextmanager
def peer_of(port):
    program = ["node", PEER / "charger.js", f"ws://127.0.0.1:{port}", "garage", PASSWORD]
    with subprocess.Popen(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield (peer := Peer(process))
        finally:
            process.kill()
    assert peer.said("wrong") == []


@pytest.mark.processes
@needs_peer
def test_an_awkward_charger_is_started_steered_metered_and_handed_back():
    port = free_port()
    device = car(start_tag="ours")
    device.port.command = command(2.3)
    with running(device, port), peer_of(port) as peer:
        assert eventually(lambda: peer.said("started"))[0]["idTag"] == "ours"
        assert peer.limits("TxDefaultProfile")[0] == 10
        assert eventually(peer.limits) == [10]
        peer.tell("meter 0")
        peer.tell("meter 360")
        eventually(lambda: (reading(device) or {}).get("power_kw") == pytest.approx(2.3))
        eventually(lambda: reading(device)["needed_kwh"] == pytest.approx(20 - 0.23))

        peer.tell("reboot")
        eventually(lambda: peer.limits() == [10, 10])
        for setpoint_kw in (3.333, 0.69, 0.0, 7.36):
            sent = len(peer.limits())
            device.port.command = command(setpoint_kw)
            eventually(lambda sent=sent: len(peer.limits()) > sent)
        assert peer.limits()[2:] == [14.5, 6, 0, 32]
        device.port.command = None
        eventually(lambda: peer.said("cleared"))
        assert len(peer.said("started")) == 1


@pytest.mark.processes
@needs_peer
def test_no_charge_is_started_unless_the_owner_gave_a_tag():
    port = free_port()
    device = car()
    with running(device, port), peer_of(port) as peer:
        eventually(lambda: reading(device))
        for count in (1, 2):
            device.port.command = command(2.3)
            eventually(lambda count=count: len(peer.limits("TxDefaultProfile")) == count)
        assert peer.said("started") == []


def test_a_charger_that_reconnects_without_a_word_is_spoken_to_in_the_end(monkeypatch):
    monkeypatch.setattr(charger, "_FIRST_WORD_S", 0.3)
    port = free_port()
    headers = {"Authorization": build_authorization_basic("garage", PASSWORD)}
    url = f"ws://127.0.0.1:{port}/garage"
    with (
        running(car(), port),
        connect(url, subprotocols=["ocpp1.6"], additional_headers=headers, proxy=None) as link,
    ):
        assert json.loads(link.recv())[2] == "TriggerMessage"


def test_power_comes_from_the_register_only_while_the_charger_gives_none():
    device = car()
    session = ChargingSession(device.wiring.ocpp, device.port)
    session.set_status("Charging", 0)
    for at_s, register_wh, power_kw in ((0, 1000, 7.36), (1, 1001, 7.36), (60, 1050, 3), (90, 1150, 7.36)):
        session.read_meter([{"value": str(register_wh)}], at_s)
        assert device.port.latest("power_kw") == pytest.approx(power_kw)
    session.read_meter([{"value": "1400", "measurand": "Power.Active.Import"}], 100)
    session.read_meter([{"value": "1200"}], 150)
    assert device.port.latest("power_kw") == 1.4
