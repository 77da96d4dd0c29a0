"""The real leader, auditor, etcd and console clear a large fleet, while homes join and renew.

    python -m benchmarks.stand_ins --homes N --intervals K --out DIR [--period-s S] [--save FILE]

Cells are stood in for, and the unaltered auditor checks a proof from every home: see docs/stand-ins.md.
`check` then judges the records, and must fail two errors that are planted in one. It prints a line for each
interval, and at the end its figures as JSON. It fails if there is any finding.

Small cells give the leader a large fleet's cells for little work, as with `--homes 40000 --cell-hosts 50`.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import statistics
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks.stand_ins import etcd_size
from benchmarks.stand_ins.churn import Churn
from benchmarks.stand_ins.deployment import Servers
from benchmarks.stand_ins.watch import POLL_S, Watch, logged
from hushgrid.authority.cells import LARGEST_CELL
from hushgrid.authority.register import Register
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.ledger.location import open_reader
from hushgrid.market.timetable import Timetable
from hushgrid.system.process import allow_open_files
from hushgrid_testbed.check.verdict import ClearingTimes, Findings
from hushgrid_testbed.stand_in.judge import judge, judge_price
from hushgrid_testbed.stand_in.market import Market

PASS_S_A_HOME = 115e-6  # of CPU, at its stand-in and at the auditor together
START_S_A_HOME = 250e-6


async def lose_workers(servers: Servers, timetable: Timetable, intervals: range) -> None:
    """A worker is paused as the gate closes. It is then killed with proofs on their way, or else stays so."""
    for interval in intervals:
        await asyncio.sleep(timetable.gate_at(interval) - time.time())
        worker = min(servers.processes["auditor-0"].children(), key=psutil.Process.create_time)
        worker.suspend()
        await asyncio.sleep(POLL_S if interval % 2 else timetable.period_s * 0.8)
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.send_signal(signal.SIGKILL if interval % 2 else signal.SIGCONT)


def spread(times_s: Iterable[float]) -> dict[str, float] | None:
    times = ClearingTimes.of([*times_s])
    return times and {name: round(getattr(times, f"{name}_s"), 2) for name in ("median", "p99", "worst")}


def judged(servers: Servers, market: Market, intervals: int) -> dict:
    fleet = Register.load(servers.grid / "authority").directory.fleet
    with contextlib.closing(open_reader(servers.etcd.ledger)) as reader:
        lines = (record.to_json() for interval in range(intervals) for record in reader.read(interval, 1))
        entries, findings = judge(market, fleet, intervals, lines)
    findings, fresh = [*map(str, findings)], [each for each in entries.values() if each.status == "fresh"]
    caught = {}
    for last in fresh[-1:]:
        planted = {
            "a price that is 1% too high": replace(last, price=last.price + max(0.03, abs(last.price) / 100)),
            "two absent homes counted": replace(last, left_out=last.left_out[2:]),
        }
        for error, entry in planted.items():
            judge_price(market, fleet, entry, found := Findings())
            caught[error] = found.kept[0].what if found.kept else None
            findings += [] if found.kept else [f"the judge missed {error}"]
    return {
        "cells": len(fleet.cells) - 1,
        "enrolled_at_the_end": max((each.homes_enrolled for each in fresh), default=0),
        "fresh": len(fresh),
        "passes": sum(each.passes for each in fresh),
        "planted": caught,
        "findings": findings,
    }


def times(servers: Servers, timetable: Timetable, intervals: int) -> dict:
    commits = {line["interval"]: line["at"] for line in logged(servers, "coordinator", "committed")}
    commits = {interval: at for interval, at in commits.items() if interval < intervals}
    totals = dict(sorted((line["interval"], line["at"]) for line in logged(servers, "stand-ins", "summed")))
    return {
        "gate_to_commit_s": spread(at - timetable.gate_at(interval) for interval, at in commits.items()),
        "last_total_to_commit_s": spread(commits[each] - totals[each] for each in commits.keys() & totals),
    }


def play(servers: Servers, timetable: Timetable, intervals: int, seed: int, faulty: range) -> dict:
    churn, watch = Churn(servers, intervals), Watch(servers, timetable, intervals)
    servers.start_the_boards_servers()
    names = servers.start_stand_ins(seed)
    servers.wait_until(lambda: len([*logged(servers, "stand-ins", "started")]) == len(names))
    empty_bytes = etcd_size.bytes_in_use(servers.etcd.ledger)
    servers.start_coordinators()
    print(f"The first gate is in {timetable.first_gate_at - time.time():.0f} s.", file=sys.stderr)

    async def together() -> None:
        await asyncio.gather(churn.run(timetable), watch.run(), lose_workers(servers, timetable, faulty))

    asyncio.run(together())
    for name in servers.consoles:
        with contextlib.suppress(psutil.NoSuchProcess):
            servers.processes[name].terminate()
            servers.processes[name].wait()
    records = len([*logged(servers, "coordinator", "committed")])
    grown_bytes = (etcd_size.bytes_in_use(servers.etcd.ledger) - empty_bytes) / max(1, records)
    idle = watch.idle or [(0.0, 1.0)]
    return times(servers, timetable, intervals) | {
        "gate_to_delivery_s": spread(watch.delivery_s.values()),
        "leader_idle_cores": {
            "median": round(statistics.median(spent_s / within_s for spent_s, within_s in idle), 3),
            "mean": round(sum(each[0] for each in idle) / sum(each[1] for each in idle), 3),
            "samples": len(watch.idle),
        },
        "etcd_kb_an_interval_with_lists": round(grown_bytes / 1e3, 1),
        "etcd_gb_a_year_of_headers": etcd_size.gb_a_year(servers.etcd.ledger) if records else None,
        "workers_lost": len([*logged(servers, "auditor", "a worker is down, so the others have its cells")]),
        "joins": len(churn.joins_s),
        "join_s": spread(churn.joins_s),
        "renewals": len([*logged(servers, "enrolment", "renewed")]),
        "renewal_s": spread(churn.renewals_s),
        "cpu_s_an_interval": {role: round(spent_s / intervals, 2) for role, spent_s in watch.cpu_s.items()},
        "memory_gb": watch.memory_gb,
    }


def main() -> None:
    parser = argparse.ArgumentParser()
    add = parser.add_argument
    add("--homes", type=int, required=True)
    add("--intervals", type=int, default=5)
    add("--out", type=Path, required=True, metavar="DIR", help="a new folder")
    add("--cell-hosts", type=int, default=CELL_HOSTS)
    add("--coordinators", type=int, default=1)
    add("--period-s", type=float, help="default: enough for two passes on the cores that it may use")
    add("--start-s", type=float, help="from the servers' start until the first gate; default: likewise")
    add("--stand-ins", type=int, help="processes of concentrators (default: half of those cores)")
    add("--workers", type=int, help="of the auditor (default: as many as it starts by itself)")
    add("--lose-workers", action="store_true", help="kill or pause one in each interval after the first")
    # Gains: a pass costs under half as much. Off because the auditor's workers are then not wholly real. Turn
    # it on for a long run that is about the leader or etcd. See journal/design/stand-in-cells.md.
    add("--trust-proofs", action="store_true", help="make no proofs, and run workers that check none")
    add("--seed", type=int, default=0)
    add("--save", type=Path, help="append the figures to this JSON-lines file")
    arguments, cores = parser.parse_args(), len(os.sched_getaffinity(0))
    homes, intervals, folder = arguments.homes, arguments.intervals, arguments.out.absolute()
    if homes <= LARGEST_CELL * arguments.cell_hosts:
        parser.error("so few homes are one cell, which the leader runs itself; lower --cell-hosts")
    if folder.exists():
        parser.error(f"{folder} is there already")
    if (trusts := arguments.trust_proofs) and arguments.lose_workers:
        parser.error("--lose-workers needs the auditor's own workers, so it can't go with --trust-proofs")
    period_s = arguments.period_s or round(4 + 2 * PASS_S_A_HOME * homes / cores / (1 + trusts))
    start_s = arguments.start_s or 15 + homes * (3e-5 + START_S_A_HOME / cores)
    stand_ins = arguments.stand_ins or max(1, cores // 2)
    workers = arguments.workers or stand_ins if trusts else arguments.workers
    allow_open_files()
    began = time.monotonic()
    servers = Servers(folder, homes, arguments.cell_hosts, arguments.coordinators, stand_ins, workers, trusts)
    servers.enrol()
    figures = {"homes": homes, "intervals": intervals, "cores": cores, "period_s": period_s}
    figures |= {
        "trusts_proofs": trusts,
        "concentrators": servers.concentrators,
        "enrol_s": round(time.monotonic() - began),
    }
    with contextlib.closing(servers):
        servers.start_what_needs_no_timetable()
        timetable = servers.set_the_timetable(period_s, start_s)
        faulty = range(1, intervals * arguments.lose_workers)
        figures |= play(servers, timetable, intervals, arguments.seed, faulty)
        figures |= judged(servers, Market(arguments.seed), intervals)
    print(json.dumps(figures))
    if arguments.save:
        with arguments.save.open("a") as file:
            print(json.dumps(figures), file=file)
    sys.exit(bool(figures["findings"]))


if __name__ == "__main__":
    main()
