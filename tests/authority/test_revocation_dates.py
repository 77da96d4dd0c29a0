"""Revocations by a wrong clock, and `recover` with an option that is given several times."""

import shutil
import ssl
import time
from unittest import mock

import pytest

from hushgrid.authority.register import Register
from hushgrid.fleet.identity import Identity, date_problem, read_certificate, read_credential
from hushgrid.fleet.names import parse_peer
from hushgrid.transport.peers import objection
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled

DAY_S = 86_400


def _by_a_clock(enrolled, days_fast, line):
    with mock.patch.object(time, "time", lambda real=time.time: real() + days_fast * DAY_S):
        enrolled.enroll(line)


def _identity(folder, name):
    return Identity(folder / "nodes" / name, parse_peer(name))


def _directory(enrolled):
    return Register.load(enrolled.grid / "authority").directory


def _put_back(enrolled, backup):
    """Returns the folder as it was before."""
    lost = enrolled.grid.rename(enrolled.grid.with_name("lost"))
    backup.rename(enrolled.grid)
    return lost


@pytest.mark.parametrize("name", [AUDITOR, COORDINATOR, "host-0"])
@pytest.mark.parametrize("days_fast", [60, 3650])
def test_a_node_comes_back_once_the_clock_is_right(tmp_path, name, days_fast):
    enrolled = Enrolled(tmp_path, 1)
    _by_a_clock(enrolled, days_fast, f"revoke {name}")
    enrolled.enroll(f"renew {name} --new-key")
    identity = _identity(enrolled.grid, name)
    assert date_problem(identity.certificate, time.time()) is None
    assert objection(_directory(enrolled), identity.credential) is None
    as_tls_shows_it = ssl._ssl._test_decode_cert(str(enrolled.grid / "nodes" / name / "node.crt"))
    assert read_credential(as_tls_shows_it) == identity.credential


def test_a_renewal_that_is_then_forgotten_is_still_revoked_with_its_node(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    _by_a_clock(enrolled, 10, f"revoke {AUDITOR}")
    enrolled.enroll(f"renew {AUDITOR} --new-key")
    backup = shutil.copytree(enrolled.grid, tmp_path / "backup")
    enrolled.enroll(f"renew {AUDITOR}")
    lost = _put_back(enrolled, backup)
    enrolled.enroll(f"revoke {AUDITOR}")
    assert objection(_directory(enrolled), _identity(lost, AUDITOR).credential) == "revoked"


@pytest.mark.parametrize("name", [AUDITOR, COORDINATOR, "host-0"])
def test_so_is_a_new_key_if_the_backup_knows_only_of_the_revocation(tmp_path, name):
    enrolled = Enrolled(tmp_path, 1)
    _by_a_clock(enrolled, 10, f"revoke {name}")
    backup = shutil.copytree(enrolled.grid, tmp_path / "backup")
    enrolled.enroll(f"renew {name} --new-key")
    enrolled.enroll(f"renew {name}")
    lost = _put_back(enrolled, backup)
    enrolled.enroll(f"recover --directory {lost / 'directory.signed'} --drop-unknown")
    enrolled.enroll(f"revoke {name}")
    assert objection(_directory(enrolled), _identity(lost, name).credential) == "revoked"


def test_recover_reads_every_certificate_that_it_is_given(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    backup, names = shutil.copytree(enrolled.grid, tmp_path / "backup"), (AUDITOR, COORDINATOR)
    for name in names:
        enrolled.enroll(f"renew {name}")
    lost = _put_back(enrolled, backup)
    paths = [lost / "nodes" / name / "node.crt" for name in names]
    options = " ".join(f"--certificate {path}" for path in paths)
    enrolled.enroll(f"recover --directory {lost / 'directory.signed'} {options}")
    known = {issued.serial for issued in Register.load(enrolled.grid / "authority").issued}
    assert {read_certificate(path).serial_number for path in paths} <= known
