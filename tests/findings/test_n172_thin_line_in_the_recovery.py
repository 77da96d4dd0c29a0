"""N172: a home on a thin line had no time to send its rows in the recovery."""

import msgspec
import pytest

from hushgrid.protocol import messages as m
from tests.findings.simulated import outcomes, sending_through
from tests.protocol.simulated.test_slow_hosts import ALL_IN, INTERVALS, ODD, fleet_with, some_homes

NOT_YET_KNOWN = pytest.mark.xfail(
    strict=True, reason="N172: in its first pass it looks like one that dawdles"
)


@pytest.mark.parametrize(
    ("at_first_kbit_s", "then_kbit_s"),
    [(500, 500), (310, 310), (500, 285), pytest.param(285, 285, marks=NOT_YET_KNOWN)],
)
def test_a_home_whose_messages_queue_on_a_thin_line_is_never_left_out(at_first_kbit_s, then_kbit_s):
    """A line of 500 kbit/s carries less than that, since packets have headers and some are sent twice."""
    free_at, replies = 0.0, []

    def send(world, peer, message):
        nonlocal free_at
        now, kbit_s = cluster.network.now, then_kbit_s if cluster.interval else at_first_kbit_s
        free_at = max(free_at, now) + 8 * len(msgspec.msgpack.encode(message)) / (1000 * kbit_s)
        replies.append(isinstance(message, m.RecoveryReply))
        cluster.network.after(free_at - now, lambda: world.send([peer], message))

    cluster = fleet_with(some_homes(1), wrap=sending_through(ODD, send))
    cluster.run()
    assert any(replies) and outcomes(cluster) == [ALL_IN] * INTERVALS
