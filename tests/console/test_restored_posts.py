"""Posts move with the ledger, and neither a backup nor a store that is put back revives an old one."""

import sqlite3
import time
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from hushgrid.ledger.backup import back_up as write_backup
from hushgrid.ledger.location import LedgerFile
from hushgrid.ledger.notices import open_notices
from hushgrid.market.controls import Posted, Span
from hushgrid.market.timetable import Timetable
from hushgrid.system.config import write_table
from tests.console.posting import FIRST, OUT, SECOND, alarms, back_up, gate, post, post_price, restore
from tests.console.support import HOMES, Site, command

NEXT = 4
"""The first interval whose gate is still open at the `sites`."""


@pytest.fixture
def sites(tmp_path: Path) -> tuple[Site, Site]:
    timetable = Timetable(first_gate_at=time.time() - 900)
    for name in "ab":
        (tmp_path / name).mkdir()
    first, second = Site(tmp_path / "a", timetable), Site(tmp_path / "b", timetable)
    first.commit()
    return first, second


def warnings(site: Site) -> set[str]:
    site.refresh(board := site.board())
    return {problem.code for problem in board.health.problems} & {"prices_missing", "posts_damaged"}


def test_posts_move_with_the_ledger_and_back(sites):
    first, second = sites
    catch_up(first)
    post_price(first, 55)
    client = first.client(first.board())
    assert client.post(f"/api/controls/generators/{HOMES}", json={"out": True}).is_success
    assert client.post("/api/meter", json={"import_kw": 20}).is_success
    restore(back_up(first), second)
    moved = second.posted()
    assert (moved.wholesale_price(NEXT), moved.orders, moved.reading.import_kw) == (
        55,
        first.posted().orders,
        20,
    )
    second.commit(committed_at=time.time())
    assert warnings(second) == set()
    post_price(second, 77)
    restore(back_up(second), first)
    assert (first.posted().wholesale_price(NEXT + 1), first.posted().orders) == (77, moved.orders)


@pytest.mark.processes
def test_posts_move_to_etcd_and_back(sites, cluster, tmp_path):
    first, second = sites
    post_price(first, 55)
    write_table(tmp_path / "etcd.toml", LedgerFile(cluster.ledger))
    assert command("ledger", "restore", back_up(first), "--into", tmp_path / "etcd.toml") == 0
    assert command("ledger", "backup", tmp_path / "etcd.toml", "--out", tmp_path / "back.db") == 0
    restore(tmp_path / "back.db", second)
    assert second.posted().wholesale_price(NEXT) == 55


def test_an_old_backup_replaces_no_newer_price(sites):
    site, _ = sites
    post_price(site, 55)
    old = back_up(site)
    post_price(site, 77)
    restore(old, site)
    assert site.posted().wholesale_price(NEXT) == 77


def test_prices_from_a_backup_that_the_chain_had_left_behind_raise_a_warning(sites):
    lost, new = sites
    post_price(lost, 55)
    old, later = back_up(lost), lost.commit()
    restore(old, new)
    new.ledger.append(later)  # from a host
    assert (new.posted().wholesale_price(NEXT), warnings(new)) == (55, {"prices_missing"})
    post_price(new, 77)
    assert warnings(new) == set()


def test_damaged_posts_in_a_backup_are_reported_and_cost_no_record(sites):
    first, second = sites
    post_price(first, 55)
    backup = back_up(first)
    with closing(sqlite3.connect(backup)) as database, database:
        database.execute("UPDATE posted SET data = substr(data, 1, 30)")
    restore(backup, second)
    assert (second.ledger.head(), warnings(second)) == (first.ledger.head(), {"posts_damaged"})


def unsigned_backup(site: Site, posts: bytes) -> Path:
    """As a release that signed no posts made it."""
    write_backup(site.ledger.read(0, 100), out := site.ledger_file.with_name("unsigned.db"), posts)
    return out


@pytest.mark.parametrize("has_a_checksum", [True, False])
def test_an_unsigned_backup_is_signed_as_it_is_restored_and_replaces_no_signed_price(sites, has_a_checksum):
    old, new = sites
    posted = Posted(wholesale=(Span(1, 99, 55.0),), priced_at=time.time() + 1000)
    post_price(new, 77, first_interval=20)
    restore(
        unsigned_backup(old, posted.to_bytes() if has_a_checksum else msgspec.msgpack.encode(posted)), new
    )
    assert [new.posted().wholesale_price(interval) for interval in (1, 20, 98)] == [55, 77, 55]


def test_without_a_coordinators_key_it_says_how_to_add_those(sites, capsys):
    old, new = sites
    new.ledger.resign()
    backup = unsigned_backup(old, Posted(wholesale=(Span(1, 9, 55.0),)).to_bytes())
    assert command("ledger", "restore", backup, "--into", new.ledger_file) == 0
    assert "--into a coordinator's config" in capsys.readouterr().out and not new.posted().wholesale


@pytest.mark.processes
def test_no_backup_gets_a_thiefs_unsigned_price_signed(sites, cluster, tmp_path):
    write_table(tmp_path / "etcd.toml", LedgerFile(cluster.ledger))
    with closing(open_notices(cluster.ledger)) as thief:
        thief.change("grid", lambda _: Posted(wholesale=(Span(1, 9, 900.0),)).to_bytes())
    assert command("ledger", "backup", tmp_path / "etcd.toml", "--out", tmp_path / "back.db") == 0
    restore(tmp_path / "back.db", sites[1])
    assert (sites[1].posted().wholesale, warnings(sites[1])) == ((), {"posts_damaged"})


def test_an_old_chains_posts_in_a_backup_replace_nothing(sites, tmp_path):
    """They stay beside the ledger until the new chain's first post."""
    (tmp_path / "old").mkdir()
    site, old = sites[1], Site(tmp_path / "old", Timetable(first_gate_at=time.time() + 900))
    post_price(site, 77, first_interval=9)
    post_price(old, 55, first_interval=9)
    restore(back_up(old), site)
    assert (site.posted().wholesale_price(9), warnings(site)) == (77, set())


def restore_after(records: int, old: Site, new: Site) -> None:
    """The backup holds a pending order. So many more records, which don't list it, come from hosts."""
    catch_up(old)
    post(old, (FIRST, OUT))
    backup = back_up(old)
    later = [old.commit() for _ in range(records)]
    restore(backup, new)
    for record in later:
        new.ledger.append(record)


@pytest.mark.parametrize("records", [0, 1])
def test_a_pending_order_moves_with_the_ledger(sites, records):
    """The first of those records may have had its gate before the order was made."""
    restore_after(records, *sites)
    assert gate(sites[1]).generators_out == (HOMES,)


def test_an_order_that_the_chain_has_left_behind_stays_lost(sites):
    _, new = sites
    restore_after(2, *sites)
    assert new.client(new.board()).get("/api/controls").json()["generators_out"] == []
    assert gate(new) is None
    post(new, (SECOND, OUT))
    assert gate(new).generators_out == (HOMES + 1,)
    post(new, (FIRST, OUT))
    assert gate(new).generators_out == (HOMES, HOMES + 1) and "control_failed" not in alarms(new)


def test_nor_does_a_later_backup_bring_it_back(sites, tmp_path):
    restore_after(2, *sites)
    (tmp_path / "c").mkdir()
    third = Site(tmp_path / "c", sites[1].timetable)
    restore(back_up(sites[1]), third)
    assert gate(third) is None


def test_a_console_reports_an_order_that_the_chain_has_left_behind(sites):
    restore_after(2, *sites)
    assert "lost: generator" in alarms(sites[1])["control_failed"]


def catch_up(site: Site) -> None:
    """Until the ledger has a record of every gate that has closed."""
    while site.ledger.head().interval < site.timetable.interval_at(time.time()):
        site.commit()


@pytest.mark.parametrize("records", [2, 3])
def test_a_store_that_is_put_back_whole_does_not_bring_it_back(sites, records):
    site, _ = sites
    catch_up(site)
    post(site, (FIRST, OUT))
    snapshot = site.ledger.notice("grid")
    site.lose_posts()
    assert [gate(site) for _ in range(records)] == [None] * records
    site.ledger.post(snapshot, "grid")  # and hosts supply those records
    assert gate(site) is None
    assert "lost: generator" in alarms(site)["control_failed"]


def test_an_order_that_is_made_while_the_ledger_lacks_its_newest_records_waits_for_them(sites):
    site, _ = sites
    post(site, (FIRST, OUT))
    catch_up(site)
    assert gate(site).generators_out == (HOMES,)


def test_one_that_a_slow_clock_dates_before_the_gate_that_is_clearing_waits_for_the_next(sites, monkeypatch):
    site, _ = sites
    catch_up(site)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda real=time.time: real() - 3600)
        post(site, (FIRST, OUT))
    site.commit()
    assert gate(site).generators_out == (HOMES,)


def test_a_new_chain_takes_no_price_order_or_reading_from_the_old_one(tmp_path: Path) -> None:
    old = Site(tmp_path, Timetable(first_gate_at=time.time() + 600))
    untouched = old.at_gate()
    operator, meter = old.client(old.board(), "operator"), old.client(old.board(), "meter")
    assert meter.post("/api/prices", json={"first_interval": 0, "per": "MWh", "prices": [900]}).is_success
    assert operator.post(f"/api/controls/generators/{HOMES}", json={"out": True}).is_success
    assert old.at_gate().generators_out == (HOMES,)
    old.commit(3)
    assert meter.post("/api/meter", json={"import_kw": 7}).is_success
    old.ledger.close()
    (tmp_path / "data").rename(tmp_path / "archive")
    for file in (old.config_file, old.ledger_file):
        file.rename(tmp_path / "archive" / file.name)

    new = Site(tmp_path, Timetable(first_gate_at=time.time() + 900))
    assert new.at_gate() == untouched
    board = new.board()
    board.poll_notices()
    assert (board.posted.orders, board.posted.wholesale) == ((), ())
    assert new.client(board, "meter").post("/api/meter", json={"import_kw": 1600}).is_success
    at_gate = new.at_gate()
    assert (at_gate.bid.residual_kw, at_gate.controls) == (1600, None)
