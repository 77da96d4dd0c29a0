"""`not_acted` omitted a participant that had not acted, if it was retired before the next record (N200)."""

import numpy as np
import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.device.chain import Chain
from hushgrid.protocol.record import unpack_agents
from tests.findings.simulated import LEADER, once_at, play_until, steady
from tests.findings.test_w22_false_statements import AGENTS, HOMES, TIMETABLE
from tests.protocol.simulated.stories import Story
from tests.protocol.simulated.support import cluster_for
from tests.protocol.simulated.test_new_directories import leader_of, publishing

SOME_OF_EVERY_HOST = ~np.isin(AGENTS, range(40, 60))


def started(monkeypatch):
    return publishing(monkeypatch, lambda: cluster_for(steady(HOMES, 2), timetable=TIMETABLE, coordinators=2))


_AND_THE_LOG = ("leader", "sealed totals", "log")
_EVERY_COPY = pytest.param(
    (*_AND_THE_LOG, "grants"),
    marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="N200: no list of the pass is left"),
)


@pytest.mark.parametrize(
    "lost", [(), ("leader",), ("leader", "sealed totals"), _AND_THE_LOG, _EVERY_COPY], ids=str
)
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
    if "grants" in lost:
        monkeypatch.setattr(Chain, "tell_of_grant", lambda *_: None)
    play_until(cluster, 58)
    assert cluster.ledger.records[1].not_acted.tolist() == cluster.setup.fleet.agents_of(3).tolist()


def test_with_concentrators_the_hosts_of_the_leaders_own_cell_keep_the_list():
    story, lists = Story("concentrators"), set()

    def note(peer, said):
        if isinstance(said, m.AskGrant):
            lists.add((peer.role, len(unpack_agents(said.claim.took_part))))
        return said

    story.alter = note
    story.play_to(0.5)
    assert lists == {("coordinator", 18), ("concentrator", 0)}
    del story.ledger.notices["sealed_totals"]
    story.put_back(1)
    story.cluster.audit_log.put_back(0)
    story.play_to(1.5)
    known = story.cluster.network.processes[LEADER].node.node.machine._resources.took_part
    assert len(unpack_agents(known[story.ledger.records[0].pass_id])) == 18


def test_n515_an_agent_with_no_device_is_not_named_because_its_host_has_restarted(monkeypatch):
    """Generator 2 has no bid."""
    cluster, _ = started(monkeypatch)
    play_until(cluster, 20)
    cluster.kill(cluster.hosts[2], down_s=1)
    play_until(cluster, 58)
    first, second = cluster.ledger.records
    assert (first.generators[2], second.not_acted.tolist()) == (0, [])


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
