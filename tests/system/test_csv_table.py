"""A file as people and spreadsheets save it reads as the clean one does, or its message names the cause."""

import itertools
import math
from datetime import datetime

import msgspec
import pytest

from hushgrid.system.config import load_table
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.periods import timestamps

CLEAN = "agent,import_kw,name\n0,4.5,a\n1,-1234.25,b\n2,,c\n"
GERMAN = CLEAN.replace(",", ";").replace(".", ",")
SAME = {
    "clean": CLEAN,
    "semicolons": CLEAN.replace(",", ";"),
    "decimal commas": GERMAN,
    "tabs": CLEAN.replace(",", "\t"),
    "tabs and decimal commas": GERMAN.replace(";", "\t"),
    "quoted decimal commas": CLEAN.replace("4.5", '"4,5"'),
    "thousands": CLEAN.replace("-1234.25", '"-1,234.25"'),
    "German thousands": GERMAN.replace("1234", "1.234"),
    "French thousands": GERMAN.replace("1234", "1\u202f234"),
    "a true minus": CLEAN.replace("-", "\N{MINUS SIGN}"),
    "titles in words": CLEAN.replace("agent,import_kw,name", " AGENT ,Import (kW),Name [any]"),
    "a byte-order mark": "\ufeff" + CLEAN,
    "Windows": CLEAN.replace("\n", "\r\n"),
    "an old Mac": CLEAN.replace("\n", "\r"),
    "no last line break": CLEAN.strip(),
    "a title": 'Agent limits, "draft\n,,\n' + CLEAN,
    "Excel's separator line": "sep=;\n" + GERMAN,
    "empty rows": CLEAN.replace("a\n", 'a\n\n  \n,,\n"","",""\n') + ",,\n",
    "trailing separators": CLEAN.replace("\n", ",,\n"),
    "those in the rows alone": CLEAN.replace("\n", ",\n").replace("name,", "name"),
    "those in the header alone": CLEAN.replace("name", "name,,"),
    "spaces": CLEAN.replace(",", " , "),
    "whole numbers with a point": CLEAN.replace("\n1,", "\n1.0,"),
    "a note of several lines": CLEAN.replace("\n", ",x\n").replace("a,x", 'a,"one\n\n""two"", 3\nfour"'),
}


def table_of(folder, text, *columns):
    (folder / "t.csv").write_bytes(text.encode() if isinstance(text, str) else text)
    return read_csv(folder / "t.csv", columns or ("agent", "import_kw", "name"))


def read(folder, text):
    table = table_of(folder, text)
    return (
        table.whole_numbers("agent").tolist(),
        table.numbers("import_kw", math.inf).tolist(),
        table.cells["name"],
    )


@pytest.mark.parametrize("how", SAME)
def test_it_reads_as_the_clean_file(tmp_path, how):
    assert read(tmp_path, SAME[how]) == ([0, 1, 2], [4.5, -1234.25, math.inf], ["a", "b", "c"])


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ("", "the file is empty"),
        (CLEAN.replace("import_kw", "import_kw (W)"), "line 1: column import_kw is in W"),
        (CLEAN.encode("utf-16"), "Save it as CSV in UTF-8"),
        (CLEAN.replace("a\n", "é\n").encode("latin-1"), "line 2: name is not UTF-8"),
        ("Title\n" + GERMAN.replace("import_kw", "kw"), "line 2: column import_kw is missing"),
        (CLEAN.replace("name", "name,Agent"), "line 1: column agent comes twice"),
        ("\n\n" + CLEAN.replace("4.5", "4,5"), "line 4: it has 4 cells, and the header has 3"),
        (CLEAN + "3,4,5,\n", "line 5: it has 4 cells"),
        (CLEAN.replace("4.5", "4.5 kW"), "line 2: import_kw is '4.5 kW', not a number"),
        (CLEAN.replace("4.5", "nan"), "line 2: import_kw is 'nan'"),
        (CLEAN.replace("4.5", '"4,500"'), "line 2: .* may mark decimals or thousands"),
        (GERMAN.replace("4,5", "4.500"), "line 2: .* may mark decimals or thousands"),
        ("agent;import_kw;name\n0;4.500;a\n", "line 2: .* may mark decimals or thousands"),
        (CLEAN.replace("\n1,", "\n1.5,"), "line 3: agent is '1.5', not a whole number"),
        (CLEAN.replace(",b", ',"b'), "line 3: it has a stray quote"),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_what_is_wrong_or_ambiguous_is_refused_by_its_line(tmp_path, text, said):
    with pytest.raises(BadInput, match=said):
        read(tmp_path, text)


@pytest.mark.parametrize(("cells", "first"), [("4,500;1", 4.5), ("4.500;0.5", 4.5), ("4,500;0,5", 4.5)])
def test_three_decimals_are_decimals_where_the_file_shows_its_mark(tmp_path, cells, first):
    assert table_of(tmp_path, f"a;b\n{cells}\n", "a", "b").numbers("a").tolist() == [first]


def times(folder, cells, title="at"):
    return timestamps(table_of(folder, f"{title};x\n" + "".join(f"{cell};1\n" for cell in cells), "at"), "at")


@pytest.mark.parametrize(
    ("title", "cell"),
    [
        ("at", "2027-01-05 12:00:00Z"),
        ("at", "2027-01-05T13:00+0100"),
        ("at", "2027-01-05 13:00:00 +01:00"),
        ("at", "2027/01/05 12:00 UTC"),
        ("at", "05.01.2027 13:00 UTC+1"),
        ("at", "5 Jan 2027 7:00 AM -05:00"),
        ("at", "January 5, 2027 12:00 PM GMT"),
        ("at", "Tue, 05 Jan 2027 12:00:00 GMT"),
        ("at", "1799150400"),
        ("At (UTC)", "2027-01-05 12:00"),
        ("At (Europe/Berlin)", "05.01.27 13:00"),
    ],
)
def test_a_time_is_the_same_in_any_spelling(tmp_path, title, cell):
    assert times(tmp_path, [cell], title) == [datetime.fromisoformat("2027-01-05T12:00Z").timestamp()]


@pytest.mark.parametrize("dates", [("12/01/2027", "13/01/2027"), ("1/12/2027", "1/13/2027")])
def test_one_date_that_shows_where_the_day_is_settles_the_column(tmp_path, dates):
    assert times(tmp_path, [f"{date} 00:00Z" for date in dates]) == times(
        tmp_path, ["2027-01-12T00:00Z", "2027-01-13T00:00Z"]
    )


def test_the_hour_that_comes_twice_when_clocks_go_back_is_two_hours(tmp_path):
    seconds = times(tmp_path, [f"31.10.2027 0{hour}:00" for hour in (1, 2, 2, 3)], "at (Europe/Berlin)")
    assert [at - seconds[0] for at in seconds] == [0, 3600, 7200, 10_800]


@pytest.mark.parametrize(
    ("cell", "said"),
    [
        ("05/01/2027 12:00Z", "day or month may be first"),
        ("05.01.2027 12:00", "give its time zone"),
        ("2027-01-05 12:00 IST", "give its time zone"),
        ("Total", "not a time"),
        ("2027-02-30T12:00Z", "not a time"),
        ("2027-01-05T72:00Z", "not a time"),
    ],
)
def test_no_time_is_guessed(tmp_path, cell, said):
    with pytest.raises(BadInput, match=f"line 2: .*{said}"):
        times(tmp_path, [cell])


def test_toml_may_have_a_byte_order_mark(tmp_path):
    (tmp_path / "a.toml").write_text('name = "Zoë"\r\n', "utf-8-sig")
    assert load_table(tmp_path / "a.toml", msgspec.defstruct("Named", [("name", str)])).name == "Zoë"


def optional_import(folder, title):
    (folder / "t.csv").write_text(f'agent,"{title}"\n0,3\n')
    return read_csv(folder / "t.csv", ["agent"], ["import_kw"]).numbers("import_kw").tolist()


@pytest.mark.parametrize("title", ["Import [kW]", "IMPORT kW", "Import (in kilowatts)", "Import (kW, max)"])
def test_a_power_is_read_under_any_known_title(tmp_path, title):
    assert optional_import(tmp_path, title) == [3]


@pytest.mark.parametrize("unit", ["W", "MW", "A", "%", "kVA", "megawatts", "kWh", "10 kW", "hp"])
@pytest.mark.parametrize("form", ["Import ({})", "import_kw [{}]", "import_{}", "Max import / {}"])
def test_a_power_in_another_unit_is_neither_read_nor_dropped(tmp_path, form, unit):
    with pytest.raises(BadInput, match=r"line 1: .*import_kw"):
        optional_import(tmp_path, form.format(unit))


@pytest.mark.parametrize("unit", ["ct/MWh", "c€", "EUR/kWh", "per therm"])
def test_a_bids_price_in_another_unit_is_refused(tmp_path, unit):
    with pytest.raises(BadInput, match="line 1: column price_lo is in"):
        table_of(tmp_path, f"agent,price_lo ({unit})\n0,3\n", "agent", "price_lo")


@pytest.mark.parametrize(
    "text",
    [
        "a\tb\n1.234,5\t1\n2.000\t1\n",
        "a;b\n1,234.5;1\n2,000;1\n",
        "a\tb\n1.234.567\t1\n2.000\t1\n",
        'a,b\n1,"60,5"\n2.000,1\n',
    ],
)
def test_any_number_that_shows_the_mark_keeps_thousands_from_passing_for_decimals(tmp_path, text):
    with pytest.raises(BadInput, match=r"line 3: .* may mark decimals or thousands"):
        table_of(tmp_path, text, "a", "b").numbers("a")


def test_a_column_of_periods_is_read_by_their_starts(tmp_path):
    starts = times(tmp_path, ["2027-01-05T17:00+01:00", "2027-01-05T23:00+01:00"])
    periods = ["2027-01-05 17:00-18:00", "2027-01-05 23:00 - 00:00"]
    assert times(tmp_path, periods, "at (Europe/Berlin)") == starts
    with pytest.raises(BadInput, match="give its time zone"):
        times(tmp_path, periods)


@pytest.mark.parametrize(("day", "edges"), [("2027-03-28", (0, 1, 3, 4)), ("2027-10-31", (1, 2, 2, 3))])
def test_so_it_is_when_the_clocks_change(tmp_path, day, edges):
    periods = [f"{day} 0{start}:00-0{end}:00" for start, end in itertools.pairwise(edges)]
    seconds = times(tmp_path, periods, "at (Europe/Berlin)")
    assert [at - seconds[0] for at in seconds] == [0, 3600, 7200]
