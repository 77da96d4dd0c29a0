"""Moving a real etcd's lead, and a client that has left its member, back to one site."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from hushgrid.ledger.audit.location import open_audit_log
from hushgrid.ledger.etcd import EtcdLedger
from hushgrid.ledger.gateway import Gateway
from hushgrid.ledger.nearby_lead import drawing_the_lead
from hushgrid.market.timetable import Timetable
from tests.ledger.support import eventually

pytestmark = pytest.mark.processes


def test_the_lead_moves_only_to_the_member_of_a_node_that_wants_it(cluster):
    timetable, first, asked = Timetable(0.2, time.time()), cluster.etcd_leader(), []
    wanting, other = ((first + step) % 3 for step in (1, 2))
    with (
        closing(EtcdLedger(cluster.ledger, wanting)) as one,
        closing(EtcdLedger(cluster.ledger, other)) as another,
        ThreadPoolExecutor(1) as thread,
        drawing_the_lead(one, cluster.ledger, timetable, thread.submit, lambda: True),
        drawing_the_lead(another, cluster.ledger, timetable, thread.submit, lambda: bool(asked.append(1))),
    ):
        eventually(lambda: len(asked) > 2 and cluster.etcd_leader() == wanting)


def test_a_replica_goes_back_to_a_member_that_was_paused_or_restarted_and_keeps_its_trace(cluster):
    number = (cluster.etcd_leader() + 1) % 3
    own = cluster.ledger.endpoints[number]
    with closing(open_audit_log(cluster.ledger, number)) as log:

        def has_left():
            log.newest()
            return log.store.come_home() != own

        def is_home():
            log.newest()
            return log.store.come_home() == own

        eventually(is_home)
        cluster.send(signal.SIGSTOP, number)
        eventually(has_left)
        breaks = log.newest().breaks
        cluster.send(signal.SIGCONT, number)
        eventually(is_home)
        assert log.newest().breaks == breaks

        cluster.kill(number)
        eventually(has_left)
        breaks = log.newest().breaks
        cluster.heal()
        eventually(is_home)
        assert log.newest().breaks == breaks


def test_a_replica_stays_away_from_a_member_that_has_another_log(cluster, monkeypatch):
    own, post = cluster.ledger.endpoints[0], Gateway._post

    def with_an_empty_log_at_its_own(gateway, url, *rest):
        answer = post(gateway, url, *rest)
        return {"header": answer["header"]} if url.startswith(own) else answer

    with closing(open_audit_log(cluster.ledger, 0)) as log:
        log.newest()
        cluster.kill(0)
        eventually(lambda: log.newest() and log.store.come_home() != own)
        cluster.heal()
        with monkeypatch.context() as patch:
            patch.setattr(Gateway, "_post", with_an_empty_log_at_its_own)
            assert all(log.store.come_home() != own for _ in range(5))
        eventually(lambda: log.store.come_home() == own)
