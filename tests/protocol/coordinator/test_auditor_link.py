"""One request at a time, to whichever of three replicas will answer it."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.auditor_link import AuditorLink, Refused
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context
from hushgrid.protocol.timeouts import AUDITOR_ANSWERS_WITHIN_S, FIRST_RESEND_S
from hushgrid.system.errors import Rejected
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.signed import committed

REQUEST, STANDING = m.AskStanding(nonce=1, interval=0), m.AuditStanding(nonce=1, token=b"token")
RECORD = Record(interval=0, status="fresh", price=80.0, gate_closed_at=1.0, committed_at=2.0, prev_hash=None)
COUNTERSIGNED = committed(RECORD)


class Link(AuditorLink):
    def __init__(self, *connected):
        self.now = 0.0
        self.context = Context(mock.Mock(now=lambda: self.now))
        fleet = make_fleet(np.zeros(3, bool), np.arange(3), 0, 1)
        super().__init__(self.context, FixedMembership(fleet, 0, signed=b"directory", auditors=3))
        for replica in connected:
            self.note_link(replica, is_up=True)

    def sent(self, message=REQUEST):
        """The replicas that it has been sent to, since this was last called."""
        sends = self.context.end_step().send
        return [peer.number for peers, each in sends for peer in peers if each == message]

    def wait(self, seconds):
        self.now += seconds
        self.tick()


def asking(*connected, request=REQUEST):
    link = Link(*connected)
    link.ask(request)
    link.sent()
    return link


def test_a_request_goes_to_one_replica_then_to_all_and_next_time_to_the_one_that_answered():
    link = Link(0, 1, 2)
    link.ask(REQUEST)
    link.wait(FIRST_RESEND_S / 2)
    assert link.sent() == [0]
    link.wait(FIRST_RESEND_S)
    assert link.sent() == [0, 1, 2]
    link.receive(2, STANDING)
    assert not link.waiting
    assert link.take(m.AuditStanding) == STANDING
    link.wait(60)
    assert link.sent() == []
    link.ask(REQUEST)
    assert link.sent() == [2]


def test_it_does_not_wait_for_a_replica_that_it_knows_to_be_away():
    link = Link(1, 2)
    link.ask(REQUEST)
    assert link.sent() == [1, 2]
    link.note_link(1, is_up=False)
    link.tick()
    assert link.sent() == [2]
    link.note_link(0, is_up=True)
    link.tick()
    assert link.sent() == [0, 2]


def test_a_late_answer_to_an_earlier_request_is_not_taken_for_this_ones():
    link = asking(0, 1, request=replace(REQUEST, nonce=2))
    link.receive(1, STANDING)
    link.receive(1, m.AuditRefusal(1, "log_lost"))
    assert link.waiting


def test_the_first_answer_stands():
    link = asking(0, 1)
    link.receive(0, STANDING)
    link.receive(1, m.AuditRefusal(1, "log_lost"))
    assert link.take(m.AuditStanding) == STANDING


def test_an_answer_of_the_wrong_kind_is_dropped():
    link = asking(0)
    with pytest.raises(Rejected, match="unexpected_message"):
        link.receive(0, m.Opening(1, b""))
    assert link.waiting


@pytest.mark.parametrize("body", [RECORD.body, replace(COUNTERSIGNED, price=81.0).body, b"junk"])
def test_a_record_that_devices_would_hold_on_is_not_taken(body):
    request_, reply = m.AskCountersignature(1, 0, RECORD.body, 1), m.Countersignature(1, b"")
    link = asking(0, 1, request=request_)
    with pytest.raises(Rejected, match="false_countersignature"):
        link.receive(0, replace(reply, record=body))
    link.receive(1, replace(reply, record=COUNTERSIGNED.body))
    assert link.take(type(reply)).record == COUNTERSIGNED.body


@pytest.mark.parametrize("reason", ["outside_its_time", "log_unavailable", "other_directory"])
def test_one_replicas_own_trouble_does_not_end_the_request(reason):
    link = asking(0, 1)
    link.receive(0, m.AuditRefusal(1, reason))
    assert link.waiting
    assert link.health().problem is None
    assert link.has_other_directory == (reason == "other_directory")
    assert link.sent(m.NewDirectory(b"directory")) == [0] * link.has_other_directory
    link.receive(1, STANDING)
    assert link.take(m.AuditStanding) == STANDING


@pytest.mark.parametrize("reason", ["outside_its_time", "unproved"])
def test_a_replica_that_may_be_a_moment_behind_is_soon_asked_again_alone(reason):
    link = asking(0, 1)
    link.receive(0, m.AuditRefusal(1, reason))
    link.wait(0.0)
    assert link.sent() == []
    link.wait(FIRST_RESEND_S / 10)
    assert link.sent() == [0]


def test_a_replica_that_keeps_refusing_is_sent_the_directory_once_on_each_link():
    link = asking(0)
    for _ in range(2):
        for _ in range(3):
            link.receive(0, m.AuditRefusal(1, "other_directory"))
        assert link.sent(m.NewDirectory(b"directory")) == [0]
        link.note_link(0, is_up=True)


def test_a_refusal_by_the_rules_is_final_and_shows_until_the_next_request():
    link = asking(0, 1)
    link.receive(0, m.AuditRefusal(1, "log_lost"))
    assert not link.waiting
    with pytest.raises(Refused, match="log_lost"):
        link.take(m.AuditStanding)
    assert "lost its log" in link.health().problem
    link.ask(REQUEST)
    link.receive(0, STANDING)
    assert link.health().problem is None


@pytest.mark.parametrize(
    ("connected", "refusal", "reason", "problem"),
    [
        ((), None, "no_auditor", "no auditor is connected"),
        ((1,), None, "no_auditor", "does not answer"),
        ((1,), "outside_its_time", "auditor_refused", "its clock"),
    ],
)
def test_only_an_auditor_that_has_long_held_an_interval_up_is_blamed(connected, refusal, reason, problem):
    link = asking(*connected)
    if refusal:
        link.receive(1, m.AuditRefusal(1, refusal))
    link.wait(AUDITOR_ANSWERS_WITHIN_S / 2)
    assert link.stale_reason is None
    link.wait(AUDITOR_ANSWERS_WITHIN_S)
    assert link.stale_reason == reason
    assert problem in link.health().problem
    assert link.health().replicas == [False, bool(connected), False]


def test_an_auditor_that_has_fallen_silent_is_not_blamed_for_what_it_refused_an_interval_ago():
    link = asking(0)
    link.receive(0, m.AuditRefusal(1, "log_lost"))
    link.ask(replace(REQUEST, interval=1))
    link.wait(2 * AUDITOR_ANSWERS_WITHIN_S)
    assert link.stale_reason == "no_auditor"
    assert link.health().problem == "the auditor does not answer"


@pytest.mark.parametrize("refused", [False, True])
def test_a_dropped_request_leaves_nothing_for_the_next_interval(refused):
    link = asking(0)
    if refused:
        link.receive(0, m.AuditRefusal(1, "log_lost"))
    link.drop()
    link.wait(60)
    assert not link.waiting
    assert link.sent() == []
    link.ask(replace(REQUEST, nonce=2))
    link.receive(0, replace(STANDING, nonce=2))
    assert link.take(m.AuditStanding).nonce == 2


def asked_after(*renewals: tuple[int, bool] | None) -> list[int]:
    """Returns whom a clearing asks. A renewal is its first answer's replica and `may_sign`, or a new link."""
    link, for_terms = Link(0, 1, 2), Link(0, 1, 2)
    for renewal in renewals:
        if renewal is None:
            for_terms.note_link(2, is_up=True)
        else:
            for_terms.ask(m.AskTerm(1, 0, 7))
            for_terms.receive(renewal[0], m.Term(1, 7, None, 0, False, may_sign=renewal[1]))
    link.prefer_the_quickest(for_terms)
    link.ask(REQUEST)
    return link.sent()


def test_a_clearing_turns_to_the_replica_that_is_steadily_quicker():
    assert asked_after(*[(2, True)] * 16) == [2]
    assert asked_after(*[(1, True), (2, True), (2, True)] * 6) == [2]
    assert asked_after(*[(2, True)] * 15) == [0]
    assert asked_after(*[(2, True)] * 15, (0, True), (2, True)) == [0]


@pytest.mark.parametrize("last", [(2, False), None], ids=["it has lost sight of the log", "it has restarted"])
def test_a_clearing_never_turns_to_a_replica_that_might_end_the_term(last):
    assert asked_after(*[(2, True)] * 16, last) == [0]
