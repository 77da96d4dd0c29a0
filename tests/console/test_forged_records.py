"""A record that its store has made up reaches no client, passes no verification, and is not restored."""

import pytest
from msgspec.structs import replace

from hushgrid.ledger.backup import back_up
from hushgrid.protocol.record import Record
from tests.console.posting import alarms
from tests.console.support import Site, command


@pytest.mark.parametrize("lacks", ["signature", "countersignature"])
def test_a_forged_newest_record_is_not_shown(site, tmp_path, capsys, lacks):
    true = site.commit()
    board = site.board()
    client = site.client(board)
    (tmp_path / "other").mkdir()
    other = Site(tmp_path / "other")
    other.ledger.append(true)
    site.ledger.append(forged := replace(other.commit(price=900.0), **{lacks: "00" * 64}))
    assert "forged" in alarms(site, board)["ledger_unreachable"]
    assert client.get("/api/schedule").json()["hash"] == true.hash
    assert site.client(site.board()).get("/api/schedule").status_code == 424
    back_up([true, forged], backup := tmp_path / "backup.db")
    assert command("ledger", "verify", backup) == 0 and "not checked" in capsys.readouterr().out
    assert command("ledger", "verify", backup, "--config", site.config_file) == 1
    assert command("ledger", "verify", site.config_file) == 1
    (tmp_path / "empty").mkdir()
    empty = Site(tmp_path / "empty")
    empty.ledger.resign()
    assert command("ledger", "restore", backup, "--into", empty.config_file) == 1
    assert empty.ledger.head() is None and command("ledger", "verify", other.config_file) == 0


def test_an_earlier_releases_record_is_the_newest_only_until_a_signed_one_has_been_seen(site):
    times = {"gate_closed_at": 2e9, "committed_at": 2e9}
    site.ledger.append(Record(version=5, interval=0, status="fresh", price=900.0, prev_hash=None, **times))
    back_up(site.ledger.read(0, 1), older := site.ledger_file.with_name("older.db"))
    site.report(next_interval=1)
    assert site.client(site.board()).get("/api/schedule").json()["price"] == 900
    site.commit()
    assert site.client(site.board()).get("/api/schedule").json()["interval"] == 1
    site.ledger.close()
    for path in site.ledger_file.parent.glob("ledger.db*"):
        path.unlink()
    older.rename(site.ledger_file)
    assert "unsigned" in site.client(site.board()).get("/api/schedule").json()["detail"]


@pytest.mark.parametrize("path", ["/api/schedule", "/api/schedule/0", "/api/history"])
@pytest.mark.parametrize(
    "health",
    [None, {"leading": False, "phase": "following"}, {"phase": "recovering", "next_interval": 1}, {}],
    ids=["no coordinator", "a standby", "a leader that is checking", "a leader that has not seen it"],
)
def test_nor_is_it_served_until_the_consoles_own_leader_has_checked_it(site, health, path):
    times = {"gate_closed_at": 2e9, "committed_at": 2e9}
    site.ledger.append(Record(version=5, interval=0, status="fresh", price=900.0, prev_hash=None, **times))
    if health is not None:
        site.report(**health)
    assert site.client(site.board()).get(path).status_code == 424
