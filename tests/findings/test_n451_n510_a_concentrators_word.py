"""What an altered concentrator says of who has acted (N513)."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.findings.simulated import once_at
from tests.protocol.simulated.stories import Story, lie_about_cells

_ITS_OWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N513: hosts do not sign their acts")


@pytest.mark.parametrize(
    ("host", "is_nonsense"), [(0, False), (0, True), pytest.param(5, False, marks=_ITS_OWN)]
)
def test_n513_it_cannot_say_that_agents_have_acted(host, is_nonsense):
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
