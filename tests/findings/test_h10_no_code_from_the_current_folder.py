"""H10: a console was started with `python -m`, which imports from the current folder first."""

import socket
import subprocess
import sys

import pytest

from tests.findings.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import eventually, free_port


@pytest.mark.parametrize("name", [AUDITOR, COORDINATOR])
def test_a_console_runs_no_file_from_the_folder_that_its_node_was_started_in(tmp_path, name):
    config, port = Enrolled(tmp_path, 0).machine(name) / "node.toml", free_port()
    config.write_text(f'{config.read_text()}\n[http]\nlisten = "127.0.0.1:{port}"\n')
    (shared := tmp_path / "shared").mkdir()
    (shared / "uvicorn.py").write_text("open('ran', 'w').close()\n")

    def is_serving():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    command = [sys.executable, "-P", "-m", "hushgrid.cli", name.split("-")[0], config]  # as `hushgrid` runs
    with subprocess.Popen(command, cwd=shared) as node:
        try:
            eventually(lambda: (shared / "ran").exists() or is_serving())
        finally:
            node.terminate()
    assert not (shared / "ran").exists()
