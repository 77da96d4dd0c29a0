"""N651: once the auditor's key had ended, hosts said that they refused a record which they had acted on."""

import pytest

from tests.findings.withdrawn import Keys
from tests.protocol.simulated.test_lost_records import Story


def _refusals(story: Story) -> set:
    processes = story.cluster.network.processes
    return {processes[host].node.host._store.newest[1] for host in story.hosts}


@pytest.mark.parametrize("roles", [["auditor"], ["auditor", "coordinator"]], ids="+".join)
@pytest.mark.parametrize("restarts", [False, True])
def test_a_record_that_devices_have_acted_on_is_not_refused(monkeypatch, roles, restarts):
    keys, story = Keys(monkeypatch), Story()
    story.play_to(3.3)
    for role in roles:
        keys.change(role)
        keys.end(role, since=1)
    if restarts:
        story.stop(story.hosts, until=3.35)
    story.play_to(3.9)
    assert _refusals(story) == {None}
    story.assert_one_chain_that_clears()
    assert story.ledger.records[4].not_acted.tolist() == []


def test_one_that_came_after_the_keys_end_stays_refused(monkeypatch):
    keys, story = Keys(monkeypatch), Story()
    story.play_to(2.5)
    keys.change("auditor")
    story.play_to(3.3)
    late = story.hosts[-1]
    story.wipe([late])
    keys.change("auditor")
    keys.end("auditor", since=1, key=1)
    story.play_to(3.6)
    assert _refusals(story) == {None, "not_countersigned"}
    story.stop([late], until=3.65)
    story.play_to(3.9)
    assert _refusals(story) == {None, "not_countersigned"}
