"""A backup and ledgers of release 0.3.0 give the credits that it gave, wherever those were right.

Commit ead538d1 wrote `format_9`, with three chains in January 2026. Accounts were named, invited, moved and
given new boxes. `second` shared a host with `first`, and 0.3.0 paid it for that one's home.
"""

import csv
import shutil
from pathlib import Path

import pytest

from tests.authority.accounts import invite, table
from tests.authority.enrolled import hushgrid
from tests.authority.pay import cut, settled
from tests.zones import clock_at, moment


@pytest.fixture
def grid(tmp_path):
    shutil.copytree(Path(__file__).with_name("format_9"), tmp_path, dirs_exist_ok=True)
    shutil.copytree(tmp_path / "backup", tmp_path / "grid/authority")
    with clock_at(moment("2026-02-02", "UTC")):
        yield tmp_path / "grid"


def rows_of(path):
    return {row["account"]: row for row in csv.DictReader(path.read_text().splitlines())}


@pytest.mark.parametrize("is_signed_anew", [False, True])
def test_accounts_and_credits_are_as_they_were(grid, tmp_path, is_signed_anew):
    if is_signed_anew:
        assert hushgrid("enroll", grid, "recover", "--directory", tmp_path / "directory.signed")[0] == 0
        invite(grid, "account,enrolled_kw\nnamed,8\njoined,3\n", "--restored")
    listed = rows_of(tmp_path / "listed.csv")
    listed["second"]["earlier_agents"] = ""
    for name, row in listed.items():
        row |= {"later_kw": "", "pending": "yes" * (is_signed_anew and name in ("named", "joined"))}
        row["home_dates"] = ""
    assert table(grid, "member") == listed
    owed = {name: float(row["credit"]) for name, row in rows_of(tmp_path / "paid.csv").items()}
    assert settled(grid, "2026-01", tmp_path.glob("chain-*.jsonl"))[0] == owed | {"second": 0}


def test_its_earlier_chains_must_be_given_and_whole(grid, tmp_path):
    first, second, third = sorted(tmp_path.glob("chain-*.jsonl"))
    for ledgers, said in (
        ([second, third], "chain 0 may have records"),
        ([first, third], "chain 1 may have records"),
        ([first, cut(second, 3), third], "may lack the end of chain 1"),
    ):
        credits, printed = settled(grid, "2026-01", ledgers)
        assert credits is None and said in printed
