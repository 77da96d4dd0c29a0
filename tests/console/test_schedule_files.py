"""What a schedule's file says of times, units and directions is used, or the file is refused by name."""

from datetime import datetime
from itertools import pairwise

import pytest

from hushgrid.console.nominations.sheet import rows_of
from hushgrid.system.errors import BadInput

STARTS = "starts_at (Europe/Berlin)"
BOTH = f"{STARTS};ends_at (Europe/Berlin);import_kw"


def read(header, *rows):
    return rows_of("\n".join([header, *rows]).encode(), 1.0, 2.0)


def spans(header, *rows):
    return [(row.starts_at, row.ends_at) for row in read(header, *rows)]


def at(text):
    return datetime.fromisoformat(f"2027-{text}").timestamp()


def quarters(title, cell, kw=600):
    rows = (f"2027-01-13 17:{15 * n:02};{kw};{cell}" for n in range(4))
    return read(f"{STARTS};import_kw;{title}", *rows)


@pytest.mark.parametrize(
    ("header", "row"),
    [
        (BOTH, "2027-04-{day} 06.30;2027-04-{day} 09.45;1"),
        (BOTH, "{day}.4.2027 6.30.00;{day}.4.2027 9.45.00;1"),
        (f"{STARTS};ends_at;import_kw", "2027-04-{day} 06:30;2027-04-{day} 09:45;1"),
        (f"{STARTS};ends_at;import_kw", "2027-04-{day} 06:30;09:45;1"),
        (f"{STARTS};import_kw", "{day}.04.2027 06:30 - {day}.04.2027 09:45;1"),
        (f"{STARTS};import_kw", "2027-04-{day} 06.30 to 2027-04-{day} 09.45;1"),
        (f"{STARTS};import_kw", "2027-04-{day} 06:30-09:45;1"),
        (f"{STARTS};import_kw", "{day}.04.2027 06.30 - 09.45;1"),
        ("starts_at;import_kw", "2027-04-{day}T04:30Z/2027-04-{day}T07:45Z;1"),
    ],
)
def test_a_block_keeps_its_minutes_and_its_end(header, row):
    days = 13, 14, 15
    assert spans(header, *(row.format(day=day) for day in days)) == [
        (at(f"04-{day} 04:30Z"), at(f"04-{day} 07:45Z")) for day in days
    ]


@pytest.mark.parametrize(
    "cell", ["2027-04-13 17.5", "2027-04-13 17,30", "2027-04-13+01:00", "2027-04-13 17:30.5"]
)
def test_no_part_of_a_time_is_dropped(cell):
    with pytest.raises(BadInput, match="line 2: starts_at is"):
        read(BOTH, f"{cell};2027-04-14 00:00;1")


def test_a_long_cell_is_refused_before_any_pattern_is_tried(monkeypatch):
    monkeypatch.delattr("hushgrid.system.timestamps._TIME")
    with pytest.raises(BadInput, match="not a time"):
        read("starts_at,import_kw", f"2027-02-01{' ' * 40_000}see note,100")


@pytest.mark.parametrize(
    ("title", "cell"),
    [
        ("End time", "{day}.04.2027 20:00"),
        ("Slut", "20:00"),
        ("to (UTC)", "2027-04-{day}T18:00Z"),
        ("Hours", "3"),
        ("period", "17:00-20:00"),
        ("period", "PT3H"),
        ("End time", "20.00"),
        ("Slut", "20:00 CET"),
        ("end", "20"),
    ],
)
def test_ends_under_another_title_are_refused_by_name(title, cell):
    rows = (f"{day}.04.2027 17:00;1;{cell.format(day=day)}" for day in (13, 14, 15))
    with pytest.raises(BadInput, match="seems to end its period") as refusal:
        read(f"{STARTS};import_kw;{title}", *rows)
    assert title in str(refusal.value)


def test_other_times_that_agree_or_can_be_no_ends_do_no_harm():
    rows = [
        f"2027-01-13 {n}:00;1;{n}:59;2027-01-13T{n - 1}:00Z;2027-01-12 12:07;60;0.25" for n in range(11, 16)
    ]
    assert len(read(f"{STARTS};import_kw;Until;UTC;Saved;Minutes;Share", *rows)) == 5


@pytest.mark.parametrize("has_ends", [True, False])
def test_a_block_that_starts_in_the_hour_that_clocks_skip_keeps_the_rest(has_ends):
    edges = ["2027-03-27 22:00", "2027-03-28 02:00", "2027-03-28 06:00", "2027-03-28 10:00"]
    header = BOTH if has_ends else f"{STARTS};import_kw"
    rows = (";".join([*edges[n : n + 1 + has_ends], "1"]) for n in range(3))
    due = [*map(at, ("03-27 21:00Z", "03-28 01:00Z", "03-28 04:00Z", "03-28 08:00Z"))]
    assert spans(header, *rows) == [*pairwise(due)]


@pytest.mark.parametrize(
    ("day", "hours", "length_h"),
    [("03-28", range(23), 22), ("10-31", range(23), 24), ("10-31", [1, 2, 2, 3], 4)],
)
def test_unbroken_hours_stay_unbroken_when_clocks_change(day, hours, length_h):
    found = spans(BOTH, *(f"2027-{day} {n:02}:00;2027-{day} {n + 1:02}:00;1" for n in hours))
    assert sum(end - start for start, end in found) == found[-1][1] - found[0][0] == 3600 * length_h


def test_a_block_that_ends_after_the_repeated_hour_has_it():
    assert spans(BOTH, "2027-10-30 22:00;2027-10-31 03:00;1") == [(at("10-30 20:00Z"), at("10-31 02:00Z"))]


def test_a_quarter_hour_is_not_stretched_over_the_repeated_hour():
    with pytest.raises(BadInput, match="line 2: the clocks go back"):
        read(BOTH, "2027-10-31 02:45;2027-10-31 03:00;1", "2027-10-31 03:00;2027-10-31 03:15;1")


@pytest.mark.parametrize(
    ("title", "cell"),
    [
        ("unit", "kWh"),
        ("unit", "kWh/15min"),
        ("Einheit", "BTU"),
        ("Measure", "MWh"),
        ("Mesure", "MW"),
        ("direction", "export"),
        ("Richtung", "Abgabe"),
        ("type", "Einspeisung"),
        ("Feed-in (kW)", "300"),
        ("Export (MW)", "3"),
        ("time zone", "UTC"),
        ("flow", "Export to grid"),
        ("Energierichtung", "Abgabe"),
        ("Measure", "Energy (kWh)"),
    ],
)
def test_a_column_that_changes_what_the_figures_mean_is_refused_by_name(title, cell):
    with pytest.raises(BadInput) as refusal:
        quarters(title, cell)
    assert title in str(refusal.value)


@pytest.mark.parametrize(
    ("title", "cell"),
    [
        ("unit", "kW"),
        ("direction", "Import"),
        ("Community", "North"),
        ("zone", "DE-LU"),
        ("Forecast (kW)", "5"),
    ],
)
def test_a_column_that_changes_nothing_is_passed_over(title, cell):
    assert [row.import_kw for row in quarters(title, cell)] == [600] * 4


def test_prices_that_a_column_puts_in_another_unit_are_refused():
    assert quarters("up_price;unit", "120;EUR/MWh")[0].up_price == 120
    with pytest.raises(BadInput, match="its prices are in EUR/kWh"):
        quarters("up_price;unit", "0,12;EUR/kWh")


def test_export_in_a_column_of_its_own_counts_against_the_import():
    assert [quarters("export_kw", 300, kw)[0].import_kw for kw in (0, "", 500)] == [-300, -300, 200]
    with pytest.raises(BadInput, match="both directions as positive numbers"):
        quarters("export_kw", -300, 0)
    with pytest.raises(BadInput, match="name the column 'Oddanie \\(kW\\)' export_kw"):
        quarters("Oddanie (kW)", 300, 0)


@pytest.mark.parametrize("row", ["2027-01-13 17:00\t9.000", "2027-01-13 17:00;9,000"])
def test_thousands_are_not_taken_for_decimals_on_the_separators_word(row):
    separator = row[16]
    with pytest.raises(BadInput, match="may mark decimals or thousands"):
        read(f"{STARTS}{separator}import_kw", row, f"2027-01-13 17:30{separator}980")


def test_five_minutes_that_start_a_second_late_are_a_period(event_site):
    first, end = (event_site.timetable.gate_at(at) for at in (3, 4))
    text = f"starts_at,ends_at,import_kw\n{first + 1},{end},5\n"
    (period,) = (
        event_site.client(event_site.board()).post("/api/nominations/csv", content=text).json()["periods"]
    )
    assert (period["first_interval"], period["last_interval"]) == (3, 3)


def test_ends_that_are_days_later_are_refused_under_another_title():
    with pytest.raises(BadInput, match="'Koniec' seems to end its period"):
        read(
            f"{STARTS};import_kw;Koniec",
            *(f"2027-04-{day} 00:00;1;2027-04-{day + 5} 00:00" for day in (12, 19)),
        )


def test_periods_that_are_numbered_or_spelt_out_beside_their_starts_do_no_harm():
    rows = [f"2027-01-13 {n}:00;1;{n + 1};{n}:00-{n + 1}:00;2027-01-13 {n + 1}:00" for n in range(11, 16)]
    assert (
        len(read(f"Prices in EUR/MWh, at a connection of 20 MW\n{STARTS};import_kw;period;hour;End", *rows))
        == 5
    )


@pytest.mark.parametrize("title", ["Unit;MW", "Schedule in kWh", "Fahrplan (MW)"])
def test_another_unit_above_the_header_is_refused(title):
    with pytest.raises(BadInput, match="line 1: it says"):
        read(f"{title}\n{BOTH}", "2027-01-13 17:00;18:00;5")


def test_a_last_day_on_which_the_clocks_change_ends_at_midnight():
    assert spans(f"{STARTS};import_kw", "2027-03-27 00:00;1", "2027-03-28 00:00;1")[-1][1] == at(
        "03-28 22:00Z"
    )


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only some languages' words for a direction are known"
)
def test_a_column_that_says_export_in_polish_is_refused():
    with pytest.raises(BadInput, match="Kierunek"):
        quarters("Kierunek", "Oddanie")
