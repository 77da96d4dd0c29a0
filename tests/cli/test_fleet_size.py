"""A deployment needs enough homes for privacy, unless its board chooses fewer and is told the cost."""

from contextlib import closing

import pytest

from hushgrid.authority.register import Register
from tests.authority.enrolled import hushgrid
from tests.support import free_port

COST = "THE PROMISE OF PRIVACY IS NOT KEPT"


def rules_of(grid):
    register = Register.load(grid / "authority")
    with closing(register.store):
        return register.directory.fleet.min_homes, register.directory.fleet.min_share


@pytest.mark.parametrize(
    ("options", "min_homes"),
    [
        ("", 3000),
        ("--auditor board.example:7300", 3000),
        ("--auditor board.example:7300 --min-homes 2999", 2999),
        ("--auditor 127.0.0.1:7450", 3000),
        ("--auditor localhost:7450", 3000),
        ("--auditor 127.0.0.1:7450 --min-homes 100", 100),
    ],
)
def test_a_fleet_too_small_for_privacy_is_a_stated_choice_whose_cost_is_shown(tmp_path, options, min_homes):
    code, printed = hushgrid("init", tmp_path, "--island", *options.split())
    assert (code, rules_of(tmp_path)[0], COST in printed) == (0, min_homes, min_homes < 3000)


def test_the_board_can_change_it_later(tmp_path):
    servers = (f"--{role}=127.0.0.1:{free_port()}" for role in ("auditor", "coordinator", "broker"))
    hushgrid("init", tmp_path, "--island", *servers)
    for min_homes in 3000, 400:
        code, printed = hushgrid("enroll", tmp_path, "rules", "--min-homes", min_homes)
        assert (code, rules_of(tmp_path), COST in printed) == (0, (min_homes, 0.75), min_homes < 3000)
    for bad in [], ["--min-homes", 0, "--min-share", 0.5], ["--min-homes", 2**40]:
        assert hushgrid("enroll", tmp_path, "rules", *bad)[0] == 2
    assert rules_of(tmp_path) == (400, 0.75)
