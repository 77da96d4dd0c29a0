"""Leaders on two stores never write two records for one interval, and the market goes on."""

from itertools import product

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.restores import play_restores
from tests.protocol.simulated.stories import INTERVALS, Story, in_any_layout
from tests.protocol.support import once_at


def on_two_stores(layout="one cell", at=1.2, is_a_copy=True):
    """Returns the story, the leader, and the standby, which restarts on the other store."""
    story = Story(layout, coordinators=2)
    story.play_to(at)
    first = story.leader
    (second,) = set(story.cluster.coordinators) - {first}
    story.part(second, is_a_copy)
    return story, first, second


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize(
    ("at", "is_a_copy"), [(-0.1, False), (1.5, False), (1.5, True), (1.98, True)], ids=str
)
def test_one_stands_aside_and_says_so_and_the_market_goes_on(layout, at, is_a_copy, caplog):
    story, first, second = on_two_stores(layout, at, is_a_copy)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS
    assert story.problem_of(first) is None
    assert "another store" in story.problem_of(second)
    assert f"writing no record: {story.problem_of(second)}" in caplog.messages


@pytest.mark.slow
def test_it_takes_over_with_all_the_records_once_the_other_is_stopped():
    story, first, _ = on_two_stores(at=0.5, is_a_copy=False)
    story.play_to(2.5)
    story.stop([first])
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.other.records] == ["fresh"] * INTERVALS


@pytest.mark.slow
@pytest.mark.parametrize("moment", ["sending Countersignature", "before appending", "after appending"])
@pytest.mark.parametrize("is_stale", [False, True])
@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_copy_that_is_made_in_mid_commit_gets_the_same_record(moment, is_stale, leader_dies):
    story = Story(coordinators=2)
    story.play_to(1.5)
    first = story.leader
    (second,) = set(story.cluster.coordinators) - {first}
    story.stop(story.hosts[2:] * is_stale, until=3.5)

    def strike():
        story.part(second)
        del story.other.records[2:]
        story.stop([second], until=3.2)
        story.stop([first] * leader_dies)

    once_at(story.cluster, moment, 2 + (moment == "after appending"), strike)
    story.assert_one_chain_that_clears()
    assert story.cluster.other_stores
    assert story.longest[2].status == ("stale" if is_stale else "fresh")


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize(
    ("without_the_auditor", "moved"), [*product(["first", "second", "both"], [0, 10, 16])]
)
def test_nor_do_they_fork_if_they_reach_different_nodes(layout, without_the_auditor, moved):
    story, first, second = on_two_stores(layout)
    story.play_to(1.6)
    for name, coordinator in ("first", first), ("second", second):
        story.cut(coordinator, story.auditors * (without_the_auditor in (name, "both")), until=5.4)
    story.cut(first, story.hosts[:moved], until=5.4)
    story.cut(second, story.hosts[moved:] * bool(moved), until=5.4)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
def test_concentrators_obey_the_newer_term_while_the_old_leader_goes_on_giving_orders(layout):
    story, first, _ = on_two_stores(layout)
    story.play_to(1.6)
    story.cut(first, story.auditors)
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.other.records] == ["fresh"] * INTERVALS


@pytest.mark.slow
@pytest.mark.parametrize("layout", ["one cell", "concentrators"])
@pytest.mark.parametrize("moment", ["sending AskCountersignature", "before appending", "after appending"])
@pytest.mark.parametrize("status", ["stale", "fresh"])
@pytest.mark.parametrize("pause_s", [1.3, 40])
def test_nor_if_one_is_paused_in_mid_commit(layout, moment, status, pause_s):
    story, first, _ = on_two_stores(layout)
    story.play_to(1.6)
    if status == "stale":
        story.alter = lambda _, said: replace(said, nonce=0) if isinstance(said, m.Opening) else said
    paused = story.cluster.network.processes[first]
    once_at(story.cluster, moment, 2 + (moment == "after appending"), lambda: paused.pause(pause_s))
    story.play_to(4.5)
    assert paused.paused_until > 0
    story.alter = lambda _, said: said
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@pytest.mark.parametrize("harms_the_log", [False, True])
@pytest.mark.parametrize("seed", range(12))
def test_random_restores_copies_and_partitions_fork_nothing(seed, harms_the_log):
    _, struck, findings = play_restores(seed, harms_the_log)
    assert len(struck) >= 2
    assert findings == []
