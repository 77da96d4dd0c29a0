"""The board's programme of events reaches the auditor, and holds for a whole month."""

from pathlib import Path

import pytest

from hushgrid.authority.deployment import opened
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Event, Programme
from hushgrid.market.outlook import HOUR
from tests.authority.enrolled import AUDITOR, Enrolled, hushgrid
from tests.zones import clock_at, moment


@pytest.mark.parametrize("hosts", [0, 40], ids=["one cell", "several"])
def test_the_auditor_gets_what_the_board_signs_and_a_wrong_programme_changes_nothing(tmp_path, hosts):
    site = Enrolled(tmp_path, 1, "--cell-hosts", 16, broker=True)
    if hosts:
        assert "cells" in site.enroll(f"hosts --count {hosts}")

    def signed() -> Programme | None:
        site.copy("directory.signed", AUDITOR)
        return site.membership(AUDITOR).fleet.programme

    assert "needs --premium and" in hushgrid("enroll", site.grid, "programme", "--premium", 400)[1]
    site.enroll("programme --premium 400 --events-a-month 5")
    site.enroll("programme --most-hours 3")
    for wrong, said in {
        "--premium 0.4": "per MWh",
        "--premium nan": "per MWh",
        "--most-hours 5": "from 1 to 4 hours",
        "--events-a-month 0": "from 1 to 31 events",
        "--end --most-hours 2": "no other option",
    }.items():
        code, printed = hushgrid("enroll", site.grid, "programme", *wrong.split())
        assert code == 2 and said in printed
    assert signed() == Programme(400.0, 5, 3)
    site.enroll("programme --end")
    assert signed() is None


def allows_an_event_in_its_first_hour(board: Enrolled) -> bool:
    with opened(board.grid) as deployment:
        directory = deployment.register.directory
    rules = EventRules(directory.fleet.programme, directory.chain.timetable, directory.fleet.calendar)
    return rules.allows((), (Event(0, HOUR, 10.0, 20.0, 300.0, 0),), 0)


@pytest.fixture
def board(tmp_path):
    """Its chain began five days ago, in the same month."""
    enrolled = Enrolled(tmp_path, 3, "--first-gate-at", moment("2026-01-10", "UTC"), broker=True)
    with clock_at(moment("2026-01-15", "UTC")):
        enrolled.enroll("programme --premium 300 --events-a-month 2")
        yield enrolled


def files_of(board: Enrolled) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in board.grid.rglob("*") if path.suffix in (".signed", ".toml")}


@pytest.mark.parametrize("options", ["", "--used -1", "--used 1000"])
def test_a_new_chain_is_refused_until_the_board_says_how_many_events_its_month_has_had(board, options):
    before = files_of(board)
    code, printed = hushgrid("enroll", board.grid, "new-chain", *options.split())
    assert code == 2 and "--used" in printed and files_of(board) == before
    assert "Chain 1 is signed" in board.enroll("new-chain --used 0")


@pytest.mark.parametrize(("used", "is_allowed"), [(1, True), (2, False)])
def test_two_chains_of_one_month_share_its_events(board, used, is_allowed):
    board.enroll(f"new-chain --used {used}")
    board.enroll("programme --most-hours 2")
    assert allows_an_event_in_its_first_hour(board) == is_allowed
    board.enroll(f"programme --used {3 - used}")
    assert allows_an_event_in_its_first_hour(board) != is_allowed
    board.enroll(f"new-chain --first-gate-at {moment('2026-02-05', 'UTC')}")
    assert allows_an_event_in_its_first_hour(board)


@pytest.mark.parametrize(
    "steps", [("programme --end", "new-chain"), ("new-chain --used 2", "programme --end")]
)
def test_a_programme_that_begins_anew_in_such_a_month_needs_the_count_too(board, steps):
    for step in steps:
        board.enroll(step)
    anew = "programme --premium 300 --events-a-month 2"
    code, printed = hushgrid("enroll", board.grid, *anew.split())
    assert code == 2 and "--used" in printed
    board.enroll(f"{anew} --used 2")
    assert not allows_an_event_in_its_first_hour(board)
    board.enroll("programme --end")
    with clock_at(moment("2026-02-01T01:00", "UTC")):
        assert "Events a month: 2" in board.enroll(anew)
