"""The auditor allows 24 openings an interval, and no set that grows."""

import numpy as np
import pytest

from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search
from hushgrid.protocol.auditor.log import SetFixed
from hushgrid.protocol.auditor.rules import openings_left
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.auditor.support import Replica, fleet_of, refused, without
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import once_at, outcomes, steady

FLEET = fleet_of(3000)
EVERYONE, LESS_VICTIM = FLEET.active, without(FLEET.active, 7)


@pytest.mark.parametrize("blurred_first", [True, False])
def test_an_interval_has_24_openings_of_both_kinds_together(blurred_first):
    auditor = Replica(FLEET)
    announce, kinds = auditor.announce(), (not blurred_first, blurred_first)
    replies = [auditor.open(announce, FLEET.active, column, exact) for exact in kinds for column in range(16)]
    assert list(map(refused, replies)).count(None) == 24


@pytest.mark.parametrize("limits", [(-1000.0, 17_500.0), (-10_000.0, 50_000.0)])
@pytest.mark.parametrize("last_price", [-1000.0, 50.0, 17_500.0])
def test_the_exact_openings_that_are_always_left_find_a_step_anywhere_on_the_grid(last_price, limits):
    all_blurred = [False] * openings_left([], limits, exact=False)
    grid, left = price_grid(limits), openings_left(all_blurred, limits, exact=True)
    for step in (-np.inf, *(grid[:-1] + grid[1:]) / 2, np.inf):
        crossing = Search(limits, 200, last_price).crossing()
        while (price := crossing.next_price(left - len(crossing.totals_kw))) is not None:
            crossing.opened(price, 1e6 if price < step else -1.0)
        assert crossing.finding() is not None


@pytest.mark.parametrize("exact", [True, False])
def test_an_earlier_and_larger_set_gets_nothing_new(exact):
    auditor = Replica(FLEET)
    first = auditor.announce(1)
    reply = auditor.open(first, EVERYONE, exact=False)
    assert not refused(auditor.open(auditor.announce(2), LESS_VICTIM, exact=False))
    assert refused(auditor.open(first, EVERYONE, 1, exact)) == "set_grew"
    assert auditor.open(first, EVERYONE, exact=False) == reply


def test_no_blurred_total_lacks_a_home_of_the_exact_set():
    """The record would not show that home's absence."""
    auditor = Replica(FLEET)
    assert not refused(auditor.open(auditor.announce(1), EVERYONE))
    assert refused(auditor.open(auditor.announce(2), LESS_VICTIM, exact=False))


def test_a_new_directory_brings_back_no_home_that_was_left_out_but_may_enrol_one():
    auditor = Replica(FLEET)
    auditor.open(auditor.announce(1), LESS_VICTIM, exact=False)
    auditor.fleet = newer = fleet_of(3001, version=2)
    assert refused(auditor.open(auditor.announce(2), newer.active)) == "set_grew"
    assert not refused(auditor.open(auditor.announce(3), without(newer.active, 7)))


@pytest.mark.parametrize("leader_dies", [False, True])
@pytest.mark.parametrize("hosts_down", [1, 9])
def test_hosts_that_come_back_between_two_passes_cost_nobody_else_a_place(hosts_down, leader_dies):
    """The first interval has no last price to go by, so it takes two passes."""
    cluster, down = cluster_for(steady(5000, 2), hosts=40, coordinators=3), range(20, 20 + hosts_down)
    agents = np.flatnonzero(np.isin(cluster.setup.fleet.host, down)).tolist()
    cluster.notes.append({"interval": 0, "kind": "kill", "agents": agents})
    struck = []

    def moment(peer, name):
        if name == "sending Begin" and not struck:
            struck.append(peer)
            for host in down:
                cluster.kill(cluster.hosts[host], down_s=0.3)
            once_at(cluster, "sending AskOpening", 0, give_them_time)

    def give_them_time():
        cluster.network.processes[cluster.auditors[0]].pause(3)
        if leader_dies:
            once_at(cluster, "sending Opening", 0, lambda: cluster.kill(struck[0], down_s=30))

    cluster.on_moment = moment
    cluster.run()
    sets = [each.homes for each in cluster.audit_log.entries if isinstance(each, SetFixed)]
    assert sets[:2] == [5000 - len(agents)] * 2
    assert (outcomes(cluster), audit(cluster)) == ([("fresh", set(down)), ("fresh", set())], [])


def test_a_price_that_earlier_openings_have_ruled_out_is_not_opened():
    """A search that has gone up twice has no use for a price below its first."""
    auditor = Replica(FLEET)
    announce = auditor.announce()
    replies = [auditor.open(announce, EVERYONE, column) for column in (10, 20, 25, 0)]
    assert [bool(refused(reply)) for reply in replies] == [False, False, False, True]


@pytest.mark.parametrize("lost_at", range(5))
@pytest.mark.parametrize("lost", [0, 11, 29])
def test_an_opening_whose_answer_was_lost_rules_nothing_out(lost, lost_at):
    auditor, columns = Replica(FLEET), [10, 20, 14, 12, 13]
    columns.insert(lost_at, lost)
    announce = auditor.announce()
    assert {column for column in columns if refused(auditor.open(announce, EVERYONE, column))} <= {lost}
