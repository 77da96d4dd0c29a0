"""One home made every interval stale by never answering (S2) or by spoiling a canary (S3), or slow (S5)."""

from concurrent.futures import Future

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import FreezeBids
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import LEADER, clearing_s, health, outcomes, sending_through, steady
from tests.protocol.simulated.support import cluster_for

BAD = Peer("host", 9)
INTERVALS = 3


def play(wrap, playing: list, left_out=frozenset({BAD.number})):
    market = steady(20, INTERVALS)
    timetable = Timetable(30.0, EPOCH + 1, 25.0, INTERVALS)
    playing.append(cluster := cluster_for(market, hosts=len(market.roles), timetable=timetable, wrap=wrap))
    cluster.run(limit_s=90)
    assert outcomes(cluster) == [("fresh", left_out)] * INTERVALS
    return cluster


def named(cluster) -> dict[int, str]:
    return {host.host: host.complaint for host in health(cluster).hosts if host.complaint}


@pytest.mark.parametrize("withheld", [m.Present, m.Report])
def test_a_home_that_sends_heartbeats_and_never_answers(withheld):
    playing, heartbeats = [], []

    def beat(world, pass_id):
        if heartbeats[-1].pass_id == pass_id:
            world.send([LEADER], heartbeats[-1])
            playing[0].network.after(0.05, lambda: beat(world, pass_id))

    def send(world, peer, message):
        if isinstance(message, withheld):
            return
        world.send([peer], message)
        if peer == LEADER and type(message).__name__ in ("Heartbeat", "Progress"):
            heartbeats.append(message)
            if len(heartbeats) == 1 or heartbeats[-2].pass_id != message.pass_id:
                beat(world, message.pass_id)

    # Once it has sent its masked input it is recovered from that, and the interval needs no other pass.
    cluster = play(sending_through(BAD, send), playing, {BAD.number} if withheld is m.Present else set())
    assert named(cluster) == {BAD.number: "overdue"}
    assert max(clearing_s(cluster)[1:]) < 1


def test_a_home_that_spoils_a_canary():
    def send(world, peer, message):
        if isinstance(message, m.Shares) and message.phase == "secret":
            totals = m.view(message.totals, np.int64, len(message.edges) // 4, -1).copy()
            totals[:, -1] += 1 << 40
            message = replace(message, totals=m.pack(totals))
        world.send([peer], message)

    cluster = play(sending_through(BAD, send), [])
    assert named(cluster) == {BAD.number: "spoiled_the_total"}
    assert health(cluster).guilty == [BAD.number]


def test_a_host_whose_bid_read_hangs():
    class Hanging(Relay):
        hung = False

        def submit(self, work):
            self.hung |= isinstance(work.args[0], FreezeBids)
            return Future() if self.hung else super().submit(work)

    cluster = play(lambda peer, world, build: build(Hanging(world) if peer == BAD else world), [])
    assert clearing_s(cluster)[0] < 3 and max(clearing_s(cluster)[1:]) < 1
    assert named(cluster) == {BAD.number: "bids_or_disk_hang"}


def test_a_host_with_a_thin_uplink():
    """Its frames to each neighbour get through one at a time, each just before it would be thought dead."""
    playing, free_at = [], {}

    def send(world, peer, message):
        if peer.role == "coordinator":
            return world.send([peer], message)
        free_at[peer] = max(free_at.get(peer, 0), world.now()) + 1.5 * isinstance(message, m.Shares) + 1e-6
        playing[0].network.after(free_at[peer] - world.now(), lambda: world.send([peer], message))

    cluster = play(sending_through(BAD, send), playing)
    assert clearing_s(cluster)[0] < 3 and max(clearing_s(cluster)[1:]) < 1
    assert named(cluster) == {BAD.number: "slow_to_send"}
