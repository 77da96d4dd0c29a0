"""F1: a coordinator from an old snapshot could not verify the hosts' records, and committed other ones."""

import shutil
from contextlib import closing

from hushgrid.ledger.location import open_reader
from tests.findings.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.support import eventually

SERVERS = COORDINATOR, AUDITOR


def records(enrolled: Enrolled) -> list:
    with closing(open_reader(enrolled.config(COORDINATOR).ledger)) as reader:
        return reader.read(0, 10_000)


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

        eventually(has_gone_on)
        eventually(lambda: records(enrolled))
