"""N392: an authority whose clock was behind ended a key before records that the key had truly signed.

N520: so did `recover`, and a move of the ledger did the same to its old place.

N570: the check of that clock refused a revocation while no auditor answered.

N571: by a wrong clock, `terms` took away the envelopes that were in force.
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
    with _an_auditor_that_disagrees():
        code, printed = _by_a_slow_clock(enrolled, line)
        assert code == 2 and "of interval 2." in printed and register.read_bytes() == before
        assert hushgrid("enroll", enrolled.grid, *line.split(), printed.split()[-1])[0] == 0


def _an_auditor_that_disagrees():
    return mock.patch("hushgrid.cli.deployment.ask_for_clocks", return_value=[2.0 * DAY_S])


@pytest.mark.parametrize(
    ("first", "line"),
    [
        ([], f"revoke {COORDINATOR}"),
        ([], f"revoke {COORDINATOR} --compromised-since 4"),
        (["replace-auditor-key"], "revoke-auditor-keys"),
        ([f"renew {COORDINATOR} --new-key", f"renew {COORDINATOR}"], f"revoke {COORDINATOR} --superseded"),
    ],
)
def test_an_auditor_that_disagrees_can_be_overruled(tmp_path, first, line):
    """In the last case `--compromised-since` is refused, so it must not be the advice."""
    enrolled = _in_interval_3(tmp_path)
    for each in first:
        enrolled.enroll(each)
    _is_refused_until_the_clock_is_trusted(enrolled, line)
    assert _ends(enrolled) == [3]


@pytest.mark.parametrize("line", [f"revoke {COORDINATOR}", "revoke-auditor-keys"])
def test_n570_a_silent_auditor_keeps_no_key_in_use(tmp_path, line):
    enrolled = _in_interval_3(tmp_path)
    enrolled.enroll("replace-auditor-key")
    printed = enrolled.enroll(line)
    assert _ends(enrolled) == [3] and "no auditor has confirmed it" in printed and "of interval 4." in printed


def test_n570_nor_does_it_stop_a_move(tmp_path):
    printed = _in_interval_3(tmp_path).enroll("chain --etcd http://new.example:2379")
    assert "no auditor has confirmed it" in printed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N392: it has no other clock to go by")
def test_nor_while_no_auditor_answers(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    _by_a_slow_clock(enrolled, f"revoke {COORDINATOR}")
    assert _ends(enrolled) in ([], [3])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N520: it has no other clock to go by")
def test_n520_nor_does_a_move_end_the_old_place_too_soon_while_no_auditor_answers(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    _by_a_slow_clock(enrolled, "chain --etcd http://new.example:2379")
    assert Register.load(enrolled.grid / "authority").directory.chain.moved_after in ((), (3,))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N571: it has no other clock to go by")
def test_n571_nor_do_new_terms_start_before_midnight_while_no_auditor_answers(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    (tmp_path / "e.csv").write_text("agent,import_kw,export_kw\n0,2,2\n")
    _by_a_slow_clock(enrolled, f"terms --envelopes {tmp_path / 'e.csv'}")
    assert Register.load(enrolled.grid / "authority").directory.fleet.terms_at(3).import_kw.tolist() != [2]


def test_the_clock_is_not_asked_about_if_no_key_ends_by_it(tmp_path):
    enrolled = _in_interval_3(tmp_path)
    enrolled.enroll(f"renew {COORDINATOR}")
    recover = f"recover --directory {enrolled.grid / 'directory.signed'}"
    with _an_auditor_that_disagrees():
        for line in (f"revoke {COORDINATOR} --superseded", "revoke host-0", "chain --deadline-s 9", recover):
            assert _by_a_slow_clock(enrolled, line)[0] == 0 and not _ends(enrolled)
        assert _by_a_slow_clock(enrolled, f"revoke {COORDINATOR} --compromised-since 1")[0] == 0


@pytest.mark.parametrize("held", ["before.signed", "grid/directory.signed"])
def test_n520_recover_does_not_move_a_keys_end_back(tmp_path, held):
    """Whether or not the nodes had heard of that end."""
    enrolled = _in_interval_3(tmp_path)
    shutil.copy(enrolled.grid / "directory.signed", tmp_path / "before.signed")
    enrolled.enroll(f"revoke {COORDINATOR}")
    assert _by_a_slow_clock(enrolled, f"recover --directory {tmp_path / held}")[0] == 0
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


@pytest.mark.parametrize("days", [-4, -2, 0, 3])
def test_n571_a_new_fee_by_any_clock_leaves_the_envelopes_in_force(tmp_path, days):
    """They have applied since midnight, and a second fee waits for the next."""
    began_at = int(time.time() - 3.5 * DAY_S)
    enrolled = Enrolled(tmp_path, 1, "--first-gate-at", began_at)
    (tmp_path / "e.csv").write_text("agent,import_kw,export_kw\n0,2,2\n")
    for off, change in (-1.1, f"--envelopes {tmp_path / 'e.csv'}"), (0, "--fee 5"), (days, "--fee 10"):
        with mock.patch.object(time, "time", lambda off=off, real=time.time: real() + off * DAY_S):
            enrolled.enroll(f"terms {change}")
    fleet, now = Register.load(enrolled.grid / "authority").directory.fleet, (time.time() - began_at) // 300
    assert [fleet.terms_at(at).import_kw.tolist() for at in (now, now + 10_000)] == [[2], [2]]


def test_n571_and_its_date_is_checked_against_the_auditors_clock(tmp_path):
    _is_refused_until_the_clock_is_trusted(_in_interval_3(tmp_path), "terms --fee 10")
