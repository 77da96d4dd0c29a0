"""Each command starts with only its own extra installed. The other packages are hidden, not removed."""

import subprocess
import sys
from importlib import metadata

import pytest

from hushgrid.cli.main import COMMANDS
from tests.cli.support import HOME, PROJECT, installed_by, modules_beyond

OPERATOR = (*HOME, *PROJECT["optional-dependencies"]["operator"])
HOME_BYTES = 150e6


def ask_for_help(command: str, requirements: tuple[str, ...]) -> subprocess.CompletedProcess[str]:
    script = (
        f"import sys; sys.modules.update(dict.fromkeys({modules_beyond(requirements)}))\n"
        "from hushgrid.cli.main import main; sys.exit(main())"
    )
    return subprocess.run([sys.executable, "-c", script, command, "--help"], capture_output=True, text=True)


@pytest.mark.processes
@pytest.mark.parametrize("command", COMMANDS)
def test_a_home_runs_its_own_commands_and_is_told_what_the_others_need(command):
    done = ask_for_help(command, HOME)
    if command in ("home", "host", "bids", "enroll", "join", "box", "release"):
        assert done.returncode == 0, done.stderr
    else:
        assert done.returncode == 2
        assert f"pip install 'hushgrid[{COMMANDS[command].extra}]==" in done.stderr


@pytest.mark.processes
@pytest.mark.parametrize("command", ["init", "coordinator", "ledger", "status", "token"])
def test_an_operator_needs_no_testbed(command):
    done = ask_for_help(command, OPERATOR)
    assert done.returncode == 0, done.stderr


def test_what_a_home_installs_fits_a_small_computer():
    files = [file for name in installed_by(HOME) for file in metadata.files(name) if file.suffix != ".pyc"]
    assert sum(file.locate().stat().st_size for file in files) < HOME_BYTES
