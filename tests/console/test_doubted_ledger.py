"""A console stops answering from a ledger that its own coordinator has come to doubt."""

from types import SimpleNamespace

import pytest

from hushgrid.console.catching_up import CatchingUp
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.stories import LEADER, Keys, Story, gate_s
from tests.signed import committed

pytestmark = pytest.mark.slow


def may_be_behind(story, coordinator, records):
    """Asks a console that has once had the record of the present interval."""
    catching_up = CatchingUp(story.cluster.setup.timetable)
    recent = SimpleNamespace(end=records, error=None, head=None)
    assert not catching_up.may_be_behind(recent, None, EPOCH + gate_s(records - 0.5), 0.0)
    health = story.cluster.network.processes[coordinator].node.node.health()
    return catching_up.may_be_behind(recent, health, EPOCH + story.cluster.network.now, 0.0)


def test_it_does_once_the_auditor_serves_a_leader_on_another_store():
    story = Story(coordinators=2)
    story.play_to(1.5)
    (stray,) = set(story.cluster.coordinators) - {story.leader}
    story.part(stray)
    story.play_to(2.5)
    assert may_be_behind(story, stray, records=2)
    assert not may_be_behind(story, story.leader, records=3)


def test_it_does_once_no_host_bears_out_the_head(monkeypatch):
    keys, story = Keys(monkeypatch), Story()
    story.play_to(1.5)
    story.stop([LEADER], until=2.1)
    story.ledger.records.append(committed(story.forgery(price=5000.0)))
    story.put_the_log_back(0)
    keys.change("auditor")
    keys.end("auditor")
    story.play_to(2.9)
    assert may_be_behind(story, LEADER, records=3)
