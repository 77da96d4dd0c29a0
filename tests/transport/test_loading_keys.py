"""A node starts on any supported Python, and blames a key only if the key is at fault."""

import errno
import shutil
import ssl
from pathlib import Path

import msgspec
import pytest

from hushgrid.system import tcp
from hushgrid.system.errors import BadInput
from hushgrid.transport.membership import FileMembership
from tests.authority.enrolled import Enrolled

_HOST = "host-0"


@pytest.fixture
def enrolled(tmp_path):
    """Its first host has run before, and so has kept a copy of its key."""
    enrolled = Enrolled(tmp_path, 2)
    enrolled.membership(_HOST)
    return enrolled


@pytest.fixture
def kept_key(enrolled):
    (path,) = (enrolled.machine(_HOST) / "data").glob("*.key")
    return path


def _fail_as_on_debian_12(*_):
    raise ssl.SSLError("[EC: UNKNOWN_GROUP] unknown group")


def test_a_node_starts_on_a_python_that_cannot_name_the_curve(enrolled, kept_key, monkeypatch):
    monkeypatch.setattr(ssl.SSLContext, "set_ecdh_curve", _fail_as_on_debian_12)
    assert enrolled.membership(_HOST).identity.pem == kept_key.read_bytes()


def test_a_fault_of_the_tls_library_is_not_blamed_on_a_key(enrolled, kept_key, monkeypatch):
    monkeypatch.setattr(tcp, "tune_tls", _fail_as_on_debian_12)
    with pytest.raises(BadInput, match="OpenSSL") as refusal:
        enrolled.membership(_HOST)
    assert "node.key" not in str(refusal.value)
    assert kept_key.exists()


def test_a_wrong_number_in_the_config_sets_no_key_aside(enrolled, kept_key):
    with pytest.raises(BadInput, match="the config is host-1's"):
        FileMembership(msgspec.structs.replace(enrolled.config(_HOST), number=1))
    assert kept_key.exists()


def test_another_deployments_authority_sets_no_key_aside(enrolled, kept_key, tmp_path):
    other = Enrolled(tmp_path / "other", 1)
    shutil.copy(other.machine(_HOST) / "authority.crt", enrolled.machine(_HOST))
    with pytest.raises(BadInput, match="authority"):
        enrolled.membership(_HOST)
    assert kept_key.exists()


def test_a_key_with_the_wrong_owner_is_named_and_stays(enrolled, kept_key, monkeypatch):
    really_open = Path.open

    def open_as_another_user(path, *arguments, **options):  # root could open it whatever its mode
        if path == kept_key:
            raise PermissionError(errno.EACCES, "Permission denied")
        return really_open(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_as_another_user)
    with pytest.raises(BadInput, match=f"{kept_key.name}.*Permission denied"):
        enrolled.membership(_HOST)
    assert kept_key.exists()
