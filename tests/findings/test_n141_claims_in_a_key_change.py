"""N141: a coordinator that can lead makes claims that count, at every step of a change of key."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from hushgrid.protocol.messages import Claim
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import claimed_record, sign_claim
from tests.findings.enrolled import COORDINATOR, Enrolled

RECORD = Record(interval=0, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
DAY_S = 86_400


@pytest.fixture
def enrolled(tmp_path):
    return Enrolled(tmp_path, 1)


def claim_of(enrolled: Enrolled) -> Claim:
    membership = enrolled.membership(COORDINATOR)
    assert membership.key_problem is None
    return sign_claim(Claim(1, 1, 0, RECORD.body, b""), 0, membership)


def counts(enrolled: Enrolled, claim: Claim, after_days: float = 0) -> bool:
    witness = enrolled.membership("host-0")
    with mock.patch("time.time", return_value=time.time() + after_days * DAY_S):
        return claimed_record(claim, witness) == RECORD


def publish(enrolled: Enrolled, line: str) -> None:
    enrolled.enroll(line)
    enrolled.copy("directory.signed", "host-0")


@pytest.mark.parametrize(
    "copied", [["directory.signed"], ["node.key", "node.crt"], ["directory.signed", "node.key", "node.crt"]]
)
def test_a_claim_counts_whichever_files_have_been_copied(enrolled, copied):
    enrolled.copy("directory.signed")
    before = claim_of(enrolled)
    publish(enrolled, f"renew {COORDINATOR} --new-key")
    for file in copied:
        enrolled.copy(file)
    assert counts(enrolled, claim_of(enrolled))
    assert counts(enrolled, before)


def test_also_if_the_directory_has_not_heard_of_a_renewal(enrolled):
    publish(enrolled, f"renew {COORDINATOR} --days 1")
    enrolled.enroll(f"renew {COORDINATOR} --days 800")
    enrolled.copy("node.crt")
    assert counts(enrolled, claim_of(enrolled), after_days=400)


def test_and_if_only_an_earlier_certificate_of_its_key_is_revoked(enrolled):
    claim = claim_of(enrolled)
    enrolled.enroll(f"renew {COORDINATOR}")
    publish(enrolled, f"revoke {COORDINATOR} --superseded")
    assert counts(enrolled, claim)


@pytest.mark.parametrize("which", ["", "--superseded"])
def test_but_not_once_its_key_is_revoked(enrolled, which):
    claim = claim_of(enrolled)
    enrolled.enroll(f"renew {COORDINATOR} --new-key")
    publish(enrolled, f"revoke {COORDINATOR} {which}")
    assert not counts(enrolled, claim)


def test_nor_once_its_certificate_has_expired(enrolled):
    claim = claim_of(enrolled)
    publish(enrolled, f"renew {COORDINATOR} --new-key --days 800")
    assert not counts(enrolled, claim, after_days=400)


def test_nor_if_a_host_has_signed_it_or_it_is_altered(enrolled):
    claim = claim_of(enrolled)
    assert not counts(enrolled, sign_claim(claim, 0, enrolled.membership("host-0")))
    assert not counts(enrolled, replace(claim, is_appended=True))
