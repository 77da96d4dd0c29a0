"""Drives the board's commands for its members."""

import contextlib
import csv
import io
import sys
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.cli.main import main
from hushgrid.fleet.invitations import Invitation
from tests.authority.enrolled import AUDITOR
from tests.authority.joining import Board, answer
from tests.support import eventually


@contextlib.contextmanager
def with_an_auditor(folder):
    with Board(folder, 2, broker=True) as board:
        board.start(AUDITOR)
        eventually(lambda: "Warning" not in board.enroll("rules --min-share 0.5"))
        yield board


def table(grid, *words) -> dict[str, dict[str, str]]:
    """Returns by account the rows that an action of `enroll` prints."""
    printed = io.StringIO()
    command = ["hushgrid", "enroll", *map(str, (grid, *words))]
    with mock.patch.object(sys, "argv", command), contextlib.redirect_stdout(printed):
        assert main() == 0
    return {row["account"]: row for row in csv.DictReader(io.StringIO(printed.getvalue()))}


def invite(grid, sheet: str, *options):
    path = grid.with_name("members.csv")
    path.write_text(sheet)
    return table(grid, "invite", "--from", path, *options)


def use(grid, row, key=None):
    """Returns the service's answer to a box that has this row's invitation."""
    return answer(grid, Invitation.parse(row["invitation"]), key or Ed25519PrivateKey.generate())
