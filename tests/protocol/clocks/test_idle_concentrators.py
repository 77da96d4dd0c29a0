"""What a concentrator tells its links of the time until the next gate, and its hosts after a suspension."""

from unittest.mock import Mock

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.concentrator import ConcentratorMachine
from hushgrid.protocol.step import Received
from hushgrid_testbed.simulator.machines import Process
from tests.protocol.clocks.suspended import Machines, in_cells
from tests.protocol.clocks.wrong_clocks import PERIOD_S, gate_s


def test_it_is_idle_from_a_records_delivery_until_its_hosts_prepare(monkeypatch):
    serve, idle_until = Process.serve, {}

    def note(process, cells, is_calm=False, until=0.0):
        if process.peer.role == "concentrator":
            idle_until["now"] = until and until - process.now() + machines.network.now
        serve(process, cells, is_calm, until)

    monkeypatch.setattr(Process, "serve", note)
    machines = Machines(monkeypatch, 3, **in_cells())
    for interval in (1, 2):
        machines.play_to(gate_s(interval - 0.75))
        assert idle_until["now"] == pytest.approx(gate_s(interval) - PERIOD_S / 2, abs=1.1)
        machines.play_to(gate_s(interval - 0.25))
        assert idle_until["now"] == 0


@pytest.mark.parametrize(("slept_s", "answers"), [(0.0, 1), (600.0, 0)])
def test_it_does_not_answer_a_host_from_what_it_knew_before_a_suspension(slept_s, answers):
    senses, host = Mock(entropy=bytes, now=lambda: 1.0), Peer("host", 0)
    senses.wall.return_value = 1e9
    machine = ConcentratorMachine(senses, Mock(**{"fleet.cell_of.return_value": 1}))
    machine.concentrator.cells[1] = Mock(receive=lambda *_: machine._context.send([host], m.Ping()))
    senses.wall.return_value += slept_s
    assert len(machine.step(Received(host, m.AskMasses(1))).send) == answers
    assert bool(machine.concentrator.cells) == bool(answers)
