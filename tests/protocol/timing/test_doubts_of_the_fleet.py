"""The leader waits for the missing homes of all cells together. Times are virtual.

The shares are scaled up, so that four cells of 20 homes stand for cells of thousands. The fleet may lack 2
homes after the short wait and 8 after the usual one. A cell by itself may lack none and 2.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market import search
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import doubt
from hushgrid.protocol.route import DIRECT
from hushgrid_testbed.simulator.machines import Process
from hushgrid_testbed.simulator.nemesis import Nemesis
from tests.protocol.street import ALL_IN, GENERATORS, LEADER, USUAL_LIMITS, Street
from tests.protocol.support import LONG_WAIT_S, USUAL_WAIT_S, once_at, play_until

HOMES, CELLS = 80, 4
HOSTS = np.arange(GENERATORS + HOMES, dtype=np.int32)
CELL_OF = np.where(HOSTS < GENERATORS, 0, 1 + HOSTS % CELLS)
SHORT_WAIT_S, GATE_S = 1.5, 8.0


@pytest.fixture(autouse=True)
def as_in_large_cells(monkeypatch):
    for share, scaled in ("HARDLY_MATTER", 0.03), ("MAY_BE_LEFT_OUT", 0.1), ("BY_CHANCE", 0.2):
        monkeypatch.setattr(doubt, share, scaled)


def town(**terms) -> Street:
    fleet = {"host_cell": CELL_OF, "cell_versions": (1,) * (1 + CELLS)}
    return Street("cells", HOMES, fleet=fleet, first_gate_s=GATE_S, **terms)


def of_each_cell(*counts: int) -> set[int]:
    return {host for cell, count in enumerate(counts, 1) for host in HOSTS[cell == CELL_OF][:count].tolist()}


def pause_at_the_gate(street: Street, hosts, seconds: float) -> None:
    def pause():
        for host in hosts:
            street.cluster.network.processes[Peer("host", host)].pause(seconds)

    once_at(street.cluster, "sending Begin", 0, pause)


def hang_up(monkeypatch, hosts, at: float) -> None:
    def route_to(process, cell):
        by_its_clock = at + process.now() - process.true_now()
        return DIRECT._replace(hung_up_at=dict.fromkeys(hosts, by_its_clock)) if cell else DIRECT

    monkeypatch.setattr(Process, "route_to", route_to)


@pytest.mark.parametrize(
    ("counts", "wait_s"),
    [((2,), SHORT_WAIT_S), ((3, 1), USUAL_WAIT_S), ((2, 2, 2, 2), USUAL_WAIT_S), ((3, 2, 2, 2), LONG_WAIT_S)],
)
def test_the_wait_follows_what_the_fleet_lacks_and_not_its_unluckiest_cell(counts, wait_s):
    street, dead = town(), of_each_cell(*counts)
    pause_at_the_gate(street, dead, 1e6)
    assert street.outcomes == [("fresh", dead)]
    assert wait_s <= street.clearing_s[0] < wait_s + 1


def test_so_many_of_one_cell_that_they_share_a_cause_have_the_long_wait():
    street, held_up = town(), of_each_cell(5)
    pause_at_the_gate(street, held_up, 10.0)
    assert street.outcomes == [ALL_IN]


@pytest.mark.parametrize(
    ("counts", "seconds"), [((1, 1, 1), 3.0), ((2, 2, 2, 2), 3.5), ((3, 2, 2, 2), 3.0), ((3, 2, 2, 2), 10.0)]
)
def test_homes_that_cells_have_let_go_take_part_if_together_they_could_matter(counts, seconds):
    street = town()
    pause_at_the_gate(street, of_each_cell(*counts), seconds)
    assert street.outcomes == [ALL_IN]


def test_so_do_those_that_return_while_the_leader_waits_for_the_dead():
    street, held_up = town(), of_each_cell(1, 1, 1, 1)
    dead = of_each_cell(3, 2, 2, 2) - held_up
    pause_at_the_gate(street, held_up, 7.0)
    pause_at_the_gate(street, dead, 1e6)
    assert street.outcomes == [("fresh", dead)]


def test_a_neighbour_that_dies_meanwhile_is_waited_for_beside_the_rest():
    street, dead = town(), of_each_cell(1, 1, 1)
    pause_at_the_gate(street, dead, 1e6)
    neighbour = []

    def kill_a_neighbour():
        first = min(dead)
        neighbour.append(street.in_the_fleet(first, street.begun[first].role.out)[0])
        Nemesis(street.cluster).hold_up(Peer("host", neighbour[0]), 1e6)

    street.cluster.network.after(GATE_S + 1.3, kill_a_neighbour)
    assert street.outcomes == [("fresh", dead.union(neighbour))]
    assert street.clearing_s[0] < USUAL_WAIT_S + 0.5


def test_homes_whose_connections_closed_long_before_the_gate_need_only_the_short_wait(monkeypatch):
    hang_up(monkeypatch, dead := of_each_cell(2, 2, 2, 2), GATE_S - USUAL_WAIT_S)
    street = town()
    pause_at_the_gate(street, dead, 1e6)
    assert street.outcomes == [("fresh", dead)]
    assert street.clearing_s[0] < SHORT_WAIT_S + 1


def test_an_outage_that_resets_some_connections_is_waited_for_like_one_that_resets_none(monkeypatch):
    hang_up(monkeypatch, of_each_cell(2, 2, 1, 1), GATE_S)
    street = town()
    pause_at_the_gate(street, of_each_cell(3, 3, 3, 3), 6.0)
    assert street.outcomes == [ALL_IN]


def test_homes_that_are_back_count_though_their_own_cell_could_do_without_them(monkeypatch):
    monkeypatch.setattr(doubt, "HARDLY_MATTER", 0.05)
    street = town()
    pause_at_the_gate(street, of_each_cell(2, 1, 1, 1), 2.2)
    assert street.outcomes == [ALL_IN]
    assert street.clearing_s[0] < USUAL_WAIT_S


def test_a_cell_that_is_cut_off_while_the_leader_waits_for_its_dead_moves():
    street, dead = town(deadline_s=120.0), of_each_cell(2, 2, 2, 2)
    pause_at_the_gate(street, dead, 1e6)
    play_until(street.cluster, GATE_S + 2.5)
    Nemesis(street.cluster).cut_from_brokers(Peer("concentrator", 0), 1e6)
    assert street.outcomes == [("fresh", dead)]


def test_a_second_pass_has_only_what_the_first_has_left_of_the_allowance(monkeypatch):
    monkeypatch.setattr(search, "_FEWEST_HOMES_FOR_A_WINDOW", 0)
    monkeypatch.setattr(search, "_REACH_A_KW", 0)
    street, first = town(limits=USUAL_LIMITS, deadline_s=120.0), of_each_cell(2, 2, 1, 1)
    second = of_each_cell(3, 3, 3, 3) - first
    pause_at_the_gate(street, first, 10.0)

    def pause_the_second(said):
        if said.announce.number == 2 and second:
            for host in second:
                street.cluster.network.processes[Peer("host", host)].pause(6.0)
            second.clear()
        return said

    street.alter("concentrator", m.Begin, pause_the_second)
    assert street.outcomes == [("fresh", first)]
    assert not second


def test_a_leader_that_adds_up_nothing_gets_totals_that_are_beyond_doubt():
    def as_before(orders):
        asked = orders.requests.items()
        return replace(
            orders, requests={cell: replace(it, among=0) if type(it) is m.Sum else it for cell, it in asked}
        )

    street = town()
    street.alter(LEADER, m.Orders, as_before)
    pause_at_the_gate(street, of_each_cell(1), 3.0)
    assert street.outcomes == [ALL_IN]
