import dataclasses
import errno
import os
import shutil

import numpy as np
import pytest

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.directory import FORMAT, RecordKey, open_directory
from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.fleet import Fleet
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.transport.membership import FileMembership
from tests.transport.support import (
    AUDITOR,
    COORDINATOR,
    HOST_0,
    HOST_1,
    config_of,
    new_keys,
    next_version,
    provision_small,
)


@pytest.fixture
def made(tmp_path):
    return provision_small(tmp_path)


def sign_directory(directory, key):
    return publish(directory, key).announcement


def newer(made, **changes):
    return sign_directory(next_version(made.directory, **changes), made.authority.key)


def test_two_million_agents_on_ten_thousand_hosts_fit_a_small_directory():
    agents = np.arange(2_000_000, dtype=np.int32)
    links = np.array([[0, 9_999], [5, 2]], np.int32)
    fleet = Fleet(
        7, b"s", -1.0, 2.0, 100, 10_000, agents // 200, agents < 60, agents % 997 > 0, agents // 200, links
    )
    fleet = dataclasses.replace(fleet, min_share=0.5, rating_kw=np.where(fleet.generator, np.inf, 100.0))
    addresses = tuple(f"10.0.{host // 256}.{host % 256}:7400" for host in range(10_000))
    key = Authority.create().key
    data = sign_directory(
        FlatDirectory(
            fleet, addresses, ("grid.example:1",), ((RecordKey(bytes(32), 9),),), frozenset({2**62})
        ),
        key,
    )
    assert len(data) < 300_000 + 40 * fleet.hosts  # each has an exchange key, and its start
    back = open_directory(data, key.public_key())
    fleet = dataclasses.replace(fleet, signed_hashes=back.fleet.signed_hashes)
    for field in dataclasses.fields(Fleet):
        before, after = np.asarray(getattr(fleet, field.name)), np.asarray(getattr(back.fleet, field.name))
        assert np.array_equal(before, after) and before.dtype == after.dtype
    assert (back.cells[0].roll.addresses, back.revoked) == (addresses, {2**62})
    assert back.record_keys == ((RecordKey(bytes(32), 9),),)


def test_a_newer_directory_is_kept_and_never_rolled_back(made):
    config = config_of(made, HOST_0)
    membership = FileMembership(config)
    first = membership.signed
    membership.adopt(newer(made))
    membership.adopt(first)
    assert membership.fleet.version == FileMembership(config).fleet.version == 2
    shutil.rmtree(config.data_dir)
    assert FileMembership(config).fleet.version == 1


def test_forged_directories_are_rejected(made):
    membership, genuine = FileMembership(config_of(made, HOST_0)), newer(made)
    redrawn = dataclasses.replace(
        made.directory, fleet=dataclasses.replace(made.directory.fleet, seed=b"chosen")
    )
    forgeries = [
        b"",
        genuine[:-1] + bytes([genuine[-1] ^ 1]),
        sign_directory(next_version(made.directory), Authority.create().key),
        sign_directory(
            next_version(made.directory), FileMembership(config_of(made, COORDINATOR)).identity.key
        ),
        sign_directory(next_version(redrawn), made.authority.key),
    ]
    for forgery in forgeries:
        with pytest.raises(Rejected):
            membership.adopt(forgery)
    assert membership.fleet.version == 1


def test_a_directory_adopted_on_a_full_disk_is_saved_later(made, monkeypatch):
    def full(_descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    config = config_of(made, HOST_0)
    membership = FileMembership(config)
    before = set(config.data_dir.iterdir())
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", full)
        membership.adopt(newer(made))
        membership.refresh()
    assert membership.fleet.version == 2 and set(config.data_dir.iterdir()) == before
    membership.refresh()
    assert FileMembership(config).fleet.version == 2


def test_a_half_copied_directory_is_ignored_until_it_is_whole(made):
    config, signed = config_of(made, COORDINATOR), newer(made)
    membership = FileMembership(config)
    for data, version in ((signed[:100], 1), (signed, 2)):
        config.directory.write_bytes(data)
        membership.refresh()
        assert membership.fleet.version == version


def test_records_verify_under_old_keys_and_only_for_their_signer(made):
    config = config_of(made, COORDINATOR)
    host, coordinator = FileMembership(config_of(made, HOST_0)), FileMembership(config)
    old = coordinator.sign(b"record")
    new_keys(config.keys, made, COORDINATOR)
    coordinator.refresh()
    keys = (
        *made.directory.record_keys[0],
        RecordKey(coordinator.identity.key.public_key().public_bytes_raw()),
    )
    coordinator.adopt(newer(made, record_keys=(keys,)))
    new = coordinator.sign(b"record")
    assert not host.verify(0, 7, b"record", new)
    host.adopt(coordinator.signed)
    assert host.verify(0, 7, b"record", old) and host.verify(0, 7, b"record", new)
    assert not host.verify(0, 7, b"other", old) and not host.verify(0, 7, b"record", host.sign(b"record"))
    assert not host.verify(1, 7, b"record", old) and not host.verify(0, 7, b"record", b"")


def test_a_directory_from_a_later_release_is_not_taken_for_a_forgery(made, monkeypatch):
    with monkeypatch.context() as patch:
        for module in ("roll", "parts"):
            patch.setattr(f"hushgrid.fleet.directory.{module}.FORMAT", FORMAT + 1)
        signed = newer(made)
    with pytest.raises(Rejected, match="newer_directory"):
        FileMembership(config_of(made, HOST_0)).adopt(signed)


def test_the_wrong_keys_are_named_at_start(made):
    mine, other = config_of(made, HOST_0), config_of(made, HOST_1)
    with pytest.raises(BadInput, match=r"node\.crt: it is host-1's"):
        FileMembership(config_of(made, HOST_0, keys=other.keys))
    shutil.copy(other.keys / "node.key", mine.keys)
    with pytest.raises(BadInput, match=r"node\.key: it is not the key of"):
        FileMembership(mine)


def test_a_hosts_signature_counts_only_with_its_own_standing_certificate(made, tmp_path):
    checker, signer = FileMembership(config_of(made, HOST_0)), FileMembership(config_of(made, HOST_1))
    certificate, signature = signer.certificate, signer.sign(b"ratio")
    assert checker.verify_host(1, certificate, b"ratio", signature)
    assert not checker.verify_host(1, certificate, b"another", signature)
    assert not checker.verify_host(2, certificate, b"ratio", signature)
    assert not checker.verify_host(1, certificate[:-9], b"ratio", signature)
    stranger = FileMembership(config_of(provision_small(tmp_path / "another-grid"), HOST_1))
    assert not checker.verify_host(1, stranger.certificate, b"ratio", stranger.sign(b"ratio"))
    checker.adopt(newer(made, revoked=frozenset({signer.identity.credential.serial})))
    assert not checker.verify_host(1, certificate, b"ratio", signature)
    assert checker.verify_host(1, certificate, b"ratio", signature, must_stand=False)
    assert not checker.verify_host(1, certificate, b"another", signature, must_stand=False)


def test_an_offer_that_lacks_a_revocation_is_not_given_to_a_recovering_authority(made):
    auditor = FileMembership(config_of(made, AUDITOR))
    auditor.take_offer(sign_directory(next_version(next_version(made.directory)), made.authority.key))
    assert auditor.waiting_offer()
    auditor.adopt(newer(made, revoked=frozenset({77})))
    assert not auditor.waiting_offer()
