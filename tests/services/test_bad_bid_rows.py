"""A bad row, or a bid beyond its rating, costs only its own agent, wherever that can be told."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid.services.host.file_gateway import FileGateway
from tests.authority.enrolled import BID_HEADER, Enrolled, hushgrid
from tests.support import eventually, free_port

_AGENTS = np.array([4, 7, 8], np.int32)


def _assert_left_out(folder, left_out, said):
    bids = FileGateway(folder, unchecked=True).bids(3, _AGENTS)
    assert bids.unsound_agents().tolist() == left_out
    assert bids.p_max_kw[bids.agent != 7].tolist() == [1, 3]
    problem, *more = (folder / "problems.txt").read_text().splitlines()
    assert not more or len(left_out) > 1
    assert "row 1: " in problem and said in problem


@pytest.mark.parametrize(
    ("row", "left_out", "said"),
    [
        (b"7,ev,1,0,0,0,3,9", [7], "8 cells"),
        (b"7,ev,1,0,0,0,0,3", [7], "8 cells"),
        (b"7,ev,1,0,0,3", [7], "6 cells"),
        (b'7,"ev,1,0,0,0,3', [7], "stray quote"),
        (b'"7,ev,1,0,0,0,3', [7], "stray quote"),
        (b"7,caf\xe9,1,0,0,0,3", [7], "UTF-8"),
        (b"7,ev,1\xff,0,0,0,3", [7], "p_max_kw"),
        (b"7,ev,1,0,0,0,soon", [7], "interval"),
        (b"7," + b"e" * 200_000 + b",1,0,0,0,3", [7], "too long"),
    ],
    ids=lambda value: repr(value)[:24],
)
def test_a_bad_row_costs_only_its_own_agent(tmp_path, row, left_out, said):
    lines = [
        f"{BID_HEADER},interval".encode(),
        b"4,base,1,1,0,0,3",
        row,
        b'8,"a, b",3,3,0,0,3',
        b"7,base,2,2,0,0,3",
        b"",
    ]
    (tmp_path / "bids.csv").write_bytes(b"\r\n".join(lines))
    _assert_left_out(tmp_path, left_out, said)


@pytest.mark.parametrize("row", [b"-7,ev,1,0,0,0,3", b"seven,ev,1,0,0,0,3", b"\x00\xff"])
def test_with_no_checks_a_row_with_no_agent_may_be_anyones(tmp_path, row):
    rows = [b"7,base,2,2,0,0,3", row, b"7,pump,2,2,0,0,3", b"4,base,1,1,0,0,3", b"8,base,3,3,0,0,3", b""]
    (tmp_path / "bids.csv").write_bytes(b"\r\n".join([f"{BID_HEADER},interval".encode(), *rows]))
    _assert_left_out(tmp_path, [4, 7, 8], "so all agents are left out")


@pytest.mark.parametrize(
    ("agent", "device", "left_out", "said"),
    [(None, b"ev", [4, 7, 8], "agent is"), (7, b"caf\xe9", [7], "UTF-8")],
)
def test_it_is_the_same_in_parquet(tmp_path, agent, device, left_out, said):
    columns = {name: [2.0, 2.0, 2.0, 1.0, 3.0] for name in BID_HEADER.split(",")}
    devices = pa.array([b"base", device, b"pump", b"base", b"base"]).view(pa.string())
    columns |= {"agent": [7, agent, 7, 4, 8], "device": devices}
    pq.write_table(pa.table(columns), tmp_path / "bids.parquet")
    _assert_left_out(tmp_path, left_out, said)


@pytest.mark.processes
def test_homes_that_bid_beyond_their_rating_are_left_out_and_told(tmp_path):
    with Enrolled(tmp_path, 6, "--period-s", 2) as enrolled:
        gateway, home = enrolled.machine("host-1") / "bids", enrolled.machine("host-5")
        with (gateway / "bids.csv").open("a") as bids:
            bids.write("6,base,50000,50000,0,0\n7,ev,150,0,-900,-900\n")
        enrolled.enroll("retire 27-30")
        for machine in home.parent.iterdir():
            (machine / "directory.signed").write_bytes((enrolled.grid / "directory.signed").read_bytes())
        meter = "[devices.base]\nmax_kw = 500\nfallback_kw = 420"
        (home / "home.toml").write_text(f'host = "node.toml"\n[mqtt]\nport = {free_port()}\n{meter}\n')
        enrolled.start("auditor-0", "coordinator-0", *(f"host-{number}" for number in range(5)))
        enrolled.run("host-5", "home", "home.toml")

        eventually((gateway / "setpoints.csv").exists)
        assert (gateway / "problems.txt").exists()
        enrolled.await_fresh(48)
        assert (
            "agent 6 is left out: its rows add up to over its rating of 100 kW"
            in (gateway / "problems.txt").read_text()
        )
        assert "agent 7 has its bid cut" in (gateway / "problems.txt").read_text()
        eventually(
            lambda: "beyond its rating of 100 kW" in hushgrid("home", home / "home.toml", "--status")[1]
        )
