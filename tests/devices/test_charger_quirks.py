"""Chargers that miss statuses, have odd meters or wrong clocks, or ignore calls, played frame by frame."""

import contextlib
import datetime
import itertools
import json
import os
import subprocess
import threading
import time
from unittest import mock

import pytest
from websockets import WebSocketException
from websockets.headers import build_authorization_basic
from websockets.sync.client import connect

from hushgrid.devices.adapters import charger, charging_session
from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.models.car import Car
from tests.devices.test_adapters import PASSWORD, command, reading, running
from tests.devices.test_other_charger import PEER, car, needs_peer
from tests.support import eventually, free_port

FLAT_OUT = 32


def dial(port, **options):
    headers = {"Authorization": build_authorization_basic("garage", PASSWORD)}
    url = f"ws://127.0.0.1:{port}/garage"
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
                if not is_ignored:
                    if frame[2] == "SetChargingProfile":
                        self.profiles.append(frame[3]["csChargingProfiles"])
                    self._answer(link, *frame[1:])

    def _answer(self, link, key, action, payload):
        if action in self.errors:
            link.send(json.dumps([4, key, self.errors[action], "", {}]))
            return
        answer = {"status": "Accepted"}
        if action == self.tells_time_in == "GetCompositeSchedule":
            answer["scheduleStart"] = self.stamp()
        link.send(json.dumps([3, key, answer]))
        if payload.get("requestedMessage") == self.tells_time_in == "MeterValues":
            values = [{"timestamp": self.stamp(), "sampledValue": [{"value": "50000"}]}]
            link.send(json.dumps([2, f"for {key}", "MeterValues", {"connectorId": 1, "meterValue": values}]))


@pytest.fixture
def device():
    return car()


@pytest.fixture(params=[dial, pytest.param(Relay, marks=needs_peer)], ids=["plain", "ocpp-rpc"])
def box(device, request):
    port = free_port()
    with running(device, port), contextlib.ExitStack() as stack:
        yield Box(port, stack, dial=request.param)


def needs(device, needed_kwh):
    eventually(lambda: (reading(device) or {}).get("needed_kwh") == pytest.approx(needed_kwh))


def filled(box, device):
    box.say("Preparing")
    box.start(50_000)
    box.say("SuspendedEVSE")
    box.meter(70_000)
    needs(device, 0)


@pytest.mark.parametrize("how", ["queued", "offline", "finishing", "no_stop", "no_start_either"])
def test_the_next_car_gets_its_energy_though_available_was_never_heard(box, device, how):
    filled(box, device)
    if how == "offline":
        box.link.close()
        box.reconnect()
    if not how.startswith("no_"):
        box.stop(70_000)
    if how == "finishing":
        box.say("Finishing")
        box.say("Preparing")
        needs(device, 20)
    if how == "no_start_either":
        box.transaction += 1
    else:
        box.start(70_000)
    box.say("SuspendedEVSE")
    box.meter(70_000)
    box.meter(71_000)
    needs(device, 19)


def test_a_transaction_means_a_car_whatever_the_last_status_said(box, device):
    box.say("Available")
    needs(device, 0)
    box.start(50_000)
    needs(device, 20)
    assert reading(device)["leaves_in_h"] > 0
    box.stop(50_000)
    needs(device, 0)


@pytest.mark.parametrize(
    ("start_wh", "registers_wh"),
    [
        (0, [4_000_000, 4_001_000]),
        (0, [0, 4_000_000, 4_001_000]),
        (4000, [4_000_000, 4_001_000]),
        (4_000_000, [0, 100, 1100]),
        (4_000_000, [4_001_000]),
    ],
    ids=["from_zero", "from_zero_twice", "started_in_kwh", "counts_each_stay", "as_it_should"],
)
def test_a_register_that_does_not_go_on_from_the_start_costs_the_car_nothing(
    box, device, start_wh, registers_wh
):
    box.say("Preparing")
    box.start(start_wh)
    box.say("SuspendedEVSE")
    for register_wh in registers_wh:
        box.meter(register_wh)
    needs(device, 19)


@pytest.mark.parametrize(("away_h", "needed_kwh", "leaves_in_h"), [(1, 0, 8), (24, 20, 9)])
def test_a_charger_that_was_away_at_the_departure_may_have_another_car(
    device, away_h, needed_kwh, leaves_in_h
):
    session = ChargingSession(device.wiring.ocpp, device.port)
    evening = datetime.datetime(2027, 1, 4, 22).timestamp()
    session.set_status("SuspendedEVSE", evening)
    for register_kwh in (50, 70):
        session.read_register(register_kwh)
    session.report(evening)
    session.connect(evening + 3600 * away_h)
    session.report(evening + 3600 * away_h)
    assert reading(device) == {"power_kw": 0, "needed_kwh": needed_kwh, "leaves_in_h": leaves_in_h}


def test_so_may_one_that_went_away_after_the_departure(device):
    session = ChargingSession(device.wiring.ocpp, device.port)
    evening = datetime.datetime(2027, 1, 4, 22).timestamp()
    session.set_status("SuspendedEVSE", evening)
    for register_kwh in (50, 70):
        session.read_register(register_kwh)
    session.report(evening + 3600 * 10)
    session.connect(evening + 3600 * 72)
    session.report(evening + 3600 * 72)
    assert reading(device) == {"power_kw": 0, "needed_kwh": 20, "leaves_in_h": 9}


@pytest.mark.parametrize("ahead_s", [-2, -600, -12 * 3600, 60, 3600])
def test_a_charger_whose_clock_is_wrong_is_limited_for_the_whole_interval(box, device, ahead_s):
    box.ahead_s = ahead_s
    began_at = time.time()
    device.port.command = sent = command(0.0)
    box.say("SuspendedEVSE")
    eventually(lambda: box.profiles)

    def is_held_back():
        box.meter(50_000)
        return box.amps(began_at) == box.amps(sent.ends_at + 10) == 0

    eventually(is_held_back)
    assert box.amps(sent.valid_until + max(0, -ahead_s) + 2) == FLAT_OUT


def test_a_message_that_waited_in_the_chargers_queue_does_not_end_its_profile_early(box, device):
    box.say("SuspendedEVSE")
    box.meter(50_000, ago_s=23 * 3600)
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles)
    assert box.amps(sent.valid_until - 1) == 0 and box.amps(sent.valid_until + 1) == FLAT_OUT


@pytest.mark.parametrize("event", ["queued_message", "reconnection"])
def test_a_fast_clock_is_not_forgotten(box, device, event):
    box.ahead_s = 3600
    box.meter(50_000)
    if event == "reconnection":
        box.link.close()
        box.reconnect()
        box.say("SuspendedEVSE")
    else:
        box.meter(50_000, ago_s=7200)
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles)
    assert box.amps(sent.ends_at) == 0


def test_until_it_has_been_right_for_a_while(box, device, monkeypatch):
    monkeypatch.setattr(charging_session, "_QUEUE_EMPTIED_S", 0.2, raising=False)
    device.port.command = sent = command(0.0)
    box.meter(50_000, ago_s=-3600)
    eventually(lambda: box.amps(sent.valid_until + 5) == 0)

    def ends_on_time():
        box.meter(50_000)
        return box.amps(sent.valid_until + 5) == FLAT_OUT

    eventually(ends_on_time)


@pytest.mark.parametrize("ahead_s", [0, 3600])
@pytest.mark.parametrize("message", ["GetCompositeSchedule", "MeterValues"])
def test_a_charger_whose_clock_is_fast_is_limited_by_its_first_profile(box, device, message, ahead_s):
    box.ahead_s, box.tells_time_in = ahead_s, message
    device.port.command = sent = command(0.0)
    box.boot()
    eventually(lambda: box.profiles)
    assert box.amps(sent.ends_at) == 0 and box.amps(sent.valid_until + 2) == FLAT_OUT


def test_a_charge_is_not_bid_as_steerable_until_the_charger_has_told_its_time(box, device):
    """No profile would hold a fast clock for the interval, and also lapse on a right one."""
    box.ahead_s = 3600
    box.say("Charging")
    eventually(lambda: "has not told its time" in (device.port.fault or ""))
    box.meter(50_000)
    eventually(lambda: reading(device))
    device.port.command = sent = command(0.0)
    eventually(lambda: box.amps(sent.ends_at) == 0)


def test_a_charger_that_has_just_booted_is_steered_until_it_charges_with_no_time_told(box, device):
    box.boot()
    box.say("SuspendedEVSE")
    eventually(lambda: reading(device))
    box.say("Charging")
    eventually(lambda: "has not told its time" in (device.port.fault or ""))


@pytest.mark.xfail(strict=True, reason="W17: a charger that boots and tells no time is taken to have ours")
def test_a_fast_charger_that_keeps_its_transaction_through_a_boot_and_tells_no_time_is_held(box, device):
    box.ahead_s = 3600
    device.port.command = sent = command(0.0)
    box.boot()
    box.say("SuspendedEVSE")
    eventually(lambda: box.profiles and device.port.latest("needed_kwh") is not None)
    assert (
        box.amps(sent.ends_at) == 0
        or eventually(lambda: device.port.fault or reading(device)) == device.port.fault
    )


@pytest.mark.parametrize("ahead_s", [60, 3600, 23 * 3600])
def test_but_it_is_held_once_it_says_that_it_charges(box, device, monkeypatch, ahead_s):
    monkeypatch.setattr(charger, "_OBEYS_WITHIN_S", 0.2, raising=False)
    box.ahead_s = ahead_s
    device.port.command = sent = command(0.0)
    box.boot()
    box.say("SuspendedEVSE")
    eventually(lambda: box.profiles)
    box.say("Charging")
    eventually(lambda: box.amps(time.time()) == box.amps(sent.ends_at) == 0)
    box.say("SuspendedEVSE")
    box.profiles.clear()
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles)
    assert box.amps(sent.ends_at) == 0 and "has not told its time" in device.port.fault
    box.meter(50_000)
    eventually(lambda: box.amps(sent.valid_until + 3) == FLAT_OUT)
    assert box.amps(sent.ends_at) == 0


_TOO_SLOW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N263: it looks like a fast clock")


@pytest.mark.parametrize("stops_in_s", [6, pytest.param(15, marks=_TOO_SLOW)])
def test_a_right_clock_is_not_held_for_a_day_because_its_car_is_slow_to_stop(stops_in_s):
    session = mock.Mock(status="Charging", knows_clock=False, fast_by_s=0.0, is_in_local_time=False)
    with mock.patch.object(charger, "uptime", return_value=0.0) as uptime:
        link = charger.Charger(mock.Mock(), mock.Mock(model=Car()), session, mock.Mock())
        link._sent = command(0.0)
        uptime.return_value = stops_in_s
        link._see_whether_it_obeys()
        assert link._ahead_s() < 60


def test_one_that_was_slow_to_stop_gets_the_ordinary_profile_again(box, device, monkeypatch):
    """N263. If it then charges again its clock is fast, and it stays held."""
    monkeypatch.setattr(charger, "_OBEYS_WITHIN_S", 0.2)
    box.boot()
    box.say("Charging")
    device.port.command = sent = command(0.0)
    eventually(lambda: box.amps(sent.valid_until + 3600) == 0)
    box.say("SuspendedEVSE")
    eventually(lambda: box.amps(sent.valid_until + 3) == FLAT_OUT)
    assert box.amps(sent.ends_at) == 0
    box.ahead_s = 3600
    box.say("Charging")
    eventually(lambda: box.amps(sent.ends_at) == 0)
    box.say("SuspendedEVSE")
    box.profiles.clear()
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles)
    assert box.amps(sent.ends_at) == 0


@pytest.fixture
def zone(request):
    with mock.patch.dict(os.environ, TZ=request.param):
        time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize(
    ("zone", "ahead_s", "is_steered"),
    [("UTC", 3600, True), ("EET-2", 0, True), ("EST5", 0, True), ("EST5", 3600, False)],
    indirect=["zone"],
)
@pytest.mark.parametrize("box", [dial], indirect=True, ids=["plain"])  # ocpp-rpc sends no such timestamp
def test_a_timestamp_with_no_zone_counts_only_if_it_leaves_no_doubt(zone, box, device, ahead_s, is_steered):
    box.ahead_s = ahead_s
    box.stamp = lambda _: datetime.datetime.fromtimestamp(time.time() + ahead_s).isoformat()
    box.meter(50_000)
    box.say("SuspendedEVSE")
    if not is_steered:
        eventually(lambda: "has not told its time" in (device.port.fault or ""))
        return
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles and reading(device))
    assert box.amps(sent.ends_at) == 0 and box.amps(sent.valid_until + 2) == FLAT_OUT


@pytest.mark.parametrize("event", [None, "queued_message", "reconnection"])
@pytest.mark.parametrize(("zone", "box"), [("EET-2", dial)], indirect=True, ids=["plain"])
def test_a_charger_that_was_set_to_local_time_and_takes_that_for_utc_is_held(zone, box, device, event):
    box.ahead_s, box.zone = 7200, datetime.UTC
    box.stamp = lambda ago_s: datetime.datetime.fromtimestamp(time.time() - ago_s).isoformat()
    box.meter(50_000)
    if event == "queued_message":
        box.meter(50_000, ago_s=7200)
    elif event == "reconnection":
        box.link.close()
        box.reconnect()
    box.say("SuspendedEVSE")
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles and reading(device))
    assert box.amps(sent.ends_at) == 0 and box.amps(sent.valid_until + 2) == FLAT_OUT


@pytest.mark.parametrize(("zone", "box"), [("EET-2", dial)], indirect=True, ids=["plain"])
def test_one_that_knows_its_zone_is_still_held_when_summer_time_begins(zone, box, device):
    box.stamp = lambda _: datetime.datetime.fromtimestamp(time.time()).isoformat()
    box.meter(50_000)
    box.say("SuspendedEVSE")
    os.environ["TZ"] = "EEST-3"
    time.tzset()
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles)
    assert box.amps(sent.ends_at) == 0 and box.amps(sent.valid_until + 2) == FLAT_OUT


@pytest.mark.parametrize("ahead_s", [-600, 0])
def test_a_charge_for_part_of_an_interval_ends_on_time_and_is_not_begun_again(box, device, ahead_s):
    box.ahead_s = ahead_s
    box.say("Charging")
    device.port.command = command(1.38 / 300)  # the least current, for a second
    eventually(lambda: box.amps(time.time()) == 0)
    box.link.close()
    box.reconnect()
    box.profiles.clear()
    box.say("SuspendedEVSE")
    eventually(lambda: box.profiles)
    assert box.profiles[-1]["chargingSchedule"]["chargingSchedulePeriod"] == [{"startPeriod": 0, "limit": 0}]


def test_a_charger_that_speaks_before_it_boots_and_ignores_calls_until_then_is_steered(box, device):
    device.port.command = command(2.3)
    box.ignored = "TriggerMessage", "ChangeConfiguration", "SetChargingProfile"
    box.say("SuspendedEVSE")
    eventually(lambda: box.heard)
    box.ignored = ()
    box.boot()
    eventually(lambda: box.amps(time.time()) == 10)


def test_a_charger_that_never_answers_what_it_does_not_know_is_steered(box, device):
    device.port.command = command(2.3)
    box.ignored = ("TriggerMessage",)
    box.boot()
    eventually(lambda: box.amps(time.time()) == 10)


@pytest.mark.parametrize("code", ["NotImplemented", "RpcFrameworkError"])
def test_a_charger_that_has_any_error_for_a_composite_schedule_is_steered(box, device, code):
    """N90. The second code is not among those of OCPP 1.6."""
    device.port.command = command(2.3)
    box.errors = {"GetCompositeSchedule": code}
    box.boot()
    eventually(lambda: box.amps(time.time()) == 10)


def test_a_charger_that_stops_giving_its_power_is_metered_by_its_register(device):
    session = ChargingSession(device.wiring.ocpp, device.port)
    session.set_status("Charging", 0)
    session.read_meter([{"value": "0", "measurand": "Power.Active.Import"}], 0)
    for minute in range(1, 4):
        session.read_meter([{"value": str(1000 + 50 * minute)}], 60 * minute)
    assert device.port.latest("power_kw") == pytest.approx(3)


@pytest.mark.parametrize(
    ("before_s", "redials"), [(3599.7, False), (3500.0, True)], ids=["after jitter", "after a redial"]
)
def test_the_first_timestamp_of_a_queue_is_not_believed_for_an_earlier_one_that_was_late(before_s, redials):
    session = ChargingSession(mock.Mock(), mock.Mock(ranges={"power_kw": (0, 7)}))
    session.read_clock(3600.0, 0.0)
    session.read_clock(before_s, 10.0)
    if redials:
        session.connect(0.0)
    session.read_clock(3310.0, 310.0)
    assert session.fast_by_s == 3600.0
