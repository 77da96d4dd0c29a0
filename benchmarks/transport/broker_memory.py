"""How much memory one home can make a broker hold.

    python -m benchmarks.transport.broker_memory [--seconds 60] [--connections 4] [--mbit-s 20] [KIND...]

Each kind of `tests.transport.hoarder` gets a new server. Prints a JSON line for each.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil

from hushgrid.fleet.broker_servers import Server
from hushgrid_testbed.cluster.brokers import broker_argv
from tests.support import eventually
from tests.transport.support import HOST_0, HOST_1, free_addresses, provision_small

KINDS = ["itself", "no_responders", "pings", "refusals", "nonsense", "redials", "accomplice"]


def peak_mb(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1000


def measure(folder: Path, kind: str, connections: int, seconds: float, mbit_s: float) -> dict[str, int]:
    made = provision_small(folder, [Server(*free_addresses(2))])
    with (folder / "log").open("w") as log:
        broker = subprocess.Popen(broker_argv(folder / "broker-0/nats.conf"), stderr=log)
    try:
        eventually(psutil.Process(broker.pid).net_connections)
        idle_mb = peak_mb(broker.pid)
        hoarders = []
        for home in [HOST_0, HOST_1] if kind == "accomplice" else [HOST_0]:
            words = made.config_path(home), kind, connections, seconds, mbit_s
            argv = [sys.executable, "-m", "tests.transport.hoarder", *map(str, words)]
            hoarders.append(subprocess.Popen(argv, cwd=Path(__file__).parents[2]))
        assert {hoarder.wait() for hoarder in hoarders} == {0}
        log_mb = (folder / "log").stat().st_size // 10**6
        return {"idle_mb": idle_mb, "peak_mb": peak_mb(broker.pid), "log_mb": log_mb}
    finally:
        broker.kill()
        broker.wait()


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("kinds", nargs="*", default=KINDS)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--connections", type=int, default=4)
    parser.add_argument("--mbit-s", type=float, default=20)
    settings = vars(parser.parse_args())
    for kind in settings.pop("kinds"):
        with tempfile.TemporaryDirectory() as folder:
            print(
                json.dumps({"kind": kind, **settings, **measure(Path(folder), kind, **settings)}), flush=True
            )


if __name__ == "__main__":
    main()
