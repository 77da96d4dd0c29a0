"""On the log of a real etcd."""

import shutil

import pytest

from hushgrid_etcd.disk import Disk
from hushgrid_etcd.raft_log import commit_all, read_log
from tests.ledger.support import chain, fill

pytestmark = pytest.mark.processes


@pytest.fixture
def disk(cluster):
    fill(cluster.ledger, chain(3))
    copy = cluster.copy_disk(cluster.etcd_leader())
    yield Disk(copy)
    shutil.rmtree(copy)


def test_a_torn_write_ends_the_log_and_is_written_over(disk):
    life = disk.most_complete()
    commit_all(life.folder, life.log.term + 1)
    with life.log.file.open("r+b") as file:
        file.seek(life.log.offset + 20)
        file.write(b"\x01torn")
    assert read_log(life.folder) == life.log
    commit_all(life.folder, life.log.term + 2)
    after = read_log(life.folder)
    assert (after.last, after.term) == (life.log.last, life.log.term + 2)


def test_rejoins_that_keep_failing_lose_nothing_and_do_not_pile_up(disk):
    life = disk.most_complete()
    for _ in range(3):
        new = disk.begin_life(keep=disk.most_complete())
    assert disk.most_complete() == life
    assert sorted(new.parent.iterdir()) == sorted([life.folder, new])
