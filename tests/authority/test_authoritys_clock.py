"""A wrong clock at the authority withdraws no record, and starts no terms on another day than was meant."""

import shutil
import socket
import time
from datetime import date, timedelta
from unittest import mock

import pytest

from hushgrid.authority.register import Register
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_genuine, was_genuine
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.support import eventually

DAY_S = 86_400
RECORD = Record(interval=1000, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)


@pytest.fixture
def enrolled(tmp_path):
    (tmp_path / "e.csv").write_text("agent,import_kw,export_kw\n0,2,2\n")
    with Enrolled(tmp_path, 1, "--first-gate-at", int(time.time() - 3.5 * DAY_S)) as enrolled:
        yield enrolled


def off_by(days, enrolled, line):
    with mock.patch.object(time, "time", lambda real=time.time: real() + days * DAY_S):
        return hushgrid("enroll", enrolled.grid, *line.split())


def terms_in(days, enrolled):
    directory = Register.load(enrolled.grid / "authority").directory
    terms = directory.fleet.terms_at(directory.chain.timetable.interval_at(time.time() + days * DAY_S))
    return terms.fee, terms.import_kw.tolist()


def envelopes(enrolled):
    return f"terms --envelopes {enrolled.grid.with_name('e.csv')}"


def start_the_auditor(enrolled):
    enrolled.start(AUDITOR)
    host, port = Register.load(enrolled.grid / "authority").directory.addresses("auditor")[0].rsplit(":", 1)

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    eventually(listens)
    return mock.patch("hushgrid.authority.enquiry._ANSWER_WITHIN_S", 120.0)  # a machine may be starved


@pytest.mark.parametrize(
    "line",
    [
        f"revoke {COORDINATOR}",
        f"revoke {COORDINATOR} --compromised-since 0 --trust-clock",
        "chain --etcd http://new.example:2379",
    ],
)
def test_by_a_slow_clock_and_with_no_auditor_a_key_or_a_place_ends_and_its_records_stand(enrolled, line):
    record = enrolled.committed(RECORD)
    assert off_by(-2, enrolled, line)[0] == 0
    enrolled.copy("directory.signed", "host-0")
    host = enrolled.membership("host-0")
    assert is_genuine(record, host) and bool(host.revoked_keys) == line.startswith("revoke")


def test_so_does_the_auditors_key_and_the_records_that_are_held_stand(enrolled):
    record = enrolled.committed(RECORD)
    enrolled.enroll("replace-auditor-key")
    assert off_by(-2, enrolled, "revoke-auditor-keys")[0] == 0
    enrolled.copy("directory.signed", "host-0")
    host = enrolled.membership("host-0")
    assert was_genuine(record, host) and not is_genuine(record, host)


def test_so_does_a_key_that_a_restored_authority_does_not_know(enrolled, tmp_path):
    backup = shutil.copytree(enrolled.grid, tmp_path / "backup")
    enrolled.enroll(f"renew {COORDINATOR} --new-key")
    for file in ("directory.signed", "node.key", "node.crt"):
        enrolled.copy(file)
    record, key = enrolled.committed(RECORD), enrolled.membership(COORDINATOR).identity.key.public_key()
    held = enrolled.grid.rename(tmp_path / "lost") / "directory.signed"
    backup.rename(enrolled.grid)
    assert off_by(-2, enrolled, f"recover --directory {held} --drop-unknown")[0] == 0
    enrolled.copy("directory.signed", "host-0")
    host = enrolled.membership("host-0")
    assert is_genuine(record, host) and key.public_bytes_raw() in host.revoked_keys


@pytest.mark.parametrize("days", [-4, -2, 0])
def test_with_no_auditor_new_terms_need_their_day_and_then_start_on_it(enrolled, days):
    code, printed = off_by(days, enrolled, envelopes(enrolled))
    assert code == 2 and "no auditor has confirmed it" in printed and "--from" in printed
    assert off_by(days, enrolled, f"{envelopes(enrolled)} --from {date.today() + timedelta(2)}")[0] == 0
    assert [terms_in(later, enrolled) for later in (0, 0.9, 2.1)] == [(0, []), (0, []), (0, [2])]


@pytest.mark.processes
def test_they_start_at_the_next_midnight_only_by_a_clock_that_the_auditor_confirms(enrolled):
    with start_the_auditor(enrolled):
        for days in (-2, 1):
            code, printed = off_by(days, enrolled, "terms --fee 5")
            assert code == 2 and "the auditor's differs by" in printed
        enrolled.enroll("terms --fee 10")
    assert [terms_in(later, enrolled)[0] for later in (-0.01, 1.1)] == [0, 10]


@pytest.mark.processes
def test_nor_by_one_so_slow_that_the_auditors_certificate_is_not_yet_valid(enrolled):
    """TLS reads the true clock. So here that is the slow one, and the certificate is signed 60 days later."""
    off_by(60, enrolled, f"renew {AUDITOR}")
    enrolled.copy("node.crt", AUDITOR)
    with start_the_auditor(enrolled):
        assert "the auditor's differs by" in off_by(0, enrolled, "terms --fee 5")[1]


@pytest.mark.parametrize("day", ["2020-01-01", str(date.today()), "2999-01-01"])
def test_a_day_that_has_begun_or_is_years_ahead_is_refused(enrolled, day):
    code, printed = off_by(0, enrolled, f"terms --fee 5 --from {day}")
    assert code == 2 and "yet to begin" in printed and terms_in(9999, enrolled) == (0, [])


@pytest.mark.parametrize("days", [-4, -2, 0, 3])
@pytest.mark.parametrize(
    "trust", ["--trust-clock", f"--from {date.today() + timedelta(5)}"], ids=["clock", "day"]
)
def test_a_new_fee_by_any_clock_leaves_the_envelopes_in_force(enrolled, days, trust):
    """They have applied since midnight, and a second fee waits for the next."""
    off_by(-1.1, enrolled, f"{envelopes(enrolled)} --trust-clock")
    off_by(0, enrolled, "terms --fee 5 --trust-clock")
    assert off_by(days, enrolled, f"terms --fee 10 {trust}")[0] == 0
    assert [terms_in(later, enrolled)[1] for later in (0, 30)] == [[2], [2]]
    assert terms_in(30, enrolled)[0] == 10 and (trust == "--trust-clock" or terms_in(0, enrolled)[0] == 0)
