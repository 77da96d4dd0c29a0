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
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from hushgrid_testbed.attack.totals import opened_sets

from hushgrid.fleet.names import Peer
from hushgrid.market.units import UNITS_PER_KW, Floats, to_units
from hushgrid.protocol import messages as m
from hushgrid_testbed.attack.controls import ON_THE_RUN
from hushgrid_testbed.attack.recorded_run import read_run
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import generate
from hushgrid_testbed.scenario.recipe import Recipe
from hushgrid_testbed.scenario.scenario import load_scenario
from hushgrid_testbed.transcripts.recorder import Entry, LogWriter, read_log
from tests.console.support import answers
from tests.console.test_real_run import HOMES, telltale_market
from tests.support import eventually, free_port
from tests.testbed.check.correct_run import write_market
from tests.testbed.cluster.runs import hushgrid, lines

FIELDS = {"attack", "control", "victims", "hit_rate", "baseline_hit_rate", "passed"}


def first_messages(run: Path) -> np.ndarray:
    shares = pq.read_table(run / "transcripts" / "secret_shares", filters=[("round", "=", 0)])
    keys = np.stack([shares["pass_id"].to_numpy(), shares["edge"].to_numpy()])
    values = pc.list_element(shares["values"], 0).to_numpy()
    return values[np.unique(keys, axis=1, return_index=True)[1]]


def test_runs_with_killed_hosts_are_recorded_whole_with_fresh_masks_and_hold(tmp_path: Path) -> None:
    scenario, runs = tmp_path / "scenario", [tmp_path / "first", tmp_path / "second"]
    faults = Faults(seed=1, agent_churn=0.02, host_churn=0.2, loss=0.01, duplicate=0.01)
    generate(scenario, Recipe(800, 10, intervals=5, hosts=5, faults=faults))
    for run in runs:
        assert hushgrid("run", scenario, "--out", run, "--record-transcripts").returncode == 0
    assert any(line["kind"] == "host_kill" for line in lines(runs[0] / "faults.jsonl"))

    for played in read_run(load_scenario(scenario), runs[0]):
        inputs, probes = played.decisive.inputs, played.decisive.kept_probes
        due_kw = np.bincount(played.bids.agent, played.bids.power_kw(probes[90]))[inputs.agent]
        assert len(due_kw) > 300 and np.abs(inputs.values[:, 90] / UNITS_PER_KW - due_kw).max() < 1e-5
        for participants, totals_kw, _ in opened_sets(played.transcripts):
            theirs = played.bids.select(participants[played.bids.agent])
            assert totals_kw == pytest.approx({at: theirs.power_kw(at).sum() for at in totals_kw}, abs=1e-3)

    # Were a key used twice, in two runs or two lives of a host, first messages would agree but for the input.
    firsts = [first_messages(run) for run in runs]
    if sum(map(len, firsts)) <= 10_001:  # a host that is killed before its first round sends none
        assert hushgrid("run", scenario, "--out", tmp_path / "third", "--record-transcripts").returncode == 0
        firsts.append(first_messages(tmp_path / "third"))
    gaps_kw = np.diff(np.sort(np.concatenate(firsts))) / UNITS_PER_KW
    assert len(gaps_kw) > 10_000 and np.mean(gaps_kw < 10) < 0.005

    attacked = hushgrid("attack", scenario, runs[0], "--json", "--top-up", 0)
    outcomes = json.loads(attacked.stdout)
    assert attacked.returncode == 0 and all(
        outcome["passed"] and outcome.keys() >= FIELDS for outcome in outcomes
    )
    assert {outcome["control"] for outcome in outcomes} == {True, False}
    assert any(outcome["attack"].startswith(ON_THE_RUN) and outcome["victims"] > 50 for outcome in outcomes)
    assert {"operator and auditor", "operator"} <= {outcome["attacker"] for outcome in outcomes}
    assert {"regression", "kinks"} <= {outcome["estimator"] for outcome in outcomes if not outcome["control"]}


def test_a_run_of_several_cells_behind_concentrators_is_recorded_and_attacked(tmp_path: Path) -> None:
    scenario, run = tmp_path / "scenario", tmp_path / "run"
    faults = Faults(seed=1, agent_churn=0.02, loss=0.01)
    generate(scenario, Recipe(900, 2, intervals=2, hosts=12, faults=faults))
    options = "--brokers", 2, "--cell-hosts", 5, "--record-transcripts"
    assert hushgrid("run", scenario, "--out", run, *options).returncode == 0
    assert "concentrator-0" in pq.read_table(run / "transcripts" / "messages")["node"].to_pylist()

    for played in read_run(load_scenario(scenario), run):
        agents, edges, inputs = played.decisive.agents, played.decisive.edges, played.decisive.inputs
        assert set(agents.cell[inputs.agent]) == {0, 1, 2}
        assert (agents.cell[edges.src] == agents.cell[edges.dst]).all()
        due_kw = np.bincount(played.bids.agent, played.bids.power_kw(played.decisive.kept_probes[90]))
        assert np.abs(inputs.values[:, 90] / UNITS_PER_KW - due_kw[inputs.agent]).max() < 1e-5
        participants, totals_kw, _ = opened_sets(played.transcripts)[-1]
        theirs = played.bids.select(participants[played.bids.agent])
        assert totals_kw and totals_kw == pytest.approx(
            {at: theirs.power_kw(at).sum() for at in totals_kw}, abs=1e-3
        )

    attacked = hushgrid("attack", scenario, run, "--json", "--top-up", 0, "--games", 0)
    on_the_run = [each for each in json.loads(attacked.stdout) if each["attack"].startswith(ON_THE_RUN)]
    assert attacked.returncode == 0 and on_the_run and all(each["hit_rate"] > 0.95 for each in on_the_run)


def test_a_log_that_a_kill_cut_short_keeps_its_whole_entries(tmp_path: Path) -> None:
    entries = [
        Entry(1.5, Peer("host", 1), True, Peer("host", 2), m.Refusal(7, "no_bids", number))
        for number in range(3)
    ]
    for entry in entries:
        LogWriter(tmp_path, "host-1")(entry)
    (path,) = (tmp_path / "7").iterdir()
    path.write_bytes(path.read_bytes()[:-3])
    assert list(read_log(path)) == entries[:2]


def found(values_kw: Floats, data: bytes) -> int:
    """As floats or fixed point in either byte order, or as text with three decimals or more."""
    words = np.concatenate([values_kw.view(np.int64), to_units(values_kw)])
    needles = np.concatenate([words, words.byteswap()])
    aligned = (np.frombuffer(data, np.int64, (len(data) - at) // 8, at) for at in range(min(8, len(data))))
    count = sum(int(np.isin(each, needles).sum()) for each in aligned)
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
    operators = held_by("nodes/coordinator-0/**/*", "setup/coordinator-0/*", "logs/*", "ledger.jsonl")
    for data in (operators, metrics.content, pcap.read_bytes()):
        assert len(data) > 1000 and found(secrets, data) == 0
    assert pcap.stat().st_size > 1_000_000
