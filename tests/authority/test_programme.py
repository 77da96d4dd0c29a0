"""The board's programme of events holds for a whole month."""

import pytest

from hushgrid.authority.deployment import opened
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Event
from hushgrid.market.outlook import HOUR
from tests.authority.enrolled import Enrolled
from tests.zones import clock_at, moment


def allows_an_event_in_its_first_hour(board: Enrolled) -> bool:
    with opened(board.grid) as deployment:
        directory = deployment.register.directory
    rules = EventRules(directory.fleet.programme, directory.chain.timetable, directory.fleet.calendar)
    return rules.allows((), (Event(0, HOUR, 10.0, 20.0, 300.0, 0),), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A new chain counts its month's events from 0")
def test_two_chains_of_one_month_share_its_events(tmp_path):
    board = Enrolled(tmp_path, 3, "--first-gate-at", moment("2026-01-10", "UTC"), broker=True)
    with clock_at(moment("2026-01-15", "UTC")):
        board.enroll("programme --premium 300 --events-a-month 1")
        in_the_first = allows_an_event_in_its_first_hour(board)
        board.enroll("new-chain")
    assert not (in_the_first and allows_an_event_in_its_first_hour(board))


@pytest.mark.parametrize(("used", "is_allowed"), [(1, True), (2, False)])
def test_they_do_once_the_board_has_said_how_many_were_used(tmp_path, used, is_allowed):
    board = Enrolled(tmp_path, 3, "--first-gate-at", moment("2026-01-10", "UTC"), broker=True)
    with clock_at(moment("2026-01-15", "UTC")):
        board.enroll("programme --premium 300 --events-a-month 2")
        assert "programme --used N" in board.enroll("new-chain")
        board.enroll(f"programme --used {used}")
        board.enroll("programme --most-hours 2")
        assert allows_an_event_in_its_first_hour(board) == is_allowed
        board.enroll(f"new-chain --first-gate-at {moment('2026-02-05', 'UTC')}")
        assert allows_an_event_in_its_first_hour(board)
