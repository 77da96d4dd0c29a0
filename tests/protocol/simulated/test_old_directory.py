"""A new leader on an old directory does not take the hosts that it knows of for all."""

import dataclasses

import numpy as np
import pytest

from hushgrid.protocol import timeouts
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.simulated.stories import PERIOD_S, Story


def with_the_first(fleet, agents: int):
    columns = {name: getattr(fleet, name)[:agents] for name in ("host", "generator", "active", "cohort")}
    return dataclasses.replace(fleet, version=fleet.version - 1, rating_kw=None, **columns)


@pytest.mark.slow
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
    for membership in memberships:
        membership.fleet = fleet
    story.assert_one_chain_that_clears()


LIKE_A_FIRST_START = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="on the first day, empty disks look like a new market's"
)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("calls_after_s", "first_day_s"),
    [
        (0.0, 86_400),
        (0.75, 86_400),
        (6.0, 86_400),
        (60.0, 60),
        pytest.param(60.0, 86_400, marks=LIKE_A_FIRST_START),
    ],
)
def test_nor_on_an_empty_ledger_if_a_host_that_it_lacks_calls_or_the_first_day_is_over(
    monkeypatch, calls_after_s, first_day_s
):
    """The auditor has lost its log, and the only host that the leader knows of its disk."""
    monkeypatch.setattr(timeouts, "STARTS_UNAIDED_WITHIN_S", first_day_s)
    story = Story()
    old, memberships = with_the_first(story.cluster.setup.fleet, 3), []

    def on_the_old(fleet, number, **named):
        memberships.append(FixedMembership(old, number, **named))
        return memberships[-1]

    story.play_to(3.5)
    story.stop(story.hosts[1:])
    story.wipe(story.hosts[:1])
    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", on_the_old)
    story.put_back(0, auditor_too=True)
    network = story.cluster.network
    network.run_until(lambda: bool(memberships), network.now + 5)
    network.after(
        calls_after_s, lambda: [object.__setattr__(each, "unlisted_caller", 1) for each in memberships]
    )
    story.play_to(5.8)
    assert not story.ledger.records
    assert "its directory lacks host 1" in story.problem


@pytest.mark.slow
@pytest.mark.parametrize("down_s", [1.0, 2 * PERIOD_S], ids=["a failover", "an outage"])
@pytest.mark.parametrize("auditors", [1, 2])
def test_a_new_host_that_waits_for_its_directory_holds_up_no_new_leader(monkeypatch, auditors, down_s):
    def called(fleet, number, **named):
        membership = FixedMembership(fleet, number, **named)
        object.__setattr__(membership, "unlisted_caller", fleet.hosts)
        return membership

    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", called)
    story = Story(auditors=auditors)
    story.play_to(1.5)
    for server in story.cluster.coordinators + story.cluster.auditors:
        story.cluster.kill(server, down_s, power_loss=True)
    story.play_to(4.9)
    assert len(story.statuses) == 5 and story.statuses[-1] == "fresh"


@pytest.mark.slow
def test_one_that_holds_records_does_even_if_the_ledger_and_the_log_are_put_back_to_agree(monkeypatch):
    def called(fleet, number, **named):
        return FixedMembership(
            fleet, number, unlisted_caller=fleet.hosts, unlisted_holds_records=True, **named
        )

    story = Story()
    story.play_to(1.5)
    story.stop(story.hosts[1:], until=3)
    story.play_to(2.95)
    story.stop(story.hosts[:1])  # it stands for the caller, whose link is refused
    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", called)
    story.put_back(2, auditor_too=True)
    story.play_to(4.9)
    story.assert_no_interval_has_two_records()
    assert "its directory lacks host" in story.problem
