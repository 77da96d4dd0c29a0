"""Any spelling of a table gives its true values, or is refused."""

import csv
import random

import pytest

from hushgrid.authority.member_sheet import read_sheet
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import Timetable
from hushgrid.services.auditor.day_ahead import DayAheadFile
from hushgrid.system.errors import BadInput

PER_MWH = {
    "EUR/MWh": 1,
    "€/kWh": 1e3,
    "ct/kWh": 10,
    "c€/kWh": 10,
    "GBp/kWh": 10,
    "EUR/GJ": 3.6,
    "p/therm": 0.34,
}
KILOWATTS = {"kW": 1, "kilowatts": 1, "W": 1e-3, "MW": 1e3, "VA": 1e-3, "megawatts": 1e3, "hp": 0.746}


def write(path, lot, key, name, rows, units):
    """Writes `rows` by their keys, with the unit in the title, in a column or, if it is plain, nowhere."""
    unit, separator = lot.choice([*units]), lot.choice(",;\t|")
    mark = "." if separator == "," else lot.choice(".,")
    numbers = [
        f"{value / units[unit]:.7f}".rstrip("0").rstrip(".").replace(".", mark) for value in rows.values()
    ]
    columns = [[key, *rows], ["Volume", *["1200"] * len(rows)], ["Volume unit", *["kWh"] * len(rows)]]
    title = lot.choice([name, name.upper(), name.title()])
    if (place := lot.choice(["title", "title", "unit", "Units", "Einheit"])) == "title":
        columns.append(
            [title + lot.choice([f" ({unit})", f" [{unit}]", *[""] * (units[unit] == 1)]), *numbers]
        )
    else:
        columns += [[title, *numbers], [place, *[unit] * len(rows)]]
    lot.shuffle(columns)
    with path.open("w", encoding=lot.choice(["utf-8", "utf-8-sig"]), newline="") as file:
        file.write(lot.choice(["", "Export of 5 January\n\n"]))
        csv.writer(file, delimiter=separator).writerows(zip(*columns, strict=True))
    return path


@pytest.mark.parametrize("seed", range(3))
def test_prices(tmp_path, seed):
    lot, read = random.Random(seed), 0
    for _ in range(60):
        true = {HOUR * hour: lot.randrange(-500, 40_000) / 100 for hour in range(lot.randrange(1, 6))}
        path = write(tmp_path / "prices.csv", lot, "interval", "price", true, PER_MWH)
        prices = DayAheadFile(path, Timetable()).prices()
        assert prices in ({}, pytest.approx(true)), path.read_text()
        read += bool(prices)
    assert read > 30


@pytest.mark.parametrize("seed", range(3))
def test_powers(tmp_path, seed):
    lot, read = random.Random(seed), 0
    for _ in range(60):
        true = {f"A-{number}": lot.randrange(1, 20_000) / 1000 for number in range(lot.randrange(1, 6))}
        path = write(tmp_path / "members.csv", lot, "account", "enrolled_kw", true, KILOWATTS)
        try:
            rows = read_sheet(path).rows
        except BadInput:
            continue
        assert {row.account: row.enrolled_kw for row in rows} == pytest.approx(true), path.read_text()
        read += 1
    assert read > 5
