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
