"""Kill, pause, wipe and roll back real ledger members at random, under two competing writers.

    python -m benchmarks.ledger.etcd_campaign SEED SECONDS

Each burst is a few faults a moment apart, so that they land in the middle of rejoins and foundings. It spoils
at most one disk. After it the cluster must heal by itself, and every member must hold every record that a
writer had confirmed or had read.
"""

import random
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from hushgrid.ledger.location import open_ledger
from hushgrid.protocol.ledger import Conflict, Unavailable
from tests.ledger.support import ALL, Cluster, chain, contents


def write(cluster: Cluster, number: int, seen: set[str], stop: threading.Event) -> None:
    with closing(open_ledger(cluster.ledger, number)) as ledger:
        while not stop.wait(0.02):
            with suppress(Unavailable, Conflict):
                if head := ledger.head():
                    seen.add(head.hash)
                if ledger.lead():
                    (record,) = chain(1, head, price=time.time())
                    ledger.append(record)
                    seen.add(record.hash)


def burst(cluster: Cluster, draw: random.Random, copies: dict[int, Path], counts: Counter[str]) -> None:
    spoilable = draw.choice(ALL)
    for _ in range(draw.randint(1, 5)):
        hit = draw.sample(ALL, draw.choice([1, 1, 2, 3]))
        if draw.random() < 0.25:
            counts["paused"] += len(hit)
            cluster.send(signal.SIGSTOP, *hit)
            time.sleep(draw.uniform(0, 2))
            cluster.send(signal.SIGCONT, *hit)
        else:
            counts["killed"] += len(hit)
            cluster.kill(*hit)
            for number in hit:
                if number not in copies and cluster.disks[number].exists():
                    copies[number] = cluster.copy_disk(number)
                elif number == spoilable:
                    copy = copies.pop(number, None) if draw.random() < 0.6 else None
                    counts["rolled back" if copy else "wiped"] += 1
                    cluster.swap_disk(number, copy)
                    spoilable = -1
            cluster.start(*hit)
        time.sleep(draw.uniform(0, 3.5))


def main(seed: int, seconds: float) -> None:
    draw, stop, until = random.Random(seed), threading.Event(), time.monotonic() + seconds
    seen: set[str] = set()
    copies: dict[int, Path] = {}
    counts: Counter[str] = Counter()
    slowest_s = 0.0
    with closing(Cluster(Path(tempfile.mkdtemp()))) as cluster:
        cluster.heal()
        for number in range(2):
            threading.Thread(target=write, args=(cluster, number, seen, stop), daemon=True).start()
        while time.monotonic() < until:
            burst(cluster, draw, copies, counts)
            began = time.monotonic()
            cluster.heal()
            slowest_s, due = max(slowest_s, time.monotonic() - began), set(seen)
            for url in cluster.ledger.endpoints:
                lost = due - {record.hash for record in contents(replace(cluster.ledger, endpoints=(url,)))}
                assert not lost, f"seed {seed}: {url} lacks {len(lost)} records"
        stop.set()
    print(f"seed {seed}: {len(seen)} records, none lost; {dict(counts)}; slowest healing {slowest_s:.1f} s")


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
