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
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import pack_flags, unpack_flags
from hushgrid.protocol.step import Disconnected, Done
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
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
    auditor.about_to_append(auditor.opening(announce, EVERYONE))
    auditor.clock.time += 241
    assert refused(auditor.finish()) == "outside_its_time"


# The log.


def test_nothing_is_answered_before_it_is_in_the_log():
    auditor, announce = begun()
    auditor.sent.clear()
    auditor.about_to_append(auditor.opening(announce, EVERYONE))
    assert not auditor.sent
    auditor.log.down_until = auditor.clock.time + 1
    assert refused(auditor.finish()) == "log_unavailable"
    auditor.clock.time += 1
    assert not refused(auditor.open(announce, without(EVERYONE, 7)))


def test_an_append_whose_answer_was_lost_still_binds():
    auditor, announce = begun()
    auditor.about_to_append(auditor.opening(announce, EVERYONE))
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
        standing = m.AuditStanding(1, announce.token, [m.OpenedPrice(1, LADDER[2], exact=True)])
        assert replica.standing() == standing
    assert auditor.log.entries == entries


def test_two_columns_in_one_request_are_logged_first_and_answered_as_each_would_be():
    auditor, announce = begun()
    auditor.about_to_append(replace(auditor.opening(announce, EVERYONE, 2, exact=False), also=[5]))
    assert [each.price for each in auditor.jobs[0].entries[1:]] == [LADDER[2], LADDER[5]]
    together, entries = auditor.finish(), list(auditor.log.entries)
    alone = [auditor.open(announce, EVERYONE, column, exact=False).total for column in (2, 5)]
    assert [together.total, *together.also] == alone
    assert auditor.log.entries == entries


@pytest.mark.parametrize(("exact", "most"), [(True, 16), (False, 13)])
def test_a_second_column_that_the_rules_forbid_opens_neither(exact, most):
    auditor, announce = begun()
    for column in range(most - 1):
        auditor.open(announce, EVERYONE, column, exact)
    last = auditor.opening(announce, EVERYONE, 20, exact)
    assert refused(auditor.ask(replace(last, also=[21]))) == "too_many_openings"
    assert refused(auditor.ask(replace(last, also=[len(LADDER)]))) == "malformed"
    assert len(auditor.standing().openings) == most - 1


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
    assert refused(auditor.open(replace(announce, token=backup[0].token), EVERYONE)) == "log_lost"
    assert auditor.standing(1).token != announce.token
    assert refused(auditor.open(announce, without(EVERYONE, 7))) == "log_lost"


# Two replicas.

each_order = pytest.mark.parametrize("order", sorted(set(itertools.permutations([0, 0, 1, 1]))))


def race(auditor, order, *requests, second=None):
    """Each reads and appends. `order` says whose turn it is."""
    replicas = auditor, second or Replica(FLEET, twin=auditor)
    for replica, request in zip(replicas, requests, strict=True):
        if isinstance(request, m.AskOpening):
            participants = unpack_flags(request.participants, FLEET.agents)
            replica.receive(replica.opening(request.announce, participants, request.column, request.exact))
        else:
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
@pytest.mark.parametrize("exact", [True, False])
def test_racing_replicas_give_one_last_opening(order, exact):
    auditor, announce = begun()
    for column in range(15 if exact else 12):
        auditor.open(announce, EVERYONE, column, exact)
    replies = race(auditor, order, *(opening(announce, EVERYONE, column, exact) for column in (15, 16)))
    assert set(map(refused, replies)) == {None, "too_many_openings"}


@each_order
def test_racing_replicas_open_one_pass_exactly(order):
    auditor, announce = begun()
    second = opening(auditor.announce(2), without(EVERYONE, 7))
    replies = race(auditor, order, opening(announce, EVERYONE), second)
    assert set(map(refused, replies)) == {None, "second_exact_pass"}


@each_order
def test_racing_replicas_countersign_one_record(order):
    auditor, announce = begun()
    auditor.open(announce, EVERYONE)
    record = record_of(FLEET, announce, EVERYONE, (0, 0))
    second = Replica(FLEET, twin=auditor)
    second.request_for(record)  # its boot ends a term
    requests = [auditor.request_for(replace(record, homes_kw=kw)) for kw in (1.0, 2.0)]
    requests[0] = replace(requests[1], record=requests[0].record)
    one, other = race(auditor, order, *requests, second=second)
    assert one.record == other.record


# A new directory in mid-interval.


def test_an_opened_pass_keeps_its_directory_although_a_newer_one_lacks_one_of_its_homes():
    """Two answers would differ by that home's seal. The operator chooses when the directory arrives."""
    auditor, announce = begun()
    first = auditor.open(announce, EVERYONE)
    fleet = auditor.fleet = fleet_of(200, version=2, gone=[7])
    auditor.ask(m.AskCellSums(1, 0, replace(announce, version=2)))
    assert auditor.open(announce, EVERYONE) == first
    assert refused(auditor.open(replace(announce, version=2), fleet.active)) == "second_ladder"
    assert not refused(auditor.open(announce, EVERYONE, 1))
    assert not refused(auditor.open_generators(announce, EVERYONE))
    assert not refused(auditor.countersign(record_of(FLEET, announce, EVERYONE)))


def test_also_if_the_directory_arrives_while_the_opening_is_being_logged():
    twin, announce = begun()
    auditor, _ = begun()
    auditor.about_to_append(auditor.opening(announce, EVERYONE))
    auditor.fleet = fleet_of(200, version=2, gone=[7])
    assert auditor.finish() == twin.open(announce, EVERYONE)


@pytest.mark.parametrize("exact", [True, False])
def test_a_pass_is_first_opened_under_the_newest_directory(exact):
    """An older one may ask for fewer homes, or list a key that has been revoked."""
    auditor, announce = begun()
    auditor.open(announce, EVERYONE, exact=False)
    outdated = auditor.announce(2)
    auditor.fleet = fleet_of(200, version=2, gone=[7])
    assert refused(auditor.open(outdated, EVERYONE, 0, exact)) == "other_directory"
    assert auditor.sent[-2] == m.NewDirectory(auditor.signed)


def test_a_leader_that_keeps_asking_is_sent_the_directory_once_on_each_link():
    auditor, outdated = begun()
    auditor.fleet = fleet_of(200, version=2, gone=[7])
    for links in 1, 2:
        for _ in range(3):
            assert refused(auditor.open(outdated, EVERYONE)) == "other_directory"
        assert auditor.sent.count(m.NewDirectory(auditor.signed)) == links
        auditor.step(Disconnected(Peer("coordinator", 0)))


@pytest.mark.parametrize("changed", [fleet_of(200, 2, gone=[7]), fleet_of(201, 2)], ids=["leaves", "joins"])
def test_a_new_directory_brings_no_second_exact_pass(changed):
    auditor, announce = begun()
    auditor.open(announce, EVERYONE)
    auditor.fleet = changed
    assert refused(auditor.open(auditor.announce(2), changed.active)) == "second_exact_pass"
    assert refused(auditor.open(auditor.announce(2), changed.active, exact=False)) == "second_exact_pass"


@pytest.mark.parametrize("versions", [(2, 1), (1, 2)], ids=["behind", "started since"])
def test_a_replica_that_lacks_a_passes_directory_refuses(versions):
    one = Replica(fleet_of(201, versions[0]))
    announce = one.announce()
    one.open(announce, one.fleet.active)
    other = Replica(fleet_of(201, versions[1], gone=[7]), twin=one)
    assert refused(other.open(announce, one.fleet.active)) == "other_directory"
    assert refused(other.open(other.announce(2), other.fleet.active)) == "second_exact_pass"


def test_a_replica_that_restarts_with_a_newer_directory_ends_the_pass_under_the_one_that_it_kept(monkeypatch):
    before, announce = begun()
    first = before.open(announce, EVERYONE)
    monkeypatch.setattr(FixedAuditorKeys, "kept", lambda keys, version: (before.fleet, keys.secrets()))
    after = Replica(fleet_of(200, version=2, gone=[7]), twin=before)
    assert after.open(announce, EVERYONE) == first
    assert not refused(after.open(announce, EVERYONE, 1))
    assert refused(after.open(replace(announce, number=2), EVERYONE, exact=False)) == "other_directory"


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
    ids=["past the ladder", "no column", "garbage", "unknown agents", "bomb"],
)
def test_a_malformed_opening_is_refused(change):
    auditor, announce = begun()
    assert refused(auditor.ask(replace(opening(announce, EVERYONE), **change))) == "malformed"
    assert not refused(auditor.open(announce, EVERYONE))


@pytest.mark.parametrize("columns", [(0, len(LADDER)), (2**31 - 1, 0)])
def test_generators_are_not_opened_beyond_the_ladder(columns):
    auditor, announce = begun()
    auditor.open(announce, EVERYONE)
    assert refused(auditor.open_generators(announce, EVERYONE, columns)) == "malformed"


def test_a_request_is_about_the_interval_that_it_names():
    auditor, announce = begun(NO_PERIOD)
    record = record_of(FLEET, announce, EVERYONE)
    assert refused(auditor.ask(replace(opening(announce, EVERYONE), interval=1))) == "malformed"
    assert refused(auditor.ask(m.AskCountersignature(1, 1, record.body, 0))) == "malformed"


@pytest.mark.parametrize(
    "body",
    [b"", b"\x90", b"\x91" * 10**5, b"\x91\x81\x80\x01", b"\x91\xc7\x0c\xff" + b"\0" * 4 + b"\x7f" * 8],
    ids=["empty", "no fields", "deep", "a map as a key", "a far timestamp"],
)
def test_a_malformed_record_is_refused(body):
    auditor, _ = begun()
    assert refused(auditor.ask(m.AskCountersignature(1, 0, body, 0))) == "malformed"


def test_every_damaged_request_that_decodes_gets_one_reply():
    draw = Random(1)
    for _ in range(60):
        auditor, announce = begun()
        record = record_of(FLEET, announce, EVERYONE, (0, 0))
        requests = [
            m.AskStanding(1, 0),
            m.AskCellSums(1, 0, announce),
            auditor.opening(announce, EVERYONE),
            auditor.opening(announce, EVERYONE, exact=False),
            m.AskSealsShown(1, 0, announce, pack_flags(EVERYONE), (0, 0)),
            auditor.request_for(record),
            m.AskRecords(1, 0),
            m.AskHead(1, 0),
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
    assert auditor.receive(m.Opening(1, b"")).rejected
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
