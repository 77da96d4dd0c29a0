"""N552: hosts whose newer records were under an ended key vouched for a ledger that had lost them."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from tests.findings.test_n551_healing_past_an_ended_key import ended
from tests.findings.withdrawn import Keys
from tests.protocol.simulated.test_lost_records import Story, in_any_layout


def all_withdrawn(monkeypatch, layout: str = "one cell", since: int = 1) -> Story:
    """Records 0 to 3 are under the first key. It is ended while no leader can sign them again."""
    keys, story = Keys(monkeypatch), Story(layout)
    story.play_to(3.5)
    story.restart_the_leader()
    keys.change("coordinator")
    keys.end("coordinator", since)
    return story


def lose_the_log_and(story: Story, kept: int) -> None:
    story.put_back(kept)
    story.stop(story.auditors, until=(story.cluster.network.now - 4) / 30)
    story.cluster.audit_log.put_back(0)


def assert_nothing_is_written_again(story: Story) -> None:
    story.play_to(6.9)
    assert len({each.hash for each in story.ledger.confirmed}) == len(
        {each.interval for each in story.ledger.confirmed}
    )


@pytest.fixture
def small_batches(monkeypatch):
    monkeypatch.setattr("hushgrid.protocol.cell.lost_records.BATCH", 2)
    monkeypatch.setattr("hushgrid.services.host.store._RECORDS_AT_ONCE", 2)


@in_any_layout
def test_over_a_batch_of_them_come_back_with_an_empty_log(monkeypatch, small_batches, layout):
    _, story = ended(monkeypatch, layout=layout)
    lose_the_log_and(story, kept=1)
    story.assert_one_chain_that_clears()


@in_any_layout
def test_hosts_whose_newest_has_lost_only_its_countersignature_are_ahead(monkeypatch, layout):
    keys, story = ended(monkeypatch, layout=layout)
    keys.change("auditor")
    keys.end("auditor", since=1)
    lose_the_log_and(story, kept=1)
    assert_nothing_is_written_again(story)
    assert "hold newer records that it can't verify" in story.problem


@in_any_layout
@pytest.mark.parametrize("since", [0, 1])
@pytest.mark.parametrize("restarted", [False, True])
def test_if_the_newest_is_withdrawn_too_it_waits_for_the_operator(monkeypatch, layout, since, restarted):
    story = all_withdrawn(monkeypatch, layout, since)
    story.stop(story.hosts * restarted, until=3.52)
    lose_the_log_and(story, kept=since)
    story.play_to(5.2)
    assert len(story.ledger.records) == since
    assert f"hosts have acted on a record {since} that was withdrawn" in story.problem
    story.override(since, "meant")
    story.play_to(7.9)
    assert story.ledger.records[7].status == "fresh"


@in_any_layout
def test_a_whole_ledger_goes_on_with_an_empty_log(monkeypatch, layout):
    story = all_withdrawn(monkeypatch, layout)
    lose_the_log_and(story, kept=4)
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("log_is_lost", [False, True])
def test_hosts_that_say_so_falsely_do_not_stop_it(log_is_lost):
    """All of them if the auditor has its log, and otherwise one with most of the agents."""
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * 12])
    story.play_to(2.5)
    liars = story.hosts[-1:] if log_is_lost else story.hosts
    story.alter = lambda peer, said: (
        replace(said, reached=100) if peer in liars and isinstance(said, m.Hello) else said
    )
    lose_the_log_and(story, kept=3) if log_is_lost else story.restart_the_leader()
    story.assert_one_chain_that_clears()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N552: they look like a thief's records")
def test_nor_are_they_written_again_if_the_log_is_put_back_with_the_ledger(monkeypatch):
    story = all_withdrawn(monkeypatch)
    story.put_back(1, auditor_too=True)
    assert_nothing_is_written_again(story)
