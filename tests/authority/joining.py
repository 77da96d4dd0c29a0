"""A running market in cells, with the enrolment service, for homes to join."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.answers import Answerer
from hushgrid.authority.register import Register
from hushgrid.fleet.invitations import Invitation, Request, invited_name, open_answer
from tests.authority.enrolled import Enrolled
from tests.support import eventually

SERVICE = "enrolment"
HOSTS = 5
PERIOD_S = 3


class Board(Enrolled):
    def serve(self, *options: object) -> None:
        self.machine(SERVICE).mkdir(exist_ok=True)
        log = self.machine(SERVICE) / "log"
        log.unlink(missing_ok=True)
        self.run(SERVICE, "enroll", str(self.grid), "serve", *map(str, options))
        eventually(
            lambda: log.read_text().count('"serving"') >= sum(map(len, self.register.directory.brokers))
        )

    def invite(self, options: str = "") -> list[str]:
        return [
            line for line in self.enroll(f"invite {options}").splitlines() if line.startswith("hushgrid-")
        ]

    @property
    def register(self) -> Register:
        return Register.load(self.grid / "authority")

    @property
    def books(self):
        register = self.register
        return register.signed_index, [*register.issued]


@contextlib.contextmanager
def running(folder: Path, *more: str) -> Iterator[Board]:
    """`more` are commands for `enroll`, from before the nodes start."""
    options = "--cell-hosts", 2, "--period-s", PERIOD_S, "--min-share", 0.2
    with Board(folder, HOSTS, *options, broker=True) as board:
        for line in more:
            board.enroll(line)
        board.hand_out()
        for name in ("coordinator-0", "auditor-0", *(f"host-{number}" for number in range(HOSTS))):
            board.copy("directory.signed", name)
        board.start()
        board.await_fresh(10 * HOSTS)
        yield board
    assert not any("Traceback" in log.read_text() for log in folder.glob("machines/*/log"))


class Crash(BaseException):
    """As a kill, which nothing handles."""


@contextlib.contextmanager
def crashing(is_the_moment: Callable[[Path], bool]):
    """Just before a file would have appeared."""
    really_replace = Path.replace

    def replace_or_crash(draft, path):
        if is_the_moment(path):
            raise Crash
        return really_replace(draft, path)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, "replace", replace_or_crash)
        yield


def answer(
    grid: Path, invitation: Invitation, key: Ed25519PrivateKey, is_renewal: bool = False, earned: bytes = b""
):
    """From a service that has just started."""
    name, request = (
        invited_name(invitation.grant.number),
        Request.make(key, None if is_renewal else invitation, earned),
    )
    signed = Answerer(grid, 365).answer({name: request})[name]
    return open_answer(invitation.authority_key, request, signed, key)
