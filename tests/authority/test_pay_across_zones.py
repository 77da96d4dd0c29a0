"""An event at the turn of a month is paid once, even if the board changes its zone."""

import pytest

from hushgrid.authority.deployment import opened
from tests.authority.accounts import PretendAuditor, invite, restore
from tests.authority.joining import Board
from tests.authority.pay import export, settled
from tests.zones import ZONES, clock_at, machine_in, moment


@pytest.mark.parametrize("settles_first", [True, False])
@pytest.mark.parametrize(
    ("zone", "hour"), [("Australia/Adelaide", 21), ("Europe/Berlin", 23), ("America/Los_Angeles", 25)]
)
def test_an_event_between_two_midnights_is_paid_once(tmp_path, zone, hour, settles_first):
    with clock_at(start := moment("2026-01-31", "UTC")):
        board = Board(tmp_path, 1, "--first-gate-at", start, "--period-s", 3600, "--zone", "UTC", broker=True)
        invite(board.grid, "account,enrolled_kw,agent\nA,5,0\n")
        ledger = export(board, "ledger", 40, range(hour, hour + 1))
        board.enroll(f"zone {'UTC' if settles_first else zone}")
        january = settled(board.grid, "2026-01", [ledger])[0]["A"]
        board.enroll(f"zone {zone}")
        for look in ["--zone", zone], []:
            assert settled(board.grid, "2026-01", [ledger], "--so-far", *look)[0]
        assert january + settled(board.grid, "2026-02", [ledger], "--so-far")[0]["A"] == 50
        assert bool(january) == ((hour < 24) == settles_first)


@pytest.mark.parametrize(
    ("zone", "number"),
    [*zip(ZONES, (4, 3, 3), strict=True), *zip(ZONES, (10, 11, 10), strict=True)],
)
def test_a_month_in_which_the_clocks_change_has_its_own_hours_on_any_machine(tmp_path, zone, number):
    start, end = (moment(f"2026-{each:02}-01", zone) for each in (number, number + 1))
    period_s = (end - start) / 40
    with clock_at(start - period_s):
        options = "--first-gate-at", start - period_s, "--period-s", period_s, "--zone", zone
        board = Board(tmp_path, 1, *options, broker=True)
        invite(board.grid, "account,enrolled_kw,agent\nA,5,0\n")
        ledger = export(board, "ledger", 44, range(2), range(39, 42))
        for machine in ZONES:
            with machine_in(machine):
                assert "the 3 event intervals" in settled(board.grid, f"2026-{number:02}", [ledger])[1]


def test_the_first_zone_leaves_last_month_as_an_earlier_release_settled_it(tmp_path):
    with clock_at(start := moment("2026-01-31", "UTC")):
        board = Board(tmp_path, 1, "--first-gate-at", start, "--period-s", 3600, broker=True)
        invite(board.grid, "account,enrolled_kw,agent\nA,5,0\n")
        ledger = export(board, "ledger", 40, range(23, 24))
        with opened(board.grid) as deployment:
            deployment.register.servers.change_charter(zone="")
            deployment.save()
    with clock_at(moment("2026-02-02", "UTC")):
        assert "2026-01 still ends by UTC" in board.enroll("zone Europe/Berlin")
        assert settled(board.grid, "2026-02", [ledger], "--so-far")[0] == {"A": 0}


def test_a_restore_from_before_the_change_of_zone_pays_no_event_twice(tmp_path):
    with clock_at(start := moment("2026-01-31", "UTC")):
        board = Board(tmp_path, 1, "--first-gate-at", start, "--period-s", 3600, "--zone", "UTC", broker=True)
        ledger = export(board, "ledger", 40, range(23, 24))
        with PretendAuditor(board).answering():
            invite(board.grid, "account,enrolled_kw,agent\nA,5,0\n")
            board.enroll(f"backup --out {tmp_path / 'backup'}")
            assert settled(board.grid, "2026-01", [ledger])[0] == {"A": 50}
            board.enroll("zone Europe/Berlin")
            restore(board.grid, tmp_path / "backup")
            board.enroll("recover")
            assert settled(board.grid, "2026-02", [ledger], "--so-far")[0] == {"A": 0}


def test_a_month_that_is_settled_anew_after_the_change_moves_the_next_ones_start(tmp_path):
    with clock_at(start := moment("2026-01-31", "UTC")):
        board = Board(tmp_path, 1, "--first-gate-at", start, "--period-s", 3600, "--zone", "UTC", broker=True)
        invite(board.grid, "account,enrolled_kw,agent\nA,5,0\n")
        ledger = export(board, "ledger", 40, range(23, 24))
        assert settled(board.grid, "2026-01", [ledger])[0] == {"A": 50}
        board.enroll("zone Europe/Berlin")
        assert settled(board.grid, "2026-01", [ledger], "--zone", "Europe/Berlin")[0] == {"A": 0}
        assert settled(board.grid, "2026-02", [ledger], "--so-far")[0] == {"A": 50}


@pytest.mark.parametrize("look", [[], ["--zone", "Asia/Tokyo"]])
@pytest.mark.parametrize(("month", "records"), [("2026-01", 10), ("2026-01", 60), ("2026-02", 60)])
def test_a_look_before_a_change_of_zone_changes_no_pay(tmp_path, month, records, look):
    with clock_at(start := moment("2026-01-31", "UTC")):
        board = Board(tmp_path, 1, "--first-gate-at", start, "--period-s", 3600, "--zone", "UTC", broker=True)
        invite(board.grid, "account,enrolled_kw,agent\nA,5,0\n")
        assert settled(board.grid, month, [export(board, "early", records)], "--so-far", *look)[0]
        board.enroll("zone Europe/Berlin")
        ledger = export(board, "ledger", 60, range(23, 24), range(50, 51))
        assert settled(board.grid, "2026-01", [ledger])[0] == {"A": 0}
        assert settled(board.grid, "2026-02", [ledger], "--so-far")[0] == {"A": 50}
