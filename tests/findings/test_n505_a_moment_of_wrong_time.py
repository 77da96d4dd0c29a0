"""N505: a host whose clock had seemed wrong for a moment got no records for half a period."""

from msgspec.structs import replace

from hushgrid.protocol import messages as m
from tests.findings.simulated import LEADER, outcomes, sending_through
from tests.findings.suspended import EVERYONE, HOST, Machines, in_cells
from tests.findings.wrong_clocks import gate_s


def test_it_catches_up_as_soon_as_its_cell_has_the_right_time(monkeypatch):
    def send(world, peer, message):
        """As from a leader that wakes from a pause, and takes an old reading of the concentrator's clock."""
        if isinstance(message, m.Orders) and gate_s(0.75) < world.now() < gate_s(0.85):
            message = replace(message, offset_s=message.offset_s + 65, catch_up=None)
        world.send([peer], message)

    machines = Machines(monkeypatch, 2, wrap=sending_through(LEADER, send), **in_cells())
    machines.play_to(gate_s(0) - 1)
    machines.restart([HOST], down_s=17)
    machines.play_to(gate_s(1.9))
    assert outcomes(machines.cluster)[1] == EVERYONE
