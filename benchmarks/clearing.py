"""Time the main job on one machine: `python benchmarks/clearing.py CASE...`, or `all`.

Each case makes a fleet, clears it on real processes with TLS, full-size masks and fsync, and is then held
against the promises by `hushgrid check`. The first interval and the price jumps count like any other.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

STANDARD = "--faults standard --price-jumps"
CASES = {
    "50k": f"--homes 50000 --hosts 32 --intervals 24 {STANDARD}",
    "50k-long": f"--homes 50000 --hosts 32 --intervals 300 {STANDARD}",
    "400k": f"--homes 400000 --hosts 32 --intervals 24 {STANDARD}",
    "2m": f"--homes 2000000 --hosts 32 --intervals 6 {STANDARD}",
    "no-stall": f"--homes 400000 --hosts 32 --intervals 24 {STANDARD} --slow-hosts 0",
    "one-each": f"--homes 90 --generators 10 --hosts 100 --intervals 24 {STANDARD}",
    "uneven": f"--homes 50000 --hosts 32 --uneven 1000 --intervals 24 {STANDARD}",
    "diameter": f"--homes 50000 --hosts 200 --diameter 45 --intervals 6 {STANDARD} --delay-ms 30",
}
HUSHGRID = [sys.executable, "-m", "hushgrid.cli"]


def measure(case: str, arguments: argparse.Namespace) -> dict[str, object]:
    with tempfile.TemporaryDirectory() as folder:
        scenario, run = Path(folder, "scenario"), Path(folder, "run")
        fleet = [*CASES[case].split(), "--seed", str(arguments.seed), *arguments.scenario.split()]
        subprocess.run([*HUSHGRID, "scenario", scenario, *fleet], check=True)
        subprocess.run([*HUSHGRID, "run", scenario, "--out", run, *arguments.run.split()], check=True)
        kept = subprocess.run([*HUSHGRID, "check", scenario, run], check=False).returncode == 0
        figures: dict[str, object] = {"case": case, "promises_kept": kept}
        if arguments.clarabel:
            solver = [sys.executable, Path(__file__).with_name("clarabel_market.py"), scenario]
            figures["central"] = subprocess.run(solver, check=True, capture_output=True, text=True).stdout
        if arguments.passes:
            lines = map(json.loads, (run / "logs" / "coordinator-0.log").read_text().splitlines())
            figures["timeline"] = "\n".join(
                f"{line['interval']}.{line['pass']} {line['probes']} probes: "
                + " ".join(f"{kind[:3]} {start:.2f}-{end:.2f}" for kind, start, end in line["waits_s"])
                for line in lines
                if "waits_s" in line
            )
        return figures | json.loads((run / "summary.json").read_text())


def describe(figures: dict) -> str:
    usage, passes = figures["usage"], figures["passes"]
    return (
        f"{figures['case']}: median {figures['clearing_s_median']:.2f} s, "
        f"p99 {figures['clearing_s_p99']:.2f} s, worst {figures['clearing_s_worst']:.2f} s, "
        f"{figures['stale']} stale, passes {statistics.mean(passes):.2f} (most {max(passes)}), "
        f"rounds a pass {sum(figures['rounds']) / sum(passes):.0f}, "
        f"{usage['cpu_ms_per_home_interval']:.3f} ms CPU and "
        f"{figures['bytes_per_home_mean'] / 1000:.1f} kB a home, "
        f"{usage['peak_memory_bytes'] / 1e9:.1f} GB, "
        f"{'check clean' if figures['promises_kept'] else 'A PROMISE WAS BROKEN'}"
        f"\n{figures.get('central', '')}{figures.get('timeline', '')}"
    ).strip()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=[*CASES, "all"])
    parser.add_argument("--seed", type=int, default=1, help="draws the fleet")
    parser.add_argument("--scenario", default="", help="more flags for `hushgrid scenario`, in one string")
    parser.add_argument("--run", default="", help="more flags for `hushgrid run`, in one string")
    parser.add_argument("--clarabel", action="store_true", help="also solve one interval centrally")
    parser.add_argument(
        "--passes", action="store_true", help="show when the coordinator waited, and for what"
    )
    parser.add_argument("--save", type=Path, help="append each case's figures to this JSON-lines file")
    arguments = parser.parse_args()
    results = [measure(case, arguments) for case in (CASES if "all" in arguments.cases else arguments.cases)]
    for figures in results:
        print(describe(figures))
        if arguments.save:
            with arguments.save.open("a") as file:
                print(json.dumps(figures), file=file)
    return 0 if all(figures["promises_kept"] for figures in results) else 1


if __name__ == "__main__":
    sys.exit(main())
