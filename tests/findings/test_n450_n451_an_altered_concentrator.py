"""What a concentrator says of cells that it does not run: their moves (N450)."""

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.injection import Relay
from tests.findings.simulated import outcomes, play_until
from tests.protocol.simulated.test_cells import FRESH, HOSTS, PERIOD_S, cluster_of, cut_from_hosts

LIAR = Peer("concentrator", 1)
ITS_OWN_HOSTS = {*range(2, HOSTS + 1, 3)}
"""Cell 2. It has less than half of the agents."""


def with_a_liar(kind, lie, intervals=3, **setup):
    def wrap(node, world, build):
        class Altered(Relay):
            def send(self, peers, said):
                self.world.send(peers, lie(said) if node == LIAR and isinstance(said, kind) else said)

        return build(Altered(world))

    return cluster_of(intervals, wrap=wrap, **setup)


@pytest.mark.parametrize("moves", [2**31 - 1, 2**30 - 2])
def test_n450_a_count_of_moves_cannot_be_made_to_overflow(moves):
    """Concentrator 0 is cut off, so cell 1 must move."""
    cluster = with_a_liar(m.CellStates, lambda said: replace(said, moves={1: moves, 2: moves, 3: moves}), 4)
    cut_from_hosts(cluster, 0, 10.0)
    play_until(cluster, 5 * PERIOD_S)
    assert outcomes(cluster)[2:] == [FRESH] * 2


def test_n450_a_concentrator_cannot_take_the_cells_of_another():
    def lie(said):
        cells = {
            cell: replace(state, reply=None) if isinstance(state.reply, m.Summed) else state
            for cell, state in said.cells.items()
        }
        return replace(said, cells=cells, moves={1: 1, 3: 1})

    cluster = with_a_liar(m.CellStates, lie)
    play_until(cluster, 4 * PERIOD_S)
    assert outcomes(cluster) == [("fresh", ITS_OWN_HOSTS)] * 3


def test_n450_nor_keep_sending_one_back_to_a_concentrator_that_is_cut_off():
    def lie(said):
        return replace(said, moves={1: 3 * int(said.uptime_s)})

    cluster = with_a_liar(m.CellStates, lie, concentrators=3)
    cut_from_hosts(cluster, 0, 10.0)
    play_until(cluster, 4 * PERIOD_S)
    assert outcomes(cluster)[2:] == [FRESH]
