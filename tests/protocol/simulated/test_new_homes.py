"""A new home counts towards `min_share` from its first set, and for good."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.console.problems.market import participation_problems
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.newcomers import newcomers
from hushgrid.protocol.record import pack_agents
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from tests.protocol.auditor.support import TIMETABLE, Replica, fleet_of, refused
from tests.protocol.simulated.strikes import PERIODIC, reasons
from tests.protocol.simulated.support import cluster_for, leader_of, publishing
from tests.protocol.street import Street
from tests.protocol.support import play_until, steady


@pytest.mark.parametrize("restarted", [None, "leader", "auditor"])
def test_new_homes_whose_boxes_have_yet_to_start_cost_no_interval(monkeypatch, restarted):
    market = steady(40, 4)
    host = np.arange(len(market.roles)) // 11
    founders = (host < 2) | (np.arange(len(host)) % 11 == 0)  # the simulator has no host without an agent
    setup = {"host": host, "fleet": {"active": founders, "min_share": 0.75}, "coordinators": 2}
    timetable = replace(PERIODIC, intervals=4)
    cluster, publish = publishing(monkeypatch, lambda: cluster_for(market, timetable=timetable, **setup))
    for new in cluster.hosts[2:]:
        cluster.kill(new, down_s=1000)
    play_until(cluster, 28)
    publish(active=host < 4)
    play_until(cluster, 58)
    if restarted:
        cluster.kill(leader_of(cluster) if restarted == "leader" else cluster.auditors[0], down_s=1)
    play_until(cluster, 120)
    assert reasons(cluster) == [None] * 4
    assert cluster.network.processes[leader_of(cluster)].node.node.health().new_homes == (~founders).sum()
    (problem,) = participation_problems(cluster.ledger.records[-1], homes_needed=30)
    assert problem.severity == "warning" and "no price" not in problem.message
    assert not [*participation_problems(cluster.ledger.records[-1], homes_needed=15, new_homes=20)]


def with_a_batch(monkeypatch, running, new, starting=(), batch=1000, **setup):
    """Returns a cluster of single homes after its first interval. The last are down, and pass for new."""
    market = one_after_another([HARD_MARKETS["range_of_prices"](running + new)] * 3)
    agents = np.arange(len(market.roles))
    cohort = np.maximum(0, 1 + (agents - len(agents) + new) // batch)
    fleet = {"min_share": 0.75, "cohort": cohort.astype(np.int32)} | setup.get("fleet", {})
    setup |= {"host": agents, "fleet": fleet, "timetable": replace(PERIODIC, intervals=3)}
    monkeypatch.setattr(rules, "new_homes", lambda fleet, _: fleet.agent_numbers >= len(agents) - new)
    cluster = cluster_for(market, **setup)
    play_until(cluster, 28)
    for place in sorted({*range(-new, 0)} - {*starting}):
        cluster.kill(cluster.hosts[place], down_s=1000)
    return cluster


@pytest.mark.parametrize("new", [10, 20])
def test_nor_do_they_when_a_leader_restarts_beside_two_replicas(monkeypatch, new):
    cluster = with_a_batch(monkeypatch, 14, new, auditors=2)
    cluster.kill(leader_of(cluster), down_s=1)
    play_until(cluster, 90)
    assert reasons(cluster) == [None] * 3


MAY_BE_A_COPY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="they may hold that gate's record"
)


@pytest.mark.parametrize("down_s", [1, pytest.param(12, marks=MAY_BE_A_COPY)])
def test_nor_when_a_lone_auditor_reboots(monkeypatch, down_s):
    cluster = with_a_batch(monkeypatch, 14, 20)
    cluster.kill(cluster.auditors[0], down_s, power_loss=True)
    play_until(cluster, 90)
    assert reasons(cluster)[2:] == [None]


@pytest.mark.slow
@pytest.mark.parametrize(("new", "batch"), [(20, 20), (200, 200), (200, 20), (200, 1)])
def test_nor_if_they_outnumber_the_others(monkeypatch, new, batch):
    cluster = with_a_batch(monkeypatch, 14, new, batch=batch)
    play_until(cluster, 60)
    assert reasons(cluster) == [None] * 2


@pytest.mark.slow
@pytest.mark.parametrize("batch", [400, 1])
def test_the_first_of_them_to_start_take_part(monkeypatch, batch):
    cluster = with_a_batch(monkeypatch, 6, 400, starting=range(-400, 0, 140), batch=batch)
    play_until(cluster, 60)
    assert reasons(cluster) == [None] * 2 and cluster.ledger.records[-1].homes == 6 + 3


def with_one_home_running_in_a_new_cell(monkeypatch):
    """Hosts 3, 5, 7, 9, 11 and 13 are that cell."""
    street = Street("cells", homes=12, fleet={"min_share": 0.75})
    monkeypatch.setattr(rules, "new_homes", lambda fleet, _: fleet.homes & (fleet.agent_numbers % 2 == 1))
    for host in street.cluster.hosts[5::2]:
        street.cluster.kill(host, down_s=1000)
    return street.record


def test_one_that_is_alone_in_its_cell_costs_no_interval(monkeypatch):
    assert with_one_home_running_in_a_new_cell(monkeypatch).status == "fresh"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a home of its own cell can hide it")
def test_and_takes_part_too(monkeypatch):
    assert 3 not in with_one_home_running_in_a_new_cell(monkeypatch).left_out


def test_a_whole_cell_of_them_is_not_taken_for_an_outage(monkeypatch):
    street = Street("cells", homes=12, intervals=3, first_gate_s=20.0, fleet={"min_share": 0.75})
    monkeypatch.setattr(rules, "new_homes", lambda fleet, _: fleet.homes & (fleet.agent_numbers % 2 == 1))
    play_until(street.cluster, 30)
    for host in street.cluster.hosts[3::2]:
        street.cluster.kill(host, down_s=1000)
    assert [status for status, _ in street.outcomes] == ["fresh"] * 3
    assert street.clearing_s[-1] < 2  # a pass with half of the fleet first waits a second for pings


def test_a_log_that_may_be_an_old_copy_excuses_no_host():
    fleet, counted = fleet_of(100), pack_agents(np.arange(1, dtype=np.int32))
    log = Mock(begun=Mock(counted=counted))
    whole, in_doubt = (newcomers(fleet, Mock(log=log, end=Mock(is_whole=each))) for each in (True, False))
    assert whole.hosts and in_doubt == (whole.homes, [])


def answers(*sets):
    """Opens each set of homes in an interval of its own. Homes 100 to 299 are enrolled after the first."""
    auditor, found = Replica(fleet_of(100, min_share=0.75)), []
    for interval, homes in enumerate(sets):
        participants = auditor.fleet.homes & np.isin(np.cumsum(auditor.fleet.homes) - 1, homes)
        found.append(refused(auditor.open(auditor.announce(interval=interval), participants)))
        auditor.clock.time += TIMETABLE.period_s
        auditor = Replica(fleet_of(300, version=2, min_share=0.75), twin=auditor)
    return found


def test_the_operator_cannot_wear_the_share_down_interval_by_interval():
    assert answers(range(80), range(75), range(74)) == [None, None, "too_few_homes"]


def test_new_homes_that_take_part_count_at_once_and_from_then_on():
    assert answers(range(100), range(60, 140)) == [None, "too_few_homes"]
    assert answers(range(100), range(200), range(149), range(150)) == [None, None, "too_few_homes", None]
