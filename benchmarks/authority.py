"""What it costs the authority to enrol a fleet of one-home hosts, and then to let one join and revoke one.

    python -m benchmarks.authority --homes N --out DIR [--save FILE]

Each home gets a real key and certificate, under the serial number of an invitation, but no folder. Then the
auditor, the enrolment service and the broker that invitations name run, and no other node does. A join is
timed from the home's first request to its answer. A revocation is timed as its whole command, so until the
auditor has been offered the directory. DIR is left as a deployment that `hushgrid enroll` can open.
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from benchmarks.field.enrolment import timed_s
from benchmarks.field.joining import COMMAND, joining_s
from hushgrid.authority.cells import CELLS_A_PAIR
from hushgrid.authority.deployment import opened
from hushgrid.authority.invitations import invite
from hushgrid.authority.register import Register
from hushgrid.fleet.authority import CERTIFICATE_DAYS, PublicKeys
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.fleet.invitations import draw_number
from hushgrid.fleet.names import Peer
from hushgrid_testbed.cluster.ports import Ports

CONCENTRATORS = 2
IDLE_PERCENT = 5


def make(grid: Path, homes: int, ports: Ports) -> None:
    """The first broker is kept for the generators, and each other gets a pair's share of the homes."""

    def address() -> str:
        return f"127.0.0.1:{ports.reserve_in_a_row(2)}"

    servers = [f"--{role}={address()}" for role in ("broker", "auditor", "coordinator")]
    timed_s("init", grid, "--wholesale-price", 100, *servers)
    for _ in range(math.ceil(homes / (CELLS_A_PAIR * CELL_HOSTS))):
        with opened(grid) as deployment:
            deployment.place_brokers([address()])
            deployment.save()
    with opened(grid) as deployment:
        concentrators = [deployment.add_concentrator(address()) for _ in range(CONCENTRATORS)]
        deployment.certify(dict.fromkeys(concentrators), CERTIFICATE_DAYS)
        hosts = deployment.add_hosts(homes, 1, deployment.settings.home_rating_kw)
        keys = {host: PublicKeys.of(Ed25519PrivateKey.generate()) for host in hosts}
        deployment.register.issue_all(keys, CERTIFICATE_DAYS, {host: draw_number() for host in hosts})
        deployment.save()


@contextlib.contextmanager
def running(grid: Path, *words: str | Path) -> Iterator[psutil.Process]:
    with (grid / "log").open("a") as log, subprocess.Popen([*COMMAND, *words], stderr=log) as process:
        try:
            yield psutil.Process(process.pid)
        finally:
            process.terminate()


def await_idle(*processes: psutil.Process) -> None:
    """A new auditor first agrees a key with every host, and a new service reads the register."""
    while any(process.cpu_percent(0.5) > IDLE_PERCENT for process in processes):
        pass


def join(grid: Path, auditor: psutil.Process) -> dict[str, float]:
    with opened(grid) as deployment:
        last = sum(map(len, deployment.register.directory.brokers)) - 1
        config = deployment.folders.of_broker(last) / SERVER_CONFIG_FILE
    first, second = (each.text() for each in invite(grid, 2, time.time() + 86_400, None))
    with running(grid, "broker", config), running(grid, "enroll", grid, "serve") as service:
        asyncio.run(joining_s([first]))  # until all are up
        await_idle(auditor, service)
        cpu_s, written = sum(service.cpu_times()[:4]), service.io_counters().write_chars
        return {
            "join_s": asyncio.run(joining_s([second])),
            "join_cpu_s": round(sum(service.cpu_times()[:4]) - cpu_s, 2),
            "join_written_mb": round((service.io_counters().write_chars - written) / 1e6, 1),
            "service_mb": service.memory_info().rss // 10**6,
        }


def revoke_s(grid: Path) -> float:
    seconds = timed_s("enroll", grid, "revoke", "host-0")
    register = Register.load(grid / "authority")
    assert register.certificates(Peer("host", 0))[0].serial in register.directory.revoked
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--homes", type=int, required=True)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR")
    parser.add_argument("--save", type=Path, help="append the figures to this JSON-lines file")
    arguments = parser.parse_args()
    grid, ports, began = arguments.out, Ports(), time.monotonic()
    make(grid, arguments.homes, ports)
    figures: dict[str, float] = {
        "homes": arguments.homes,
        "cores": len(os.sched_getaffinity(0)),
        "make_s": round(time.monotonic() - began, 1),
        "authority_mb": round(sum(each.stat().st_size for each in (grid / "authority").iterdir()) / 1e6, 1),
    }
    machine = shutil.copytree(grid / "nodes/auditor-0", grid / "auditor")  # or it would read each change
    with running(grid, "auditor", machine / "node.toml") as auditor:
        figures |= join(grid, auditor)
        await_idle(auditor)
        figures["revoke_s"] = revoke_s(grid)
    print(json.dumps(figures))
    if arguments.save:
        with arguments.save.open("a") as file:
            print(json.dumps(figures), file=file)


if __name__ == "__main__":
    main()
