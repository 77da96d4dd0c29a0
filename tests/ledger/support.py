"""Records to append, and a real three-member cluster to do things to."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from hushgrid.ledger.chain import walk
from hushgrid.ledger.gateway import Gateway, client_context, http_client
from hushgrid.ledger.location import LedgerConfig, open_ledger, open_reader
from hushgrid.protocol.ledger import Conflict, Ledger, Unavailable
from hushgrid.protocol.record import Record
from hushgrid_etcd.disk import Disk
from hushgrid_testbed.cluster.etcd import MEMBERS, provision_etcd
from tests.records import with_lists
from tests.support import free_port

ALL = tuple(range(MEMBERS))


def chain(count: int, after: Record | None = None, price: float = 40.0) -> list[Record]:
    records = []
    for _ in range(count):
        interval = after.interval + 1 if after else 0
        after = Record(
            interval=interval,
            status="fresh",
            price=price + interval / 7,
            homes_kw=1234.5,
            generators={901: -1000.25, 1000: -234.25},
            gate_closed_at=1.7e9 + 300 * interval,
            committed_at=1.7e9 + 300 * interval + 1 / 3,
            prev_hash=after.hash if after else None,
        )
        after = with_lists(after, [37 * each for each in range(interval % 4)])
        records.append(after)
    return records


def eventually(condition: Callable[[], object], within_s: float = 90.0) -> None:
    deadline, problem = time.monotonic() + within_s, None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except (Unavailable, Conflict) as error:
            problem = error
        time.sleep(0.05)
    raise AssertionError(f"it did not happen within {within_s} s ({problem})")


def commit(ledger: Ledger, record: Record) -> None:
    eventually(lambda: ledger.lead() and ledger.append(record) is None)


def fill(config: LedgerConfig, records: list[Record]) -> None:
    with closing(open_ledger(config, 0)) as ledger:
        for record in records:
            commit(ledger, record)


def contents(config: LedgerConfig) -> list[Record]:
    """The first answer that the ledger gives."""
    answers: list[list[Record]] = []
    with closing(open_reader(config)) as reader:
        eventually(lambda: answers.append(list(walk(reader))) is None)
    return answers[0]


class Cluster:
    def __init__(self, folder: Path, tls: bool = True) -> None:
        self.folder = folder
        self.disks = [folder / f"disk-{number}" for number in ALL]
        self.etcd = provision_etcd(folder / "config", self.disks, free_port, tls)
        self.ledger = self.etcd.ledger
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, *numbers: int) -> None:
        for number in numbers:
            self.processes[number] = subprocess.Popen(self.etcd.argv[number])

    def send(self, what: signal.Signals, *numbers: int) -> None:
        for number in numbers:
            self.processes[number].send_signal(what)

    def kill(self, *numbers: int) -> None:
        self.send(signal.SIGKILL, *numbers)
        for number in numbers:
            self.processes.pop(number).wait()
        for disk in (self.disks[number] for number in numbers):
            if disk.exists():
                os.close(Disk(disk).lock())  # etcd outlives its supervisor by a moment

    def await_serving(self, *numbers: int) -> None:
        eventually(lambda: set(numbers) <= set(self.etcd.serving()))

    def heal(self) -> None:
        self.send(signal.SIGCONT, *self.processes)
        self.start(*(number for number in ALL if number not in self.processes))
        self.await_serving(*ALL)

    def etcd_leader(self) -> int:
        tls = client_context(self.ledger.ca_file, self.ledger.cert_file, self.ledger.key_file)
        with http_client(tls) as client:
            for number, url in enumerate(self.ledger.endpoints):
                status = Gateway(client, [url]).call("maintenance/status", {})
                if status.get("leader") == status["header"]["member_id"]:
                    return number
        return 0  # in mid-election, any member will do

    def copy_disk(self, number: int) -> Path:
        copy = self.folder / f"copy-{number}-{time.monotonic_ns()}"
        subprocess.run(["cp", "-a", "--sparse=always", self.disks[number], copy], check=True)
        return copy

    def swap_disk(self, number: int, copy: Path | None) -> None:
        shutil.rmtree(self.disks[number], ignore_errors=True)
        if copy is not None:
            copy.rename(self.disks[number])

    def close(self) -> None:
        self.kill(*self.processes)
        shutil.rmtree(self.folder, ignore_errors=True)  # etcd sets aside 128 MB for each log


def database(disk: Path) -> Path:
    return Disk(disk).most_complete().folder / "member" / "snap" / "db"


def held_by(cluster: Cluster, number: int) -> LedgerConfig:
    return replace(cluster.ledger, endpoints=(cluster.ledger.endpoints[number],))
