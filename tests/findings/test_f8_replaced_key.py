"""F8: a key that had been replaced, but not revoked, and one host put a forged record into the ledger."""

from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from hushgrid.ledger.source import records_at
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import by_key_in_use, sign_record
from hushgrid.services.host.journal import FileJournal
from tests.findings.enrolled import COORDINATOR, Enrolled
from tests.support import eventually


@pytest.mark.parametrize("status", ["fresh", "stale"])
def test_one_host_with_a_replaced_key_adds_no_record_and_stops_none(tmp_path, status):
    with Enrolled(tmp_path, 3, "--period-s", 2, "--min-share", 0.5) as enrolled:
        thief, config = enrolled.membership(COORDINATOR), enrolled.machine(COORDINATOR) / "node.toml"
        enrolled.enroll(f"renew {COORDINATOR} --new-key")
        for file in ("directory.signed", "node.key", "node.crt"):
            enrolled.copy(file)
        enrolled.start()
        enrolled.await_fresh(30)
        for name in (COORDINATOR, "host-2"):
            enrolled.stop(name)
        *_, head = records_at(config)
        forged = replace(
            head,
            interval=head.interval + 1,
            status=status,
            reason="forged",
            gate_closed_at=head.gate_closed_at + 2,
            prev_hash=head.hash,
            countersignature=None,
        )
        journal = FileJournal(enrolled.machine("host-2") / "data/journal", None)
        journal.save("record", forged.interval, msgspec.msgpack.encode(sign_record(forged, 0, thief)))
        enrolled.start("host-2", COORDINATOR)
        eventually(
            lambda: any(each.status == "fresh" for each in list(records_at(config))[forged.interval + 1 :])
        )
        assert "forged" not in [record.reason for record in records_at(config)]


@pytest.mark.xfail(strict=True, reason="F8: the directory does not say when a certificate ends")
def test_a_key_that_has_expired_and_was_never_replaced_is_not_in_use(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    enrolled.enroll(f"renew {COORDINATOR} --new-key --days 1")
    for file in ("directory.signed", "node.key", "node.crt"):
        enrolled.copy(file)
    membership = enrolled.membership(COORDINATOR)
    record = Record(interval=0, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
    signed = sign_record(record, 0, membership)
    with mock.patch("time.time", return_value=membership.identity.credential.expires_at + 86_400):
        assert not by_key_in_use(signed, membership)
