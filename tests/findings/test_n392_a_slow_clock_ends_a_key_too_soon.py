"""N392: an authority whose clock was behind ended a key before records that the key had truly signed."""

import socket
import time
from unittest import mock

import pytest

from hushgrid.cli.deployment import opened
from hushgrid.fleet.register import Register
from tests.findings.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.support import eventually

DAY_S = 86_400


def _by_a_slow_clock(enrolled, line):
    """It is in interval 1, and the auditor's is in interval 3."""
    with mock.patch.object(time, "time", lambda real=time.time: real() - 2 * DAY_S):
        return hushgrid("enroll", enrolled.grid, *line.split())


def _ends(enrolled):
    directory = Register.load(enrolled.grid / "authority").directory
    keys = (*directory.record_keys[0], *directory.auditor.record_keys)
    return [key.last_interval for key in keys if key.last_interval is not None]


def _answers(enrolled):
    with opened(enrolled.grid) as deployment:
        return deployment.ask_nodes()


def _listens(address):
    host, port = address.rsplit(":", 1)
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


@pytest.mark.parametrize(
    ("replace", "revoke"),
    [
        (f"renew {COORDINATOR} --new-key", f"revoke {COORDINATOR} --superseded"),
        ("replace-auditor-key", "revoke-auditor-keys"),
    ],
)
def test_it_ends_no_key_unless_the_operator_names_the_interval(tmp_path, replace, revoke):
    timetable = "--period-s", DAY_S, "--first-gate-at", int(time.time() - 3.5 * DAY_S)
    with Enrolled(tmp_path, 1, *timetable) as enrolled:
        enrolled.enroll(replace)
        enrolled.start(AUDITOR)
        eventually(lambda: _answers(enrolled))
        with mock.patch("hushgrid.transport.enquiry._ANSWER_WITHIN_S", 120.0):  # a machine may be starved
            for options in ("", "--compromised-since 3"):
                code, printed = _by_a_slow_clock(enrolled, f"{revoke} {options}")
                assert code == 2 and "--compromised-since 2" in printed and not _ends(enrolled)
        assert _by_a_slow_clock(enrolled, f"{revoke} --compromised-since 2")[0] == 0
        assert _ends(enrolled) == [1]


def test_n440_nor_by_a_clock_so_slow_that_the_auditors_certificate_is_not_yet_valid(tmp_path):
    """TLS reads the true clock. So here that is the slow one, and the certificate is signed 60 days later."""
    timetable = "--period-s", DAY_S, "--first-gate-at", int(time.time() - 3.5 * DAY_S)
    with Enrolled(tmp_path, 1, *timetable) as enrolled:
        with mock.patch.object(time, "time", lambda real=time.time: real() + 60 * DAY_S):
            enrolled.enroll(f"renew {AUDITOR}")
        enrolled.copy("node.crt", AUDITOR)
        enrolled.start(AUDITOR)
        (address,) = Register.load(enrolled.grid / "authority").directory.addresses("auditor")
        eventually(lambda: _listens(address))
        with mock.patch("hushgrid.transport.enquiry._ANSWER_WITHIN_S", 120.0):  # a machine may be starved
            code, printed = hushgrid("enroll", enrolled.grid, "revoke", COORDINATOR)
        assert code == 2 and "--compromised-since 4" in printed and not _ends(enrolled)
        enrolled.enroll(f"revoke {COORDINATOR} --compromised-since 4")
        assert _ends(enrolled) == [3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N392: it has no other clock to go by")
def test_nor_while_no_auditor_answers(tmp_path):
    enrolled = Enrolled(tmp_path, 1, "--period-s", DAY_S, "--first-gate-at", int(time.time() - 3.5 * DAY_S))
    _by_a_slow_clock(enrolled, f"revoke {COORDINATOR}")
    assert _ends(enrolled) in ([], [3])
