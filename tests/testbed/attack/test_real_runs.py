"""Transcripts, disks and packets of real processes."""

import json
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx
import numpy as np
import pyarrow.parquet as pq
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.units import Floats
from hushgrid.proof import UNITS_PER_KW, Row
from hushgrid.protocol import messages as m
from hushgrid_testbed.attack.controls import ON_THE_RUN
from hushgrid_testbed.attack.recorded_run import read_run
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import generate
from hushgrid_testbed.scenario.recipe import Recipe
from hushgrid_testbed.scenario.scenario import load_scenario
from hushgrid_testbed.transcripts.recorder import Entry, append_to_log, read_log
from tests.console.support import answers
from tests.privacy.telltale import HOMES, telltale_market
from tests.support import eventually, free_port
from tests.testbed.check.correct_run import write_market
from tests.testbed.cluster.runs import hushgrid, lines

FIELDS = {"attack", "control", "victims", "hit_rate", "baseline_hit_rate", "passed"}


def check_recorded_whole(played) -> None:
    """Each input is its members' bids, and each exact total that of its set."""
    prices = played.decisive.kept_probes
    power_kw = np.array(
        [np.bincount(played.bids.agent, played.bids.power_kw(price)) for price in prices[1:-1]]
    )
    for member in played.decisive.inputs:
        input_kw = [cell / UNITS_PER_KW for cell in Row(member.input).cells()[1:-1]]
        assert np.abs(input_kw - power_kw[:, member.agents].sum(axis=1)).max() < 1e-5
    participants, totals_kw, _ = played.opened_sets[-1]
    theirs = played.bids.select(participants[played.bids.agent])
    assert totals_kw and totals_kw == pytest.approx(
        {at: theirs.power_kw(at).sum() for at in totals_kw}, abs=1e-3
    )


@pytest.mark.processes(minutes=2)
def test_runs_whose_homes_crash_are_recorded_whole_with_fresh_masks_and_hold(tmp_path: Path) -> None:
    scenario, runs = tmp_path / "scenario", [tmp_path / "first", tmp_path / "second"]
    faults = Faults(seed=1, agent_churn=0.04, loss=0.01, duplicate=0.01)
    generate(scenario, Recipe(100, 4, intervals=2, faults=faults))
    settings = (scenario / "scenario.toml").read_text()
    for key, price in ("price_floor", 10.0), ("price_cap", 160.0):  # a short grid is cheaper to prove
        settings = re.sub(f"{key} = .*", f"{key} = {price}", settings)
    (scenario / "scenario.toml").write_text(settings)
    masks, seeds = [], []
    for run in runs:
        assert hushgrid("run", scenario, "--out", run, "--field", "--record-transcripts").returncode == 0
        edges = []
        for played in read_run(load_scenario(scenario), run):
            check_recorded_whole(played)
            edges += [edge for transcript in played.transcripts for edge in transcript.edges]
        masks += [Row(edge.mask).cell(0) for edge in edges]
        seeds.append({edge.seed for edge in edges})
    assert any(line["kind"] == "agent_crash" for line in lines(runs[0] / "faults.jsonl"))
    assert len({*masks}) == len(masks) > 2000 and seeds[0].isdisjoint(seeds[1])

    attacked = hushgrid("attack", scenario, runs[0], "--json", "--top-up", 0, "--games", 1)
    outcomes = json.loads(attacked.stdout)
    assert attacked.returncode == 0 and all(
        outcome["passed"] and outcome.keys() >= FIELDS for outcome in outcomes
    )
    assert {outcome["control"] for outcome in outcomes} == {True, False}
    assert any(outcome["attack"].startswith(ON_THE_RUN) and outcome["victims"] > 5 for outcome in outcomes)
    assert {"operator and auditor", "operator"} <= {outcome["attacker"] for outcome in outcomes}
    assert {"regression", "kinks"} <= {outcome["estimator"] for outcome in outcomes if not outcome["control"]}


@pytest.mark.processes(minutes=2)
def test_hosts_that_are_killed_use_no_mask_twice(tmp_path: Path) -> None:
    scenario, edges = tmp_path / "scenario", []
    faults = Faults(seed=1, agent_churn=0.02, host_churn=0.2, loss=0.01, duplicate=0.01)
    generate(scenario, Recipe(800, 10, intervals=5, hosts=5, faults=faults))
    for run in tmp_path / "first", tmp_path / "second":
        assert hushgrid("run", scenario, "--out", run, "--record-transcripts").returncode == 0
        assert any(line["kind"] == "host_kill" for line in lines(run / "faults.jsonl"))
        for played in read_run(load_scenario(scenario), run):
            edges += [edge for transcript in played.transcripts for edge in transcript.edges]
    assert len({Row(edge.mask).cell(0) for edge in edges}) == len(edges) > 50


@pytest.mark.processes(minutes=2)
def test_a_run_of_several_cells_behind_concentrators_is_recorded_and_attacked(tmp_path: Path) -> None:
    scenario, run = tmp_path / "scenario", tmp_path / "run"
    faults = Faults(seed=1, agent_churn=0.02, host_churn=0.1, loss=0.01)
    generate(scenario, Recipe(900, 2, intervals=2, hosts=12, faults=faults))
    options = "--brokers", 2, "--cell-hosts", 5, "--record-transcripts"
    assert hushgrid("run", scenario, "--out", run, *options).returncode == 0
    assert "concentrator-0" in pq.read_table(run / "transcripts" / "messages")["node"].to_pylist()

    for played in read_run(load_scenario(scenario), run):
        cell_of = {agent.host: agent.cell for agent in played.decisive.agents}
        assert {cell_of[member.host] for member in played.decisive.inputs} == {0, 1, 2}
        assert all(cell_of[edge.src] == cell_of[edge.dst] for edge in played.decisive.edges)
        check_recorded_whole(played)
    assert any(line["kind"] == "host_kill" for line in lines(run / "faults.jsonl"))

    attacked = hushgrid("attack", scenario, run, "--json", "--top-up", 0, "--games", 0)
    on_the_run = [each for each in json.loads(attacked.stdout) if each["attack"].startswith(ON_THE_RUN)]
    assert attacked.returncode == 0 and on_the_run and all(each["hit_rate"] > 0.95 for each in on_the_run)


def test_a_log_that_a_kill_cut_short_keeps_its_whole_entries(tmp_path: Path) -> None:
    entries = [Entry(1.5, Peer("host", 1), True, Peer("host", 2), m.HandIn(7, number)) for number in range(3)]
    for entry in entries:
        append_to_log(tmp_path, entry)
    (path,) = (tmp_path / "7").iterdir()
    path.write_bytes(path.read_bytes()[:-3])
    assert list(read_log(path)) == entries[:2]


def found(values_kw: Floats, data: bytes) -> int:
    """As floats in either byte order, as a row's cells, or as text with three decimals or more."""
    floats = np.concatenate([values_kw.view(np.int64), values_kw.view(np.int64).byteswap()])
    cells = np.floor(values_kw * (UNITS_PER_KW >> 40)).astype(
        np.int64
    )  # without the five bytes that rounding moves
    aligned = (np.frombuffer(data, np.int64, (len(data) - at) // 8, at) for at in range(min(8, len(data))))
    count = sum(int(np.isin(each, np.concatenate([floats, cells])).sum()) for each in aligned)
    for whole, decimals in re.findall(rb"(?<![0-9.])([0-9]{3,4})\.([0-9]{3,})", data):
        count += np.abs(values_kw - float(whole + b"." + decimals)).min() <= max(10.0 ** -len(decimals), 1e-7)
    return count


@contextmanager
def capture(path: Path, ports: list[int]) -> Iterator[None]:
    command = ["tcpdump", "-i", "lo", "-n", "--immediate-mode", "-U", "-B", "65536", "-w", "-"]
    with path.open("wb") as file:
        wanted = " or ".join(f"port {port}" for port in ports)
        with subprocess.Popen([*command, wanted], stdout=file, stderr=subprocess.PIPE) as tcpdump:
            try:
                assert tcpdump.stderr and b"listening" in tcpdump.stderr.readline(), (
                    "tcpdump needs CAP_NET_RAW"
                )
                yield
            finally:
                tcpdump.terminate()


@pytest.mark.processes(minutes=2)
def test_no_bid_or_setpoint_is_on_the_coordinators_side_or_on_the_wire(tmp_path: Path) -> None:
    market, out, pcap = telltale_market(), tmp_path / "run", tmp_path / "packets.pcap"
    scenario = load_scenario(write_market(tmp_path / "scenario", market))
    options, planted_kw = Options(hosts=3, http=f"127.0.0.1:{free_port()}"), np.array([123.456789])
    with Launcher(scenario, out, options) as launcher, socket.socket(type=socket.SOCK_DGRAM) as clear:
        ports = [int(address.rpartition(":")[2]) for address in launcher.addresses.values()]
        with capture(pcap, ports):
            launcher.start()
            launcher.deliver()
            clear.sendto(planted_kw.tobytes(), ("127.0.0.1", ports[0]))
            eventually(lambda: found(planted_kw, pcap.read_bytes()))
        url, _, token = launcher.prepared.console_links[0].partition("/?token=")
        eventually(lambda: answers(url))
        metrics = httpx.get(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"}).raise_for_status()
        launcher.collect()
    assert not (out / "transcripts").exists()
    assert "--record-transcripts" in hushgrid("attack", scenario.folder, out).stderr

    setpoints = pq.read_table(out / "setpoints", filters=[("agent", "<", HOMES)])
    by_home = setpoints.group_by(["interval", "agent"]).aggregate([("setpoint_kw", "sum")])
    bids = [number for rows in market.rows for row in rows if row.agent < HOMES for number in row[2:]]
    secrets = np.concatenate(
        [bids, setpoints["setpoint_kw"].to_numpy(), by_home["setpoint_kw_sum"].to_numpy()]
    )
    secrets = secrets[secrets != 0]

    def held_by(*patterns: str) -> bytes:
        return b"".join(path.read_bytes() for each in patterns for path in out.glob(each) if path.is_file())

    assert found(secrets, held_by("nodes/host-0/**/*")) > HOMES
    assert found(secrets, f"power {secrets[0]:.3f} kW".encode()) == 1
    assert found(secrets, int(secrets[0] * UNITS_PER_KW).to_bytes(16, "little", signed=True)) == 1
    operators = held_by("nodes/coordinator-0/**/*", "setup/coordinator-0/*", "logs/*", "ledger.jsonl")
    for data in (operators, metrics.content, pcap.read_bytes()):
        assert len(data) > 1000 and found(secrets, data) == 0
    assert pcap.stat().st_size > 1_000_000
