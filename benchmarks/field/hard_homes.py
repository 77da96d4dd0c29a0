"""Three homes that are hard to serve, in a deployment made by `hushgrid init` and `enroll`.

    python -m benchmarks.field.hard_homes FOLDER [--homes 200] [--period-s 300] [--intervals 6] [--save FILE]

Every node is a process of its own that runs its command: two brokers, the auditor, a coordinator, and a
host for each home and generator. The bids are the sample town's, with price jumps.
- Home 0 has an uplink of 0.5 Mbit/s, headers included.
- Each fsync of home 1 takes 1.5 s, and they queue.
- Home 2 is behind a router that silently forgets a connection after 60 s without data.

It exits 1 unless every interval is fresh, and each of the three takes part in it and acts on it.
"""

import argparse
import contextlib
import csv
import io
import json
import math
import multiprocessing
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec

import hushgrid.cli.host  # noqa: F401  (once, so that the forked hosts share it)
from hushgrid.cli.main import main as hushgrid_main
from hushgrid.fleet.directory import open_directory
from hushgrid.fleet.identity import public_key, read_authority
from hushgrid.ledger.location import LedgerFile, open_reader
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.journal import FileJournal
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import load_table
from hushgrid.transport.broker_links import brokers_of
from hushgrid.transport.config import load_config, write_config
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids
from tests.transport.relay import Relay

HARD_HOMES = {"thin_uplink": 0, "slow_fsync": 1, "forgetful_router": 2}
UPLINK_BITS_PER_S = 500_000
FSYNC_S = 1.5

_GENERATORS = 4
_SEGMENT_BYTES, _HEADER_BYTES = 1448, 52
_NUMBERS = ("p_max_kw", "p_min_kw", "price_lo", "price_hi")


class ThinUplink:
    """A TCP relay that takes its time over each segment from the home."""

    def __init__(self, target: str) -> None:
        self.sent_bytes = 0
        self._target = parse_address(target)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"

    def __enter__(self) -> None:
        threading.Thread(target=self._accept, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while near := self._listener.accept()[0]:
                threading.Thread(target=self._connect, args=(near,), daemon=True).start()

    def _connect(self, near: socket.socket) -> None:
        with near, contextlib.suppress(OSError), socket.create_connection(self._target) as far:
            down = threading.Thread(target=self._carry, args=(far, near, False), daemon=True)
            down.start()
            self._carry(near, far, True)
            down.join()

    def _carry(self, source: socket.socket, sink: socket.socket, upward: bool) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while segment := source.recv(_SEGMENT_BYTES):
                if upward:
                    self.sent_bytes += len(segment)
                    time.sleep(8 * (len(segment) + _HEADER_BYTES) / UPLINK_BITS_PER_S)
                sink.sendall(segment)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def command(*words: object) -> int:
    with mock.patch.object(sys, "argv", ["hushgrid", *map(str, words)]):
        return hushgrid_main()


def create(grid: Path, arguments: argparse.Namespace, ports: Ports) -> None:
    roles = ("--coordinator", "--auditor")
    options = [word for role in roles for word in (role, f"127.0.0.1:{ports.reserve()}")]
    options += [word for _ in range(2) for word in ("--broker", f"127.0.0.1:{ports.reserve_in_a_row(2)}")]
    first_gate_at = math.ceil(time.time() + arguments.start_s)
    options += ["--period-s", arguments.period_s, "--first-gate-at", first_gate_at]
    with contextlib.redirect_stdout(io.StringIO()), contextlib.redirect_stderr(io.StringIO()):
        assert (
            command(
                "init", grid, "--island", "--rating-kw=100", *options, "--min-homes", arguments.homes // 2
            )
            == 0
        )
        for number in range(arguments.homes + _GENERATORS):
            homes = int(number < arguments.homes)
            assert command("enroll", grid, "host", "--homes", homes, "--generators", 1 - homes) == 0
    write_bids(grid, arguments)


def write_bids(grid: Path, arguments: argparse.Namespace) -> None:
    recipe = Recipe(arguments.homes, _GENERATORS, arguments.intervals, seed=arguments.seed, price_jumps=True)
    rows: dict[int, list[list[object]]] = {}
    for interval, bids in enumerate(sample_bids(recipe)):
        for at, agent in enumerate(bids.agent.tolist()):
            numbers = [float(getattr(bids, name)[at]) for name in _NUMBERS]
            rows.setdefault(agent, []).append([interval, agent, bids.names[bids.device[at]], *numbers])
    for agent, own in rows.items():
        folder = grid / f"nodes/host-{agent}/bids"
        folder.mkdir()
        with (folder / "bids.csv").open("w") as file:
            csv.writer(file).writerows([["interval", "agent", "device", *_NUMBERS], *own])
        assert command("bids", "seal", folder / "bids.csv") == 0


def put_behind(node: Path, relay_to: Callable[[str], Any]) -> list[Any]:
    """One relay for each of its brokers."""
    config = load_config(node / "node.toml", HostConfig)
    directory = open_directory(config.directory.read_bytes(), public_key(read_authority(config.keys)))
    relays = [relay_to(broker) for broker in brokers_of(config, directory, 0)]
    write_config(node / "node.toml", msgspec.structs.replace(config, broker=tuple(r.address for r in relays)))
    return relays


def serve(node: Path, slow_fsync: bool) -> None:
    """In a process of its own."""
    log = os.open(node / "log", os.O_WRONLY | os.O_CREAT)
    os.dup2(log, 1)
    os.dup2(log, 2)
    sys.stdout = sys.stderr = os.fdopen(log, "w", buffering=1)
    if slow_fsync:
        disk, fsync = threading.Lock(), os.fsync

        def slowly(descriptor: int) -> None:
            with disk:
                time.sleep(FSYNC_S)
                fsync(descriptor)

        os.fsync = os.fdatasync = slowly
    role = node.name.split("-")[0]
    sys.exit(command(role, node / ("nats.conf" if role == "broker" else "node.toml")))


def acted_at(node: Path, record: Record) -> float | None:
    """When all its devices moved to this record's fresh setpoints."""
    saved = FileJournal(node / "data/journal", None).load("setpoints", record.interval)
    setpoints = saved and Setpoints.from_bytes(saved)
    if setpoints and setpoints.hash == record.hash and len(setpoints.agent) and not setpoints.stale_for.any():
        return float(setpoints.acted_at.max())
    return None


def await_record(nodes: Path, interval: int, within_s: float) -> Record:
    ledger = load_table(nodes / "coordinator-0/node.toml", LedgerFile).ledger
    give_up_at = time.monotonic() + within_s
    while time.monotonic() < give_up_at:
        with contextlib.suppress(Unavailable), contextlib.closing(open_reader(ledger)) as reader:
            if records := reader.read(interval, 1):
                return records[0]
        time.sleep(0.5)
    raise TimeoutError(f"interval {interval} has no record: see the logs in {nodes}")


def observe(nodes: Path, record: Record, period_s: float) -> dict[str, Any]:
    """Times are from the gate."""
    figures = {name: getattr(record, name) for name in ("interval", "status", "price", "passes")}
    figures["left_out"] = record.left_out.tolist()
    figures["committed_s"] = round(record.committed_at - record.gate_closed_at, 2)
    for name, home in HARD_HOMES.items():
        took_part, at = record.status == "fresh" and home not in record.left_out, None
        while took_part and at is None and time.time() < record.gate_closed_at + 2 * period_s:
            time.sleep(0.2)
            at = acted_at(nodes / f"host-{home}", record)
        figures[f"{name}_acted_s"] = at and round(at - record.gate_closed_at, 2)
    return figures


def measure(arguments: argparse.Namespace) -> dict[str, Any]:
    nodes = arguments.folder.absolute() / "nodes"
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(Ports()))
        create(nodes.parent, arguments, ports)
        thin, slow, forgotten = (nodes / f"host-{home}" for home in HARD_HOMES.values())
        uplinks = put_behind(thin, ThinUplink)
        routers = put_behind(forgotten, lambda broker: Relay(broker, arguments.forgets_after_s))
        for node in sorted(nodes.iterdir()):
            process = multiprocessing.get_context("fork").Process(target=serve, args=(node, node == slow))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        for relay in (*uplinks, *routers):  # their threads start only after the last fork
            stack.enter_context(relay)
        intervals, sent_bytes = [], 0
        for interval in range(arguments.intervals):
            record = await_record(nodes, interval, arguments.start_s + 2 * arguments.period_s)
            figures = observe(nodes, record, arguments.period_s)
            before, sent_bytes = sent_bytes, sum(uplink.sent_bytes for uplink in uplinks)
            figures["thin_uplink_kb"] = round((sent_bytes - before) / 1000)
            figures["load"] = round(os.getloadavg()[0], 1)
            print(json.dumps(figures), flush=True)
            intervals.append(figures)
    return {
        "all_took_part": all(each[f"{name}_acted_s"] for each in intervals for name in HARD_HOMES),
        "connections": {
            name: (nodes / f"host-{home}/log").read_text().count("connected to a broker")
            for name, home in HARD_HOMES.items()
        },
        "by_interval": intervals,
    }


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("folder", type=Path, help="a new one, for the deployment")
    add("--homes", type=int, default=200)
    add("--period-s", type=float, default=300.0)
    add("--intervals", type=int, default=6)
    add("--forgets-after-s", type=float, default=60.0)
    add("--start-s", type=float, default=90.0, help="until the first gate")
    add("--seed", type=int, default=11, help="draws the bids")
    add("--save", type=Path, help="append the figures to this JSON-lines file")
    arguments = parser.parse_args()
    git = ["git", "-C", Path(__file__).parent, "describe", "--always", "--dirty", "--exclude=*"]
    commit = subprocess.run(git, capture_output=True, text=True, check=False).stdout.strip()
    figures = measure(arguments)
    print(f"Connections made: {figures['connections']}. All three took part: {figures['all_took_part']}.")
    if arguments.save:
        settings = {key: value for key, value in vars(arguments).items() if key not in ("folder", "save")}
        line = {"commit": commit, "cores": len(os.sched_getaffinity(0)), **settings, **figures}
        with arguments.save.open("a") as file:
            print(json.dumps(line, separators=(",", ":")), file=file)
    return 0 if figures["all_took_part"] else 1


if __name__ == "__main__":
    sys.exit(main())
