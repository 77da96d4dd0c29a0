"""A concentrator that can't reach the auditor gives up its cells, and is named."""

from hushgrid.fleet.names import Peer
from tests.protocol.street import AUDITOR, Street
from tests.protocol.support import health


def test_its_cells_go_to_another_and_no_interval_is_lost():
    street, cut_off = Street("cells", intervals=2, fleet={"min_share": 0.75}), Peer("concentrator", 1)
    street.cluster.network.cut([(cut_off, AUDITOR), (AUDITOR, cut_off)], 1e6)
    assert street.outcome() == (set(), {})
    assert health(street.cluster).concentrators == {0: True, 1: False}
    assert street.clearing_s[1] < 1
