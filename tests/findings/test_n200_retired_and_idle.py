"""`not_acted` omitted a participant that had not acted, if it was retired before the next record (N200)."""

import numpy as np
import pytest

from tests.findings.simulated import once_at, play_until, steady
from tests.findings.test_w22_false_statements import AGENTS, HOMES, TIMETABLE
from tests.protocol.simulated.support import cluster_for
from tests.protocol.simulated.test_new_directories import leader_of, publishing

SOME_OF_EVERY_HOST = ~np.isin(AGENTS, range(40, 60))


def started(monkeypatch):
    return publishing(monkeypatch, lambda: cluster_for(steady(HOMES, 2), timetable=TIMETABLE, coordinators=2))


_NOR_THE_LOG = pytest.param(
    ("leader", "sealed totals", "log"),
    marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="N200: hosts keep no list of a pass"),
)


@pytest.mark.parametrize("lost", [(), ("leader",), ("leader", "sealed totals"), _NOR_THE_LOG], ids=str)
def test_retired_homes_are_named_if_they_did_not_act_and_only_then(monkeypatch, lost):
    cluster, publish = started(monkeypatch)
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[3], down_s=100))
    play_until(cluster, 20)
    publish(active=SOME_OF_EVERY_HOST)
    if "leader" in lost:
        cluster.kill(leader_of(cluster), down_s=100)
    if "sealed totals" in lost:
        del cluster.ledger.notices["sealed_totals"]
    if "log" in lost:
        cluster.audit_log.put_back(0)
    play_until(cluster, 58)
    assert cluster.ledger.records[1].not_acted.tolist() == cluster.setup.fleet.agents_of(3).tolist()


def test_so_are_those_of_a_host_that_answers_but_has_lost_their_bids(monkeypatch):
    cluster, publish = started(monkeypatch)
    host, fleet = cluster.hosts[3], cluster.setup.fleet

    def wipe():
        cluster.kill(host, down_s=2)
        cluster.disks[host].become({})

    once_at(cluster, "before appending", 0, wipe)
    play_until(cluster, 20)
    publish(active=SOME_OF_EVERY_HOST)
    play_until(cluster, 58)
    homes = {agent for agent in fleet.agents_of(3).tolist() if fleet.homes[agent]}
    assert homes <= {*cluster.ledger.records[1].not_acted.tolist()} <= {*fleet.agents_of(3).tolist()}


def test_homes_that_are_retired_between_their_pass_and_its_record_still_act_and_are_not_named(monkeypatch):
    cluster, publish = started(monkeypatch)
    once_at(cluster, "before appending", 0, lambda: publish(active=SOME_OF_EVERY_HOST))
    play_until(cluster, 58)
    first, second = cluster.ledger.records
    assert (first.homes, second.homes, second.not_acted.tolist()) == (HOMES, HOMES - 20, [])
