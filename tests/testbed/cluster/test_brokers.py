"""Whole runs through real NATS servers, and through a hostile broker."""

import json
import sys
import zlib
from pathlib import Path

import psutil
import pytest

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.support import eventually
from tests.testbed.cluster.runs import assert_checks_clean, hushgrid, lines, processes

pytestmark = pytest.mark.processes(minutes=1)

ROOT = Path(__file__).parents[3]


def made(tmp_path: Path, intervals: int, *flags: object) -> tuple[Path, Path]:
    size = "--homes", 300, "--generators", 12, "--hosts", 8, "--intervals", intervals
    assert hushgrid("scenario", tmp_path / "scenario", *size, *flags).returncode == 0
    return tmp_path / "scenario", tmp_path / "run"


def await_a_pass(launcher: Launcher, interval: int) -> None:
    journal = launcher.run.journal(0) / "passes"
    eventually(lambda: len(list(journal.glob("[0-9]*"))) > interval)


def test_a_run_with_the_standard_faults_keeps_every_promise(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 4, "--faults", "standard", "--price-jumps")
    result = hushgrid("run", scenario, "--out", out, "--brokers", 3)
    assert result.returncode == 0, result.stdout + result.stderr
    assert_checks_clean(scenario, out)
    assert {record["status"] for record in lines(out / "ledger.jsonl")} == {"fresh"}
    assert processes(out)["broker-2"]["role"] == "broker"


@pytest.mark.parametrize(
    ("fault", "victims"),
    [("kill", [1]), ("pause", [0]), ("kill", [0, 1, 2])],
    ids=["killed", "the leader's frozen", "all restarted"],
)
def test_a_fault_of_brokers_in_mid_clearing_costs_no_interval(
    tmp_path: Path, fault: str, victims: list[int]
) -> None:
    scenario, out = made(tmp_path, 4, "--delay-ms", 10)
    with Launcher(load_scenario(scenario), out, Options(brokers=3)) as launcher:
        launcher.start()
        await_a_pass(launcher, 1)
        nodes = [name for name in launcher.programs if name.startswith(("host", "coordinator"))]
        ends = [each for name in nodes for each in psutil.Process(launcher.nodes.pid(name)).net_connections()]
        for victim in victims:
            getattr(launcher.nodes, fault)(f"broker-{victim}")
        launcher.deliver()
        summary = launcher.collect()
    assert "LISTEN" not in {end.status for end in ends}
    assert summary.stale == 0 and not len(launcher.records[-1].left_out)
    assert {line["kind"] for line in lines(out / "faults.jsonl")} <= {"broker_kill", "broker_stall"}
    assert_checks_clean(scenario, out)


def test_a_broker_that_reads_replays_and_rewrites_learns_nothing_and_causes_no_wrong_answer(
    tmp_path: Path,
) -> None:
    scenario, out = made(tmp_path, 4)
    with Launcher(load_scenario(scenario), out, Options(brokers=1)) as launcher:
        broker, folder = launcher.programs["broker-0"], launcher.run.setup / "broker-0"
        broker.argv = [sys.executable, "-m", "tests.transport.hostile_broker", str(folder), "0.03"]
        broker.env = {"PYTHONPATH": str(ROOT)}
        launcher.start()
        summary = launcher.finish()
    verdict = hushgrid("check", scenario, out).stdout
    assert summary.stale == 0 and all(f"kept    promise {number}" in verdict for number in (1, 2, 3, 4)), (
        verdict
    )
    dropped = [json.loads(log.read_text().splitlines()[-1])["dropped"] for log in out.glob("logs/host-*")]
    assert {"forged", "replayed"} <= set().union(*dropped)
    seen = (folder / "seen").read_bytes()
    assert not any(word in seen for word in (b"Shares", b"Announce", b"secret"))
    assert len(zlib.compress(seen[-1 << 22 :], 1)) > 0.95 * len(seen[-1 << 22 :])
