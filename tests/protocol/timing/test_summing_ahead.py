"""A cell spends a long wait on a plan without the hosts in doubt, and sums again if any of them comes."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.street import ALL_IN, GENERATORS, LEADER, Street
from tests.protocol.support import LONG_WAIT_S, play_until

GATE_S, WORK_S = 20.0, 1.0


def hold_up(street: Street, hosts, for_s: float) -> None:
    for host in hosts:
        street.cluster.network.processes[Peer("host", host)].pause(for_s)


def moved_at_the_gate() -> tuple[Street, list[int]]:
    """Returns the hosts of the cell that moves. A pass takes `WORK_S`."""
    street = Street("cells", first_gate_s=GATE_S)
    street.delay("host", WORK_S, m.HandIn)
    play_until(street.cluster, GATE_S - 0.01)
    street.cluster.kill(Peer("concentrator", 1), down_s=1e6)
    return street, [*street.fleet.cell(2).host_numbers]


def test_a_moved_cell_waits_together_for_the_homes_that_die_before_its_plan_and_in_it():
    street, hosts = moved_at_the_gate()
    street.alter(hosts[0], m.Ready, lambda _: None)
    street.silence(hosts[1], lambda message: isinstance(message, m.HandIn))
    assert street.outcome(*hosts[:2]).left_out == {*hosts[:2]}
    assert LONG_WAIT_S < street.clearing_s[0] < LONG_WAIT_S + 6 * WORK_S


@pytest.mark.parametrize("late_s", [5.0, 12.0])
def test_a_home_that_gets_ready_while_others_are_waited_for_takes_part(late_s):
    street, hosts = moved_at_the_gate()
    street.alter(hosts[0], m.Ready, lambda _: None)
    street.delay(hosts[1], late_s, m.Ready)
    assert street.outcome(hosts[0]).left_out == {hosts[0]}


def struck_after_their_bids(for_s: float) -> tuple[Street, set[int], list[m.Ask]]:
    """Two fifths of the homes stop once nearly all have bid. The pass then still lacks a few bids."""
    street, asks = Street(homes=60, first_gate_s=GATE_S), []
    away = {host for host in range(GENERATORS, GENERATORS + 60) if host % 5 < 2}
    street.delay({min(away)}, lambda _: for_s * (street.cluster.network.now < GATE_S + 1), m.HandIn)
    street.alter(LEADER, m.Ask, lambda ask: asks.append(ask) or ask)
    play_until(street.cluster, GATE_S + 0.3)
    hold_up(street, away, for_s)
    return street, away, asks


def test_a_crowd_that_goes_in_mid_pass_is_waited_for_once_and_no_key_is_shown_for_it():
    street, away, asks = struck_after_their_bids(1e6)
    assert street.outcome(*away).left_out == away
    assert LONG_WAIT_S < street.clearing_s[0] < LONG_WAIT_S + 5
    assert not any(ask.keys for ask in asks)


@pytest.mark.parametrize("for_s", [3.0, 6.0, 10.0])
def test_a_crowd_that_is_only_held_up_takes_part(for_s):
    street, _, _ = struck_after_their_bids(for_s)
    assert street.outcomes == [ALL_IN] and not street.findings()
    assert for_s < street.clearing_s[0] < for_s + 2
