"""A host that is on its way back is not blamed for the time that others have taken."""

import pytest

from hushgrid.fleet.names import Peer
from tests.protocol.street import A_HOME, ALL_IN, GENERATORS, LEADER, Street
from tests.protocol.support import once_at, play_until

HOMES = 12
GATE_S, PERIOD_S = 20.0, 30.0

on_either_layout = pytest.mark.parametrize("form", ["tree", "cells"])


def street_of(form: str, intervals: int) -> Street:
    return Street(form, HOMES, intervals=intervals, deadline_s=PERIOD_S - 1, first_gate_s=GATE_S)


def restart(street: Street, hosts, down_s: float) -> None:
    for host in hosts:
        assert Peer("host", host) in street.cluster.network.processes
        street.cluster.kill(Peer("host", host), down_s)


@pytest.mark.parametrize("hosts", [[0], [0, A_HOME], range(GENERATORS + HOMES)], ids=len)
def test_hosts_that_restart_while_the_leader_is_paused_have_their_time_to_dial_it(hosts):
    street, gate_s = street_of("tree", 2), GATE_S + PERIOD_S
    play_until(street.cluster, gate_s - 12)
    restart(street, hosts, 1.0)
    play_until(street.cluster, gate_s - 11.5)
    street.cluster.network.processes[LEADER].pause(14.0)
    assert street.outcomes == [ALL_IN] * 2 and street.clearing_s[1] > 2
    assert street.findings() == []


@on_either_layout
@pytest.mark.parametrize("away_s", [4.0, 14.0], ids=["links hold", "links break"])
def test_with_too_few_homes_it_waits_for_those_that_are_away_and_keeps_its_passes(form, away_s):
    street = street_of(form, 1)
    cluster, most = street.cluster, street.cluster.hosts[GENERATORS + 2 :]
    paths = [path for host in most for node in cluster.nodes for path in ((host, node), (node, host))]
    once_at(cluster, "sending Begin", 0, lambda: cluster.network.cut(paths, away_s))
    assert street.outcomes == [ALL_IN] and street.clearing_s[0] > away_s


@on_either_layout
@pytest.mark.parametrize("moment", ["sending Begin", "sending Commit"])
def test_a_host_that_was_silent_once_since_it_crashed_is_in_the_next_pass_and_is_not_named(form, moment):
    street = street_of(form, 2)
    once_at(street.cluster, moment, int(moment == "sending Commit"), lambda: restart(street, [A_HOME], 14.0))
    life = street.device(A_HOME)
    assert (street.outcomes[1], street.named) == (ALL_IN, {}) and street.device(A_HOME) is not life
    assert street.clearing_s[1] < 0.5


@on_either_layout
def test_a_host_that_the_ledgers_outage_keeps_behind_is_in_the_pass_that_follows_it(form):
    street, gate_s = street_of(form, 4), GATE_S + 3 * PERIOD_S
    play_until(street.cluster, GATE_S + 10)
    restart(street, [A_HOME], gate_s - 2 - street.cluster.network.now)
    play_until(street.cluster, gate_s - 3)
    street.cluster.ledger.down_until = gate_s + 1.5
    assert street.outcomes == [ALL_IN, ("fresh", {A_HOME}), ("fresh", {A_HOME}), ALL_IN]
    assert street.clearing_s[3] > 1.5


@pytest.mark.parametrize("session_s", [0.9, 1.2, 1.8])
def test_a_far_home_that_must_first_make_a_session_follows_its_cell_in_time(session_s):
    """Its round trip is 0.6 s, and a session takes two. The others of its cell are there at once."""
    street = Street("cells", homes=60, first_gate_s=GATE_S)
    network, far, heir = street.cluster.network, Peer("host", A_HOME), Peer("concentrator", 0)
    network.extra_delay_s[far] = 0.3
    play_until(street.cluster, GATE_S - 0.01)
    assert Peer("concentrator", 1) in network.processes[far].linked
    street.cluster.kill(Peer("concentrator", 1), down_s=1e6)
    network.cut([(far, heir)], session_s)
    network.after(session_s + 0.001, lambda: network.dial(network.processes[far], heir))
    assert street.outcomes == [ALL_IN] and network.blocked[far, heir]
    assert street.clearing_s[0] < session_s + 3.5
