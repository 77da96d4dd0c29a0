"""N670 and N672: one concentrator, or a thief whose key had ended, could stop the market by N552's rule."""

import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.signing import sign_claim, sign_record
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.findings.simulated import LEADER
from tests.findings.test_n451_n510_a_concentrators_word import lie_about_cells, with_witnesses
from tests.findings.test_n552_withdrawn_is_not_empty import (
    all_withdrawn,
    assert_nothing_is_written_again,
    lose_the_log_and,
)
from tests.findings.withdrawn import Keys
from tests.protocol.simulated.test_claims import ask_the_auditor
from tests.protocol.simulated.test_lost_records import Story

N672 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N672: the leader waits for an override")


@pytest.mark.parametrize("when", ["at the start", "after the auditor was away"])
def test_n670_a_concentrator_cannot_say_that_records_were_withdrawn(when):
    story = Story("concentrators")
    if when != "at the start":
        story.play_to(1.5)
        story.stop(story.auditors, until=3.2)
        story.play_to(3.1)
        story.restart_the_leader()
    lie_about_cells(story, lambda _, state: with_witnesses(state, withdrawn=100, withdrawn_hosts=2))
    story.assert_one_chain_that_clears()


def test_n670_nor_hide_that_they_were(monkeypatch):
    story = all_withdrawn(monkeypatch, "concentrators")
    lie_about_cells(story, lambda _, state: with_witnesses(state, withdrawn=0, withdrawn_hosts=0))
    lose_the_log_and(story, kept=1)
    assert_nothing_is_written_again(story)


@pytest.mark.parametrize(
    "auditor",
    ["left alone", "given an old claim", pytest.param("away", marks=N672)],
)
def test_n672_a_thief_holds_nothing_up_once_its_key_has_ended(monkeypatch, auditor):
    """The leader is away, and the hosts take a stale record 3 from the thief."""
    keys, story, lives = Keys(monkeypatch), Story(), {}
    story.alter = lambda peer, said: (isinstance(said, m.Acted) and lives.update({peer: said})) or said
    story.play_to(1.5)
    story.stop(story.auditors * (auditor == "away"), until=3.03)
    story.play_to(2.99)
    leader, thief = story.cluster.network.processes[LEADER], FixedMembership(None, 0)
    leader.pause(10.0)
    story.play_to(3.02)
    records, clock = [sign_record(story.forgery(), 0, thief)], EPOCH + story.cluster.network.now
    for host, said in lives.items():
        leader.send([host], m.Commit(records, True, said.life, clock, said.uptime_s))
    if auditor == "given an old claim":
        claim = m.Claim(99, 1, 0, story.ledger.records[0].body, b"")
        ask_the_auditor(story, sign_claim(claim, 0, thief))
    story.play_to(3.05)
    if {act.setpoints.hash for act in story.cluster.acts[-len(lives) :]} != {story.forgery().hash}:
        pytest.fail("the hosts did not follow the thief")
    story.restart_the_leader()
    keys.change("coordinator")
    keys.end("coordinator", since=3)
    story.assert_one_chain_that_clears()
