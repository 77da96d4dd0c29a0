"""A thief of a key leaves nothing behind that stops the market, though no record is withdrawn."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.market.controls import Change, Controls
from hushgrid.market.requests import Followed, Request
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import AgentLists, Division
from tests.protocol.simulated.stories import Keys, Story, gate_s
from tests.signed import committed, requested


class Theft:
    """The leader is down for intervals 2 and 3, and the thief sends what it likes as the standby."""

    def __init__(self, layout="one cell"):
        self.story = story = Story(layout, coordinators=2)
        story.play_to(1.5)
        (self.peer,) = set(story.cluster.coordinators) - {story.leader}
        self._said = []
        story.stop([story.leader], until=3.2)
        story.alter = self._overhear

    def _overhear(self, peer, said):
        """The standby's own requests are lost."""
        if peer == self.peer and isinstance(said, m.AskTerm):
            return m.NewDirectory(b"")
        self._said.append(said)
        return said

    def ask(self, request):
        """Returns the auditor's answer."""
        story, self._said = self.story, []
        story.cluster.network.processes[self.peer].send(story.auditors, request)
        story.play_to((story.cluster.network.now + 0.5 - gate_s(0)) / (gate_s(1) - gate_s(0)))
        (answer,) = (each for each in self._said if isinstance(each, m.AuditReply))
        return answer

    def end(self):
        self.story.stop([self.peer])
        self.story.cluster.kill(self.story.auditors[0], 1.0, power_loss=True)
        self.story.assert_one_chain_that_clears()


def with_only(record, agent, division=None):
    flags = np.arange(agent + 1) == agent
    return record.with_lists(AgentLists.of(division or record.lists.division, flags, flags, flags))


def with_controls(record, generators_out=(), number=1, at=0.0, **more):
    return replace(
        record, controls=Controls((Change(number, "thief", at, ""),), generators_out, None, **more)
    )


POISONS = {
    "an agent that no host believes in": lambda r: with_only(r, MAX_AGENTS - 1),
    "more homes than can ever vouch": lambda r: replace(r, homes_enrolled=10**9),
    "lists in countless pieces": lambda r: with_only(r, 0, Division.of(np.arange(100_000) % 2)),
    "more than a store takes": lambda r: replace(r, reason="x" * (11 << 20)),
    "a figure that equals nothing": lambda r: replace(r, residual_kw=math.nan),
    "a pass that no export takes": lambda r: replace(r, pass_id=2**63),
    "a time that is no date": lambda r: replace(r, committed_at=1e300),
    "a count that no export takes": lambda r: replace(r, passes=2**63),
    "a generator that no message can name": lambda r: with_controls(r, generators_out=(-1,)),
    "a change that no order comes after": lambda r: with_controls(r, at=1e300),
    "a change with the last number": lambda r: with_controls(r, number=2**64 - 1),
    "a request with no end": lambda r: with_controls(r, supplier=Followed((Request(0, 2**62, "", 1.0),))),
}


@pytest.mark.slow
@pytest.mark.parametrize("poison", [None, *POISONS])
def test_the_auditor_signs_no_record_that_others_could_not_work_with(poison):
    theft = Theft("concentrators")
    theft.story.play_to(3.1)
    term = theft.ask(m.AskTerm(1, 0, None)).number
    record = POISONS.get(poison, with_controls)(theft.story.forgery(reason="thief's"))
    answer = theft.ask(m.AskCountersignature(2, 2, requested(record, theft.peer.number).body, term))
    assert isinstance(answer, m.AuditRefusal if poison else m.Countersignature)
    theft.end()


@pytest.mark.slow
@pytest.mark.parametrize("interval", [2, 1000])
@pytest.mark.parametrize("auditor_has_booted", [False, True])
def test_the_auditors_ended_key_does_not_move_a_log_that_its_next_has_signed(
    monkeypatch, interval, auditor_has_booted
):
    keys = Keys(monkeypatch)
    earlier = Story()
    earlier.play_to(1.5)
    forged = committed(earlier.forgery(interval=interval, price=999.0))
    keys.change("auditor")
    keys.end("auditor")
    theft = Theft()
    if auditor_has_booted:
        theft.story.cluster.kill(theft.story.auditors[0], 1.0, power_loss=True)
    theft.story.play_to(3.1)
    assert theft.ask(m.AskTerm(1, 0, None, forged.header)).head == theft.story.ledger.records[1].header
    theft.end()


@pytest.mark.slow
def test_it_does_not_move_a_whole_log_before_its_next_has_signed_either(monkeypatch):
    keys, theft = Keys(monkeypatch), Theft()
    forged = committed(theft.story.forgery(price=999.0))
    keys.change("auditor")
    keys.end("auditor")
    theft.story.play_to(3.1)
    assert theft.ask(m.AskTerm(1, 0, None, forged.header)).head == theft.story.ledger.records[1].header
    theft.end()


@pytest.mark.slow
def test_a_lost_log_takes_no_record_of_an_earlier_release_whose_gate_is_still_to_come():
    theft = Theft()
    unsigned = {"coordinator": None, "signature": None, "packed_leaves": b"", "lists_root": None}
    forged = replace(theft.story.forgery(interval=1000), version=5, **unsigned)
    theft.story.put_the_log_back(0)
    theft.story.play_to(3.1)
    assert theft.ask(m.AskTerm(1, 0, None, forged.header)).head is None
    theft.end()
