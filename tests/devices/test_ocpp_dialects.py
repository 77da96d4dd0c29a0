"""Chargers that break OCPP's schemas, want their profiles in another form, or are slow to answer."""

import contextlib
import json
import time

import pytest
from websockets import InvalidStatus
from websockets.headers import build_authorization_basic
from websockets.sync.client import connect

from hushgrid.devices.adapters import ocpp_link
from hushgrid.devices.adapters.charging_profile import DEFAULT_ID, TRANSACTION_ID
from hushgrid.devices.adapters.settings import parse_device
from tests.devices.adapters import PASSWORD, command, problem, reading, running
from tests.devices.chargers import Box, dial
from tests.support import eventually, free_port

OCPP = {"id": "garage", "password": PASSWORD, "energy_kwh": 20, "departure": "07:00:00"}
POWER = {"measurand": "Power.Active.Import", "value": "4140"}


@pytest.fixture
def device():
    return parse_device("car", {"phases": 3, "max_amps": 16, "ocpp": OCPP}, "test")


@pytest.fixture
def port(device):
    with running(device, port := free_port()):
        yield port


@pytest.fixture
def box(port):
    with contextlib.ExitStack() as stack:
        yield Box(port, stack)


def charging(box):
    box.boot()
    box.start(50_000)
    box.say("Charging")


def period(profile):
    return profile["chargingSchedule"]["chargingSchedulePeriod"][0]


def unit(profile):
    return profile["chargingSchedule"]["chargingRateUnit"]


def configuration(**keys):
    return {"GetConfiguration": {"configurationKey": [{"key": k, "value": v} for k, v in keys.items()]}}


@pytest.mark.parametrize(
    ("action", "fields"),
    [
        ("BootNotification", {"chargePointVendor": "V" * 21, "chargePointSerialNumber": "S" * 26, "x": 1}),
        ("BootNotification", {}),
        ("Authorize", {"idTag": "T" * 40}),
        ("Heartbeat", {"uptime": 5}),
        ("StartTransaction", {"connectorId": "1", "meterStart": 12.5, "timestamp": ""}),
        ("StopTransaction", {"transactionId": None, "reason": "Whim", "transactionData": {}}),
        ("StatusNotification", {"connectorId": 1, "status": "Occupied", "errorCode": 7, "info": None}),
        ("MeterValues", {"connectorId": 1, "meterValue": [{"sampledValue": []}, None]}),
        ("DataTransfer", {"vendorId": "any"}),
        ("FirmwareStatusNotification", {"status": "Idle"}),
        ("SecurityEventNotification", {"type": "StartupOfTheDevice"}),
    ],
)
def test_a_message_with_odd_fields_gets_a_result(box, action, fields):
    assert box.call(action, **fields).get("status") in (None, "Accepted", "UnknownVendorId")


@pytest.mark.parametrize(
    "fields",
    [
        b'"connectorId":1,"meterValue":[VALUE]',
        b'"connectorId":1,"meterValue":VALUE',
        b'"connectorId":"1","transactionId":"none","meterValue":[VALUE]',
        b'"connectorId":1,"transactionId":,"meterValue":[VALUE]',
        b'"connectorId":0,"transactionId":TRANSACTION,"meterValue":[VALUE]',
        b'"connectorId":1,"note":"\xb0C\t","meterValue":[VALUE]',
    ],
    ids=["lawful", "no list", "text", "no value", "connector 0", "not UTF-8"],
)
def test_an_odd_field_costs_no_reading(box, device, fields):
    charging(box)
    value = {"timestamp": "soon", "sampledValue": [{"measurand": "Frequency", "unit": "Hz"}, POWER]}
    fields = fields.replace(b"VALUE", json.dumps(value).encode())
    fields = fields.replace(b"TRANSACTION", b"%d" % box.transaction)
    box.link.send(b'[2,"odd","MeterValues",{%s}]' % fields, text=True)
    eventually(lambda: (reading(device) or {}).get("power_kw") == 4.14)


def test_the_whole_stations_meter_is_not_the_cars(box, device):
    charging(box)
    for connector, value in (1, POWER), (0, POWER | {"value": "9000"}), (2, POWER | {"value": "9000"}):
        box.call("MeterValues", connectorId=connector, meterValue=[{"sampledValue": [value]}])
    assert device.port.latest("power_kw") == 4.14


def test_an_odd_answer_is_an_answer(box, device):
    box.answers = {"SetChargingProfile": {"status": "accepted", "statusInfo": {}}}
    box.answers["GetConfiguration"] = {"configurationKey": [{"key": "ChargeProfileMaxStackLevel"}, 3]}
    device.port.command = command(0.0)
    box.boot()
    box.say("Preparing")
    eventually(lambda: box.profiles and reading(device))
    assert box.heard.count("SetChargingProfile") == 1


def test_the_unit_and_the_stack_level_are_asked_for(box, device):
    box.answers = configuration(
        ChargingScheduleAllowedChargingRateUnit="Power", ChargeProfileMaxStackLevel="8"
    )
    device.port.command = command(6.9)
    box.boot()
    (profile,) = eventually(lambda: box.profiles)
    assert (unit(profile), profile["stackLevel"]) == ("W", 8)
    assert period(profile) == {"startPeriod": 0, "limit": 6900, "numberPhases": 3}


@pytest.mark.parametrize(
    ("takes", "limit"),
    [
        (lambda profile: unit(profile) == "W", 7245),
        (lambda profile: profile["stackLevel"] == 0, 10.5),
        (lambda profile: "numberPhases" not in period(profile), 10),
        (lambda profile: isinstance(period(profile)["limit"], int) and unit(profile) == "A", 10),
        (lambda profile: profile["chargingProfilePurpose"] == "TxProfile", 10.5),
        (lambda profile: profile["chargingProfilePurpose"] == "TxDefaultProfile", 10.5),
    ],
    ids=["watts", "level 0", "no phases", "whole amps", "no default", "only a default"],
)
def test_a_charger_that_does_not_say_what_it_takes_is_steered(box, device, takes, limit):
    box.takes = takes
    box.answers = configuration(
        ChargingScheduleAllowedChargingRateUnit="Current", ChargeProfileMaxStackLevel=16
    )
    charging(box)
    for setpoint_kw, expected in (0.0, 0), (7.245, limit):
        device.port.command = command(setpoint_kw)
        eventually(lambda due=expected: box.profiles and period(box.profiles[-1])["limit"] == due)
    eventually(lambda: reading(device))


def test_a_transaction_has_a_profile_of_its_own_and_both_are_taken_back(box, device):
    charging(box)
    device.port.command = command(0.0)
    own = eventually(lambda: [each for each in box.profiles if "transactionId" in each])[0]
    assert (own["chargingProfilePurpose"], own["transactionId"]) == ("TxProfile", box.transaction)
    assert own["chargingSchedule"] == box.profiles[0]["chargingSchedule"]
    box.cleared.clear()
    device.port.command = None
    eventually(lambda: box.cleared == [DEFAULT_ID, TRANSACTION_ID])


def test_an_older_one_is_not_left_to_outrank_the_default(box, device):
    charging(box)
    device.port.command = command(6.9)
    eventually(lambda: len(box.profiles) == 2)
    box.cleared.clear()
    box.takes = lambda profile: "transactionId" not in profile
    device.port.command = command(0.0)
    eventually(lambda: box.cleared == [TRANSACTION_ID])


def test_a_setting_that_is_right_already_is_not_written(box):
    box.answers = configuration(MeterValueSampleInterval=30)
    box.boot()
    eventually(lambda: box.cleared)
    assert box.heard.count("ChangeConfiguration") == 1


def test_a_charger_that_hangs_up_on_what_it_does_not_know_is_steered_when_it_dials_again(box, device):
    device.port.command = command(0.0)
    box.hangs_up_on = "TriggerMessage", "GetCompositeSchedule"
    for action in box.hangs_up_on:
        box.boot()
        eventually(lambda action=action: action in box.heard)
        box.reconnect()
    box.boot()
    eventually(lambda: box.profiles)


def test_a_charger_with_no_meter_is_taken_to_draw_what_it_may(box, device):
    charging(box)
    for setpoint_kw, power_kw in (None, 11.04), (6.9, 6.9), (0.0, 11.04):
        device.port.command = None if setpoint_kw is None else command(setpoint_kw)
        eventually(lambda kw=power_kw: device.port.latest("power_kw") == pytest.approx(kw))
    box.say("SuspendedEVSE")
    eventually(lambda: device.port.latest("power_kw") == 0)


@pytest.mark.slow
def test_a_charger_that_is_slow_to_answer_a_profile_is_waited_for(box, device, monkeypatch):
    monkeypatch.setattr(ocpp_link, "_BRIEF_PATIENCE_S", 0.2)
    box.answers_profiles_after_s = 1
    charging(box)
    device.port.command = command(0.0)
    eventually(lambda: len(box.profiles) >= 2)
    assert reading(device)


def test_one_that_never_does_is_reported_and_still_read(box, device, monkeypatch):
    monkeypatch.setattr(ocpp_link.Link.call, "__defaults__", (0.2,))
    box.ignored = ("SetChargingProfile",)
    charging(box)
    device.port.command = command(0.0)
    eventually(lambda: "does not answer charging profiles" in problem(device))
    box.call("MeterValues", connectorId=1, meterValue=[{"sampledValue": [POWER]}])
    assert device.port.fixed_kw() == 4.14


@pytest.fixture
def short_rounds(monkeypatch):
    monkeypatch.setattr(ocpp_link, "_ROUND_S", 0.1)
    monkeypatch.setattr(ocpp_link, "PATIENCE_S", 2.0)
    monkeypatch.setattr(ocpp_link, "_BRIEF_PATIENCE_S", 0.1)


@pytest.mark.slow
@pytest.mark.parametrize("answers", ["pings", "calls", "nothing"])
def test_any_answer_is_a_sign_of_life(short_rounds, device, port, answers):
    with contextlib.ExitStack() as stack:
        box = Box(port, stack, dial=lambda port: dial(port, ping_interval=None))
        box.boot()
        box.say("Preparing")
        eventually(lambda: "ClearChargingProfile" in box.heard and reading(device))
        if answers != "pings":
            send_frame = box.link.protocol.send_frame
            box.link.protocol.send_frame = lambda frame: frame.opcode.name == "PONG" or send_frame(frame)
        box.ignored = () if answers == "calls" else ("GetConfiguration",)
        if answers == "nothing":
            eventually(lambda: "not connected" in problem(device))
        else:
            time.sleep(3)
            box.call("Heartbeat")


@pytest.mark.parametrize(
    ("path", "versions"),
    [("garage", None), ("garage", ["ocpp2.0.1", "OCPP1.6"]), ("ocpp/garage/?v=1", ["ocpp1.6"])],
)
def test_a_charger_may_dial_in_its_own_way(port, path, versions):
    headers = {"Authorization": build_authorization_basic("garage", PASSWORD)}
    url = f"ws://127.0.0.1:{port}/{path}"
    with connect(url, subprotocols=versions, additional_headers=headers, proxy=None) as link:
        link.send('[2,"1","BootNotification",{}]')
        assert json.loads(link.recv())[2]["status"] == "Accepted"


def test_one_that_offers_only_another_version_is_told_of_in_the_log(port, caplog):
    headers = {"Authorization": build_authorization_basic("garage", PASSWORD)}
    url = f"ws://127.0.0.1:{port}/garage"
    with pytest.raises(InvalidStatus, match="400"):
        connect(url, subprotocols=["ocpp2.0.1"], additional_headers=headers, proxy=None)
    assert "set it to OCPP 1.6" in caplog.text
