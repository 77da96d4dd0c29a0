"""A ledger's size and speed at 400,000 homes, on both stores.

    python -m benchmarks.ledger.ledger_size [RECORDS]

The default is a year, which needs about 20 GB of free disk. Each record leaves out a scattered 2% of homes
and one of 32 hosts, whose homes are scattered too: the worse case, as neighbouring numbers compress well.
"""

import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from hushgrid.ledger.backup import back_up
from hushgrid.ledger.chain import last, walk
from hushgrid.ledger.location import LedgerConfig, open_ledger, open_reader
from hushgrid.protocol.ledger import Conflict, Unavailable
from hushgrid.protocol.record import Record
from tests.ledger.support import ALL, Cluster, commit
from tests.records import with_lists

HOMES, HOSTS, YEAR = 400_000, 32, 105_120
DRAW = np.random.default_rng(1)


def sample(host_share: str) -> Record:
    out = DRAW.random(HOMES) < 0.02
    if host_share == "scattered":
        out |= DRAW.integers(HOSTS, size=HOMES) == 0
    elif host_share == "in one block":
        out[: HOMES // HOSTS] = True
    generators = {HOMES + number: -1e4 * DRAW.random() for number in range(60)}
    numbers = {"price_lo": 40.1, "price_hi": 40.2, "fill": 0.3, "pass_id": 1 << 40, "homes": HOMES}
    record = Record(interval=0, status="fresh", gate_closed_at=1.7e9, committed_at=1.7e9, prev_hash=None)
    record = replace(record, generators=generators, **numbers)
    return with_lists(record, np.flatnonzero(out), enrolled=np.arange(HOMES + len(generators)))


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"  {what}: {time.monotonic() - began:.1f} s", flush=True)


def load(config: LedgerConfig, count: int) -> Record:
    samples, times_ms, previous = [sample("scattered") for _ in range(50)], [], None
    with closing(open_ledger(config, 0)) as ledger:
        for interval in range(count):
            record = replace(samples[interval % 50], interval=interval, prev_hash=previous)
            began, previous = time.monotonic(), record.hash
            try:
                ledger.append(record)
            except (Conflict, Unavailable):
                commit(ledger, record)
            times_ms.append(1e3 * (time.monotonic() - began))
    median, high, worst = np.percentile(times_ms, [50, 99, 100])
    print(f"{config.kind}: append {median:.1f} ms, 99th percentile {high:.1f}, worst {worst:.0f}")
    return record


def verify(config: LedgerConfig, head: Record) -> None:
    with closing(open_reader(config)) as reader, timed("verify"):
        assert last(walk(reader)) == head


def size_gb(folder: Path, pattern: str) -> str:
    return f"{sum(file.stat().st_size for file in folder.rglob(pattern) if file.is_file()) / 1e9:.2f} GB"


def on_sqlite(count: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        config = LedgerConfig(path=Path(folder) / "ledger.db")
        verify(config, load(config, count))
        print(f"  file: {size_gb(Path(folder), '*')}")
        with closing(open_reader(config)) as reader, timed("backup"):
            back_up(walk(reader), Path(folder) / "backup.db")


def on_etcd(count: int) -> None:
    with closing(Cluster(Path(tempfile.mkdtemp()))) as cluster:
        cluster.heal()
        head = load(cluster.ledger, count)
        memory = psutil.Process(cluster.processes[0].pid).children()[0].memory_info()
        print(f"  database: {size_gb(cluster.disks[0], 'db')}; with logs: {size_gb(cluster.disks[0], '*')}")
        print(f"  etcd's memory, without the mapped file: {(memory.rss - memory.shared) / 1e9:.2f} GB")
        for what, numbers in (("one member restarted", (0,)), ("all restarted", ALL)):
            cluster.kill(*numbers)
            with timed(what):
                cluster.start(*numbers)
                while len(cluster.etcd.serving()) < len(ALL):
                    time.sleep(0.2)
        verify(cluster.ledger, head)


if __name__ == "__main__":
    for host_share in ("none", "in one block", "scattered"):
        print(
            f"a record with 2% left out; a host left out: {host_share}: {len(sample(host_share).body)} bytes"
        )
    records = int(sys.argv[1]) if sys.argv[1:] else YEAR
    on_sqlite(records)
    on_etcd(records)
