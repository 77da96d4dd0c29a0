"""A concentrator that freezes loses its cells soon, and one that is only slow loses them between gates."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import FRESH, HOSTS, PERIOD_S, cluster_of
from tests.protocol.support import clearing_s, outcomes, play_until

VICTIM, ITS_CELL, SPARE = Peer("concentrator", 1), 2, 3


def gate_s(interval):
    return 5 + interval * PERIOD_S


def moves_in(cluster, caplog):
    """Plays to the end. Returns each move's cell and its new concentrator."""
    cluster.run()
    assert (outcomes(cluster), audit(cluster)) == ([FRESH] * len(cluster.ledger.records), [])
    return [(said.args[0], said.fields["concentrator"]) for said in caplog.records if "has moved" in said.msg]


def pause_at_gates(cluster, pauses_s):
    for interval, pause_s in pauses_s.items():
        play_until(cluster, gate_s(interval) - 0.1)
        cluster.network.processes[VICTIM].pause(pause_s + 0.1)


def test_one_that_freezes_at_a_gate_costs_under_two_seconds_if_all_have_been_quick(caplog):
    cluster = cluster_of(3, concentrators=3)
    pause_at_gates(cluster, {2: 20.0})
    assert moves_in(cluster, caplog)[0][0] == ITS_CELL
    assert cluster.ledger.records[2].committed_at - EPOCH - gate_s(2) < 2.5


def test_one_whose_answers_grow_slower_keeps_its_cell(caplog):
    cluster = cluster_of(4, concentrators=3)
    pause_at_gates(cluster, {1: 1.0, 2: 2.5, 3: 7.0})
    assert moves_in(cluster, caplog) == []


def test_none_loses_its_cell_when_most_are_suddenly_slow(caplog):
    cluster = cluster_of(3, concentrators=3)
    play_until(cluster, gate_s(2) - 0.1)
    for number, pause_s in enumerate((0.0, 2.9, 6.0)):
        cluster.network.processes[Peer("concentrator", number)].pause(pause_s)
    assert moves_in(cluster, caplog) == []


def test_one_that_was_given_up_in_error_gets_longer_the_next_time(caplog):
    cluster = cluster_of(4, concentrators=3)
    pause_at_gates(cluster, {2: 3.0, 3: 3.0})
    there, back = moves_in(cluster, caplog)
    assert (there[0], back) == (ITS_CELL, (ITS_CELL, VICTIM.number))


def starve(cluster, number, pause_s, until_s):
    """It runs for a moment between pauses. A cell that is new to it adds a pause, for the handshakes."""
    network = cluster.network
    process = network.processes[Peer("concentrator", number)]

    def take_a_turn(had):
        has = {host.number for host in process.linked if host.role == "host"}
        away_s = pause_s * (1 + len(has - had) / (HOSTS / 3))
        if network.now < until_s:
            process.pause(away_s)
            network.after(away_s + 0.5, lambda: take_a_turn(has))

    take_a_turn(set(range(1 + HOSTS)))


@pytest.mark.slow
@pytest.mark.parametrize("pauses_s", [(5.0, 6.0, 7.0), (4.0, 9.0, 13.0), (0.3, 5.0, 6.0), (13.0, 14.0, 15.0)])
@pytest.mark.parametrize("ahead_s", [0.1, 8.0], ids=["at a gate", "before it"])
def test_when_they_lack_most_of_their_cpu_the_moves_end_and_the_record_comes(pauses_s, ahead_s, caplog):
    cluster = cluster_of(2, concentrators=3, timetable=Timetable(300.0, EPOCH + 5, 240.0, 2), min_share=0.9)
    cluster.network.extra_delay_s |= dict.fromkeys(cluster.hosts, 0.15)
    play_until(cluster, 305 - ahead_s)
    for number, pause_s in enumerate(pauses_s):
        starve(cluster, number, pause_s, until_s=305 + 240)
    cluster.network.run_until(lambda: cluster.interval == 2, 305 + 240)
    assert len(moves_in(cluster, caplog)) <= 6
    assert 10 < clearing_s(cluster)[1] < 80


@pytest.mark.parametrize(("concentrators", "heir"), [(4, SPARE), (3, 2)], ids=["a spare", "a quick one"])
def test_one_that_is_always_slow_gives_its_cell_to_another_for_good(concentrators, heir, caplog):
    cluster = cluster_of(14, concentrators=concentrators)
    cluster.network.extra_delay_s[VICTIM] = 0.15
    assert moves_in(cluster, caplog) == [(ITS_CELL, heir)]
    assert clearing_s(cluster)[-1] < clearing_s(cluster)[1] - 0.3


def test_a_cell_moves_although_a_host_is_late_with_every_record_of_a_short_period(caplog):
    """The delivery would wait for that host until it is too near the next gate for a move."""
    cluster = cluster_of(7, concentrators=4, timetable=Timetable(15.0, EPOCH + 5, 14.0, 7))
    cluster.network.extra_delay_s[VICTIM] = 0.15

    def stall_a_host(peer, moment):
        if moment == "sending Commit" and cluster.interval not in stalled_after:
            stalled_after.add(cluster.interval)
            cluster.network.processes[cluster.hosts[0]].pause(9.0)

    cluster.on_moment, stalled_after = stall_a_host, set()
    assert moves_in(cluster, caplog) == [(ITS_CELL, SPARE)] and len(stalled_after) == 7
    assert clearing_s(cluster)[-1] < clearing_s(cluster)[1] - 0.3


def test_a_cell_whose_homes_are_slow_tries_a_spare_once(caplog):
    cluster = cluster_of(16, concentrators=5)
    cluster.network.extra_delay_s |= dict.fromkeys(cluster.hosts[ITS_CELL::3], 0.15)
    assert moves_in(cluster, caplog) == [(ITS_CELL, SPARE), (ITS_CELL, VICTIM.number)]
