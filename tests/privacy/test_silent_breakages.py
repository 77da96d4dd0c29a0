"""Four ways to break privacy or durability that no test noticed, because every answer stayed right."""

import shutil

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.journal_entry import Damaged
from hushgrid.system.errors import Rejected
from hushgrid.transport.session import Session
from hushgrid_testbed.faults.injection import Relay
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady
from tests.transport.support import HOST_0, HOST_1, provision_small

HOST = Peer("host", 0)


def first_seed(salt: int) -> tuple[int, bytes]:
    """Returns the preparation, and what a host first sends in it. `salt` changes only that host's entropy."""
    sent = []

    class Salted(Relay):
        def __init__(self, world):
            super().__init__(world)
            self.entropy = lambda size: bytes(byte ^ salt for byte in world.entropy(size))

        def send(self, peers, message):
            if isinstance(message, m.Seed):
                sent.append((message.preparation, message.seed))
            self.world.send(peers, message)

    def wrap(peer, world, build):
        return build(Salted(world) if peer == HOST else world)

    cluster_for(steady(20, 1), wrap=wrap).run()
    return sent[0]


def test_masks_come_from_the_hosts_own_entropy_and_not_from_anything_public():
    preparation, seed = first_seed(salt=0)
    assert first_seed(salt=0) == (preparation, seed)  # so nothing but the salt differs below
    assert first_seed(salt=0xA5) == (preparation, bytes(byte ^ 0xA5 for byte in seed))
    assert len(seed) == 32


class PublicHalfOnly:
    """A fresh key as an eavesdropper has it: the true public half, and a guess at the private one."""

    def __init__(self):
        self.public_key = X25519PrivateKey.generate().public_key
        self.exchange = X25519PrivateKey.generate().exchange

    @classmethod
    def generate(cls):
        return cls()


def test_a_session_cannot_be_read_with_all_that_is_public_and_even_the_nodes_signing_key(
    tmp_path, monkeypatch
):
    made = provision_small(tmp_path)
    calling, called = (Identity(made.config_path(peer).parent, peer) for peer in (HOST_0, HOST_1))
    caller = Session.call(calling, HOST_1)
    monkeypatch.setattr("hushgrid.transport.session.X25519PrivateKey", PublicHalfOnly)
    eavesdropper = Session.answer(called, HOST_0, caller.greeting)
    caller.welcomed(calling, eavesdropper.greeting)
    for sender, receiver in ((caller, eavesdropper), (eavesdropper, caller)):
        sender.queue(b"a masked bid")
        with pytest.raises(Rejected, match="forged"):
            receiver.open(sender.next_part(), 1000)


def test_bids_that_are_lost_after_a_pass_was_joined_are_not_read_again():
    """The equipment has moved on, so new bids would give setpoints that the record does not count on."""
    cluster = cluster_for(steady(10, 1))  # with a period, the gate would be reason enough to refuse
    disk = cluster.disks[HOST]

    def lose_the_bids(peer, moment):
        if (peer, moment) != (HOST, "after saving passes"):
            return
        cluster.on_moment = lambda *_: None
        cluster.kill(cluster.coordinators[0], down_s=0.5)  # so that there is another pass to join
        cluster.kill(HOST, down_s=0.1)
        disk.become({key: entry for key, entry in disk.entries.items() if key != ("bids", 0)})

    cluster.on_moment = lose_the_bids
    cluster.run()
    assert ("passes", 0) in disk.entries and ("bids", 0) not in disk.entries
    assert all(act.setpoints.stale_for.all() for act in cluster.acts if act.host == HOST.number)


@pytest.mark.parametrize(("kind", "interval"), [("bids", 8), ("setpoints", 7)])
def test_a_whole_journal_entry_under_another_name_is_not_believed(tmp_path, kind, interval):
    journal = FileJournal(tmp_path, None)
    journal.save("bids", 7, b"the bids")
    shutil.copy(tmp_path / "bids" / "7", tmp_path / kind / str(interval))
    with pytest.raises(Damaged, match=f"{kind}/{interval}"):
        journal.load(kind, interval)
