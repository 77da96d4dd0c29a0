"""Drives the board's commands for its members."""

import contextlib
import csv
import io
import shutil
import sys
import time
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.enquiry import Held
from hushgrid.cli.main import main
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.held import open_bundle
from hushgrid.fleet.invitations import Invitation
from hushgrid.fleet.names import Peer
from hushgrid.protocol.releases import Software
from hushgrid.system.release import RELEASE
from tests.authority.enrolled import AUDITOR
from tests.authority.joining import Board, answer
from tests.support import eventually


@contextlib.contextmanager
def with_an_auditor(folder):
    with Board(folder, 2, broker=True) as board:
        board.start(AUDITOR)
        eventually(lambda: "Warning" not in board.enroll("rules --min-share 0.5"))
        yield board


class PretendAuditor:
    """Keeps the newest directory that it is offered, and answers the authority within this process."""

    def __init__(self, board):
        self.is_up, self.started_at = True, 0.0
        self._key, self.directory = board.register.authority.key.public_key(), board.register.directory

    def answering(self):
        return mock.patch.object(Deployment, "enquiry", lambda *_: self)

    def ask(self):
        return self._answer(Held(self.directory.signed_index, self.directory.index))

    def fetch(self, _find):
        return self._answer(self.directory)

    def offer(self, signed_index, find):
        if self.is_up:
            self.directory = open_bundle(Bundle(signed_index), self._key, find=find)
        return self._answer(0)

    def software(self):
        return self._answer(Software(RELEASE, (), time.time() - self.started_at))

    def clocks(self):
        return [0.0]

    def _answer(self, answer):
        return {Peer("auditor", 0): answer} if self.is_up else {}


def restore(grid, backup, whole_disk=True):
    shutil.rmtree(grid if whole_disk else grid / "authority")
    shutil.copytree(backup, grid / "authority")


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
