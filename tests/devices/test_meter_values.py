"""Whatever lawful form a charger's meter values take, its car is not thought to have had more."""

import asyncio
import contextlib

import pytest

from hushgrid.devices.adapters.charging_session import ChargingSession
from tests.devices.adapters import running
from tests.devices.chargers import Box, car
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


def after(readings, meter_start_kwh=None, every_s=0, status="Charging"):
    """A car that wants 20 kWh, after those lists of samples. They come at once, stamped `every_s` apart."""
    device = car()
    session = ChargingSession(device.wiring.ocpp, device.port)
    session.set_status(status, 0)
    if meter_start_kwh is not None:
        session.start_transaction(1, meter_start_kwh, 0)
    for number, samples in enumerate(readings, 1):
        session.read_meter(samples, number * every_s)
    session.report(0)
    return device


def needed_kwh(*arguments, **keywords):
    return after(*arguments, **keywords).port.latest("needed_kwh")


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


@pytest.mark.parametrize("meter_start_kwh", [None, 0])
def test_if_nothing_says_where_it_began_the_car_gets_no_less_and_is_still_metered(meter_start_kwh):
    """The car may have had that kWh, or other load may have. The messages are the same."""
    readings = [[sample(100 + kwh, location="Body")] for kwh in (0, 0.5, 1)]
    device = after(readings, meter_start_kwh, every_s=600)
    assert device.port.latest("needed_kwh") == 20
    assert device.port.latest("power_kw") == pytest.approx(3)


def test_an_inlet_alone_counts_for_nothing():
    assert needed_kwh([inlet(kwh)] for kwh in (0, 0.5, 1)) == 20


@pytest.mark.parametrize("life_kwh", [4000, 25, 10, 2])
@pytest.mark.parametrize("of_life", [(0, 0, 1, 1), (0, 1, 0, 1)], ids=["once", "in turn"])
def test_a_step_from_the_sessions_register_to_that_of_the_chargers_life_is_not_counted(life_kwh, of_life):
    readings = [[sample(0.5 * (n + 1) + life_kwh * is_of_life)] for n, is_of_life in enumerate(of_life)]
    assert 18.5 <= needed_kwh(readings) <= 19


def test_a_new_chargers_readings_count_though_they_come_at_once_from_its_queue():
    assert needed_kwh([[sample(3 + 0.6 * n)] for n in range(1, 16)], 3, every_s=300) == pytest.approx(11)


def test_so_do_those_of_a_register_that_moves_less_often_than_it_is_sent():
    assert needed_kwh([[sample(2 + 1.5 * (minute // 15))] for minute in range(61)], every_s=60) == 14


def test_a_step_that_five_minutes_could_not_have_given_costs_the_car_nothing():
    assert needed_kwh([[sample(kwh)] for kwh in (6, 9, 12, 12.5)], 3, every_s=3600) == 19.5


@pytest.mark.parametrize(
    ("registers_kwh", "had_kwh"),
    [
        ((81, 82, 0, 0, 0, 82, 83), 2),
        ((81, 82, 0, 0.25, 0.5, 0.75), 1.5),
        ((81, 82, 81.999, 82, 83), 2),
        ((81, 82, 72, 72, 82, 83), 2),
        ((81, 82, 0.1, 0.1, 82, 83), 2),
    ],
    ids=["zero for a while", "begins again", "jitter", "dips", "nearly zero"],
)
def test_a_register_that_drops_takes_nothing_back_and_adds_nothing(registers_kwh, had_kwh):
    assert needed_kwh([sample(kwh)] for kwh in registers_kwh) == pytest.approx(20 - had_kwh)


def currents(amps, phases=PHASES):
    return [{"measurand": "Current.Import", "phase": f"L{n}", "value": amps} for n in phases]


@pytest.mark.parametrize(
    "samples",
    [
        [POWER | {"value": 3680}],
        [POWER | {"value": "3,68", "unit": "KW"}],
        [{"measurand": "power.active.import ", "value": "3680", "location": "outlet", "phase": None}],
        [POWER | {"value": "3680", "unit": "kW"}],
        [POWER | {"value": "3.68", "unit": "W"}, *currents("16", [1])],
        [POWER | {"value": ""}, *currents("8", [1, 2])],
        [sample(0, **POWER), *(sample(1.84, phase=f"L{n}", **POWER) for n in (1, 2))],
        [sample(3.68, phase=phase, **POWER) for phase in ("L1", "N")],
        [sample(3.68, **POWER), *currents("16000")],
        [sample(3.68, **POWER), {"value": "n/a"}, {"measurand": "Frequency", "unit": "Hz", "value": "50"}],
    ],
)
def test_power_is_read_however_it_is_given(samples):
    assert after([samples]).port.latest("power_kw") == pytest.approx(3.68)


@pytest.mark.parametrize(("rises_kwh", "power_kw"), [(0.03, 3.68), (0, 0)], ids=["draws", "frozen"])
def test_a_charger_that_says_it_is_suspended_draws_only_if_its_register_agrees(rises_kwh, power_kw):
    readings = [[sample(3.68, **POWER), sample(100 + n * rises_kwh)] for n in range(3)]
    assert after(readings, every_s=30, status="SuspendedEVSE").port.latest("power_kw") == power_kw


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


@pytest.mark.parametrize("apart", [False, True], ids=["together", "power apart"])
def test_readings_that_a_charger_kept_and_gives_after_its_present_one_change_nothing(apart):
    device = car()
    session = ChargingSession(device.wiring.ocpp, device.port)
    session.connect(0)
    session.set_status("Charging", 0)
    for minute in (0, 9, *range(1, 9)):
        samples = [sample(100 + minute / 10), sample(7 if minute == 9 else 6, **POWER)]
        for message in [samples[:1], samples[1:]] if apart else [samples]:
            session.read_meter(message, 60 * minute)
    session.report(0)
    assert [device.port.latest(name) for name in ("needed_kwh", "power_kw")] == pytest.approx([19.1, 7])


def test_but_a_clock_that_goes_back_stops_no_count():
    assert needed_kwh([[sample(100 + kwh)] for kwh in (0, 0.5, 1)], every_s=-60) == pytest.approx(19)


def with_power(registers_kwh, power_kw=3.6):
    return [[sample(kwh), sample(power_kw, **POWER)] for kwh in registers_kwh]


@pytest.mark.parametrize("higher_kwh", [0.2, 0.5, 1])
def test_the_power_shows_a_small_change_of_register(higher_kwh):
    readings = with_power(0.5 + 0.03 * n + higher_kwh * (n > 25) for n in range(51))
    assert 18.5 <= needed_kwh(readings, 0.5, every_s=30) < 18.55


def test_it_bears_out_a_register_that_moves_each_half_hour():
    assert needed_kwh(with_power(2 + 1.8 * (n // 30) for n in range(61)), every_s=60) == pytest.approx(16.4)


def test_it_bears_out_a_steady_charge_that_is_metered_hourly():
    assert needed_kwh(with_power((3, 6, 9, 12), 3), every_s=3600) == pytest.approx(11)


@pytest.mark.parametrize("power_kw", [0, 1.2, 3.6, 4.4])
@pytest.mark.parametrize("moves_every", [1, 3, 20])
def test_a_power_that_is_wrong_changes_no_count(power_kw, moves_every):
    readings = with_power((1 + 0.03 * (n - n % moves_every) for n in range(61)), power_kw)
    assert needed_kwh(readings, every_s=30) == pytest.approx(18.2)


@pytest.mark.parametrize(("connectors", "had_kwh"), [("1", 1), ("2", 0), ("", 0)])
def test_the_bodys_register_is_the_cars_in_a_station_with_one_connector(garage, connectors, had_kwh):
    setting = {"key": "NumberOfConnectors", "value": connectors}
    garage.link.call_briefly.return_value = {"configurationKey": [setting]}
    asyncio.run(garage.charger._set_up())
    garage.say("Charging")
    for kwh in 0, 0.5, 1:
        garage.session.read_meter([sample(100 + kwh, location="Body")], garage.now_s)
    garage.say("Charging")
    assert garage.device.port.latest("needed_kwh") == pytest.approx(20 - had_kwh)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with no power, a small change of register looks like a charge"
)
def test_a_small_change_of_register_does_not_leave_the_car_short():
    """The car has had 1.5 kWh. The charger goes over to a register that stands 0.5 kWh higher."""
    readings = [[sample(kwh)] for kwh in (0.5, 1, 1.5 + 0.5, 2 + 0.5)]
    assert needed_kwh(readings, 0.5, every_s=300) >= 18.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step after a long silence is not counted")
def test_a_car_gets_no_more_than_its_energy_from_a_charger_that_meters_hourly():
    assert needed_kwh([[sample(kwh)] for kwh in (6, 9, 12)], 3, every_s=3600) == pytest.approx(11)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a large step looks like a change of register")
def test_a_car_gets_no_more_than_its_energy_by_a_register_that_moves_each_half_hour():
    assert needed_kwh([[sample(2 + 3 * (minute // 30))] for minute in range(61)], every_s=60) == 14


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other load sends the same messages")
@pytest.mark.parametrize("meter_start_kwh", [None, 0])
def test_the_bodys_register_counts_though_nothing_says_where_it_began(meter_start_kwh):
    readings = [[sample(100 + kwh, location="Body")] for kwh in (0, 0.5, 1)]
    assert needed_kwh(readings, meter_start_kwh) == pytest.approx(19)
