"""An authority that is restored from an older backup signs nothing until it has recovered.

Otherwise nodes would ignore its revocations, and its next change would let a revoked host back in.
"""

import json
import shutil

import pytest

from hushgrid.authority.register import Register
from hushgrid.fleet.directory import ConflictingDirectory
from hushgrid.transport.membership import KEPT_FILE
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.support import eventually, free_port

_RULES = "--period-s", 3, "--min-share", 0


def _back_up(enrolled):
    """Returns what restores the backup."""
    backup = shutil.copytree(enrolled.grid, enrolled.grid.with_name("backup"))

    def restore():
        shutil.rmtree(enrolled.grid)
        shutil.copytree(backup, enrolled.grid)

    return restore


def _refused(enrolled, line):
    def files():
        return {path: path.read_bytes() for path in enrolled.grid.rglob("*") if path.is_file()}

    before = files()
    code, printed = hushgrid("enroll", enrolled.grid, *line.split())
    assert code == 2 and files() == before, printed
    return printed


def _publish(enrolled):
    """Until the auditor has the authority's directory from the coordinator."""
    enrolled.copy("directory.signed")
    kept = enrolled.machine(AUDITOR) / "data" / KEPT_FILE
    eventually(lambda: kept.exists() and kept.read_bytes() == _signed(enrolled))


def _signed(enrolled):
    return (enrolled.grid / "directory.signed").read_bytes()


def _alarm(enrolled):
    _, printed = hushgrid("status", enrolled.machine(COORDINATOR) / "node.toml", "--json")
    problems = json.loads(printed)["problems"]
    return next((each["message"] for each in problems if each["code"] == "directory_conflict"), "")


def _serial(enrolled, name):
    return enrolled.membership(name).identity.credential.serial


def _newest(enrolled):
    enrolled.copy("directory.signed")
    return enrolled.membership(COORDINATOR).directory


@pytest.mark.processes
@pytest.mark.parametrize("broker", [False, True], ids=["direct", "broker"])
def test_a_restored_authority_signs_nothing_until_it_has_recovered(tmp_path, broker):
    with Enrolled(tmp_path, 4, *_RULES, broker=broker) as enrolled:
        restore = _back_up(enrolled)
        enrolled.start()
        enrolled.await_fresh(40)
        assert "Warning" not in enrolled.enroll("revoke host-1")
        _publish(enrolled)
        restore()
        for line in ("revoke host-2", "renew host-1"):
            assert "recover" in _refused(enrolled, line)

        enrolled.enroll("recover")
        assert "is revoked" in _refused(enrolled, "renew host-1")
        enrolled.enroll("revoke host-2")
        _publish(enrolled)
        enrolled.await_fresh(20)
        assert not _alarm(enrolled)


@pytest.mark.processes
def test_nodes_refuse_what_it_signed_while_none_answered_and_raise_an_alarm(tmp_path):
    with Enrolled(tmp_path, 4, *_RULES) as enrolled:
        restore = _back_up(enrolled)
        enrolled.enroll("revoke host-1")
        enrolled.copy("directory.signed")
        restore()
        assert "no node answered" in enrolled.enroll("revoke host-2")
        twin = _signed(enrolled)
        enrolled.enroll("rate 0 --rating-kw 50")
        enrolled.start()
        enrolled.await_fresh(30)

        (enrolled.machine(COORDINATOR) / "directory.signed").write_bytes(twin)
        eventually(lambda: "two different directories have version 6" in _alarm(enrolled))
        assert "refused a directory" in (enrolled.machine(COORDINATOR) / "log").read_text()
        enrolled.stop(COORDINATOR)
        enrolled.copy("directory.signed")
        enrolled.start(COORDINATOR)
        eventually(lambda: "version 7 of the directory lacks a revocation" in _alarm(enrolled))
        enrolled.await_fresh(30)
        assert enrolled.health()["hosts"][1]["state"] == "gone"

        assert "lacks a revocation" in _refused(enrolled, "retire 0")
        assert "host-1, host-2" in enrolled.enroll("recover")
        _publish(enrolled)
        enrolled.await_fresh(20)
        assert not _alarm(enrolled)


@pytest.mark.processes
def test_a_conflict_that_only_the_auditor_can_see_reaches_the_console(tmp_path):
    with Enrolled(tmp_path, 2, *_RULES) as enrolled:
        restore = _back_up(enrolled)
        enrolled.enroll("revoke host-1")
        enrolled.copy("directory.signed", AUDITOR)
        restore()
        enrolled.enroll("retire 0")
        enrolled.copy("directory.signed")
        enrolled.start()
        eventually(lambda: "two different directories" in _alarm(enrolled))
        assert "two different directories" in _refused(enrolled, "retire 1")


@pytest.fixture
def restored(tmp_path):
    """No node runs. Since the backup, host 1 has changed its key and host 2 has been enrolled."""
    enrolled = Enrolled(tmp_path, 2)
    restore = _back_up(enrolled)
    enrolled.enroll("renew host-1 --new-key")
    enrolled.enroll("revoke host-1 --superseded")
    enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 5")
    for name in ("host-1", "host-2"):
        shutil.copytree(enrolled.grid / "nodes" / name, enrolled.machine(name), dirs_exist_ok=True)
    held = shutil.copy(enrolled.grid / "directory.signed", tmp_path)
    before = _newest(enrolled)
    restore()
    return enrolled, f"recover --directory {held}", before


def test_certificates_issued_since_the_backup_are_asked_for_and_can_then_be_revoked(restored):
    enrolled, recover, before = restored
    assert "--directory" in _refused(enrolled, "recover")
    assert "host-1, host-2" in _refused(enrolled, recover)
    certificates = " ".join(str(enrolled.machine(name) / "node.crt") for name in ("host-1", "host-2"))
    enrolled.enroll(f"{recover} --certificate {certificates}")
    enrolled.enroll("renew host-0")
    assert _newest(enrolled).cells[0].keys.exchange_keys == before.cells[0].keys.exchange_keys
    enrolled.enroll("revoke host-2")
    assert _newest(enrolled).revoked == before.revoked | {_serial(enrolled, "host-2")}


def test_a_host_whose_certificate_cant_be_had_loses_its_key(restored):
    enrolled, recover, _ = restored
    printed = enrolled.enroll(f"{recover} --certificate {enrolled.machine('host-1')}/node.crt --drop-unknown")
    assert "--new-key: host-2." in printed and "no certificate" in _refused(enrolled, "revoke host-2")
    for name, seals in (("host-1", True), ("host-2", False)):
        enrolled.copy("directory.signed", name)
        assert bool(enrolled.membership(name).seal_key) == seals


def test_what_a_restored_authority_certified_for_a_revoked_key_or_a_taken_name_is_revoked(restored):
    enrolled, recover, before = restored
    enrolled.enroll("renew host-1")
    for _ in range(2):
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1")
    mistaken = {issued.serial for issued in [*Register.load(enrolled.grid / "authority").issued][-3:]}
    certificates = " ".join(str(enrolled.machine(name) / "node.crt") for name in ("host-1", "host-2"))
    enrolled.enroll(f"{recover} --certificate {certificates}")
    assert "host-3" not in enrolled.enroll("list")
    assert _newest(enrolled).revoked == before.revoked | mistaken
    assert _newest(enrolled).cells[0].keys.exchange_keys == before.cells[0].keys.exchange_keys


def _auditors_key(enrolled):
    return (enrolled.grid / "nodes" / AUDITOR / "auditor.key").read_bytes()


def test_a_restored_authority_never_issues_an_earlier_key_of_the_auditors_again(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    restore = _back_up(enrolled)
    enrolled.enroll("replace-auditor-key")
    stolen, held = _auditors_key(enrolled), shutil.copy(enrolled.grid / "directory.signed", tmp_path)
    restore()
    enrolled.enroll("replace-auditor-key")
    assert _auditors_key(enrolled) != stolen
    restore()
    enrolled.enroll(f"recover --directory {held}")
    enrolled.enroll(f"renew {AUDITOR}")
    assert _auditors_key(enrolled) == stolen  # one backup still restores the key that nodes know


def test_a_restored_authority_cant_bring_back_a_revoked_key_of_the_auditors(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    restore, stolen = _back_up(enrolled), _auditors_key(enrolled)
    enrolled.enroll("replace-auditor-key")
    enrolled.enroll("revoke-auditor-keys")
    held, node = shutil.copy(enrolled.grid / "directory.signed", tmp_path), enrolled.membership(COORDINATOR)
    node.adopt(_signed(enrolled))
    restore()
    for rating_kw in (50, 60, 70):
        enrolled.enroll(f"rate 0 --rating-kw {rating_kw}")
    with pytest.raises(ConflictingDirectory):
        node.adopt(_signed(enrolled))

    forgetful = shutil.copy(enrolled.grid / "directory.signed", tmp_path / "forgetful")
    assert "auditor.key" in enrolled.enroll(f"recover --directory {held} {forgetful}")
    node.adopt(_signed(enrolled))
    first, newest = node.directory.auditor.record_keys
    assert first.last_interval is not None and newest.last_interval is None
    assert _auditors_key(enrolled) != stolen
