"""A car can't draw less than its least current, so it waits, or charges for a share of the interval."""

import msgspec
import pytest

from hushgrid.devices.adapters.time_share import TimeShare
from tests.devices.homes import Home, base, battery, car, envelope


@pytest.mark.parametrize(
    ("shares", "reconnects_at", "on_s"),
    [
        ({0: 0.5}, None, 150),
        ({0: 0.5, 160: 0.501}, None, 150),
        ({0: 0.5, 100: 0.25}, None, 100),
        ({0: 0.25, 100: 0.5}, None, 125),
        ({0: 0.0, 100: 0.5}, None, 100),
        ({0: 1.0, 100: 0.5}, None, 200),
        ({0: 0.5, 200: 0.5}, 210, 150),
    ],
)
def test_a_car_below_its_least_current_has_its_share_of_an_interval_once(garage, shares, reconnects_at, on_s):
    assert garage.seconds_on(shares, reconnects_at=reconnects_at) == pytest.approx(on_s, abs=1)
    assert garage.seconds_on({0: 0.2}) == pytest.approx(60, abs=1)


def test_also_if_the_hold_and_the_record_go_by_clocks_that_differ():
    time_share = TimeShare()
    assert time_share.follow(0.5, now_s=0, left_s=300) == 150
    assert time_share.follow(0.5, now_s=160, left_s=137) == 0


@pytest.mark.parametrize(("base_kw", "car_kw"), [(12, 5), (14.5, 0)])
def test_a_car_that_can_wait_does_if_its_least_current_would_pass_the_fuse(base_kw, car_kw):
    assert Home(17, base=base(base_kw), car=car()).power_kw(-500, "car") == pytest.approx(car_kw)


def test_also_beside_a_battery_that_would_pay_more():
    assert Home(17, base=base(10), battery=battery(10), car=car()).power_kw(-500, "car") == 0


@pytest.mark.parametrize("vans_kwh", [10, 20, 40], ids=["less urgent", "as urgent", "more urgent"])
def test_also_beside_a_second_car(vans_kwh):
    assert Home(17, base=base(14.5), car=car(), van=car(vans_kwh)).power_kw(-500) == 14.5


def test_but_one_of_two_charges_if_there_is_room_for_one():
    home = Home(17, base=base(11), car=car(), van=car())
    assert sorted(home.power_kw(-500, name) for name in ("car", "van")) == pytest.approx([0, 6])


def test_also_behind_a_pump_that_does_not_fit():
    table = {"kind": "heat_pump", "max_kw": 3, "sg_ready": {"relays": ["a", "b"]}}
    pump = table, {"power_kw": 0, "indoor_c": 19.5, "outdoor_c": 5, "held": 0}
    assert Home(17, base=base(14.5), pump=pump, car=car()).power_kw(-500) == 14.5


@pytest.mark.parametrize(("base_kw", "car_kw"), [(5, 1.2), (12, 0)])
def test_also_for_the_last_of_its_charge_if_a_battery_may_fill_the_fuse(base_kw, car_kw):
    home = Home(17, base=base(base_kw), battery=battery(95), car=car(0.1))
    assert home.power_kw(-500, "car") == pytest.approx(car_kw)


@pytest.mark.parametrize("limit", ["an envelope", "the fuse, with charge now"])
def test_no_car_is_run_past_a_limit_for_part_of_the_interval(limit):
    if limit == "an envelope":
        home = Home(terms=envelope(2.5), car=car(10))
    else:
        home = Home(17, base=base(14.5), car=car())
        port = home.devices["car"].port
        port.model = msgspec.structs.replace(port.model, charge_now=True)
    assert home.power_kw(-500, "car") == 0
