"""From an invitation to a battery that follows the market, in two commands. See `make wheel-test`."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from hushgrid.fleet.identity import read_certificate
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.services.home.config import load_home
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.sunspec import SimulatedBattery
from tests.authority.accounts import invite, table
from tests.authority.enrolled import COORDINATOR, hushgrid
from tests.authority.joining import HOSTS, PERIOD_S, running
from tests.cli.support import committed_kw
from tests.support import PATIENCE_S, eventually, free_broker, free_port

pytestmark = pytest.mark.processes(minutes=1)

HOMES_COMMAND = os.environ.get("HUSHGRID_AT_HOME") or Path(sys.executable).with_name("hushgrid")
AGENT = 5 * HOSTS + 1
CERTIFICATE_S = 12 * PERIOD_S


def test_a_home_goes_from_an_invitation_to_a_battery_that_follows_and_outlives_its_certificate(tmp_path):
    """The fleet has cells, a concentrator and two pairs of brokers. Nobody copies a file."""
    home = tmp_path / "home"
    home.mkdir()
    larger = f"brokers {free_broker()} {free_broker()}", f"concentrator --address 127.0.0.1:{free_port()}"
    with running(tmp_path, *larger) as board, SimulatedBattery(soc_percent=30) as battery:
        board.serve("--days", CERTIFICATE_S / 86_400)
        (invitation,) = board.invite()

        join = [HOMES_COMMAND, "join", invitation, "--sunspec", f"127.0.0.1:{battery.port}"]
        joined = subprocess.run(
            [*join, "--wait-s", str(PATIENCE_S)], cwd=home, capture_output=True, text=True
        )
        assert joined.returncode == 0 and "The connection works" in joined.stdout, joined.stderr
        first_ends_at = read_certificate(home / "node.crt").not_valid_after_utc.timestamp()
        with (tmp_path / "home.log").open("w") as log:
            agent = subprocess.Popen([HOMES_COMMAND, "home", "home.toml"], cwd=home, stdout=log, stderr=log)
        journal = home / "data/journal"

        def records_with_it() -> list[dict]:
            out = tmp_path / "ledger.jsonl"
            out.unlink(missing_ok=True)
            hushgrid("ledger", "export", board.machine(COORDINATOR) / "node.toml", "--out", out)
            records = [json.loads(line) for line in out.read_text().splitlines()]
            enrolled = [each for each in records if each["homes_enrolled"] == AGENT]
            return [each for each in enrolled if each["status"] == "fresh" and AGENT not in each["left_out"]]

        def takes_part_after(moment: float) -> bool:
            return any(each["gate_closed_at"] > moment for each in records_with_it())

        try:
            followed_kw = eventually(lambda: battery.setpoint_kw)
            assert battery.timeout_s
            assert not [each for each in psutil.Process(agent.pid).net_connections() if not each.raddr]
            eventually(lambda: takes_part_after(first_ends_at + 1), meanwhile=lambda: time.sleep(0.5))
        finally:
            agent.terminate()
            code = agent.wait()
        records = records_with_it()
        keys = [(home / "node.key").read_bytes(), invitation.encode()]

    assert code == 0 and "Traceback" not in (tmp_path / "home.log").read_text()
    setpoints_kw = []
    for record in records:
        saved = FileJournal(journal, None).load("bids", record["interval"])
        setpoints_kw.append(
            committed_kw(Frozen.from_bytes(record["interval"], saved).whole, record, "battery")
        )
        assert record["homes_kw"] == pytest.approx(2 * (record["homes"] - 1) + setpoints_kw[-1], abs=0.1)
    assert followed_kw > 0 and any(abs(followed_kw - each) < 0.01 for each in setpoints_kw)
    assert board.register.directory.fleet.cell_of(HOSTS) > 0
    elsewhere = [path for folder in ("grid", "machines") for path in (tmp_path / folder).rglob("*")]
    assert not any(key in path.read_bytes() for key in keys for path in elsewhere if path.is_file())


def test_a_device_that_cannot_be_read_costs_no_invitation_and_the_file_that_is_written_loads(tmp_path):
    with running(tmp_path) as board, SimulatedBattery() as first, SimulatedBattery(max_kw=3) as second:
        board.serve()
        join = "join", board.invite()[0], "--dir", tmp_path / "home", "--wait-s", PATIENCE_S
        before = board.books
        for wrong in (
            f"--sunspec 127.0.0.1:{free_port()}",
            "--sunspec a:b",
            "--sunspec a/256",
            "--page 8480",
        ):
            code, printed = hushgrid(*join, *wrong.split())
            assert code == 2 and wrong.split()[0][2:] in printed.lower(), printed
        assert board.books == before and not (tmp_path / "home").exists()
        devices = f"--sunspec 127.0.0.1:{first.port} --sunspec 127.0.0.1:{second.port}/1 --page"
        code, printed = hushgrid(*join, *devices.split())
    assert code == 0, printed
    config = load_home(tmp_path / "home/home.toml")
    assert [(each.name, each.port.model.max_kw) for each in config.devices] == [
        ("battery", 5),
        ("battery_2", 3),
    ]
    assert config.page.password and config.host.timetable.period_s == PERIOD_S
    for name in ("home.toml", "node.key", "broker.jwt"):
        assert (tmp_path / "home" / name).stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("is_away", [False, True])
def test_a_new_box_takes_over_a_running_home_and_then_its_member_moves_out(tmp_path, is_away):
    """Nobody copies a file or restarts a node, and the old box is left running.

    One that is away as it is replaced never gets the directory that says so. Only the broker tells it.
    """
    with (
        running(tmp_path) as board,
        SimulatedBattery(soc_percent=30) as old,
        SimulatedBattery(soc_percent=30) as new,
    ):
        board.serve()

        def start(name: str, row: dict, battery: SimulatedBattery) -> None:
            join = "join", row["invitation"], "--dir", board.machine(name), "--wait-s", PATIENCE_S
            code, printed = hushgrid(*join, "--sunspec", f"127.0.0.1:{battery.port}")
            assert code == 0 and f"Joined as host-{HOSTS}." in printed, printed
            board.run(name, "home", "home.toml")
            eventually(lambda: battery.setpoint_kw)

        def await_status(name: str, *texts: str) -> None:
            def says_all() -> bool:
                code, printed = hushgrid("home", board.machine(name) / "home.toml", "--status")
                return code == 0 and all(text in printed for text in texts)

            eventually(says_all)

        start("old", invite(board.grid, "account,enrolled_kw\nA,5\n")["A"], old)
        if is_away:
            board.stop("old")
        start("new", table(board.grid, "member", "A", "--replace-box")["A"], new)
        if is_away:
            board.run("old", "home", "home.toml")
        assert load_home(board.machine("new") / "home.toml").host.renews
        await_status("old", "STALE", "replaced by a new one")
        await_status("new", "fresh, at")
        board.enroll("member A --move-out")
        board.await_fresh(10 * HOSTS)
        await_status("new", "STALE")
