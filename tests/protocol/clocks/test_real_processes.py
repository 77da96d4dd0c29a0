"""Wrong clocks on real processes, moved by libfaketime. The benchmark plays every case."""

import math
import os
import shutil
from unittest import mock

import pytest

from benchmarks.clearing.wrong_clocks import YEAR_S, Case, faked_clock, play
from hushgrid.system.files import replace_file
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes(minutes=1)

HOME = "host-5"


@pytest.mark.parametrize(
    "case",
    [Case("host", "start", 15.0), Case("coordinator", "step", YEAR_S), Case("auditor", "start", -YEAR_S)],
    ids=lambda case: case.role,
)
def test_one_role_with_wrong_clocks_causes_no_wrong_answer_and_no_early_record(tmp_path, case):
    result = play(tmp_path / "grid", case, period_s=4.0, wrong_for=2)
    assert (result.wrong_answers, result.early_records) == ([], [])
    assert result.fresh_after_periods < math.inf


def test_a_home_says_that_it_sits_out_for_its_clock_and_the_operator_is_told(tmp_path):
    def set_clock(ahead_s: float) -> None:
        replace_file(tmp_path / "faketime", f"{ahead_s:+.0f}\n".encode())

    def start_home(ahead_s: float) -> None:
        set_clock(ahead_s)
        with mock.patch.dict(os.environ, faked_clock(tmp_path / "faketime")):
            enrolled.run(HOME, "home", "home.toml")

    def says(text: str) -> bool:
        in_status = text in hushgrid("home", config, "--status")[1]
        return in_status and text in (enrolled.machine(HOME) / "log").read_text()

    def complaint() -> str | None:
        return {host["host"]: host["complaint"] for host in enrolled.health().get("hosts", [])}.get(5)

    with Enrolled(tmp_path, 5, "--period-s", 4) as enrolled:
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1")
        enrolled.copy("directory.signed", COORDINATOR)
        enrolled.start()
        config = shutil.copytree(enrolled.grid / "nodes" / HOME, enrolled.machine(HOME)) / "home.toml"
        config.write_text(f'host = "node.toml"\n[mqtt]\nport = {free_port()}\n[devices.base]\n')
        start_home(-YEAR_S)
        eventually(lambda: says("before its certificate was issued"))
        enrolled.stop(HOME)
        start_home(3600)
        eventually(lambda: says("s ahead of the market's") and complaint() == "wrong_clock")
        set_clock(0)
        eventually(lambda: not says("s ahead of the market's") and complaint() != "wrong_clock")
