"""How fast homes join a large fleet by invitation, and what it costs a home that its cell grew one by one.

    python -m benchmarks.field.joining FOLDER [--homes 50000] [--at-once 500] [--save FILE]

One broker, the auditor, a coordinator and the enrolment service run. The homes that were enrolled before do
not. FOLDER takes 30 kB a home.
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from benchmarks.field.enrolment import timed_s
from hushgrid.authority.register import Register
from hushgrid.fleet.broker_access import answer_subject
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.invitations import Credentials, Invitation, Request, invited_name
from hushgrid.transport.enrolment import Visit
from hushgrid.transport.membership import KEPT_FILE
from hushgrid.transport.nats import trusting
from hushgrid_testbed.cluster.ports import Ports

COMMAND = [sys.executable, "-m", "hushgrid.cli"]
INVITATIONS = 10_000
PATIENCE_S = 600


async def join(text: str, key: Ed25519PrivateKey | None = None) -> None:
    invitation, key = Invitation.parse(text), key or Ed25519PrivateKey.generate()
    name, context = invited_name(invitation.grant.number), trusting(invitation.broker_authority)
    with Visit(invitation.brokers, lambda: (context, invitation.token), answer_subject(name)) as visit:
        answer = await visit.ask(
            name, Request.make(key, invitation), invitation.authority_key, key, PATIENCE_S
        )
    assert isinstance(answer, Credentials), answer


async def joining_s(invitations: list[str]) -> float:
    began = time.monotonic()
    await asyncio.gather(*map(join, invitations))
    return round(time.monotonic() - began, 1)


def await_hand_over(grid: Path) -> None:
    kept, give_up_at = grid / "auditor/data" / KEPT_FILE, time.monotonic() + PATIENCE_S
    while kept.read_bytes() != (grid / "directory.signed").read_bytes():
        assert time.monotonic() < give_up_at, "the directory did not get through the coordinator"
        time.sleep(0.5)


def drawing_a_cell_s(at_a_time: int) -> float:
    register = Register.create(0, 1, 1, 0)
    for _ in range(CELL_HOSTS // at_a_time):
        register.hosts.add(np.full(at_a_time, 100.0), 1)
    register.sign()
    began = time.monotonic()
    draw_edges(register.directory.fleet)
    return round(time.monotonic() - began, 3)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--homes", type=int, default=50_000)
    parser.add_argument("--at-once", type=int, default=500)
    parser.add_argument("--save", type=Path, help="append the figures to this JSON-lines file")
    arguments = parser.parse_args()
    grid, ports = arguments.folder, Ports()
    addresses = [f"--{role}=127.0.0.1:{ports.reserve(0)}" for role in ("broker", "auditor", "coordinator")]
    timed_s(
        "init",
        grid,
        "--rating-kw=100",
        "--wholesale-price",
        100,
        "--period-s",
        20,
        "--min-homes",
        100,
        *addresses,
    )
    timed_s("enroll", grid, "hosts", "--count", arguments.homes)
    timed_s("enroll", grid, "concentrator", "--address", f"127.0.0.1:{ports.reserve(0)}")
    began = time.monotonic()
    invite = [*COMMAND, "enroll", grid, "invite", "--count", str(INVITATIONS)]
    invitations = subprocess.run(invite, check=True, capture_output=True, text=True).stdout.split()
    figures = {
        "commit": subprocess.check_output(["git", "rev-parse", "--short", "HEAD"], text=True).strip(),
        "homes": arguments.homes,
        "cores": len(os.sched_getaffinity(0)),
        f"invite_{INVITATIONS}_s": round(time.monotonic() - began, 1),
        "invitation_characters": len(invitations[0]),
    }
    # Or they would read each new directory from the folders that the service writes to.
    (grid / "nodes/coordinator-0").rename(grid / "coordinator")
    (grid / "nodes/auditor-0").rename(grid / "auditor")
    starts = [
        ["broker", grid / "nodes/broker-0/nats.conf"],
        ["auditor", grid / "auditor/node.toml"],
        ["coordinator", grid / "coordinator/node.toml"],
        ["enroll", grid, "serve"],
    ]
    with (grid / "log").open("w") as log:
        processes = [subprocess.Popen([*COMMAND, *words], stderr=log) for words in starts]
    try:
        asyncio.run(joining_s([invitations.pop()]))  # until all are up
        figures["join_one_s"] = asyncio.run(joining_s([invitations.pop()]))
        figures[f"join_{arguments.at_once}_s"] = asyncio.run(joining_s(invitations[: arguments.at_once]))
        await_hand_over(grid)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    figures["draw_a_cell_enrolled_at_once_s"] = drawing_a_cell_s(CELL_HOSTS)
    figures["draw_a_cell_enrolled_singly_s"] = drawing_a_cell_s(1)
    print(json.dumps(figures))
    if arguments.save:
        with arguments.save.open("a") as file:
            print(json.dumps(figures), file=file)


if __name__ == "__main__":
    main()
