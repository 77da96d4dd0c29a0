"""A deployment made by the commands, whose nodes each run from a copy of their folder, as in the field."""

import contextlib
import csv
import io
import json
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from unittest import mock

from hushgrid.authority.deployment import opened
from hushgrid.cli.main import main
from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.protocol.signing import sign_record
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.transport.auditor_keys import FileAuditorKeys
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership
from tests.signed import countersigned
from tests.support import eventually, free_broker, free_port

AUDITOR = "auditor-0"
COORDINATOR = "coordinator-0"
CONFIGS = {"host": HostConfig, "coordinator": CoordinatorConfig, "auditor": AuditorConfig}
BID_HEADER = "agent,device,p_max_kw,p_min_kw,price_lo,price_hi"

_BIDS = {"home": "base,2,2,0,0", "generator": "unit,0,-100,0,100"}


def hushgrid(*words: object) -> tuple[int, str]:
    """Runs a command in this process. Returns its exit code, and what it printed."""
    printed = io.StringIO()
    with (
        mock.patch.object(sys, "argv", ["hushgrid", *map(str, words)]),
        contextlib.redirect_stdout(printed),
        contextlib.redirect_stderr(printed),
    ):
        return main(), printed.getvalue()


def output_of(*words: object) -> str:
    """Returns what a command printed. The command must succeed."""
    code, printed = hushgrid(*words)
    assert code == 0, printed
    return printed


def _rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines() if path.exists() else []))


def give_standing_bids(host: Path, rows: Iterable[str]) -> None:
    """They have no checks, so that they outlast any clock and a test can change them in place."""
    (host / "bids").mkdir()
    (host / "bids/bids.csv").write_text("\n".join([BID_HEADER, *rows, ""]))
    (host / "node.toml").write_text("unchecked = true\n" + (host / "node.toml").read_text())


class Enrolled(contextlib.AbstractContextManager):
    """Five homes a host, each drawing 2 kW. Agent 5, on host 0, is the generator."""

    def __init__(
        self, folder: Path, hosts: int, *options: object, broker: bool = False, island: bool = True
    ) -> None:
        self.grid = folder / "grid"
        self._machines = folder / "machines"
        self._running: dict[str, subprocess.Popen] = {}
        servers = "--coordinator", f"127.0.0.1:{free_port()}", "--auditor", f"127.0.0.1:{free_port()}"
        links = ["--broker", free_broker()] if broker else ["--direct"]
        rules = "--min-homes", 5, "--rating-kw", 100
        output_of("init", self.grid, *["--island"] * island, *servers, *links, *rules, *options)
        for number in range(hosts):
            self.enroll(f"host --address 127.0.0.1:{free_port()} --homes 5 --generators {int(number == 0)}")
        self.hand_out()

    def hand_out(self) -> list[str]:
        """Gives each node that has no machine yet a copy of its folder. Returns their names."""
        names = [
            path.name for path in (self.grid / "nodes").iterdir() if not self.machine(path.name).exists()
        ]
        for name in names:
            machine = shutil.copytree(self.grid / "nodes" / name, self.machine(name))
            (machine / "data").mkdir()
            if agents := _rows(machine / "agents.csv"):
                bids = [f"{agent['agent']},{_BIDS[agent['role']]}" for agent in agents]
                give_standing_bids(machine, bids)
        return names

    def __exit__(self, *_: object) -> None:
        for name in list(self._running):
            self.stop(name)

    def enroll(self, line: str) -> str:
        return output_of("enroll", self.grid, *line.split())

    def sign_chain(self, chain: ChainListing | None) -> None:
        """One that no command would sign. With none, it is a deployment from before chains were listed."""
        with opened(self.grid) as deployment:
            deployment.register.servers.change_charter(chain=chain)
            deployment.save()
        for machine in self._machines.iterdir():
            self.copy("directory.signed", machine.name)

    def machine(self, name: str) -> Path:
        return self._machines / name

    def copy(self, file: str, name: str = COORDINATOR) -> None:
        """From the authority to that node's machine."""
        folder = self.grid if file == "directory.signed" else self.grid / "nodes" / name
        shutil.copy(folder / file, self.machine(name))

    def config(self, name: str):
        return load_config(self.machine(name) / "node.toml", CONFIGS[name.split("-")[0]])

    def auditor_keys(self) -> FileAuditorKeys:
        return FileAuditorKeys(self.config(AUDITOR), self.membership(AUDITOR))

    def committed(self, record, coordinator=None):
        """Returns the record with the auditor's signature, and that of this membership or coordinator 0."""
        return countersigned(
            sign_record(record, 0, coordinator or self.membership(COORDINATOR)), self.auditor_keys()
        )

    def membership(self, name: str) -> FileMembership:
        return FileMembership(self.config(name))

    def start(self, *names: str) -> None:
        """By default, every node."""
        for name in names or [machine.name for machine in self._machines.iterdir()]:
            role = name.split("-")[0]
            self.run(name, role, "nats.conf" if role == "broker" else "node.toml")

    def run(self, name: str, *words: str, program: tuple[str, str] = ("-m", "hushgrid.cli")) -> None:
        with (self.machine(name) / "log").open("a") as log:
            command = [sys.executable, *program, *words]
            self._running[name] = subprocess.Popen(command, cwd=self.machine(name), stdout=log, stderr=log)

    def stop(self, name: str) -> None:
        with self._running.pop(name) as process:
            process.kill()

    def terminate(self, name: str) -> int:
        with self._running.pop(name) as process:
            process.terminate()
            return process.wait()

    def exit_code(self, name: str) -> int | None:
        """None while it runs."""
        return self._running[name].poll()

    def health(self) -> dict:
        path = self.machine(COORDINATOR) / "data/health.json"
        return json.loads(path.read_text())["health"] if path.exists() else {}

    def generator(self) -> dict[str, str]:
        """Its row in the newest setpoints, if it has one."""
        rows = _rows(self.machine("host-0") / "bids/setpoints.csv")
        return next((row for row in rows if row["agent"] == "5"), {})

    def await_fresh(self, demand_kw: float) -> None:
        """Until the generator meets this demand, in an interval that had not begun at the call."""
        begun = int(self.generator().get("interval", -2)) + 1

        def meets_it() -> bool:
            row = self.generator()
            fresh = row and int(row["interval"]) > begun and row["stale_for"] == "0"
            return fresh and abs(float(row["setpoint_kw"]) + demand_kw) < 0.1

        eventually(meets_it)
