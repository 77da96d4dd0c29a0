"""The simulator catches each planted bug within a few seeds, and by the finding that it should cause."""

import pytest

from hushgrid_testbed.simulator.campaign import Telling, play
from hushgrid_testbed.simulator.planted import BUGS
from hushgrid_testbed.simulator.stories import draw_story
from tests.findings.simulated import once_at
from tests.testbed.simulator.support import story_of_a_street

# By bug: the most seeds that it may take, from 0 on and with 12 homes, and the words of its finding.
CAUGHT = {
    "no-masks": (4, "was not masked in a Shares"),
    "old-running-sum-wins": (21, "gossip gave way to the tree"),
    "any-proof-holds": (10, "claimed more than its rating was counted"),
    "device-trusts-roll-call": (8, "was not masked"),
    "follows-a-fork": (8, "acted on a forged record"),
    "no-countersignature-needed": (8, "acted on a forged record"),
    "sets-may-grow": (8, "a set has a home that an earlier one lacked"),
    "wrong-fill": (4, "a setpoint is not the one that the record and the saved bid give"),
    "deliver-before-appending": (4, "acted on a record that was not committed"),
    "drop-a-correction": (8, "a pass failed its certificate"),
}


@pytest.mark.parametrize("bug", [bug for bug in BUGS if bug != "answer-before-saving"])
def test_a_planted_bug_is_caught(bug):
    seeds, words = CAUGHT[bug]
    with BUGS[bug]():
        findings = (finding for seed in range(seeds) for finding in play(draw_story(seed, homes=12)).findings)
        assert any(words in finding for finding in findings)


def test_so_is_an_answer_before_saving_if_a_participant_then_dies():
    """That is about one seed in twenty."""
    with BUGS["answer-before-saving"]():
        telling = Telling(story_of_a_street(), most_blows=0)
        nemesis, host = telling.nemesis, telling.cluster.hosts[5]
        once_at(telling.cluster, "before appending", 1, lambda: nemesis.deal(nemesis.kill, host, 1.0))
        played = telling.play()
    assert played.struck == ["kill"]
    assert any("a participant's device has no row" in finding for finding in played.findings)
