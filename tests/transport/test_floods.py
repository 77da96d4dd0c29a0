"""A home that floods or sends rubbish is named and left out, and the interval is fresh."""

import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid.fleet.broker_servers import GUARD_KEY_FILE
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import Scenario, load_scenario
from tests.support import eventually
from tests.testbed.cluster.runs import hushgrid

ROOT = Path(__file__).parents[2]
HOME, ITS_HOST, NAME = 0, 4, "host-4"
HONEST = ["coordinator-0", *(f"host-{number}" for number in range(ITS_HOST))]


def with_one_home_on_its_own_host(folder: Path) -> Scenario:
    generate(folder, Recipe(homes=300, generators=12, intervals=200, hosts=ITS_HOST))
    agents = pq.read_table(folder / "agents.parquet")
    host = agents["host"].to_numpy().copy()
    host[HOME] = ITS_HOST
    pq.write_table(
        agents.drop_columns("host").append_column("host", pa.array(host)), folder / "agents.parquet"
    )
    return load_scenario(folder)


def cuts(launcher: Launcher, node: str) -> list[str]:
    return [line for line in launcher.run.log(node).read_text().splitlines() if "cut off a host" in line]


@pytest.mark.processes
@pytest.mark.parametrize(
    ("kind", "offence", "brokers"),
    [
        ("tiny", "flooding", 0),
        ("rubbish", "sending rubbish", 0),
        ("tiny", "flooding", 2),
        ("unknown", "flooding", 0),
    ],
)
def test_only_the_flooder_is_left_out_and_it_is_named(
    tmp_path: Path, kind: str, offence: str, brokers: int
) -> None:
    scenario = with_one_home_on_its_own_host(tmp_path / "scenario")
    with Launcher(scenario, tmp_path / "run", Options(period_s=2, brokers=brokers)) as launcher:
        for key in launcher.run.setup.glob(f"broker-*/{GUARD_KEY_FILE}"):
            key.unlink()  # each node must be able to defend itself
        launcher.start()
        launcher.wait_for(0)
        launcher.nodes.kill(NAME, hold=True)
        argv = [sys.executable, "-m", "tests.transport.flooder", launcher.run.config(NAME), kind]
        flooder = subprocess.Popen([*argv, "coordinator", "host"], cwd=ROOT)
        try:
            named = f"host {ITS_HOST} was cut off: {offence}"
            eventually(lambda: named in hushgrid("status", launcher.run.config("coordinator-0")).stdout, 90)
            eventually(lambda: all(cuts(launcher, node) for node in HONEST))
            launcher.poll()
            last = launcher.wait_for(len(launcher.records))
        finally:
            flooder.kill()
            flooder.wait()
    assert {record.status for record in launcher.records} == {"fresh"}
    assert last.left_out.tolist() == [HOME]
    assert {agent for record in launcher.records for agent in record.left_out.tolist()} == {HOME}
    assert all(f'"{NAME}"' in line for node in HONEST for line in cuts(launcher, node))


@pytest.mark.processes
def test_one_that_floods_only_hosts_is_named_too(tmp_path: Path) -> None:
    scenario = with_one_home_on_its_own_host(tmp_path / "scenario")
    with Launcher(scenario, tmp_path / "run", Options(period_s=2, brokers=0)) as launcher:
        launcher.start()
        launcher.wait_for(0)
        launcher.nodes.kill(NAME, hold=True)
        argv = [sys.executable, "-m", "tests.transport.flooder", launcher.run.config(NAME), "tiny", "host"]
        with subprocess.Popen(argv, cwd=ROOT) as flooder:
            try:
                eventually(lambda: any(cuts(launcher, node) for node in HONEST))
                launcher.poll()
                launcher.wait_for(len(launcher.records) + 1)
                status = hushgrid("status", launcher.run.config("coordinator-0")).stdout
            finally:
                flooder.kill()
    assert f"host {ITS_HOST} was cut off" in status
