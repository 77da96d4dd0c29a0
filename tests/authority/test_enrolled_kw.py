"""A member's kW counts from the month that was meant, and no run of a spreadsheet undoes another month's."""

import pytest

from tests.authority.accounts import invite, table
from tests.authority.joining import Board
from tests.authority.pay import export, settled
from tests.zones import ZONES, clock_at, machine_in, moment

MONTHS = "2026-01", "2026-02", "2026-03"


class Member:
    """Its home delivers in every event of those months."""

    def __init__(self, folder, zone):
        with clock_at(start := moment("2026-01-10", "UTC")):
            options = "--first-gate-at", start, "--period-s", 86_400, "--zone", zone
            self.grid = (board := Board(folder, 1, *options, broker=True)).grid
            self._ledger = export(board, "ledger", 85, range(1, 3), range(30, 32), range(60, 62))

    def enter(self, kw, at, *options):
        with clock_at(at):
            invite(self.grid, f"account,enrolled_kw,agent\nA,{kw},0\n", *options)

    def paid_kw(self, *options):
        return [settled(self.grid, month, [self._ledger], *options)[0]["A"] / 10 for month in MONTHS]


@pytest.mark.parametrize("again", [5, 8])
def test_neither_sheet_changes_anything_when_it_is_run_again(tmp_path, again):
    member, now = Member(tmp_path, "UTC"), moment("2026-01-20", "UTC")
    member.enter(5, now)
    member.enter(8, now, "--kw-from", "2026-03")
    member.enter(again, now)
    assert member.paid_kw() == [5, 5, 8]
    with clock_at(now):
        listed = table(member.grid, "member")["A"]
    assert (listed["enrolled_kw"], listed["later_kw"]) == ("5.0", "8.0 from 2026-03")


def test_a_new_account_is_paid_nothing_before_its_month(tmp_path):
    member = Member(tmp_path, "UTC")
    member.enter(8, moment("2026-01-20", "UTC"), "--kw-from", "2026-02")
    assert member.paid_kw() == [0, 8, 8]


@pytest.mark.parametrize("zone", ZONES)
@pytest.mark.parametrize("is_signed", [True, False])
def test_a_change_near_a_months_end_falls_in_the_month_of_the_zone_that_pays(tmp_path, zone, is_signed):
    member = Member(tmp_path, zone if is_signed else "UTC")
    with machine_in("Asia/Kathmandu"):
        for kw, local in (5, "2026-01-20"), (6, "2026-02-01T00:10"), (7, "2026-03-31T23:50"):
            member.enter(kw, moment(local, zone))
        assert member.paid_kw(*[] if is_signed else ["--zone", zone]) == [5, 6, 7]


def test_a_figure_given_for_a_month_outlasts_a_correction_of_the_month_before(tmp_path):
    member, now = Member(tmp_path, "UTC"), moment("2026-02-20", "UTC")
    member.enter(5, now)
    member.enter(5, now, "--kw-from", "2026-02")
    member.enter(3, now, "--kw-from", "2026-01")
    assert member.paid_kw() == [3, 5, 5]


@pytest.mark.parametrize("later", [5, 8])
def test_a_corrected_sheet_undoes_a_slip_though_it_repeats_a_later_months_figure(tmp_path, later):
    member, now = Member(tmp_path, "UTC"), moment("2026-01-20", "UTC")
    member.enter(5, now)
    member.enter(later, now, "--kw-from", "2026-03")
    member.enter(50, now)
    assert member.paid_kw() == [50, 50, later]
    for _ in range(2):
        member.enter(later, now)
        assert member.paid_kw() == [5, 5, later]
