"""How long a cell thinks that its echoes take, which paces its asks."""

from unittest import mock

import numpy as np
import pytest

from hushgrid.protocol.cell.echoes import Echoes
from hushgrid_testbed.simulator.cluster import make_fleet

HOSTS = range(8)


@pytest.mark.parametrize(("order", "trip"), [((0, 1), 40), ((1, 0), 0)], ids=["in a queue", "overtaken"])
def test_a_round_that_comes_back_late_shows_a_queue_unless_a_newer_one_has_overtaken_it(order, trip):
    context = mock.Mock(nonce=lambda: 1)
    echoes = Echoes(context, make_fleet(np.zeros(len(HOSTS), bool), np.array(HOSTS), 0.0, 100.0))
    for ticks in 1, 40:
        for _ in range(ticks):
            echoes.take_a_tick()
        echoes.send_a_round(HOSTS)
    sent, trips = [call.args[1] for call in context.send.call_args_list], []
    for number in order:
        for host in HOSTS:
            echoes.hear(host, sent[number])
        trips.append(echoes.trip)
    assert max(trips) == trip
