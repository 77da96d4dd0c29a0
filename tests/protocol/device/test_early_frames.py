"""What a host keeps of a pass that has yet to be announced to it."""

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import LAYERS
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.early_frames import EarlyFrames

_FLOODER = 9


def one_home_each(hosts: int) -> Fleet:
    numbers, nobody = np.arange(hosts, dtype=np.int32), np.zeros(hosts, np.bool_)
    return Fleet(1, b"seed", -500.0, 20_000.0, 1, hosts, numbers, nobody, ~nobody, np.zeros_like(numbers))


def test_a_flood_takes_no_more_room_than_the_homes_own_edges_and_crowds_out_no_neighbour():
    fleet, early = one_home_each(10), EarlyFrames(0)
    row_bytes = m.widest_row_bytes(fleet.limits)
    widest = m.Shares(7, 0, memoryview(bytes(4)), memoryview(bytes(row_bytes - 8)))
    for neighbour in range(1, LAYERS + 1):
        early.keep(neighbour, widest, fleet)
        for _ in range(100):
            early.keep(_FLOODER, widest, fleet)
    senders = [host for host, _ in early.take(7)]
    assert len(senders) <= 2 * LAYERS
    assert set(senders) >= set(range(1, LAYERS + 1))
