"""Whether a ledger survives an upgrade of etcd, with and without a power cut in the middle.

    python -m benchmarks.ledger.etcd_upgrade OLD_ETCD NEW_ETCD

The ledger is long enough for members to copy the database, and not the log. It is read after each step.
"""

import os
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from hushgrid_etcd.process import PROGRAM_VARIABLE
from tests.ledger.support import ALL, Cluster, chain, contents, fill

STORIES = {
    "one at a time": [((0,), 1), ((1,), 2), ((2,), 3)],
    "all at once": [(ALL, 3)],
    "power cut with one new": [((0,), 1), (ALL, 1), (ALL, 3)],
    "power cut with two new": [((0,), 1), ((1,), 2), (ALL, 2), (ALL, 3)],
    "and back": [(ALL, 3), (ALL, 0), (ALL, 3)],
}
"""In each step: the members that restart, and how many of the three then have the new etcd."""
PATIENCE_S = 30


def serving(cluster: Cluster) -> list[int]:
    until = time.monotonic() + PATIENCE_S
    while len(cluster.etcd.serving()) < len(ALL) and time.monotonic() < until:
        time.sleep(0.2)
    return cluster.etcd.serving()


def tell(story: str, old: str, new: str) -> None:
    records = chain(6500)
    os.environ[PROGRAM_VARIABLE] = old
    with closing(Cluster(Path(tempfile.mkdtemp()), tls=False)) as cluster:
        cluster.heal()
        fill(cluster.ledger, records)
        for restarted, upgraded in STORIES[story]:
            cluster.kill(*restarted)
            for number in restarted:
                os.environ[PROGRAM_VARIABLE] = new if number < upgraded else old
                cluster.start(number)
            members = serving(cluster)
            held = "no answer"
            if members:
                records += chain(1, records[-1])
                fill(cluster.ledger, records[-1:])
                held = "whole" if contents(cluster.ledger) == records else "NOT WHOLE"
            print(f"{story}: {restarted} restarted, {upgraded} new: {members} serve, {held}", flush=True)


if __name__ == "__main__":
    for story in STORIES:
        tell(story, *sys.argv[1:])
