"""A fleet of several cells on real processes, with homes that flood or lie.

    python -m benchmarks.field.bad_homes [--homes 3000] [--cell-hosts 750] [--period-s 30] [CASE...]

In a flood, one home of cell 1 runs `tests.transport.flooder` against both its brokers, aimed at its cell and
the concentrators. It starts just before a gate, and never stops dialling; `none` is the control.
In `lies`, one home in every cell plays each of the `MISDEEDS` for an interval.
Odd and even cells are on different pairs of brokers. Prints a JSON line for each case.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.transport.broker_memory import peak_mb
from hushgrid.fleet.names import Peer, parse_peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Node, World
from hushgrid.transport.guard import CUT_OFF
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.node import await_release
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.faults.misdeeds import MISDEEDS, Misbehaving, Misdeed
from hushgrid_testbed.field.emulator import serve
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.testbed.cluster.runs import hushgrid

FLOODS = ("none", "tiny", "huge", "crowd", "idle_crowd")
ROOT = Path(__file__).parents[2]

_GENERATORS = 6
_BROKERS = 6
_FLOODED_INTERVALS = 3
_BEFORE_THE_GATE_S = 0.2
_LIARS_FILE = "liars.json"


class _Liar(Misbehaving):
    """It is honest in the first interval, and takes the next misdeed with each record.

    With `false_sum` it takes the lie out of its row only once it is examined. So the lie reaches the total
    even if its branch is late for its parent, and the cell asks for the row instead.
    """

    def __init__(self, world: World, misdeeds: Sequence[Misdeed]) -> None:
        super().__init__(world, None)
        self._by_interval = dict(enumerate(misdeeds, 1))
        self._examined_in: int | None = None

    def overhear(self, node: Node) -> Node:
        receive = node.receive

        def hear(peer: Peer, message: m.Message) -> None:
            if isinstance(message, m.Ask):
                self._examined_in = message.plan if message.evidence else self._examined_in
            receive(peer, message)

        node.receive = hear  # type: ignore[method-assign]
        return node

    def _covered_up(self, hand_in: m.HandIn) -> m.HandIn:
        keeps_the_lie = self.misdeed == "false_sum" and hand_in.plan != self._examined_in
        return hand_in if keeps_the_lie else super()._covered_up(hand_in)

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        super().send(peers, message)
        if isinstance(message, m.Acted):
            self.misdeed = self._by_interval.get(message.next_interval)


def emulate(root: str, name: str) -> None:
    run = RunFolder(Path(root))
    liars = json.loads((run.setup / _LIARS_FILE).read_text())

    def wrap(home: str, world: World, build: Callable[[World], Node]) -> Node:
        if home not in liars:
            return build(world)
        liar = _Liar(world, liars[home])
        return liar.overhear(build(liar))

    await_release(run, name)
    serve(run, parse_peer(name).number, wrap)


def launcher_for(folder: Path, homes: int, intervals: int, emulators: int, **options: Any) -> Launcher:
    generate(folder / "scenario", Recipe(homes, _GENERATORS, intervals, faults=Faults(delay_ms=30)))
    settings = Options(emulators, field=True, brokers=_BROKERS, concentrators=2, **options)
    return Launcher(load_scenario(folder / "scenario"), folder / "run", settings)


def finish(launcher: Launcher, folder: Path, bad: list[int], kind: str) -> dict[str, Any]:
    last = launcher.scenario.settings.intervals - 1
    launcher.faults.append({"interval": 1, "until": last, "kind": kind, "agents": bad, "at": time.time()})
    for program in launcher.programs.values():  # one that is cut off gets no records
        program.agents = [agent for agent in program.agents if agent not in bad]
    launcher.deliver()
    brokers_mb = [peak_mb(launcher.nodes.pid(f"broker-{number}")) for number in range(_BROKERS)]
    deaths = len(launcher.nodes.deaths)
    launcher.collect()
    directory, records = launcher.prepared.provisioned.directory, launcher.records
    cell_of = directory.fleet.cell_of
    passes = [line for line in read_lines(launcher.run.log("coordinator-0")) if line["event"] == "pass"]
    return {
        "cell_pairs": directory.cell_pairs,
        "status": [record.reason or "fresh" for record in records],
        "commit_s": [round(record.committed_at - record.gate_closed_at, 1) for record in records],
        "passes": [record.passes for record in records],
        "passes_lost": [
            line["outcome"] for line in passes if line["outcome"] not in ("decided", "price_missed")
        ],
        "honest_left_out_by_cell": [
            Counter(map(cell_of, np.setdiff1d(record.left_out, bad).tolist())) for record in records
        ],
        "restarts": deaths,
        "brokers_peak_mb": brokers_mb,
        "check": hushgrid("check", folder / "scenario", folder / "run").returncode,
    }


def lies(
    folder: Path, homes: int, cell_hosts: int, emulators: int, misdeeds: Sequence[Misdeed] = MISDEEDS
) -> dict[str, Any]:
    with launcher_for(folder, homes, len(misdeeds) + 1, emulators, cell_hosts=cell_hosts) as launcher:
        fleet = launcher.prepared.provisioned.directory.fleet
        liars = [fleet.cell(cell).host_numbers[-1] for cell in fleet.cells if cell]
        (launcher.run.setup / _LIARS_FILE).write_text(json.dumps({f"host-{n}": misdeeds for n in liars}))
        script = f"import sys; sys.path[0] = {str(ROOT)!r}; from benchmarks.field.bad_homes import emulate; "
        for name in (f"host-{number}" for number in range(emulators)):
            arguments = f"emulate({str(launcher.run.root)!r}, {name!r})"
            launcher.programs[name].argv = [sys.executable, "-c", script + arguments]
        launcher.start()
        figures = finish(launcher, folder, liars, "liar")
    left_out = [len(np.intersect1d(record.left_out, liars)) for record in launcher.records]
    return {"misdeeds": [None, *misdeeds], "liars": len(liars), "liars_left_out": left_out, **figures}


def flood(
    folder: Path, kind: str, homes: int, cell_hosts: int, emulators: int, period_s: float
) -> dict[str, Any]:
    options = {"cell_hosts": cell_hosts, "period_s": period_s}
    with (
        launcher_for(folder, homes, 1 + _FLOODED_INTERVALS, emulators, **options) as launcher,
        ExitStack() as stack,
    ):
        home = launcher.prepared.provisioned.directory.fleet.cell(1).host_numbers[-1]
        argv = [sys.executable, "-m", "tests.transport.flooder", launcher.run.config(f"host-{home}"), kind]
        launcher.start()
        flooder = stack.enter_context(
            subprocess.Popen([*argv, "concentrator", "host", "--when-told"], cwd=ROOT, stdin=subprocess.PIPE)
        )
        stack.callback(flooder.kill)
        gate_at = launcher.wait_for(0).gate_closed_at + period_s
        time.sleep(max(0.0, gate_at - _BEFORE_THE_GATE_S - time.time()))
        began_at = time.time()
        assert flooder.stdin
        if kind != "none":
            flooder.stdin.close()
        launcher.wait_for(_FLOODED_INTERVALS)
        status = hushgrid("status", launcher.run.config("coordinator-0")).stdout
        figures = finish(launcher, folder, [home], "misbehaving")
    logs = (launcher.run.log(f"broker-{number}").read_text().splitlines() for number in range(_BROKERS))
    cuts = [json.loads(line) for lines in logs for line in lines if CUT_OFF in line]
    return {
        "flooder": f"host-{home}",
        "cut_off": [[cut["peer"], cut["reason"], round(cut["at"] - began_at, 1)] for cut in cuts],
        "named_in_status": f"host {home} was cut off" in status,
        **figures,
    }


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("cases", nargs="*", default=[*FLOODS, "lies"])
    parser.add_argument("--homes", type=int, default=3000)
    parser.add_argument("--cell-hosts", type=int, default=750)
    parser.add_argument("--emulators", type=int, default=3)
    parser.add_argument("--period-s", type=float, default=30)
    settings = vars(parser.parse_args())
    commit = subprocess.check_output(["git", "describe", "--always", "--dirty"], cwd=ROOT, text=True).strip()
    cases, period_s = settings.pop("cases"), settings.pop("period_s")
    for case in cases:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            figures = (
                lies(folder, **settings)
                if case == "lies"
                else flood(folder, case, **settings, period_s=period_s)
            )
        print(json.dumps({"commit": commit, "case": case, **settings, **figures}), flush=True)


if __name__ == "__main__":
    main()
