"""The supervisor, on programs that are not nodes."""

import math
import shutil
import socket
import sys
import time
from contextlib import closing
from pathlib import Path

import pytest

from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.supervisor import Program, Supervisor
from tests.support import eventually
from tests.testbed.cluster.runs import processes, state


def started(folder: Path, *argv: str) -> closing[Supervisor]:
    supervisor = Supervisor(RunFolder(folder), [Program("host", 0, list(argv), [4, 7])])
    supervisor.start()
    eventually((folder / "processes.json").exists)
    return closing(supervisor)


@pytest.mark.processes
def test_a_held_program_stays_down_and_comes_back_on_a_wiped_disk(tmp_path: Path) -> None:
    with started(tmp_path, "sleep", "600") as supervisor:
        first = processes(tmp_path)["host-0"]
        assert first["agents"] == [4, 7] and first["pid"] == supervisor.pid("host-0")
        supervisor.kill("host-0", hold=True)
        assert state(first["pid"]) == "X"
        shutil.rmtree(tmp_path / first["dir"])
        time.sleep(0.5)
        assert supervisor.pid("host-0") is None
        supervisor.revive("host-0")
        eventually(lambda: processes(tmp_path)["host-0"]["pid"] != first["pid"])
        assert (tmp_path / first["dir"]).is_dir()
        assert [(death.name, death.crash) for death in supervisor.deaths] == [("host-0", False)]


@pytest.mark.processes
def test_a_paused_program_that_ignores_sigterm_is_left_alone_and_then_stopped(tmp_path: Path) -> None:
    with started(tmp_path, "sh", "-c", f"trap '' TERM; touch {tmp_path}/deaf; exec sleep 600") as supervisor:
        pid = processes(tmp_path)["host-0"]["pid"]
        eventually((tmp_path / "deaf").exists)
        supervisor.pause("host-0")
        eventually(lambda: state(pid) == "T")
        assert supervisor.pid("host-0") == pid
    assert state(pid) == "X"


@pytest.mark.processes
def test_the_meter_counts_the_cpu_time_of_the_dead(tmp_path: Path) -> None:
    burn = "import time\nwhile time.process_time() < 0.3: pass"
    with started(tmp_path, sys.executable, "-c", burn) as supervisor:
        eventually(lambda: len(supervisor.deaths) >= 3)
    assert supervisor.meter.cpu_s(0, math.inf)["host"] > 0.6
    assert supervisor.meter.peak_memory_bytes() > 10_000_000


def test_a_reserved_port_admits_its_node_and_no_stranger() -> None:
    with closing(Ports()) as ports:
        address = "127.0.0.1", ports.reserve()
        socket.create_server(address).close()
        with socket.socket() as stranger, pytest.raises(OSError, match="in use"):
            stranger.bind(address)


def test_a_caller_from_another_address_cant_take_a_reserved_port() -> None:
    """It would keep a node from listening on that address, or on every address."""
    with closing(Ports()) as ports:
        address = "127.0.0.2", ports.reserve()
        with socket.socket() as caller, pytest.raises(OSError, match="in use"):
            caller.bind(address)
        socket.create_server(address).close()


def test_ports_in_a_row_are_all_reserved() -> None:
    with closing(Ports()) as ports:
        first = ports.reserve_in_a_row(3)
        for port in range(first, first + 3):
            with closing(Ports()) as others, pytest.raises(OSError, match="in use"):
                others.reserve(port)
