"""What an earlier release drops from the directory comes back with this one."""

from unittest import mock

import msgspec
import numpy as np
import pytest

from hushgrid.authority.deployment import opened
from hushgrid.fleet.directory import parts
from hushgrid.fleet.directory.charter import Charter
from tests.authority.accounts import invite, table
from tests.authority.joining import Board


@pytest.fixture
def board(tmp_path):
    board = Board(tmp_path, 1, "--cell-hosts", 4, broker=True)
    board.enroll("hosts --count 5 --homes 9")
    invite(board.grid, "account,enrolled_kw,agent\nA,3,1\n")
    (tmp_path / "substations.csv").write_text("agent,substation\n0,7\n1,7\n2,7\n3,7\n4,7\n")
    board.enroll(f"substations {tmp_path / 'substations.csv'}")
    board.enroll("rules --homes-with car=5")
    return board


def sign_as_an_earlier_release(board, knows_substations: bool) -> None:
    """It leaves out the later fields, and does not touch the tables that it does not know."""
    known, encode = Charter.__struct_fields__.index("homes_with") + knows_substations, parts.encode

    def without_later_fields(value):
        return encode(msgspec.structs.astuple(value)[:known] if isinstance(value, Charter) else value)

    with (
        mock.patch("hushgrid.authority.register.later_fields"),
        mock.patch.object(parts, "encode", without_later_fields),
        opened(board.grid) as deployment,
    ):
        register = deployment.register
        register.servers.change_charter(currency="EUR", homes_with=())
        register.hosts.set_substations(np.zeros(register.hosts.agent_numbers, np.int32))
        for cell in range(len(register.hosts.cells)):
            members = register.hosts.cells[cell]
            register.hosts.cells[cell] = members.with_agents(members.agents["number"], enrolled_at=0)
        register.store.note("key_placed_at", None if knows_substations else 1)
        deployment.save()


def signed(board) -> tuple[int, dict[str, int]]:
    fleet = board.register.directory.fleet
    return int(fleet.are_behind(7, fleet.agent_numbers).sum()), dict(
        board.register.servers.charter.homes_with
    )


@pytest.mark.parametrize("is_a_sheet", [False, True], ids=["a command", "a sheet"])
def test_substations_counts_and_dates_are_signed_again(board, is_a_sheet):
    dates = table(board.grid, "member")["A"]["home_dates"]
    sign_as_an_earlier_release(board, knows_substations=False)
    assert signed(board) == (0, {}) and table(board.grid, "member")["A"]["home_dates"] == dates != ""
    invite(board.grid, "account,enrolled_kw\nA,4\n") if is_a_sheet else board.enroll("rules --min-share 0.5")
    assert signed(board) == (5, {"car": 5}) and board.register.servers.charter.currency == "EUR"
    assert table(board.grid, "member")["A"]["home_dates"] == dates


def test_what_an_earlier_release_has_ended_on_purpose_stays_ended(board):
    sign_as_an_earlier_release(board, knows_substations=True)
    board.enroll("rules --min-share 0.5")
    assert signed(board) == (0, {})
