"""Devices that plan on the forecast, and the forecast itself."""

import numpy as np
import pytest

from benchmarks.closed_loop.controls import WithoutForecast, play_centrally
from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.foresight import least_cost
from benchmarks.closed_loop.planning import full_cost
from benchmarks.closed_loop.street import Street
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Outlook, limits_kw, to_bids
from hushgrid.market.outlook import DAY, HOUR, NO_DAYS, SignedOutlook, forecast_from, outlook_from, with_price
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record, parse_record
from hushgrid.services.auditor.day_ahead import DayAheadFile

DEVICES = [
    (Battery(10, 5), {"soc_percent": 60}),
    (Car(), {"needed_kwh": 10, "leaves_in_h": 8}),
    (HeatPump(3), {"indoor_c": 20.5, "outdoor_c": 5}),
]


def outlook(*prices, interval=0):
    """The last price lasts for the rest of the day."""
    forecast = (*prices, *prices[-1:] * (24 - len(prices)))
    return Outlook.of(SignedOutlook(0, 100.0, 40.0, "", forecast), interval, 1 / 12)


def rows(model, reading, outlook):
    return to_bids([("device", np.zeros(1, np.int32), model.bid(reading, outlook))])


@pytest.mark.parametrize(("model", "reading"), DEVICES)
def test_a_device_buys_before_dear_hours_and_waits_for_cheap_ones(model, reading):
    least_kw, most_kw = limits_kw(model.bid(reading, outlook()))
    assert rows(model, reading, outlook(100, 300)).power_kw(100).sum() == pytest.approx(most_kw)
    assert rows(model, reading, outlook(100, 10)).power_kw(100).sum() == pytest.approx(least_kw)


@pytest.mark.parametrize(("model", "reading"), DEVICES)
@pytest.mark.parametrize("prices", [(-1000,), (17500,), (0,), (-1000, 17500) * 12])
def test_no_forecast_changes_what_a_device_may_do_or_spoils_its_bid(model, reading, prices):
    assert not len(rows(model, reading, outlook(*prices)._replace(fee=150.0)).unsound_agents())
    assert limits_kw(model.bid(reading, outlook(*prices))) == limits_kw(model.bid(reading, outlook()))


def test_a_car_does_not_wait_for_cheap_hours_after_it_has_left():
    reading = {"needed_kwh": 5, "leaves_in_h": 2}
    assert rows(Car(), reading, outlook(100, 300, 0)).power_kw(100).sum() >= 5


def test_a_car_in_a_tight_envelope_is_ready_without_passing_it_whatever_the_price():
    needed_kwh = 20.0
    for interval in range(8 * HOUR):
        reading = {"needed_kwh": needed_kwh, "leaves_in_h": 8 - interval / HOUR}
        must_kw = limits_kw(Car().bid(reading, outlook(100)._replace(import_kw=3.0)))[0]
        assert must_kw <= 3 + 1e-9
        needed_kwh = max(needed_kwh - must_kw / HOUR, 0.0)
    assert needed_kwh < 1e-9


def test_the_hours_of_a_forecast_keep_their_time_as_it_ages():
    hours = outlook(1, 2, 3, interval=HOUR + 3).forecast
    assert hours[:2] == ((0, 0.75, 2), (0.75, 1, 3)) and hours[-1] == (22.75, 1, 1)


def test_the_forecast_is_the_day_ahead_price_or_else_the_average_of_past_days():
    usual_day = NO_DAYS
    for interval in range(2 * DAY):
        if interval < DAY - HOUR:
            assert outlook_from([], interval, usual_day).forecast == ()
        usual_day = with_price(usual_day, interval, 100 * (interval // DAY) + interval % DAY // HOUR)
    signed = outlook_from([], 2 * DAY + HOUR, usual_day, {2 * DAY + 2 * HOUR: -7.2})
    assert signed.forecast == (51, -7, *range(53, 74), 50)
    assert forecast_from([signed], 2 * DAY + 2 * HOUR + 1)[:2] == [(600, -7), (612, 53)]


def test_a_record_carries_two_forecasts_in_about_a_hundred_bytes():
    def record(*forecast):
        outlooks = [SignedOutlook(0, 1.0, 2.0, "ab", forecast)] * 2
        times = {"gate_closed_at": 0.0, "committed_at": 0.0}
        return Record(interval=0, status="stale", prev_hash=None, outlooks=outlooks, **times)

    with_forecast = record(*range(0, 240, 10))
    assert parse_record(with_forecast.body) == with_forecast
    assert len(with_forecast.body) - len(record().body) < 100
    assert record().to_json()["outlooks"][0] == (0, 1.0, 2.0, "ab")


def test_day_ahead_prices_are_read_by_the_hour_and_a_bad_file_loses_none(tmp_path, caplog):
    path = tmp_path / "prices.csv"
    file = DayAheadFile(path, Timetable(first_gate_at=0.0))
    assert file.prices() == {}
    path.write_text(
        "starts_at,price (per MWh)\n1970-01-01T02:00+01:00,10\n1970-01-01T01:30Z,30\n1970-01-01T02:00Z,-5\n"
    )
    assert file.prices() == {HOUR: 20, 2 * HOUR: -5}
    for bad, said in ("1970-01-01T02:00,1", "time zone"), ("1970-01-01T02:00Z,nan", "line 2: price is 'nan'"):
        path.write_text(f"starts_at,price (per MWh)\n{bad}\n")
        assert file.prices() == {HOUR: 20, 2 * HOUR: -5} and said in caplog.text


def test_an_hour_that_starts_at_a_quarter_past_has_the_prices_of_its_own_intervals(tmp_path):
    path = tmp_path / "prices.csv"
    path.write_text(
        "starts_at,price (per MWh)\n" + "".join(f"1970-01-01T0{hour}:00Z,{100 * hour}\n" for hour in range(4))
    )
    prices = DayAheadFile(path, Timetable(first_gate_at=900.0)).prices()
    assert [prices[hour * HOUR] for hour in range(4)] == [25, 125, 225, 300]


@pytest.mark.slow
def test_planning_on_past_days_comes_nearer_to_perfect_foresight_with_no_higher_peak():
    day = Day(homes=200, generators=20)
    unplanned, planned = (play_centrally(day, kind, 4) for kind in (WithoutForecast, Street))
    for theirs, ours in zip(unplanned, planned, strict=True):
        assert ours.broken_limits() == {} and ours.homes_kw.max() <= theirs.homes_kw.max()
    least = least_cost(day)
    assert least < full_cost(planned[-1]) < (least + full_cost(unplanned[-1])) / 2
