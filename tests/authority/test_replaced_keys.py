"""A key that was replaced or has expired forges no record, even if it was never revoked."""

import time

import pytest
from msgspec.structs import replace

from hushgrid.authority.deployment import opened
from hushgrid.authority.register import Register
from hushgrid.ledger.source import records_at
from hushgrid.market.controls import Change, Controls
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import sign_record
from hushgrid.services.auditor.note import note_of
from hushgrid.services.host.journal import FileJournal
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes


def plant(enrolled: Enrolled, thief, signer: int, **fields) -> Record:
    """Host 2 shows a restarted coordinator a forgery of the next record."""
    for name in (COORDINATOR, AUDITOR, "host-2"):
        enrolled.stop(name)
    note_of(enrolled.machine(AUDITOR) / "node.toml").unlink()  # as after a boot, so that hosts are asked
    *_, head = records_at(enrolled.machine(COORDINATOR) / "node.toml")
    forged = replace(
        head,
        interval=head.interval + 1,
        reason="forged",
        gate_closed_at=head.gate_closed_at + 2,
        prev_hash=head.hash,
        countersignature=None,
        **fields,
    )
    forged = sign_record(forged, signer, thief)
    journal = FileJournal(enrolled.machine("host-2") / "data/journal", None)
    journal.save("record", forged.interval, forged.body)
    enrolled.start("host-2", AUDITOR, COORDINATOR)
    return forged


def await_fresh_after(config, forged: Record) -> None:
    """Or until the ledger has the forgery."""

    def is_over() -> bool:
        later = list(records_at(config))[forged.interval :]
        return forged in later or any(each.status == "fresh" for each in later[1:])

    eventually(is_over)


@pytest.mark.parametrize("status", ["fresh", "stale"])
def test_one_host_with_a_replaced_key_adds_no_record_and_stops_none(tmp_path, status):
    with Enrolled(tmp_path, 3, "--period-s", 2, "--min-share", 0.5) as enrolled:
        thief, config = enrolled.membership(COORDINATOR), enrolled.machine(COORDINATOR) / "node.toml"
        enrolled.enroll(f"renew {COORDINATOR} --new-key")
        for file in ("directory.signed", "node.key", "node.crt"):
            enrolled.copy(file)
        enrolled.start()
        enrolled.await_fresh(30)
        await_fresh_after(config, plant(enrolled, thief, 0, status=status))
        assert "forged" not in [record.reason for record in records_at(config)]


def test_one_host_with_an_expired_key_switches_off_no_generator(tmp_path):
    """Every later record would repeat its controls."""
    with Enrolled(tmp_path, 3, "--period-s", 2, "--min-share", 0.5) as enrolled:
        with opened(enrolled.grid) as deployment:  # it never runs, so it needs no shared ledger
            second = deployment.register.add_server("coordinator", f"127.0.0.1:{free_port()}")
            deployment.certify({second: None}, 365)
            deployment.save()
        enrolled.hand_out()
        thief, config = enrolled.membership("coordinator-1"), enrolled.machine(COORDINATOR) / "node.toml"
        enrolled.enroll("renew coordinator-1 --days 0.00002")
        enrolled.enroll("revoke coordinator-1 --superseded")
        enrolled.copy("directory.signed")
        expires_at = min(each.expires_at for each in Register.load(enrolled.grid / "authority").issued)
        enrolled.start(AUDITOR, COORDINATOR, "host-0", "host-1", "host-2")
        enrolled.await_fresh(30)
        eventually(lambda: time.time() > expires_at)
        controls = Controls((Change(1, "thief", 0.0, "generator 5 out"),), (5,), None)
        forged = plant(enrolled, thief, 1, status="stale", controls=controls)
        await_fresh_after(config, forged)
        assert not any(record.controls for record in records_at(config))
        enrolled.await_fresh(30)
