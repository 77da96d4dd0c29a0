"""A battery that has only modes, steered through evcc."""

import time

import numpy as np
import pytest

from hushgrid.devices.models.modal_battery import ModalBattery
from hushgrid.devices.models.model import Hour, Outlook, power_at
from hushgrid.system.errors import BadInput
from tests.devices.evcc_home import STEP_S, EvccHome
from tests.devices.homes import envelope
from tests.devices.simulated_home import CHEAP, DEAR

USUAL = 112
"""A half-full battery neither buys nor sells at this."""


def a_day(seed, setpoints):
    """Returns the home, and each interval's setpoint and mean power. The house has a kettle, and clouds."""
    home, draw = EvccHome(), np.random.default_rng(seed)

    def weather():
        hour = home.now / 3600
        if draw.random() < STEP_S / 120:
            home.evcc.home_kw = draw.gamma(3, 0.2) + 2 * (draw.random() < 0.1)
            home.evcc.sun_kw = max(0.0, 3 * np.cos((hour - 12) / 12 * np.pi) - 1) * draw.uniform(0.4, 1)

    prices = draw.uniform(20, 220, 24).repeat(12) + draw.normal(0, 5, 288)
    if setpoints == "by price":
        intervals = [home.run(price, 1, weather)[0] for price in prices]
    else:
        intervals = [home.run_at(draw.random(), weather) for _ in prices]
    told_kw, powers_kw = zip(*intervals, strict=True)
    return home, np.array(told_kw), np.mean(powers_kw, axis=1)


@pytest.mark.slow
@pytest.mark.parametrize("setpoints", ["by price", "anywhere in its bid"])
def test_it_follows_a_day_of_setpoints_within_five_percent_by_energy(setpoints):
    home, told_kw, did_kw = a_day(1, setpoints)
    for way in told_kw > 0, told_kw < 0:
        assert abs(told_kw[way].sum()) / 12 > 10
        assert did_kw[way].sum() == pytest.approx(told_kw[way].sum(), rel=0.05)
    assert home.household.status().devices["battery"].problem is None


@pytest.mark.parametrize("hold", ["holddischarge", "hold"])
def test_each_price_gives_one_mode_under_either_name_for_holding(hold):
    home = EvccHome(hold=hold)
    for price, mode, power_kw in (USUAL, hold, 0), (CHEAP, "charge", 5), (DEAR, "discharge", -5):
        last = home.run(price, 2)[-1]
        assert (home.evcc.applied, last.setpoint_kw, set(last.powers_kw)) == (mode, power_kw, {power_kw})
    assert home.evcc.writes == 3


def test_it_is_let_go_within_ninety_seconds_of_its_agents_death():
    home = EvccHome()
    home.run(CHEAP)
    home.is_alive = False
    powers_kw = home.run(CHEAP)[0].powers_kw
    assert powers_kw[0] == 5 and set(powers_kw[90 // STEP_S :]) == {-0.5}


def test_an_agent_that_stops_hands_it_back_and_then_says_no_more():
    home = EvccHome()
    assert home.adapter.messages(home.now, time.time()) == {}
    home.run(CHEAP)
    home.household.release()
    (payload,) = home.adapter.messages(home.now, time.time()).values()
    home.evcc.hear(payload, home.now)
    home.evcc.update(home.now)
    assert home.evcc.applied == "normal" and home.adapter.messages(home.now, time.time()) == {}


@pytest.mark.parametrize("home_kw", [0.5, 6])
def test_it_stops_at_the_owners_reserve_and_not_at_the_inverters(home_kw):
    home = EvccHome({"reserve_percent": 40}, home_kw=home_kw)
    assert home.run(DEAR, 12)[-1].setpoint_kw == pytest.approx(0, abs=0.1)
    assert 40 <= home.evcc.soc_percent < 42


def test_a_mode_that_would_pass_the_fuse_or_the_envelope_is_neither_bid_nor_used():
    for home in EvccHome(fuse_kw=4), EvccHome(terms=envelope(4.2)):
        assert home.run(CHEAP, 2)[-1] == (0, [0] * 30)
        assert home.run(DEAR, 2)[-1] == (-0.5, [-0.5] * 30)
        assert "can't charge from the grid" in "".join(home.household.status().devices["battery"].notes)


def test_one_that_is_set_to_charge_slowly_does_so_within_its_envelope_and_still_stores_all_the_sun():
    home = EvccHome({"charge_kw": 3}, terms=envelope(4.2), charge_kw=3)
    assert home.run(CHEAP, 4)[-1] == (3, [3] * 30)
    status = home.household.status().devices["battery"]
    assert (status.problem, status.notes) == (None, [])
    home.evcc.sun_kw = 4.5
    assert home.run(CHEAP, 3)[-1] == (4, [4] * 30)
    with pytest.raises(BadInput, match="charge_kw must not be above max_kw"):
        EvccHome({"charge_kw": 3000})


def test_one_that_cannot_charge_within_its_envelope_keeps_its_charge_for_a_peak():
    forecast = tuple(Hour(hour, 1.0, 460.0 if 6 <= hour < 9 else 60.0) for hour in range(24))
    outlook = Outlook(1 / 12, 60.0, 20.0, forecast, import_kw=4.2)

    def power_kw(charge_kw):
        return power_at(ModalBattery(5, 5, charge_kw=charge_kw).bid({"soc_percent": 40}, outlook), 200)

    assert power_kw(4) < 0 <= power_kw(5)


def test_charging_stops_within_two_updates_when_the_house_needs_the_fuse():
    home = EvccHome(fuse_kw=8)
    home.run(CHEAP)
    powers_kw = home.run(CHEAP, each_step=lambda: setattr(home.evcc, "home_kw", 6))[0].powers_kw
    assert powers_kw[0] == 5 and max(powers_kw[60 // STEP_S :]) <= 0


@pytest.mark.parametrize("settings", [{"grid_charge": False, "export": False}, {"modes": ["hold", "normal"]}])
def test_without_the_grid_it_only_stores_the_surplus_and_supplies_the_house(settings):
    home = EvccHome(settings)
    assert home.run(CHEAP, 2)[-1] == (0, [0] * 30)
    assert home.run(DEAR, 2)[-1] == (-0.5, [-0.5] * 30)
    home.evcc.sun_kw = 2.5
    assert home.run(CHEAP, 2)[-1] == (2, [2] * 30)


@pytest.mark.parametrize(
    ("fault", "price"),
    [({"can_discharge": False}, DEAR), ({"can_be_controlled": False}, CHEAP), ({"max_kw": 3}, CHEAP)],
)
def test_one_that_does_less_than_its_file_says_is_reported_and_bid_at_what_it_does(fault, price):
    home = EvccHome({"capacity_kwh": 50}, capacity_kwh=50, **fault)
    last = home.run(price, 6)[-1]
    assert last.setpoint_kw == pytest.approx(np.mean(last.powers_kw), abs=0.05)
    assert "does not follow" in home.household.status().devices["battery"].problem


def test_at_its_reserve_it_stores_the_sun_and_gives_nothing_under_a_cloud():
    home = EvccHome({"reserve_percent": 50}, sun_kw=0.6)
    home.run(DEAR)
    home.evcc.sun_kw, home.evcc.home_kw = 0, 5
    assert home.run(DEAR)[0].powers_kw == [0] * 30 and home.evcc.soc_percent > 50
