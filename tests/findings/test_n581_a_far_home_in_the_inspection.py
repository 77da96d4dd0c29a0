"""N581: a home with a round trip of 600 ms was left out in the inspection. Times are virtual."""

import numpy as np
import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.timeouts import ONE_HOME_EXTRA_S, SILENCE_S
from tests.findings.simulated import clearing_s, outcomes, sending_through
from tests.protocol.simulated.test_slow_hosts import ALL_IN, INTERVALS, ODD, ODD_OUT, fleet_with, some_homes

ROUND_TRIP_S = 0.6


def played(delays_s, otherwise_s=ROUND_TRIP_S):
    def send(world, peer, message):
        cluster.network.after(delays_s.get(type(message), otherwise_s), lambda: world.send([peer], message))

    agents = fleet_with(some_homes(1)).setup.fleet.agents
    rated = {"rating_kw": np.full(agents, 1e5)}
    cluster = fleet_with(some_homes(1), wrap=sending_through(ODD, send), fleet=rated)
    cluster.run()
    return cluster


@pytest.mark.parametrize(
    "round_trips",
    [
        {m.CommitmentReply: 2},
        {m.ProofReply: 2},
        {m.CommitmentReply: 3, m.ProofReply: 3},
        {m.Report: 4},  # behind the copies of its proof
    ],
    ids=lambda trips: "+".join(kind.__name__ for kind in trips),
)
def test_a_far_home_is_never_left_out_although_its_long_replies_take_several_round_trips(round_trips):
    cluster = played({kind: trips * ROUND_TRIP_S for kind, trips in round_trips.items()})
    assert outcomes(cluster) == [ALL_IN] * INTERVALS


@pytest.mark.parametrize("kind", [m.CommitmentReply, m.ProofReply])
def test_a_home_that_falls_silent_in_the_inspection_gets_only_half_of_its_extra_time(kind):
    cluster = played({kind: 20.0}, otherwise_s=0.0)
    assert outcomes(cluster) == [ODD_OUT] * INTERVALS
    assert max(clearing_s(cluster)) < 2 * SILENCE_S + ONE_HOME_EXTRA_S / 2
