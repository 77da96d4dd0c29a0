"""N630: a concentrator could have the hosts of any other cell named for false receipts, and left out."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus import receipts
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.injection import Relay
from tests.findings.test_b15_forged_totals import CELLS, HOSTS, IN_CELLS, MARKET
from tests.findings.test_h7_h8_one_member import named
from tests.findings.test_n110_false_receipts import CONCENTRATOR, ended, spoiled
from tests.protocol.simulated.support import cluster_for


def framing(victims, lies):
    """It spoils its first totals, so as to be asked for folds. Then it gives false ones for the victims."""
    rows = receipts.pack_names(receipts.names(np.array(victims), 0, [0] * len(victims)))
    false = m.Folds(rows, np.ones((len(victims), receipts.FOLD_NUMBERS), np.int64).tobytes())

    def altered(reply):
        if isinstance(reply, m.Folded):
            lies.append(reply)
            return m.Folded([false])
        if isinstance(reply, m.Summed) and isinstance(total := reply.result, m.CellTotal) and not lies:
            damaged = replace(total.receipts, sums=bytes(spoiled(total.receipts.sums)))
            return replace(reply, result=replace(total, receipts=damaged))
        return reply

    class Framing(Relay):
        def send(self, peers, said):
            if isinstance(said, m.CellStates):
                cells = {cell: replace(each, reply=altered(each.reply)) for cell, each in said.cells.items()}
                said = replace(said, cells=cells)
            self.world.send(peers, said)

    return lambda peer, world, build: build(Framing(world) if peer == CONCENTRATOR else world)


@pytest.mark.parametrize("victims", [[0], np.flatnonzero(CELLS == 0).tolist()], ids=["one", "all"])
def test_a_concentrator_cannot_have_the_generators_hosts_blamed(victims):
    lies = []
    cluster = cluster_for(MARKET, HOSTS, wrap=framing(victims, lies), **IN_CELLS)
    assert (ended(cluster, ()), named(cluster)) == ((1, set()), {}) and lies
