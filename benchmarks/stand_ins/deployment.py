"""Makes a deployment of one-home hosts for the stand-ins, and starts its servers.

DIR/grid       the authority's folder
DIR/homes      the homes' keys
DIR/servers    a folder for each server, which gets new directories only over its links
DIR/logs       a file for each process, and its id
"""

import contextlib
import math
import os
import shutil
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import psutil
import tomli_w
from msgspec.structs import asdict

from benchmarks.field.enrolment import timed_s
from benchmarks.field.joining import COMMAND
from hushgrid.authority.cells import CELLS_A_PAIR
from hushgrid.authority.chain import timetable_of
from hushgrid.authority.deployment import opened
from hushgrid.authority.register import Newcomer
from hushgrid.fleet.authority import CERTIFICATE_DAYS, MOST_DRAWN_SERIAL
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE
from hushgrid.fleet.ledger_access import COORDINATORS_FILE
from hushgrid.market.timetable import Timetable
from hushgrid.transport.config import CONFIG_FILE
from hushgrid_testbed.cluster import tether
from hushgrid_testbed.cluster.etcd import MEMBERS, provision_etcd
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.scenario.ratings import USUAL_RATING_KW
from hushgrid_testbed.stand_in.keys import KeyFolder

_ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1"}
_LIFE_LEFT = 0.4
"""Of each first home's certificate, so that a renewal is due whenever the home asks."""


def serial_of(host: int) -> int:
    return MOST_DRAWN_SERIAL + 1 + host


@dataclass
class Servers:
    folder: Path
    homes: int
    cell_hosts: int
    coordinators: int
    stand_ins: int
    """Processes of concentrators."""
    workers: int | None
    """The auditor's. None leaves that to it."""
    trusts_proofs: bool
    processes: dict[str, psutil.Popen] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.grid = self.folder / "grid"
        self.concentrators = math.ceil(self.homes / (CELLS_A_PAIR * self.cell_hosts))
        self.stand_ins = min(self.stand_ins, self.concentrators)
        self._ports = Ports()
        data = [self.folder / f"etcd/data-{member}" for member in range(MEMBERS)]
        self.etcd = provision_etcd(self.folder / "etcd", data, self._ports.reserve)
        self._trusting = [self._address() for _ in range(self.workers if self.trusts_proofs else 0)]
        self.consoles: dict[str, tuple[str, str]] = {}
        """By coordinator: an address and a token."""

    def config(self, name: str) -> Path:
        return self.folder / "servers" / name / CONFIG_FILE

    def log(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

    def enrol(self) -> None:
        """The connection's target is below the homes' demand, so that their bids set the price."""
        terms = {"wholesale-price": 10, "peak-price": 3000, "target-kw": 0.8 * self.homes}
        terms |= {"limit-kw": 5 * self.homes, "cell-hosts": self.cell_hosts, "min-homes": 100}
        terms |= {"rating-kw": USUAL_RATING_KW, "ledger": "etcd", "etcd-ca": self.etcd.ledger.ca_file}
        roles = ["broker", "auditor", *["coordinator"] * self.coordinators]
        options = [*terms.items(), *((role, self._address()) for role in roles)]
        options += [("etcd", url) for url in self.etcd.ledger.endpoints]
        timed_s("init", self.grid, *(f"--{name}={value}" for name, value in options))
        for member in self.etcd.member_files:
            shutil.copy(self.grid / COORDINATORS_FILE, member.parent)
        with opened(self.grid) as deployment:
            for _ in range(math.ceil(self.concentrators * CELLS_A_PAIR / (CELLS_A_PAIR - 1))):
                self.last_broker = deployment.place_brokers([self._address()])
            peers = [deployment.add_concentrator(self._address()) for _ in range(self.concentrators)]
            deployment.certify(dict.fromkeys(peers), CERTIFICATE_DAYS)
            deployment.save()
            auditors_key = deployment.register.directory.auditor.exchange_key
        (self.grid / "nodes").rename(self.folder / "servers")
        for number in range(self.coordinators):
            self._give_a_console(f"coordinator-{number}")
        if self.workers is not None:
            self._configure("auditor-0", workers=self._trusting or self.workers)
        self.keys = KeyFolder.make(self.folder / "homes", self.homes, auditors_key)
        self.expire_at = float(int(time.time() + _LIFE_LEFT * CERTIFICATE_DAYS * 86_400))
        newcomers = [
            Newcomer(serial_of(host), own.signing_public, own.exchange_public, USUAL_RATING_KW)
            for host, own in enumerate(map(self.keys.of_a_first_home, range(self.homes)))
        ]
        with opened(self.grid) as deployment:
            deployment.register.admit(newcomers, self.expire_at)
            deployment.register.save(deployment.authority_folder)

    def set_the_timetable(self, period_s: float, start_in_s: float) -> Timetable:
        timetable = timetable_of(period_s, math.ceil(time.time() + start_in_s), period_s)
        with opened(self.grid) as deployment:
            chain = deployment.register.servers.charter.chain
            deployment.register.servers.change_charter(chain=chain._replace(timetable=timetable))
            deployment.register.save(deployment.authority_folder)
            for name in ("auditor-0", *self.consoles, *map("concentrator-{}".format, range(self.stand_ins))):
                deployment.folders.write_whole_directory(self.config(name).parent)
        table = {key: value for key, value in asdict(timetable).items() if value}
        for name in ("auditor-0", *self.consoles):
            self._configure(name, timetable=table)
        return timetable

    def _configure(self, name: str, **keys: object) -> None:
        self.config(name).write_text(tomli_w.dumps(tomllib.loads(self.config(name).read_text()) | keys))

    def _give_a_console(self, name: str) -> None:
        self._configure(name, http={"listen": (address := self._address())})
        command = [*COMMAND, "token", self.config(name), "benchmark"]
        token = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
        self.consoles[name] = address, token

    def start_what_needs_no_timetable(self) -> None:
        """Two brokers run: the first for the directory's hand-over, and the last for joins and renewals."""
        (self.folder / "logs").mkdir()
        for member, words in enumerate(self.etcd.argv):
            self.start(f"etcd-{member}", *words)
        for name in ("broker-0", f"broker-{self.last_broker}"):
            self.start(name, *COMMAND, "broker", self.config(name).with_name(SERVER_CONFIG_FILE))
        for number, address in enumerate(self._trusting):
            words = "-m", "hushgrid_testbed.stand_in.trusting_worker", "auditor", self.config("auditor-0")
            self.start(f"trusting-worker-{number}", sys.executable, *words, "--worker", address)
        self.wait_until(lambda: all(self.log(it).stat().st_size for it in self.processes if "worker" in it))
        self.wait_until(lambda: len(self.etcd.serving()) == MEMBERS)

    def wait_until(self, is_so: Callable[[], bool]) -> None:
        while not is_so():
            ended = [name for name, process in self.processes.items() if process.poll() is not None]
            assert not ended, f"see {self.log(ended[0])}"
            time.sleep(0.2)

    def start_the_boards_servers(self) -> None:
        self.start("auditor-0", *COMMAND, "auditor", self.config("auditor-0"))
        self.start("enrolment", *COMMAND, "enroll", self.grid, "serve")

    def start_stand_ins(self, seed: int) -> list[str]:
        mode = "trusted" if self.trusts_proofs else "proved"
        shared = "-m", "hushgrid_testbed.stand_in", mode, seed, self.folder / "homes", self.grid / "authority"
        for first in range(self.stand_ins):
            own = (self.config(f"concentrator-{n}") for n in range(first, self.concentrators, self.stand_ins))
            self.start(f"stand-ins-{first}", sys.executable, *shared, *own)
        return [name for name in self.processes if name.startswith("stand-ins")]

    def start_coordinators(self) -> None:
        for name in self.consoles:
            self.start(name, *COMMAND, "coordinator", self.config(name))

    def start(self, name: str, *words: object) -> None:
        with self.log(name).open("a") as log:
            command = [sys.executable, "-I", "-S", tether.__file__, *map(str, (os.getpid(), *words))]
            self.processes[name] = psutil.Popen(command, stdout=log, stderr=log, env=_ONE_THREAD | os.environ)
        self.log(name).with_suffix(".pid").write_text(str(self.processes[name].pid))

    def close(self) -> None:
        for process in self.processes.values():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.terminate()
        for process in psutil.wait_procs(self.processes.values(), 20)[1]:
            process.kill()

    def _address(self) -> str:
        return f"127.0.0.1:{self._ports.reserve_in_a_row(2)}"
