"""N162: moving the ledger dropped the posted prices, and moving it back revived superseded ones."""

import sqlite3
import time
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from hushgrid.ledger.location import LedgerFile
from hushgrid.market.controls import Posted, Span
from hushgrid.market.timetable import Timetable
from hushgrid.system.config import write_table
from tests.console.support import HOMES, Site, command


@pytest.fixture
def sites(tmp_path: Path) -> tuple[Site, Site]:
    timetable = Timetable(first_gate_at=time.time() - 900)
    for name in "ab":
        (tmp_path / name).mkdir()
    first, second = Site(tmp_path / "a", timetable), Site(tmp_path / "b", timetable)
    first.commit()
    return first, second


def post(site: Site, price: float) -> None:
    body = {"first_interval": 1, "prices": [price]}
    assert site.client(site.board()).post("/api/prices", json=body).is_success


def posted(site: Site) -> Posted:
    return Posted.from_bytes(site.ledger.notice("grid"))


def back_up(site: Site) -> Path:
    out = site.ledger_file.with_name(f"{time.monotonic_ns()}.db")
    assert command("ledger", "backup", site.config_file, "--out", out) == 0
    return out


def restore(source: Path, site: Site) -> None:
    site.ledger.resign()
    assert command("ledger", "restore", source, "--into", site.config_file) == 0
    assert site.ledger.lead()


def warnings(site: Site) -> set[str]:
    site.refresh(board := site.board())
    return {problem.code for problem in board.health.problems} & {"prices_missing", "posts_damaged"}


def test_posts_move_with_the_ledger_and_back(sites):
    first, second = sites
    post(first, 55)
    client = first.client(first.board())
    assert client.post(f"/api/controls/generators/{HOMES}", json={"out": True}).is_success
    assert client.post("/api/meter", json={"import_kw": 20}).is_success
    restore(back_up(first), second)
    moved = posted(second)
    assert (moved.wholesale_price(1), moved.orders, moved.reading.import_kw) == (55, posted(first).orders, 20)
    second.commit(committed_at=time.time())
    assert warnings(second) == set()
    post(second, 77)
    restore(back_up(second), first)
    assert (posted(first).wholesale_price(2), posted(first).orders) == (77, moved.orders)


def test_posts_move_to_etcd_and_back(sites, cluster, tmp_path):
    first, second = sites
    post(first, 55)
    write_table(tmp_path / "etcd.toml", LedgerFile(cluster.ledger))
    assert command("ledger", "restore", back_up(first), "--into", tmp_path / "etcd.toml") == 0
    assert command("ledger", "backup", tmp_path / "etcd.toml", "--out", tmp_path / "back.db") == 0
    restore(tmp_path / "back.db", second)
    assert posted(second).wholesale_price(1) == 55


def test_an_old_backup_replaces_no_newer_price(sites):
    site, _ = sites
    post(site, 55)
    old = back_up(site)
    post(site, 77)
    restore(old, site)
    assert posted(site).wholesale_price(1) == 77


def test_prices_from_a_backup_that_the_chain_had_left_behind_raise_a_warning(sites):
    lost, new = sites
    post(lost, 55)
    old, later = back_up(lost), lost.commit()
    restore(old, new)
    new.ledger.append(later)  # from a host
    assert (posted(new).wholesale_price(2), warnings(new)) == (55, {"prices_missing"})
    post(new, 77)
    assert warnings(new) == set()


def test_damaged_posts_in_a_backup_are_reported_and_cost_no_record(sites):
    first, second = sites
    post(first, 55)
    backup = back_up(first)
    with closing(sqlite3.connect(backup)) as database, database:
        database.execute("UPDATE posted SET data = substr(data, 1, 30)")
    restore(backup, second)
    assert (second.ledger.head(), warnings(second)) == (first.ledger.head(), {"posts_damaged"})


def test_an_earlier_releases_prices_replace_those_that_it_left_behind(sites):
    """N231: neither says when it was posted."""
    live, left = sites
    for site, price in ((live, 77.0), (left, 55.0)):
        Path(f"{site.ledger_file}.grid").write_bytes(msgspec.msgpack.encode({"wholesale": [(1, 9, price)]}))
    restore(back_up(live), left)
    assert posted(left).wholesale_price(1) == 77


@pytest.mark.parametrize("has_records", [True, False])
def test_an_old_chains_posts_in_a_backup_replace_nothing(sites, has_records):
    """N231: they stay beside the ledger until the new chain's first post."""
    site = sites[0] if has_records else sites[1]
    old = Posted(wholesale=(Span(1, 9, 55.0),), first_gate_at=1.0)
    Path(f"{site.ledger_file}.grid").write_bytes(old.to_bytes())
    backup = back_up(site)
    post(site, 77)
    site.ledger.resign()
    into = site.ledger_file if has_records else site.config_file
    assert command("ledger", "restore", backup, "--into", into) == 0
    assert posted(site).wholesale_price(1) == 77
