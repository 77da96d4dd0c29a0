"""N650: an older certificate that was given to a second `recover` counted as the newest."""

import shutil
import time
from unittest import mock

import pytest

from hushgrid.fleet.identity import read_certificate
from hushgrid.fleet.register import Register
from tests.findings.enrolled import AUDITOR, COORDINATOR, Enrolled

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N650: `recover` has only the dates to go by")
def test_nor_does_a_fast_clocks_date_that_has_since_come(tmp_path):
    """It was two hours fast, and the true renewal came an hour later."""
    with mock.patch.object(time, "time", lambda real=time.time: real() - 4 * HOUR_S):
        enrolled = Enrolled(tmp_path, 1)
    _renew(enrolled, "host-0", -1, tmp_path / "by a fast clock.crt")
    shutil.copytree(enrolled.grid, tmp_path / "backup")
    newer = _renew(enrolled, "host-0", -2, tmp_path / "newer.crt")
    assert _spared_after_recovering(enrolled, "host-0", [newer]) == {read_certificate(newer).serial_number}
