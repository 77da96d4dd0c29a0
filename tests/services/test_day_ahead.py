"""The auditor's file of day-ahead prices, as markets really publish them."""

from datetime import UTC, datetime, timedelta

import msgspec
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
        pytest.param("starts_at,price (EUR/MWh)", lambda n: f"{at(n)},{50 + n}", id="plain"),
        pytest.param("starts_at,price (EUR/MWh)", lambda n: f"{at(n, 1)},{50 + n}", id="a second late"),
        pytest.param(
            "starts_at,interval,price (EUR/MWh)", lambda n: f"{at(n)},{n + 1},{50 + n}", id="numbered periods"
        ),
        pytest.param("interval,price (EUR/MWh)", lambda n: f"{HOUR * n},{50 + n}", id="by interval"),
        pytest.param(
            "starts_at,price (EUR/MWh)", lambda n: f"{at(n)},{50 + n}\n{at(n)},{50 + n}", id="each row twice"
        ),
        pytest.param("starts_at,Price (EUR/kWh)", lambda n: f"{at(n)},0.05{n}", id="per kWh"),
        pytest.param(
            "STARTS_AT (EUROPE/BERLIN),PRICE (EUR/MWH)",
            lambda n: f"1970-01-01 {n + 1}:00,{50 + n}",
            id="capitals",
        ),
        pytest.param("starts_at,price,unit", lambda n: f"{at(n)},5.{n},ct/kWh", id="in cents"),
        pytest.param("starts_at,price,Einheit", lambda n: f"{at(n)},5.{n},ct/kWh", id="another title"),
        pytest.param("Starts at (UTC);Price [€/MWh]", lambda n: f"01.01.1970 {n}:00;5{n},00", id="German"),
    ],
)
def test_each_hour_gets_its_own_price(tmp_path, caplog, header, row):
    assert forecast(tmp_path, header, map(row, range(4))) == PLAIN and not caplog.text


@pytest.mark.parametrize("cell", ["", "n/e", "-", "nan", "1e30"])
def test_one_missing_price_costs_only_its_hour(tmp_path, caplog, cell):
    rows = [f"{at(n)},{cell if n == 2 else 50 + n}" for n in range(4)]
    assert forecast(tmp_path, "starts_at,price (EUR/MWh)", rows) == {0: 50, 1: 51, 3: 53}
    assert "prices.csv" in caplog.text and "line 4" in caplog.text


def test_two_prices_for_one_hour_are_not_averaged(tmp_path, caplog):
    rows = [f"{at(0)},50", f"{at(1)},60", f"{at(1)},100", f"{at(2)},52"]
    assert forecast(tmp_path, "starts_at,price (EUR/MWh)", rows) == {0: 50, 2: 52}
    assert "line 4: line 3 gives that period another price" in caplog.text


@pytest.mark.parametrize("title", ["price", "price (EUR)", "Price [day-ahead]"])
@pytest.mark.parametrize("price", ["0.51", "5.1", "45.5", "9", "0", "850"])
def test_no_unit_is_guessed_from_the_size_of_the_prices(tmp_path, caplog, title, price):
    assert forecast(tmp_path, f"starts_at,{title}", [f"{at(0)},{price}"]) == {}
    assert "line 2: its price has no unit" in caplog.text
    assert forecast(tmp_path, "starts_at,price (per MWh)", [f"{at(0)},{price}"]) == {0: float(price)}


def test_the_prices_that_were_kept_stand_while_a_file_lacks_its_unit(tmp_path):
    timetable = Timetable(first_gate_at=0.0)
    kept = {"timetable": timetable, "prices": {"0": 45.5}}
    (tmp_path / "day-ahead.json").write_bytes(msgspec.json.encode(kept))
    (path := tmp_path / "prices.csv").write_text(f"starts_at,price\n{at(0)},46.5\n")
    assert DayAheadFile(path, timetable, tmp_path).prices() == {0: 45.5}


@pytest.mark.parametrize(
    ("unit", "per_mwh"),
    [
        *((unit, 85) for unit in ("c€/kWh", "ct./kWh", "Eurocent/kWh", "GBp/kWh", "snt/kWh", "gr/kWh")),
        *((unit, 85) for unit in ("€ct/kWh", "per kWh, in cents", "öre/kWh excl. VAT", "p/kWh", "ct p/kWh")),
        *((unit, 8500) for unit in ("€/kWh", "GBP/kWh", "zł per kWh")),
        *((unit, 8.5) for unit in ("A$/MWh", "C$/MWh", "in €/MWh")),
        ("ct/MWh", 0.085),
    ],
)
def test_a_known_unit_gives_the_true_price(tmp_path, unit, per_mwh):
    assert forecast(tmp_path, f"starts_at;price ({unit})", [f"{at(0)};8,5"]) == {0: per_mwh}
    assert forecast(tmp_path, "starts_at;price;unit", [f"{at(0)};8,5;{unit}"]) == {0: per_mwh}


@pytest.mark.parametrize("unit", ["paise/kWh", "ct", "EUR/GJ", "0.01 EUR/kWh", "USc/kWh", "EUR/MW"])
def test_any_other_unit_is_refused_by_name(tmp_path, caplog, unit):
    assert forecast(tmp_path, f"starts_at;price ({unit})", [f"{at(0)};8,5"]) == {} and unit in caplog.text


@pytest.mark.parametrize(
    "unit", ["€ p/kWh", "EUR p. kWh", "euro p/MWh", "p/MWh", "£ p/kWh", "P/kWh", "c$/kWh"]
)
def test_so_is_one_that_may_be_whole_money_or_hundredths(tmp_path, caplog, unit):
    assert forecast(tmp_path, f"starts_at;price ({unit})", [f"{at(0)};0,085"]) == {}
    assert f"{unit!r} may be whole money or hundredths" in caplog.text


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
    header = f"starts_at ({zone});price (EUR/MWh)"
    without = {hour: each.expected for hour, each in forecast(tmp_path, header, rows[:2] + rows[3:]).items()}
    assert len(without) >= 4 and forecast(tmp_path, header, rows) == without


def test_the_last_good_file_outlasts_a_restart_but_not_its_timetable(tmp_path):
    def at_a_start(first_gate_at=0.0):
        return DayAheadFile(path, Timetable(first_gate_at=first_gate_at), tmp_path).prices()

    (path := tmp_path / "prices.csv").write_text(f"starts_at,price (EUR/MWh)\n{at(0)},50\n")
    assert at_a_start() == {0: 50}
    path.write_text("<html>503 Service Unavailable</html>\n")
    assert at_a_start() == {0: 50} and at_a_start(first_gate_at=900.0) == {}


@pytest.mark.parametrize(
    ("titles", "cells", "due"),
    [
        ("Volume;Volume unit;Price;Price unit", "1200;kWh;85;EUR/MWh", {0: 85}),
        ("Volume;Volume unit;Price;Price unit", "1200;MWh;8,5;ct/kWh", {0: 85}),
        ("Price (EUR/MWh);Grid fee;Fee unit", "85;7;ct/kWh", {0: 85}),
        ("Price zone;Price;Price unit", "DE;8,5;ct/kWh", {0: 85}),
        ("Volume;Unit;Price;Price unit", "1200;MWh;8,5;ct/kWh", {0: 85}),
        ("Menge;Einheit;Price (€/MWh)", "1200;kWh;85", {0: 85}),
        ("Menge;Einheit;Price", "1200;kWh;85", {}),
        ("Fee;Fee unit;Price (€/MWh)", "2;ct/kWh;85", {0: 85}),
        ("Fee;Fee unit;Price", "2;ct/kWh;85", {}),
        ("Price;Currency;Unit", "85;EUR;MWh", {0: 85}),
        ("Price;Currency;Unit", "8,5;öre;kWh", {}),
        ("Price;Currency;Unit", "8,5;öre;öre/kWh", {0: 85}),
        ("Gebühr in;Preis in;Price", "ct/kWh;EUR/MWh;85", {}),
    ],
)
def test_another_columns_unit_is_not_taken_for_the_prices(tmp_path, titles, cells, due):
    assert forecast(tmp_path, f"starts_at;{titles}", [f"{at(0)};{cells}"]) == due


@pytest.mark.parametrize("form", ["{:02}:00:00-{:02}:00:00", "{:02}-{:02}", "{:02}:00-{:02}:00"])
@pytest.mark.parametrize("hours", [1, 4])
def test_periods_of_any_spelling_and_length_hold_from_their_starts_to_their_ends(tmp_path, form, hours):
    rows = [f"1970-01-01 {form.format(n, n + hours)};{50 + n}" for n in range(0, 24, hours)]
    assert forecast(tmp_path, "starts_at (UTC);price (EUR/MWh)", rows) == {
        n: 50 + n - n % hours for n in range(24)
    }
    assert forecast(tmp_path, "starts_at (UTC);price (EUR/MWh)", [*rows[1:], "1970-01-02 00:00;50"]) == {}


@pytest.mark.parametrize("numbers", [range(1, 97), range(24), range(48, 0, -1)])
def test_the_numbers_of_a_days_periods_are_not_taken_for_the_markets_intervals(tmp_path, caplog, numbers):
    assert forecast(tmp_path, "Interval,Price [lei/MWh]", [f"{n},640.5" for n in numbers]) == {}
    assert "give starts_at" in caplog.text


@pytest.mark.parametrize(
    "form", ["1970-01-01 {:02}:{:02}", "1970-01-01T{:02}:{:02}:00Z", "1.1.1970 {}:{:02}"]
)
@pytest.mark.parametrize("minutes", [60, 15, 5])
def test_a_day_that_runs_to_24_is_read_only_as_the_ends_of_periods(tmp_path, caplog, form, minutes):
    rows = [f"{form.format(*divmod(n + minutes, 60))},{n // 60}" for n in range(0, 1440, minutes)]
    hours = forecast(tmp_path, "Ends at (UTC),price ($/MWh)", rows)
    assert [hours[n] for n in range(24)] == [*range(24)] and not caplog.text
    assert forecast(tmp_path, "starts_at (UTC),price ($/MWh)", rows) == {}
    assert "no period starts at 24:00: name the column ends_at" in caplog.text


def test_one_that_runs_from_1_to_0_may_be_either_and_the_log_says_so(tmp_path, caplog):
    rows = [f"{datetime.fromtimestamp(3600 * n, UTC).isoformat()},{n}" for n in range(1, 25)]
    assert forecast(tmp_path, "starts_at,price ($/MWh)", rows) == {n: n for n in range(1, 25)}
    assert "its days run from 01:00 to 00:00: name the column ends_at" in caplog.text


def test_a_missing_end_costs_only_its_hour(tmp_path):
    rows = [f"{at(n + 1)},{50 + n}" for n in (0, 1, 3)]
    assert forecast(tmp_path, "ends_at,price ($/MWh)", rows) == {0: 50, 1: 51, 3: 53}


@pytest.mark.parametrize("between", [" - ", "-", " \N{EN DASH} ", " to ", "/"])
@pytest.mark.parametrize(
    "form",
    ["%d/%m/%Y %H:%M:%S", "%m/%d/%Y %H:%M", "%d.%m.%Y %H:%M", "%Y-%m-%dT%H:%M+01:00", "%d %b %Y %H:%M"],
)
def test_a_day_of_periods_with_two_dates_shows_which_number_is_the_day(tmp_path, caplog, form, between):
    times = [f"{datetime(1970, 1, 5) + timedelta(minutes=15 * n):{form}}" for n in range(97)]
    rows = [f'"{times[n]}{between}{times[n + 1]}","BZN|NL","{n // 4}"' for n in range(96)]
    hours = forecast(tmp_path, '"starts_at (CET/CEST)","Area","Price (EUR/MWh)"', rows)
    assert [hours[95 + n] for n in range(24)] == [*range(24)] and not caplog.text
    assert forecast(tmp_path, '"ends_at (CET/CEST)","Area","Price (EUR/MWh)"', rows) == {}


def test_the_hour_that_comes_twice_may_name_its_time(tmp_path):
    times = [f"25/10/2026 {each}" for each in ("01:00", "02:00 (CEST)", "02:00 (CET)", "03:00", "04:00")]
    rows = [f"{times[n]} - {times[n + 1]};{50 + n}" for n in reversed(range(4))]
    first = int(datetime(2026, 10, 24, 23, tzinfo=UTC).timestamp()) // 3600
    hours = forecast(tmp_path, "starts_at (Europe/Berlin);price (EUR/MWh)", rows)
    assert hours == {first + n: price for n, price in PLAIN.items()}


@pytest.mark.parametrize(("zone", "cell", "unknown"), [("CET", "", "CET"), ("Europe/Berlin", " EST", "EST")])
def test_a_zone_that_is_not_known_is_named(tmp_path, caplog, zone, cell, unknown):
    assert forecast(tmp_path, f"starts_at ({zone});price (EUR/MWh)", [f"1.1.1970 1:00{cell};50"]) == {}
    assert f"{unknown!r} is not a known zone" in caplog.text


@pytest.mark.parametrize("newest_first", [False, True])
@pytest.mark.parametrize(
    ("title", "day", "hours"),
    [
        ("ends_at (America/Chicago)", "2027-11-07T05", (1, 2, 2, 3)),  # ERCOT's and PJM's "hour ending"
        ("ends_at (America/Chicago)", "2027-11-07T05", (1, 1, 2, 3)),
        ("ends_at (America/Chicago)", "2027-03-14T06", (1, 2, 4, 5)),
        ("ends_at (America/Chicago)", "2027-03-14T06", (1, 3, 4, 5)),
        ("starts_at (America/Chicago)", "2027-11-07T05", (0, 1, 1, 2)),
        ("starts_at (America/Chicago)", "2027-03-14T06", (0, 1, 3, 4)),
    ],
)
def test_each_hour_gets_its_own_price_on_a_day_when_clocks_change(tmp_path, title, day, hours, newest_first):
    rows = [f"{day[:10]} {hour:02}:00,{50 + n}" for n, hour in enumerate(hours)]
    first = int(datetime.fromisoformat(f"{day}Z").timestamp()) // 3600
    read = forecast(tmp_path, f"{title},price ($/MWh)", rows[::-1] if newest_first else rows)
    assert read == {first + n: price for n, price in PLAIN.items()}


def test_the_end_of_the_hour_that_clocks_skip_costs_no_price(tmp_path):
    rows = [f"2027-03-14 0{hour}:00,{price}" for hour, price in enumerate((50, 51, 0, 52, 53), 1)]
    assert [*forecast(tmp_path, "ends_at (America/Chicago),price ($/MWh)", rows).values()] == [50, 51, 52, 53]


def test_a_price_holds_until_the_end_that_its_row_gives(tmp_path):
    rows = [f"{at(0)},{at(3)},50", f"{at(4)},{at(5)},54"]
    assert forecast(tmp_path, "starts_at,ends_at,price (EUR/MWh)", rows) == {0: 50, 1: 50, 2: 50, 4: 54}


def test_ends_under_another_title_are_refused_only_if_a_price_would_be_cut_short(tmp_path, caplog):
    header = "starts_at,Delivery end,price (EUR/MWh)"
    assert forecast(tmp_path, header, [f"{at(n)},{at(n + 1)},{50 + n}" for n in range(4)]) == PLAIN
    assert not forecast(tmp_path, header, [f"{at(n)},{at(n + 4)},50" for n in (0, 4, 8)])
    assert "'Delivery end' seems to end its period" in caplog.text
