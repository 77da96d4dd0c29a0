"""N500 and N501: a concentrator's clock that jumps, and late orders of an earlier leader."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.findings.simulated import LEADER, outcomes, sending_through
from tests.findings.suspended import EVERYONE, Machines, in_cells
from tests.findings.wrong_clocks import gate_s

CONCENTRATOR = Peer("concentrator", 0)


def two_concentrators(monkeypatch, **setup):
    return Machines(monkeypatch, 3, **in_cells() | {"concentrators": 2} | setup)


def in_its_second_pass(machines, strike):
    def watch(peer, moment):
        if (peer, moment, machines.cluster.interval) == (CONCENTRATOR, "sending Begin", 1):
            machines.cluster.on_moment = lambda *_: None
            machines.network.after(0, strike)

    machines.cluster.on_moment = watch
    assert machines.finish() == []
    return outcomes(machines.cluster), machines.cluster.ledger.records[1].passes


@pytest.mark.parametrize("questions_lost", [0, 2])
@pytest.mark.parametrize("by_s", [30.0, -30.0])
def test_a_jump_of_a_concentrators_clock_costs_its_cell_nothing(monkeypatch, by_s, questions_lost):
    lost = []

    def send(world, peer, message):
        if isinstance(message, m.AskTime) and len(lost) < questions_lost:
            lost.append(message)
        else:
            world.send([peer], message)

    machines = two_concentrators(monkeypatch, wrap=sending_through(CONCENTRATOR, send))
    assert in_its_second_pass(machines, lambda: machines.step([CONCENTRATOR], by_s)) == ([EVERYONE] * 3, 1)


def test_late_orders_of_an_earlier_leader_end_no_pass(monkeypatch):
    orders = []

    def send(world, peer, message):
        if isinstance(message, m.Orders) and peer == CONCENTRATOR:
            orders.append(message)
        world.send([peer], message)

    machines = two_concentrators(monkeypatch, wrap=sending_through(LEADER, send))
    machines.play_to(gate_s(0.2))
    late, concentrator = orders[-1], machines.network.processes[CONCENTRATOR].node
    machines.restart([LEADER])
    assert in_its_second_pass(machines, lambda: concentrator.receive(LEADER, late)) == ([EVERYONE] * 3, 1)
