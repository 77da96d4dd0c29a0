"""N652: hosts whose newest record the leader could not verify counted as empty, and it wrote over theirs."""

from tests.findings.test_n551_healing_past_an_ended_key import ended
from tests.protocol.simulated.test_lost_records import in_any_layout


@in_any_layout
def test_the_leader_waits_if_the_auditors_key_has_ended_too(monkeypatch, layout):
    keys, story = ended(monkeypatch, since=2, layout=layout)
    keys.change("auditor")
    keys.end("auditor", since=2)
    story.put_back(2, auditor_too=True)
    story.play_to(7.9)
    assert story.ledger.records == story.ledger.confirmed[:2]
    assert "hold newer records that it can't verify" in story.problem
