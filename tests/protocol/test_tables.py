"""The tables of phases and of timeouts are the whole truth."""

import re
from enum import Enum
from pathlib import Path

import pytest

from hushgrid.protocol import phases
from hushgrid.protocol.coordinator.clearing import Clearing
from hushgrid.protocol.coordinator.leader import Leader

PROTOCOL = Path(phases.__file__).parent


@pytest.mark.parametrize("moves", [phases.CLEARING_MOVES, phases.LEADER_MOVES])
def test_every_phase_is_listed_and_can_be_reached_from_the_first(moves):
    first: Enum = phases.Phases(moves).now
    reached = {first}
    while more := set().union(*(moves[phase] for phase in reached)) - reached:
        reached |= more
    assert reached == set(moves) == set(type(first))


def test_a_move_that_is_not_in_the_table_is_a_bug():
    with pytest.raises(AssertionError, match="does not lead to"):
        phases.Phases(phases.LEADER_MOVES).enter(phases.LeaderPhase.DELIVERING)


def test_every_phase_of_a_coordinator_has_its_method():
    assert set(Leader._WORK) == set(phases.LeaderPhase)
    assert set(Clearing._WORK) == set(phases.ClearingPhase) - {phases.ClearingPhase.DECIDED}


def test_no_other_module_of_the_protocol_sets_a_timeout():
    setting = re.compile(r"^_?[A-Z_]+_S(_A_\w+)? = ", re.MULTILINE)
    assert [path.name for path in PROTOCOL.rglob("*.py") if setting.search(path.read_text())] == [
        "timeouts.py"
    ]
