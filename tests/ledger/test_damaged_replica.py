"""A flipped bit in one copy of the ledger neither spreads nor is read as another record."""

import json
import os
import re
import sqlite3
import struct
import time
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from hushgrid.ledger.etcd import record_key
from hushgrid.ledger.etcd_store import connect
from hushgrid.ledger.gateway import Gateway
from hushgrid.ledger.location import LedgerConfig, open_ledger, open_reader
from hushgrid.protocol.ledger import Damaged, Unavailable
from hushgrid.protocol.record import Record
from hushgrid_etcd.disk import Disk
from tests.console.support import Site, command
from tests.etcd.support import HONEST, STOLEN, deployment, let_in_by
from tests.ledger.support import ALL, Cluster, chain, commit, contents, database, eventually, fill, held_by

RECORDS = chain(2100)
"""Enough for etcd to take a snapshot. From then on a new member copies the database, and not the log."""


@pytest.fixture
def cluster(own_cluster):
    return own_cluster


def flip_a_bit_of_the_price(file: Path, record: Record) -> bool:
    content = file.read_bytes()
    price = struct.pack(">d", record.price)
    at = content.find(record.body)
    found = at >= 0
    with file.open("r+b") as out:
        while at >= 0:  # pages that are no longer used may hold it too
            out.seek(at + record.body.index(price) + 2)
            out.write(bytes([price[2] ^ 1]))
            at = content.find(record.body, at + 1)
    return found


def first_in_rank(cluster: Cluster) -> int:
    return max(ALL, key=lambda number: Disk(cluster.disks[number]).most_complete().log.last)


@pytest.mark.processes(minutes=1)
def test_a_flipped_bit_does_not_spread_when_all_members_restart(cluster):
    fill(cluster.ledger, RECORDS)
    cluster.kill(*ALL)
    founder = first_in_rank(cluster)
    assert flip_a_bit_of_the_price(database(cluster.disks[founder]), RECORDS[1000])
    cluster.heal()
    for number in ALL:
        with closing(open_reader(held_by(cluster, number))) as reader:
            eventually(reader.head)
            assert reader.read(1000, 1)[0].price == RECORDS[1000].price
    assert contents(cluster.ledger) == RECORDS
    assert [number for number in ALL if any(cluster.disks[number].glob("damaged-*"))] == [founder]


@pytest.mark.processes(minutes=1)
def test_a_running_member_finds_its_newest_record_damaged_reports_it_and_catches_up(cluster):
    records = RECORDS[:5]
    file = database(cluster.disks[0])
    with closing(open_ledger(cluster.ledger, 0)) as ledger:  # still open, or a write could undo the flip
        for record in records:
            commit(ledger, record)
        eventually(lambda: records[-1].body in file.read_bytes())
        flip_a_bit_of_the_price(file, records[-1])
    assert contents(cluster.ledger) == records  # though member 0 is asked first
    with closing(open_reader(cluster.ledger)) as reader:
        eventually(lambda: "member 0 set a damaged replica aside" in str(reader.reports()))
    assert contents(held_by(cluster, 0)) == records


@pytest.mark.processes(minutes=1)
def test_a_flipped_bit_in_the_leaders_name_does_not_confirm_a_record_on_one_member_alone(cluster):
    records = RECORDS[:2]
    file = database(cluster.disks[0])
    with closing(open_ledger(cluster.ledger, 0)) as ledger:
        commit(ledger, records[0])
        eventually(lambda: records[0].body in file.read_bytes())
        claim = ledger._claim(ledger._lease)
        with file.open("r+b") as out:
            for found in re.finditer(claim, out.read()):
                out.seek(found.end() - 1)
                out.write(bytes([claim[-1] ^ 1]))
        with closing(open_ledger(cluster.ledger, 0)) as restarted:
            ledger._drop_lease()
            commit(restarted, records[1])
    for number in (1, 2):
        assert contents(held_by(cluster, number)) == records


@pytest.mark.processes(minutes=1)
def test_a_truncated_database_is_set_aside(cluster):
    fill(cluster.ledger, RECORDS[:50])
    cluster.kill(*ALL)
    founder = first_in_rank(cluster)
    os.truncate(database(cluster.disks[founder]), 3 * 4096)
    cluster.heal()
    assert contents(cluster.ledger) == RECORDS[:50]
    assert any(cluster.disks[founder].glob("damaged-*"))


@pytest.mark.processes(minutes=1)
def test_a_truncated_database_is_set_aside_although_its_log_is_the_longest(cluster):
    """As a leader's is, if the power fails while it writes."""
    fill(cluster.ledger, RECORDS[:50])
    cluster.kill(*ALL)
    shorter = {number: cluster.copy_disk(number) for number in (1, 2)}
    cluster.heal()
    cluster.kill(*ALL)
    for number, copy in shorter.items():
        cluster.swap_disk(number, copy)
    assert first_in_rank(cluster) == 0
    os.truncate(database(cluster.disks[0]), 3 * 4096)
    cluster.heal()
    assert contents(cluster.ledger) == RECORDS[:50]
    assert any(cluster.disks[0].glob("damaged-*"))


@pytest.mark.processes(minutes=1)
def test_a_damaged_disk_that_holds_the_only_copy_is_kept_and_no_new_ledger_begins(cluster, capfd):
    fill(cluster.ledger, RECORDS[:20])
    cluster.kill(*ALL)
    [log] = cluster.disks[0].rglob("*.wal")
    assert flip_a_bit_of_the_price(log, RECORDS[10])
    before = log.read_bytes()
    for number in (1, 2):
        cluster.swap_disk(number, None)
    cluster.start(*ALL)
    eventually(lambda: cluster.etcd.serving() or "only on damaged disks" in capfd.readouterr().err)
    assert cluster.etcd.serving() == []
    assert log.read_bytes() == before


def test_a_flipped_bit_in_the_newest_sqlite_record_is_not_read_as_another_record(tmp_path):
    config = LedgerConfig(path=tmp_path / "ledger.db")
    records = RECORDS[:5]
    fill(config, records)
    assert flip_a_bit_of_the_price(config.path, records[-1])
    with closing(open_reader(config)) as reader:
        with pytest.raises(Unavailable, match="damaged"):
            reader.head()
        with closing(open_ledger(config, 0)) as ledger:
            assert ledger.lead()
            assert ledger.head() == records[-2]
            ledger.append(records[-1])  # as the leader does, from a host's signed copy
        [report] = reader.reports()
    assert contents(config) == records
    with closing(sqlite3.connect(report.rpartition(" as ")[2])) as aside:
        assert aside.execute("SELECT count(*) FROM records").fetchone() == (5,)


@pytest.mark.slow
def test_status_shows_damage_to_an_old_record_without_being_asked(tmp_path, capsys):
    site = Site(tmp_path)
    old = site.commit(3)
    site.commit(300)
    site.ledger.close()
    with closing(sqlite3.connect(site.ledger_file)) as ledger, ledger:
        altered = replace(old, price=old.price + 1)
        ledger.execute("UPDATE records SET body = ? WHERE interval = 2", (altered.body,))
    site.report()
    command("status", site.config_file, "--json")
    assert "ledger_damaged" in [
        problem["code"] for problem in json.loads(capsys.readouterr().out)["problems"]
    ]


NO_HEAD = pytest.mark.xfail(strict=True, raises=Damaged, reason="nobody mends a head that lacks its record")


@pytest.mark.processes(minutes=1)
@pytest.mark.parametrize(("deleted", "down"), [(5, ()), (5, (2,)), pytest.param(7, (), marks=NO_HEAD)])
def test_the_ledger_still_serves_after_a_client_has_deleted_a_record(cluster, deleted, down):
    fill(cluster.ledger, RECORDS[:8])
    cluster.kill(*down)
    delete_a_record(cluster.ledger, deleted, noticed_by=len(ALL) - len(down))
    with closing(open_reader(cluster.ledger)) as reader:
        for _ in range(12 if down else 120):
            assert (reader.read(0, 4), reader.head()) == (RECORDS[:4], RECORDS[7])
            time.sleep(0.5)
    fill(cluster.ledger, RECORDS[8:9])


@pytest.mark.processes(minutes=2)
def test_and_after_that_client_is_revoked(tmp_path):
    with closing(Cluster(tmp_path / "etcd")) as cluster, deployment(tmp_path, cluster) as enrolled:
        stolen, honest = enrolled.config(STOLEN).ledger, enrolled.config(HONEST).ledger
        eventually(lambda: let_in_by(cluster, stolen) == [*ALL])
        ledger = replace(honest, prefix="/another/")
        fill(ledger, RECORDS[:8])
        delete_a_record(replace(stolen, prefix=ledger.prefix), 5, noticed_by=len(ALL))

        def etcds():
            members = (psutil.Process(each.pid) for each in cluster.processes.values())
            return {child.pid for member in members for child in member.children()}

        before = etcds()
        enrolled.enroll(f"revoke {STOLEN}")
        enrolled.copy("directory.signed", HONEST)
        enrolled.start(HONEST)
        eventually(lambda: before.isdisjoint(etcds()))
        cluster.await_serving(*ALL)
        fill(ledger, RECORDS[8:9])


def delete_a_record(ledger: LedgerConfig, interval: int, noticed_by: int) -> None:
    with connect(ledger) as client:
        request = {"key": record_key(ledger.prefix, interval)}
        Gateway(client, ledger.endpoints).call("kv/deleterange", request, within_s=90)
    with closing(open_reader(ledger)) as reader:
        eventually(lambda: str(reader.reports()).count("a client has altered the store") == noticed_by)
