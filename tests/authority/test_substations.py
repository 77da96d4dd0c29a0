"""The board signs each home's substation, and every cell's hosts learn their own."""

import numpy as np
import pytest

from hushgrid.authority.deployment import opened
from hushgrid.console.layout import layout_of
from tests.authority.accounts import invite
from tests.authority.enrolled import Enrolled, hushgrid

HOMES = 0, 1, 2, 3, 4


@pytest.fixture(scope="module")
def board(tmp_path_factory):
    made = Enrolled(tmp_path_factory.mktemp("board"), 1, "--cell-hosts", 4, broker=True)
    made.enroll("hosts --count 5 --homes 9")
    return made


def sign(board, rows: str) -> tuple[int, str]:
    (path := board.grid.with_name("substations.csv")).write_text(f"agent,substation\n{rows}")
    return hushgrid("enroll", board.grid, "substations", path)


def signed(board) -> tuple[list[int], dict[int, int]]:
    """Returns the homes that their own cells put behind substation 7, and what the console counts."""
    with opened(board.grid) as deployment:
        directory = deployment.register.directory
    cells = (cell.fleet for cell in directory.cells.values())
    behind = np.concatenate([each.agent_numbers[each.are_behind(7, each.agent_numbers)] for each in cells])
    assert np.array_equal(
        np.sort(behind), np.flatnonzero(directory.fleet.are_behind(7, directory.fleet.agent_numbers))
    )
    return behind.tolist(), layout_of(directory).substations


def rows_of(*homes: int) -> str:
    return "".join(f"{home},7\n" for home in homes)


@pytest.mark.parametrize(
    ("rows", "said"),
    [
        (rows_of(0, 1, 2, 3), "has 4 homes, and needs 5"),
        (rows_of(*HOMES, 5), "line 7: agent 5 is not a home"),
        (rows_of(*HOMES, 10**7), "line 7: agent 10000000 is not a home"),
        (rows_of(*HOMES, 0), "listed twice"),
        ("0,0\n", "from 1 to 65535"),
        ("0,Mill Lane\n", "line 2: substation is 'Mill Lane', not a number"),
    ],
)
def test_a_bad_file_is_refused_with_the_cause(board, rows, said):
    before = signed(board)
    code, printed = sign(board, rows)
    assert code and said in printed and signed(board) == before


def test_no_substation_may_have_over_a_tenth_of_the_homes(board):
    with opened(board.grid) as deployment:
        homes = np.flatnonzero(deployment.register.directory.fleet.homes)
    code, printed = sign(board, rows_of(*homes[: len(homes) // 10 + 1]))
    assert code and "a tenth at most" in printed


def test_they_stand_as_the_fleet_grows_into_more_cells_until_another_file_replaces_them(board):
    assert "Substation 7 has 5 homes" in sign(board, rows_of(*HOMES))[1]
    board.enroll("hosts --count 12")
    assert signed(board) == ([*HOMES], {7: 5})
    assert "No home has a substation" in sign(board, "")[1]
    assert signed(board) == ([], {})


def test_the_board_is_told_when_a_later_change_puts_a_substation_out_of_bounds(board):
    sign(board, rows_of(*HOMES))
    assert "substation 7 has 4 homes, and needs 5" in hushgrid("enroll", board.grid, "retire", 4)[1]
    with opened(board.grid) as deployment:
        assert layout_of(deployment.register.directory).barred.keys() == {7}


def test_and_when_a_member_who_moves_out_does(tmp_path):
    board = Enrolled(tmp_path, 1, broker=True)
    board.enroll("hosts --count 5 --homes 9")
    sign(board, rows_of(*HOMES))
    invite(board.grid, "account,enrolled_kw,agent\nA,3,4\n")
    assert all("substation 7 has 4 homes" in board.enroll(each) for each in ("member A --move-out", "list"))
