"""What the home's page says of each device, of money, and of what left the house."""

import pytest

from hushgrid.devices.adapters.port import Command, Port
from hushgrid.devices.decisions import Decision, decided
from hushgrid.devices.household import Household
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.modal_battery import ModalBattery
from hushgrid.devices.models.model import Outlook, Segment, power_at
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.devices.reports import DeviceStatus, HouseholdStatus
from hushgrid.services.home import reasons
from hushgrid.services.home.costs import Costs, Timed, timed_of
from hushgrid.services.home.page.costs import costs_card
from hushgrid.services.home.page.devices import device_card
from hushgrid.services.home.page.privacy import MEANINGS
from hushgrid.services.home.page.words import Seen, why
from hushgrid.services.home.status import HomeStatus
from hushgrid.services.home.traffic import NAMES, Sent, Traffic
from hushgrid.services.web.prices import Tariff
from hushgrid.transport.broker_links import Reach

BATTERY = Battery(capacity_kwh=10, max_kw=5)
COOLER = HeatPump(2, cooling=True, min_c=23, max_c=26)
NOON = 1_799_409_600.0


def card_at(price: float, port: Port, reading: dict) -> str:
    """Returns the card of a device that bid from this reading, and was given its power at this price."""
    bid = [tuple(map(float, segment)) for segment in port.model.bid(reading, Outlook(1 / 12, 100, 112))]
    segments, told_kw = [Segment(*each) for each in bid], power_at(bid, price)
    status = DeviceStatus(bid, told_kw, None, decision=decided(segments, segments, told_kw, price, 0.0))
    household = HouseholdStatus(7, "hash", price, 0, {"it": status})
    return device_card(HomeStatus(household, Traffic(Sent(), 0, 0), None, currency="GBP"), "it", port, [])


@pytest.mark.parametrize(
    ("model", "reading", "price", "words"),
    [
        (
            BATTERY,
            {"power_kw": 5, "soc_percent": 50},
            20,
            ["Charging at 5.0 kW", "cheap enough", "under £0.1"],
        ),
        (BATTERY, {"power_kw": -5, "soc_percent": 50}, 300, ["Supplying 5.0 kW", "Power is expensive"]),
        (BATTERY, {"power_kw": 0, "soc_percent": 20}, 300, ["Holding its charge", "keeping your reserve"]),
        (BATTERY, {"power_kw": 0, "soc_percent": 100}, 20, ["It is full"]),
        (BATTERY, {"power_kw": 0, "soc_percent": 50}, 20, ["Holding", "It should be charging at 5.0 kW"]),
        (Car(), {"power_kw": 0, "needed_kwh": 0, "leaves_in_h": 5}, 20, ["Not charging", "unplugged"]),
        (
            Car(),
            {"power_kw": 0, "needed_kwh": 9, "leaves_in_h": 9},
            300,
            ["Waiting to charge", "cheaper", "still time"],
        ),
        (Car(), {"power_kw": 7, "needed_kwh": 9, "leaves_in_h": 1}, 300, ["because you leave soon"]),
        (HeatPump(3), {"power_kw": 3, "indoor_c": 18, "outdoor_c": 0}, 900, ["rooms comfortable", "18.0 °C"]),
        (COOLER, {"power_kw": 2, "indoor_c": 27, "outdoor_c": 33}, 900, ["Cooling at 2.0 kW"]),
        (COOLER, {"power_kw": 0, "indoor_c": 22, "outdoor_c": 33}, 20, ["Resting", "cool enough"]),
        (HeatPump(3), {"power_kw": 0, "indoor_c": 27, "outdoor_c": 15}, 20, ["Resting", "warm enough"]),
        (WaterHeater(3, 200), {"power_kw": 0, "water_c": 60}, 20, ["Resting", "hot enough"]),
        (WaterHeater(3, 200), {"power_kw": 0, "water_c": 56}, 900, ["cheaper", "if hot water runs low"]),
        (
            WaterHeater(3, 200),
            {"power_kw": 3, "water_c": 48},
            900,
            ["Heating at 3.0 kW", "run out of hot water", "48 °C"],
        ),
        (ModalBattery(10, 5), {"power_kw": -0.7, "soc_percent": 50}, 300, ["Supplying 0.7 kW", "expensive"]),
        (Battery(10, 5, grid_charge=False), {"power_kw": 0, "soc_percent": 20}, 20, ["own spare power"]),
        (Solar(6), {"power_kw": -4, "available_kw": 4}, 50, ["Making 4.0 kW", "all that it can"]),
        (Solar(6), {"power_kw": 0, "available_kw": 4}, -50, ["Making nothing", "turned down"]),
    ],
)
def test_a_card_says_what_its_device_does_and_why(model, reading, price, words):
    port = Port(model, 600)
    for name, value in reading.items():
        port.report(name, value)
    card = card_at(price, port, reading)
    assert all(each in card for each in words) and " 0.0 kWh" not in card, card


def test_a_battery_that_may_not_export_says_why_it_rests_while_power_is_dear():
    status = DeviceStatus([(5.0, 0.0, 90.0, 90.0)], 0.0, None, decision=Decision("price", 90.0))
    seen = Seen(ModalBattery(10, 5), status, {"power_kw": 0, "soc_percent": 60})
    assert "only your own home" in why(seen, Tariff("GBP", 0, 100, 112), has_a_price=True)


def test_a_reading_is_not_shown_as_live_though_the_agent_still_bids_on_it():
    now, reading = [0.0], {"power_kw": 5, "soc_percent": 50}
    port = Port(BATTERY, 600, now=lambda: now[0])
    for name, value in reading.items():
        port.report(name, value)
    now[0] = 180
    card = card_at(20, port, reading)
    assert "Last heard 3 minutes ago" in card and "Charging" not in card and "50%" not in card


def test_a_departure_that_its_owner_chose_counts_in_the_warning_of_a_late_car():
    port = Port(Car(), 600)
    for name, value in {"power_kw": 0, "needed_kwh": 20, "leaves_in_h": 12}.items():
        port.report(name, value)
    port.given = {"leaves_in_h": 1.0}
    (household := Household({"car": port}, 300)).tick()
    assert "will be late" in "".join(household.status().devices["car"].notes)


def test_the_saving_is_against_the_days_mean_price_and_costs_of_an_earlier_release_are_kept(tmp_path):
    (path := tmp_path / "costs.json").write_text(
        '{"2027-01-02":{"cost":3.0,"imported_kwh":9,"exported_kwh":0}}'
    )
    costs = Costs(path)
    for minute in range(61):
        costs.count(NOON + 60 * minute, 8.0, 50.0, 20.0, Timed(7.0, 7.0))
    for minute in range(61, 121):
        costs.count(NOON + 60 * minute, 1.0, 250.0, 20.0)
    so_far = costs.so_far(NOON)
    assert so_far.saved_today == so_far.saved_this_month == pytest.approx(7 * (0.17 - 0.07))
    assert so_far.month.cost == pytest.approx(3 + 8 * 0.07 + 0.27)


@pytest.mark.parametrize(("every_s", "silent_from_s", "kwh"), [(10, 900, 5), (300, 1200, 5)])
def test_a_meter_that_falls_silent_adds_nothing_but_a_slow_one_counts(tmp_path, every_s, silent_from_s, kwh):
    costs = Costs(tmp_path / "costs.json")
    for second in range(1201):
        costs.count(NOON + second, 20.0, 100.0, 0.0, read_at=min(second - second % every_s, silent_from_s))
    assert costs.is_counting == (silent_from_s == 1200)
    costs.count(NOON + 1201, -3.0, 100.0, 0.0, read_at=1201)
    assert costs.so_far(NOON).today.imported_kwh == pytest.approx(kwh)


@pytest.mark.parametrize(
    ("meters", "includes", "said"),
    [
        ([], {}, ["no meter"]),
        (["base"], {}, ["twice", "the grid"]),
        (["base"], {"base": ()}, ["the grid"]),
    ],
)
def test_the_sums_say_what_they_lack(meters, includes, said):
    ports = {name: Port(BaseLoad(), 600) for name in meters} | {"battery": Port(BATTERY, 600)}
    status = HomeStatus(Household(ports, 300).status(), Traffic(Sent(), 0, 0), None, includes=includes)
    assert [
        words for words in ("no meter", "twice", "the grid") if words in costs_card(status, ports)
    ] == said


def test_a_battery_that_cycles_at_one_price_saves_less_than_nothing():
    port, useful_kw = Port(BATTERY, 600), 0.0
    port.command = Command(0.0, False, 0.0, 0.0)
    for power_kw in 5.0, -4.5:
        port.report("power_kw", power_kw)
        assert timed_of([port]).drawn_kw == power_kw
        useful_kw += timed_of([port]).useful_kw
    assert useful_kw == pytest.approx(0, abs=1e-9)


@pytest.mark.parametrize(
    ("currency", "price", "text"),
    [("EUR", 88.5, "€0.088"), ("CHF", -20, "\N{MINUS SIGN}0.020 CHF"), ("", -0.1, "0.000")],
)
def test_prices_are_per_kwh_in_the_cooperatives_currency(currency, price, text):
    assert Tariff(currency, 0, 100, 112).per_kwh(price) == text


def test_every_kind_of_message_is_explained():
    assert {*NAMES.values()} <= MEANINGS.keys()


def test_only_a_long_wait_makes_a_home_doubt_that_it_is_enrolled():
    said = [reasons.without_a_record(Reach(None, True), 900, is_ignored) for is_ignored in (False, True)]
    assert ["no longer enrolled" in each for each in said] == [False, True]
