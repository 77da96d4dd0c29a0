"""The auditor's machine: its clock, its log, its replicas, and requests that make no sense."""

import itertools
import zlib
from contextlib import suppress
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.jobs import AppendToLog
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import pack_flags
from hushgrid.protocol.step import Done
from tests.protocol.auditor.support import (
    LADDER,
    TIMETABLE,
    Replica,
    fleet_of,
    opening,
    record_of,
    refused,
    without,
)

FLEET = fleet_of(200)
EVERYONE = FLEET.active
NO_PERIOD = Timetable(period_s=None)


def begun(timetable=TIMETABLE):
    auditor = Replica(FLEET, timetable)
    return auditor, auditor.announce()


# The clock.


@pytest.mark.parametrize(
    ("after_gate_s", "served"), [(-0.01, False), (0, True), (240, True), (240.01, False)]
)
def test_an_interval_is_served_from_its_gate_to_its_deadline(after_gate_s, served):
    auditor, announce = begun()
    auditor.clock.time += after_gate_s
    for reply in (auditor.standing(), auditor.open(announce, EVERYONE)):
        assert refused(reply) == (None if served else "outside_its_time")


def test_asking_for_a_far_interval_does_not_end_this_one():
    auditor, announce = begun()
    assert refused(auditor.standing(2**31 - 1)) == "outside_its_time"
    assert not refused(auditor.open(announce, EVERYONE))


@pytest.mark.parametrize("timetable", [TIMETABLE, NO_PERIOD])
def test_intervals_only_rise_even_if_the_clock_goes_back(timetable):
    auditor, announce = begun(timetable)
    auditor.clock.time += 600
    auditor.standing(2)
    auditor.clock.time -= 600
    assert refused(auditor.open(announce, EVERYONE)) == refused(auditor.standing(0)) == "interval_is_over"


def test_an_auditor_that_was_paused_past_the_deadline_does_not_answer():
    auditor, announce = begun()
    auditor.receive(opening(announce, EVERYONE))
    auditor.do_a_job()
    auditor.clock.time += 241
    assert refused(auditor.finish()) == "outside_its_time"


# The log.


def test_nothing_is_answered_before_it_is_in_the_log():
    auditor, announce = begun()
    auditor.sent.clear()
    auditor.receive(opening(announce, EVERYONE))
    auditor.do_a_job()
    assert isinstance(auditor.jobs[0], AppendToLog)
    assert not auditor.sent
    auditor.log.down_until = auditor.clock.time + 1
    assert refused(auditor.finish()) == "log_unavailable"
    auditor.clock.time += 1
    assert not refused(auditor.open(announce, without(EVERYONE, 7)))


def test_an_append_whose_answer_was_lost_still_binds():
    auditor, announce = begun()
    auditor.receive(opening(announce, EVERYONE))
    auditor.do_a_job()
    job = auditor.jobs.popleft()
    auditor.log.append(job.after, job.entries)
    auditor.step(Done(job, None, Unavailable("no answer")))
    assert refused(auditor.finish()) == "log_unavailable"
    assert refused(auditor.open(announce, without(EVERYONE, 7))) == "second_set"


def test_a_repeat_is_answered_alike_by_any_replica_and_logged_once():
    auditor, announce = begun()
    first, entries = auditor.open(announce, EVERYONE, 2), list(auditor.log.entries)
    for replica in (auditor, Replica(FLEET, twin=auditor)):
        assert replica.open(announce, EVERYONE, 2) == first
        standing = m.AuditStanding(1, announce.token, 1, pack_flags(EVERYONE), b"", [LADDER[2]], openings=1)
        assert replica.standing() == standing
    assert auditor.log.entries == entries


def test_a_wiped_log_serves_only_later_gates():
    auditor, announce = begun()
    auditor.open(announce, EVERYONE)
    auditor.clock.time += 1
    auditor.log.entries, auditor.log.created_at = [], auditor.clock.time
    assert refused(auditor.standing()) == refused(auditor.open(announce, without(EVERYONE, 7))) == "log_lost"
    auditor.clock.time += 300
    assert not refused(auditor.open(auditor.announce(interval=1), EVERYONE))


@pytest.mark.parametrize("timetable", [TIMETABLE, NO_PERIOD])
def test_a_log_put_back_to_before_the_interval_leaves_its_seals_shut(timetable):
    auditor, _ = begun(timetable)
    backup = list(auditor.log.entries)
    auditor.clock.time += 300
    announce = auditor.announce(interval=1)
    auditor.open(announce, EVERYONE)
    auditor.log.entries = backup
    assert refused(auditor.open(announce, without(EVERYONE, 7))) == "log_lost"
    assert refused(auditor.countersign(record_of(FLEET, announce, EVERYONE, (0, 0)))) == "log_lost"
    assert auditor.standing(1).token != announce.token
    assert refused(auditor.open(announce, without(EVERYONE, 7))) == "log_lost"


# Two replicas.

each_order = pytest.mark.parametrize("order", sorted(set(itertools.permutations([0, 0, 1, 1]))))


def race(auditor, order, *requests):
    """Each reads and appends. `order` says whose turn it is."""
    replicas = auditor, Replica(FLEET, twin=auditor)
    for replica, request in zip(replicas, requests, strict=True):
        replica.receive(request)
    for turn in order:
        if replicas[turn].jobs:
            replicas[turn].do_a_job()
    return [replica.finish() for replica in replicas]


@each_order
def test_racing_replicas_give_one_token(order):
    one, other = race(Replica(FLEET), order, m.AskStanding(1, 0), m.AskStanding(1, 0))
    assert one.token == other.token


@each_order
def test_racing_replicas_open_one_set(order):
    auditor, announce = begun()
    replies = race(auditor, order, opening(announce, EVERYONE), opening(announce, without(EVERYONE, 7)))
    assert set(map(refused, replies)) == {None, "second_set"}


@each_order
def test_racing_replicas_give_one_last_opening(order):
    auditor, announce = begun()
    for column in range(23):
        auditor.open(announce, EVERYONE, column)
    replies = race(auditor, order, opening(announce, EVERYONE, 23), opening(announce, EVERYONE, 24))
    assert set(map(refused, replies)) == {None, "too_many_openings"}


@each_order
def test_racing_replicas_countersign_one_record(order):
    auditor, announce = begun()
    auditor.open(announce, EVERYONE)
    record = record_of(FLEET, announce, EVERYONE, (0, 0))
    requests = (m.AskCountersignature(1, 0, replace(record, homes_kw=kw).body) for kw in (1.0, 2.0))
    one, other = race(auditor, order, *requests)
    assert one.record == other.record


# A new directory in mid-interval.


def test_a_set_is_not_summed_again_under_a_directory_that_lacks_one_of_its_homes():
    """The two answers would differ by that home's seal. The operator chooses when the directory arrives."""
    auditor, announce = begun()
    first = auditor.open(announce, EVERYONE)
    auditor.fleet = fleet_of(200, version=2, gone=[7])
    assert auditor.open(announce, EVERYONE).total == first.total  # from the seals that it still holds
    auditor.ask(m.AskCanarySeals(1, 0, replace(announce, version=2), pack_flags(auditor.fleet.active)))
    assert refused(auditor.open(announce, EVERYONE)) == "other_directory"
    assert auditor.sent[-2] == m.NewDirectory(auditor.signed)


def test_nor_if_the_directory_arrives_while_the_opening_is_being_logged():
    auditor, announce = begun()
    auditor.receive(opening(announce, EVERYONE))
    auditor.do_a_job()
    auditor.fleet = fleet_of(200, version=2, gone=[7])
    assert refused(auditor.finish()) == "other_directory"


def test_a_home_that_leaves_in_mid_interval_needs_a_bench_like_any_other():
    auditor, announce = begun()
    auditor.open(announce, EVERYONE)
    auditor.fleet = fleet_of(200, version=2, gone=[7])
    assert refused(auditor.open(auditor.announce(2), auditor.fleet.active)) == "bench_not_left_out"


def test_a_home_that_joins_in_mid_interval_waits_for_the_next():
    auditor, announce = begun()
    auditor.open(announce, EVERYONE)
    fleet = auditor.fleet = fleet_of(201, version=2)
    announce, as_before = auditor.announce(2), without(fleet.active, 202)
    assert refused(auditor.open(announce, fleet.active)) == "set_grew"
    assert not refused(auditor.open(announce, as_before))
    assert not refused(auditor.countersign(record_of(fleet, announce, as_before, (0, 0))))


def test_a_replica_with_an_older_directory_than_the_last_set_refuses():
    ahead = Replica(fleet_of(201, version=2))
    announce = ahead.announce()
    ahead.open(announce, ahead.fleet.active)
    behind = Replica(FLEET, twin=ahead)
    assert refused(behind.open(announce, ahead.fleet.active)) == "other_directory"
    assert refused(behind.open(behind.announce(2), EVERYONE)) == "other_directory"


# Nonsense.


@pytest.mark.parametrize(
    "change",
    [
        {"column": len(LADDER)},
        {"column": 2**31 - 1},
        {"participants": b"not zlib"},
        {"participants": zlib.compress(b"\xff" * 26)},
        {"participants": zlib.compress(b"\xff" * 10**7)},
    ],
    ids=["the canary", "no column", "garbage", "unknown agents", "bomb"],
)
def test_a_malformed_opening_is_refused(change):
    auditor, announce = begun()
    assert refused(auditor.ask(replace(opening(announce, EVERYONE), **change))) == "malformed"
    assert not refused(auditor.open(announce, EVERYONE))


def test_a_request_is_about_the_interval_that_it_names():
    auditor, announce = begun(NO_PERIOD)
    record = record_of(FLEET, announce, EVERYONE)
    assert refused(auditor.ask(replace(opening(announce, EVERYONE), interval=1))) == "malformed"
    assert refused(auditor.ask(m.AskCountersignature(1, 1, record.body))) == "malformed"


@pytest.mark.parametrize(
    "body",
    [b"", b"\x90", b"\x91" * 10**5, b"\x91\x81\x80\x01", b"\x91\xc7\x0c\xff" + b"\0" * 4 + b"\x7f" * 8],
    ids=["empty", "no fields", "deep", "a map as a key", "a far timestamp"],
)
def test_a_malformed_record_is_refused(body):
    auditor, _ = begun()
    assert refused(auditor.ask(m.AskCountersignature(1, 0, body))) == "malformed"


def test_every_damaged_request_that_decodes_gets_one_reply():
    draw = Random(1)
    for _ in range(60):
        auditor, announce = begun()
        record = record_of(FLEET, announce, EVERYONE, (0, 0))
        requests = [
            m.AskStanding(1, 0),
            m.AskCanarySeals(1, 0, announce, pack_flags(EVERYONE), one_by_one=True),
            opening(announce, EVERYONE),
            m.AskCountersignature(1, 0, record.body),
        ]
        for request in draw.choices(requests, k=60):
            frame = bytearray(m.encode(request))
            frame[draw.randrange(len(frame))] = draw.randrange(256)
            auditor.sent.clear()
            with suppress(m.Malformed):
                damaged = m.decode(frame)
                assert auditor.ask(damaged).nonce == damaged.nonce
                assert sum(isinstance(each, m.AuditReply) for each in auditor.sent) == 1
        msgspec.msgpack.encode(auditor.log.entries)
        auditor.clock.time += 300
        assert not refused(auditor.open(auditor.announce(interval=1), EVERYONE))


def test_it_hears_only_requests_and_only_from_coordinators():
    auditor = Replica(FLEET)
    assert auditor.receive(m.AskStanding(1, 0), Peer("host", 0)).rejected
    assert auditor.receive(m.Opening(1, 0, 0)).rejected
    assert not auditor.jobs


def test_a_request_that_is_sent_again_while_it_waits_is_answered_once():
    auditor = Replica(FLEET)
    for nonce in (1, 2, 1, 2):
        auditor.receive(m.AskStanding(nonce, 0))
    auditor.finish()
    assert [reply.nonce for reply in auditor.sent] == [1, 2]


def test_a_flood_from_one_coordinator_is_bounded_and_does_not_shut_out_another():
    auditor = Replica(FLEET)
    steps = [auditor.receive(m.AskStanding(nonce, 0), Peer("coordinator", 1)) for nonce in range(100, 300)]
    assert steps[-1].rejected
    assert auditor.standing().nonce == 1
