"""Whatever an earlier commit stored opens whole, and its chain goes on in the present version."""

import csv
import json
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from hushgrid.ledger.backup import back_up
from hushgrid.ledger.chain import BrokenChain, linked
from hushgrid.ledger.export import csv_lines, from_jsonl, jsonl_lines, write_parquet
from hushgrid.ledger.location import LedgerConfig, LedgerFile
from hushgrid.ledger.source import records_at
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import VERSION, BadRecord, parse_record
from hushgrid.system.config import write_table
from hushgrid_testbed.simulator.machines import EPOCH
from tests.authority.enrolled import hushgrid
from tests.ledger import outside_verifier as outside
from tests.ledger.support import chain, contents, fill
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady

EARLIER = Path(__file__).with_name("earlier")
VERSIONS = {
    "fec1eb0": [1],
    "4af267d": [2],
    "567e67d": [3],
    "2374d0c-cells": [5],
    "chain": [1, 2, 3, 5, 5],
}
each_ledger = pytest.mark.parametrize("name", VERSIONS)


def copy_of(file, folder):
    return Path(shutil.copy(EARLIER / file, folder))


def exported(name):
    return list(records_at(EARLIER / f"{name}.jsonl"))


@each_ledger
def test_a_store_gives_every_field_that_its_own_commit_exported(name, tmp_path):
    records = list(records_at(copy_of(f"{name}.db", tmp_path)))
    assert records == exported(name)
    assert [record.version for record in records[::3]] == VERSIONS[name]
    assert any(len(record.left_out) for record in records)
    for then, now in zip(
        (EARLIER / f"{name}.jsonl").read_text().splitlines(), jsonl_lines(records), strict=True
    ):
        assert json.loads(then).items() <= json.loads(now).items()


@each_ledger
def test_a_store_is_continued_backed_up_and_exported(name, tmp_path):
    path, old = copy_of(f"{name}.db", tmp_path), exported(name)
    fill(LedgerConfig(path=path), new := chain(3, old[-1]))
    whole = list(records_at(path))
    assert whole == old + new and new[0].version == VERSION

    back_up(whole, tmp_path / "backup.db")
    assert list(records_at(tmp_path / "backup.db")) == whole
    lines = list(jsonl_lines(whole))
    assert list(linked(from_jsonl(lines))) == whole
    assert [outside.hashed_bytes(json.loads(line)) for line in lines] == [each.header for each in whole]

    write_parquet(whole, tmp_path / "out.parquet")
    left_out = [record.left_out.tolist() for record in whole]
    assert pq.read_table(tmp_path / "out.parquet")["left_out"].to_pylist() == left_out
    rows = csv.DictReader(line.decode() for line in csv_lines(whole))
    assert [json.loads(row["left_out"]) for row in rows] == left_out


@pytest.mark.parametrize("source", ["chain.backup.db", "chain.jsonl"])
def test_a_backup_and_an_export_are_restored_into_either_store(source, config, tmp_path):
    path, old = copy_of(source, tmp_path), exported("chain")
    write_table(tmp_path / "target.toml", LedgerFile(config))
    code, said = hushgrid("ledger", "restore", path, "--into", tmp_path / "target.toml")
    assert code == 0, said
    fill(config, new := chain(2, old[-1]))
    assert contents(config) == old + new


@each_ledger
def test_the_market_goes_on_after_them_and_says_once_that_it_cannot_know_who_acted(name):
    """The hosts begin with empty journals, so they take part from the first record that is genuine."""
    old = exported(name)
    timetable = Timetable(10.0, EPOCH + 5 - 10 * len(old), 5.0, len(old) + 2)
    cluster = cluster_for(steady(60, len(old) + 2), timetable=timetable)
    cluster.ledger.records += old
    cluster.ledger.confirmed += old
    cluster.run()
    whole = list(linked(cluster.ledger.records))
    assert list(from_jsonl(jsonl_lines(whole))) == whole
    first, second = whole[len(old) :]
    assert (first.version, first.not_acted) == (VERSION, None)
    assert (second.status, second.homes, second.not_acted.tolist()) == ("fresh", 60, [])


def test_an_excerpt_that_a_journal_holds_still_opens():
    body = (EARLIER / "2374d0c-cells.excerpt").read_bytes()
    excerpt = parse_record(body)
    assert (excerpt.hash, excerpt.left_out.tolist()) == (exported("2374d0c-cells")[-1].hash, [17, 33, 58])
    assert excerpt.speaks_of(np.array([4095])) and not excerpt.speaks_of(np.array([4096]))
    with pytest.raises(BadRecord, match="not those that its header names"):
        parse_record(replace(excerpt, packed_left_out=b"").body)


def test_the_lists_beside_a_header_of_version_5_cannot_be_altered():
    *_, last = exported("2374d0c-cells")
    with pytest.raises(BadRecord, match="not those that its header names"):
        parse_record(replace(last, packed_left_out=b"").body)


def test_no_record_follows_one_of_a_later_version():
    (first,), second = chain(1), exported("567e67d")[1]
    with pytest.raises(BrokenChain, match="does not follow"):
        list(linked([first, replace(second, prev_hash=first.hash)]))


def test_a_record_from_a_later_release_says_to_upgrade():
    with pytest.raises(BadRecord, match="upgrade"):
        parse_record(msgspec.msgpack.encode([99, *range(60)]))
