"""The auditor's machine is lost and its key is ended, while only one host holds the newest records."""

import pytest

from tests.protocol.simulated.stories import Keys, Story, in_any_layout
from tests.signed import committed


def after_the_loss(layout, monkeypatch, kept):
    keys, story = Keys(monkeypatch), Story(layout)
    story.play_to(1.5)
    story.stop(story.hosts[1:], until=3.97)
    story.play_to(3.95)
    assert len(story.ledger.records) == 4
    story.put_back(kept)
    story.put_the_log_back(0)
    keys.change("auditor")
    keys.end("auditor")
    return story


@pytest.mark.slow
@in_any_layout
def test_a_whole_ledger_goes_on_unaided(layout, monkeypatch):
    after_the_loss(layout, monkeypatch, kept=4).assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
def test_a_ledger_that_lacks_them_waits_for_a_backup(layout, monkeypatch):
    story = after_the_loss(layout, monkeypatch, kept=2)
    story.play_to(5.5)
    assert len(story.ledger.records) == 2
    assert "hold newer records" in story.problem
    story.ledger.records += story.ledger.confirmed[2:4]
    story.assert_one_chain_that_clears()


@pytest.mark.slow
def test_a_host_holds_nobody_up_with_such_a_record_once_the_ledger_has_one_under_a_newer_key(monkeypatch):
    keys, story = Keys(monkeypatch), Story()
    story.play_to(1.5)
    forged = committed(story.forgery(interval=3))
    keys.change("auditor")
    story.play_to(2.5)
    keys.end("auditor")
    story.show(story.hosts[-1:], [forged])
    story.play_to(2.99)
    story.put_back(3, auditor_too=True)
    story.assert_one_chain_that_clears()
