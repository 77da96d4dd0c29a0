"""Chargers that miss statuses, have odd meters or wrong clocks, or ignore calls, played frame by frame."""

import contextlib
import datetime
import os
import time
from unittest import mock

import pytest

from hushgrid.devices.adapters import charger_clock
from hushgrid.devices.adapters.charger_clock import ChargerClock
from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.adapters.port import Command
from tests.devices.adapters import command, reading, running
from tests.devices.chargers import FLAT_OUT, Box, Garage, Relay, car, dial, needs_peer
from tests.support import eventually, free_port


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
    monkeypatch.setattr(charger_clock, "QUEUE_EMPTIED_S", 0.2)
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


@pytest.mark.parametrize("status", ["SuspendedEVSE", "SuspendedEV", "Charging"])
def test_nor_after_a_boot_which_its_transaction_may_outlive(box, device, status):
    box.boot()
    box.say(status)
    eventually(lambda: "has not told its time" in (device.port.fault or ""))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no profile suits every clock")
def test_a_charger_whose_clock_is_right_is_steered_though_it_tells_no_time(box, device):
    box.say("Charging")
    eventually(lambda: device.port.fault or reading(device))
    box.call("Heartbeat")  # answered only after a report that is under way
    assert reading(device), device.port.fault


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
def test_it_is_steered_from_its_first_timestamp(box, device, ahead_s):
    box.ahead_s = ahead_s
    box.boot()
    box.say("Charging")
    eventually(lambda: "has not told its time" in (device.port.fault or ""))
    box.meter(50_000)
    eventually(lambda: reading(device))
    device.port.command = sent = command(0.0)
    eventually(lambda: box.profiles)
    assert box.amps(sent.ends_at) == 0 and box.amps(sent.valid_until + 3) == FLAT_OUT


@pytest.mark.parametrize("stops_in_s", [6, 15, 200])
def test_a_right_clock_is_not_held_for_a_day_because_its_car_is_slow_to_stop(monkeypatch, stops_in_s):
    garage = Garage(monkeypatch)
    valid_until = garage.now_s + 320
    garage.device.port.give(Command(0.0, False, valid_until - 20, valid_until), 300)
    for _ in range(stops_in_s):
        garage.say("Charging", after_s=1)
        schedule = garage.schedule()
        starts_at = datetime.datetime.fromisoformat(schedule["startSchedule"]).timestamp()
        assert starts_at + schedule["duration"] == valid_until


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
    periods = box.profiles[-1]["chargingSchedule"]["chargingSchedulePeriod"]
    assert periods == [{"startPeriod": 0, "limit": 0, "numberPhases": 1}]


def test_a_charger_that_speaks_before_it_boots_and_ignores_calls_until_then_is_steered(box, device):
    device.port.command = command(2.3)
    box.ignored = "TriggerMessage", "ChangeConfiguration", "SetChargingProfile"
    box.say("SuspendedEVSE")
    eventually(lambda: box.heard)
    box.ignored = ()
    box.boot()
    eventually(lambda: box.amps(time.time()) == 10)


@pytest.mark.slow
def test_a_charger_that_never_answers_what_it_does_not_know_is_steered(box, device):
    device.port.command = command(2.3)
    box.ignored = ("TriggerMessage",)
    box.boot()
    eventually(lambda: box.amps(time.time()) == 10)


@pytest.mark.parametrize("code", ["NotImplemented", "RpcFrameworkError"])
def test_a_charger_that_has_any_error_for_a_composite_schedule_is_steered(box, device, code):
    """The second code is not among those of OCPP 1.6."""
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
    clock = ChargerClock()
    clock.learn(3600.0, 0.0)
    clock.learn(before_s, 10.0)
    if redials:
        clock.connect()
    clock.learn(3310.0, 310.0)
    assert clock.fast_by_s == 3600.0


def fault_after(garage, status, hours_ago):
    stamp = datetime.datetime.fromtimestamp(garage.now_s - 3600 * hours_ago, datetime.UTC)
    garage.say(status, timestamp=stamp.isoformat())
    garage.charger.report()
    return garage.device.port.fault


def test_a_charge_by_a_clock_that_is_over_a_day_slow_is_reported(garage):
    assert "set its clock" in (fault_after(garage, "Charging", hours_ago=25) or "")
    assert fault_after(garage, "Charging", hours_ago=23) is None


def test_an_old_message_from_its_queue_does_not_free_a_car_that_waits(garage):
    assert fault_after(garage, "SuspendedEVSE", hours_ago=25) is None


def is_held(garage, slow_s, after_s):
    """Says whether a setpoint of zero holds, once a clock that was so slow reads `after_s` past its start."""
    for _ in range(3):
        garage.now_s += 30
        fault_after(garage, "Charging", hours_ago=slow_s / 3600)
    garage.device.port.give(Command(0.0, False, garage.now_s + 300, garage.now_s + 320), 300)
    schedule = garage.schedule()
    into_s = garage.now_s + after_s - datetime.datetime.fromisoformat(schedule["startSchedule"]).timestamp()
    begun = [each["limit"] for each in schedule["chargingSchedulePeriod"] if each["startPeriod"] <= into_s]
    return into_s < schedule["duration"] and begun[-1] == 0


ONLY_A_LITTLE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be set right meanwhile")


@pytest.mark.parametrize("slow_s", [pytest.param(120, marks=ONLY_A_LITTLE), 600, 3600, 20 * 3600])
def test_a_setpoint_lapses_on_time_by_a_clock_that_is_slow(garage, slow_s):
    assert [is_held(garage, slow_s, after_s - slow_s) for after_s in (0, 315, 325)] == [True, True, False]


@pytest.mark.parametrize("slow_s", [120, 600, 3600])
def test_it_holds_as_long_if_that_clock_is_set_right(garage, slow_s):
    assert [is_held(garage, slow_s, after_s) for after_s in (0, 315, 325)] == [True, True, False]
