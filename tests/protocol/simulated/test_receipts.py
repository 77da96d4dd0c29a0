"""`not_acted` rests on the hosts' own word, whatever a concentrator says, and whoever fails."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.protocol import agent_runs
from hushgrid.protocol import messages as m
from hushgrid.protocol.receipts import bundle, bundled_in, codes_of
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from tests.protocol.simulated.stories import Story, lie_about_cells
from tests.protocol.support import once_at


@pytest.mark.parametrize(("host", "is_nonsense"), [(0, False), (0, True), (5, False)])
def test_a_concentrator_cannot_say_that_agents_have_acted(host, is_nonsense):
    """Host 0 is in the leader's own cell."""
    story = Story("concentrators")
    agents = story.cluster.setup.fleet.agents_of(host)
    everyone = np.array([0, story.cluster.setup.fleet.agents], np.int32).tobytes()

    def lie(_, state):
        nonsense = state.health and state.health.acted + b"\x00\x00\x00\x80\x01"
        health = state.health and replace(state.health, acted=nonsense if is_nonsense else everyone)
        return replace(state, health=health)

    lie_about_cells(story, lie)
    once_at(story.cluster, "before appending", 1, lambda: story.stop([story.hosts[host]]))
    story.play_to(2.95)
    assert story.ledger.records[2].not_acted.tolist() == agents.tolist()


@pytest.mark.parametrize(
    ("key_of", "interval"), [(5, 0), (6, 1), (5, 1)], ids=["replayed", "another's", "true"]
)
@pytest.mark.parametrize("spoils_the_bundle", [False, True])
def test_only_the_hosts_own_receipt_for_that_record_counts(key_of, interval, spoils_the_bundle):
    story = Story("concentrators")
    agents, records = story.cluster.setup.fleet.agents_of(5), story.ledger.records

    def lie(_, state):
        if not state.health or len(records) < 2:
            return state
        true = state.health.receipts
        codes = codes_of([FixedAuditorKeys().seal_key(key_of)] * len(agents), records[interval].hash, agents)
        receipts = m.Receipts(agents.tobytes() + true.agents + b"odd", codes + true.codes)
        if true.bundled:
            more = bundle(m.Receipts(agents.tobytes(), codes))
            runs = agent_runs.joined([bundled_in(true), bundled_in(more)]).astype(np.int32)
            receipts = m.Receipts(bundled=runs.tobytes(), xor=true.xor ^ more.xor ^ spoils_the_bundle)
        return replace(state, health=replace(state.health, receipts=receipts))

    lie_about_cells(story, lie)
    once_at(story.cluster, "before appending", 1, lambda: story.stop([story.hosts[5]]))
    story.play_to(2.95)
    assert records[2].not_acted.tolist() == agents.tolist() * ((key_of, interval) != (5, 1))


def test_acts_are_not_lost_with_an_auditor_that_dies_as_soon_as_it_has_signed():
    story = Story("concentrators")
    once_at(story.cluster, "before appending", 1, lambda: story.stop(story.auditors, until=2.9))
    story.play_to(1.9)
    assert story.cluster.network.processes[story.leader].node.node.health().idle_generators == []
    story.play_to(3.2)
    assert story.statuses[1:3] == ["fresh", "no_auditor"]
    assert story.ledger.records[2].not_acted.tolist() == []


def test_an_agent_that_has_told_two_cells_has_acted():
    cells = [np.array(runs, np.int64) for runs in ([0, 3, 7, 9], [2, 5, 8, 9], [], [5, 6, 11, 12])]
    assert agent_runs.union(cells).tolist() == [0, 6, 7, 9, 11, 12]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="receipts pass through the concentrator alone")
def test_a_concentrator_cannot_have_agents_listed_that_have_acted():
    story = Story("concentrators")

    def withhold(_, state):
        return replace(state, health=state.health and replace(state.health, acted=b"", receipts=m.Receipts()))

    lie_about_cells(story, withhold)
    story.play_to(2.95)
    assert story.ledger.records[2].not_acted.tolist() == []
