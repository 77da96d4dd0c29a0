"""Which requests cost a replica a read of its log, and what happens when the log has changed unread."""

import pytest
from msgspec.structs import replace

from hushgrid.fleet.graph import to_bitmap
from hushgrid.protocol import messages as m
from tests.protocol.auditor.support import Replica, fleet_of, record_of, refused, without

FLEET = fleet_of(200)
EVERYONE = FLEET.active


def jobs_for(replica: Replica, request) -> list[str]:
    """Returns the kinds of job that the answer waits for, in turn."""
    jobs = []
    replica.receive(request)
    while replica.jobs:
        jobs.append(type(replica.jobs[0]).__name__)
        replica.do_a_job()
    return jobs


def opened() -> tuple[Replica, m.Announce, m.AskTerm]:
    """Returns a replica that has just opened a column, the pass, and a renewal of the leader's term."""
    auditor = Replica(FLEET)
    renewal = m.AskTerm(2, 0, auditor.ask(m.AskTerm(1, 0, None)).number)
    announce = auditor.announce()
    assert not refused(auditor.open(announce, EVERYONE))
    return auditor, announce, renewal


def test_a_request_that_is_logged_costs_one_append_and_no_read():
    auditor, announce, _ = opened()
    assert jobs_for(auditor, auditor.opening(announce, EVERYONE, 1)) == ["AppendToLog"]
    assert jobs_for(auditor, auditor.request_for(record_of(FLEET, announce, EVERYONE))) == ["AppendToLog"]
    assert isinstance(auditor.sent[-1], m.Countersignature)


def test_a_repeat_is_not_answered_until_the_log_has_been_read():
    auditor, announce, _ = opened()
    auditor.log.put_back(0)
    assert jobs_for(auditor, auditor.opening(announce, EVERYONE))[0] == "ReadLog"
    assert refused(auditor.sent[-1]) == "log_lost"


def test_nothing_is_refused_that_another_replica_has_since_allowed():
    auditor, announce, _ = opened()
    assert not refused(Replica(FLEET, twin=auditor).open(announce, EVERYONE, 1))
    assert isinstance(auditor.open_generators(announce, EVERYONE), m.SealsShown)


def test_nothing_is_allowed_that_another_replica_has_since_ruled_out():
    auditor = Replica(FLEET)
    announce = auditor.announce()
    assert not refused(auditor.open(announce, EVERYONE, exact=False))
    later = replace(announce, number=2)
    assert not refused(Replica(FLEET, twin=auditor).open(later, without(EVERYONE, 7)))
    assert jobs_for(auditor, auditor.opening(announce, EVERYONE, 1)) == ["AppendToLog", "ReadLog"]
    assert refused(auditor.sent[-1]) == "second_exact_pass"


def test_the_log_is_read_first_if_it_was_last_seen_a_second_ago():
    auditor, announce, _ = opened()
    auditor.clock.time += 1
    assert jobs_for(auditor, auditor.opening(announce, EVERYONE, 1)) == ["ReadLog", "AppendToLog"]


def test_the_log_is_read_first_once_the_store_has_failed():
    auditor, announce, _ = opened()
    auditor.log.down_until = auditor.clock.time + 0.1
    assert refused(auditor.open(announce, EVERYONE, 1)) == "log_unavailable"
    auditor.clock.time += 0.1
    assert jobs_for(auditor, auditor.opening(announce, EVERYONE, 1)) == ["ReadLog", "AppendToLog"]


@pytest.mark.parametrize(("participants", "jobs"), [(EVERYONE, []), (without(EVERYONE, 7), ["ReadLog"])])
def test_the_sums_of_cells_wait_for_a_read_only_if_proofs_are_lacking(participants, jobs):
    auditor, announce, _ = opened()
    assert jobs_for(auditor, m.AskCellSums(1, 0, announce, {0: to_bitmap(participants)})) == jobs
    assert len(auditor.sent[-1].cells) == (not jobs)


def test_a_renewal_holds_up_no_clearing_and_soon_learns_that_the_term_has_ended():
    auditor, _, renewal = opened()
    auditor.log.ends.append(replace(auditor.log.ends[-1], term=renewal.term + 1, holder=1))
    assert jobs_for(auditor, renewal) == []
    auditor.clock.time += 0.5
    assert refused(auditor.ask(renewal)) == "not_leading"


@pytest.mark.parametrize("asked", [m.AskTerm(3, 0, None), m.AskHead(3, 0)])
def test_a_new_term_and_a_signed_head_always_rest_on_a_read(asked):
    auditor, _, _ = opened()
    assert jobs_for(auditor, asked)[0] == "ReadLog"


def test_a_replica_tells_the_leader_if_it_has_lost_sight_of_the_log():
    auditor, _, renewal = opened()
    auditor.clock.time += 1
    assert auditor.ask(renewal).may_sign
    auditor.log.breaks += 1
    assert not auditor.ask(renewal).may_sign
