"""A host whose clock has been set right needs its cell's word for that, which may be lost."""

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.street import A_HOME, LEADER, Street
from tests.protocol.support import once_at


def test_that_word_comes_again_at_once_with_the_record_that_the_host_lacks():
    """It has started with a wrong clock, and no message that only tells the time ever reaches it."""
    street = Street(homes=12)
    cluster, home = street.cluster, Peer("host", A_HOME)
    cluster.clock_offsets_s[home] = -3600.0
    cluster.network.after(0.5, lambda: cluster.kill(home, 0.5))
    once_at(cluster, "before appending", 0, cluster.clock_offsets_s.clear)
    street.alter_by_receiver(LEADER, m.Commit, lambda to, said: said if said.records or to != home else None)
    assert street.play().device(A_HOME).next_interval == 1
    assert street.struck and cluster.network.dropped["clock_has_jumped"]
