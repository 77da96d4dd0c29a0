"""The auditor's log as members read it: `hushgrid auditor-log`, and the console beside an auditor."""

import json
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import httpx
import numpy as np
import pytest

from hushgrid.ledger.audit.location import open_audit_log, open_audit_reader
from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.auditor.log import Stale
from hushgrid.protocol.record import Record
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.review import Review
from hushgrid.transport.config import load_config, write_config
from tests.console.support import answers, bearer, command
from tests.protocol.auditor.support import log_of, without
from tests.support import eventually, free_port

EVERYONE = np.ones(100, bool)
PRICES = 80.0, 80.5


class Folder:
    """Of an auditor. Agent 7 is left out of every odd interval, and 8 and 9 of the last one's second pass."""

    def __init__(self, folder: Path) -> None:
        self.config, self.store = folder / "auditor.toml", LedgerConfig(path=folder / "log.db")
        self.url = f"http://127.0.0.1:{free_port()}"
        config = AuditorConfig(number=0, log=self.store, http={"listen": self.url.removeprefix("http://")})
        write_config(self.config, config, durable=False)
        self.log = open_audit_log(self.store)
        for n in range(40):
            self.add(log_of(n, without(EVERYONE, 7) if n % 2 else EVERYONE, prices=PRICES, bracket=PRICES))
        self.add(log_of(40, EVERYONE, without(EVERYONE, 8, 9), prices=PRICES, blurred=(70.0, 90.0)))

    def add(self, log) -> None:
        self.log.append(self.log.newest(), list(log.entries))


@pytest.fixture
def auditor(tmp_path):
    made = Folder(tmp_path)
    yield made
    made.log.close()


@pytest.fixture
def shown(auditor, capsys):
    def show(*options):
        assert command("auditor-log", auditor.config, *options) == 0
        return capsys.readouterr().out

    return show


def intervals(json_lines: str) -> list[int]:
    return [json.loads(line)["interval"] for line in json_lines.splitlines()]


def test_it_shows_each_set_and_its_prices_and_the_interval_in_progress(shown):
    assert shown("--first", 40).splitlines() == [
        "interval 40, 2001-09-09 05:06:40 UTC: no record countersigned",
        "  pass 1: 100 homes, 0 agents left out; opened blurred at 80",
        "  pass 2: 98 homes, 2 agents left out; opened blurred at 70, 90; opened exactly at 80, 80.5",
    ]
    last = {"pass": 2, "homes": 98, "blurred": [70, 90], "prices": [80, 80.5], "left_out": [8, 9]}
    assert json.loads(shown("--first", 40, "--json"))["sets"][1] == last
    assert intervals(shown("--json")) == list(range(41))
    assert intervals(shown("--json", "--last", 2)) == [0, 1, 2]
    assert "none of these" in shown("--first", 10**20)


def test_a_member_sees_when_a_home_was_left_out(shown):
    assert intervals(shown("--agent", 7, "--json")) == list(range(1, 40, 2))
    assert shown("--agent", 9).splitlines()[1:] == [
        "  pass 1: agent 9 took part",
        "  pass 2: agent 9 was left out",
    ]
    assert "pass 2: agent 8 was left out" in shown("--agent", 8)
    assert "Agent 5 was not left out" in shown("--agent", 5)


def test_a_range_has_the_warnings_that_earlier_intervals_led_to(shown):
    assert "WARNING dropped_often" in shown("--first", 39, "--last", 39)
    assert intervals(shown("--warnings", "--json")) == list(range(29, 40, 2))
    assert "no warnings" in shown("--warnings", "--agent", 8)


def test_it_speaks_only_for_the_intervals_that_it_holds(auditor, shown):
    auditor.add(log_of(45))
    for asked in ("--agent", 5), ("--warnings", "--agent", 5):
        assert shown("--first", 42, "--last", 43, *asked) == "The log here holds none of these intervals.\n"
        said = shown("--first", 40, "--last", 46, *asked)
        assert all(part in said for part in ("the 2 intervals", "lacks intervals 41 to 44", "46 to 46"))


def test_a_stale_record_is_shown_as_countersigned(auditor, shown):
    stale = Record(interval=40, status="stale", prev_hash=None, gate_closed_at=0.0, committed_at=0.0)
    auditor.log.append(auditor.log.newest(), [Stale(40, stale.body)])
    assert "UTC: a record countersigned" in shown("--first", 40)


def test_a_log_that_is_not_there_is_an_error_and_is_not_made(tmp_path, capsys):
    write_config(tmp_path / "auditor.toml", AuditorConfig(number=0, log=LedgerConfig(path=Path("log.db"))))
    assert command("auditor-log", tmp_path / "auditor.toml") == 1
    assert "log.db" in capsys.readouterr().err
    assert not (tmp_path / "log.db").exists()


def test_an_interval_with_no_record_is_reviewed_once_when_the_next_begins(auditor):
    review = Review(open_audit_reader(auditor.store), 39)
    assert [log.interval for log, _ in review.finished()] == [39]
    assert not list(review.finished())
    auditor.add(log_of(45))
    assert [log.interval for log, _ in review.finished()] == [40]
    assert [log.interval for log, _ in review.unfinished] == [45]


@pytest.mark.processes
def test_the_same_is_served_to_whoever_has_a_token(auditor, shown, capsys):
    assert command("token", auditor.config, "members") == 0
    client = httpx.Client(base_url=auditor.url, headers=bearer(capsys.readouterr().out.strip()))
    with subprocess.Popen([sys.executable, "-m", "hushgrid.console", auditor.config]) as console, client:
        try:
            eventually(lambda: answers(auditor.url) and client.get("/").is_success)
            assert client.get("/").text == shown()
            assert client.get("/?agent=7&first=30&last=35").text == shown(
                "--agent", 7, "--first", 30, "--last", 35
            )
            assert client.get("/api/log?warnings=true").text == shown("--warnings", "--json")
            assert client.get(f"/?agent={10**30}").is_success
            assert client.get("/?agent=seven").status_code == 400
            assert client.post("/api/log").status_code == 405
            assert httpx.get(f"{auditor.url}/api/log").status_code == 401
            assert httpx.get(f"{auditor.url}/members").status_code == 401, "until the board turns it on"
            auditor.add(log_of(41))
            eventually(lambda: intervals(client.get("/api/log?first=41").text) == [41])
        finally:
            console.kill()


@pytest.mark.processes
def test_a_running_auditor_logs_its_warnings_and_serves_its_log(tmp_path):
    assert command("init", tmp_path / "grid", "--island", "--auditor", f"127.0.0.1:{free_port()}") == 0
    path, listen = tmp_path / "grid/nodes/auditor-0/node.toml", f"127.0.0.1:{free_port()}"
    path.write_text(f'{path.read_text()}\n[http]\nlisten = "{listen}"\n')
    with closing(open_audit_log(load_config(path, AuditorConfig).log)) as log:
        needless = log_of(0, EVERYONE, prices=(*PRICES, 900.0), bracket=PRICES)
        log.append(log.newest(), list(needless.entries))
    output = tmp_path / "stderr"
    argv = [sys.executable, "-m", "hushgrid.cli", "auditor", path]
    with output.open("w") as stderr, subprocess.Popen(argv, stderr=stderr) as auditor:
        try:
            eventually(lambda: '"warning": "needless_openings"' in output.read_text())
            eventually(lambda: answers(f"http://{listen}"))
        finally:
            auditor.terminate()
    assert auditor.returncode == 0
    assert not answers(f"http://{listen}")
