"""The load generator, against the product's own code and its servers."""

from pathlib import Path
from unittest.mock import Mock, patch

import numpy as np
import pytest

from benchmarks.field.town import write_town
from benchmarks.field.turnover import Turnover
from hushgrid.system.errors import BadInput
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.swarm import with_the_swarm
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.protocol.support import LONG_WAIT_S
from tests.testbed.cluster.runs import assert_checks_clean, hushgrid, lines
from tools.swarm import build


@pytest.mark.processes
def test_its_homes_clear_among_the_products_own_and_come_back_from_crashes(tmp_path: Path) -> None:
    faults = Faults(agent_churn=0.05, loss=0.01, duplicate=0.01, reorder=0.01, delay_ms=5, far_homes=0.05)
    scenario, out = tmp_path / "scenario", tmp_path / "run"
    generate(scenario, Recipe(60, 6, 3, faults=faults))
    result = hushgrid("run", scenario, "--out", out, "--field", "--swarm", "--cell-hosts", 30)
    assert result.returncode == 0, result.stdout + result.stderr
    assert_checks_clean(scenario, out)
    field = RunFolder(out).read_plan().field
    (process,) = field.swarm
    homes, records = set(field.agents_of(process)), lines(out / "ledger.jsonl")
    assert len(homes) > 50 and {record["status"] for record in records} == {"fresh"}
    crashed = [set(), set(), set()]
    for fault in lines(out / "faults.jsonl"):
        crashed[fault["interval"]].update(fault["agents"])
    assert crashed[0] & homes
    assert all(set(record["left_out"]) <= crashed[record["interval"]] for record in records)


@pytest.mark.processes
def test_its_homes_follow_a_new_directory_by_which_some_join_and_others_leave(tmp_path: Path) -> None:
    town = Mock(homes=60, generators=6, intervals=2, joining=12, emulators=1, seed=3, market="usual")
    town.configure_mock(
        jitter_ms=0,
        far_homes=0,
        slow_disks=0,
        thin_lines=0,
        slow_hosts=0,
        churn_over="clearing",
        real_loss=None,
        spare_servers=False,
        min_share=0.75,
    )
    write_town(scenario := tmp_path / "scenario", town)
    options = Options(field=True, swarm=True, cell_hosts=30, period_s=16 + LONG_WAIT_S)
    with Launcher(load_scenario(scenario), out := tmp_path / "run", options) as launcher:
        turnover = Turnover(launcher, joining=12, leaving=3)
        launcher.start()
        assert launcher.deliver(turnover.tend) == []
        launcher.collect()
    assert_checks_clean(scenario, out)
    assert [(each.status, each.homes_enrolled) for each in launcher.records] == [("fresh", 60), ("fresh", 69)]


def test_every_cell_keeps_a_hundredth_of_its_homes_for_the_products_code() -> None:
    agents = np.arange(7000)
    cell, generator = np.where(agents < 30, 0, 1 + agents % 3), agents < 30
    process = with_the_swarm((agents % 4).astype(np.int32), cell, generator)
    is_emulated = process < 4
    assert is_emulated[generator].all()
    assert all(0.01 <= is_emulated[cell == each].mean() < 0.02 for each in (1, 2, 3))
    assert np.bincount(process).all()


def test_a_cell_is_played_by_several_processes_that_each_have_as_many_homes() -> None:
    agents = np.arange(20_000)
    cell = agents % 8
    with patch("os.sched_getaffinity", return_value=range(8)):
        process = with_the_swarm(np.zeros(len(agents), np.int32), cell, agents < 1)
    assert np.ptp(np.bincount(process)[1:]) <= 4
    assert all(len({*process[cell == each]} - {0}) in (4, 5, 6) for each in range(8))


@pytest.mark.processes
def test_a_missing_compiler_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(build, "_BUILT", tmp_path)
    monkeypatch.setenv("CC", str(tmp_path / "no-compiler"))
    with pytest.raises(BadInput, match="a C compiler"):
        build.built()


@pytest.mark.parametrize("options", [{}, {"field": True, "record_transcripts": True}])
def test_what_it_cannot_play_is_refused(options: dict[str, bool]) -> None:
    with pytest.raises(BadInput, match="--swarm"):
        Options(swarm=True, **options)
