"""The auditor signs one record for each interval, in order, for one leader at a time."""

import dataclasses

import pytest
from msgspec.structs import replace

from hushgrid.market.outlook import HOUR, outlook_from
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor import commit
from hushgrid.protocol.auditor.log import Begun, ChainEnd, IntervalLog, Newest
from hushgrid.protocol.record import Record, parse_record
from hushgrid.protocol.signing import hello_statement, is_genuine, is_signed_head, sign_as_host
from hushgrid.protocol.step import Disconnected
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.auditor.support import LEADER, TIMETABLE, Replica, fleet_of, refused
from tests.records import with_lists
from tests.signed import committed, requested

RIVAL = LEADER._replace(number=1)


def stale_after(last=None, **fields):
    interval = last.interval + 1 if last else 0
    placed = {"interval": interval, "gate_closed_at": TIMETABLE.gate_at(interval)}
    record = Record(status="stale", committed_at=0.0, prev_hash=last and last.hash, **placed)
    return replace(with_lists(record), **fields)


def of_version_5(interval):
    return Record(
        version=5, interval=interval, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None
    )


class Auditor(Replica):
    auditors = 1

    def __init__(self, twin=None):
        super().__init__(fleet_of(20), twin=twin)

    def term(self, number=None, head=None, peer=LEADER):
        self.receive(m.AskTerm(self.clock.random.getrandbits(32), 0, number, head and head.header), peer)
        return self.finish()

    def sign(self, record, term, signer=0, witnessed=None):
        body, witnessed = requested(record, signer).body, witnessed or self.witnessed()
        return self.ask(m.AskCountersignature(1, record.interval, body, term, None, witnessed))


@pytest.fixture
def signed():
    """An auditor that has signed records 0 and 1, its term, and those records. Gate 3 has yet to close."""
    auditor, records = Auditor(), []
    auditor.clock.time = TIMETABLE.gate_at(2) + 299
    term = auditor.term().number
    for _ in range(2):
        records.append(parse_record(auditor.sign(stale_after(*records[-1:]), term).record))
    return auditor, term, records


def test_it_signs_stale_records_however_late_and_gives_them_back(signed):
    auditor, _, records = signed
    assert all(is_genuine(record, auditor) for record in records)
    assert auditor.ask(m.AskRecords(1, 1)).records == [record.body for record in reversed(records)]


def test_a_second_request_for_an_interval_gets_the_first_record(signed):
    auditor, term, (first, second) = signed
    assert auditor.sign(stale_after(first, reason="another"), term).record == second.body
    assert refused(auditor.sign(stale_after(reason="another"), term)) == "out_of_turn"


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"prev_hash": "0" * 64}, "out_of_turn"),
        ({"interval": 3}, "out_of_turn"),
        ({"gate_closed_at": 5.0}, "malformed"),
        ({"later_fields": (b"\x01",)}, "malformed"),
        ({"price": 80.0}, "new_schedule"),
        ({"homes_kw": 1.0}, "new_schedule"),
        ({"generators": {0: -5.0}}, "new_schedule"),
        ({"price_lo": 1.0, "price_hi": 2.0, "fill": 0.5}, "new_schedule"),
    ],
)
def test_a_stale_record_follows_the_last_and_repeats_its_schedule(signed, change, reason):
    auditor, term, records = signed
    assert refused(auditor.sign(stale_after(records[-1], **change), term)) == reason
    assert not refused(auditor.sign(stale_after(records[-1]), term))


def test_it_signs_no_record_before_its_gate(signed):
    auditor, term, records = signed
    third = parse_record(auditor.sign(stale_after(records[-1]), term).record)
    assert refused(auditor.sign(stale_after(third), term)) == "outside_its_time"


def test_a_record_must_be_signed_by_the_coordinator_that_asks(signed):
    auditor, term, records = signed
    record = stale_after(records[-1])
    assert refused(auditor.sign(record, term, signer=1))
    altered = replace(requested(record), reason="altered")
    assert refused(auditor.ask(m.AskCountersignature(1, 2, altered.body, term)))


@pytest.mark.parametrize("how", ["resigns", "falls silent", "loses its link"])
def test_a_new_term_is_given_only_once_the_holder_has_gone_and_ends_the_old(signed, how):
    auditor, term, records = signed
    assert refused(auditor.term(peer=RIVAL)) == "not_leading"
    if how == "resigns":
        auditor.receive(m.EndTerm())
    elif how == "falls silent":
        auditor.clock.time += timeouts.TERM_STANDS_S + 0.1
    else:
        auditor.step(Disconnected(LEADER))
    assert auditor.term(peer=RIVAL).number > term
    assert refused(auditor.term(term)) == "not_leading"
    assert refused(auditor.sign(stale_after(records[-1]), term)) == "not_leading"
    assert refused(auditor.standing(2)) == "not_leading"


def test_a_boot_ends_the_term_and_the_log_is_in_doubt_until_the_next_record(signed):
    before, term, records = signed
    assert is_signed_head(head := before.ask(m.AskHead(1, 0)), before)
    assert (head.next_interval, head.hash) == (2, records[-1].hash)
    auditor = Auditor(twin=before)
    assert refused(auditor.term(term)) == "not_leading"
    said = auditor.term()
    assert (said.head, said.is_whole) == (records[-1].header, False)
    assert isinstance(time := auditor.ask(m.AskHead(1, 0)), m.SignedTime) and is_signed_head(time, auditor)
    auditor.sign(stale_after(records[-1]), said.number)
    assert auditor.term(said.number).is_whole


def test_it_takes_a_later_head_only_if_that_is_genuine_and_never_an_earlier_one(signed):
    auditor, _, records = signed
    third = stale_after(records[-1])
    for shown in records[0], requested(third), of_version_5(2):
        assert auditor.term(head=shown).head == records[-1].header
    assert auditor.term(head=committed(third)).head == committed(third).header


def test_a_new_log_takes_the_head_of_an_earlier_release():
    auditor, old = Auditor(), of_version_5(0)
    auditor.clock.time += 300
    said = auditor.term(head=old)
    assert not refused(auditor.sign(stale_after(old), said.number))


def test_a_head_that_lacks_the_newest_outlooks_is_followed_by_a_record_that_has_them():
    """An earlier release could sign an outlook in a record that never reached the ledger."""
    old, newer, newest = (outlook_from([], hour * HOUR) for hour in (1, 2, 3))
    head = committed(stale_after(outlooks=[old]))
    log = IntervalLog((Begun(0, b"token", 0.0, outlooks=(old, newer, newest)),))
    end = ChainEnd(head=head.header)
    assert commit.with_outlooks(stale_after(head), Newest(0.0, log, end)).outlooks == [newer, newest]
    assert commit.with_outlooks(stale_after(head), Newest(0.0, None, end)).outlooks == [old]


@pytest.mark.parametrize("trick", ["an earlier term's", "too few", "unsigned", "ahead"])
def test_after_a_boot_it_signs_only_once_most_hosts_have_signed_that_they_hold_nothing_newer(signed, trick):
    auditor, _, records = signed
    auditor.log.put_back(1)
    auditor = Auditor(twin=auditor)
    auditor.term()
    earlier = auditor.witnessed()
    term = auditor.term().number
    true = auditor.witnessed()

    def with_hellos(hello_of):
        sampled = {host: hello_of(host, said) for host, said in true.witnesses.sampled.items()}
        return replace(true, witnesses=replace(true.witnesses, sampled=sampled))

    def ahead(host, _):
        said = m.HelloSummary(2, records[1].hash)
        return replace(
            said, signed=sign_as_host(hello_statement(true.spell, said), FixedMembership(None, host))
        )

    false = {
        "an earlier term's": earlier,
        "too few": auditor.witnessed(hosts=[0]),
        "unsigned": with_hellos(lambda _, said: replace(said, signed=None)),
        "ahead": with_hellos(ahead),
    }
    record = stale_after(records[0], reason="second")
    assert refused(auditor.sign(record, term, witnessed=false[trick])) == "unwitnessed"
    assert not refused(auditor.sign(record, term, witnessed=true))


@pytest.mark.parametrize("then", ["nothing", "a new term", "a boot"])
def test_an_override_stands_only_for_the_term_in_which_it_was_given(then):
    auditor = Auditor()
    term = auditor.term()
    auditor.log.ends.append(commit.with_override(auditor.log.ends[-1], 0))
    auditor = Auditor(twin=auditor) if then == "a boot" else auditor
    term = auditor.term(term.number if then == "nothing" else None)
    answer = auditor.sign(stale_after(), term.number, witnessed=auditor.witnessed(hosts=[]))
    assert term.is_overridden == (not refused(answer)) == (then == "nothing")


class OneOfTwo(Auditor):
    auditors = 2


@pytest.fixture
def put_back():
    """A replica that was not asked for record 1, the term, and record 0. The test puts their log back."""
    asked = OneOfTwo()
    asked.clock.time = TIMETABLE.gate_at(2)
    other = OneOfTwo(twin=asked)
    other.term()
    term = asked.term().number
    first = parse_record(asked.sign(stale_after(), term).record)
    other.term(term)
    parse_record(asked.sign(stale_after(first), term).record)
    return other, term, first


@pytest.mark.parametrize("reads_the_log", [True, False])
def test_a_replica_that_was_not_asked_signs_no_second_record_once_the_log_is_put_back(
    put_back, reads_the_log
):
    other, term, first = put_back
    if reads_the_log:
        other.machine.note_log(other.log.newest())
    other.log.put_back(1)
    other.machine.note_log(other.log.newest())
    assert isinstance(other.ask(m.AskHead(1, 0)), m.SignedTime)
    second = stale_after(first, reason="second")
    assert refused(other.sign(second, term, witnessed=other.witnessed(hosts=[]))) == "not_leading"
    term = other.term().number
    refusal = refused(other.sign(second, term, witnessed=other.witnessed(hosts=[])))
    assert refusal == ("out_of_turn" if reads_the_log else "unwitnessed")


@pytest.mark.parametrize("leave", ["the hosts' signatures", "an override"])
def test_what_allowed_a_terms_first_record_allows_no_second_on_a_copy_of_the_log(leave):
    asked = OneOfTwo()
    away = OneOfTwo(twin=asked)
    asked.term()
    term = away.term().number
    witnessed = away.witnessed(hosts=[] if leave == "an override" else None)
    if leave == "an override":
        asked.log.ends.append(commit.with_override(asked.log.ends[-1], 0))
    copy = list(asked.log.ends)
    assert not refused(asked.sign(stale_after(), term, witnessed=witnessed))
    asked.log.put_back(0)
    asked.log.ends = copy
    assert refused(away.sign(stale_after(reason="second"), term, witnessed=witnessed)) == "not_leading"


def test_a_replica_whose_clock_is_behind_signs_no_second_record_either(put_back):
    other, term, first = put_back
    other.log.put_back(1)
    other.clock.time = TIMETABLE.gate_at(1) - 60
    other.machine.note_log(other.log.newest())
    other.clock.time = TIMETABLE.gate_at(1)
    assert refused(other.sign(stale_after(first, reason="second"), term)) == "not_leading"


def test_showing_one_of_two_lost_records_does_not_end_a_replicas_doubt():
    asked = OneOfTwo()
    asked.clock.time = TIMETABLE.gate_at(2)
    away = OneOfTwo(twin=asked)
    asked.term()
    term, witnessed, copy = away.term().number, away.witnessed(), list(asked.log.ends)
    first = parse_record(asked.sign(stale_after(), term).record)
    assert not refused(asked.sign(stale_after(first), term))
    asked.log.put_back(0)
    asked.log.ends = copy
    away.term(term)
    away.term(term, head=first)
    assert refused(away.sign(stale_after(first, reason="second"), term, witnessed=witnessed)) == "not_leading"


def test_a_break_costs_no_term_once_a_replica_that_had_none_has_signed():
    asked = OneOfTwo()
    asked.clock.time = TIMETABLE.gate_at(2)
    standby = OneOfTwo(twin=asked)
    standby.term()
    term = asked.term().number
    standby.machine.note_log(dataclasses.replace(standby.log.newest(), breaks=1))
    first = parse_record(asked.sign(stale_after(), term).record)
    assert not refused(standby.sign(stale_after(first), term))


def just_upgraded():
    """Returns an auditor that has been shown an old ledger's true head, its term, and the hosts' word."""
    auditor = Auditor()
    auditor.clock.time = TIMETABLE.gate_at(2)
    term = auditor.term(head=of_version_5(0)).number
    return auditor, term, auditor.witnessed()


def test_no_record_follows_a_forged_head_just_after_an_upgrade():
    (auditor, term, true), forged = just_upgraded(), of_version_5(1)
    auditor.term(term, head=forged)
    assert refused(auditor.sign(stale_after(forged), term, witnessed=true)) == "unwitnessed"


@pytest.mark.parametrize("holder", ["nobody", "one host", "the log"])
def test_hosts_with_empty_journals_bear_out_an_unsigned_head_only_if_nobody_holds_another(holder):
    auditor, true, shown = Auditor(), of_version_5(0), of_version_5(1)
    auditor.clock.time = TIMETABLE.gate_at(2)
    auditor.log.ends.append(ChainEnd(inherited=true.hash if holder == "the log" else None))
    term = auditor.term().number
    said = auditor.witnessed()
    if holder == "one host":
        auditor.term(term, head=true)
        said.witnesses.sampled.update(auditor.witnessed(hosts=[0]).witnesses.sampled)
    auditor.term(term, head=shown)
    refusal = refused(auditor.sign(stale_after(shown), term, witnessed=said))
    assert refusal == (None if holder == "nobody" else "unwitnessed")


@pytest.mark.parametrize("then", ["a new term", "a boot", "a restore"])
def test_a_forged_head_is_forgotten_with_its_term(then):
    auditor, term, _ = just_upgraded()
    auditor.term(term, head=of_version_5(1))
    if then == "a restore":
        auditor.log.put_back(0)
    auditor = Auditor(twin=auditor) if then == "a boot" else auditor
    assert auditor.term().head is None
    assert not refused(auditor.sign(stale_after(of_version_5(0)), auditor.term(head=of_version_5(0)).number))


@pytest.mark.parametrize(("reason", "refusal"), [(None, None), ("forged", "unwitnessed")])
def test_hosts_may_lack_the_last_record_that_the_earlier_release_allowed(reason, refusal):
    auditor, last = Auditor(), of_version_5(1)
    auditor.clock.time = TIMETABLE.gate_at(2)
    auditor.log.ends.append(ChainEnd(inherited=last.hash))
    term = auditor.term(head=of_version_5(0)).number
    behind, shown = auditor.witnessed(), replace(last, reason=reason)
    auditor.term(term, head=shown)
    assert refused(auditor.sign(stale_after(shown), term, witnessed=behind)) == refusal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host that a thief leaves out looks dead")
def test_an_auditor_that_has_lost_its_log_does_not_sign_on_the_word_of_most_hosts(signed):
    auditor, _, (first, _) = signed
    auditor.log.put_back(0)
    auditor = Auditor(twin=auditor)
    term = auditor.term(head=first).number
    all_but_its_holder = auditor.witnessed(hosts=[0, 1, 2])
    assert refused(auditor.sign(stale_after(first, reason="second"), term, witnessed=all_but_its_holder))


def test_a_thief_that_gets_the_term_of_a_lost_log_first_cannot_hide_another_coordinators_record(signed):
    auditor, _, (first, second) = signed
    auditor.log.put_back(0)
    auditor = Auditor(twin=auditor)
    term = auditor.term(head=first).number
    all_but_its_holder = auditor.witnessed(hosts=[0, 1, 2])
    auditor.term(head=second, peer=RIVAL)
    assert refused(auditor.sign(stale_after(first, reason="second"), term, witnessed=all_but_its_holder))
    assert auditor.term(peer=RIVAL).head == second.header
