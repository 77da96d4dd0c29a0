"""How soon a dead leader is replaced, and whether a healthy one keeps the lead while members fail.

python -m benchmarks.ledger.etcd_leadership [TRIES]
"""

import multiprocessing
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from hushgrid.ledger.location import LedgerConfig, open_ledger
from hushgrid.protocol.ledger import Conflict, Ledger, Unavailable
from tests.ledger.support import Cluster, chain, eventually


def hold(config: LedgerConfig, leading: "multiprocessing.synchronize.Event") -> None:
    ledger = open_ledger(config, 0)
    eventually(ledger.lead)
    leading.set()
    time.sleep(60)


def takeover_s(cluster: Cluster) -> float:
    leading = multiprocessing.Event()
    leader = multiprocessing.Process(target=hold, args=(cluster.ledger, leading))
    leader.start()
    leading.wait()
    with closing(open_ledger(cluster.ledger, 1)) as rival:
        time.sleep(1)
        leader.kill()
        began = time.monotonic()
        eventually(rival.lead)
        return time.monotonic() - began


@contextmanager
def rival_campaigning(config: LedgerConfig, incumbent: Ledger) -> Iterator[None]:
    eventually(incumbent.lead)
    done = threading.Event()

    def campaign() -> None:
        with closing(open_ledger(config, 1)) as rival:
            while not done.wait(0.1):
                with suppress(Unavailable):
                    rival.lead()

    threading.Thread(target=campaign).start()
    try:
        yield
    finally:
        done.set()


def ride_out(cluster: Cluster, fault: signal.Signals, etcd_leader: bool) -> tuple[float, bool]:
    """Through 4 s without a member, and its return: the longest gap between appends, and if the lead held."""
    hit = (cluster.etcd_leader() + (not etcd_leader)) % 3
    with closing(open_ledger(cluster.ledger, hit)) as ledger, rival_campaigning(cluster.ledger, ledger):
        longest_s, appended_at, head = 0.0, time.monotonic(), ledger.head()
        strike = (lambda: cluster.kill(hit)) if fault == signal.SIGKILL else lambda: cluster.send(fault, hit)
        mend = (lambda: cluster.start(hit)) if fault == signal.SIGKILL else lambda: cluster.heal()
        for step in (strike, mend):
            step()
            until = time.monotonic() + 4
            while time.monotonic() < until:
                try:
                    with suppress(Unavailable):
                        ledger.append(record := chain(1, head)[0])
                        longest_s = max(longest_s, time.monotonic() - appended_at)
                        head, appended_at = record, time.monotonic()
                except Conflict:
                    return longest_s, False
                time.sleep(0.02)
        return longest_s, True


if __name__ == "__main__":
    tries = int(sys.argv[1]) if sys.argv[1:] else 6
    with closing(Cluster(Path(tempfile.mkdtemp()))) as cluster:
        cluster.heal()
        times = [takeover_s(cluster) for _ in range(tries)]
        print(
            f"leading coordinator killed: replaced after {min(times):.1f} to {max(times):.1f} s", flush=True
        )
        for fault in (signal.SIGKILL, signal.SIGSTOP):
            for etcd_leader in (False, True):
                gaps, held = [], 0
                for _ in range(tries):
                    cluster.heal()
                    gap_s, kept = ride_out(cluster, fault, etcd_leader)
                    gaps.append(gap_s)
                    held += kept
                who = "etcd's leader" if etcd_leader else "a follower"
                print(f"{fault.name} {who}: lead kept {held} of {tries}; gap {max(gaps):.1f} s", flush=True)
