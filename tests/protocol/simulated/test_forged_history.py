"""Records of earlier releases name no signer, so whoever can write to the store can make a chain of them."""

import pytest

from hushgrid.protocol.coordinator import ledger_check
from hushgrid.protocol.record import Record
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.stories import Story, gate_s, in_any_layout


def of_version_5(count):
    records = []
    for interval in range(count):
        at, last = EPOCH + gate_s(interval), records[-1].hash if records else None
        placed = {"interval": interval, "gate_closed_at": at, "committed_at": at, "prev_hash": last}
        records.append(Record(version=5, status="stale", reason="forged", **placed))
    return records


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("leader", ["honest", "a thief"])
def test_no_record_follows_a_forged_history_although_the_auditor_has_lost_its_log(
    layout, leader, monkeypatch
):
    """The forged chain is one record longer than the true one, so no host is ahead of it."""
    story = Story(layout)
    story.play_to(2.99)
    story.put_back(0, auditor_too=True)
    story.ledger.records[:] = of_version_5(4)
    with monkeypatch.context() as altered:
        if leader == "a thief":
            altered.setattr(ledger_check, "objection", lambda evidence: evidence.hosts.missing or None)
            altered.setattr(ledger_check.LedgerCheck, "_report", lambda *_: None)
        story.play_to(5.5)
    assert len(story.ledger.records) == 4
    assert leader == "a thief" or "may be forged" in story.problem
    story.put_back(0, auditor_too=leader == "a thief")  # a thief has begun a later interval in the log
    story.assert_one_chain_that_clears()
