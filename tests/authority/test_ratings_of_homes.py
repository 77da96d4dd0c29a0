"""A home's rating comes from the board: from its row, its fuse, or a figure. It is never guessed."""

import re

import pytest

from hushgrid.authority.deployment import opened
from tests.authority.accounts import invite, table, use, with_an_auditor
from tests.authority.enrolled import hushgrid, output_of
from tests.support import free_port

HEADER = "account,enrolled_kw,fuse,rating_kw\n"


def init(grid, *options):
    servers = (f"--{role}=127.0.0.1:{free_port()}" for role in ("auditor", "coordinator", "broker"))
    output_of("init", grid, "--island", *servers, *options)
    return grid


def ratings_kw(grid):
    with opened(grid) as deployment:
        return deployment.register.directory.fleet.rating_kw.tolist()


def forget_the_usual_rating(grid):
    """Earlier releases left their default out of the settings."""
    path = grid / "authority" / "settings.toml"
    path.write_text(re.sub("home_rating_kw.*", "", path.read_text()))


@pytest.mark.parametrize(
    "command", ["host --homes 2", "hosts --count 2", "agents host-0 --homes 1", "invite", "invite --from {}"]
)
def test_no_home_is_enrolled_or_invited_without_one(tmp_path, command):
    grid, sheet = init(tmp_path / "grid"), tmp_path / "members.csv"
    sheet.write_text("account,enrolled_kw\nA-1,5\n")
    output_of("enroll", grid, "host", "--generators", 1)
    code, printed = hushgrid("enroll", grid, *command.format(sheet).split())
    assert code == 2 and "--fuse 3x25" in printed
    assert ratings_kw(grid) == [10_000] and not table(grid, "member")
    output_of("enroll", grid, *command.format(sheet).split(), "--fuse", "3x25")


def test_a_fuse_gives_what_it_carries_and_a_command_outranks_init(tmp_path):
    grid = init(tmp_path / "grid", "--fuse", "3x25")
    for given in [], ["--fuse", "1 x 100 A"], ["--rating-kw", 7], []:
        output_of("enroll", grid, "host", "--homes", 1, *given)
    output_of("enroll", grid, "rate", 3, "--fuse", "3X63")
    assert ratings_kw(grid) == [18, 23, 7, 44]


@pytest.mark.parametrize(
    ("cells", "said"),
    [("25,", "its phases and its amps"), (",0", "not above 0"), (",lots", "not a number"), (",", "no fuse")],
)
def test_a_row_with_a_bad_one_or_none_refuses_the_sheet_by_its_line(tmp_path, cells, said):
    grid, sheet = init(tmp_path / "grid"), tmp_path / "members.csv"
    sheet.write_text(f"{HEADER}A-1,5,3x25,\nA-2,4,{cells}\n")
    code, printed = hushgrid("enroll", grid, "invite", "--from", sheet)
    assert code == 2 and "line 3" in printed and said in printed
    assert not table(grid, "member")


@pytest.mark.processes
def test_a_members_row_rates_its_home_as_it_joins_and_later_and_a_new_box_keeps_that(tmp_path):
    with with_an_auditor(tmp_path) as board:
        forget_the_usual_rating(grid := board.grid)
        before = ratings_kw(grid)
        for row in invite(grid, f"{HEADER}A-1,5,3x25,\nA-2,4,3x25,12.5\n").values():
            use(grid, row)
        assert ratings_kw(grid) == [*before, 18, 12.5]
        invite(grid, "Account;Enrolled (kW);Fuse\nA-1;5;3 \u00d7 35 A\nA-2;4;\n")
        use(grid, table(grid, "member", "A-1", "--replace-box")["A-1"])
        assert ratings_kw(grid) == [*before, 25, 12.5]
