"""Hosts take any record that the auditor has signed, so it must stop serving a coordinator whose key ends."""

from hushgrid.ledger.source import records_at
from tests.findings.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import eventually


def test_a_revoked_leader_gets_no_more_records_once_the_auditor_alone_has_the_directory(tmp_path):
    with Enrolled(tmp_path, 2, "--period-s", 2) as enrolled:

        def records():
            return len(list(records_at(enrolled.machine(COORDINATOR) / "node.toml")))

        def hold_for(intervals):
            eventually(lambda: int(enrolled.generator()["stale_for"]) >= intervals)

        enrolled.start()
        enrolled.await_fresh(20)
        enrolled.enroll(f"revoke {COORDINATOR}")
        enrolled.copy("directory.signed", AUDITOR)
        hold_for(2)
        written = records()
        enrolled.stop(COORDINATOR)
        enrolled.start(COORDINATOR)
        hold_for(5)
        assert records() == written
        assert '"revoked"' in (enrolled.machine(AUDITOR) / "log").read_text()
