"""Old lists of agents leave etcd for the members' archives, and every reader still gets whole records."""

import shutil
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.ledger.archive import DAY_RECORDS, lacks_its_lists
from hushgrid.ledger.location import LedgerFile, open_reader
from hushgrid.ledger.source import records_at
from hushgrid.protocol.ledger import KEPT_WHOLE, ArchiveUnavailable, Unavailable
from hushgrid.system.config import write_table
from hushgrid_etcd.day_files import Day, DayFiles
from hushgrid_testbed.simulator.stores import VirtualLedger
from tests.authority.enrolled import hushgrid
from tests.ledger.support import Cluster, chain, contents, eventually, fill
from tests.protocol.simulated.stories import Story
from tests.records import with_lists


@pytest.fixture(scope="module")
def records():
    """One day is old enough. Every tenth record has lists that are small enough to stay."""
    draw, made = np.random.default_rng(1), []
    for interval in range(DAY_RECORDS + KEPT_WHOLE):
        absent = np.flatnonzero(draw.random(2000) < (0.2 if interval % 10 else 0))
        made.append(with_lists(chain(1, *made[-1:])[0], absent, enrolled=np.arange(2000)))
    return made


def archived(cluster):
    with closing(open_reader(cluster.ledger)) as reader:
        return [each.interval for each in reader.read_headers(0, 2 * DAY_RECORDS) if lacks_its_lists(each)]


def reports(cluster):
    with closing(open_reader(cluster.ledger)) as reader:
        return "\n".join(reader.reports())


def damage(file, record):
    data = bytearray(file.read_bytes())
    data[data.index(record.packed_leaves) + 100] ^= 1
    file.write_bytes(data)


@pytest.mark.processes
def test_lists_leave_etcd_only_for_two_archives_and_outlive_the_loss_of_any_two(tmp_path, records):
    day = Day(0, records[DAY_RECORDS - 1].hash)
    with closing(Cluster(tmp_path / "etcd")) as cluster:
        folders = [disk / "archive" for disk in cluster.disks]
        cluster.heal()
        for folder in folders[1:]:
            folder.write_text("a file is in the way")
        fill(cluster.ledger, records)
        eventually(lambda: reports(cluster).count("has no archive of records 0 to 287") == 2)
        assert DayFiles(folders[0]).is_intact(day) and archived(cluster) == []

        folders[1].unlink()
        eventually(lambda: archived(cluster) == [each for each in range(DAY_RECORDS) if each % 10])
        write_table(config := tmp_path / "client.toml", LedgerFile(cluster.ledger))
        for action, name in ("backup", "backup.db"), ("export", "records.jsonl"):
            assert hushgrid("ledger", action, config, "--out", tmp_path / name)[0] == 0
            assert list(records_at(tmp_path / name)) == records

        damage(next(folders[0].glob("*.db")), records[7])
        assert contents(cluster.ledger) == records
        cluster.kill(2)
        cluster.swap_disk(2, None)
        cluster.heal()
        assert DayFiles(folders[2]).is_intact(day)
        eventually(lambda: DayFiles(folders[0]).is_intact(day))
        assert len(DayFiles(folders[0]).set_aside()) == 1

        for folder in folders:
            shutil.rmtree(folder)
        code, printed = hushgrid("ledger", "verify", config)
        assert code == 1 and "no etcd member gave the archived lists of records 1 to" in printed
        fill(cluster.ledger, chain(1, records[-1]))


@pytest.mark.processes
def test_a_member_says_that_it_has_caught_up_only_once_it_has_the_archive(tmp_path, records, capfd):
    day, said = Day(0, records[DAY_RECORDS - 1].hash), []

    def has_said(words):
        said.append(capfd.readouterr().err)
        return any('"ledger-2"' in line and words in line for line in "".join(said).splitlines())

    with closing(Cluster(tmp_path / "etcd")) as cluster:
        cluster.heal()
        fill(cluster.ledger, records)
        eventually(lambda: DAY_RECORDS - 1 in archived(cluster))
        cluster.kill(2)
        cluster.swap_disk(2, None)
        (folder := cluster.disks[2] / "archive").parent.mkdir(exist_ok=True)
        folder.write_text("a file is in the way")
        capfd.readouterr()
        cluster.heal()
        eventually(lambda: has_said("serving"))
        assert not has_said("caught up, and serving")
        folder.unlink()
        eventually(lambda: has_said("caught up, and serving"))
        assert DayFiles(folder).is_intact(day)


@pytest.mark.slow
def test_a_days_file_is_intact_only_with_every_record_of_that_history(tmp_path, records):
    files, whole = DayFiles(tmp_path), records[:DAY_RECORDS]
    day = Day(0, whole[-1].hash)
    for wrong in whole[1:], whole[:-1], [*whole[:47], replace(whole[47], price=0.0), *whole[48:]], chain(288):
        with pytest.raises(Unavailable, match="did not read back"):
            files.write(day, wrong)
    assert not any(tmp_path.iterdir())
    files.write(day, whole)
    assert files.is_intact(day)
    damage(next(tmp_path.iterdir()), whole[101])
    assert not files.is_intact(day)


@pytest.mark.slow
def test_a_host_that_is_behind_passes_over_records_that_no_archive_gives(monkeypatch):
    def read(ledger, first, limit):
        if first < len(ledger.shared.records) - 2:
            raise ArchiveUnavailable
        return plain(ledger, first, limit)

    plain = VirtualLedger.read
    monkeypatch.setattr(VirtualLedger, "read", read)
    monkeypatch.setattr("hushgrid.services.coordinator.coordinator.KEPT_WHOLE", 2)
    story = Story()
    story.play_to(0.5)
    story.stop(story.hosts[-1:], until=4.5)
    story.play_to(5.9)
    assert [len(each.left_out) > 0 for each in story.ledger.records[4:]] == [True, False]
