"""The auditor takes 35 s over a pass of 400,000 provers, and leader and cells allowed for less (N411).

Nor did a cell allow for the two more steps (N412).
"""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.cell_summing import CellSumming
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import clearing_s, outcomes
from tests.findings.test_l1_false_power import AGENTS, BIDS, GENERATORS, LIMITS
from tests.protocol.coordinator.test_auditor_link import Link

AUDITOR_S = 35.0
HOSTS = np.minimum(AGENTS, AGENTS[-2])
SLOW = Peer("host", int(HOSTS[-1]))
"""It has two homes."""
ONLY_ONCE = [("fresh", {SLOW.number})] + [("fresh", set())] * 2


def played(auditor_s, delay_s=1.4, rating_kw=100.0, deadline_s=240.0):
    class Slow(Relay):
        def send(self, peers, said):
            late_s = auditor_s if isinstance(said, m.CanarySeals) else delay_s * (self.peer == SLOW)
            peers = list(peers)
            cluster.network.after(late_s, lambda: self.world.send(peers, said))

    def wrap(peer, world, build):
        relay = Slow(world)
        relay.peer = peer
        return build(relay if peer == SLOW or peer.role == "auditor" else world)

    numbers = np.unique(HOSTS)
    fleet = make_fleet(
        AGENTS < GENERATORS,
        HOSTS,
        *LIMITS,
        min_share=0.5,
        rating_kw=np.where(AGENTS < GENERATORS, np.inf, rating_kw),
        host_cell=np.where(numbers < GENERATORS, 0, 1 + numbers % 2).astype(np.int32),
        cell_versions=(1,) * 3,
    )
    timetable = Timetable(300.0, EPOCH + 11, deadline_s, 3)
    cluster = Cluster(Setup(fleet, lambda _: BIDS, timetable, concentrators=1, wrap=wrap), 0)
    cluster.run(limit_s=1000.0)
    return cluster


def test_a_cells_wait_for_the_auditor_costs_a_slow_host_none_of_its_time():
    assert outcomes(played(AUDITOR_S)) == ONLY_ONCE


@pytest.mark.parametrize("rating_kw", [np.inf, 100.0])
def test_a_shared_host_that_lags_by_four_seconds_is_left_out_of_its_cell_only_once(rating_kw):
    assert outcomes(played(0.0, 4.0, rating_kw)) == ONLY_ONCE


def test_so_is_one_that_lags_by_five_and_the_leader_waits_for_its_cell():
    cluster = played(0.0, 5.0)
    assert outcomes(cluster) == ONLY_ONCE
    assert max(clearing_s(cluster)) > 23


@pytest.mark.xfail(strict=True, reason="N412: a short deadline has no room for the two more steps")
def test_so_is_one_that_lags_by_four_under_a_short_deadline():
    assert outcomes(played(0.0, 4.0, deadline_s=30.0)) == ONLY_ONCE


def test_a_cell_that_never_gives_its_total_gets_no_more_of_a_short_deadline(monkeypatch):
    advance = CellSumming.advance
    monkeypatch.setattr(CellSumming, "advance", lambda cell: cell._fleet.cell_number == 2 or advance(cell))
    cluster = played(0.0, 0.0, deadline_s=30.0)
    assert [reason for reason, _ in outcomes(cluster)] == ["fresh"] * 3
    assert max(clearing_s(cluster)) > 20


@pytest.mark.parametrize(("rating_kw", "is_blamed"), [(100.0, False), (np.inf, True)])
def test_an_auditor_is_not_said_to_be_silent_while_it_works_out_its_digests(rating_kw, is_blamed):
    link, homes = Link(0), np.arange(400_000)
    link._membership.fleet = make_fleet(homes < 0, homes, *LIMITS, rating_kw=np.full(len(homes), rating_kw))
    link.ask(m.AskCanarySeals(1, 0, None))
    link.wait(AUDITOR_S)
    assert bool(link.health().problem) == is_blamed
    link.wait(2 * AUDITOR_S)
    assert link.health().problem == "the auditor does not answer"
