"""`enroll migrate` takes over the authority of an earlier release, whole.

`format_8` was made by 2374d0c, with cells of two. Its keys guard nothing.
Host 0 has two generators, and hosts 3 and 4 a home each, all with no rating. Host 2 is revoked and retired,
host 3 is changing its key, host 5 has joined by the first invitation, and the second is withdrawn.
The coordinator's first key has ended.
"""

import itertools
import json
import shutil
import time
from pathlib import Path

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.register import Register
from hushgrid.fleet.directory import open_directory
from hushgrid.fleet.identity import read_key
from hushgrid.fleet.invitations import Invitation
from hushgrid.ledger.location import LedgerConfig
from hushgrid.services.coordinator.config import CoordinatorConfig, GridConfig
from tests.authority.enrolled import hushgrid
from tests.authority.joining import Crash, answer, crashing

MADE = Path(__file__).with_name("format_8")
RATINGS = "--rating-kw", 50, "--generator-rating-kw", 3000


@pytest.fixture
def grid(tmp_path):
    return shutil.copytree(MADE / "grid", tmp_path / "grid")


def files(grid):
    return {path: path.read_bytes() for path in grid.rglob("*") if path.is_file()}


def enroll(grid, *words, code=0):
    returned, printed = hushgrid("enroll", grid, *words)
    assert returned == code, printed
    return printed


def assert_is_whole(grid):
    register = Register.load(grid / "authority")
    public = register.authority.key.public_key()
    old, new = (
        open_directory((each / "directory.signed").read_bytes(), public) for each in (MADE / "grid", grid)
    )
    assert new.fleet.version > old.fleet.version and new.conflict_with(old) is None
    for name in ("chain", "record_keys", "auditor", "revoked", "revoked_before", "brokers", "cell_pairs"):
        assert getattr(new, name) == getattr(old, name) != ()
    for name in ("host", "generator", "active", "cohort", "host_cell"):
        assert getattr(new.fleet, name).tolist() == getattr(old.fleet, name).tolist()
    assert new.fleet.seed == old.fleet.seed
    assert [*map(new.exchange_key, range(6))] == [*map(old.exchange_key, range(6))]
    terms = new.fleet.terms[-1]
    assert (terms.fee, terms.agent.tolist(), terms.import_kw.tolist()) == (20, [2, 5], [4, 3])
    assert register.servers.auditor_key.public_key().public_bytes_raw() == old.auditor.record_keys[-1].public
    issued = json.loads((MADE / "grid/authority/register.json").read_text())["issued"]
    assert json.loads(msgspec.json.encode([*register.issued])) == sorted(
        issued, key=lambda each: each["node"]
    )


def test_it_asks_for_the_ratings_that_are_missing_and_changes_nothing_until_it_has_them(grid, tmp_path):
    before, file = files(grid), tmp_path / "ratings.csv"
    assert "First run: hushgrid enroll" in enroll(grid, "list", code=2)
    printed = enroll(grid, "migrate", code=2)
    assert "--rating-kw for homes 4-5." in printed and "--generator-rating-kw for generators 0-1." in printed
    assert "generators 0-1." in enroll(grid, "migrate", "--rating-kw", 50, code=2)
    for row, said in ("2,9", "not one that lacks"), ("0,0", "above 0"), ("0,9", "generators 1."):
        file.write_text(f"agent,rating_kw\n{row}\n")
        assert said in enroll(grid, "migrate", "--ratings", file, code=2)
    assert files(grid) == before
    assert "gave 4 agents a rating" in enroll(grid, "migrate", "--ratings", file, *RATINGS)
    assert Register.load(grid / "authority").directory.fleet.rating_kw.tolist() == [
        9,
        3000,
        100,
        100,
        50,
        50,
        100,
    ]


def test_all_carries_on_and_a_second_run_changes_nothing(grid):
    enroll(grid, "migrate", *RATINGS)
    assert_is_whole(grid)
    signed = (grid / "directory.signed").read_bytes()
    assert "already" in enroll(grid, "migrate") and (grid / "directory.signed").read_bytes() == signed
    enroll(grid, "revoke", "host-3", "--superseded")
    register = Register.load(grid / "authority")
    assert register.directory.exchange_key(3) == register.issued.newest()["host-3"].exchange_key


def test_invitations_stay_used_withdrawn_or_good(grid, monkeypatch):
    used, withdrawn, unused = map(Invitation.parse, (MADE / "invitations.txt").read_text().split())
    enroll(grid, "migrate", *RATINGS)
    monkeypatch.setattr(time, "time", lambda: unused.grant.expires_at - 1)
    for method in ("check_against_nodes", "tell_auditor"):  # as if its auditor ran
        monkeypatch.setattr(Deployment, method, lambda self, *_: self.nodes("auditor"))
    assert "has been used" in answer(grid, used, Ed25519PrivateKey.generate()).reason
    assert "withdrawn" in answer(grid, withdrawn, Ed25519PrivateKey.generate()).reason
    assert answer(grid, used, read_key(MADE / "joined.key")).host == 5
    assert answer(grid, unused, Ed25519PrivateKey.generate()).host == 6


def test_a_crash_at_any_write_is_mended_by_running_it_again(tmp_path):
    for write in itertools.count():
        grid, writes_left = shutil.copytree(MADE / "grid", tmp_path / str(write)), itertools.count(write, -1)
        try:
            with crashing(lambda _, left=writes_left: next(left) == 0):
                enroll(grid, "migrate", *RATINGS)
            break
        except Crash:
            enroll(grid, "migrate", *RATINGS)
        assert_is_whole(grid)
    assert write > 4


def test_a_backup_from_before_the_upgrade_recovers_from_a_directory_of_either_format(grid, tmp_path):
    enroll(grid, "migrate", *RATINGS)
    enroll(grid, "revoke", "host-1")
    restored = shutil.copytree(MADE / "grid", tmp_path / "restored")
    enroll(restored, "migrate", *RATINGS)
    enroll(restored, "recover", "--directory", MADE / "grid/directory.signed")
    assert Register.load(restored / "authority").directory.fleet.rating_kw.max() == 3000
    enroll(restored, "recover", "--directory", grid / "directory.signed")
    assert "is revoked" in enroll(restored, "renew", "host-1", code=2)


def test_it_asks_whether_the_connection_that_init_assumed_is_there_and_an_island_then_has_none(grid):
    def connection():
        config = CoordinatorConfig(number=0, ledger=LedgerConfig(), grid=GridConfig(1e6, 1e6, 1e6))
        return config.grid_under(Register.load(grid / "authority").directory.charter)

    settings = grid / "authority/settings.toml"
    assert "500 kW" in enroll(grid, "migrate", "--island", *RATINGS, code=2)
    settings.write_text(settings.read_text().replace("500.0", "1e6").replace("10000.0", "1e7"))
    assert "migrate --island" in enroll(grid, "migrate", *RATINGS) and connection()
    enroll(grid, "migrate", "--island")
    assert connection() is None and "--island" not in enroll(grid, "migrate")
