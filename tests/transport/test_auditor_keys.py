import dataclasses

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.exchange import NO_KEY, ExchangeKey
from hushgrid.fleet.key_files import write_auditor_key
from hushgrid.proof.keys import key_of, key_pair
from hushgrid.protocol.auditor.auditor import OLDER_DIRECTORIES
from hushgrid.system.errors import BadInput
from hushgrid.transport.auditor_keys import FileAuditorKeys
from hushgrid.transport.membership import FileMembership
from tests.transport.support import (
    AUDITOR,
    COORDINATOR,
    HOST_0,
    HOST_1,
    config_of,
    next_version,
    provision_small,
)


@pytest.fixture
def made(tmp_path):
    return provision_small(tmp_path)


def auditor_keys(made):
    config = config_of(made, AUDITOR)
    return FileAuditorKeys(config, FileMembership(config))


def test_each_host_shares_a_key_of_its_own_with_the_auditor(made):
    first, second = (FileMembership(config_of(made, host)).seal_key for host in (HOST_0, HOST_1))
    keys = auditor_keys(made).secrets()
    assert first == keys.seal_key(0) != keys.seal_key(1) == second


def test_a_countersignature_is_the_auditors_alone(made):
    host, coordinator = (FileMembership(config_of(made, peer)) for peer in (HOST_0, COORDINATOR))
    signature = auditor_keys(made).countersign(b"record")
    assert host.verify_auditor(7, b"record", signature)
    assert not host.verify_auditor(7, b"another", signature)
    assert not host.verify_auditor(7, b"record", coordinator.sign(b"record"))
    assert not host.verify(0, 7, b"record", signature)


@pytest.mark.parametrize("listed", [b"", NO_KEY, b"\1" + NO_KEY[1:]], ids=["none", "revoked", "low order"])
def test_a_host_with_no_usable_key_gets_seals_that_only_the_auditor_knows(made, tmp_path, listed):
    other = provision_small(tmp_path / "another-grid")
    for deployment in (made, other):
        deployment.publish(dataclasses.replace(deployment.directory, exchange_keys=listed))
    assert FileMembership(config_of(made, HOST_0)).seal_key is None
    first, again, another = (auditor_keys(each).secrets().seal_key(0) for each in (made, made, other))
    assert first == again != another


def test_the_blur_key_is_the_same_at_every_replica_and_known_to_no_host(made, tmp_path):
    other = provision_small(tmp_path / "another-grid")
    first, again, another = (auditor_keys(each).secrets() for each in (made, made, other))
    assert first.blur_key == again.blur_key != another.blur_key
    assert first.blur_key not in (first.seal_key(0), first.seal_key(1))


def test_secrets_stay_as_they_are_when_a_newer_directory_comes(made):
    config = config_of(made, AUDITOR)
    membership = FileMembership(config)
    keys, shared = FileAuditorKeys(config, membership), FileMembership(config_of(made, HOST_0)).seal_key
    older = keys.secrets()
    made.publish(next_version(made.directory, exchange_keys=b""))
    membership.refresh()
    assert older.seal_key(0) == shared != keys.secrets().seal_key(0)


def test_the_last_few_directories_outlast_a_restart(made):
    """Or a pass that has been opened exactly could not be ended, and no other may take its place."""
    shared, first = FileMembership(config_of(made, HOST_0)).seal_key, made.directory.fleet.version
    directory = made.directory
    for _ in range(OLDER_DIRECTORIES + 1):
        (keys := auditor_keys(made)).secrets()
        fleet, secrets = keys.kept(first)
        assert (fleet.version, secrets.seal_key(0)) == (first, shared)
        made.publish(directory := next_version(directory, exchange_keys=b""))
    (keys := auditor_keys(made)).secrets()
    assert keys.kept(first) is None


def test_a_key_that_the_directory_does_not_list_is_named_at_start_and_never_used(made, caplog):
    write_auditor_key(config_of(made, AUDITOR).keys, Ed25519PrivateKey.generate())
    keys = auditor_keys(made)
    assert "auditor.key: it is not the auditor's key" in keys.problem() in caplog.text
    with pytest.raises(BadInput, match=r"auditor\.key: it is not the auditor's key"):
        keys.countersign(b"record")


def test_a_key_that_cannot_be_read_is_an_error_at_start(made):
    (config_of(made, AUDITOR).keys / "auditor.key").write_text("rubbish")
    with pytest.raises(BadInput, match=r"auditor\.key"):
        auditor_keys(made)


def test_a_replica_that_lacks_a_newly_listed_key_gives_no_seals(made):
    config = config_of(made, AUDITOR)
    membership = FileMembership(config)
    keys = FileAuditorKeys(config, membership)
    listing = made.directory.auditor.with_key(Ed25519PrivateKey.generate())
    made.publish(next_version(made.directory, auditor=listing))
    membership.refresh()
    with pytest.raises(BadInput, match=r"copy the newest auditor\.key"):
        keys.secrets().seal_key(0)


def test_a_host_proves_with_the_key_that_the_servers_list_for_it(made):
    coordinator = FileMembership(config_of(made, COORDINATOR))
    for host in HOST_0, HOST_1:
        secret = FileMembership(config_of(made, host)).proof_secret
        assert key_pair(secret).public == key_of(coordinator.exchange_key_of(host.number))


def test_agreed_keys_outlast_a_restart_and_are_not_on_the_disk_in_the_clear(made, monkeypatch):
    shared = auditor_keys(made).secrets().seal_key(0)
    monkeypatch.delattr(ExchangeKey, "seal_key")
    assert auditor_keys(made).secrets().seal_key(0) == shared
    assert shared not in (config_of(made, AUDITOR).data_dir / "agreed-keys/cell-0").read_bytes()


@pytest.mark.parametrize(
    "damage", [lambda data: b"", lambda data: data[:60] + bytes([data[60] ^ 1]) + data[61:]]
)
def test_agreed_keys_that_are_damaged_are_agreed_again(made, damage):
    shared = auditor_keys(made).secrets().seal_key(0)
    file = config_of(made, AUDITOR).data_dir / "agreed-keys/cell-0"
    file.write_bytes(damage(file.read_bytes()))
    assert auditor_keys(made).secrets().seal_key(0) == shared


def test_a_pass_can_be_ended_after_a_restart_with_a_new_key(made, monkeypatch):
    first, key = made.directory.fleet.version, Ed25519PrivateKey.generate()
    shared = auditor_keys(made).secrets().seal_key(0)
    write_auditor_key(config_of(made, AUDITOR).keys, key)
    made.publish(next_version(made.directory, auditor=made.directory.auditor.with_key(key)))
    for _ in range(2):
        kept = auditor_keys(made).kept(first)
        assert kept and kept[1].seal_key(0) == shared
    assert auditor_keys(made).secrets().seal_key(0) != shared
    monkeypatch.setattr("hushgrid.transport.earlier_key._KEPT_S", -1.0)
    assert auditor_keys(made).kept(first) is None
    assert not [*config_of(made, AUDITOR).data_dir.glob("earlier-*")]
