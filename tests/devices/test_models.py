"""Any power within a bid must be safe. The physics that judges this is written apart from the models."""

import msgspec
import numpy as np
import pytest

from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.street import Street
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Band, CostCurve, Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Outlook, limits_kw, to_bids
from hushgrid_testbed.check.central import Curves, dispatch_kw, solve

OUTLOOK = Outlook(interval_h=1 / 12, usual_price=100.0, spread=80.0)
DAY = Day(homes=400, generators=12)
EVERYONE = np.arange(DAY.agents, dtype=np.int32)


def rows(*bids):
    return to_bids((str(at), np.array([at], np.int32), bid) for at, bid in enumerate(bids))


def power_kw(bid, price):
    return rows(bid).power_kw(price).sum()


def worst_breaches(choose_share):
    street, worst = Street(DAY, EVERYONE), {}
    for interval in range(DAY.intervals):
        street.next_interval = interval
        assert not len(street.bids(interval, EVERYONE).unsound_agents())
        for name, plant in street.plants.items():
            least_kw, most_kw = limits_kw(street.bid(name))
            chosen_kw = least_kw + choose_share(len(plant.agents), interval) * (most_kw - least_kw)
            for limit, beyond in plant.step(interval, chosen_kw).items():
                worst[limit] = max(worst.get(limit, 0.0), beyond.max())
    return {limit for limit, beyond in worst.items() if not beyond <= 1e-9}


@pytest.mark.parametrize(
    "choose_share",
    [
        pytest.param(lambda count, interval: np.zeros(count), id="always the least"),
        pytest.param(lambda count, interval: np.ones(count), id="always the most"),
        pytest.param(lambda count, interval: np.full(count, interval // 30 % 2), id="end to end"),
        pytest.param(
            lambda count, interval: np.random.default_rng(interval).random(count) ** 6, id="between"
        ),
    ],
)
def test_no_choice_within_the_bids_breaks_a_limit(choose_share):
    assert worst_breaches(choose_share) == set()


def test_a_choice_outside_the_bids_is_caught():
    under = worst_breaches(lambda count, interval: np.full(count, -5.0))
    assert {"room too cold, °C", "battery below its reserve, kWh", "generator ramping too fast, kW"} <= under


def test_one_home_bids_as_it_would_in_a_fleet():
    street = Street(DAY, EVERYONE)
    street.next_interval = 110
    for name in ("battery", "heat_pump", "car", "solar"):
        plant = street.plants[name]

        def seventh(numbers, plant=plant):
            return np.broadcast_to(numbers, plant.agents.shape)[7].item()

        settings = {key: seventh(value) for key, value in msgspec.structs.asdict(plant.model).items()}
        reading = {key: seventh(value) for key, value in plant.reading(110).items()}
        alone = msgspec.convert(settings, type(plant.model)).bid(reading, street.outlook())
        in_fleet = [[seventh(numbers) for numbers in segment] for segment in street.bid(name)]
        np.testing.assert_allclose(np.array(alone, float), in_fleet, atol=1e-12)


@pytest.mark.parametrize("usual_price", [-200.0, 0.0, 100.0, 5000.0])
def test_a_battery_never_charges_and_discharges_at_one_price(usual_price):
    charge, discharge = Battery(10, 5).bid({"soc_percent": 60}, OUTLOOK._replace(usual_price=usual_price))
    assert charge.price_hi < discharge.price_lo


def test_a_battery_below_its_reserve_only_charges():
    assert limits_kw(Battery(10, 5, reserve_percent=30).bid({"soc_percent": 10}, OUTLOOK)) == (0, 5)


@pytest.mark.parametrize(("indoor_c", "expected_kw"), [(15, 3), (26, 0)])
def test_a_house_outside_its_band_heads_back_at_any_price(indoor_c, expected_kw):
    bid = HeatPump(3).bid({"indoor_c": indoor_c, "outdoor_c": 5}, OUTLOOK)
    assert limits_kw(bid) == (expected_kw, expected_kw)


@pytest.mark.parametrize("leaves_in_h", [1.0, 0.01, -3.0])
def test_a_car_that_cannot_make_it_charges_flat_out(leaves_in_h):
    bid = Car().bid({"needed_kwh": 40, "leaves_in_h": leaves_in_h}, OUTLOOK)
    assert limits_kw(bid) == pytest.approx((7.36, 7.36))


def test_a_car_is_either_off_or_above_its_least_current_at_any_price():
    for leaves_in_h in np.linspace(1.5, 2, 40):
        bid = Car().bid({"needed_kwh": 10, "leaves_in_h": leaves_in_h}, OUTLOOK)
        drawn_kw = np.array([power_kw(bid, price) for price in np.linspace(0, 200, 40)])
        assert np.all((drawn_kw < 1e-9) | (drawn_kw > 1.38 - 1e-9))


@pytest.mark.parametrize(
    ("setpoint_kw", "amps", "share"), [(0, 6, 0), (0.69, 6, 0.5), (2.3, 10, 1), (2.301, 10.1, 1), (9, 32, 1)]
)
def test_a_setpoint_becomes_a_current_that_a_charger_can_give(setpoint_kw, amps, share):
    assert Car().current(setpoint_kw) == pytest.approx((amps, share))


def test_cost_curves_reach_the_published_optimum():
    """Wood and Wollenberg, example 3A."""
    units = [(0.001562, 7.92, 150, 600), (0.00194, 7.85, 100, 400), (0.00482, 7.97, 50, 200)]
    models = [Generator(high * 1e3, 1e6, low * 1e3, CostCurve(a, b)) for a, b, low, high in units]
    bids = rows(*(model.bid({"power_kw": 0.0}, OUTLOOK) for model in models), [(850e3, 850e3, 0, 0)])
    curves = Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)
    price = solve(curves, 0, 100).lowest
    assert price == pytest.approx(9.148, abs=0.001)
    assert -dispatch_kw(curves, price)[:3] / 1e3 == pytest.approx([393.2, 334.6, 122.2], abs=0.05)


def test_offer_bands_are_cut_to_what_the_ramp_can_reach():
    unit = Generator(1000, 40, bands=(Band(400, 20), Band(550, 50), Band(1000, 300)))
    bid = unit.bid({"power_kw": -500}, OUTLOOK)
    assert [power_kw(bid, price) for price in (0, 30, 60, 400)] == pytest.approx([-300, -400, -550, -700])


def test_a_cold_generator_ramps_up_to_its_least_output():
    bid = Generator(1000, 10, 400, CostCurve(0, 30)).bid({"power_kw": 0}, OUTLOOK)
    assert limits_kw(bid) == pytest.approx((-50, -50))
