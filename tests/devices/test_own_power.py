"""A battery that may not charge from the grid, or may not give to it."""

import pytest

from tests.devices.simulated_home import CHEAP, DEAR, NEGATIVE, Device, SimulatedHome, battery, charger


def limited(**settings):
    device = battery()
    device.table |= settings
    return device


def panels(sun_kw):
    roof = Device({"kind": "solar", "peak_kw": 6}, {"available_kw": sun_kw}, own_kw=-sun_kw)
    roof.does = lambda told_kw: max(told_kw, -roof.readings["available_kw"])
    return roof


@pytest.mark.parametrize("price", [CHEAP, NEGATIVE])
@pytest.mark.parametrize(("sun_kw", "stored_kw"), [(0, 0), (3, 2.5)])
def test_it_charges_only_from_the_surplus_and_is_counted_so(price, sun_kw, stored_kw):
    home = SimulatedHome(includes=[], battery=limited(grid_charge=False), solar=panels(sun_kw))
    assert home.run(price, 3)[-1].error_kw < 0.01
    assert home.devices["battery"].power_kw == pytest.approx(stored_kw)
    home.run(DEAR)
    assert home.devices["battery"].power_kw == -5


def test_a_cloud_stops_its_charging_at_once():
    home = SimulatedHome(includes=[], battery=limited(grid_charge=False), solar=panels(3))
    home.run(CHEAP, 2)
    (cloudy,) = home.run(CHEAP, at={20: lambda: home.devices["solar"].readings.update(available_kw=1)})
    assert max(cloudy.house_kw[21:]) == pytest.approx(0) and "own power" in home.shown("battery")


def test_two_of_them_supply_the_house_once_and_not_a_car_that_the_price_stops():
    home = SimulatedHome(2, includes=[], one=limited(export=False), two=limited(export=False), car=charger())
    assert home.run(CHEAP, 2)[-1].counted_kw > 20
    for interval in home.run(DEAR, 2):
        assert interval.counted_kw == pytest.approx(0) and interval.house_kw[2:] == pytest.approx([0] * 58)


def test_it_gives_less_as_soon_as_the_house_uses_less():
    home = SimulatedHome(3, includes=[], battery=limited(export=False))
    home.run(DEAR)
    (interval,) = home.run(DEAR, at={20: lambda: setattr(home, "load_kw", 0.4)})
    assert interval.devices_kw[19] == -3 and interval.house_kw[21:] == pytest.approx([0] * 39)


def test_behind_the_houses_meter_it_still_supplies_the_whole_house():
    home = SimulatedHome(2, behind_meter=["battery"], includes=["battery"], battery=limited(export=False))
    intervals = home.run(DEAR, 12)
    assert min(min(each.house_kw) for each in intervals) > -0.01
    assert intervals[-1].house_kw == pytest.approx([0] * 60) and intervals[-1].error_kw < 0.01
