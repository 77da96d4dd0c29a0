"""The board signs how many homes there are of each kind, and the auditor reads that from the directory."""

import msgspec
import pytest

from hushgrid.authority.register import Register
from hushgrid.fleet.directory import parts
from hushgrid.fleet.directory.charter import Charter
from tests.authority.enrolled import Enrolled, hushgrid


def signed_for_the_auditor(board):
    name = "directory.signed"
    (board.machine("auditor-0") / name).write_bytes((board.grid / name).read_bytes())
    return dict(board.membership("auditor-0").fleet.homes_with)


@pytest.mark.parametrize("options", [(), ("--cell-hosts", 2)], ids=["whole", "in cells"])
def test_numbers_are_signed_changed_and_withdrawn_one_by_one(tmp_path, options):
    board = Enrolled(tmp_path, 4, *options)
    assert signed_for_the_auditor(board) == {}
    report = board.enroll("rules --homes-with battery=4 Heat-Pump=9")
    assert "battery 4, heat_pump 9" in report and "car, water_heater, solar the auditor takes" in report
    assert signed_for_the_auditor(board) == {"battery": 4, "heat_pump": 9}
    board.enroll("rules --homes-with battery=none --homes-with car=6")
    board.enroll("rules --min-share 0.8")
    assert signed_for_the_auditor(board) == {"car": 6, "heat_pump": 9}


@pytest.mark.parametrize(
    ("given", "said"),
    [
        ("boat=3", "names no kind"),
        ("car", "a whole number"),
        ("car=0", "a whole number"),
        ("car=-2", "a whole number"),
        ("car=2.5", "a whole number"),
        ("car=6", "only 5 homes are enrolled"),
        ("car=2 car=3", "two numbers"),
    ],
)
def test_a_bad_number_is_refused_by_name_and_nothing_is_signed(tmp_path, given, said):
    board = Enrolled(tmp_path, 1)
    code, printed = hushgrid("enroll", board.grid, "rules", "--homes-with", "solar=1", *given.split())
    assert code == 2 and said in printed
    assert signed_for_the_auditor(board) == {}


def test_a_charter_from_before_those_numbers_opens_whole(tmp_path):
    charter = Register.load(Enrolled(tmp_path, 1).grid / "authority").servers.charter
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(charter))
    earlier = msgspec.msgpack.encode(fields[: Charter.__struct_fields__.index("homes_with")])
    assert parts.decode(earlier, Charter) == charter
