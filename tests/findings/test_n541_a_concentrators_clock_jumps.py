"""A concentrator whose clock jumped began a new life, and the pass went on without its cells (N541)."""

from tests.protocol.street import ALL_IN, Street


def test_its_homes_are_in_the_record():
    street = Street("cells")
    cluster = street.cluster

    def jump(peer, moment):
        if (peer.role, moment) == ("concentrator", "sending Proofs"):
            cluster.on_moment = lambda *_: None
            cluster.clock_offsets_s[peer] = 30.0
            cluster.network.processes[peer].pause(0.1)  # so that it looks at its clock

    cluster.on_moment = jump
    assert street.outcomes == [ALL_IN] and cluster.clock_offsets_s
