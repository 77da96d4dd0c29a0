"""What the auditor's log adds to a request at 400,000 homes, and how long a lost etcd member stalls it.

python -m benchmarks.ledger.audit_log FOLDER
"""

import signal
import sys
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import numpy as np

from hushgrid.ledger.audit.location import open_audit_log
from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.auditor.log import AuditLog, Begun, Countersigned, Entry, Opened, SetFixed
from hushgrid.protocol.ledger import Conflict, Unavailable
from hushgrid.protocol.record import pack_flags
from tests.ledger.support import ALL, Cluster

HOMES = 400_000
INTERVALS = 20
TRIES = 5


def requests(interval: int) -> list[list[Entry]]:
    """Two passes with 2% of homes missing: twelve blurred openings, and then twelve exact ones."""
    draw = np.random.default_rng(interval)
    present = draw.random(HOMES) > 0.02
    left_out = pack_flags(~present)
    sets = pack_flags(present), left_out, int(present.sum()), HOMES
    batches: list[list[Entry]] = [[Begun(interval, draw.bytes(16), time.time())]]
    for number in (1, 2):
        first, *others = (Opened(interval, number, float(price), exact=number == 2) for price in range(12))
        batches.append([SetFixed(interval, number, number, draw.bytes(32), *sets), first])
        batches += [[opened] for opened in others]
    return [*batches, [Countersigned(interval, left_out + draw.bytes(1500))]]


def request_s(log: AuditLog, entries: list[Entry]) -> float:
    began_s = time.perf_counter()
    while True:
        with suppress(Conflict, Unavailable):
            newest = log.newest()
            if not newest.log or entries[0] not in newest.log.entries:
                log.append(newest, entries)
            return time.perf_counter() - began_s


def steady(name: str, config: LedgerConfig) -> None:
    with closing(open_audit_log(config)) as log:
        took_ms = [1000 * request_s(log, entries) for n in range(INTERVALS) for entries in requests(n)]
    median, p99 = np.quantile(took_ms, [0.5, 0.99])
    print(f"{name}: median {median:.1f} ms, p99 {p99:.1f} ms, {sum(took_ms) / INTERVALS:.0f} ms an interval")


def stall_s(cluster: Cluster, blow: Callable[[int], None], *, leader: bool) -> float:
    """The member that is hit is the one in use."""
    victim = (cluster.etcd_leader() + (not leader)) % len(ALL)
    with closing(open_audit_log(cluster.ledger, victim)) as log:
        interval = (log.newest_interval() or 0) + 1
        blow(victim)
        took_s = request_s(log, requests(interval)[0])
    cluster.heal()
    return took_s


def main(folder: Path) -> None:
    steady("SQLite", LedgerConfig(path=folder / "log.db"))
    print(f"  {(folder / 'log.db').stat().st_size / INTERVALS / 1000:.0f} kB an interval")
    with closing(Cluster(folder / "etcd")) as cluster:
        cluster.heal()
        steady("etcd", cluster.ledger)
        for name, blow in {"killed": cluster.kill, "paused": partial(cluster.send, signal.SIGSTOP)}.items():
            for leader in (False, True):
                stalls = " ".join(f"{stall_s(cluster, blow, leader=leader):.2f}" for _ in range(TRIES))
                print(f"  {'leader' if leader else 'follower'} {name}: {stalls} s")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
