"""One home made every interval stale by never answering (S2) or by spoiling a canary (S3), or slow (S5)."""

from concurrent.futures import Future

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import FreezeBids
from hushgrid.protocol.timeouts import ONE_HOME_EXTRA_S
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import clearing_s, health, outcomes, sending_through, steady
from tests.protocol.simulated.support import cluster_for

BAD = Peer("host", 9)
INTERVALS = 3
ONE_STEP_S = 1.6
"""Virtual seconds: a patience, the rounds before it begins, and the rest of the interval."""


def play(wrap, playing: list, left_out=frozenset({BAD.number})):
    market = steady(20, INTERVALS)
    timetable = Timetable(30.0, EPOCH + 1, 25.0, INTERVALS)
    playing.append(cluster := cluster_for(market, hosts=len(market.roles), timetable=timetable, wrap=wrap))
    cluster.run(limit_s=90)
    assert outcomes(cluster) == [("fresh", left_out)] * INTERVALS
    assert [record.passes for record in cluster.ledger.records] == [1] * INTERVALS
    return cluster


def named(cluster) -> dict[int, str]:
    return {host.host: host.complaint for host in health(cluster).hosts if host.complaint}


def never_answering(withheld):
    def send(world, peer, message):
        if isinstance(message, withheld):
            message = m.Refusal(message.pass_id, "not_caught_up", 0)  # the leader expects that to pass
        world.send([peer], message)

    # Once it has sent its masked input it is recovered from that, and the interval needs no other pass.
    return play(sending_through(BAD, send), [], {BAD.number} if withheld is m.Present else set())


@pytest.mark.parametrize("withheld", [m.Present, m.Report])
def test_a_home_that_keeps_talking_and_never_answers(withheld):
    cluster = never_answering(withheld)
    assert named(cluster) == {BAD.number: "refused"}
    assert max(clearing_s(cluster)) < ONE_STEP_S + ONE_HOME_EXTRA_S * (withheld is m.Present)


def test_a_home_that_spoils_a_canary():
    def send(world, peer, message):
        if isinstance(message, m.Shares) and message.phase == "secret":
            totals = m.view(message.totals, np.int64, len(message.edges) // 4, -1).copy()
            totals[:, -1] += 1 << 40
            message = replace(message, totals=m.pack(totals))
        world.send([peer], message)

    cluster = play(sending_through(BAD, send), [], set())  # the spoiled edges come off, and it has others
    assert named(cluster) == {BAD.number: "disputed_a_sum"}
    assert audit(cluster) == []


def hanging():
    class Hanging(Relay):
        hung = False

        def submit(self, work):
            self.hung |= isinstance(work.args[0], FreezeBids)
            return Future() if self.hung else super().submit(work)

    return play(lambda peer, world, build: build(Hanging(world) if peer == BAD else world), [])


def test_a_host_whose_bid_read_hangs():
    cluster = hanging()
    assert max(clearing_s(cluster)) < ONE_STEP_S + ONE_HOME_EXTRA_S
    assert named(cluster) == {BAD.number: "silent"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N45: nothing remembers a stall")
@pytest.mark.parametrize("withheld", [m.Present, m.Report, None], ids=["Present", "Report", "bids"])
def test_such_a_home_costs_under_a_second_from_its_second_interval_on(withheld):
    first_s, *later_s = clearing_s(never_answering(withheld) if withheld else hanging())
    assert max(later_s) < 1
    assert withheld or first_s < 3


def test_a_host_with_a_thin_uplink():
    """Its frames to each neighbour get through one at a time, a second and a half apart."""
    playing, free_at = [], {}

    def send(world, peer, message):
        if peer.role == "coordinator":
            return world.send([peer], message)
        free_at[peer] = max(free_at.get(peer, 0), world.now()) + 1.5 * isinstance(message, m.Shares) + 1e-6
        playing[0].network.after(free_at[peer] - world.now(), lambda: world.send([peer], message))

    cluster = play(sending_through(BAD, send), playing, set())  # it has no route, and is asked for its mass
    assert max(clearing_s(cluster)) < 1
    assert named(cluster) == {}
