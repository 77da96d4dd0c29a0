"""Two real members go on without the third, and lose nothing."""

import signal
from contextlib import closing

import pytest

from hushgrid.ledger.location import open_ledger, open_reader
from hushgrid_etcd.disk import Disk
from tests.ledger.support import ALL, chain, commit, contents, eventually, fill, held_by

pytestmark = pytest.mark.processes(minutes=2)


def test_two_go_on_after_a_blackout_and_after_a_restart_and_the_third_may_yet_return(cluster):
    records = chain(9)
    with closing(open_ledger(cluster.ledger, 0)) as ledger:
        for record in records[:3]:
            commit(ledger, record)
        cluster.kill(*ALL)  # before any later write takes the news of that commit to the disks
    cluster.start(0, 1)
    assert contents(cluster.ledger) == records[:3]
    fill(cluster.ledger, records[3:6])

    cluster.kill(1)
    cluster.start(1)
    assert contents(cluster.ledger) == records[:6]
    fill(cluster.ledger, records[6:])

    cluster.kill(0, 1)
    cluster.heal()
    assert all(contents(held_by(cluster, number)) == records for number in ALL)


def test_a_member_that_was_only_frozen_follows_the_two(cluster):
    records = chain(4)
    fill(cluster.ledger, records[:2])
    cluster.send(signal.SIGSTOP, 2)
    cluster.kill(0, 1)
    cluster.start(0, 1)
    fill(cluster.ledger, records[2:])
    cluster.heal()
    assert contents(held_by(cluster, 2)) == records


def test_the_third_keeps_what_two_disks_of_one_old_moment_lack(cluster):
    records = chain(4)
    fill(cluster.ledger, records[:2])
    cluster.kill(*ALL)
    old = [cluster.copy_disk(number) for number in (0, 1)]
    cluster.heal()
    fill(cluster.ledger, records[2:])
    eventually(lambda: Disk(cluster.disks[2]).heads().get(cluster.ledger.prefix) == (3, records[3].hash))
    cluster.kill(*ALL)
    for number in (0, 1):
        cluster.swap_disk(number, old[number])
    cluster.start(0, 1)
    cluster.await_serving(0, 1)
    cluster.start(2)
    with closing(open_reader(cluster.ledger)) as reader:
        eventually(lambda: "member 2 keeps its disk" in str(reader.reports()))
    fill(cluster.ledger, records[2:])  # as the leader would, from its witnesses
    cluster.await_serving(2)
