"""hushgrid simulate: many seeds in parallel, or one seed told as a story."""

import argparse
import logging
import os
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from multiprocessing import get_context

from hushgrid_testbed.simulator.campaign import Played, play
from hushgrid_testbed.simulator.nemesis import Blow, at_once
from hushgrid_testbed.simulator.planted import BUGS
from hushgrid_testbed.simulator.restores import play_restores
from hushgrid_testbed.simulator.stories import draw_story, in_full


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=0, help="the first seed (default 0)")
    parser.add_argument("--seeds", type=int, default=1, help="how many; a single one is told in full")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="processes to use")
    parser.add_argument(
        "--homes", type=int, help="instead of 2 to 60. From 1,000 on, the search uses blurred openings"
    )
    # These two gain stories with cells, and with a grid connection. They are off because they change the
    # story that a seed tells. Turn them on after a change to that part. See journal/design/simulator.md.
    parser.add_argument("--cells", action="store_true", help="divide each fleet into cells")
    parser.add_argument("--grid", action="store_true", help="add a grid connection, controls and events")
    # Gains: fresh intervals under churn that the default rules refuse, and the stories of the seeds that
    # tests pin. Off because deployments have those rules. See journal/design/one-judge.md.
    parser.add_argument(
        "--plain", action="store_true", help="without the auditor's default rules, brokers' faults and events"
    )
    parser.add_argument("--ratings", action="store_true", help=argparse.SUPPRESS)  # every story has them
    # Gains: stories that try to fork the ledger (nothing to measure). Off because they replace the usual
    # ones. Turn it on after a change to the commit. See journal/design/commit.md.
    parser.add_argument(
        "--restores",
        choices=("ledger", "log"),
        help="instead, stories of restores and copied stores; with `log`, the auditor's is harmed too",
    )
    # Gains: evidence that the stories can catch a bug. Off because it breaks the product on purpose. Turn it
    # on after a change to the stories or their judge. See journal/design/safety-net.md.
    parser.add_argument("--plant", choices=BUGS, help="plant this bug, to see it caught")


def main(arguments: argparse.Namespace) -> int:
    logging.disable(logging.WARNING)  # a story reads the errors
    logging.getLogger().addHandler(logging.NullHandler())
    with BUGS[arguments.plant]() if arguments.plant else nullcontext():
        return _simulate(arguments)


def _simulate(arguments: argparse.Namespace) -> int:
    if arguments.seeds == 1:
        return _tell(_play(arguments, arguments.seed))
    seeds, failed, tally = range(arguments.seed, arguments.seed + arguments.seeds), 0, Counter[str]()
    with ProcessPoolExecutor(max(1, arguments.jobs), get_context("fork")) as pool:
        for seed, (findings, counts) in zip(seeds, pool.map(partial(_try, arguments), seeds), strict=True):
            tally += counts
            failed += bool(findings)
            if findings:
                print(f"seed {seed}: {findings[0]}", flush=True)
    print(", ".join(f"{name} {count}" for name, count in sorted(tally.items())))
    print(f"{len(seeds) - failed} seeds kept every promise, {failed} did not")
    return int(failed > 0)


def _play(arguments: argparse.Namespace, seed: int) -> Played:
    if not arguments.restores:
        story = draw_story(seed, arguments.homes, arguments.cells, arguments.grid)
        return play(story if arguments.plain else in_full(story))
    cluster, told, findings = play_restores(seed, harms_the_log=arguments.restores == "log")
    return Played(cluster, [Blow(line.split()[2], line, at_once) for line in told], findings)


def _try(arguments: argparse.Namespace, seed: int) -> tuple[list[str], Counter[str]]:
    try:
        cluster, faults, findings = _play(arguments, seed)
    except Exception:
        return [traceback.format_exc(limit=-2)], Counter()
    outcomes = (f"interval:{record.reason or 'fresh'}" for record in cluster.ledger.records)
    dropped = (f"dropped:{reason}" for reason in cluster.network.dropped.elements())
    dealt = (f"{'struck' if fault.has_struck() else 'missed'}:{fault.kind}" for fault in faults)
    return findings, Counter([*outcomes, *dropped, *dealt])


def _tell(played: Played) -> int:
    cluster, faults, findings = played
    setup = cluster.setup
    print(f"hosts of {setup.fleet.host_sizes.tolist()} agents, {setup.coordinators} coordinators")
    if setup.fleet.host_cell is not None:
        print(f"in cells {setup.fleet.host_cell.tolist()}, with {setup.concentrators} concentrators")
    print(setup.timetable, setup.faults, setup.tuning, sep="\n")
    for fault in faults:
        print(fault.told if fault.has_struck() else f"{fault.told}, but nothing met it")
    for record in cluster.ledger.records:
        took_s = record.committed_at - record.gate_closed_at
        outcome = f"{record.reason or 'fresh'}, price {record.price}, left out {record.left_out.tolist()}"
        print(f"interval {record.interval}: {outcome}, {record.passes} passes, {took_s:.2f} s")
    print(f"dropped messages: {dict(cluster.network.dropped)}")
    print(*findings or ["every promise was kept"], sep="\n")
    return int(bool(findings))
