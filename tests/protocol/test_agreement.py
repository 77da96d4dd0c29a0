"""Which edges a cell takes as agreed, while its hosts' answers come and change."""

import numpy as np

from hushgrid.fleet.graph import Edges
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.lasting_seeds import Agreement
from hushgrid_testbed.simulator.cluster import make_fleet

RING = Edges(np.array([0, 1, 2]), np.array([1, 2, 0]), np.zeros(3, np.int32))


def ready(sent, heard):
    return m.Ready(preparation=1, exchange=1, sent=sent, heard=heard, asked_at=0.0, saving_s=None)


def test_an_edge_is_agreed_while_the_newest_answers_of_both_its_ends_have_one_hash():
    said = {0: ready({1: b"a"}, {2: b"c"}), 1: ready({2: b"b"}, {0: b"a"})}
    agreement = Agreement(make_fleet(np.arange(3) < 1, np.arange(3), 0, 300), 1, RING, said)
    assert agreement.among(said).tolist() == [True, False, False]

    said[2] = ready({0: b"c"}, {})  # it has yet to get its seed
    assert agreement.among(said).tolist() == [True, False, True]

    said[2] = ready({0: b"c"}, {1: b"b"})
    assert agreement.among([1, 2]).tolist() == [False, True, False]
    assert agreement.among(said).tolist() == [True, True, True]

    said[0] = ready({1: b"new"}, {})  # it has restarted
    assert agreement.among(said).tolist() == [False, True, False]
