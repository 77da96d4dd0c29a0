"""Plays thousands of short intervals on real processes, and says which of them grow.

    python -m benchmarks.growth FOLDER [--intervals 2000] [--homes 60] [--period-s S] [--sites 3]

The fleet has two cells, brokers, etcd and a real `hushgrid home`. Homes crash and messages
are lost, as in the standard faults, but nothing is slow. It prints what each role used in each fifth of the
run, and any objects that kept growing. It exits 1 if a promise is broken, a node dies, or a role's memory,
open files or threads were over a tenth higher in the last fifth than in the one before.
"""

import argparse
import os
import signal
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.field.real_home import REAL_HOME, real_home, with_the_real_home
from benchmarks.growth.census import risers
from benchmarks.growth.use import Use, use_of
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.services.host.config import HostConfig
from hushgrid.transport.config import load_config, write_config
from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.stage import append_line, read_lines
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.recipe import DEFAULT_MIN_SHARE, Recipe, sample_bids
from hushgrid_testbed.scenario.scenario import Settings, load_scenario, write_scenario

_PARTS, _SAMPLES_A_PART = 5, 20
_MOST_GROWTH = 1.1
_LEVELS = "memory_mb", "open_files", "threads"
_LEAST_BYTES_SHOWN = 2000
_GENERATORS = 4
_FLOOR, _CAP = 50.0, 100.0  # a small fleet bids on the whole grid, which this keeps to 400 prices
_SILENCE_S = 0.4  # or the wait for dead homes would be most of an interval

Samples = dict[str, list[Use]]
"""By role. Its processes are added up."""


def write_market(folder: Path, homes: int, intervals: int) -> None:
    """The real home has host 1, and an emulator has the rest."""
    settings = Settings(
        name="growth",
        intervals=intervals,
        price_floor=_FLOOR,
        price_cap=_CAP,
        min_share=DEFAULT_MIN_SHARE,
        faults=replace(STANDARD_FAULTS, slow_hosts=0),
    )
    agents = np.arange(homes + _GENERATORS)
    bids = map(with_the_real_home, sample_bids(Recipe(homes, _GENERATORS, intervals)))
    write_scenario(folder, settings, agents >= homes, bids, (agents == REAL_HOME).astype(np.int32))


def play(launcher: Launcher) -> Samples:
    roles = {name: program.role for name, program in launcher.programs.items() if program.role != "host"}
    roles["host-1"] = "home"
    _let_the_home_forget(launcher)
    counted = [
        name for name, role in roles.items() if role == "home" or (role != "broker" and name.endswith("-0"))
    ]
    for name in counted:
        program, file = launcher.programs[name], str(_census_file(launcher, name))
        after = program.argv.index("-m") + 1
        program.argv[after:after] = "benchmarks.growth.counted", file
        program.env = {"PYTHONPATH": os.pathsep.join(sys.path)}  # and no emulator's allocator for the home
    launcher.start()
    samples, turns = defaultdict[str, list[Use]](list), _PARTS * _SAMPLES_A_PART
    for turn in range(1, turns + 1):
        interval = max(0, turn * launcher.scenario.settings.intervals // turns - 1)
        launcher.wait_for(interval)
        uses = {name: use_of(launcher, name) for name in roles}
        append_line(launcher.run.root / "use.jsonl", {"interval": interval, **uses})
        for role in {*roles.values()}:
            samples[role].append(Use(*np.sum([uses[name] for name in uses if roles[name] == role], axis=0)))
        for name in counted if turn % _SAMPLES_A_PART == _SAMPLES_A_PART - 1 else ():
            os.kill(launcher.nodes.pid(name), signal.SIGUSR1)
    return samples


def _let_the_home_forget(launcher: Launcher) -> None:
    """It keeps a day's journal, as in a deployment. `check` is told that the rest is gone."""
    path, kept = launcher.run.config(f"host-{REAL_HOME}"), HostConfig(number=0).keep_intervals
    write_config(path, replace(load_config(path, HostConfig), keep_intervals=kept))
    if (gone := launcher.scenario.settings.intervals - kept) > 0:
        wipe = {"interval": 0, "until": gone, "kind": "disk_wipe", "agents": [REAL_HOME], "at": time.time()}
        launcher.faults.append(wipe)


def _census_file(launcher: Launcher, name: str) -> Path:
    return launcher.run.root / f"{name}.census"


def by_part(samples: list[Use], intervals: int) -> dict[str, np.ndarray]:
    """A level is the part's median. CPU is for an interval, and the rest are as the part ended."""
    columns = dict(zip(Use._fields, np.array(samples).T.reshape(-1, _PARTS, _SAMPLES_A_PART), strict=True))
    figures = {
        key: np.median(each, axis=1) if key in _LEVELS else each[:, -1] for key, each in columns.items()
    }
    figures["cpu_ms"] = np.diff(figures.pop("cpu_s"), prepend=0) * 1000 * _PARTS / intervals
    return figures


def describe(launcher: Launcher, figures: dict[str, dict[str, np.ndarray]]) -> Iterator[str]:
    for role, own in sorted(figures.items()):
        yield f"{role}: " + "; ".join(f"{key} {_listed(values)}" for key, values in own.items())
    took_s = [record.committed_at - record.gate_closed_at for record in launcher.records]
    medians_ms = (1000 * np.median(part) for part in np.array_split(took_s, _PARTS))
    yield f"Median ms until the commit: {_listed(medians_ms)}"
    for name in launcher.programs:
        counts = [*map(Counter, read_lines(_census_file(launcher, name)))]
        if len(counts) == _PARTS:
            yield f"Objects of {name}: {_listed(each.total() / 1000 for each in counts)} kB"
            yield from (f"  {line}" for line in risers(counts[1:], _LEAST_BYTES_SHOWN))


def _listed(values: Iterable[float]) -> str:
    return ", ".join(f"{each:.0f}" if each >= 10 or each == int(each) else f"{each:.1f}" for each in values)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="a new one, which keeps the run")
    parser.add_argument("--intervals", type=int, default=2000)
    parser.add_argument("--homes", type=int, default=60)
    parser.add_argument("--period-s", type=float, help="by default intervals are back to back")
    parser.add_argument("--sites", type=int, choices=(1, 3), default=1)
    given = parser.parse_args()
    scenario, run = given.folder / "scenario", given.folder / "run"
    write_market(scenario, given.homes, given.intervals)
    options = Options(
        field=True,
        swarm=True,
        ledger="etcd",
        cell_hosts=given.homes // 2,
        period_s=given.period_s,
        tuning=Tuning(silence_s=_SILENCE_S),
        coordinators=given.sites,
        auditors=given.sites,
        sites=given.sites,
    )
    with Launcher(load_scenario(scenario), run, options) as launcher, real_home(launcher):
        figures = {role: by_part(own, given.intervals) for role, own in play(launcher).items()}
        print(*describe(launcher, figures), sep="\n", flush=True)
        launcher.finish()
    grown = [
        f"{role}'s {key}"
        for role, own in figures.items()
        for key in _LEVELS
        if own[key][-1] > _MOST_GROWTH * own[key][-2]
    ]
    verdict, died = check_run(scenario, run), [death.name for death in launcher.nodes.deaths]
    print(f"{verdict.fresh} fresh. Grown: {grown}. Died: {died}.", *verdict.findings[:10], sep="\n")
    return int(bool(grown or died or not verdict.ok))


if __name__ == "__main__":
    sys.exit(main())
