"""N392: an authority whose clock was behind ended a key before records that the key had truly signed.

N520: so did `recover`, and a move of the ledger did the same to its old place.
"""

import shutil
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
                assert code == 2 and "differs by 172," in printed and not _ends(enrolled)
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
        assert code == 2 and "of interval 4." in printed and not _ends(enrolled)
        enrolled.enroll(f"revoke {COORDINATOR} --compromised-since 4")
        assert _ends(enrolled) == [3]


def test_it_needs_no_option_if_the_auditor_agrees_but_a_fast_clock_is_refused(tmp_path):
    with _in_interval_3(tmp_path) as enrolled:
        enrolled.start(AUDITOR)
        eventually(lambda: _answers(enrolled))
        with mock.patch("hushgrid.transport.enquiry._ANSWER_WITHIN_S", 120.0):  # a machine may be starved
            with mock.patch.object(time, "time", lambda real=time.time: real() + DAY_S):
                assert "differs by 86," in hushgrid("enroll", enrolled.grid, "revoke", COORDINATOR)[1]
            assert hushgrid("enroll", enrolled.grid, "revoke", COORDINATOR)[0] == 0
        assert _ends(enrolled) == [3]


def _in_interval_3(folder):
    return Enrolled(folder, 1, "--period-s", DAY_S, "--first-gate-at", int(time.time() - 3.5 * DAY_S))


def _is_refused_until_the_clock_is_trusted(enrolled, line):
    register = enrolled.grid / "authority/register.json"
    before = register.read_bytes()
    code, printed = _by_a_slow_clock(enrolled, line)
    assert code == 2 and "of interval 2." in printed and register.read_bytes() == before
    assert hushgrid("enroll", enrolled.grid, *line.split(), printed.split()[-1])[0] == 0


@pytest.mark.parametrize(
    ("first", "line"),
    [
        ([], f"revoke {COORDINATOR}"),
        ([], f"revoke {COORDINATOR} --compromised-since 4"),
        (["replace-auditor-key"], "revoke-auditor-keys"),
        ([f"renew {COORDINATOR} --new-key", f"renew {COORDINATOR}"], f"revoke {COORDINATOR} --superseded"),
    ],
)
def test_nor_while_no_auditor_answers(tmp_path, first, line):
    """In the last case `--compromised-since` is refused, so it must not be the advice."""
    enrolled = _in_interval_3(tmp_path)
    for each in first:
        enrolled.enroll(each)
    _is_refused_until_the_clock_is_trusted(enrolled, line)
    assert _ends(enrolled) == [3]


def test_the_clock_is_not_asked_about_if_no_key_ends_by_it(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    enrolled.enroll(f"renew {COORDINATOR}")
    recover = f"recover --directory {enrolled.grid / 'directory.signed'}"
    for line in (f"revoke {COORDINATOR} --superseded", "revoke host-0", "chain --deadline-s 9", recover):
        assert _by_a_slow_clock(enrolled, line)[0] == 0 and not _ends(enrolled)
    assert _by_a_slow_clock(enrolled, f"revoke {COORDINATOR} --compromised-since 1")[0] == 0


def test_n520_recover_does_not_move_a_keys_end_back(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    enrolled.enroll(f"revoke {COORDINATOR}")
    _is_refused_until_the_clock_is_trusted(enrolled, f"recover --directory {enrolled.grid}/directory.signed")
    assert _ends(enrolled) == [3]


def test_n520_nor_end_an_unknown_key_too_soon(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    backup = shutil.copytree(enrolled.grid, tmp_path / "backup")
    enrolled.enroll(f"renew {COORDINATOR} --new-key")
    held = enrolled.grid.rename(tmp_path / "lost") / "directory.signed"
    backup.rename(enrolled.grid)
    _is_refused_until_the_clock_is_trusted(enrolled, f"recover --directory {held} --drop-unknown")
    assert _ends(enrolled) == [3]


def test_n520_nor_does_a_move_end_the_ledgers_old_place_too_soon(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    _is_refused_until_the_clock_is_trusted(enrolled, "chain --etcd http://new.example:2379")
    assert Register.load(enrolled.grid / "authority").directory.chain.moved_after == (3,)
