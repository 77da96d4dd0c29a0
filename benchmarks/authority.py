"""What it costs the authority to enrol a fleet of one-home hosts, and then to let more join and revoke one.

    python -m benchmarks.authority --homes N --out DIR [--seconds 10] [--save FILE]

Each home gets a real key and certificate, under the serial number of an invitation, but no folder. Then the
auditor, the enrolment service and the broker that invitations name run, and no other node does. First one
home joins a second, and then a hundred, which is the rush. Each is timed from when it dials until it has its
answer. The service's CPU time and writes are for one join, less what it spends dialling the brokers that
do not run. A revocation is timed as its whole command, beside the service, so until the auditor has the
directory. DIR is left as a deployment that `hushgrid enroll` can open. If it is there already,
it is only timed.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import os
import shutil
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from benchmarks.field.enrolment import timed_s
from benchmarks.field.joining import COMMAND, join
from hushgrid.authority.cells import CELLS_A_PAIR
from hushgrid.authority.deployment import opened
from hushgrid.authority.invitations import invite
from hushgrid.authority.register import Newcomer, Register
from hushgrid.fleet.authority import CERTIFICATE_DAYS, PublicKeys
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.fleet.invitations import draw_number
from hushgrid.fleet.names import Peer
from hushgrid.system.forks import map_in_forks
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.scenario.ratings import USUAL_RATING_KW

CONCENTRATORS = 2
IDLE_PERCENT = 5
RUSH_A_SECOND = 100


def make(grid: Path, homes: int, ports: Ports) -> None:
    """The first broker is kept for the generators, and each other gets a pair's share of the homes."""

    def address() -> str:
        return f"127.0.0.1:{ports.reserve_in_a_row(2)}"

    servers = [f"--{role}={address()}" for role in ("broker", "auditor", "coordinator")]
    timed_s("init", grid, "--rating-kw", 100, "--wholesale-price", 100, *servers)
    with opened(grid) as deployment:
        for _ in range(math.ceil(homes / (CELLS_A_PAIR * CELL_HOSTS))):
            deployment.place_brokers([address()])
        concentrators = [deployment.add_concentrator(address()) for _ in range(CONCENTRATORS)]
        deployment.certify(dict.fromkeys(concentrators), CERTIFICATE_DAYS)
        expires_at = float(int(time.time()) + CERTIFICATE_DAYS * 86_400)
        deployment.register.admit(map_in_forks(newcomer, range(homes)), expires_at)
        deployment.save()
    shutil.copytree(grid / "nodes/auditor-0", grid / "auditor")  # or it would read each change


def newcomer(_: int) -> Newcomer:
    keys = PublicKeys.of(Ed25519PrivateKey.generate())
    return Newcomer(draw_number(), keys.signing.public_bytes_raw(), keys.exchange, USUAL_RATING_KW)


@contextlib.contextmanager
def running(grid: Path, *words: str | Path) -> Iterator[psutil.Process]:
    with (grid / "log").open("a") as log, subprocess.Popen([*COMMAND, *words], stderr=log) as process:
        try:
            yield psutil.Process(process.pid)
        finally:
            process.terminate()


def await_idle(*processes: psutil.Process) -> None:
    """A new auditor first agrees a key with every host."""
    while any(process.cpu_percent(0.5) > IDLE_PERCENT for process in processes):
        pass


async def stream(invitations: list[str], a_second: float) -> list[float]:
    """Returns how long each waited. They ask at a steady rate, however slow the answers are."""
    began = time.monotonic()

    async def one(place: int, text: str) -> float:
        await asyncio.sleep(began + place / a_second - time.monotonic())
        await join(text)
        return time.monotonic() - began - place / a_second

    return await asyncio.gather(*itertools.starmap(one, enumerate(invitations)))


def joins(grid: Path, service: psutil.Process, title: str, count: int, a_second: float) -> dict[str, float]:
    invitations = [each.text() for each in invite(grid, count, time.time() + 86_400, None)]
    idle_share, began = service.cpu_percent(count / a_second) / 100, time.monotonic()
    cpu_s, written = sum(service.cpu_times()[:2]), service.io_counters().write_chars
    waited_s = asyncio.run(stream(invitations, a_second))
    cpu_s += idle_share * (time.monotonic() - began)
    return {
        f"{title}_s": round(statistics.median(waited_s), 2),
        f"{title}_worst_s": round(max(waited_s), 2),
        f"{title}_cpu_ms": round((sum(service.cpu_times()[:2]) - cpu_s) / count * 1e3, 1),
        f"{title}_written_kb": round((service.io_counters().write_chars - written) / count / 1e3),
    }


def serve(grid: Path, auditor: psutil.Process, seconds: int) -> dict[str, float]:
    with opened(grid) as deployment:
        last = sum(map(len, deployment.register.servers.index.brokers)) - 1
        config = deployment.folders.of_broker(last) / SERVER_CONFIG_FILE
    with running(grid, "broker", config), running(grid, "enroll", grid, "serve") as service:
        joins(grid, service, "until all are up", 1, 1)
        await_idle(auditor)
        figures = joins(grid, service, "join", seconds, 1)
        figures |= joins(grid, service, "rush", RUSH_A_SECOND * seconds, RUSH_A_SECOND)
        return figures | {"service_mb": service.memory_info().rss // 10**6, "revoke_s": revoke_s(grid)}


def revoke_s(grid: Path) -> float:
    seconds = timed_s("enroll", grid, "revoke", "host-0")
    register = Register.load(grid / "authority")
    assert register.certificates(Peer("host", 0))[0].serial in register.directory.revoked
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--homes", type=int, required=True)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR")
    parser.add_argument("--seconds", type=int, default=10, help="of single joins, and again of the rush")
    parser.add_argument("--save", type=Path, help="append the figures to this JSON-lines file")
    arguments = parser.parse_args()
    grid, ports, began = arguments.out, Ports(), time.monotonic()
    if not grid.exists():
        make(grid, arguments.homes, ports)
    figures: dict[str, float] = {
        "homes": arguments.homes,
        "cores": len(os.sched_getaffinity(0)),
        "make_s": round(time.monotonic() - began, 1),
        "authority_mb": round(sum(each.stat().st_size for each in (grid / "authority").iterdir()) / 1e6, 1),
    }
    with running(grid, "auditor", grid / "auditor/node.toml") as auditor:
        figures |= serve(grid, auditor, arguments.seconds)
    print(json.dumps(figures))
    if arguments.save:
        with arguments.save.open("a") as file:
            print(json.dumps(figures), file=file)


if __name__ == "__main__":
    main()
