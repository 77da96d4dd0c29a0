"""N392: an authority whose clock was behind ended a key before records that the key had truly signed."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N392: it has no other clock to go by")
def test_nor_while_no_auditor_answers(tmp_path):
    enrolled = Enrolled(tmp_path, 1, "--period-s", DAY_S, "--first-gate-at", int(time.time() - 3.5 * DAY_S))
    _by_a_slow_clock(enrolled, f"revoke {COORDINATOR}")
    assert _ends(enrolled) in ([], [3])
