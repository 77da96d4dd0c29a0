"""A sheet's row of totals, or its column of another unit, changes nobody's pay."""

import pytest

from hushgrid.authority.member_sheet import read_sheet, refuse_totals
from hushgrid.system.errors import BadInput


def read(folder, titles, rows):
    (path := folder / "members.csv").write_text(f"Name,Account,Enrolled (kW){titles}\n{rows}\n")
    refuse_totals(sheet := read_sheet(path))
    return [row.enrolled_kw for row in sheet.rows]


@pytest.mark.parametrize("last", ["Total,3,9", "Yhteensä,3,9", "Total,33,9"])
def test_a_row_of_totals_is_refused_though_it_has_a_name(tmp_path, last):
    with pytest.raises(BadInput, match="row of totals"):
        read(tmp_path, "", f"Ann,10,2\nBob,11,3\nCy,12,4\n{last}")


def test_a_member_may_have_the_sum_of_the_others(tmp_path):
    assert read(tmp_path, "", "Ann,1,2\nBob,2,3\nCy,3,5") == [2, 3, 5]


@pytest.mark.parametrize(("title", "unit"), [("unit", "W"), ("Einheit", "MW"), ("in", "kVA")])
def test_another_unit_in_a_column_of_its_own_is_refused(tmp_path, title, unit):
    with pytest.raises(BadInput, match=f"{title} is {unit}"):
        read(tmp_path, f",{title}", f"Ann,1,5000,{unit}")


@pytest.mark.parametrize(
    ("title", "cell"),
    [("unit", "kW"), ("unit", "A"), ("unit", "12B"), ("wing", "W"), ("State", "VA"), ("heating", "HP")],
)
def test_kilowatts_and_a_flats_letter_are_not(tmp_path, title, cell):
    assert read(tmp_path, f",{title}", f"Ann,1,5,{cell}") == [5]
