"""Signatures on records, with real Ed25519 keys and a real signed directory."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_genuine, open_records, sign_record, was_genuine
from hushgrid.system.errors import Rejected
from tests.authority.enrolled import COORDINATOR, Enrolled
from tests.signed import countersigned

RECORD = Record(interval=0, status="fresh", price=80.0, gate_closed_at=1.0, committed_at=2.0, prev_hash=None)


@pytest.fixture
def enrolled(tmp_path):
    return Enrolled(tmp_path, 1)


def publish(enrolled, *lines):
    """Returns a host that has the directory."""
    for line in lines:
        enrolled.enroll(line)
    enrolled.copy("directory.signed", "host-0")
    return enrolled.membership("host-0")


def test_a_host_opens_a_record_that_has_both_signatures(enrolled):
    record = enrolled.committed(RECORD)
    assert open_records([record.body], publish(enrolled)) == [record]


def test_any_forged_record_is_rejected(enrolled):
    record, host, auditor = enrolled.committed(RECORD), publish(enrolled), enrolled.auditor_keys()
    forged = [
        replace(record, price=81.0),
        replace(record, committed_at=3.0),
        replace(record, ratio_terms=[1]),
        replace(record, countersignature=None),
        replace(record, countersignature="00" * 64),
        replace(record, countersignature="not hex"),
        countersigned(replace(record, price=81.0), auditor),
        countersigned(replace(record, signature=None), auditor),
        countersigned(replace(record, coordinator=1), auditor),
        countersigned(replace(record, coordinator=-1), auditor),
        countersigned(sign_record(RECORD, 0, host), auditor),
    ]
    for each in forged:
        with pytest.raises(Rejected, match="unsigned_record"):
            open_records([each.body], host)


def test_a_genuine_record_vouches_for_those_that_it_leads_back_to_and_no_others(enrolled):
    old, host = replace(RECORD, version=5), publish(enrolled)
    later = enrolled.committed(replace(RECORD, interval=1, prev_hash=old.hash))
    assert open_records([old.body, later.body], host) == [old, later]
    for bodies in [old.body], [replace(old, price=81.0).body, later.body], [later.body, old.body]:
        with pytest.raises(Rejected):
            open_records(bodies, host)


@pytest.mark.parametrize("which", ["", "--superseded", "--superseded --compromised-since 0"])
def test_ending_a_coordinators_key_withdraws_nothing(enrolled, which):
    record = enrolled.committed(RECORD)
    host = publish(enrolled, f"renew {COORDINATOR} --new-key", f"revoke {COORDINATOR} {which}")
    assert is_genuine(record, host)


def test_an_auditors_key_signs_nothing_new_once_it_has_ended_whatever_the_date(enrolled):
    record = enrolled.committed(replace(RECORD, interval=-1))
    assert is_genuine(record, publish(enrolled, "replace-auditor-key"))
    host = publish(enrolled, "revoke-auditor-keys")
    assert was_genuine(record, host) and not is_genuine(record, host)
