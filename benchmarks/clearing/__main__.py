"""Time the main job on one machine: `python -m benchmarks.clearing CASE...`, or `all`.

Each case makes a fleet, clears it on real processes with TLS, full-size masks and fsync, and is then held
against the promises by `hushgrid check`. The first interval and the price jumps count like any other.
Exits 1 if a promise is broken, an interval is stale, or the host at half speed is left out.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.clearing import half_speed

Figures = dict[str, Any]


class Case(NamedTuple):
    scenario: str
    run: str = ""
    clarabel: bool = False
    half_speed: bool = False


STANDARD = "--faults standard --price-jumps"
SMALL = f"--homes 50000 --hosts 32 {STANDARD}"
FULL = f"--homes 400000 --hosts 32 {STANDARD}"
CASES = {
    "400k": Case(f"{FULL} --intervals 24", clarabel=True),
    "400k-broker": Case(f"{FULL} --intervals 24", run="--brokers 4"),
    "no-stall": Case(f"{FULL} --intervals 24 --slow-hosts 0"),
    "inelastic": Case(f"{FULL} --intervals 24 --inelastic"),
    "half-speed": Case(f"{FULL} --intervals 12", half_speed=True),
    "2m": Case(f"--homes 2000000 --hosts 32 --intervals 6 {STANDARD}"),
    "50k": Case(f"{SMALL} --intervals 24"),
    "50k-broker": Case(f"{SMALL} --intervals 24", run="--brokers 2"),
    "50k-long": Case(f"{SMALL} --intervals 300"),
    "no-jumps": Case("--homes 50000 --hosts 32 --intervals 24 --faults standard"),
    "gossip": Case(f"{SMALL} --intervals 6", run="--consensus gossip"),
    "gossip-1": Case(f"{SMALL} --intervals 6", run="--consensus gossip --set fanout=1"),
    "gossip-4": Case(f"{SMALL} --intervals 6", run="--consensus gossip --set fanout=4"),
    "gather": Case(f"{SMALL} --intervals 6"),
    "one-each": Case(f"--homes 90 --generators 10 --hosts 100 --intervals 24 {STANDARD}"),
    "uneven": Case(f"{SMALL} --uneven 1000 --intervals 24"),
    "diameter": Case(f"--homes 50000 --hosts 200 --diameter 45 --intervals 6 {STANDARD} --delay-ms 30"),
}


def measure(name: str, arguments: argparse.Namespace) -> Figures:
    case, hushgrid = CASES[name], [arguments.python, "-m", "hushgrid.cli"]
    figures: Figures = {"case": name, "label": arguments.label, "seed": arguments.seed}
    with tempfile.TemporaryDirectory() as folder:
        scenario, run = Path(folder, "scenario"), Path(folder, "run")
        fleet = f"{case.scenario} --seed {arguments.seed} {arguments.scenario}".split()
        subprocess.run([*hushgrid, "scenario", scenario, *fleet], check=True)
        flags = f"{case.run} {arguments.run}".split()
        with subprocess.Popen([*hushgrid, "run", scenario, "--out", run, *flags]) as cluster:
            if case.half_speed:
                figures["slowed_host_stopped"] = round(half_speed.throttle_until_done(cluster), 3)
        if cluster.returncode:
            raise SystemExit(f"{name}: the run failed")
        figures["promises_kept"] = subprocess.run([*hushgrid, "check", scenario, run]).returncode == 0
        figures |= condense(json.loads((run / "summary.json").read_text()))
        records = map(json.loads, (run / "ledger.jsonl").read_text().splitlines())
        figures["answers_by"] = dict(Counter(record.get("consensus") for record in records))
        if case.half_speed:
            figures["slowed_host_took_part"] = round(half_speed.least_share_taking_part(scenario, run), 3)
        if case.clarabel and not arguments.no_clarabel:
            figures |= solve_centrally(scenario)
        if arguments.passes:
            print_passes(run)
    return figures


def condense(summary: Figures) -> Figures:
    usage, passes = summary["usage"], summary["passes"]
    return {
        "homes": summary["homes"],
        "stale": summary["stale"],
        **{f"{key}_s": round(summary[f"clearing_s_{key}"], 2) for key in ("median", "p99", "worst")},
        "passes_mean": round(statistics.mean(passes), 2),
        "passes_most": max(passes),
        "rounds_a_pass": round(sum(summary["rounds"]) / max(1, sum(passes))),
        "cpu_ms": round(usage["cpu_ms_per_home_interval"], 3),
        "sent_kb": round(summary["bytes_per_home_mean"] / 1000, 1),
        "memory_gb": round(usage["peak_memory_bytes"] / 1e9, 1),
        "clearing_s": [round(seconds, 2) for seconds in summary["clearing_s"]],
    }


def solve_centrally(scenario: Path) -> Figures:
    solver = [sys.executable, "-m", "benchmarks.clearing.clarabel_market", scenario]
    said = subprocess.run(solver, check=True, capture_output=True, text=True).stdout
    print(said)
    return {f"{name.lower()}_s": float(s) for name, s in re.findall(r"^(\w+) +([\d.]+) s", said, re.M)}


def print_passes(run: Path) -> None:
    for line in map(json.loads, (run / "logs" / "coordinator-0.log").read_text().splitlines()):
        if line["event"] == "pass":
            print("{interval}.{pass}: {probes} probes, {took_s} s, {outcome}".format(**line))


def describe(figures: Figures) -> str:
    line = (
        "{case}: median {median_s:.2f} s, p99 {p99_s:.2f} s, worst {worst_s:.2f} s, {stale} stale, "
        "passes {passes_mean:.2f} (most {passes_most}), rounds a pass {rounds_a_pass}, "
        "{cpu_ms:.3f} ms CPU and {sent_kb} kB a home, {memory_gb} GB, "
    )
    if "clarabel_s" in figures:
        line += "Clarabel {clarabel_s} s, "
    if "slowed_host_took_part" in figures:
        line += "at least {slowed_host_took_part:.1%} of the slowed host in every record, "
    return line.format(**figures) + ("check clean" if figures["promises_kept"] else "A PROMISE WAS BROKEN")


def passed(figures: Figures) -> bool:
    return figures["promises_kept"] and not figures["stale"] and figures.get("slowed_host_took_part", 1) > 0.9


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cases", nargs="+", choices=[*CASES, "all"])
    add("--seed", type=int, default=11, help="draws the fleet; the price search was tuned on 1 to 5")
    add("--scenario", default="", help="more flags for `hushgrid scenario`, in one string")
    add("--run", default="", help="more flags for `hushgrid run`, in one string")
    add("--python", default=sys.executable, help="another checkout's interpreter, to time that checkout")
    add("--no-clarabel", action="store_true", help="skip the central solve of the 400k case")
    add("--passes", action="store_true", help="show each pass's ladder, time and outcome")
    add("--save", type=Path, help="append each case's figures to this JSON-lines file")
    add("--label", default="", help="saved with the figures, to tell variants apart")
    arguments = parser.parse_args()
    results = []
    for name in CASES if "all" in arguments.cases else arguments.cases:
        results.append(measure(name, arguments))
        if arguments.save:
            with arguments.save.open("a") as file:
                print(json.dumps(results[-1], separators=(",", ":")), file=file)
    print(*map(describe, results), sep="\n")
    return 0 if all(map(passed, results)) else 1


if __name__ == "__main__":
    sys.exit(main())
