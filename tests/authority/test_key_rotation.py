"""The market stays fresh at every step of rotating a key, in any order."""

import shutil
from itertools import permutations

import pytest

from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_requested, sign_record
from hushgrid.transport.auditor_keys import FileAuditorKeys
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import eventually

_FILES = ("directory.signed", "node.key", "node.crt")
_TOKEN = ("broker.jwt",)
_RECORD = Record(interval=10**6, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
either_way = pytest.mark.parametrize("broker", [False, True], ids=["direct", "broker"])


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("order", list(permutations(_FILES)), ids=",".join)
def test_hosts_accept_the_signature_at_every_step_of_any_order(tmp_path, order, restarts):
    enrolled = Enrolled(tmp_path, 1)
    coordinator, host = enrolled.membership(COORDINATOR), enrolled.membership("host-0")
    for command, files in (("renew {} --new-key", order), ("revoke {} --superseded", _FILES[:1])):
        enrolled.enroll(command.format(COORDINATOR))
        for file in files:
            enrolled.copy(file)
            coordinator.refresh()
            if restarts:
                coordinator = enrolled.membership(COORDINATOR)
            host.adopt(coordinator.signed)
            assert is_requested(sign_record(_RECORD, 0, coordinator), host)
            assert coordinator.identity.credential.serial not in host.directory.revoked


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("order", list(permutations(_FILES)), ids=",".join)
def test_a_host_shares_a_key_with_the_auditor_at_every_step_of_any_order(tmp_path, order, restarts):
    enrolled = Enrolled(tmp_path, 1)
    host, auditor = enrolled.membership("host-0"), enrolled.membership(AUDITOR)
    keys, first = FileAuditorKeys(enrolled.config(AUDITOR), auditor), host.seal_key
    for command, files in (("renew host-0 --new-key", order), ("revoke host-0 --superseded", _FILES[:1])):
        enrolled.enroll(command)
        for file in files:
            enrolled.copy(file, "host-0")
            host.refresh()
            if restarts:
                host = enrolled.membership("host-0")
            auditor.adopt(host.signed)
            assert host.seal_key == keys.secrets().seal_key(0)
            assert auditor.verify_host(0, host.certificate, b"ratio", host.sign(b"ratio"))
    assert host.seal_key != first


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
def test_the_auditor_uses_its_old_key_until_the_directory_lists_the_new(tmp_path, restarts):
    enrolled = Enrolled(tmp_path, 1)
    host, auditor = enrolled.membership("host-0"), enrolled.membership(AUDITOR)
    keys, first = FileAuditorKeys(enrolled.config(AUDITOR), auditor), host.seal_key
    enrolled.enroll("replace-auditor-key")
    for file in ("auditor.key", "directory.signed"):
        enrolled.copy(file, AUDITOR)
        auditor.refresh()
        if restarts:
            keys = FileAuditorKeys(enrolled.config(AUDITOR), auditor)
        host.adopt(auditor.signed)
        assert host.seal_key == keys.secrets().seal_key(0)
        assert host.verify_auditor(10**6, b"record", keys.countersign(b"record"))
    assert host.seal_key != first


@pytest.mark.processes(minutes=3)
@either_way
def test_a_running_market_is_fresh_after_each_step_of_a_hosts_and_the_auditors_rotation(tmp_path, broker):
    with Enrolled(tmp_path, 5, "--period-s", 2, broker=broker) as enrolled:
        enrolled.start()
        enrolled.await_fresh(50)
        for command, copies in (
            (
                "renew host-1 --new-key",
                [(file, "host-1") for file in ("node.key", "node.crt", *_TOKEN * broker)],
            ),
            ("revoke host-1 --superseded", [("directory.signed", COORDINATOR)]),
            ("replace-auditor-key", [("auditor.key", AUDITOR), ("directory.signed", COORDINATOR)]),
            ("revoke-auditor-keys", [("directory.signed", COORDINATOR)]),
        ):
            enrolled.enroll(command)
            for file, name in copies:
                enrolled.copy(file, name)
                enrolled.await_fresh(50)


@pytest.mark.processes(minutes=3)
def test_an_auditor_waits_for_a_key_that_comes_late_and_for_the_directory_after_a_wipe(tmp_path):
    with Enrolled(tmp_path, 5, "--period-s", 2) as enrolled:
        enrolled.start()
        enrolled.await_fresh(50)
        enrolled.enroll("replace-auditor-key")
        enrolled.copy("directory.signed", COORDINATOR)
        eventually(lambda: "another directory" in str(enrolled.health()), 60)
        enrolled.copy("auditor.key", AUDITOR)
        enrolled.await_fresh(50)

        enrolled.stop(AUDITOR)
        shutil.rmtree(enrolled.config(AUDITOR).data_dir)
        enrolled.start(AUDITOR)
        enrolled.await_fresh(50)


@pytest.mark.processes(minutes=3)
@either_way
def test_a_running_market_is_fresh_after_each_step_of_a_rotation(tmp_path, broker):
    with Enrolled(tmp_path, 5, "--period-s", 2, broker=broker) as enrolled:

        def copy(*files):
            for file in files:
                enrolled.copy(file)
            enrolled.await_fresh(50)

        enrolled.start()
        enrolled.await_fresh(50)

        printed = enrolled.enroll(f"renew {COORDINATOR} --new-key")
        for file in sorted(_FILES + _TOKEN * broker, key=printed.index):
            copy(file)
        enrolled.enroll(f"revoke {COORDINATOR} --superseded")
        copy("directory.signed")

        enrolled.enroll(f"renew {COORDINATOR} --new-key")
        for file in reversed(_FILES):
            enrolled.stop(COORDINATOR)
            enrolled.copy(file)
            enrolled.start(COORDINATOR)
            enrolled.await_fresh(50)

        enrolled.enroll(f"renew {COORDINATOR} --new-key")
        enrolled.enroll(f"revoke {COORDINATOR} --superseded")
        enrolled.copy("directory.signed")
        eventually(lambda: "node.key and node.crt" in str(enrolled.health()["problem"]))
        assert not enrolled.health()["leading"]
        copy("node.key", "node.crt", *_TOKEN * broker)


@pytest.mark.processes(minutes=3)
def test_a_coordinator_with_no_listed_key_does_not_lead_and_says_what_to_copy(tmp_path):
    with Enrolled(tmp_path, 1) as enrolled:
        enrolled.enroll(f"renew {COORDINATOR} --new-key")
        enrolled.copy("node.key")
        enrolled.copy("node.crt")
        enrolled.start(COORDINATOR)
        eventually(lambda: enrolled.health().get("leading") or enrolled.health().get("problem"))
        assert not enrolled.health()["leading"]
        assert "copy the newest directory.signed" in enrolled.health()["problem"]
        enrolled.copy("directory.signed")
        eventually(lambda: enrolled.health()["leading"])


@pytest.mark.parametrize("change", ["revoke host-0 --superseded", "replace-auditor-key"])
def test_a_host_knows_from_which_directory_on_its_seal_key_counts(tmp_path, change):
    enrolled = Enrolled(tmp_path, 1)
    host = enrolled.membership("host-0")

    def publish(line):
        enrolled.enroll(line)
        host.adopt((enrolled.grid / "directory.signed").read_bytes())

    first = host.fleet.version
    enrolled.enroll("renew host-0 --new-key")
    for file in ("node.key", "node.crt"):
        enrolled.copy(file, "host-0")
    host.refresh()
    publish("rate 0 --rating-kw 50")
    assert host.seal_key_since <= first
    publish(change)
    assert host.seal_key and host.seal_key_since == host.fleet.version
