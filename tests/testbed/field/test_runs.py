"""Whole runs in which every agent is a host of its own."""

import json
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.faults.injection import CHURN_PERIOD_S, Faults
from hushgrid_testbed.field.faults import crashes, handicaps
from hushgrid_testbed.field.slow_disk import FSYNC_S
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.support import eventually
from tests.testbed.cluster.runs import assert_checks_clean, callers, hushgrid, lines, processes

HOMES, GENERATORS = 30, 6


def made(tmp_path: Path, intervals: int, faults: Faults, **more: int) -> tuple[Path, Path]:
    generate(tmp_path / "scenario", Recipe(HOMES, GENERATORS, intervals, faults=faults, **more))
    return tmp_path / "scenario", tmp_path / "run"


@pytest.mark.processes(minutes=1)
def test_homes_crash_alone_and_are_back_for_the_next_interval(tmp_path: Path) -> None:
    faults = Faults(agent_churn=0.04, host_churn=0.04, loss=0.01, duplicate=0.01, reorder=0.01, delay_ms=5)
    scenario, out = made(tmp_path, 3, faults)
    result = hushgrid("run", scenario, "--out", out, "--field", "--hosts", 2)
    assert result.returncode == 0, result.stdout + result.stderr
    assert_checks_clean(scenario, out)
    records, hit = lines(out / "ledger.jsonl"), lines(out / "faults.jsonl")
    assert {record["status"] for record in records} == {"fresh"}
    assert {fault["kind"] for fault in hit} == {"agent_crash", "host_kill"}
    for record in records:
        crashed = {
            home for fault in hit if fault["interval"] == record["interval"] for home in fault["agents"]
        }
        assert crashed == {crash.home for crash in crashes(faults, np.arange(HOMES), record["interval"])}
        assert set(record["left_out"]) <= crashed
    hosts = [process for process in processes(out).values() if process["role"] == "host"]
    assert sorted(agent for host in hosts for agent in host["agents"]) == list(range(HOMES + GENERATORS))
    summary = json.loads((out / "summary.json").read_text())
    assert len(hosts) == 2 and not summary["usage"]["deaths"]
    assert summary["messages_per_home_mean"] > 6


@pytest.mark.processes(minutes=1)
def test_far_homes_slow_disks_and_thin_lines_take_part(tmp_path: Path) -> None:
    faults = Faults(far_homes=0.05, slow_disks=0.05, thin_lines=0.05)
    scenario, out = made(tmp_path, 1, faults)
    assert hushgrid("run", scenario, "--out", out, "--field").returncode == 0
    assert_checks_clean(scenario, out)
    (record,) = lines(out / "ledger.jsonl")
    assert (record["status"], record["left_out"], lines(out / "faults.jsonl")) == ("fresh", [], [])
    assert record["committed_at"] - record["gate_closed_at"] > FSYNC_S  # a bid counts only once it is saved


@pytest.mark.processes(minutes=1)
def test_churn_that_is_spread_over_the_period_strikes_each_home_at_its_own_moment(tmp_path: Path) -> None:
    faults = Faults(agent_churn=1.0, churn_over="period")
    scenario, out = made(tmp_path, 1, faults)
    due_s = {crash.home: crash.moment * CHURN_PERIOD_S for crash in crashes(faults, np.arange(HOMES), 0)}
    with Launcher(load_scenario(scenario), out, Options(field=True)) as launcher:
        launcher.start()
        record = launcher.wait_for(0)
        eventually(lambda: read_lines(launcher.run.notes(0)), min(due_s.values()) + 60)
        launcher.finish()
    assert_checks_clean(scenario, out)
    hit = lines(out / "faults.jsonl")
    assert record.status == "fresh" and 0 < len(hit) < HOMES
    assert all(fault["at"] - record.gate_closed_at > due_s[fault["agents"][0]] - 0.1 for fault in hit)


@pytest.mark.processes(minutes=1)
def test_each_home_has_its_own_connection_and_outlives_its_emulator(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 3, Faults(delay_ms=20), hosts=6)
    with Launcher(load_scenario(scenario), out, Options(field=True, brokers=1)) as launcher:
        launcher.start()
        launcher.wait_for(0)
        ends = psutil.Process(launcher.nodes.pid("host-1")).net_connections()
        launcher.nodes.kill("host-1")
        launcher.finish()
    assert [f"{end.raddr.ip}:{end.raddr.port}" for end in ends] == [launcher.brokers[0].address] * 6
    assert_checks_clean(scenario, out)
    assert launcher.records[-1].status == "fresh" and not len(launcher.records[-1].left_out)
    assert set(pq.read_table(out / "setpoints" / "host-1.parquet")["interval"].to_pylist()) >= {0, 2}


@pytest.mark.processes(minutes=1)
def test_a_dead_broker_excuses_only_its_own_homes(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 3, Faults(delay_ms=20), hosts=2)
    with Launcher(load_scenario(scenario), out, Options(field=True)) as launcher:
        launcher.start()
        launcher.wait_for(0)
        broker = psutil.Process(launcher.nodes.pid("broker-1"))
        port = int(launcher.brokers[1].address.rpartition(":")[2])
        nodes = sum(end.laddr.port == port for end in callers(broker))
        launcher.nodes.kill("broker-1")
        launcher.finish()
    assert_checks_clean(scenario, out)
    excused = {agent for fault in lines(out / "faults.jsonl") for agent in fault["agents"]}
    assert nodes - 3 <= len(excused) <= nodes  # the coordinator has connections too


@pytest.mark.processes(minutes=1)
def test_a_concentrator_that_is_killed_in_mid_clearing_costs_no_home_its_place(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 4, Faults(delay_ms=100), hosts=2)
    with Launcher(load_scenario(scenario), out, Options(field=True, cell_hosts=10)) as launcher:
        launcher.start()
        cells = launcher.prepared.provisioned.directory.fleet.host_cell
        homes = np.flatnonzero(cells == 1).tolist()
        disk = launcher._disks[launcher.host[homes[0]]]
        eventually(lambda: disk.all_hold(homes[:1], "passes", 1))
        launcher.nodes.kill("concentrator-0")
        killed_at = time.time()
        launcher.finish()
    assert_checks_clean(scenario, out)
    records = lines(out / "ledger.jsonl")
    assert np.bincount(cells).tolist() == [GENERATORS, 10, 10, 10]
    assert all(record["status"] == "fresh" and len(record["leaves"]) > 1 for record in records)
    assert records[1]["gate_closed_at"] < killed_at < records[1]["committed_at"]
    assert [record["left_out"] for record in records] == [[]] * 4


@pytest.mark.processes(minutes=1)
@pytest.mark.parametrize(
    ("faults", "recipe", "flags", "complaint"),
    [
        (Faults(), {"hosts": 4, "diameter": 2}, ["--field"], "links.parquet"),
        (Faults(slow_hosts=1), {}, ["--field"], "each is 50 homes"),
        (Faults(far_homes=0.1), {}, [], "run it with --field"),
    ],
)
def test_a_scenario_that_does_not_fit_is_refused(
    tmp_path: Path, faults: Faults, recipe: dict[str, int], flags: list[str], complaint: str
) -> None:
    scenario, out = made(tmp_path, 1, faults, **recipe)
    result = hushgrid("run", scenario, "--out", out, *flags)
    assert result.returncode == 2 and complaint in result.stderr and not out.exists()


@pytest.mark.parametrize("seed", range(20))
def test_whom_the_faults_hit(seed: int) -> None:
    faults = Faults(seed, agent_churn=0.02, slow_hosts=2, slow_delay_ms=1, far_homes=0.02)
    faults = replace(faults, slow_disks=0.03, thin_lines=0.04, liars=5)
    groups = *handicaps(faults, np.arange(1000)), faults.liars_among(np.arange(1000))
    assert [*map(len, groups)] == [100, 20, 30, 40, 5] and len(set().union(*groups)) == 195
    assert sorted(crash.reset for crash in crashes(faults, np.arange(1000), 3)) == [False] * 10 + [True] * 10
