"""Confirmed posts survive any one disk, a routine change of key and a restore. A thief's never return."""

import asyncio
import random
import shutil
import time
from contextlib import closing, suppress

import msgspec
import pytest
from msgspec.structs import replace

from hushgrid.console.board import Board
from hushgrid.console.controls import current_posts
from hushgrid.console.records import Recent
from hushgrid.ledger.location import LedgerConfig, LedgerFile
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.stored_posts import Stored, post_in
from hushgrid.market.controls import Order, Posted, Reading, Span
from hushgrid.market.posts import Post
from hushgrid.market.shaping import Planned
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.config import write_table
from hushgrid.transport.config import write_config
from hushgrid.transport.membership import KEPT_FILE
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, output_of
from tests.ledger.posting_site import DIRECTORY, KEYS, PostingSite
from tests.ledger.support import Cluster, contents
from tests.support import eventually, free_port


@pytest.fixture
def site(tmp_path, monkeypatch):
    made = PostingSite(tmp_path, monkeypatch)
    made.post_price(300)
    return made


def price_and_alarm(site: PostingSite) -> tuple[float | None, bool]:
    posted = site.at_a_gate()
    return posted.wholesale_price(5), bool(posted.revoked)


@pytest.mark.parametrize("renew", ["", "--new-key"])
@pytest.mark.parametrize("steps", [(DIRECTORY, KEYS), (KEYS, DIRECTORY)])
def test_a_renewal_loses_none_in_either_order_even_with_no_copy_at_the_auditor(site, renew, steps):
    site.change_key(renew, steps=steps)
    site.lose_disk(AUDITOR)
    assert price_and_alarm(site) == (300, False)


def test_a_coordinator_with_an_empty_disk_clears_nothing_until_the_auditor_has_given_them_back(site):
    site.lose_disk(COORDINATOR)
    site.auditor_is_up = False
    with pytest.raises(Unavailable, match="auditor"):
        site.at_a_gate()
    site.auditor_is_up = True
    assert price_and_alarm(site) == (300, False)
    site.change_key()
    assert price_and_alarm(site) == (300, False)


def test_a_console_on_an_empty_disk_reads_back_the_auditors_prices(site):
    site.lose_disk(COORDINATOR)
    with closing(Board(site.config(COORDINATOR))) as board:
        board.current = lambda: Recent(error=None)
        assert board.posts.read().wholesale_price(5) is None
        assert asyncio.run(current_posts(board)).wholesale_price(5) == 300


def test_a_backup_from_before_a_change_of_key_brings_them_back_by_itself(site):
    backup = site.back_up()
    site.change_key()
    site.lose_disk(COORDINATOR, AUDITOR)
    assert "again" not in site.restore(backup)
    assert price_and_alarm(site) == (300, False)


@pytest.mark.parametrize("how", ["revoked", "compromised", "revoked after a change"])
def test_a_stolen_keys_posts_come_back_by_no_later_change_of_key_and_no_restore(site, how):
    backup = site.back_up()
    if how != "revoked":
        site.change_key(revoke="--compromised-since 0" * (how == "compromised"))
    if how != "compromised":
        site.revoke_as_stolen()
    assert price_and_alarm(site) == (None, True)
    site.change_key()
    site.lose_disk(COORDINATOR)
    assert "prices from coordinator 0 are void" in site.restore(backup)
    assert price_and_alarm(site) == (None, True)


def test_whoever_finds_a_superseded_key_sets_no_price_by_any_date(site):
    config = site.config(COORDINATOR)
    false = msgspec.msgpack.encode(Post(prices=(Span(0, 200, 900.0),)))
    forged = [Signer.from_files(config).sign("grid", at, false) for at in (1.0, time.time(), 2e9)]
    site.change_key()
    open_notices(config.ledger).change("grid", lambda _: Stored(tuple(forged)).to_bytes())
    assert site.store().posts.read().revoked
    site.restore(site.back_up())
    assert [site.at_a_gate().wholesale_price(interval) for interval in (5, 150)] == [300, None]


def test_a_recovered_authority_still_tells_a_superseded_key_from_a_stolen_one(site):
    def charter():
        return Signer.from_files(site.config(COORDINATOR)).directory().charter

    first = charter()
    site.change_key()
    second = charter()
    site.revoke_as_stolen()
    assert first.with_key_ends_of(second).superseded_keys == second.superseded_keys != ()
    assert second.with_key_ends_of(charter()).superseded_keys == ()
    assert charter().with_key_ends_of(second) == charter()


def test_whoever_writes_to_the_store_cannot_keep_another_consoles_post_from_the_leader(tmp_path, monkeypatch):
    second = "--coordinator", f"127.0.0.1:{free_port()}"
    site = PostingSite(
        tmp_path, monkeypatch, *second, "--ledger=etcd", f"--etcd=http://127.0.0.1:{free_port()}"
    )
    ledger, other = LedgerConfig(path=tmp_path / "shared.db"), "coordinator-1"
    for name in (COORDINATOR, other):
        write_config(site.machine(name) / "node.toml", replace(site.config(name), ledger=ledger))
    leader = site.store()
    leader.notice("grid")
    site.post(Post(prices=(Span(0, 9, 60.0),)), other)
    open_notices(ledger).change("grid", lambda _: Stored().to_bytes())
    assert Posted.from_bytes(leader.notice("grid")).wholesale_price(5) == 60


def test_no_restore_overwrites_unsigned_posts_that_wait_for_the_first_start(site):
    backup, config = site.back_up(), site.config(COORDINATOR)
    site.lose_disk(COORDINATOR, AUDITOR)
    open_notices(config.ledger).change("grid", lambda _: Posted(wholesale=(Span(0, 200, 55.0),)).to_bytes())
    (config.data_dir / KEPT_FILE).touch()
    site.restore(backup)
    assert [site.at_a_gate().wholesale_price(interval) for interval in (5, 150)] == [300, 55]


@pytest.mark.processes
def test_an_upgrades_backup_of_etcd_has_the_unsigned_posts_or_says_that_it_lacks_them(site, tmp_path):
    config, config_file = site.config(COORDINATOR), site.machine(COORDINATOR) / "etcd.toml"
    site.lose_disk(COORDINATOR, AUDITOR)
    config.data_dir.mkdir()
    (config.data_dir / KEPT_FILE).touch()
    with (
        closing(Cluster(tmp_path / "etcd", tls=False)) as cluster,
        closing(open_notices(cluster.ledger)) as store,
    ):
        cluster.heal()
        store.change("grid", lambda _: Posted(wholesale=(Span(0, 9, 55.0),)).to_bytes())
        write_config(config_file, replace(config, ledger=cluster.ledger))
        write_table(tmp_path / "client.toml", LedgerFile(cluster.ledger))
        assert "left out" in output_of(
            "ledger", "backup", tmp_path / "client.toml", "--out", tmp_path / "a.db"
        )
        assert "left out" not in output_of("ledger", "backup", config_file, "--out", tmp_path / "b.db")
    assert "left out" in site.restore(tmp_path / "a.db")
    site.restore(tmp_path / "b.db")
    assert site.at_a_gate().wholesale_price(5) == 55


@pytest.mark.parametrize("seed", range(6))
def test_they_are_as_confirmed_wherever_backups_lost_disks_restores_and_new_keys_come(site, tmp_path, seed):
    draw, backups, old_disks = random.Random(seed), [site.back_up()], []
    prices, orders, readings = dict.fromkeys(range(99), 300.0), [], [None]

    def post_prices():
        first, price = draw.randrange(100), float(draw.randrange(1000))
        site.post_price(price, first, end := first + draw.randint(1, 20))
        prices.update(dict.fromkeys(range(first, end), price))

    def post_an_order():
        orders.append(Order("ana", time.time(), {draw.randrange(9): draw.random() < 0.5}))
        site.post(Post(order=orders[-1]))

    def post_a_reading():
        readings.append(Reading(-1, draw.random()))
        site.post(Post(reading=readings[-1]))

    def back_up():
        backups.append(site.back_up())
        for name in (COORDINATOR, AUDITOR):
            copy = shutil.copytree(site.machine(name) / "data", tmp_path / f"{name}-{len(backups)}")
            old_disks.append((name, copy))

    def lose_a_disk():
        site.lose_disk(draw.choice([COORDINATOR, AUDITOR]))

    def put_a_disk_back():
        name, copy = draw.choice(old_disks)
        site.lose_disk(name)
        shutil.copytree(copy, site.machine(name) / "data")

    def restore():
        site.lose_disk(*draw.choice([[], [COORDINATOR]]))
        site.restore(draw.choice(backups))

    def lose_every_disk_after_a_backup():
        back_up()
        site.lose_disk(COORDINATOR, AUDITOR)
        draw.choice([change_the_key, lambda: None])()
        site.restore(backups[-1])

    def change_the_key():
        site.change_key(draw.choice(["", "--new-key"]), steps=draw.sample([KEYS, DIRECTORY], 2))

    def revoke_as_stolen():
        site.revoke_as_stolen()
        prices.clear()
        orders.clear()
        readings.append(None)

    usual = [post_prices, post_an_order, post_a_reading, back_up, lose_a_disk, put_a_disk_back, restore]
    steps = [*3 * usual, *3 * [post_prices, change_the_key], lose_every_disk_after_a_backup, revoke_as_stolen]
    for number, step in enumerate(story := [back_up, *draw.sample(steps, len(steps))]):
        step()
        posted, told = site.at_a_gate(), [each.__name__ for each in story[: number + 1]]
        assert [*map(posted.wholesale_price, range(120))] == [*map(prices.get, range(120))], told
        assert ([*posted.orders], posted.reading) == (orders, readings[-1]), told


@pytest.mark.processes
def test_a_running_market_keeps_its_price_if_one_disk_is_lost_and_takes_no_other_if_both_are(tmp_path):
    options = "--period-s", 3, "--first-gate-at", int(time.time()), "--wholesale-price", 15
    with Enrolled(tmp_path, 2, *options, island=False) as enrolled:
        config = enrolled.config(COORDINATOR)
        enrolled.start()
        enrolled.await_fresh(15)
        console = Posts(config, open_notices(config.ledger), Signer.from_files(config))
        console.add(lambda _: Post(prices=(Span(0, 9999, 10.0),)))
        first = config.timetable.interval_at(time.time()) + 1
        eventually(lambda: console.deposit(5.0))
        assert '"disconnected"' not in (enrolled.machine(COORDINATOR) / "log").read_text()
        enrolled.stop(COORDINATOR)
        shutil.rmtree(config.data_dir)
        enrolled.start(COORDINATOR)
        enrolled.await_fresh(10)
        assert {record.wholesale_price for record in contents(config.ledger)[first:]} == {10.0}

        def cleared_since(interval):
            with suppress(Unavailable):
                return [(each.reason, each.wholesale_price) for each in contents(config.ledger)[interval:]]
            return []

        for name in (COORDINATOR, AUDITOR):
            enrolled.stop(name)
            shutil.rmtree(enrolled.config(name).data_dir)
        enrolled.start(COORDINATOR, AUDITOR)
        eventually(lambda: ("prices_lost", 15.0) in cleared_since(first))
        assert (None, 15.0) not in cleared_since(first)


def test_a_plan_comes_back_after_an_earlier_release_has_dropped_it_from_every_copy(site):
    config, plan = site.config(COORDINATOR), (Planned(0, 6, 60),)
    site.post(Post(plan=plan))
    for file in (*config.data_dir.rglob("*.grid"), *site.config(AUDITOR).data_dir.rglob("*.grid")):
        if file.name in ("posts.grid", "ledger.db.grid"):
            known = (each for each in Stored.from_bytes(file.read_bytes()).posts if not post_in(each).plan)
            file.write_bytes(Stored(tuple(known)).to_bytes())
    assert site.at_a_gate().plan == plan
