"""A fresh record should be followed by every participant that stays up."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol.ledger import Unavailable
from hushgrid_testbed.simulator.stores import VirtualLedger
from tests.protocol.simulated.stories import Story
from tests.protocol.street import A_HOME, Street
from tests.protocol.support import once_at


def not_acted_after(fault) -> list[int]:
    street = Street(homes=12, intervals=2)
    once_at(street.cluster, "sending Countersignature", 0, lambda: fault(street.cluster))
    return street.record.not_acted.tolist()


@pytest.mark.parametrize("by_s", [30, -30, 3600])
def test_even_if_a_hosts_clock_jumps_at_its_commit(by_s):
    assert not_acted_after(lambda cluster: cluster.clock_offsets_s.update({Peer("host", A_HOME): by_s})) == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a signed record stands, though it is not followed"
)
def test_even_if_the_ledger_is_away_for_a_period_from_its_commit():
    assert not_acted_after(lambda cluster: setattr(cluster.ledger, "down_until", 70.0)) == []


@pytest.mark.parametrize(("until", "status"), [(2.15, "fresh"), (3.1, "deadline")])
def test_none_is_signed_while_the_store_is_full(monkeypatch, until, status):
    def refuse(*_):
        raise Unavailable("no space left on device")

    story = Story()
    story.play_to(1.9)
    with monkeypatch.context() as full:
        full.setattr(VirtualLedger, "post", lambda *_: False)
        full.setattr(VirtualLedger, "append", refuse)
        story.play_to(until)
    story.play_to(4.9)
    assert (story.statuses[2], story.statuses[4]) == (status, "fresh")
    assert not len(story.ledger.records[3].not_acted)


def test_a_store_that_takes_only_records_costs_one_interval(monkeypatch):
    story = Story()
    story.play_to(1.9)
    monkeypatch.setattr(VirtualLedger, "post", lambda *_: False)
    story.play_to(4.9)
    assert story.statuses[2:] == ["deadline", "fresh", "fresh"]
