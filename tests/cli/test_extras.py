"""Each command starts with only its own extra installed. The other packages are hidden, not removed."""

import subprocess
import sys
import tomllib
from collections.abc import Iterable
from functools import cache
from importlib import metadata
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from hushgrid.cli.main import COMMANDS

PROJECT = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
HOME = tuple(PROJECT["dependencies"])
OPERATOR = (*HOME, *PROJECT["optional-dependencies"]["operator"])
HOME_BYTES = 150e6


def installed_by(requirements: Iterable[str]) -> set[str]:
    names = set()
    for requirement in map(Requirement, requirements):
        if requirement.marker is None or requirement.marker.evaluate({"extra": ""}):
            names.add(canonicalize_name(requirement.name))
            names |= installed_by(metadata.requires(requirement.name) or [])
    return names


@cache
def modules_beyond(requirements: tuple[str, ...]) -> list[str]:
    present = {"hushgrid", *installed_by(requirements)}
    owners = metadata.packages_distributions()
    return [module for module, names in owners.items() if present.isdisjoint(map(canonicalize_name, names))]


def ask_for_help(command: str, requirements: tuple[str, ...]) -> subprocess.CompletedProcess[str]:
    script = (
        f"import sys; sys.modules.update(dict.fromkeys({modules_beyond(requirements)}))\n"
        "from hushgrid.cli.main import main; sys.exit(main())"
    )
    return subprocess.run([sys.executable, "-c", script, command, "--help"], capture_output=True, text=True)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_home_runs_its_own_commands_and_is_told_what_the_others_need(command):
    done = ask_for_help(command, HOME)
    if command in ("home", "host", "bids", "enroll", "join", "box", "release"):
        assert done.returncode == 0, done.stderr
    else:
        assert done.returncode == 2
        assert f"pip install 'hushgrid[{COMMANDS[command].extra}]==" in done.stderr


@pytest.mark.parametrize("command", ["init", "coordinator", "ledger", "status", "token"])
def test_an_operator_needs_no_testbed(command):
    done = ask_for_help(command, OPERATOR)
    assert done.returncode == 0, done.stderr


def test_what_a_home_installs_fits_a_small_computer():
    files = [file for name in installed_by(HOME) for file in metadata.files(name) if file.suffix != ".pyc"]
    assert sum(file.locate().stat().st_size for file in files) < HOME_BYTES
