"""What commands print, and what they do when nobody reads it."""

import os
import subprocess
import sys
from unittest import mock

import pytest

from tests.authority.enrolled import hushgrid


@pytest.mark.processes
@pytest.mark.parametrize(("unbuffered", "code"), [("", 0), ("1", 141)])
def test_a_command_whose_reader_has_left_ends_quietly_with_its_work_done(tmp_path, unbuffered, code):
    reading, writing = os.pipe()
    os.close(reading)
    command = sys.executable, "-m", "hushgrid.cli", "init", tmp_path / "grid", "--island"
    environment = os.environ | {"PYTHONUNBUFFERED": unbuffered}
    with os.fdopen(writing, "w") as unread:
        done = subprocess.run(command, stdout=unread, stderr=subprocess.PIPE, env=environment)
    assert (done.returncode, done.stderr) == (code, b"")
    assert (tmp_path / "grid/nodes/coordinator-0/node.toml").exists()


def run_in_shell(line, folder, unbuffered):
    """Runs a command whose line may redirect its output. It must print no traceback."""
    done = subprocess.run(
        ["sh", "-c", f'"$0" -m hushgrid.cli {line}', sys.executable],
        cwd=folder,
        env=os.environ | {"PYTHONUNBUFFERED": unbuffered},
        capture_output=True,
        text=True,
    )
    assert "Traceback" not in done.stderr and "Exception" not in done.stderr, done.stderr
    return done


@pytest.mark.processes
@pytest.mark.parametrize("unbuffered", ["", "1"])
@pytest.mark.parametrize("action", ["list", "member", "invite --count 100", "--help"])
def test_a_command_whose_output_meets_a_full_disk_says_so_and_fails(tmp_path, action, unbuffered):
    hushgrid("init", tmp_path / "grid", "--island", "--fuse=3x25")
    done = run_in_shell(f"enroll grid {action} >/dev/full", tmp_path, unbuffered)
    assert done.returncode == 2 and "its output can't be written: No space left" in done.stderr


@pytest.mark.processes
def test_a_closed_output_is_discarded_and_nothing_of_it_goes_to_the_other(tmp_path):
    hushgrid("init", tmp_path / "grid", "--island", "--fuse=3x25")
    assert run_in_shell("enroll grid member >&-", tmp_path, "").returncode == 0
    done = run_in_shell("enroll grid invite <&- 2>&-", tmp_path, "")
    assert done.returncode == 0 and len(done.stdout.splitlines()) == 1


def test_any_other_broken_pipe_is_still_a_bug():
    with mock.patch("hushgrid.cli.init.main", side_effect=BrokenPipeError), pytest.raises(BrokenPipeError):
        hushgrid("init", "grid")


@pytest.mark.parametrize("options", [[], ["--direct"]])
def test_init_tells_of_invitations_if_there_is_a_broker_to_join_through(tmp_path, options):
    code, printed = hushgrid("init", grid := tmp_path / "grid", "--island", *options)
    assert code == 0 and f"hushgrid enroll {grid} host" in printed
    for action in ("serve", "invite"):
        assert (f"hushgrid enroll {grid} {action}" in printed) == (not options)
