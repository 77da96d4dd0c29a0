"""Chargers played frame by frame: `Box` over a real connection, and `Garage` on a simulated clock."""

import asyncio
import contextlib
import datetime
import itertools
import json
import subprocess
import threading
import time
from pathlib import Path
from unittest import mock

import pytest
from websockets import WebSocketException
from websockets.headers import build_authorization_basic
from websockets.sync.client import connect

from hushgrid.devices.adapters import charger, charger_clock
from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import parse_device
from tests.devices.adapters import PASSWORD, reading
from tests.support import eventually

EVENING = datetime.datetime(2027, 1, 4, 22).timestamp()
FLAT_OUT = 32


def dial(port, name="garage", password=PASSWORD, **options):
    headers = {"Authorization": build_authorization_basic(name, password)}
    url = f"ws://127.0.0.1:{port}/{name}"
    return connect(url, subprotocols=["ocpp1.6"], additional_headers=headers, proxy=None, **options)


class Relay:
    """The same connection through npm's `ocpp-rpc`: see ocpp_peer/relay.js."""

    def __init__(self, port):
        program = ["node", PEER / "relay.js", f"ws://127.0.0.1:{port}", "garage", PASSWORD]
        self._process = subprocess.Popen(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert b"connected" in self._process.stdout.readline()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
        self._process.stdin.close()

    def __iter__(self):
        with self._process.stdout as lines:
            yield from lines

    def send(self, frame):
        with contextlib.suppress(ValueError):  # closed
            self._process.stdin.raw.write(f"{frame}\n".encode())

    def close(self):
        self._process.kill()
        self._process.wait()


class Box:
    """It accepts every call but the `ignored`. It shares no OCPP library with us."""

    def __init__(self, port, stack, ahead_s=0, dial=dial):
        self.ahead_s = ahead_s
        self.zone = None
        """In which it reads a time that has none. None is the home's own."""
        self.ignored = ()
        self.errors = {}
        """By action: the code that it answers with."""
        self.tells_time_in = None
        """The one message in which it does, when it is asked."""
        self.answers = {}
        """By action: what it answers, if that is not just "Accepted"."""
        self.takes = lambda profile: True
        self.answers_profiles_after_s = 0
        self.hangs_up_on = ()
        self.cleared = []
        self.heard = []
        self.profiles = []
        self.transaction = 1
        self._dial = lambda: dial(port)
        self._stack = stack
        self._answers = {}
        self._keys = itertools.count()
        self.reconnect()

    def reconnect(self):
        self.link = self._stack.enter_context(self._dial())
        threading.Thread(target=self._listen, args=[self.link], daemon=True).start()

    def call(self, action, **payload):
        self.link.send(json.dumps([2, key := str(next(self._keys)), action, payload]))
        kind, _, *answer = eventually(lambda: self._answers.get(key))
        assert kind == 3, answer
        return answer[0]

    def stamp(self, ago_s=0):
        return datetime.datetime.fromtimestamp(time.time() + self.ahead_s - ago_s, datetime.UTC).isoformat()

    def boot(self):
        self.call("BootNotification", chargePointVendor="any", chargePointModel="any")

    def say(self, status):
        self.call("StatusNotification", connectorId=1, errorCode="NoError", status=status)

    def start(self, register_wh):
        facts = {"connectorId": 1, "idTag": "tag", "meterStart": register_wh, "timestamp": self.stamp()}
        self.transaction = self.call("StartTransaction", **facts)["transactionId"]

    def meter(self, register_wh, ago_s=0):
        values = [{"timestamp": self.stamp(ago_s), "sampledValue": [{"value": str(register_wh)}]}]
        self.call("MeterValues", connectorId=1, transactionId=self.transaction, meterValue=values)

    def stop(self, register_wh):
        facts = {"meterStop": register_wh, "timestamp": self.stamp()}
        self.call("StopTransaction", transactionId=self.transaction, **facts)

    def amps(self, wall_s):
        """At that true time."""
        if not self.profiles:
            return FLAT_OUT
        profile, clock_s = self.profiles[-1], wall_s + self.ahead_s
        schedule = profile["chargingSchedule"]
        into_s = clock_s - self._seconds(schedule["startSchedule"])
        begun = [
            each["limit"] for each in schedule["chargingSchedulePeriod"] if each["startPeriod"] <= into_s
        ]
        is_valid = clock_s < self._seconds(profile["validTo"])
        return begun[-1] if begun and is_valid and into_s < schedule["duration"] else FLAT_OUT

    def _seconds(self, stamp):
        stamped = datetime.datetime.fromisoformat(stamp)
        return stamped.replace(tzinfo=stamped.tzinfo or self.zone).timestamp()

    def _listen(self, link):
        with contextlib.suppress(WebSocketException, OSError):
            for frame in map(json.loads, link):
                if frame[0] != 2:
                    self._answers[frame[1]] = frame
                    continue
                is_ignored = frame[2] in self.ignored
                self.heard.append(frame[2])
                if frame[2] in self.hangs_up_on:
                    link.close()
                elif not is_ignored:
                    self._answer(link, *frame[1:])

    def _answer(self, link, key, action, payload):
        if action in self.errors:
            link.send(json.dumps([4, key, self.errors[action], "", {}]))
            return
        answer = {"status": "Accepted"} | self.answers.get(action, {})
        if action == "SetChargingProfile":
            time.sleep(self.answers_profiles_after_s)
            if self.takes(payload["csChargingProfiles"]):
                self.profiles.append(payload["csChargingProfiles"])
            else:
                answer = {"status": "Rejected"}
        elif action == "ClearChargingProfile":
            self.cleared.append(payload["id"])
        if action == self.tells_time_in == "GetCompositeSchedule":
            answer["scheduleStart"] = self.stamp()
        link.send(json.dumps([3, key, answer]))
        if payload.get("requestedMessage") == self.tells_time_in == "MeterValues":
            values = [{"timestamp": self.stamp(), "sampledValue": [{"value": "50000"}]}]
            link.send(json.dumps([2, f"for {key}", "MeterValues", {"connectorId": 1, "meterValue": values}]))


class Garage:
    """A charger's connection, on a clock that the test moves. The car wants 20 kWh by seven."""

    def __init__(self, monkeypatch):
        self.now_s = EVENING
        clock = mock.Mock(time=self._now, monotonic=self._now)
        for module in charger, charger_clock:
            monkeypatch.setattr(module, "time", clock)
            monkeypatch.setattr(module, "uptime", self._now)
        self.device = car()
        self.device.port._now = self._now
        self.session = ChargingSession(self.device.wiring.ocpp, self.device.port)
        self.connect()

    def _now(self):
        return self.now_s

    def connect(self):
        self.link = mock.AsyncMock(**{"call.return_value": {"status": "Accepted"}})
        self.charger = charger.Charger(self.device.wiring.ocpp, self.device.port, self.session, self.link)

    def schedule(self):
        """Of the newest profile, once the charger has been brought up to date."""
        asyncio.run(self.charger.keep_on_command())
        return self.link.call.call_args.args[1]["csChargingProfiles"]["chargingSchedule"]

    def say(self, status, after_s=0, **more):
        self.now_s += after_s
        self.charger.answer("StatusNotification", {"connectorId": 1, "status": status, **more})
        self.session.report(self.now_s)

    def charge(self, energy_kwh):
        self.say("SuspendedEVSE")
        for register_kwh in 50, 50 + energy_kwh:
            self.session.read_register(register_kwh)
        self.say("SuspendedEVSE")

    @property
    def needed_kwh(self):
        return reading(self.device)["needed_kwh"]

    def seconds_on(self, shares, reconnects_at=None):
        """`shares` of the least current's power, by the second of the interval at which each is commanded."""
        began_at, total_s = self.now_s, 0
        for second in range(300):
            if second in shares:
                self.device.port.give(
                    Command(1.38 * shares[second], False, began_at + 300, began_at + 320), 0
                )
            if second == reconnects_at:
                self.connect()
            schedule = self.schedule()
            into_s = self.now_s - datetime.datetime.fromisoformat(schedule["startSchedule"]).timestamp()
            periods = schedule["chargingSchedulePeriod"]
            total_s += [each["limit"] for each in periods if each["startPeriod"] <= into_s][-1] > 0
            self.now_s += 1
        return total_s


PEER = Path(__file__).parent / "ocpp_peer"
needs_peer = pytest.mark.skipif(not (PEER / "node_modules").exists(), reason="run `make ocpp-peer` first")


def car(**more):
    ocpp = {"id": "garage", "password": PASSWORD, "energy_kwh": 20, "departure": "07:00:00", **more}
    return parse_device("car", {"ocpp": ocpp}, "test")
