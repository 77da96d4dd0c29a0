"""An interval whose gate has closed before the last record is prepared while that record is delivered."""

from collections import defaultdict

from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import FRESH, altering, cluster_of
from tests.protocol.support import outcomes, play_until

GATE_S, PERIOD_S, ONE_WAY_S = 10.0, 5.0, 0.15


def test_its_hosts_prepare_right_behind_the_record_and_keep_their_seeds():
    sent_at = defaultdict(list)

    def note(receiver, message):
        if receiver.role == "host" and receiver.number and cluster.interval == 1:
            sent_at[type(message)].append(cluster.network.now)
        return message

    cluster = cluster_of(2, timetable=Timetable(PERIOD_S, EPOCH + GATE_S, 60.0, 2), wrap=altering(note))
    cluster.network.extra_delay_s |= dict.fromkeys(cluster.hosts + cluster.coordinators, ONE_WAY_S)
    play_until(cluster, GATE_S + 0.1)
    cluster.network.processes[cluster.auditors[0]].pause(PERIOD_S)
    cluster.run()
    assert (outcomes(cluster), audit(cluster)) == ([FRESH] * 2, [])
    assert cluster.ledger.records[0].committed_at > EPOCH + GATE_S + PERIOD_S
    assert sent_at[m.Prepare][0] - sent_at[m.Committed][0] < ONE_WAY_S and not sent_at[m.Seed]


def test_no_host_prepares_for_an_interval_whose_deadline_has_passed():
    preparations, missed = set(), 12

    def note(_, message):
        if isinstance(message, m.Prepare) and 2 < cluster.interval < missed - 2:
            preparations.add(message.preparation)
        return message

    cluster = cluster_of(missed + 2, wrap=altering(note))
    cluster.network.extra_delay_s |= dict.fromkeys(cluster.hosts + cluster.coordinators, ONE_WAY_S)
    play_until(cluster, 15.0)
    cluster.kill(cluster.coordinators[0], down_s=30.0 * missed)
    cluster.run()
    assert [status for status, _ in outcomes(cluster)[1:missed]] == ["deadline"] * (missed - 1)
    assert outcomes(cluster)[-1] == FRESH and not preparations
