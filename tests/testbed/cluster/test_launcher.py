"""`hushgrid run` on real processes, judged by `hushgrid check`."""

import json
import os
import random
import signal
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid_testbed.cluster.launcher import Launcher, RunFailed
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.support import PATIENCE_S, eventually
from tests.testbed.cluster.runs import (
    assert_checks_clean,
    hushgrid,
    lines,
    made,
    processes,
    running,
    state,
    wipe_and_kill,
)

pytestmark = pytest.mark.processes(minutes=2)


def test_a_run_with_faults_writes_every_file(tmp_path: Path) -> None:
    faults = Faults(agent_churn=0.02, host_churn=0.15, loss=0.01, duplicate=0.01, reorder=0.01, delay_ms=1)
    scenario, out = made(tmp_path, 4, faults, hosts=8)
    result = hushgrid("run", scenario, "--out", out)
    assert result.returncode == 0, result.stdout + result.stderr
    assert_checks_clean(scenario, out)
    assert [record["status"] for record in lines(out / "ledger.jsonl")] == ["fresh"] * 4
    assert {fault["kind"] for fault in lines(out / "faults.jsonl")} == {"agent_crash", "host_kill"}
    assert sorted(agent for node in processes(out).values() for agent in node["agents"]) == list(range(312))
    assert pq.read_table(out / "setpoints").schema.field("hash").type == pa.string()
    summary = json.loads((out / "summary.json").read_text())
    assert 0 < summary["bytes_per_home_mean"] <= summary["bytes_per_home_max"]
    assert len(summary["clearing_s"]) == 4 and min(summary["clearing_s"]) > 0
    assert summary["usage"]["cpu_s"] > 0 and not summary["usage"]["crashes"]
    assert not list(out.rglob("feed"))


def test_sigkill_at_random_moments_loses_and_repeats_nothing(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 12)
    rng = random.Random(1)
    with Launcher(load_scenario(scenario), out, Options()) as launcher:
        launcher.start()
        for interval, victim in enumerate(["coordinator-0", "host-1", "coordinator-0", "host-4"] * 2):
            launcher.wait_for(interval)
            time.sleep(rng.uniform(0, 0.3))
            launcher.nodes.kill(victim)
        seen = list(launcher.records)
        summary = launcher.finish()
    assert summary.usage and summary.usage.deaths["coordinator-0"] and not summary.usage.crashes
    assert launcher.records[: len(seen)] == seen and summary.stale == 0
    assert_checks_clean(scenario, out)


def test_a_host_that_an_outsider_wipes_and_kills_is_restarted(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 8)
    with running(scenario, out, "--period-s", 1.5) as launcher:
        victim = wipe_and_kill(out, "host-2")
        assert launcher.wait(PATIENCE_S) == 0
    assert processes(out)["host-2"]["pid"] != victim["pid"]
    assert_checks_clean(scenario, out)
    faults = lines(out / "faults.jsonl")
    assert {"host_kill", "disk_wipe"} <= {fault["kind"] for fault in faults}
    assert all(fault["agents"] == victim["agents"] for fault in faults)
    assert 7 in pq.read_table(out / "setpoints" / "host-2.parquet")["interval"].to_pylist()
    gates_at = [record["gate_closed_at"] for record in lines(out / "ledger.jsonl")]
    assert gates_at[0] % 1.5 == 0 and gates_at == [gates_at[0] + 1.5 * interval for interval in range(8)]


def test_a_paused_host_is_noted_and_gets_the_last_record(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 4)
    with Launcher(load_scenario(scenario), out, Options()) as launcher:
        launcher.start()
        launcher.wait_for(0)
        launcher.nodes.pause("host-3")
        assert set(launcher.programs["host-3"].agents) <= set(launcher.wait_for(3).left_out)
        launcher.finish()
    assert_checks_clean(scenario, out)
    assert 3 in pq.read_table(out / "setpoints" / "host-3.parquet")["interval"].to_pylist()


def test_a_run_on_etcd_outlives_a_coordinator_and_a_member(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 4)
    with Launcher(load_scenario(scenario), out, Options(coordinators=2, ledger="etcd")) as launcher:
        launcher.start()
        launcher.wait_for(0)
        for victim in ("ledger-1", "coordinator-0"):
            launcher.nodes.kill(victim, hold=True)
        launcher.wait_for(2)
        assert launcher.finish().stale == 0
    assert_checks_clean(scenario, out)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher(tmp_path: Path, number: signal.Signals) -> None:
    scenario, out = made(tmp_path, 500, hosts=3)
    with running(scenario, out) as launcher:
        pids = [node["pid"] for node in processes(out).values()]
        os.kill(pids[-1], signal.SIGSTOP)
        launcher.send_signal(number)
        assert launcher.wait(PATIENCE_S) in (-number, 128 + number)
    if number == signal.SIGKILL:
        eventually(lambda: set(map(state, pids)) == {"X"})
    else:
        assert set(map(state, pids)) == {"X"} and not list(out.rglob("feed"))


def test_a_node_that_cannot_start_fails_the_run_with_its_reason(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 1, hosts=1)
    with Launcher(load_scenario(scenario), out, Options()) as launcher:
        launcher.run.config("coordinator-0").write_text("nonsense")
        launcher.start()
        with pytest.raises(RunFailed, match=r"(?s)coordinator-0 fails each time.*node\.toml"):
            launcher.finish()


def test_a_bad_bid_in_the_last_interval_is_refused_before_anything_starts(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 3)
    bids = pq.read_table(scenario / "bids.parquet").to_pydict()
    bids["price_lo"][-1] = float("nan")
    pq.write_table(pa.table(bids), scenario / "bids.parquet")
    result = hushgrid("run", scenario, "--out", out)
    assert result.returncode == 2 and f"bids.parquet row {len(bids['agent']) - 1}:" in result.stderr
    assert not out.exists()


def test_a_stale_interval_is_unmistakable_and_still_a_success(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 1, hosts=1)
    result = hushgrid("run", scenario, "--out", out, "--deadline-s", 1e-6)
    assert result.returncode == 0 and "*** STALE: deadline ***" in result.stdout


def test_a_folder_that_is_not_empty_is_left_alone(tmp_path: Path) -> None:
    scenario, _ = made(tmp_path, 1)
    result = hushgrid("run", scenario, "--out", scenario)
    assert result.returncode == 2 and "not an empty folder" in result.stderr
    assert len(list(load_scenario(scenario).each_interval())) == 1
