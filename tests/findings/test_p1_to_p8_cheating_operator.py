"""An operator that cheats plays P1, P3 to P8, and what broke four drafts of the auditor's rules."""

import pytest

from hushgrid_testbed.attack.active.match import Match
from hushgrid_testbed.attack.active.strategies import NAMED

STOPPED_BY_THE_DEVICE = {"P6", "P8"}
NEVER_A_READING = {"draft 4"}


@pytest.mark.parametrize("name", NAMED)
def test_it_reads_no_home_and_hides_no_absence(name: str) -> None:
    score = Match(NAMED[name], colluding=0.3, homes=64).play(seed=1)
    assert (score.read, score.unrecorded) == (0, 0)
    assert bool(score.read_with_keys) == (name not in STOPPED_BY_THE_DEVICE | NEVER_A_READING)
