"""The auditor's file of day-ahead prices, as markets really publish them."""

import pytest

from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import Timetable
from hushgrid.services.auditor.day_ahead import DayAheadFile

PLAIN = {0: 50, 1: 51, 2: 52, 3: 53}


def at(hour, second=0):
    return f"1970-01-01T{hour:02}:00:{second:02}Z"


def forecast(folder, header, rows):
    (folder / "prices.csv").write_text("\n".join([header, *rows, ""]))
    prices = DayAheadFile(folder / "prices.csv", Timetable(first_gate_at=0.0)).prices()
    return {first // HOUR: pytest.approx(price) for first, price in prices.items()}


@pytest.mark.parametrize(
    ("header", "row"),
    [
        pytest.param("starts_at,price", lambda n: f"{at(n)},{50 + n}", id="plain"),
        pytest.param("starts_at,price", lambda n: f"{at(n, 1)},{50 + n}", id="a second late"),
        pytest.param(
            "starts_at,interval,price", lambda n: f"{at(n)},{n + 1},{50 + n}", id="numbered periods"
        ),
        pytest.param("interval,price", lambda n: f"{HOUR * n},{50 + n}", id="by interval"),
        pytest.param("starts_at,price", lambda n: f"{at(n)},{50 + n}\n{at(n)},{50 + n}", id="each row twice"),
        pytest.param("starts_at,Price (EUR/kWh)", lambda n: f"{at(n)},0.05{n}", id="per kWh"),
        pytest.param("starts_at,price,unit", lambda n: f"{at(n)},5.{n},ct/kWh", id="in cents"),
        pytest.param("starts_at,price,Einheit", lambda n: f"{at(n)},5.{n},ct/kWh", id="another title"),
        pytest.param("Starts at (UTC);Price", lambda n: f"01.01.1970 {n}:00;5{n},00", id="German"),
    ],
)
def test_each_hour_gets_its_own_price(tmp_path, caplog, header, row):
    assert forecast(tmp_path, header, map(row, range(4))) == PLAIN and not caplog.text


@pytest.mark.parametrize("cell", ["", "n/e", "-", "nan", "1e30"])
def test_one_missing_price_costs_only_its_hour(tmp_path, caplog, cell):
    rows = [f"{at(n)},{cell if n == 2 else 50 + n}" for n in range(4)]
    assert forecast(tmp_path, "starts_at,price", rows) == {0: 50, 1: 51, 3: 53}
    assert "prices.csv" in caplog.text and "line 4" in caplog.text


def test_two_prices_for_one_hour_are_not_averaged(tmp_path, caplog):
    rows = [f"{at(0)},50", f"{at(1)},60", f"{at(1)},100", f"{at(2)},52"]
    assert forecast(tmp_path, "starts_at,price", rows) == {0: 50, 2: 52}
    assert "line 4: line 3 gives that period another price" in caplog.text


def test_prices_that_look_per_kwh_need_their_unit(tmp_path, caplog):
    rows = [f"{at(n)},0.5{n}" for n in range(4)]
    assert forecast(tmp_path, "starts_at,price", rows) == {} and "look per kWh" in caplog.text
    assert forecast(tmp_path, "starts_at,price (per MWh)", rows)[1] == 0.51


@pytest.mark.parametrize(
    ("unit", "per_mwh"),
    [
        *((unit, 85) for unit in ("c€/kWh", "ct./kWh", "Eurocent/kWh", "GBp/kWh", "snt/kWh", "gr/kWh")),
        *((unit, 85) for unit in ("€ct/kWh", "per kWh, in cents", "öre/kWh excl. VAT")),
        *((unit, 8500) for unit in ("€/kWh", "GBP/kWh", "zł per kWh")),
        *((unit, 8.5) for unit in ("A$/MWh", "in €/MWh")),
        ("ct/MWh", 0.085),
    ],
)
def test_a_known_unit_gives_the_true_price(tmp_path, unit, per_mwh):
    assert forecast(tmp_path, f"starts_at;price ({unit})", [f"{at(0)};8,5"]) == {0: per_mwh}
    assert forecast(tmp_path, "starts_at;price;unit", [f"{at(0)};8,5;{unit}"]) == {0: per_mwh}


@pytest.mark.parametrize("unit", ["paise/kWh", "ct", "EUR/GJ", "0.01 EUR/kWh", "USc/kWh", "EUR/MW"])
def test_any_other_unit_is_refused_by_name(tmp_path, caplog, unit):
    assert forecast(tmp_path, f"starts_at;price ({unit})", [f"{at(0)};8,5"]) == {} and unit in caplog.text


def test_a_row_whose_unit_is_not_the_titles_is_refused(tmp_path, caplog):
    assert forecast(tmp_path, "starts_at,price (EUR/MWh),unit", [f"{at(0)},8,ct/kWh"]) == {}
    assert "line 2: its unit is ct/kWh" in caplog.text


@pytest.mark.parametrize("skipped", ["", "0"])
@pytest.mark.parametrize(
    ("zone", "day"),
    [
        ("Europe/Berlin", "28.03.2027"),
        ("America/Los_Angeles", "14.03.2027"),
        ("Australia/Adelaide", "3.10.2027"),
    ],
)
def test_a_row_for_the_hour_that_clocks_skip_costs_no_price(tmp_path, zone, day, skipped):
    rows = [f"{day} {hour}:00;{skipped if hour == 2 else 50 + hour}" for hour in range(5)]
    header = f"starts_at ({zone});price"
    without = {hour: each.expected for hour, each in forecast(tmp_path, header, rows[:2] + rows[3:]).items()}
    assert len(without) >= 4 and forecast(tmp_path, header, rows) == without


def test_the_last_good_file_outlasts_a_restart_but_not_its_timetable(tmp_path):
    def at_a_start(first_gate_at=0.0):
        return DayAheadFile(path, Timetable(first_gate_at=first_gate_at), tmp_path).prices()

    (path := tmp_path / "prices.csv").write_text(f"starts_at,price\n{at(0)},50\n")
    assert at_a_start() == {0: 50}
    path.write_text("<html>503 Service Unavailable</html>\n")
    assert at_a_start() == {0: 50} and at_a_start(first_gate_at=900.0) == {}


def test_cents_per_kwh_with_no_unit_are_not_taken_for_a_tenth(tmp_path):
    assert forecast(tmp_path, "starts_at,price", [f"{at(n)},5.{n}" for n in range(4)]) in ({}, PLAIN)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such numbers are ordinary prices per MWh too")
def test_nor_are_they_on_a_day_of_high_prices(tmp_path):
    assert forecast(tmp_path, "starts_at,price", [f"{at(0)},45.5"]) in ({}, {0: 455})


def test_a_currency_alone_is_no_unit(tmp_path):
    assert forecast(tmp_path, "starts_at;price (EUR)", [f"{at(0)};8,5"]) == {}
    assert forecast(tmp_path, "starts_at;price (EUR)", [f"{at(0)};85"]) == {0: 85}


@pytest.mark.parametrize(
    ("titles", "cells", "due"),
    [
        ("Volume;Volume unit;Price;Price unit", "1200;kWh;85;EUR/MWh", {0: 85}),
        ("Volume;Volume unit;Price;Price unit", "1200;MWh;8,5;ct/kWh", {0: 85}),
        ("Price;Grid fee;Fee unit", "85;7;ct/kWh", {0: 85}),
        ("Price zone;Price;Price unit", "DE;8,5;ct/kWh", {0: 85}),
        ("Volume;Unit;Price;Price unit", "1200;MWh;8,5;ct/kWh", {0: 85}),
        ("Menge;Einheit;Price", "1200;kWh;85", {0: 85}),
        ("Fee;Fee unit;Price", "2;ct/kWh;85", {0: 85}),
        ("Gebühr in;Preis in;Price", "ct/kWh;EUR/MWh;85", {}),
    ],
)
def test_another_columns_unit_is_not_taken_for_the_prices(tmp_path, titles, cells, due):
    assert forecast(tmp_path, f"starts_at;{titles}", [f"{at(0)};{cells}"]) == due


@pytest.mark.parametrize("form", ["{:02}:00:00-{:02}:00:00", "{:02}-{:02}", "{:02}:00-{:02}:00"])
@pytest.mark.parametrize("hours", [1, 4])
def test_periods_of_any_spelling_and_length_are_read_by_their_starts(tmp_path, form, hours):
    rows = [f"1970-01-01 {form.format(n, n + hours)};{50 + n}" for n in range(0, 24, hours)]
    assert forecast(tmp_path, "starts_at (UTC);price", rows) == {n: 50 + n for n in range(0, 24, hours)}
    assert forecast(tmp_path, "starts_at (UTC);price", [*rows[1:], "1970-01-02 00:00;50"]) == {}
