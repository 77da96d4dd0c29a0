"""Two real members wait for the third, or go on by an override, and lose nothing."""

import signal
import time
from contextlib import closing

import pytest

from hushgrid.ledger.location import open_ledger, open_reader
from hushgrid_etcd.disk import Disk
from tests.authority.enrolled import output_of
from tests.ledger.support import ALL, chain, commit, contents, eventually, fill, held_by

pytestmark = pytest.mark.processes(minutes=2)


def do_without_the_third(cluster):
    output_of("ledger", "override", cluster.etcd.member_files[0], "--without-member", 2)


def test_a_copy_from_when_the_other_member_stopped_loses_nothing(cluster):
    records = chain(4)
    fill(cluster.ledger, records[:2])
    cluster.kill(*ALL)
    cluster.start(0, 1)
    do_without_the_third(cluster)
    cluster.heal()
    cluster.kill(0, 1)
    copy = cluster.copy_disk(0)
    cluster.start(0)
    output_of("ledger", "override", cluster.etcd.member_files[0], "--without-member", 1)
    fill(cluster.ledger, records[2:])
    cluster.kill(0, 2)
    cluster.swap_disk(0, copy)
    cluster.start(0, 1)
    assert not serves_within(cluster, 15)
    cluster.heal()
    assert contents(cluster.ledger) == records


def serves_within(cluster, seconds):
    give_up_at = time.monotonic() + seconds
    eventually(lambda: cluster.etcd.serving() or time.monotonic() > give_up_at)
    return bool(cluster.etcd.serving())


def test_an_override_takes_the_longer_log_of_members_that_stopped_in_turn(cluster):
    records = chain(4)
    fill(cluster.ledger, records[:2])
    cluster.kill(0)
    fill(cluster.ledger, records[2:])
    cluster.kill(1, 2)
    cluster.start(0, 1)
    do_without_the_third(cluster)
    assert contents(cluster.ledger) == records


def test_two_go_on_after_a_blackout_and_after_a_restart_and_the_third_may_yet_return(cluster):
    records = chain(9)
    with closing(open_ledger(cluster.ledger, 0)) as ledger:
        for record in records[:3]:
            commit(ledger, record)
        cluster.kill(*ALL)  # before any later write takes the news of that commit to the disks
    cluster.start(0, 1)
    do_without_the_third(cluster)
    assert contents(cluster.ledger) == records[:3]
    fill(cluster.ledger, records[3:6])

    cluster.kill(1)
    cluster.start(1)
    do_without_the_third(cluster)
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
    do_without_the_third(cluster)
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
    do_without_the_third(cluster)
    cluster.await_serving(0, 1)
    cluster.start(2)
    with closing(open_reader(cluster.ledger)) as reader:
        eventually(lambda: "member 2 keeps its disk" in str(reader.reports()))
    fill(cluster.ledger, records[2:])  # as the leader would, from its witnesses
    cluster.await_serving(2)
