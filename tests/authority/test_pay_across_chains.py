"""In a month with a new chain, `settle` has every event of both, or refuses and says what it lacks."""

import pytest

from tests.authority.accounts import PretendAuditor, invite, restore
from tests.authority.joining import Board
from tests.authority.pay import cut, export, settled
from tests.zones import clock_at, moment

FIRST_GATE_AT = moment("2026-01-31T12:00", "UTC")
MONTH = "2026-01"


def at_gate(interval):
    return clock_at(FIRST_GATE_AT + 300 * interval + 1)


@pytest.fixture
def board(tmp_path):
    with at_gate(0):
        board = Board(tmp_path, 1, "--first-gate-at", FIRST_GATE_AT, "--zone", "UTC", broker=True)
        invite(board.grid, "account,enrolled_kw,agent\nA,5,0\n")
        yield board


def two_chains(board, given_up_in):
    """The first has 40 records, and an event from 24 to 36. The second goes on into February."""
    old = export(board, "old", 40, range(24, 36))
    with at_gate(given_up_in):
        board.enroll(f"new-chain --first-gate-at {moment('2026-01-31T23:50', 'UTC')}")
    return old, export(board, "new", 5)


@pytest.mark.parametrize("records", [1, 6, 22, 33, 36])
def test_an_earlier_chain_is_refused_wherever_a_cut_would_change_the_pay(board, records):
    old, new = two_chains(board, given_up_in=41)
    credits, printed = settled(board.grid, MONTH, [cut(old, records), new])
    assert credits is None and "may lack the end of chain 0" in printed
    assert settled(board.grid, MONTH, [new, old])[0] is None  # an event can start at either of the two gates
    board.enroll("chain-end 39")
    credits, printed = settled(board.grid, MONTH, [new, old])
    assert credits == {"A": 50} and "12 event intervals" in printed


def test_a_cut_in_a_chains_last_hour_is_noticed_though_the_board_has_not_said_where_it_ended(board):
    old = export(board, "old", 28, range(24, 36))
    with at_gate(28):
        board.enroll(f"new-chain --first-gate-at {moment('2026-01-31T23:50', 'UTC')}")
    assert settled(board.grid, MONTH, [cut(old, 20), export(board, "new", 5)])[0] is None


@pytest.mark.slow
@pytest.mark.parametrize(("zone", "first"), [("UTC", 24), ("Australia/Adelaide", 30), ("Asia/Kathmandu", 27)])
def test_wherever_an_export_ends_the_pay_is_right_or_refused(board, zone, first):
    """The chain ends in mid-event. The zone's hours count as they were then, though it changes afterwards."""
    board.enroll(f"zone {zone}")
    old = export(board, "old", first + 2, range(first, first + 12))
    with at_gate(first + 1):
        board.enroll(f"new-chain --first-gate-at {moment('2026-01-31T23:50', 'UTC')}")
        board.enroll("zone UTC")
    new = export(board, "new", 5)
    for records in range(first - 12, first + 2):
        credits, printed = settled(board.grid, MONTH, [cut(old, records), new])
        assert credits is None and "may lack the end of chain 0" in printed
    credits, printed = settled(board.grid, MONTH, [old, new])
    assert credits == {"A": 50} and "the 2 event intervals" in printed


def test_after_a_long_stop_the_board_says_where_the_chain_ended_and_no_record_may_then_be_missing(board):
    old, new = two_chains(board, given_up_in=100)
    credits, printed = settled(board.grid, MONTH, [old, new])
    assert credits is None and "chain-end 39 --chain 0" in printed
    board.enroll("chain-end 39")
    credits, printed = settled(board.grid, MONTH, [old, new])
    assert credits == {"A": 50} and "Note" not in printed
    credits, printed = settled(board.grid, MONTH, [cut(old, 39), new])
    assert credits is None and "went on to interval 39" in printed


@pytest.mark.parametrize("backup", ["before", "after"])
def test_a_restored_authority_knows_of_the_earlier_chain(board, tmp_path, backup):
    board.enroll(f"backup --out {tmp_path / 'before'}")
    old, new = two_chains(board, given_up_in=39)
    board.enroll(f"backup --out {tmp_path / 'after'}")
    with PretendAuditor(board).answering():
        restore(board.grid, tmp_path / backup)
        board.enroll("recover")
    assert settled(board.grid, MONTH, [old, new])[0] == {"A": 50}
    credits, printed = settled(board.grid, MONTH, [new])
    assert credits is None and "chain 0" in printed and "give its ledger too" in printed
    assert "give its ledger too" in settled(board.grid, MONTH, [new], "--so-far")[1]


def test_a_chain_that_was_given_up_before_its_first_gate_needs_no_ledger(board):
    old = export(board, "old", 40, range(24, 36))
    with at_gate(39):
        for minute in (40, 50):
            board.enroll(f"new-chain --first-gate-at {moment(f'2026-01-31T23:{minute}', 'UTC')}")
    assert settled(board.grid, MONTH, [old, export(board, "new", 5)])[0] == {"A": 50}


def test_an_ended_chains_last_interval_counts(board):
    old = export(board, "old", 36, range(24, 36))
    with at_gate(36):
        board.enroll(f"new-chain --first-gate-at {moment('2026-01-31T23:50', 'UTC')}")
    board.enroll("chain-end 35")
    credits, printed = settled(board.grid, MONTH, [old, export(board, "new", 5)])
    assert credits == {"A": 50} and "12 event intervals" in printed


def test_the_end_that_the_board_gives_is_not_taken_for_that_of_a_chain_that_never_began(board):
    old = export(board, "old", 40, range(24, 36))
    with at_gate(100):
        for start in "23:00", "23:50":
            board.enroll(f"new-chain --first-gate-at {moment(f'2026-01-31T{start}', 'UTC')}")
    assert "chain 0's ledger" in board.enroll("chain-end 39")
    assert settled(board.grid, MONTH, [old, export(board, "new", 5)])[0] == {"A": 50}
