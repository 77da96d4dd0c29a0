"""N551: hosts could not give back records whose key had ended, although later ones named their hashes."""

import pytest
from msgspec.structs import replace

from tests.findings.withdrawn import Keys
from tests.protocol.simulated.test_lost_records import Story, in_any_layout

ROLES = ["coordinator"], ["auditor"], ["coordinator", "auditor"]


def ended(monkeypatch, roles=ROLES[0], since: int = 1, layout: str = "one cell") -> tuple[Keys, Story]:
    """Records 0 to 3 are under the first keys, and 4 and 5 under the next."""
    keys, story = Keys(monkeypatch), Story(layout)
    story.play_to(3.5)
    for role in roles:
        keys.change(role)
    story.play_to(5.2)
    for role in roles:
        keys.end(role, since)
    story.play_to(5.3)
    return keys, story


@in_any_layout
@pytest.mark.parametrize("roles", ROLES, ids="+".join)
def test_every_record_comes_back(monkeypatch, layout, roles):
    _, story = ended(monkeypatch, roles, since=2, layout=layout)
    story.put_back(1)
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("since", [0, 1])
def test_also_if_they_are_more_than_a_batch_and_all_nodes_have_restarted(monkeypatch, since):
    monkeypatch.setattr("hushgrid.protocol.cell.lost_records.BATCH", 2)
    monkeypatch.setattr("hushgrid.services.host.store._RECORDS_AT_ONCE", 2)
    _, story = ended(monkeypatch, since=since)
    story.stop(story.hosts + story.auditors, until=5.35)
    story.put_back(since, auditor_too=True)
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("liars", [1, 14])
def test_a_thiefs_record_does_not_come_in_with_them(monkeypatch, liars):
    keys, story = Keys(monkeypatch), Story()
    story.play_to(1.5)
    forged = story.forgery()
    story.show(story.hosts[-liars:], [forged, story.forgery(interval=3, prev_hash=forged.hash)], signer=0)
    keys.change("coordinator")
    story.alter, lie = (lambda _, message: message), story.alter
    story.play_to(4.2)
    keys.end("coordinator", since=1)
    story.alter = lie
    story.put_back(1)
    story.play_to(4.9)
    assert story.ledger.records[1:] == story.ledger.confirmed[1:5]


def test_a_later_record_vouches_no_longer_once_its_own_key_has_ended(monkeypatch):
    keys, story = ended(monkeypatch)
    story.stop(story.hosts[2:], until=5.7)  # so the leader has traced the chain, but must wait
    story.put_back(1)
    story.play_to(5.6)
    assert "a host holds a record 1, but others may hold another" in story.problem
    lost = story.ledger.confirmed[1:6]
    keys.change("coordinator")
    keys.end("coordinator", since=1, key=1)
    story.play_to(6.5)
    assert not {each.hash for each in lost} & {each.hash for each in story.ledger.records}


def test_a_later_record_is_no_substitute_for_a_countersignature(monkeypatch):
    _, story = ended(monkeypatch)
    forged = replace(story.ledger.records[1], countersignature=None, reason="forged")
    story.show(story.hosts, [forged, story.forgery(interval=2, prev_hash=forged.hash)], signer=0)
    story.put_back(1)
    story.play_to(5.9)
    assert "forged" not in [record.reason for record in story.ledger.records]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N551: no later record vouches for them")
def test_they_come_back_before_any_record_is_under_the_new_key(monkeypatch):
    keys, story = Keys(monkeypatch), Story()
    story.play_to(3.5)
    keys.change("coordinator")
    keys.end("coordinator", since=1)
    story.put_back(1)
    story.assert_one_chain_that_clears()
