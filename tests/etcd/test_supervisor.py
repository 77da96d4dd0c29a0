"""Real members, with real etcd, that come back with bad disks."""

import time
from contextlib import closing

import pytest

from hushgrid.ledger.location import open_ledger, open_reader
from hushgrid.protocol.ledger import Unavailable
from hushgrid_etcd.disk import Disk
from tests.ledger.support import ALL, chain, commit, contents, eventually, fill

pytestmark = pytest.mark.processes


def assert_refuses(cluster):
    until = time.monotonic() + 14  # past the time at which a member that has no quorum stops its etcd
    with closing(open_reader(cluster.ledger)) as reader:
        while time.monotonic() < until:
            with pytest.raises(Unavailable):
                reader.head()
            time.sleep(0.1)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_lagging_member_and_a_forgetful_one_wait_for_the_complete_one(cluster, disk):
    lagging, forgetful, complete = ALL
    records = chain(51)
    fill(cluster.ledger, records[:10])
    old = None
    if disk == "old":
        cluster.kill(forgetful)
        old = cluster.copy_disk(forgetful)
        cluster.heal()
    cluster.kill(lagging)
    fill(cluster.ledger, records[10:50])
    cluster.kill(forgetful, complete)
    cluster.swap_disk(forgetful, old)
    cluster.start(lagging, forgetful)
    assert_refuses(cluster)
    cluster.start(complete)
    assert contents(cluster.ledger) == records[:50]
    fill(cluster.ledger, records[50:])


def test_all_killed_at_once_come_back_with_the_very_last_record(cluster):
    records = chain(6)
    with closing(open_ledger(cluster.ledger, 0)) as ledger:
        for record in records[:5]:
            commit(ledger, record)
        cluster.kill(*ALL)  # before any later write takes the news of that commit to the disks
        cluster.start(*ALL)
        assert contents(cluster.ledger) == records[:5]
        commit(ledger, records[5])


def test_a_replaced_member_rejoins_and_then_holds_everything_on_its_own(cluster):
    records = chain(20)
    fill(cluster.ledger, records[:10])
    cluster.kill(2)
    cluster.swap_disk(2, None)
    cluster.start(2)
    fill(cluster.ledger, records[10:])
    cluster.await_serving(2)
    cluster.kill(0, 1)
    for number in (0, 1):
        cluster.swap_disk(number, None)
    cluster.start(0, 1)  # two empty disks are not a first start
    assert contents(cluster.ledger) == records


def test_a_member_keeps_records_that_the_others_have_lost(cluster):
    records = chain(4)
    fill(cluster.ledger, records[:2])
    cluster.kill(*ALL)
    old = [cluster.copy_disk(number) for number in ALL]
    cluster.heal()
    fill(cluster.ledger, records[2:])
    eventually(lambda: Disk(cluster.disks[2]).heads().get(cluster.ledger.prefix) == (3, records[3].hash))
    cluster.kill(*ALL)
    complete = cluster.copy_disk(2)
    for number in ALL:
        cluster.swap_disk(number, old[number])
    cluster.heal()
    cluster.kill(2)
    cluster.swap_disk(2, complete)
    cluster.start(2)
    with closing(open_reader(cluster.ledger)) as reader:
        eventually(lambda: "member 2 keeps its disk" in str(reader.reports()))
        assert 2 not in cluster.etcd.serving()
        fill(cluster.ledger, records[2:])  # as a restore would
        eventually(lambda: not reader.reports())
