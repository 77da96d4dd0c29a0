"""An account has one home at a time, with one box, and only the board knows whose that is."""

import contextlib
import shutil
import sqlite3

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.accounts import Account, Accounts, Figure
from hushgrid.authority.deployment import opened
from hushgrid.fleet.invitations import Credentials, Invitation
from tests.authority.accounts import PretendAuditor, invite, table, use, with_an_auditor
from tests.authority.enrolled import hushgrid, output_of
from tests.authority.joining import Board

SHEET = "account,name,bus,enrolled_kw\nA-1,Ann Oakley,17,5\n007,Bo Lindqvist,18,2.5\n"


@pytest.fixture
def board(tmp_path):
    with with_an_auditor(tmp_path) as board:
        yield board


@pytest.fixture
def grid(tmp_path):
    """No node runs."""
    with Board(tmp_path, 2, broker=True) as board:
        return board.grid


def states(grid):
    return {account: row["state"] for account, row in table(grid, "member").items()}


@pytest.mark.processes
def test_a_member_who_is_invited_twice_enrols_one_home(board):
    first, second = invite(board.grid, SHEET), invite(board.grid, SHEET.replace("007", "7.0"))
    assert use(board.grid, second["007"]).host == 2
    assert "has been used" in use(board.grid, first["007"]).reason
    assert [*invite(board.grid, SHEET)] == ["A-1"]
    assert states(board.grid) == {"A-1": "invited", "007": "joined"}
    shown = board.enroll("member 7")
    assert all(fact in shown for fact in ("Bo Lindqvist", "18", "2.5 kW", "agent 11 on host-2"))
    others = [
        path for path in board.grid.parent.glob("*/**/*") if path.is_file() and path.name != "register.db"
    ]
    assert others and not any(b"Lindqvist" in path.read_bytes() for path in others)


@pytest.mark.processes
def test_a_new_box_keeps_the_number_and_the_envelope_and_cuts_off_the_old_one(board, tmp_path):
    old_key, first = Ed25519PrivateKey.generate(), invite(board.grid, SHEET)["A-1"]
    old = use(board.grid, first, old_key)
    (tmp_path / "envelopes.csv").write_text("agent,import_kw,export_kw\n11,4.2,3\n")
    board.enroll(f"terms --envelopes {tmp_path / 'envelopes.csv'}")
    second = table(board.grid, "member", "a-1", "--replace-box")["A-1"]
    assert isinstance(use(board.grid, first, old_key), Credentials)
    assert states(board.grid)["A-1"] == "awaits a new box"

    assert use(board.grid, second).host == old.host
    assert "is revoked" in use(board.grid, first, old_key).reason
    assert "has been used" in use(board.grid, second).reason
    shown = board.enroll("member A-1")
    assert "agent 11 on host-2" in shown and "4.2 kW of import, 3 kW of export" in shown
    assert board.register.hosts.count == 3 and "revoked" not in shown


@pytest.mark.processes
def test_a_stolen_box_is_revoked_first_and_replaced_later(board):
    use(board.grid, invite(board.grid, SHEET)["A-1"])
    board.enroll("revoke host-2")
    assert "revoked" in board.enroll("member A-1")
    assert use(board.grid, table(board.grid, "member", "A-1", "--replace-box")["A-1"]).host == 2
    register = board.register
    newest = [each for each in register.issued if each.node == "host-2"][-1]
    assert newest.signed_at >= register.directory.revoked_before["host-2"] and not register.is_revoked(newest)


@pytest.mark.processes
def test_moving_out_ends_the_box_and_every_invitation_and_an_old_sheet_does_not_undo_it(board, tmp_path):
    key, invited = Ed25519PrivateKey.generate(), invite(board.grid, SHEET)
    use(board.grid, invited["A-1"], key)
    spare = table(board.grid, "member", "A-1", "--replace-box")["A-1"]
    (tmp_path / "moves.csv").write_text("Moves of May\n\nAccount\nA-1\n7\n")
    assert "Moved out 2 members" in board.enroll(f"member --from {tmp_path / 'moves.csv'} --move-out")

    assert "is revoked" in use(board.grid, invited["A-1"], key).reason
    assert all("withdrawn" in use(board.grid, row).reason for row in (spare, invited["007"]))
    assert not board.register.directory.fleet.active[11]
    assert invite(board.grid, SHEET) == {}

    assert use(board.grid, table(board.grid, "member", "A-1", "--move-in")["A-1"]).host == 3
    listed = table(board.grid, "member")["A-1"]
    assert (listed["agent"], listed["earlier_agents"]) == ("12", "11")


@pytest.mark.processes
def test_an_authority_that_is_restored_without_the_accounts_finds_their_homes_again(board, tmp_path):
    backup = shutil.copytree(board.grid, tmp_path / "backup")
    for row in invite(board.grid, SHEET).values():
        use(board.grid, row)
    use(board.grid, table(board.grid, "member", "A-1", "--replace-box")["A-1"])
    board.enroll("member 007 --move-out")
    assert hushgrid("enroll", backup, "recover")[0] == 0
    assert invite(backup, SHEET) == {}
    assert table(backup, "member") == table(board.grid, "member")


def test_homes_that_were_enrolled_before_get_accounts_by_their_agents(grid):
    assert [*invite(grid, "account,enrolled_kw,agent\na,1,0\nb,1,1\nc,1,\n")] == ["c"]
    assert "shares host-0" in hushgrid("enroll", grid, "member", "a", "--replace-box")[1]
    assert hushgrid("enroll", grid, "member", "a", "--move-out")[0] == 0
    assert states(grid) == {"a": "moved out", "b": "joined", "c": "invited"}
    assert "revoked" not in output_of("enroll", grid, "member", "b")


def test_an_agent_that_is_taken_back_leaves_no_invitation_to_its_box(tmp_path):
    board = Board(tmp_path, 2, broker=True)
    with PretendAuditor(board).answering():
        board.enroll("host --homes 1")
        invite(board.grid, "account,enrolled_kw,agent\nX,5,11\n")
        for_a_box = table(board.grid, "member", "X", "--replace-box")["X"]
        board.enroll("member X --not-agent 11")
        assert not isinstance(use(board.grid, for_a_box), Credentials)
        invite(board.grid, "account,enrolled_kw,agent\nY,5,11\nX,5,1\n")
    assert states(board.grid) == {"X": "joined", "Y": "joined"}


def test_a_new_box_on_a_shared_host_gives_a_member_no_neighbours_home(tmp_path):
    board = Board(tmp_path, 2, broker=True)
    with PretendAuditor(board).answering():
        use(board.grid, invite(board.grid, "account,enrolled_kw\nX,5\n")["X"])
        board.enroll("agents host-2 --homes 1")
        invite(board.grid, "account,enrolled_kw,agent\nY,5,12\n")
        board.enroll("member X --move-out")
        assert use(board.grid, table(board.grid, "member", "Y", "--replace-box")["Y"]).host == 2
    homes = [(row["agent"], row["earlier_agents"]) for row in table(board.grid, "member").values()]
    assert homes == [("", "11"), ("12", "")]


@pytest.mark.parametrize(
    "spellings", [("12345678", "1.2345678E7"), ("1.2345678E+07", "12345678"), ("Zo\u00eb", "Zoe\u0308")]
)
def test_one_account_in_two_spellings_is_one_account(grid, spellings):
    for account in spellings:
        invite(grid, f"account,enrolled_kw\n{account},5\n")
    assert len(table(grid, "member")) == 1


KEPT_AS_TEXT = (
    "01001",
    "'01001",
    "' 01001",
    "'01001'",
    "\u201901001",
    "`01001",
    "\t01001",
    '="01001"',
    '"=""01001"""',
    '"""01001"""',
    '\'="01001"',
    '=T("01001")',
    '"=TEXT(1001,""00000"")"',
    "=01001",
)
"""Each is a cell of a CSV file that keeps its leading zero in a spreadsheet."""


@pytest.mark.parametrize("first", ['="01001"', "1001"])
def test_an_account_is_one_however_its_leading_zeros_are_kept(grid, first):
    for cell in (first, *KEPT_AS_TEXT):
        invite(grid, f"account,enrolled_kw\n{cell},5\n")
    assert [*table(grid, "member")] == [first.strip('="')]


def test_an_account_that_an_earlier_release_stored_as_a_formula_keeps_its_invitation(grid):
    with opened(grid) as deployment:
        Accounts(deployment.register).put([Account('="01001"', "", "", (Figure("", 5.0),))])
        deployment.save()
    rows = [row for cell in KEPT_AS_TEXT for row in invite(grid, f"account,enrolled_kw\n{cell},5\n").values()]
    assert len({Invitation.parse(row["invitation"]).grant.number for row in rows}) == 1
    assert [*table(grid, "member")] == ['\'="01001"']


@pytest.mark.parametrize(
    "rows", ["a,1\nb,1\nc,2", "1,5\n2,5\nB-7,10", "SUM-1,5\nSUM-2,5", "SUM-1,5\nOAK-2,4"]
)
def test_members_who_only_resemble_a_row_of_totals_are_entered(grid, rows):
    assert len(invite(grid, f"account,enrolled_kw\n{rows}\n")) == len(rows.split())


def test_a_sheet_reads_as_spreadsheets_save_it_and_no_cell_becomes_a_formula(grid):
    sheet = '\ufeffMembers\r\n\r\nAccount;Name;E-mail;Enrolled (kW)\r\n-1;"=SUM(A1;A2)";@x;2,5\r\n;;;\r\n'
    row = invite(grid, sheet)["'-1"]
    assert (row["name"], row["E-mail"]) == ("'=SUM(A1;A2)", "'@x")
    assert table(grid, "member")["'-1"]["enrolled_kw"] == "2.5"


@pytest.mark.parametrize(
    ("rows", "said"),
    [
        ("a,1,\nA,2,", "line 3: account 'A' is on line 2 too"),
        ('1001,1,\n"1,001",2,', "is on line 2 too"),
        ("1001,1,\n1\u2019001,2,", "is on line 2 too"),
        ('100002,1,\n"1,00,002",2,', "is on line 2 too"),
        ("1003,1,\n1003.0000,2,", "is on line 2 too"),
        ('1003,1,\n"1,003.000",2,', "is on line 2 too"),
        ('\'01001,1,\n="01001",2,', "is on line 2 too"),
        ('a,1,\n="",2,', "line 3: account is empty"),
        ("a,1,\n,2,", "line 3: account is empty"),
        ("a,1,\nb,,", "line 3: enrolled_kw is empty"),
        ("a,1,\nb,-1,", "line 3: enrolled_kw is -1"),
        ("a,1,\nb,inf,", "line 3: enrolled_kw is inf"),
        ("a,1,\n1.23E+11,1,", "a spreadsheet has rounded"),
        ("a,1,\nTotal,1,", "line 3: this is a row of totals"),
        ("a,5,1\nb,4,2\nTotal,9,3", "line 4: this is a row of totals"),
        ("1001,5,\n1002,4,\nTotal (2 accounts),9,", "line 4: this is a row of totals"),
        ("1001,5,\nNorth total,5,\n1002,4,", "line 3: this is a row of totals"),
        ("1001,5,\n1002,4,\nYhteensä,9,", "line 4: this is a row of totals"),
        ("a,1,\n1.2345E7,1,", "a spreadsheet has rounded"),
        ("a,1,\n#N/A,1,", "line 3: account is #N/A, which is a formula's error"),
        ("a,1,0\nb,1,0", "line 3: agent 0 belongs to account 'a'"),
        ("a,1,0\nb,1,5", "line 3: agent 5 is not an enrolled home"),
        ("a,1,0\nb,1,999", "line 3: agent 999 is not an enrolled home"),
        ("", "from 1 to 1,000,000 members"),
    ],
)
def test_a_bad_sheet_is_refused_with_its_line_and_enters_nobody(grid, tmp_path, rows, said):
    (tmp_path / "bad.csv").write_text(f"account,enrolled_kw,agent\n{rows}\n")
    code, printed = hushgrid("enroll", grid, "invite", "--from", tmp_path / "bad.csv")
    assert code == 2 and said in printed and "hushgrid-" not in printed
    assert table(grid, "member") == {}


def test_a_member_that_the_register_knows_is_never_taken_for_a_row_of_totals(grid):
    invite(grid, "account,enrolled_kw\nTotal Fitness,5\n")
    assert len(invite(grid, "account,enrolled_kw\nSmith,2\nJones,4\nTotal Fitness,6\n")) == 3


def test_one_unknown_account_moves_nobody_out(grid):
    invite(grid, SHEET)
    assert "no account 'A-2'" in hushgrid("enroll", grid, "member", "A-1", "A-2", "--move-out")[1]
    assert "name the accounts" in hushgrid("enroll", grid, "member", "--move-out")[1]
    assert set(states(grid).values()) == {"invited"}


def alter(grid, script):
    with contextlib.closing(sqlite3.connect(grid / "authority/register.db")) as db:
        db.executescript(script)


def test_a_register_from_before_accounts_gains_them(grid):
    alter(grid, "drop table accounts; pragma user_version = 1")
    assert len(invite(grid, SHEET)) == 2 and "host-1" in hushgrid("enroll", grid, "list")[1]


def test_a_damaged_account_is_named_and_is_not_backed_up(grid, tmp_path):
    invite(grid, SHEET)
    alter(grid, "update accounts set account = cast(replace(account, 'Ann', 'Anm') as blob)")
    assert "accounts is damaged" in hushgrid("enroll", grid, "member")[1]
    assert "accounts is damaged" in hushgrid("enroll", grid, "backup", "--out", tmp_path / "copy")[1]


@pytest.mark.parametrize("spelled", ["$12.00", "12.000", "(12)", "1-2", "\u0661\u0662"])
def test_a_known_accounts_digits_open_another_only_beside_it(grid, tmp_path, spelled):
    invite(grid, "account,enrolled_kw\n12,3\n")
    (tmp_path / "again.csv").write_text(f"account,enrolled_kw\n{spelled},9\n")
    code, printed = hushgrid("enroll", grid, "invite", "--from", tmp_path / "again.csv")
    assert code == 2 and "looks like 12 in another format" in printed
    assert len(invite(grid, f"account,enrolled_kw\n12,3\n{spelled},9\n")) == 2
