"""N151: whatever lawful form a charger's meter values take, its car is not thought to have had more."""

import contextlib

import pytest

from hushgrid.devices.adapters.charging_session import ChargingSession
from tests.devices.test_adapters import running
from tests.devices.test_charger_quirks import Box
from tests.devices.test_other_charger import car
from tests.support import eventually, free_port

POWER = {"measurand": "Power.Active.Import"}
PHASES = (1, 2, 3)


def sample(value, **labels):
    return {"value": str(1000 * value), **labels}


def inlet(kwh):
    return sample(5000 + 2 * kwh, location="Inlet")


FORMS = {
    "inlet first": lambda kwh: [[inlet(kwh), sample(100 + kwh, location="Outlet")]],
    "inlet apart": lambda kwh: [[sample(100 + kwh)], [inlet(kwh)]],
    "the car's own apart": lambda kwh: [[sample(100 + kwh)], [sample(110 + kwh, location="EV")]],
    "the whole station's apart": lambda kwh: [[sample(100 + kwh)], [sample(110 + 2 * kwh, location="Body")]],
    "phases apart": lambda kwh: [[sample(100 + n + kwh / 3, phase=f"L{n}")] for n in PHASES],
    "total and phases apart": lambda kwh: [
        [sample(100 + kwh)],
        *([sample(30 + n + kwh / 3, phase=f"L{n}")] for n in PHASES),
    ],
    "each phase twice": lambda kwh: [
        [sample(100 + n + kwh / 3, phase=f"L{n}{to}") for n in PHASES for to in ("", "-N")]
    ],
}


def needed_kwh(readings, meter_start_kwh=None, every_s=0):
    """Of 20 kWh, after those lists of samples. They come at once, with timestamps `every_s` apart."""
    device = car()
    session = ChargingSession(device.wiring.ocpp, device.port)
    session.set_status("Charging", 0)
    if meter_start_kwh is not None:
        session.start_transaction(1, meter_start_kwh, 0)
    for number, samples in enumerate(readings, 1):
        session.read_meter(samples, number * every_s)
    session.report(0)
    return device.port.latest("needed_kwh")


@pytest.mark.parametrize("form", FORMS)
def test_only_what_the_car_has_had_is_counted(form):
    readings = [samples for kwh in (0, 0.5, 1) for samples in FORMS[form](kwh)]
    assert needed_kwh(readings) == pytest.approx(19)


@pytest.mark.parametrize("meter_start_kwh", [None, 0, 100])
def test_nor_is_other_load_if_the_whole_stations_register_is_the_only_one(meter_start_kwh):
    readings = [[sample(110 + 2 * kwh, location="Body")] for kwh in (0, 0.5, 1)]
    assert needed_kwh(readings, meter_start_kwh) >= 19


def test_the_bodys_register_counts_if_the_transaction_began_with_it():
    readings = [[sample(100 + kwh, location="Body")] for kwh in (0, 0.5, 1)]
    assert needed_kwh(readings, meter_start_kwh=100) == pytest.approx(19)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N222: other load sends the same messages")
@pytest.mark.parametrize("meter_start_kwh", [None, 0])
def test_the_bodys_register_counts_though_nothing_says_where_it_began(meter_start_kwh):
    readings = [[sample(100 + kwh, location="Body")] for kwh in (0, 0.5, 1)]
    assert needed_kwh(readings, meter_start_kwh) == pytest.approx(19)


def test_an_inlet_alone_counts_for_nothing():
    assert needed_kwh([inlet(kwh)] for kwh in (0, 0.5, 1)) == 20


@pytest.mark.parametrize("life_kwh", [4000, 25, 10, 2])
@pytest.mark.parametrize("of_life", [(0, 0, 1, 1), (0, 1, 0, 1)], ids=["once", "in turn"])
def test_a_step_from_the_sessions_register_to_that_of_the_chargers_life_is_not_counted(life_kwh, of_life):
    readings = [[sample(0.5 * (n + 1) + life_kwh * is_of_life)] for n, is_of_life in enumerate(of_life)]
    assert 18.5 <= needed_kwh(readings) <= 19


def test_a_new_chargers_readings_count_though_they_come_at_once_from_its_queue():
    assert needed_kwh([[sample(kwh)] for kwh in (6, 9, 12)], 3, every_s=3600) == 11


def test_so_do_those_of_a_register_that_moves_less_often_than_it_is_sent():
    assert needed_kwh([[sample(2 + 3 * (minute // 30))] for minute in range(61)], every_s=60) == 14


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N151: a real charge sends the same messages")
def test_a_change_of_register_across_a_long_silence_is_not_counted():
    assert needed_kwh([[sample(0.5)], [sample(1 + 5)]], every_s=3600) >= 19


def test_a_long_step_counts_if_the_charger_had_the_time_for_it(monkeypatch):
    def readings():
        for hours, kwh in ((0, 100), (3, 121)):
            monkeypatch.setattr("hushgrid.devices.adapters.charging_session.uptime", lambda h=hours: 3600 * h)
            yield [sample(kwh)]

    assert needed_kwh(readings()) == 0


def test_power_is_that_of_all_phases_at_the_outlet():
    port, device = free_port(), car()
    groups = [[sample(1, phase=f"L{n}", **POWER)] for n in PHASES] + [[sample(6, location="Inlet", **POWER)]]
    with running(device, port), contextlib.ExitStack() as stack:
        box = Box(port, stack)
        box.boot()
        box.say("Charging")
        values = [{"timestamp": "2027-01-04T22:00:00Z", "sampledValue": group} for group in groups]
        box.call("MeterValues", connectorId=1, meterValue=values)
        eventually(lambda: device.port.latest("power_kw") == 3)
