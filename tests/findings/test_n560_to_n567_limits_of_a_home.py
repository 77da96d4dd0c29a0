"""What passed a home's limits in plain use (N560, N561, N563), and smaller slips of its agent."""

import math
import struct
import time
from dataclasses import replace
from unittest import mock

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid.devices.adapters.port import Command
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.bid_table import read_table
from hushgrid.system.errors import BadInput
from tests.console.support import Site
from tests.devices.chargers import Garage
from tests.devices.homes import AGENT, Agent, Home, base, battery, car, envelope, fresh, solar

AFTER_A_SPIKE = FIRST_OUTLOOK._replace(spread=15_000.0)
UNPLUGGED = "EV side disconnected"


@pytest.mark.parametrize("device", [solar(10), battery(95)], ids=["solar", "battery"])
def test_n560_after_a_spike_a_home_keeps_its_envelope_and_gives_nothing_at_the_floor(device):
    home = Home(outlook=AFTER_A_SPIKE, terms=envelope(2.0), own=device)
    assert home.power_kw(100) == pytest.approx(-2)
    assert home.power_kw(-math.inf) >= 0


def test_n560_a_car_that_can_wait_keeps_its_envelope_and_takes_nothing_at_the_cap():
    home = Home(outlook=AFTER_A_SPIKE._replace(usual_price=15_000.0), terms=envelope(4.2), car=car(40))
    assert home.power_kw(100) == pytest.approx(4.2)
    assert home.power_kw(math.inf) == 0


def test_n560_a_low_cap_and_a_fee_take_no_battery_past_the_fuse():
    home = Home(9, (-1000, 300), terms=replace(NO_TERMS, fee=200.0), base=base(7), battery=battery(10))
    assert home.power_kw(40) == pytest.approx(9)


def test_n560_nor_do_panels_that_take_any_price():
    home = Home(6, base=base(7), solar=solar(15, curtail_below_price=-1000))
    assert home.power_kw(40) == pytest.approx(-6)


def test_n561_a_solar_plant_that_is_out_stays_at_zero_when_the_sun_comes():
    home = Home(solar=solar(0))
    home.power_kw(80)
    home.household.act(replace(fresh(solar=0), switched_off=(0,)))
    assert home.devices["solar"].port.most_given_kw == 0


def limit_amps(garage):
    return garage.schedule()["chargingSchedulePeriod"][0]["limit"]


@pytest.mark.parametrize("comes_back_as", ["Charging", "SuspendedEV"])
def test_n562_a_car_that_has_left_stays_away_until_it_shows_itself(monkeypatch, comes_back_as):
    garage = Garage(monkeypatch)
    garage.charge(5)
    garage.say("SuspendedEV", info=UNPLUGGED)
    garage.device.port.give(Command(0.0, False, garage.now_s + 300, garage.now_s + 320), 0)
    assert limit_amps(garage) == 0
    for status in "SuspendedEVSE", "SuspendedEV":
        garage.say(status, info=UNPLUGGED)
        assert (garage.needed_kwh, limit_amps(garage)) == (0, 6)
    garage.say(comes_back_as, after_s=10)
    assert (garage.needed_kwh, limit_amps(garage)) == (20, 0)


@pytest.mark.parametrize(
    ("info", "then"), [("", (20, 0)), (UNPLUGGED, (0, 6))], ids=["a car has come", "still away"]
)
def test_n601_a_charger_that_was_left_on_is_tried_at_zero_when_its_link_is_back(monkeypatch, info, then):
    garage = Garage(monkeypatch)
    garage.device.port.give(Command(0.0, False, garage.now_s + 300, garage.now_s + 320), 0)
    for status in "SuspendedEV", "SuspendedEVSE", "SuspendedEV":
        garage.say(status, info=UNPLUGGED)
    assert limit_amps(garage) == 6
    garage.connect()
    assert limit_amps(garage) == 0
    garage.say("SuspendedEVSE", info=info)
    assert (garage.needed_kwh, limit_amps(garage)) == then


def test_n601_one_that_is_still_at_zero_would_say_nothing_so_is_turned_on(monkeypatch):
    garage = Garage(monkeypatch)
    garage.device.port.give(Command(0.0, False, garage.now_s + 300, garage.now_s + 320), 0)
    for status in "SuspendedEV", "SuspendedEVSE":
        garage.say(status, info=UNPLUGGED)
    garage.connect()
    assert limit_amps(garage) == 6


@pytest.mark.parametrize(("base_kw", "car_kw"), [(12, 5), (14.5, 0)])
def test_n563_a_car_that_can_wait_does_if_its_least_current_would_pass_the_fuse(base_kw, car_kw):
    assert Home(17, base=base(base_kw), car=car()).power_kw(-500, "car") == pytest.approx(car_kw)


def test_n563_also_beside_a_battery_that_would_pay_more():
    assert Home(17, base=base(10), battery=battery(10), car=car()).power_kw(-500, "car") == 0


@pytest.mark.parametrize("vans_kwh", [10, 20, 40], ids=["less urgent", "as urgent", "more urgent"])
def test_n600_also_beside_a_second_car(vans_kwh):
    assert Home(17, base=base(14.5), car=car(), van=car(vans_kwh)).power_kw(-500) == 14.5


def test_n600_but_one_of_two_charges_if_there_is_room_for_one():
    home = Home(17, base=base(11), car=car(), van=car())
    assert sorted(home.power_kw(-500, name) for name in ("car", "van")) == pytest.approx([0, 6])


def test_n600_also_behind_a_pump_that_does_not_fit():
    table = {"kind": "heat_pump", "max_kw": 3, "sg_ready": {"relays": ["a", "b"]}}
    pump = table, {"power_kw": 0, "indoor_c": 19.5, "outdoor_c": 5, "held": 0}
    assert Home(17, base=base(14.5), pump=pump, car=car()).power_kw(-500) == 14.5


@pytest.mark.parametrize(("base_kw", "car_kw"), [(5, 1.2), (12, 0)])
def test_n600_also_for_the_last_of_its_charge_if_a_battery_may_fill_the_fuse(base_kw, car_kw):
    home = Home(17, base=base(base_kw), battery=battery(95), car=car(0.1))
    assert home.power_kw(-500, "car") == pytest.approx(car_kw)


@pytest.mark.parametrize("limit", ["an envelope", "the fuse, with charge now"])
def test_n563_no_car_is_run_past_a_limit_for_part_of_the_interval(limit):
    if limit == "an envelope":
        home = Home(terms=envelope(2.5), car=car(10))
    else:
        home = Home(17, base=base(14.5), car=car())
        port = home.devices["car"].port
        port.model = msgspec.structs.replace(port.model, charge_now=True)
    assert home.power_kw(-500, "car") == 0


@pytest.mark.parametrize("name", ["base", "house"])
def test_n564_a_second_meter_does_not_stand_in_for_the_houses(name):
    home = Home(roof=base(0), **{name: ({"kind": "base"}, {})})
    assert len(home.household.bids(0, AGENT).unsound_agents())


def test_n564_but_one_that_sleeps_keeps_no_home_out():
    assert Home(base=base(1), roof=({"kind": "base"}, {})).power_kw(80) == 1


def test_n565_a_battery_that_is_enrolled_as_a_generator_bids_as_if_there_were_no_fee(tmp_path):
    agent = Agent(tmp_path, "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5\n")
    agent.home._membership.fleet.generator_numbers = AGENT
    agent.report("battery", power_kw=0, soc_percent=60)
    without = agent.home.bids(0, AGENT).price_lo.tolist()
    agent.home.take_outlook(FIRST_OUTLOOK, replace(NO_TERMS, fee=150.0))
    assert agent.home.bids(0, AGENT).price_lo.tolist() == without


def test_n566_a_parquet_page_that_fails_its_checksum_is_refused(tmp_path):
    path = tmp_path / "bids.parquet"
    row = {
        "agent": 0,
        "device": "heat",
        "p_max_kw": 3.0,
        "p_min_kw": 0.0,
        "price_lo": 200.0,
        "price_hi": 210.0,
    }
    pq.write_table(pa.Table.from_pylist([row]), path, write_page_checksum=True, compression="none")
    read_table(path)
    path.write_bytes(path.read_bytes().replace(struct.pack("<d", 3.0), struct.pack("<d", 6.0), 1))
    with pytest.raises(BadInput, match="checksum"):
        read_table(path)


def test_n567_no_price_is_confirmed_for_an_interval_that_is_being_cleared(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 601))
    site.commit(2)
    meter = site.client(site.board(), "meter")
    post = {"first_interval": 2, "step_s": 300}
    assert meter.post("/api/prices", json=post | {"prices": [900]}).status_code == 400
    filed = meter.post("/api/prices", json=post | {"prices": [900, 900]})
    assert filed.json() == {"first_interval": 3, "last_interval": 3}


def test_n567_nor_for_one_whose_gate_closes_while_the_post_is_stored(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 601))
    site.commit(3)
    board = site.board()
    change, late_s = board._store.change, []

    def slowly(name, edit):
        def then_the_gate_closes(data):
            edited = edit(data)
            late_s.append(300)
            return edited

        return change(name, then_the_gate_closes)

    with (
        mock.patch.object(board._store, "change", slowly),
        mock.patch.object(
            board.records.clock, "now", lambda: site.timetable.first_gate_at + 601 + sum(late_s)
        ),
    ):
        post = {"first_interval": 3, "step_s": 300, "prices": [900]}
        filed = site.client(board, "meter").post("/api/prices", json=post)
    assert filed.status_code == 400
