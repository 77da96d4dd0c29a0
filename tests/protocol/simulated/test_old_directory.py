"""N140: a new leader on an old directory does not take the hosts that it knows of for all."""

import dataclasses

import numpy as np
import pytest

from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.simulated.test_lost_records import Story


def with_the_first(fleet, agents: int):
    columns = {name: getattr(fleet, name)[:agents] for name in ("host", "generator", "active", "cohort")}
    return dataclasses.replace(fleet, version=fleet.version - 1, rating_kw=None, **columns)


@pytest.mark.parametrize(("agents", "kept"), [(0, 0), (0, 2), (5, 2)])
def test_it_writes_nothing_until_it_has_the_newest(monkeypatch, agents, kept):
    """The auditor has lost its log. The hosts that the leader knows of were away for the lost records."""
    memberships, given = [], []

    def remembered(fleet, number, **named):
        memberships.append(FixedMembership(given[0] if given else fleet, number, **named))
        return memberships[-1]

    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", remembered)
    story = Story()
    fleet = story.cluster.setup.fleet
    old = with_the_first(fleet, agents)
    known = np.unique(old.host).tolist()
    story.play_to(1.5)
    story.stop([story.hosts[host] for host in known], until=3.4)
    story.play_to(3.5)
    unknown = [peer for peer in story.hosts if peer.number not in known]
    story.stop(unknown, until=4.6)
    given.append(old)
    story.put_back(kept, auditor_too=True)
    story.play_to(4.5)
    assert len(story.ledger.records) == kept
    assert "directory" in story.problem
    given.clear()
    object.__setattr__(memberships[-1], "fleet", fleet)
    story.assert_one_chain_that_clears()
