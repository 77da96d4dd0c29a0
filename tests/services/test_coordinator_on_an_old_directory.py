"""A coordinator whose directory lacks hosts or their keys gets the newest, and overwrites no record."""

import shutil
import time
from contextlib import closing

import pytest

from hushgrid.ledger.audit.location import open_audit_log
from hushgrid.ledger.location import open_reader
from hushgrid.ledger.source import records_at
from hushgrid.protocol.signing import is_genuine
from hushgrid.transport.membership import SPARE_FILE
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.support import PATIENCE_S, eventually, free_port

SERVERS = COORDINATOR, AUDITOR


def records(enrolled: Enrolled) -> list:
    with closing(open_reader(enrolled.config(COORDINATOR).ledger)) as reader:
        return reader.read(0, 10_000)


@pytest.mark.processes
def test_it_gets_the_directory_from_the_hosts_and_then_the_records(tmp_path):
    """The auditor is put back too, so only the hosts know of the new key."""
    with Enrolled(tmp_path, 3, "--period-s", 2) as enrolled:
        enrolled.start()
        enrolled.await_fresh(30)
        for name in SERVERS:
            enrolled.stop(name)
            shutil.copytree(enrolled.machine(name), tmp_path / "snapshot" / name)
        enrolled.enroll(f"renew {COORDINATOR} --new-key")
        for file in ("directory.signed", "node.key", "node.crt"):
            enrolled.copy(file)
        enrolled.start(*SERVERS)
        enrolled.await_fresh(30)
        acted_on = records(enrolled)[: int(enrolled.generator()["interval"]) + 1]
        for name in SERVERS:
            enrolled.stop(name)
            shutil.rmtree(enrolled.machine(name))
            (tmp_path / "snapshot" / name).rename(enrolled.machine(name))
        enrolled.start(*SERVERS)
        eventually(lambda: len(records(enrolled)) >= len(acted_on))
        assert records(enrolled)[: len(acted_on)] == acted_on
        enrolled.await_fresh(30)


@pytest.mark.processes
def test_a_leader_says_whom_it_waits_for_until_the_operator_overrides_it(tmp_path):
    with Enrolled(tmp_path, 3, "--period-s", 2) as enrolled:
        config = enrolled.machine(COORDINATOR) / "node.toml"
        enrolled.start(*SERVERS, "host-0")
        eventually(lambda: "it waits for hosts 1, 2, with 10 of the 16" in hushgrid("status", config)[1])
        assert "it waits for hosts" in (enrolled.machine(COORDINATOR) / "log").read_text()
        code, printed = hushgrid("ledger", "override", config, "--give-up-from", 0)
        assert code == 2 and "on the auditor's machine" in printed
        config = enrolled.machine(AUDITOR) / "node.toml"
        code, printed = hushgrid("ledger", "override", config, "--give-up-from", 1)
        assert (code, records(enrolled)) == (1, [])
        assert "next interval is 0" in printed

        def has_gone_on() -> bool:  # a leader that starts over forgets the order
            return "next interval is" in hushgrid("ledger", "override", config, "--give-up-from", 0)[1]

        give_up_at = time.monotonic() + PATIENCE_S
        eventually(has_gone_on)
        auditor = enrolled.config(AUDITOR)
        with closing(open_audit_log(auditor.log, auditor.number, auditor.timetable)) as audit_log:
            committed = audit_log.peek().end.record
        assert is_genuine(committed, enrolled.membership(COORDINATOR))
        eventually(
            lambda: committed.hash in [each.hash for each in records(enrolled)], give_up_at - time.monotonic()
        )


ONE_SITE = AUDITOR, COORDINATOR, "host-0"


@pytest.mark.processes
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
