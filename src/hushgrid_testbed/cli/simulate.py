"""hushgrid simulate: many seeds in parallel, or one seed told as a story."""

import argparse
import logging
import os
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from multiprocessing import get_context

from hushgrid_testbed.simulator.campaign import play
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.planted import BUGS
from hushgrid_testbed.simulator.restores import play_restores

_Story = Callable[[int], tuple[Cluster, list[str], list[str]]]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=0, help="the first seed (default 0)")
    parser.add_argument("--seeds", type=int, default=1, help="how many; a single one is told in full")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="processes to use")
    parser.add_argument(
        "--homes", type=int, help="instead of 2 to 60. From 1,000 on, the search uses blurred openings"
    )
    # These three gain stories with cells, a grid connection and an inspection. They are off because they
    # change the story that a seed tells. Turn them on after a change to that part. See journal/simulator.md.
    parser.add_argument("--cells", action="store_true", help="divide each fleet into cells")
    parser.add_argument("--grid", action="store_true", help="add a grid connection, and use the controls")
    parser.add_argument(
        "--ratings", action="store_true", help="rate the agents, so that passes are inspected"
    )
    parser.add_argument(
        "--restores",
        choices=("ledger", "log"),
        help="instead, stories of restores and copied stores; with `log`, the auditor's is harmed too",
    )
    parser.add_argument("--plant", choices=BUGS, help="plant this bug, to see it caught")


def main(arguments: argparse.Namespace) -> int:
    logging.disable()
    with BUGS[arguments.plant]() if arguments.plant else nullcontext():
        return _simulate(arguments)


def _simulate(arguments: argparse.Namespace) -> int:
    story: _Story = partial(
        play, homes=arguments.homes, cells=arguments.cells, grid=arguments.grid, ratings=arguments.ratings
    )
    if arguments.restores:
        story = partial(play_restores, harms_the_log=arguments.restores == "log")
    if arguments.seeds == 1:
        return _tell(story, arguments.seed)
    seeds, failed, tally = range(arguments.seed, arguments.seed + arguments.seeds), 0, Counter[str]()
    with ProcessPoolExecutor(max(1, arguments.jobs), get_context("fork")) as pool:
        for seed, (findings, counts) in zip(
            seeds, pool.map(partial(_try, story), seeds, chunksize=4), strict=True
        ):
            tally += counts
            failed += bool(findings)
            if findings:
                print(f"seed {seed}: {findings[0]}", flush=True)
    print(", ".join(f"{name} {count}" for name, count in sorted(tally.items())))
    print(f"{len(seeds) - failed} seeds kept every promise, {failed} did not")
    return int(failed > 0)


def _try(story: _Story, seed: int) -> tuple[list[str], Counter[str]]:
    try:
        cluster, struck, findings = story(seed)
    except Exception:
        return [traceback.format_exc(limit=-2)], Counter()
    outcomes = (f"interval:{record.reason or 'fresh'}" for record in cluster.ledger.records)
    dropped = (f"dropped:{reason}" for reason in cluster.network.dropped.elements())
    return findings, Counter([*outcomes, *dropped, *(f"fault:{line.split()[2]}" for line in struck)])


def _tell(story: _Story, seed: int) -> int:
    cluster, struck, findings = story(seed)
    setup = cluster.setup
    print(f"hosts of {setup.fleet.host_sizes.tolist()} agents, {setup.coordinators} coordinators")
    if setup.fleet.host_cell is not None:
        print(f"in cells {setup.fleet.host_cell.tolist()}, with {setup.concentrators} concentrators")
    print(setup.timetable, setup.faults, setup.tuning, *struck, sep="\n")
    for record in cluster.ledger.records:
        took_s = record.committed_at - record.gate_closed_at
        outcome = f"{record.reason or 'fresh'}, price {record.price}, left out {record.left_out.tolist()}"
        print(f"interval {record.interval}: {outcome}, {record.passes} passes, {took_s:.2f} s")
    print(f"dropped messages: {dict(cluster.network.dropped)}")
    print(*findings or ["every promise was kept"], sep="\n")
    return int(bool(findings))
