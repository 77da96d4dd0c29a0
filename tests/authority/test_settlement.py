"""Members are paid for the event intervals in which their homes took part and acted, by a genuine ledger."""

import csv
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from hushgrid.authority.settlement import credit
from hushgrid.ledger.export import jsonl_lines
from hushgrid.market.controls import Change, Controls
from hushgrid.market.events import Event
from hushgrid.protocol.record import MOST_LATE_BOUNDS, LateAct, Record
from tests.authority.accounts import invite
from tests.authority.enrolled import hushgrid
from tests.authority.joining import Board
from tests.records import with_lists
from tests.signed import committed
from tests.zones import clock_at

FIRST_GATE_AT = datetime(2024, 12, 31, 23, tzinfo=UTC).timestamp()
TERMS = 9.0, 99.0, 400.0
EVENTS = Event(1, 5, *TERMS, 0), Event(7, 10, *TERMS, 0, 8), Event(11, 13, *TERMS, 0)
"""December has the event intervals 1 to 4, 7 and 11, and January has 12."""
STALE = 3
LEFT_OUT = {1: [1], 2: [1, 3], 6: [0], 8: [0], 12: [2]}
NOT_ACTED = {1: [0], 5: [2], 12: [2]}
SHEET = """account,name,enrolled_kw,agent
always,=HYPERLINK(A1),6,0
absent,Bo,6,1
idle,Cy,6,2
mover,Di,3,3
never,Ed,6,
"""


def records(sign, late_bounds=(), stale=(STALE,), intervals=15):
    """Agent 3 is retired after interval 4, and agent 4 is enrolled from 11."""
    previous, late = None, ()
    for interval in range(intervals):
        record = Record(
            interval=interval,
            status="stale" if interval in stale else "fresh",
            gate_closed_at=FIRST_GATE_AT + 300 * interval,
            committed_at=FIRST_GATE_AT + 300 * interval + 5,
            prev_hash=previous and previous.hash,
            controls=Controls((Change(1, "operator", 0.0, "events"),), (), None, EVENTS),
            late_acts=late if interval == 14 else (),
        )
        enrolled = [0, 1, 2, *[3] * (interval <= 4), *[4] * (interval >= 11)]
        lists = LEFT_OUT.get(interval, ()), NOT_ACTED.get(interval, ())
        yield (previous := sign(with_lists(record, *lists, enrolled)))
        if late_bounds and interval in (2, 4):
            late += (LateAct(previous.hash, late_bounds), LateAct(previous.hash, (90_000, 90_001)))


@pytest.fixture
def board(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Board(tmp_path, 1, "--first-gate-at", FIRST_GATE_AT, broker=True) as board:
        invite(board.grid, SHEET)
        board.enroll("member mover --move-out")
        invite(board.grid, "account,enrolled_kw,agent\nmover,3,4\n")
        Path("ledger.jsonl").write_bytes(b"".join(jsonl_lines(records(board.committed))))
        yield board


def settle(month, *more, ledger="ledger.jsonl"):
    return hushgrid(
        "settle", month, "--rate", "4.50", "--dir", "grid", "--ledger", ledger, "--offline", *more
    )


def credits(month, *more):
    code, printed = settle(month, *more)
    assert code == 0, printed
    rows = csv.DictReader(Path(f"credits-{month}.csv").read_text().splitlines())
    return {row["account"]: row["credit"] for row in rows}


def checked(board, month, *zone):
    Path("listed.csv").write_text(board.enroll("member"))
    script = Path(__file__).parents[2] / "tools/check-credits.py"
    words = month, "4.50", "listed.csv", "ledger.jsonl", f"credits-{month}.csv", *zone
    return subprocess.run([sys.executable, "-I", "-S", script, *words]).returncode == 0


@pytest.mark.processes
def test_each_account_is_paid_its_share_and_a_script_that_shares_no_code_agrees(board):
    owed = {"always": "27.00", "absent": "18.00", "idle": "18.00", "mover": "9.00", "never": "0.00"}
    assert credits("2024-12") == owed and checked(board, "2024-12")
    written = Path("credits-2024-12.csv")
    assert '"\'=HYPERLINK(A1)"' in written.read_text()
    written.write_text(written.read_text().replace("9.00", "9.01"))
    assert not checked(board, "2024-12")
    assert "exists already" in settle("2024-12")[1]


@pytest.mark.processes
def test_a_change_of_kw_leaves_earlier_months_as_they_were(board):
    invite(board.grid, "account,enrolled_kw\nalways,10\n", "--kw-from", "2025-01")
    assert credits("2024-12")["always"] == "27.00" and checked(board, "2024-12")
    assert credits("2025-01", "--so-far")["always"] == "45.00" and checked(board, "2025-01")


@pytest.mark.processes
def test_a_month_goes_by_the_zone_and_one_with_no_event_pays_nothing(board):
    assert set(credits("2024-12", "--zone", "Europe/Berlin").values()) == {"0.00"}
    assert credits("2025-01", "--zone", "Europe/Berlin", "--so-far")["always"] == "27.00"
    assert checked(board, "2025-01", "Europe/Berlin")


def test_nobody_is_paid_from_a_ledger_that_is_cut_short_altered_forged_or_given_twice(board):
    lines = Path("ledger.jsonl").read_bytes().splitlines(keepends=True)
    for content, said in (
        (b"".join(lines[:12]), "before 2024-12 does"),
        (b"".join(lines[:4] + lines[5:]), "record 4 is missing"),
        (b"".join(lines).replace(b'"left_out":[1]', b'"left_out":[]'), "does not match its hash"),
        (b"".join(jsonl_lines(records(committed))), "forged"),
        (b"", "has no records"),
    ):
        Path("bad.jsonl").write_bytes(content)
        code, printed = settle("2024-12", ledger="bad.jsonl")
        assert code and said in printed
    assert "overlap" in settle("2024-12", "--ledger", "ledger.jsonl")[1]
    assert not [*Path().glob("*credits*")]


def test_a_month_in_which_a_chain_began_needs_the_ledger_of_each(board):
    begins = datetime.now(UTC) + timedelta(hours=1)
    board.enroll(f"new-chain --first-gate-at {begins.timestamp():.0f}")
    assert "give its ledger too" in settle(f"{begins:%Y-%m}")[1]
    assert credits("2024-12")["always"] == "27.00"


@pytest.mark.parametrize(
    ("kw", "rate", "owed"), [(2.01, "1", "1.01"), (0.1, "0.3", "0.02"), (0, "9", "0.00")]
)
def test_half_a_cent_goes_to_the_member(kw, rate, owed):
    assert str(credit(kw, Decimal(rate), 1, 2)) == owed


@pytest.mark.processes
def test_a_late_receipt_is_paid_unless_its_home_was_left_out(board):
    late = records(board.committed, (1, 3, *range(200, 80_000, 1995)))
    Path("ledger.jsonl").write_bytes(b"".join(jsonl_lines(late)))
    paid = credits("2024-12")
    assert (paid["idle"], paid["absent"]) == ("22.50", "18.00") and checked(board, "2024-12")


def test_a_month_is_not_settled_until_an_hour_after_a_record_was_full_of_its_late_receipts(board):
    lines = [*jsonl_lines(records(board.committed, tuple(range(MOST_LATE_BOUNDS)), intervals=27))]
    Path("ledger.jsonl").write_bytes(b"".join(lines[:-1]))
    code, printed = settle("2024-12")
    assert code and "late receipts of 2024-12 still come" in printed
    Path("ledger.jsonl").write_bytes(b"".join(lines))
    assert credits("2024-12")["idle"] == "22.50"


@pytest.mark.processes
@pytest.mark.parametrize(
    ("stale", "owed"),
    [
        ({3, 4}, {"always": "27.00", "absent": "9.00", "idle": "22.50", "mover": "9.00"}),
        ({3, 11, 12}, {"always": "27.00", "absent": "18.00", "idle": "22.50", "mover": "9.00"}),
        ({*range(15)}, {"always": "27.00", "absent": "27.00", "idle": "27.00", "mover": "11.25"}),
    ],
    ids=["part of an event", "a whole event", "the whole month"],
)
def test_a_stale_interval_costs_no_member_and_pays_none_who_sat_its_event_out(board, stale, owed):
    Path("ledger.jsonl").write_bytes(b"".join(jsonl_lines(records(board.committed, stale=stale))))
    assert credits("2024-12") == owed | {"never": "0.00"} and checked(board, "2024-12")


def write_ledger(board, lists, committed_at=None):
    """Takes by interval whether it is fresh, who is enrolled, and who is left out."""
    chain = []
    for interval, (is_fresh, enrolled, left_out) in enumerate(lists):
        gate_at = FIRST_GATE_AT + 300 * interval
        record = Record(
            interval=interval,
            status="fresh" if is_fresh else "stale",
            gate_closed_at=gate_at,
            committed_at=committed_at or gate_at + 5,
            prev_hash=chain[-1].hash if chain else None,
            controls=Controls((Change(1, "operator", 0.0, "events"),), (), None, (Event(10, 14, *TERMS, 0),)),
        )
        chain.append(board.committed(with_lists(record, left_out, (), enrolled)))
    Path("ledger.jsonl").write_bytes(b"".join(jsonl_lines(chain)))


@pytest.mark.processes
def test_a_stale_record_that_was_written_late_pays_those_who_were_enrolled_at_its_gate(board):
    with clock_at(FIRST_GATE_AT + 300 * 10.5):
        board.enroll("member absent --move-out")
        board.enroll("agents host-0 --homes 1")
        invite(board.grid, "account,enrolled_kw,agent\nnewcomer,6,6\n")
    with clock_at(FIRST_GATE_AT + 300 * 15):
        board.enroll("member idle --move-out")
        board.enroll("member absent --move-out")
        board.enroll("agents host-0 --homes 1")
        invite(board.grid, "account,enrolled_kw,agent\nlatecomer,6,7\n")
    write_ledger(board, [(False, [0, 4, 6, 7], ())] * 16, committed_at=FIRST_GATE_AT + 300 * 16)
    paid = credits("2024-12")
    assert [paid[name] for name in ("always", "idle", "absent", "newcomer", "latecomer")] == [
        *("27.00", "27.00", "13.50", "13.50", "0.00")
    ]
    assert checked(board, "2024-12")


@pytest.mark.processes
def test_who_sat_out_an_event_across_a_months_end_goes_by_the_whole_event(board):
    lists = [(interval not in (10, 11), [0, 1, 2], [1] * (interval >= 12)) for interval in range(16)]
    write_ledger(board, lists[:13])
    assert "ends within the last event" in settle("2024-12")[1]
    write_ledger(board, lists)
    paid = credits("2024-12")
    assert (paid["always"], paid["absent"]) == ("27.00", "0.00") and checked(board, "2024-12")
