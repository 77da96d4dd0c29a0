"""How many acknowledged records survive, on plain etcd and under `hushgrid ledger member`.

    python -m benchmarks.ledger.etcd_data_loss [TRIES]

empty, old: one member misses 40 of 50 records. The other two go down, and one of them comes back with an
empty or an old disk. The ledger is read, then the complete member returns and it is read again.
all killed: all three die just after the 50th record. Plain etcd is brought back from its most complete disk
with `--force-new-cluster`, its documented way to do without the other disks.
snapshot: the same, but brought back by `etcdctl snapshot restore` of its database. This needs etcd-client.
written on: as all killed, but one more record is written after the 50th. The ledger is read up to the 50th.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

from hushgrid.ledger.location import open_ledger, open_reader
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.config import load_table
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.process import find_etcd
from hushgrid_etcd.raft_log import read_log
from tests.ledger.support import ALL, Cluster, chain, commit, fill

RECORDS = chain(50)
FAULTS = ("empty", "old", "all killed", "snapshot", "written on")


class PlainCluster(Cluster):
    """Each member is restarted with the command that first started it."""

    def start(self, *numbers: int, flags: tuple[str, ...] = ()) -> None:
        config = load_table(self.etcd.member_files[0], MemberConfig)
        cluster = ",".join(f"m{number}={url}" for number, url in enumerate(config.peer_urls))
        for number in numbers:
            client, peer = config.client_urls[number], config.peer_urls[number]
            command = [
                *(find_etcd(), f"--name=m{number}", f"--data-dir={self.disks[number]}", *flags),
                *(f"--listen-client-urls={client}", f"--advertise-client-urls={client}"),
                *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"),
                f"--initial-cluster={cluster}",
            ]
            environment = os.environ | {"ETCD_UNSUPPORTED_ARCH": "arm64"}
            self.processes[number] = subprocess.Popen(command, stderr=subprocess.DEVNULL, env=environment)

    def await_serving(self, *numbers: int) -> None:
        time.sleep(3)


def served(cluster: Cluster, within_s: float) -> str:
    until = time.monotonic() + within_s
    with closing(open_reader(cluster.ledger)) as reader:
        while time.monotonic() < until:
            with suppress(Unavailable):
                return f"{len(reader.read(0, len(RECORDS)))} of {len(RECORDS)}"
            time.sleep(0.1)
    return "no answer"


def bad_disk(cluster: Cluster, disk: str) -> str:
    lagging, forgetful, complete = ALL
    fill(cluster.ledger, RECORDS[:10])
    cluster.kill(forgetful)
    old = cluster.copy_disk(forgetful) if disk == "old" else None
    cluster.heal()
    cluster.kill(lagging)
    fill(cluster.ledger, RECORDS[10:])
    cluster.kill(forgetful, complete)
    cluster.swap_disk(forgetful, old)
    cluster.start(forgetful)
    time.sleep(1)
    cluster.start(lagging)
    without = served(cluster, 10)
    cluster.start(complete)
    time.sleep(3)
    return f"{without}, then {served(cluster, 30)}"


def restore_snapshot(cluster: Cluster, number: int) -> None:
    peer = load_table(cluster.etcd.member_files[0], MemberConfig).peer_urls[number]
    restored = cluster.folder / "restored"
    command = [
        *("etcdctl", "snapshot", "restore", cluster.disks[number] / "member/snap/db", "--skip-hash-check"),
        *(f"--data-dir={restored}", f"--name=m{number}"),
        *(f"--initial-cluster=m{number}={peer}", f"--initial-advertise-peer-urls={peer}"),
    ]
    subprocess.run(command, check=True, capture_output=True)
    cluster.swap_disk(number, restored)


def all_killed(cluster: Cluster, fault: str) -> str:
    with closing(open_ledger(cluster.ledger, 0)) as ledger:
        for record in RECORDS + chain(int(fault == "written on"), RECORDS[-1]):
            commit(ledger, record)
        cluster.kill(*ALL)
    if isinstance(cluster, PlainCluster):
        best = max(ALL, key=lambda number: read_log(cluster.disks[number]).last)
        if fault == "snapshot":
            restore_snapshot(cluster, best)
        cluster.start(best, flags=("--force-new-cluster",))
    else:
        cluster.start(*ALL)
    return served(cluster, 30)


def once(kind: type[Cluster], fault: str) -> str:
    with closing(kind(Path(tempfile.mkdtemp()), tls=False)) as cluster:
        cluster.heal()
        return bad_disk(cluster, fault) if fault in ("empty", "old") else all_killed(cluster, fault)


if __name__ == "__main__":
    tries = int(sys.argv[1]) if sys.argv[1:] else 6
    for fault in FAULTS:
        for name, kind in (("plain etcd", PlainCluster), ("supervised", Cluster)):
            for outcome, count in Counter(once(kind, fault) for _ in range(tries)).items():
                print(f"{fault:10}  {name}  {count} of {tries} tries: {outcome}", flush=True)
