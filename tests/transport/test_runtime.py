import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from hushgrid.protocol.messages import NewDirectory, encode
from tests.transport.support import COORDINATOR, HOST_0, Network

pytestmark = pytest.mark.processes

ROOT = Path(__file__).parents[2]


class Show:
    """A puppet host in its own process, and its coordinator in this one."""

    def __init__(self, folder):
        self.net, self._folder, self._processes = Network(folder), folder, []
        self.coordinator = self.net.start(COORDINATOR)

    def start(self, stderr=None):
        argv = [sys.executable, "-m", "tests.transport.puppet", self.net.made.config_path(HOST_0)]
        with (self._folder / "out").open("a") as out, (stderr or self._folder / "log").open("a") as log:
            self._processes.append(subprocess.Popen(argv, cwd=ROOT, stdout=out, stderr=log))
        self.net.until(lambda: self.coordinator.events)
        return self._processes[-1]

    def order(self, *orders):
        for order in orders:
            self.coordinator.links.send(HOST_0, encode(NewDirectory(order.encode())))

    def says(self, line):
        return self.net.until(lambda: line in (self._folder / "out").read_text().splitlines())

    def log(self):
        return [json.loads(line) for line in (self._folder / "log").read_text().splitlines()]

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()
        self.net.close()


@pytest.fixture
def show(tmp_path):
    running = Show(tmp_path)
    yield running
    running.close()


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT])
def test_bad_messages_are_counted_and_a_signal_ends_the_node_cleanly(show, stop):
    host = show.start()
    show.coordinator.links.send(HOST_0, b"\xc1 not a message")
    show.order("reject", "misshapen", "raise", "loop", "work")
    assert show.says("looped host") and show.says("worked on the node's thread: False")
    host.send_signal(stop)
    assert host.wait(60) == 0
    assert show.log()[-1]["dropped"] == {"malformed": 2, "replayed": 1, "error": 1}
    assert any("KeyError" in line.get("traceback", "") for line in show.log())
    assert any(line["node"] == "host-0" and line.get("order") == "loop" for line in show.log())


def test_a_busy_node_with_a_full_log_disk_still_hears_and_stops(show):
    host = show.start(stderr=Path("/dev/full"))
    for word in ("first", "second"):
        show.order("spin", word)
        assert show.says(f"{word} coordinator")
    host.terminate()
    assert host.wait(60) == 0


def test_a_paused_node_keeps_its_link_and_reads_before_it_polls(show):
    host = show.start()
    show.order("pause")
    os.waitpid(host.pid, os.WUNTRACED)
    show.order("one", "two")
    resume_at = time.monotonic() + 5
    show.net.until(lambda: time.monotonic() > resume_at)
    host.send_signal(signal.SIGCONT)
    assert show.says("heard before the next poll: 2")
    assert show.coordinator.events == [("up", HOST_0)]


def test_a_bug_in_poll_ends_the_process(show):
    host = show.start()
    show.order("fail")
    assert host.wait(60) == 1
    assert any(line["level"] == "critical" and "a bug" in line["traceback"] for line in show.log())


def test_two_processes_cannot_share_a_data_dir(show, tmp_path):
    first = show.start()
    assert show.start(stderr=tmp_path / "second").wait(60) != 0
    assert "another process is using this folder" in (tmp_path / "second").read_text()
    assert first.poll() is None


def test_a_host_starts_without_the_heavy_libraries():
    code = "import sys, hushgrid.cli.host; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout
    assert not {"pyarrow", "scipy", "fastapi", "httpx"} & set(loaded.split())
