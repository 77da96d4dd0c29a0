"""Hosts take any record that the auditor has signed, so it must stop serving a coordinator whose key ends."""

import pytest

from hushgrid.ledger.source import records_at
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import eventually

TAKES_NO_DIRECTORY = """
from hushgrid.cli.main import main
from hushgrid.transport.membership import FileMembership
FileMembership.adopt = lambda *_: None
main()
"""


@pytest.mark.processes
def test_a_revoked_leader_gets_no_record_once_only_the_auditor_has_the_directory(tmp_path):
    """An honest leader would take that directory from the auditor, and stop by itself."""
    with Enrolled(tmp_path, 2, "--period-s", 2) as enrolled:

        def start_the_thief():
            enrolled.run(COORDINATOR, "coordinator", "node.toml", program=("-c", TAKES_NO_DIRECTORY))

        def records_after_holding(intervals):
            eventually(lambda: int(enrolled.generator()["stale_for"]) >= intervals)
            return len(list(records_at(enrolled.machine(COORDINATOR) / "node.toml")))

        start_the_thief()
        enrolled.start(AUDITOR, "host-0", "host-1")
        enrolled.await_fresh(20)
        enrolled.enroll(f"revoke {COORDINATOR}")
        enrolled.copy("directory.signed", AUDITOR)
        eventually(lambda: "adopted a directory" in (enrolled.machine(AUDITOR) / "log").read_text())
        written = records_after_holding(2)
        enrolled.stop(COORDINATOR)
        start_the_thief()
        assert records_after_holding(5) == written
