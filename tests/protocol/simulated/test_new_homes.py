"""A new home counts towards `min_share` from its first set, and for good."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.protocol.auditor.support import TIMETABLE, Replica, fleet_of, refused
from tests.protocol.simulated.strikes import PERIODIC, reasons
from tests.protocol.simulated.support import cluster_for, leader_of, publishing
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
