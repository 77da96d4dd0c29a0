"""NTP slews a machine's monotonic clock along with its wall clock, by up to a twelfth."""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH, Process
from tests.protocol.clocks.suspended import in_cells
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, outcomes, play_until, steady

HOST, CONCENTRATOR = Peer("host", 3), Peer("concentrator", 0)
EVERYONE = "fresh", set()


@pytest.mark.slow
@pytest.mark.parametrize("period_s", [20.0, 300.0])
@pytest.mark.parametrize("ahead_s", [-15.0, 15.0])
@pytest.mark.parametrize(
    ("who", "has_cells"), [(LEADER, False), (HOST, False), (LEADER, True), (CONCENTRATOR, True)]
)
def test_a_clock_that_is_slewed_right_keeps_nobody_out(monkeypatch, who, has_cells, ahead_s, period_s):
    wall, begins_at, takes_s = Process.wall, 30.0, 12 * abs(ahead_s)

    def slewed_s(process):
        share = np.clip((process.true_now() - begins_at) / takes_s, 0, 1)
        return float(-ahead_s * share) if process.peer == who else 0.0

    monkeypatch.setattr(Process, "now", lambda process: process.true_now() + slewed_s(process))
    monkeypatch.setattr(Process, "wall", lambda p: wall(p) + slewed_s(p) + ahead_s * (p.peer == who))
    first_after = int((begins_at + takes_s) // period_s) + 1
    timetable = Timetable(period_s, EPOCH + 10, 15.0, first_after + 2)
    cluster = cluster_for(steady(12, first_after + 2), timetable=timetable, **in_cells() if has_cells else {})
    cluster.run(timetable.intervals * period_s + 30)

    since = first_after if who == HOST else 0
    assert outcomes(cluster)[since:] == [EVERYONE] * (timetable.intervals - since)


@pytest.mark.slow
def test_hosts_that_waited_long_for_the_first_gate_act_on_its_record():
    cluster = cluster_for(steady(12, 2), timetable=Timetable(1.0, EPOCH + 1150, 1.0, 2))
    cluster.run(1200)

    told = [act.setpoints for act in cluster.acts if act.setpoints.interval == 0]
    assert [len(each.agent) > 0 and not each.stale_for.any() for each in told] == [True] * 4
    assert audit(cluster) == []


@pytest.mark.parametrize("who", [LEADER, CONCENTRATOR])
def test_answers_that_only_lay_unread_do_not_make_a_clock_seem_wrong(who):
    cluster = cluster_for(steady(12, 3), timetable=Timetable(60.0, EPOCH + 10, 15.0, 3), **in_cells())

    def pause_once(peer, moment):
        if (peer.role, moment) == ("host", "sending Acted"):
            cluster.on_moment = lambda *_: None
            cluster.network.processes[who].pause(15.0)

    play_until(cluster, 9)
    cluster.on_moment = pause_once
    cluster.run(200)
    assert outcomes(cluster) == [EVERYONE] * 3
