"""What an altered concentrator says of who has acted (N513), and of its totals (N514)."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import checksums
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol import messages as m
from tests.findings.simulated import health, once_at
from tests.protocol.simulated.stories import Story, lie_about_cells

_ITS_OWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N513: hosts do not sign their acts")


@pytest.mark.parametrize(
    ("host", "is_nonsense"), [(0, False), (0, True), pytest.param(5, False, marks=_ITS_OWN)]
)
def test_n513_it_cannot_say_that_agents_have_acted(host, is_nonsense):
    """Host 0 is in the leader's own cell."""
    story = Story("concentrators")
    agents = story.cluster.setup.fleet.agents_of(host)
    extra = b"\x00\x00\x00\x80\x01" if is_nonsense else agents.tobytes()

    def lie(_, state):
        health = state.health and replace(state.health, acted=state.health.acted + extra)
        return replace(state, health=health)

    lie_about_cells(story, lie)
    once_at(story.cluster, "before appending", 1, lambda: story.stop([story.hosts[host]]))
    story.play_to(2.95)
    assert story.ledger.records[2].not_acted.tolist() == agents.tolist()


@pytest.fixture(scope="module")
def after_a_false_total():
    """Each cell's is 2 kW too high at every price."""
    story = Story("concentrators")

    def lie(_, state):
        if not (isinstance(state.reply, m.Summed) and isinstance(result := state.reply.result, m.CellTotal)):
            return state
        total = np.frombuffer(result.total, np.int64).copy()
        total[: len(total) - Columns.of(0, 0, 1).open] += 2 * UNITS_PER_KW
        total[-2] = checksums(total[:-2])
        return replace(state, reply=replace(state.reply, result=replace(result, total=total.tobytes())))

    lie_about_cells(story, lie)
    story.play_to(0.9)
    return story


def test_n514_a_false_total_is_not_committed(after_a_false_total):
    (record,) = after_a_false_total.ledger.records
    assert (record.status, record.reason, record.price) == ("stale", "no_certificate", None)
    assert all(each.stale_for.all() for each in after_a_false_total.cluster.setpoints(0))


def test_n514_and_no_host_is_blamed_for_it(after_a_false_total):
    assert "false_receipt" not in {each.complaint for each in health(after_a_false_total.cluster).hosts}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N514: nothing says whose total was false")
def test_n514_the_leader_names_a_concentrator_or_gives_one_up(after_a_false_total):
    seen = health(after_a_false_total.cluster)
    assert "concentrator" in str(seen.problem) or not all(seen.concentrators.values())
