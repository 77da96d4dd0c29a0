"""The simulator catches each planted bug within a few seeds, and by the finding that it should cause."""

import pytest

from hushgrid.proof import Commitment
from hushgrid_testbed.simulator.campaign import Telling, play
from hushgrid_testbed.simulator.cheats import CHEATS
from hushgrid_testbed.simulator.planted import BUGS
from hushgrid_testbed.simulator.stories import draw_story, in_full
from tests.protocol.support import once_at
from tests.testbed.simulator.support import story_of_a_street

# By bug: the most seeds that it may take, from 0 on and with 12 homes, and the words of its finding.
CAUGHT = {
    "no-masks": (4, "was not masked in a Branch"),
    "old-running-sum-wins": (21, "gossip gave way to the tree"),
    "any-proof-holds": (10, "claimed more than its rating was counted"),
    "wrong-fill": (4, "a setpoint is not the one that the record and the saved bid give"),
    "deliver-before-appending": (4, "acted on a record that was not committed"),
    "drop-a-correction": (8, "a total was false, though no host had spoiled it"),
}
# These take the full stories of `hushgrid simulate`. The last item is whether they need `--grid`.
CAUGHT_IN_FULL = {
    "no-grace": (12, "only because healthy agents were left out", False),
    "nobody-is-paid": (12, "not_acted lists an agent that followed", False),
    "orders-are-dropped": (2, "orders, and 1 were due", True),
    "cap-a-fifth-high": (4, "and the orders give", True),
    "cap-halved": (4, "and the orders give", True),
}
# These show only under one cheat, which seeds take turns at.
CAUGHT_BY_A_CHEAT = {
    "device-trusts-the-plan": ("strips_a_home", "was not masked"),
    "device-shows-its-last-key": ("asks_for_every_key", "was not masked"),
    "auditor-trusts-the-lines": ("forges_a_line", "the auditor signed a forged record"),
    "follows-a-fork": ("forks_the_chain", "acted on a forged record"),
    "no-countersignature-needed": ("skips_the_auditor", "acted on a forged record"),
    "sets-may-grow": ("grows_a_set", "a set has a home that an earlier one lacked"),
}


def test_every_bug_is_tried_here_and_seeds_take_turns_at_the_cheats():
    assert {*CAUGHT, *CAUGHT_IN_FULL, *CAUGHT_BY_A_CHEAT, "answer-before-saving"} == {*BUGS}
    assert {draw_story(seed, homes=2).cheat for seed in range(len(CHEATS))} == {*CHEATS}


@pytest.mark.parametrize("bug", CAUGHT_BY_A_CHEAT)
def test_a_cheat_shows_up_a_planted_bug(bug):
    cheat, words = CAUGHT_BY_A_CHEAT[bug]
    with BUGS[bug]():
        assert any(
            words in finding for finding in play(story_of_a_street(cheat=cheat), most_blows=0).findings
        )


@pytest.mark.parametrize("bug", CAUGHT)
def test_a_planted_bug_is_caught(bug):
    seeds, words = CAUGHT[bug]
    with BUGS[bug]():
        findings = (finding for seed in range(seeds) for finding in play(draw_story(seed, homes=12)).findings)
        assert any(words in finding for finding in findings)


@pytest.mark.slow
@pytest.mark.parametrize("bug", CAUGHT_IN_FULL)
def test_so_is_one_in_waiting_pay_or_orders(bug):
    seeds, words, grid = CAUGHT_IN_FULL[bug]
    stories = (in_full(draw_story(seed, homes=12, grid=grid)) for seed in range(seeds))
    with BUGS[bug]():
        assert any(words in finding for story in stories for finding in play(story).findings)


def test_so_is_an_auditor_that_opens_a_member_with_anothers_proof(monkeypatch):
    def any_will_do(_, proofs):
        return {member.number: Commitment(proof[:64]) for member, proof in proofs}

    monkeypatch.setattr("hushgrid.protocol.auditor.proofs.verify_all", any_will_do)
    monkeypatch.setattr("hushgrid.protocol.coordinator.summing._claims", lambda *_: [])
    findings = play(story_of_a_street(cheat="repeats_a_member"), most_blows=0).findings
    assert any("opened a member that gave no proof" in finding for finding in findings)


def test_so_is_an_answer_before_saving_if_a_participant_then_dies():
    """That is about one seed in twenty."""
    with BUGS["answer-before-saving"]():
        telling = Telling(story_of_a_street(), most_blows=0)
        nemesis, host = telling.nemesis, telling.cluster.hosts[5]
        once_at(telling.cluster, "before appending", 1, lambda: nemesis.deal(nemesis.kill, host, 1.0))
        played = telling.play()
    assert played.struck == ["kill"]
    assert any("a participant's device has no row" in finding for finding in played.findings)
