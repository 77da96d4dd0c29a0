"""A node's newest certificate is the one that was issued last, whatever the authority's clock said."""

import shutil
import time
from unittest import mock

import pytest

from hushgrid.authority.register import Register
from hushgrid.fleet.authority import Authority
from hushgrid.fleet.identity import read_certificate
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled

HOUR_S = 3600


def _renew(enrolled, name, hours, kept_as):
    with mock.patch.object(time, "time", lambda real=time.time: real() + hours * HOUR_S):
        enrolled.enroll(f"renew {name}")
    return shutil.copy(enrolled.grid / "nodes" / name / "node.crt", kept_as)


def _spared_after_recovering(enrolled, name, certificates):
    shutil.rmtree(enrolled.grid)
    enrolled.grid.with_name("backup").rename(enrolled.grid)
    for path in certificates:
        enrolled.enroll(f"recover --directory {enrolled.grid / 'directory.signed'} --certificate {path}")
    enrolled.enroll(f"revoke {name} --superseded")
    register = Register.load(enrolled.grid / "authority")
    return {one.serial for one in register.issued if one.node == name} - register.directory.revoked


@pytest.mark.parametrize("name", ["host-0", COORDINATOR, AUDITOR])
def test_the_newest_is_spared_in_whatever_order_they_were_found(tmp_path, name):
    with mock.patch.object(time, "time", lambda real=time.time: real() - 3 * HOUR_S):
        enrolled = Enrolled(tmp_path, 1)
    shutil.copytree(enrolled.grid, tmp_path / "backup")
    older, newer = (_renew(enrolled, name, hours, tmp_path / f"{hours}.crt") for hours in (-2, -1))
    assert _spared_after_recovering(enrolled, name, [newer, older]) == {read_certificate(newer).serial_number}


def test_a_date_that_has_not_come_does_not_make_one_the_newest(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    _renew(enrolled, "host-0", 24, tmp_path / "by a fast clock.crt")
    shutil.copytree(enrolled.grid, tmp_path / "backup")
    newer = _renew(enrolled, "host-0", 0, tmp_path / "newer.crt")
    assert _spared_after_recovering(enrolled, "host-0", [newer]) == {read_certificate(newer).serial_number}


def test_nor_does_a_fast_clocks_date_that_has_since_come(tmp_path):
    """It was two hours fast, and the true renewal came an hour later."""
    with mock.patch.object(time, "time", lambda real=time.time: real() - 4 * HOUR_S):
        enrolled = Enrolled(tmp_path, 1)
    _renew(enrolled, "host-0", -1, tmp_path / "by a fast clock.crt")
    shutil.copytree(enrolled.grid, tmp_path / "backup")
    newer = _renew(enrolled, "host-0", -2, tmp_path / "newer.crt")
    assert _spared_after_recovering(enrolled, "host-0", [newer]) == {read_certificate(newer).serial_number}


def test_one_that_is_issued_after_a_restore_is_newer_than_any_that_was_forgotten(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    shutil.copytree(enrolled.grid, tmp_path / "backup")
    forgotten = [_renew(enrolled, "host-0", 0, tmp_path / f"{number}.crt") for number in range(3)]
    shutil.rmtree(enrolled.grid)
    shutil.copytree(tmp_path / "backup", enrolled.grid)
    enrolled.enroll(f"recover --directory {enrolled.grid / 'directory.signed'}")
    newest = _renew(enrolled, "host-0", -1, tmp_path / "by a slow clock.crt")
    shutil.copytree(enrolled.grid, tmp_path / "backup", dirs_exist_ok=True)
    assert _spared_after_recovering(enrolled, "host-0", forgotten) == {read_certificate(newest).serial_number}


def test_an_earlier_releases_certificates_have_no_counter_and_are_older(tmp_path):
    def with_no_counter(*arguments, issue=Authority.issue):
        return issue(*arguments[:-1])

    with mock.patch.object(Authority, "issue", with_no_counter):
        enrolled = Enrolled(tmp_path, 1)
        shutil.copytree(enrolled.grid, tmp_path / "backup")
        uncounted = _renew(enrolled, "host-0", -1, tmp_path / "uncounted.crt")
    assert not any(each.counter for each in Register.load(enrolled.grid / "authority").issued)
    counted = _renew(enrolled, "host-0", -3, tmp_path / "counted.crt")
    spared = _spared_after_recovering(enrolled, "host-0", [counted, uncounted])
    assert spared == {read_certificate(counted).serial_number}
