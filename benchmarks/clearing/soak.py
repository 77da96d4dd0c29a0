"""Thousands of intervals in a row on real processes: is any feasible one stale, and does memory grow?

    python -m benchmarks.clearing.soak FOLDER [INTERVALS]

5,000 homes with 2% churn and 1% loss. The default 3,000 intervals need about 12 GB in FOLDER, which must be
new. Exits 1 if a promise is broken, a feasible interval is stale, a node dies, or a role's memory grows.
"""

import os
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil

from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario

HOMES = 5000
SAMPLES = 10
MOST_GROWTH = 1.1
"""From the third sample to the last: by then the fleet has been through a whole day."""


def resident_mb(launcher: Launcher) -> dict[str, float]:
    by_role: defaultdict[str, float] = defaultdict(float)
    for name, program in launcher.programs.items():
        by_role[program.role] += psutil.Process(launcher.nodes.pid(name)).memory_info().rss / 1e6
    return by_role


def main(folder: Path, intervals: int) -> int:
    scenario, out = folder / "scenario", folder / "run"
    scenario.mkdir(parents=True)
    generate(scenario, Recipe(HOMES, intervals=intervals, faults=Faults(seed=1, agent_churn=0.02, loss=0.01)))
    samples = []
    with Launcher(load_scenario(scenario), out, Options()) as launcher:
        launcher.start()
        for interval in np.linspace(0, intervals - 1, SAMPLES + 1).astype(int)[1:]:
            launcher.wait_for(interval)
            samples.append(resident_mb(launcher))
            memory = ", ".join(f"{role}s {mb:.1f} MB" for role, mb in samples[-1].items())
            print(f"interval {interval}: {memory}; load {os.getloadavg()[0]:.0f}", flush=True)
        launcher.finish()
    verdict = check_run(scenario, out)
    grown = [role for role, mb in samples[-1].items() if mb > MOST_GROWTH * samples[2][role]]
    print(*verdict.findings[:10], sep="\n")
    print(f"{verdict.fresh} fresh; stale: {verdict.stale}; feasible but stale: {verdict.feasible_but_stale}")
    print(f"{verdict.clearing}; lowest participation {verdict.lowest_participation:.2%}")
    print(f"deaths: {len(launcher.nodes.deaths)}; roles whose memory grew: {grown}")
    return int(not verdict.ok or bool(verdict.feasible_but_stale or launcher.nodes.deaths or grown))


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 3000))
