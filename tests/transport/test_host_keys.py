"""A host's certificate is read once. Its signatures still stop counting when it is revoked or expires."""

import time

import pytest

from hushgrid.transport.membership import FileMembership
from tests.transport.support import HOST_0, HOST_1, HOST_2, config_of, provision_small


@pytest.fixture
def hosts(tmp_path):
    made = provision_small(tmp_path)
    return [FileMembership(config_of(made, host)) for host in (HOST_0, HOST_1, HOST_2)]


def believes(parent, signer, number=1, data=b"a branch"):
    return parent.verify_host(number, signer.certificate, data, signer.sign(b"a branch"))


def test_a_certificate_is_read_once_and_vouches_only_for_its_own_host(hosts, monkeypatch):
    parent, child, other = hosts
    assert believes(parent, child) and not believes(parent, other) and not believes(parent, child, number=2)
    monkeypatch.setattr("hushgrid.fleet.identity.vouched_for", lambda *_: pytest.fail("it was read again"))
    assert believes(parent, child) and not believes(parent, child, data=b"another branch")


def test_a_known_certificate_expires(hosts, monkeypatch):
    parent, child, _ = hosts
    assert believes(parent, child)
    monkeypatch.setattr(time, "time", lambda: child.identity.credential.expires_at + 1)
    assert not believes(parent, child)


def test_a_known_certificate_can_be_revoked(hosts, monkeypatch):
    parent, child, other = hosts
    assert believes(parent, child)
    revoked = child.identity.credential.serial
    monkeypatch.setattr(type(parent.directory), "has_revoked", lambda _, shown: shown.serial == revoked)
    assert not believes(parent, child) and believes(parent, other, number=2)
