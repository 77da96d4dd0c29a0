"""N240: a leader that had lost everything wrote over the records of hosts that its directory lacked."""

import shutil

import pytest

from hushgrid.ledger.source import records_at
from hushgrid.transport.membership import SPARE_FILE
from tests.findings.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import eventually, free_port

ONE_SITE = AUDITOR, COORDINATOR, "host-0"


@pytest.mark.parametrize("broker", [False, True])
def test_it_waits_for_the_newest_directory_and_then_gets_its_records_back(tmp_path, broker):
    with Enrolled(tmp_path, 1, "--period-s", 3, broker=broker) as enrolled:
        machine = enrolled.machine(COORDINATOR)
        old = (enrolled.grid / "directory.signed").read_bytes()
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 5")
        enrolled.hand_out()
        enrolled.copy("directory.signed")
        enrolled.start()
        enrolled.await_fresh(20)
        first = next(iter(records_at(machine / "node.toml")))
        for name in ONE_SITE:
            enrolled.stop(name)
            shutil.rmtree(enrolled.machine(name) / "data")
            (enrolled.machine(name) / "directory.signed").write_bytes(old)

        enrolled.start(AUDITOR, COORDINATOR)
        eventually(lambda: "its directory lacks host 1" in (machine / "log").read_text())
        enrolled.start("host-0")
        enrolled.copy("directory.signed")
        enrolled.await_fresh(20)
        assert next(iter(records_at(machine / "node.toml"))) == first


def test_a_coordinator_that_loses_its_data_dir_still_knows_every_host(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    machine = enrolled.machine(COORDINATOR)
    enrolled.copy("directory.signed")
    for change in ("rules --min-share 0.6", f"host --address 127.0.0.1:{free_port()} --homes 5"):
        assert not (machine / SPARE_FILE).exists()
        enrolled.enroll(change)
        enrolled.membership(COORDINATOR).adopt((enrolled.grid / "directory.signed").read_bytes())
    shutil.rmtree(machine / "data")
    (machine / "data").mkdir()
    assert enrolled.membership(COORDINATOR).fleet.hosts == 2
