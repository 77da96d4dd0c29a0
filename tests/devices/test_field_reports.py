"""What further public bug reports say of chargers, inverters and meters. The journal lists their addresses.

See journal/design/more-real-devices.md. Each quirk is played alone against its adapter, and then several
together in a real market.
"""

import asyncio
import contextlib
import math

import pytest

from hushgrid.devices.adapters import charging_session, ocpp_link, sunspec
from hushgrid.devices.adapters.charging_profile import Kind, forms
from hushgrid.devices.adapters.modbus import Modbus
from hushgrid.devices.adapters.port import Command, DeviceProblem
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sources import Source, Sum
from hushgrid.devices.adapters.sunspec_models import Models
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid.devices.trace import Sample
from hushgrid.system.errors import BadInput
from hushgrid_testbed.sunspec import SimulatedHybrid, SimulatedInverter
from tests.devices import odd_devices, simulated_home
from tests.devices.chargers import Garage
from tests.devices.homes import FUSE
from tests.devices.odd_devices import Charger, first_limit
from tests.devices.simulated_home import SimulatedHome
from tests.devices.site import CHEAP, DEAR, PASSWORD, TOPIC, Site, car
from tests.devices.site import sunspec as sunspec_table
from tests.devices.support import listening
from tests.support import eventually

POWER = {"measurand": "Power.Active.Import"}


class PlayedGarage(Garage):
    """Its car is plugged in and charging. The charger accepts the profiles that it `takes`."""

    def __init__(self, monkeypatch, takes=lambda profile: True):
        super().__init__(monkeypatch)
        monkeypatch.setattr(charging_session, "uptime", self._now)
        self.takes, self.register_kwh = takes, 50
        self.start()

    def connect(self):
        super().connect()
        self.link.call.side_effect = self._answer
        self.accepted, self.charger._needs_setting_up = [], False

    def _answer(self, _, payload):
        if is_taken := self.takes(payload["csChargingProfiles"]):
            self.accepted.append(payload)
        return {"status": "Accepted" if is_taken else "Rejected"}

    def start(self):
        facts = {
            "meterStart": 1000 * self.register_kwh,
            "timestamp": self.session.clock.tell_time(),
            "idTag": "first",
        }
        self.transaction = self.charger.answer("StartTransaction", facts)["transactionId"]
        self.say("Charging")

    def stop(self, **reason):
        self.charger.answer("StopTransaction", {"transactionId": self.transaction, **reason})

    def meter(self, rise_kwh, *samples, transaction=None, after_s=30):
        self.now_s += after_s
        self.register_kwh += rise_kwh
        samples = [*samples, {"value": 1000 * self.register_kwh}]
        values = {"timestamp": self.session.clock.tell_time(), "sampledValue": samples}
        self.charger.answer(
            "MeterValues", {"transactionId": transaction or self.transaction, "meterValue": values}
        )
        self.charger.report()

    def tell(self, power_kw, after_s=0):
        self.now_s += after_s
        lasts = self.now_s + 300, self.now_s + 320
        self.device.port.command = None if power_kw is None else Command(power_kw, False, *lasts)
        asyncio.run(self.charger.keep_on_command())
        self.charger.report()

    @property
    def starts_asked(self):
        return sum(call.args[0] == "RemoteStartTransaction" for call in self.link.call_briefly.call_args_list)


@pytest.fixture
def garage(monkeypatch):
    return PlayedGarage(monkeypatch)


@pytest.mark.parametrize("says_finishing_first", [False, True])
def test_a_transaction_that_ends_at_a_limit_of_zero_is_begun_again_and_keeps_its_count(
    garage, says_finishing_first
):
    garage.meter(0.5)
    garage.tell(0)
    if says_finishing_first:
        garage.say("Finishing")
    garage.stop(reason="Other")
    garage.say("Finishing")
    garage.tell(0, after_s=300)
    assert (garage.needed_kwh, garage.starts_asked) == (19.5, 0)
    garage.tell(3.68, after_s=300)
    assert garage.starts_asked == 1
    ended = garage.transaction
    garage.say("Preparing")
    garage.start()
    garage.meter(0, POWER | {"value": 0, "context": "Transaction.End"}, transaction=ended)
    garage.meter(0.5)
    garage.tell(3.68, after_s=300)
    assert (garage.needed_kwh, garage.starts_asked) == (19, 1)


@pytest.mark.parametrize("status", ["Finishing", "Preparing"])
@pytest.mark.parametrize("is_lifted_first", [False, True])
def test_so_is_one_that_takes_a_while_to_end_whatever_the_charger_then_says(garage, is_lifted_first, status):
    garage.meter(0.5, after_s=300)
    garage.tell(0)
    garage.tell(3.68 * is_lifted_first, after_s=2)
    garage.stop(reason="Other")
    garage.say(status)
    garage.tell(3.68, after_s=2)
    assert (garage.needed_kwh, garage.starts_asked) == (19.5, 1)


def test_and_after_the_charger_reboots_though_the_car_may_then_be_another(garage):
    garage.meter(0.5, after_s=300)
    garage.tell(0)
    garage.stop()
    garage.connect()
    garage.say("Preparing")
    garage.tell(3.68)
    assert (garage.needed_kwh, garage.starts_asked) == (20, 1)


def test_a_transaction_that_ends_at_zero_just_as_the_agent_restarts_is_begun_again(garage):
    garage.meter(0.5, after_s=300)
    garage.tell(0)
    garage.session = charging_session.ChargingSession(garage.device.wiring.ocpp, garage.device.port)
    garage.connect()
    garage.stop(reason="Other")
    garage.say("Finishing")
    garage.tell(3.68)
    assert (garage.needed_kwh, garage.starts_asked) == (19.5, 1)


def test_so_it_is_after_the_agent_restarts(garage):
    garage.meter(0.5, after_s=300)
    garage.tell(0)
    garage.stop()
    garage.session = charging_session.ChargingSession(garage.device.wiring.ocpp, garage.device.port)
    garage.connect()
    garage.say("Finishing")
    garage.tell(3.68)
    assert (garage.needed_kwh, garage.starts_asked) == (19.5, 1)


@pytest.mark.parametrize(
    "rises_kwh", [[0.05, 15, -14.9, 0.05, 0.05], [11.5] * 5], ids=["one high reading", "Wh called kWh"]
)
def test_energy_that_there_was_no_time_to_give_ends_no_charge(garage, rises_kwh):
    for rise_kwh in rises_kwh:
        garage.meter(rise_kwh)
    assert garage.needed_kwh >= 19.75


@pytest.mark.parametrize(
    ("status", "shown_kw", "asked"), [("Accepted", 2.3, 1), ("Accepted", 5, 2), ("Rejected", 5, 0)]
)
def test_a_charger_is_asked_to_show_its_cut_before_the_heating_must_make_room(
    garage, status, shown_kw, asked
):
    garage.link.call_briefly.return_value = {"status": status}
    asyncio.run(garage.charger._set_up())
    garage.tell(7.36)
    garage.meter(0.06, POWER | {"value": 7360})
    for told_kw in 7.36, 7.36, 2.3:
        garage.tell(told_kw)
    calls, answered = garage.link.call_briefly, 0
    calls.reset_mock()
    for second in range(1, 30):
        garage.tell(2.3, after_s=1)
        if calls.call_count > answered:
            assert calls.call_args.args[1]["requestedMessage"] == "MeterValues" and second < 10
            garage.meter(0, POWER | {"value": 1000 * shown_kw}, after_s=0)
            answered += 1
    assert answered == asked


@pytest.mark.parametrize(
    ("told_kw", "reason", "status"),
    [(3.68, "Local", "Finishing"), (0, "EVDisconnected", "Finishing"), (0, "Other", "Available")],
)
def test_but_not_one_that_its_owner_has_ended(garage, told_kw, reason, status):
    garage.tell(told_kw)
    garage.stop(reason=reason)
    garage.say(status)
    garage.tell(None, after_s=300)
    assert (garage.needed_kwh, garage.starts_asked) == (0, 0)


@pytest.mark.parametrize(
    ("shown", "named", "starts"),
    [(None, "other", 0), ("first", "first", 0), (None, "first", 1), ("next door", "first", 1)],
)
def test_a_stop_at_zero_is_its_owners_if_a_card_was_shown_or_another_is_named(garage, shown, named, starts):
    garage.tell(0)
    if shown:
        garage.charger.answer("Authorize", {"idTag": shown})
    garage.stop(reason="Local", idTag=named)
    garage.say("Finishing")
    garage.tell(3.68, after_s=300)
    assert garage.starts_asked == starts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a charger that stops at 0 A may say the same")
def test_a_waiting_car_that_is_stopped_by_card_is_not_started_again(garage):
    garage.tell(0)
    garage.stop(reason="Local")
    garage.say("Finishing")
    garage.tell(3.68, after_s=300)
    assert not garage.starts_asked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a backup heater gives the same reading")
def test_a_pumps_15_watts_are_not_bid_as_15_kilowatts():
    home = SimulatedHome(includes=[], pump=simulated_home.heat_pump())
    home.ports["pump"].report("power_kw", 15)
    assert home.run(DEAR)[0].counted_kw < 4


def test_a_car_that_draws_less_than_its_file_says_is_ready_at_its_first_stay():
    car = simulated_home.charger(2, leaves_in_h=0.6, does=lambda kw: kw / 3)
    SimulatedHome(includes=[], car=car).run(DEAR, 36)
    assert car.readings["needed_kwh"] == 0


@pytest.mark.parametrize("share_before", [1, 2 / 3])
def test_so_is_one_that_is_slower_than_the_one_before(share_before):
    share = [share_before]
    car = simulated_home.charger(0.5, leaves_in_h=0.1, does=lambda kw: kw * share[0])
    home = SimulatedHome(includes=[], car=car)
    home.choose("car", spare_h=0.02)
    home.run(DEAR, 6)
    share[0] = 1 / 3
    car.readings |= {"needed_kwh": 2, "leaves_in_h": 0.6}
    home.run(DEAR, 36)
    assert car.readings["needed_kwh"] == 0


@pytest.mark.parametrize("most_kw", [7.4, 11.04])
def test_a_faster_one_shows_its_power_once_and_then_waits(most_kw):
    car = simulated_home.charger(20, leaves_in_h=5, does=lambda kw: min(kw, most_kw))
    home = SimulatedHome(includes=[], car=car)
    assert home.run(DEAR, 3)[0].devices_kw[-1] == pytest.approx(most_kw)
    home.restart()
    assert not any(kw for interval in home.run(DEAR, 2) for kw in interval.devices_kw)


@pytest.mark.parametrize(("watts", "needed_kwh"), [(3680, 20), (10, None)])
def test_a_charger_that_cannot_be_asked_its_status_shows_its_car_by_charging(monkeypatch, watts, needed_kwh):
    garage = Garage(monkeypatch)
    garage.link.call_briefly.return_value = {"status": "NotImplemented"}
    asyncio.run(garage.charger._set_up())
    values = [{"sampledValue": [POWER | {"value": watts}]}]
    garage.charger.answer("MeterValues", {"connectorId": 1, "transactionId": 7, "meterValue": values})
    garage.charger.report()
    assert garage.device.port.latest("needed_kwh") == needed_kwh


def test_the_limit_is_sent_again_as_a_charge_resumes(garage):
    garage.say("SuspendedEVSE")
    garage.tell(2.3)
    garage.accepted.clear()
    garage.say("Charging")
    assert garage.schedule()["chargingSchedulePeriod"][0]["limit"] == 10 and garage.accepted


def test_what_it_drew_before_that_is_not_held_against_it_but_any_later_excess_is(garage):
    garage.say("SuspendedEVSE")
    garage.tell(2.3)
    garage.say("Charging", after_s=1)
    for after_s, power_kw in (0, 2.3), (30, 3.68):
        garage.meter(0, POWER | {"value": 3680}, after_s=after_s)
        assert garage.device.port.latest("power_kw") == pytest.approx(power_kw)


def test_a_charger_that_refuses_only_a_limit_of_zero_is_not_bid_as_steerable_again(garage):
    garage.takes = first_limit
    garage.tell(0)
    garage.tell(None)
    garage.tell(None, after_s=31)
    assert "refuses" in garage.device.port.fault
    garage.takes = lambda profile: True
    garage.tell(None, after_s=31)
    assert garage.device.port.fault is None


@pytest.mark.parametrize(
    ("key", "value", "connector"),
    [("chargingProfileKind", "Relative", 1), ("chargingProfilePurpose", "ChargePointMaxProfile", 0)],
)
def test_a_charger_that_takes_one_kind_of_profile_gets_that_and_it_lapses(garage, key, value, connector):
    garage.takes = lambda profile: profile[key] == value
    garage.tell(2.3)
    last = garage.accepted[-1]
    assert (last["connectorId"], first_limit(last["csChargingProfiles"])) == (connector, 10)
    assert "validTo" in last["csChargingProfiles"] and garage.device.port.fault is None


def test_so_does_one_that_never_answers_another_kind(garage):
    def takes(profile):
        if profile["chargingProfileKind"] == "Absolute":
            garage.now_s += ocpp_link.PATIENCE_S
            raise TimeoutError
        return True

    garage.takes = takes
    garage.tell(0)
    assert "does not answer" in garage.device.port.fault
    garage.tell(0, after_s=31)
    assert garage.device.port.fault is None and garage.accepted


@pytest.mark.parametrize(("configuration", "connector"), [({"numberofconnectors": "2"}, 1), ({}, 2)])
def test_a_station_with_another_connector_is_never_limited_as_a_whole(configuration, connector):
    assert Kind.STATION not in {form.kind for form in forms(configuration, connector)}


@pytest.mark.parametrize(("shown_w", "rise_kwh", "power_kw"), [(0, 0.03, 3.6), (3.6, 0.03, 3.6), (0, 0, 0)])
def test_a_power_of_next_to_nothing_gives_way_to_a_register_that_rises(garage, shown_w, rise_kwh, power_kw):
    for _ in range(2):
        garage.meter(rise_kwh, POWER | {"value": shown_w})
    assert garage.device.port.latest("power_kw") == pytest.approx(power_kw)


def test_the_register_of_the_transactions_start_does_not_hide_the_present_one(garage):
    garage.meter(0.5, {"value": 50_000, "context": "Transaction.Begin"})
    assert garage.needed_kwh == 19.5


def test_a_backup_heater_is_counted_and_reported_and_the_car_makes_room_for_it():
    pump = simulated_home.heat_pump(own_kw=9)
    home = SimulatedHome(0.5, fuse_kw=17, pump=pump, car=simulated_home.charger())
    home.run(CHEAP)
    pump.does = lambda told_kw: 9
    first, second = home.run(CHEAP, 2)
    assert max(first.house_kw[2:] + second.house_kw) <= 17 and second.error_kw < 0.1
    assert "overload: it draws 9 kW" in home.shown("pump")


def test_a_battery_that_counts_a_little_past_full_is_full():
    port = parse_device("battery", {"capacity_kwh": 10, "max_kw": 5}, "test").port
    port.report("power_kw", 0)
    port.report("soc_percent", 105)
    assert port.reading()["soc_percent"] == 100
    port.report("soc_percent", 6000)
    with pytest.raises(DeviceProblem, match="nonsense"):
        port.reading()


@pytest.mark.parametrize(
    ("payload", "power_kw"), [(b"331 W", 0.331), (b"0331*W", 0.331), (b'"331W"', 0.331), (b"3 kW", math.nan)]
)
def test_a_number_may_end_in_its_own_unit_and_in_no_other(payload, power_kw):
    assert Source("meter", "W").read("power_kw", payload).value == pytest.approx(power_kw, nan_ok=True)


def test_a_sum_waits_for_every_part_and_is_as_old_as_the_oldest():
    whole, one, other = Sum(2), Source("one"), Source("other")
    heard = [(one, Sample(1, 10)), (other, Sample(2, 11)), (other, Sample(4, 900))]
    assert [whole.hear(*each) for each in heard] == [None, (3, 10), (5, 10)]


@pytest.mark.parametrize(
    ("topics", "said"),
    [
        ({"power_kw": []}, "length >= 1"),
        ({"power_kw": [{"topic": "one", "unit": "W"}, {"topic": "two"}]}, "which unit"),
        ({"power_kw": [{"topic": "one", "unit": "W"}] * 2}, "same topic"),
        ({"soc_percent": [{"topic": "one"}, {"topic": "two"}]}, "only a power"),
    ],
)
def test_parts_that_cannot_be_added_up_are_refused(topics, said):
    with pytest.raises(BadInput, match=said):
        parse_device("battery", {"capacity_kwh": 10, "max_kw": 5, "topics": topics}, "test")


@contextlib.contextmanager
def scanned(device):
    with device, contextlib.closing(Modbus("127.0.0.1", device.port)) as modbus:
        yield Registers(Models(modbus, 1))


@pytest.mark.parametrize("model", [160, 103, 124])
def test_a_scan_that_is_cut_short_loses_no_model(model):
    with scanned(odd_devices.hanging_up_once_at(SimulatedHybrid(), model)) as registers:
        assert registers.is_hybrid() and registers.panels_kw(is_hybrid=True) == -4


@pytest.mark.parametrize("after", range(20, 24))
def test_answers_that_fall_behind_their_requests_are_soon_in_step_again(after):
    inverter = SimulatedInverter(series=100)
    with scanned(odd_devices.falling_behind(inverter, after)) as registers:
        for inverter.sun_kw in range(1, 20):
            read = registers.is_asleep(), registers.panels_kw(is_hybrid=False)
        assert read == (False, -19)


def test_a_stray_answer_of_the_right_length_is_not_taken():
    inverter = odd_devices.falling_behind(SimulatedInverter(), after=1)
    with inverter, contextlib.closing(Modbus("127.0.0.1", inverter.port)) as modbus:
        assert [modbus.read(1, address, 1) for address in (40_000, 40_001)] == [b"Su", b"nS"]


def test_join_finds_a_device_that_needs_a_second_after_it_is_dialled():
    with odd_devices.slow_to_wake(SimulatedInverter()) as inverter:
        assert sunspec.describe(sunspec.SunSpecConfig("127.0.0.1", inverter.port))[0]["peak_kw"] == 6


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as site:
        yield site


@pytest.mark.processes
def test_the_ledger_counts_chargers_that_stop_oddly_and_their_cars_charge_afterwards(site):
    quirks = {
        "ends": {"ends_at_zero": True},
        "relative": {"takes": lambda profile: profile["chargingProfileKind"] == "Relative"},
        "station": {"takes": lambda profile: profile["chargingProfilePurpose"] == "ChargePointMaxProfile"},
        "quiet": {"is_metered_at_rest": False},
    }
    tables = (
        car().replace("[devices.car]", f'[devices.{name}]\nkind = "car"').replace("garage", name)
        for name in quirks
    )
    site.start(DEAR, "".join(tables), "includes = []", FUSE)
    eventually(lambda: listening(site.ocpp_port))
    chargers = [
        Charger(site.ocpp_port, site, name, PASSWORD, most_kw=3.68, **each) for name, each in quirks.items()
    ]
    eventually(lambda: chargers[0].profiles and chargers[0].transaction is None)
    for price, each_kw in (DEAR, 0), (CHEAP, 3.68):
        site.expect(0.5 + 4 * each_kw)
        assert [charger.power_kw for charger in chargers] == pytest.approx([each_kw] * 4), price
        site.set_price(CHEAP)


@pytest.mark.processes
def test_the_ledger_counts_a_meter_in_parts_a_backup_heater_and_inverters_on_poor_lines(site):
    site.readings |= {"import": "1000 W", "export": '{"kw": 2.2}'}
    meter = '{ topic = "import", unit = "W" }, { topic = "export", path = "kw", unit = "kW", sign = -1 }'
    readings = {"power_kw": 9, "indoor_c": 20, "outdoor_c": 3}
    site.readings |= {f"{TOPIC}/heat_pump/{name}": value for name, value in readings.items()}
    waking = site.enter_context(odd_devices.slow_to_wake(SimulatedInverter(sun_kw=0.4)))
    updated = site.enter_context(SimulatedInverter(sun_kw=0.8, series=100))
    devices = "[devices.heat_pump]\nmax_kw = 3\n"
    for name, inverter in ("waking", waking), ("updated", updated):
        devices += sunspec_table(name, 'kind = "solar"\npeak_kw = 6', inverter)
    site.start(CHEAP, devices, f"includes = []\ntopics.power_kw = [{meter}]")
    site.expect(1 - 2.2 + 9 - 0.4 - 0.8)
    odd_devices.move_models(updated)
    updated.sun_kw = 3.2
    site.expect(1 - 2.2 + 9 - 0.4 - 3.2)
    assert site.status().count("PROBLEM") == 1 and "overload" in site.status()
