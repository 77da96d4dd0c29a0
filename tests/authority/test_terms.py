"""A change of terms alters only what it names, from the cooperative's midnight on."""

import random
from datetime import date, timedelta

import pytest

from hushgrid.authority.deployment import opened
from tests.authority.enrolled import Enrolled
from tests.zones import ZONES, clock_at, machine_in, moment

FIRST_GATE_AT = moment("2026-01-01", "UTC")


def deployed(folder, *options):
    return Enrolled(folder, 3, "--first-gate-at", FIRST_GATE_AT, *options, broker=True)


def envelopes(board, kw):
    path = board.grid.with_name("envelopes.csv")
    path.write_text(f"agent,import_kw,export_kw\n0,{kw},{kw}\n")
    return f"--envelopes {path}"


def in_force(board, moments):
    """Returns the fee and home 0's envelope at each, as that home's own cell reads them."""
    with opened(board.grid) as deployment:
        directory = deployment.register.directory
    intervals = map(directory.chain.timetable.interval_at, moments)
    return [(each.fee, *each.import_kw) for each in map(directory.cell_of(0).fleet.terms_at, intervals)]


@pytest.mark.parametrize("seed", range(6))
def test_no_change_alters_an_earlier_moment_or_what_it_does_not_name(tmp_path, seed):
    """Each run of days has a month's end, and a change of the clocks in every zone."""
    lot, zone = random.Random(seed), ZONES[seed % 3]
    days = [date(2026, (3, 10)[seed % 2], 1) + timedelta(count) for count in range(40)]
    midnights = [moment(str(day), zone) for day in days]
    fees, limits = [0] * len(days), [()] * len(days)
    board = deployed(tmp_path, "--zone", zone, *["--cell-hosts", 2] * (seed < 3))
    for today in sorted(lot.choices(range(25), k=8)):
        start = lot.choice([today + 1, lot.randrange(today + 1, len(days))])
        line = "terms --trust-clock" + f" --from {days[start]}" * (start > today + 1)
        named = lot.choice(["fee", "envelopes", "fee", "envelopes", "both"])
        if named != "envelopes":
            fees[start:] = [lot.randrange(4)] * len(days[start:])
            line += f" --fee {fees[-1]}"
        if named != "fee":
            limits[start:] = [(lot.randrange(2, 6),)] * len(days[start:])
            line += f" {envelopes(board, *limits[-1])}"
        with machine_in(lot.choice(ZONES)), clock_at(midnights[today] + lot.uniform(600, 22 * 3600)):
            board.enroll(line)
        due = [(fee, *limit) for fee, limit in zip(fees, limits, strict=True)][today:]
        assert in_force(board, midnights[today:]) == due
        assert in_force(board, [at - 1 for at in midnights[today + 1 :]]) == due[:-1]


def test_the_board_is_told_what_is_still_to_come_and_what_it_has_replaced(tmp_path):
    board = deployed(tmp_path, "--zone", "Europe/Berlin")
    with clock_at(moment("2026-02-01T12:00", "UTC")):
        board.enroll(f"terms --fee 20 {envelopes(board, 11)} --from 2026-03-01")
        printed = board.enroll("terms --fee 10 --trust-clock")
    assert "2026-02-02 in Europe/Berlin" in printed and "the fee is 10 and 0 homes" in printed
    assert "From 2026-03-01, the fee is 10 and 1 homes" in printed
    assert "replaces what was signed for 2026-03-01" in printed


def test_terms_keep_their_start_through_another_zone_and_a_new_chain(tmp_path):
    board, start = deployed(tmp_path, "--zone", "Europe/Berlin"), moment("2026-03-01", "Europe/Berlin")
    with clock_at(moment("2026-02-01T12:00", "UTC")):
        board.enroll("terms --fee 20 --from 2026-03-01")
        board.enroll("zone UTC")
        board.enroll("new-chain --period-s 60")
    assert in_force(board, [start - 1, start]) == [(0,), (20,)]


@pytest.mark.parametrize(("machines", "signed"), [("Australia/Adelaide",) * 2, ("EEST-3", "UTC")])
def test_init_signs_its_machines_zone_unless_it_is_given_one(tmp_path, machines, signed):
    with machine_in(machines), opened(deployed(tmp_path).grid) as deployment:
        assert deployment.register.directory.fleet.calendar.zone == signed


def test_terms_keep_their_start_if_a_new_chains_first_gate_is_corrected(tmp_path):
    board, start = deployed(tmp_path, "--zone", "UTC"), moment("2026-03-01", "UTC")
    with clock_at(moment("2026-02-01T12:00", "UTC")):
        board.enroll("terms --fee 20 --from 2026-03-01")
        for day in "2026-04-02", "2026-02-02":
            board.enroll(f"new-chain --first-gate-at {moment(day, 'UTC')}")
    assert in_force(board, [start - 1, start]) == [(0,), (20,)]


def test_so_do_terms_that_are_signed_between_the_two(tmp_path):
    board = deployed(tmp_path, "--zone", "UTC")
    with clock_at(moment("2026-02-01T12:00", "UTC")):
        board.enroll("terms --fee 20 --from 2026-03-01")
        board.enroll(f"new-chain --first-gate-at {moment('2026-04-02', 'UTC')}")
        board.enroll(f"terms {envelopes(board, 3)} --from 2026-02-15 --trust-clock")
        board.enroll("terms --fee 30 --from 2026-03-20 --trust-clock")
        assert in_force(board, [moment("2026-04-02", "UTC")]) == [(30, 3)]
        board.enroll(f"new-chain --first-gate-at {moment('2026-02-02', 'UTC')}")
    days = (moment(f"2026-{day}", "UTC") for day in ("02-14", "02-15", "03-01", "03-20"))
    assert in_force(board, days) == [(0,), (0, 3), (20, 3), (30, 3)]
