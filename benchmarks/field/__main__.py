"""Clears a town with `run --field`, and counts at the brokers what each home sends.

    python -m benchmarks.field [--homes 2500] [--intervals 100] [--swarm] [--starve] [--kill ...]

The town has the standard faults, price jumps, 60 ms round trips, 2% far homes, 1% slow disks and 1% thin
lines. Home 0 is a real `hushgrid home`. After the last interval everything stays up for `--idle-s`, to count
what staying connected costs. It exits 1 if an interval is stale or a promise is broken.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.field.broker_counts import BrokerCounts
from benchmarks.field.costs import acted_after_s, cpu_ms_by_phase
from benchmarks.field.distance import sites_apart
from benchmarks.field.generator import GENERATOR_LINES, generator_figures
from benchmarks.field.kills import VICTIMS, Kills
from benchmarks.field.last_acts import last_acts
from benchmarks.field.real_home import REAL_HOME, clearing_cpu_s, real_home
from benchmarks.field.real_lines import go_apart, real_lines
from benchmarks.field.starving import shares_of_a_core, starved
from benchmarks.field.times import stored_times, waterfall_lines, waterfalls
from benchmarks.field.town import MARKETS, write_town
from benchmarks.field.turnover import Turnover
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.progress import HEADING, Progress, say
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.cluster.summary import Summary
from hushgrid_testbed.field.faults import handicaps
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.recipe import DEFAULT_MIN_SHARE, PRODUCTS_SHARE, Recipe
from hushgrid_testbed.scenario.scenario import load_scenario

Figures = dict[str, Any]

_SETTLE_S = 10.0  # between the last record and the idle count
_FIVE_MINUTES_S = 300.0
_START_S = 900.0  # for which the first gate waits, since emulators share the handshakes of thousands
_REAL = "real_home"
_KILL = (
    "Lost a {victim} {after_gate_s} s after the gate: {status} in {clearing_s} s and {passes} passes."
    " Usual, by passes: {usual_s}. The next took {then_s} s. Left out, then and at those: {left_out}."
)


def measure(folder: Path, arguments: argparse.Namespace) -> Figures:
    write_town(folder / "scenario", arguments)
    options = Options(
        field=True,
        swarm=arguments.swarm,
        coordinators=max(arguments.sites, 1 + any("leader" in victim for victim in arguments.kill)),
        auditors=arguments.sites,
        ledger="etcd",
        tuning=Tuning(arguments.consensus, start_s=_START_S),
        sites=arguments.sites,
        brokers=arguments.brokers,
        concentrators=arguments.concentrators,
        cell_hosts=arguments.cell_hosts,
        period_s=arguments.period_s,
    )
    with ExitStack() as stack:
        launcher = stack.enter_context(Launcher(load_scenario(folder / "scenario"), folder / "run", options))
        if arguments.sites_apart_ms:
            stack.enter_context(sites_apart(launcher, arguments.sites_apart_ms / 1000))
        turnover = Turnover(launcher, arguments.joining, arguments.leaving)
        counts = BrokerCounts(launcher, arguments.homes)
        stack.enter_context(real_home(launcher))
        if arguments.starve:
            stack.enter_context(starved(launcher))
        kills = Kills(launcher, arguments.kill, arguments.down_for)
        chores = [kills.tend, turnover.tend]
        if arguments.real_loss is not None:
            chores.append(stack.enter_context(real_lines(launcher, arguments.real_loss)))
        figures = {"load_before": round(os.getloadavg()[0], 1)}
        figures |= play(launcher, counts, kills, chores)
        shares = shares_of_a_core(launcher)
        figures |= {"share_of_a_core": statistics.median_low(shares), "shares_range": [shares[0], shares[-1]]}
        if arguments.idle_s:
            figures |= idle(launcher, counts, arguments.idle_s)
        figures["load_after"] = round(os.getloadavg()[0], 1)
        times = stored_times(launcher)
        figures |= condense(launcher.collect(), figures["sent_by_interval"])
        figures |= cpu_ms_by_phase(launcher, figures["clearing_s"], arguments.homes)
        figures |= generator_figures(launcher) if arguments.swarm else {}
        figures |= waterfalls(times, figures["clearing_s"])
        figures["last_acts"] = [*last_acts(launcher.run)]
        figures["kills"] = kills.figures(figures["clearing_s"])
    verdict = check_run(folder / "scenario", folder / "run")
    return figures | {
        "promises_kept": verdict.ok,
        "findings": list(map(str, verdict.findings[:20])),
        "lowest_participation": verdict.lowest_participation,
        "lowest_own_price_share": verdict.lowest_own_price_share,
        "wrong_own_price": verdict.wrong_own_price,
        "with_an_own_price": with_an_own_price(folder / "run"),
        **who_took_part(launcher, turnover.passing),
    }


def play(launcher: Launcher, counts: BrokerCounts, kills: Kills, chores: list[Callable[[], None]]) -> Figures:
    """An interval's messages are those between the record before it and its own, so the first has none.

    They include the handshakes of homes that come back from a crash. Counting ends at the first kill.
    """
    progress = Progress(launcher)
    totals: dict[int, np.ndarray] = {}
    cpu_s: list[Counter[str]] = []
    clearing_s: list[float] = []

    def watch() -> None:
        for chore in chores:
            chore()
        if 0 < len(launcher.records) <= kills.first and len(launcher.records) - 1 not in totals:
            totals[len(launcher.records) - 1] = np.array(counts.sent())
            cpu_s.append(cpu_s_by_role(launcher))
            clearing_s.append(clearing_cpu_s(launcher))
        progress.update()

    started_at = time.time()
    launcher.start()
    say(HEADING)
    behind = launcher.deliver(watch)
    progress.flush()
    sent = [
        round(int(totals[n][0, 0] - totals[n - 1][0, 0]) / counts.hosts, 2)
        if {n - 1, n} <= totals.keys()
        else None
        for n in range(len(launcher.records))
    ]
    an_interval = (
        (totals[max(totals)] - totals[min(totals)]) / max(1, max(totals) - min(totals)) / counts.hosts
    )
    first_gate_s = round(launcher.records[0].gate_closed_at - started_at, 1)
    passes = sum(record.passes for record in launcher.records[min(totals) + 1 : max(totals) + 1])
    real_home_ms = 1000 * (cpu_s[-1][_REAL] - cpu_s[0][_REAL]) / max(1, len(cpu_s) - 1)
    return {
        "cells": len(launcher.prepared.provisioned.directory.fleet.cells),
        "processes": Counter(role for role, _ in processes(launcher)),
        "real_home_cpu_ms": round(real_home_ms),
        "real_home_clearing_ms": round(1000 * (clearing_s[-1] - clearing_s[0]) / max(1, len(cpu_s) - 1), 1),
        "until_first_gate_s": first_gate_s,
        "never_delivered": behind,
        "sent_by_interval": sent,
        "brokers_took": {
            sender: {"messages": round(messages, 2), "kb": round(payload_bytes / 1000, 2)}
            for sender, (messages, payload_bytes) in zip(
                ("hosts", "servers"), an_interval.tolist(), strict=True
            )
        },
        "cpu_ms_a_pass": {
            role: round(1000 * used_s / counts.homes / passes, 3)
            for role, used_s in (cpu_s[-1] - cpu_s[0]).items()
        },
        "memory_mb_by_role": dict(memory_mb_by_role(launcher)),
        "by_tree": shares_by_tree(launcher),
    }


def processes(launcher: Launcher) -> Iterator[tuple[str, psutil.Process]]:
    """Each with its role."""
    for program in launcher.programs.values():
        if pid := launcher.nodes.pid(program.name):
            role, process = _REAL if program.agents == [REAL_HOME] else program.role, psutil.Process(pid)
            role = "swarm" if role == "host" and program.index >= launcher.emulators else role
            yield from ((role, each) for each in (process, *process.children()))


def cpu_s_by_role(launcher: Launcher) -> Counter[str]:
    used: Counter[str] = Counter()
    for role, process in processes(launcher):
        used[role] += sum(process.cpu_times()[:2])
    return used


def memory_mb_by_role(launcher: Launcher) -> Counter[str]:
    held: Counter[str] = Counter()
    for role, process in processes(launcher):
        held[role] += process.memory_full_info().pss // 10**6
    return held


def shares_by_tree(launcher: Launcher) -> list[float]:
    """Returns, for each pass that had a total, the share of its rows that trees carried."""
    logs = (launcher.run.log(f"coordinator-{number}") for number in range(launcher.options.coordinators))
    passes = (line for log in logs for line in read_lines(log) if line["event"] == "pass")
    return [round(line["by_tree"] / line["hosts"], 2) for line in passes if line.get("hosts")]


def idle(launcher: Launcher, counts: BrokerCounts, for_s: float) -> Figures:
    """For a home, in five minutes. A broker does not count pings as messages, but they are segments."""
    emulators = [process for role, process in processes(launcher) if role in ("host", "swarm")]

    def so_far() -> np.ndarray:
        cpu_ms = 1000 * sum(sum(emulator.cpu_times()[:2]) for emulator in emulators)
        real_ms = 1000 * clearing_cpu_s(launcher) * counts.homes
        messages = counts.sent(exactly=True)[0].messages * counts.homes / counts.hosts
        return np.array([messages, *counts.segments(), cpu_ms, real_ms])

    say(f"Idle for {_SETTLE_S + for_s:g} s.")
    time.sleep(_SETTLE_S)
    before = so_far()
    time.sleep(for_s)
    used = (so_far() - before) / counts.homes * _FIVE_MINUTES_S / for_s
    names = "idle_messages", "idle_segments_with_data", "idle_segments", "idle_cpu_ms", "idle_real_home_ms"
    return dict(zip(names, used.round(2).tolist(), strict=True))


def condense(summary: Summary, sent: list[float | None]) -> Figures:
    assert summary.usage
    a_pass_s = [
        took_s / max(1, passes) for took_s, passes in zip(summary.clearing_s, summary.passes, strict=True)
    ]
    by_passes: dict[int, list[float]] = {}
    for passes, messages in zip(summary.passes, sent, strict=True):
        if messages is not None:
            by_passes.setdefault(passes, []).append(messages)
    return {
        "stale": summary.stale,
        **{f"{key}_s": round(getattr(summary, f"clearing_s_{key}"), 2) for key in ("median", "p99", "worst")},
        "a_pass_median_s": round(statistics.median_low(a_pass_s), 2),
        "a_pass_worst_s": round(max(a_pass_s), 2),
        "sent_by_passes": {
            passes: round(statistics.mean(each), 2) for passes, each in sorted(by_passes.items())
        },
        "sent_by_own_count": round(summary.messages_per_home_mean or 0, 2),
        "sent_kb": round(summary.bytes_per_home_mean / 1000, 1),
        "memory_gb": round(summary.usage.peak_memory_bytes / 1e9, 2),
        "failures": summary.usage.crashes,
        "clearing_s": [round(seconds, 2) for seconds in summary.clearing_s],
        "passes": summary.passes,
    }


def with_an_own_price(run: Path) -> list[float]:
    """By interval: the share of the devices that acted on a fresh record. `check` says if any was wrong."""
    acted = ~pc.field("stale") & pc.field("acted_at").is_valid()
    rows = pq.read_table(run / "setpoints", columns=["interval", "own_price"], filters=acted)
    interval, has_one = rows["interval"].to_numpy(), rows["own_price"].is_valid().to_numpy()
    return (np.bincount(interval, has_one) / np.bincount(interval).clip(1)).round(4).tolist()


def who_took_part(launcher: Launcher, passing: set[int]) -> Figures:
    """Times taken part, and chances: a home has one in each fresh interval in which it did not crash."""
    homes = np.flatnonzero(~launcher.scenario.generator).astype(np.int32)
    far = handicaps(launcher.scenario.settings.faults, homes).far - passing
    is_emulated = launcher.host[homes] < launcher.emulators
    emulated = set(homes[is_emulated].tolist()) - passing - {REAL_HOME}
    of_the_swarm = set(homes[~is_emulated].tolist()) - passing
    groups = {
        "far_homes_took_part": far - {REAL_HOME},
        "real_home_took_part": {REAL_HOME},
        "emulated_took_part": emulated,
        "swarm_took_part": of_the_swarm,
    }
    figures = {name: [0, 0] for name in groups}
    faults = read_lines(launcher.run.root / "faults.jsonl")
    for record in (record for record in launcher.records if record.status == "fresh"):
        hit = {agent for fault in faults if fault["interval"] == record.interval for agent in fault["agents"]}
        for name, group in groups.items():
            figures[name][0] += len(group - hit - set(record.left_out.tolist()))
            figures[name][1] += len(group - hit)
    acts = {"emulated_acted_after_s": emulated, "swarm_acted_after_s": of_the_swarm}
    return figures | {name: acted_after_s(launcher, group) for name, group in acts.items() if group}


def describe(figures: Figures) -> str:
    lines = [
        "{stale} stale. Clearing: median {median_s} s, worst {worst_s} s."
        " A pass: median {a_pass_median_s} s, worst {a_pass_worst_s} s.",
        "Far homes took part {far_homes_took_part[0]} times of {far_homes_took_part[1]},"
        " and the real home {real_home_took_part[0]} of {real_home_took_part[1]}.",
        "Messages from a home, counted at the brokers, by the interval's passes: {sent_by_passes}.",
        "What the brokers took for each host in an interval, by its sender: {brokers_took}.",
        "In the worst interval, {lowest_own_price_share} of the participants had a right price of their own.",
        "The real home took {real_home_clearing_ms} ms of CPU an interval for the clearing,"
        " and {real_home_cpu_ms} with its meter's readings.",
        "The share of rows that trees carried, by pass: {by_tree}.",
        "CPU ms for a home and a pass, after the first interval: {cpu_ms_a_pass}.",
        "CPU ms for a home before the gate: {cpu_ms_before_the_gate}.",
        "CPU ms for a home from the gate to the last act: {cpu_ms_to_the_last_act}.",
        "Of that, after the commit: {cpu_ms_to_deliver}. In the 4 s after it: {cpu_ms_for_a_record}.",
        "Emulated homes took part {emulated_took_part[0]} times of {emulated_took_part[1]}. The median and"
        " the 95th centile of their acts came {emulated_acted_after_s} s after the commit.",
        "Memory: {memory_gb} GB at the peak. MB at the end: {memory_mb_by_role}.",
        "The homes' processes ran for {shares_range[0]:.0%} to {shares_range[1]:.0%} of the time that they"
        " wanted to.",
    ]
    if "swarm_acted_after_s" in figures:
        lines.append(
            "The swarm's homes took part {swarm_took_part[0]} times of {swarm_took_part[1]}, and acted after"
            " {swarm_acted_after_s} s."
        )
        lines += GENERATOR_LINES
    if "idle_messages" in figures:
        lines.append(
            "Idle, in five minutes: {idle_messages} messages. With pings, {idle_segments_with_data} TCP"
            " segments carried data, of {idle_segments}. An emulated home took {idle_cpu_ms} ms of CPU,"
            " and the real one {idle_real_home_ms}, apart from its meter's readings."
        )
    verdict = (
        ["Check clean."] if figures["promises_kept"] else ["A PROMISE WAS BROKEN:", *figures["findings"]]
    )
    kills = map(_KILL.format_map, figures["kills"])
    acts = "Seconds from the commit to the acts, by interval:", *figures["last_acts"]
    return "\n".join(
        [*waterfall_lines(figures), *acts, *(line.format(**figures) for line in lines), *kills, *verdict]
    )


def usual_emulators(arguments: argparse.Namespace) -> int:
    """Beside the swarm each has few homes, or those would be the last to bid and to act."""
    agents = PRODUCTS_SHARE * arguments.homes + arguments.generators
    return min(math.ceil(agents / 20), len(os.sched_getaffinity(0))) if arguments.swarm else 12


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--homes", type=int, default=2500)
    add("--generators", type=int, default=Recipe.generators)
    add("--intervals", type=int, default=100)
    add(
        "--emulators", type=int, help="processes, besides the real home's: 12, or one for 20 beside the swarm"
    )
    add("--brokers", type=int, default=0, help="by default as many as `hushgrid run` would start")
    add("--concentrators", type=int, help="by default one for each cell of homes")
    add("--sites", type=int, choices=(1, 3), default=1, help="each has a coordinator, an auditor and etcd")
    add("--sites-apart-ms", type=float, default=0.0, help="the round trip between the sites' servers")
    add("--spare-servers", action="store_true", help="add the homes' 30 ms to no message between servers")
    add("--cell-hosts", type=int, default=Options.cell_hosts)
    add("--period-s", type=float, help="by default intervals are back to back")
    add("--far-homes", type=float, default=0.02)
    add("--slow-disks", type=float, default=0.01)
    add("--thin-lines", type=float, default=0.01)
    add("--churn-over", choices=("clearing", "period"), default="clearing")
    add("--market", choices=MARKETS, default="usual")
    add("--consensus", choices=("tree", "gossip"), default="tree")
    add("--slow-hosts", type=int, default=STANDARD_FAULTS.slow_hosts, help="each is 50 homes")
    add("--jitter-ms", type=float, default=0.0)
    add("--real-loss", type=float, help="really drop this share of the homes' packets, and really delay them")
    add("--seed", type=int, default=11, help="draws the fleet and its faults")
    add("--idle-s", type=float, default=_FIVE_MINUTES_S, help="0 skips the idle count")
    add("--swarm", action="store_true", help="the load generator plays all but 1%% of the homes")
    add("--joining", type=int, default=0, help="so many homes enrol after each record, beyond --homes")
    add("--leaving", type=int, default=0)
    add("--starve", action="store_true", help="give each process of homes a tenth of a core")
    add("--kill", nargs="+", choices=VICTIMS, default=[], help="they take the last intervals, in turn")
    add("--down-for", type=int, default=1, help="intervals, for each victim; two more follow")
    add("--min-share", type=float, default=DEFAULT_MIN_SHARE, help="0.45 lets a small fleet lose a carrier")
    add("--out", type=Path, help="keep the scenario and the run in this new folder")
    add("--save", type=Path, help="append the figures to this JSON-lines file")
    arguments = parser.parse_args()
    arguments.emulators = arguments.emulators or usual_emulators(arguments)
    if {"site", "blackout"} & {*arguments.kill} and arguments.sites == 1:
        parser.error("--kill site and --kill blackout need --sites 3")
    if arguments.sites_apart_ms and arguments.sites == 1:
        parser.error("--sites-apart-ms needs --sites 3")
    if "carrier" in arguments.kill and (
        arguments.homes < 5000 if arguments.swarm else arguments.emulators % 5
    ):
        parser.error("--kill carrier needs a multiple of five --emulators, or with --swarm 5,000 --homes")
    has_cells = Options(cell_hosts=arguments.cell_hosts).cells_of_homes(arguments.homes)
    if (arguments.joining or arguments.leaving) and not (arguments.period_s and has_cells):
        parser.error("--joining and --leaving need --period-s, and enough --homes for several cells")
    if arguments.real_loss is not None:
        go_apart()
    git = ["git", "-C", Path(__file__).parent, "describe", "--always", "--dirty", "--exclude=*"]
    commit = subprocess.run(git, capture_output=True, text=True, check=False).stdout.strip()
    settings = {key: value for key, value in vars(arguments).items() if key not in ("out", "save")}
    with tempfile.TemporaryDirectory() as scratch:
        figures = measure(arguments.out or Path(scratch), arguments)
    print(describe(figures))
    if arguments.save:
        line = {"commit": commit, "cores": len(os.sched_getaffinity(0)), **settings, **figures}
        with arguments.save.open("a") as file:
            print(json.dumps(line, separators=(",", ":")), file=file)
    return 0 if figures["promises_kept"] and not figures["stale"] else 1


if __name__ == "__main__":
    sys.exit(main())
