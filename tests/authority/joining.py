"""A running market in cells, with the enrolment service, for homes to join."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from hushgrid.authority.register import Register
from hushgrid.authority.storage import REGISTER_FILE
from tests.findings.enrolled import Enrolled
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
    def books(self) -> bytes:
        return (self.grid / "authority" / REGISTER_FILE).read_bytes()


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
