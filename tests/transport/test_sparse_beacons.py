"""Which beacons go on the sparse subject, and what a host makes of them, on a clock that is moved by hand."""

import math
from itertools import pairwise
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from hushgrid.transport.beacon import BEACON_EVERY_S, Beacon, BrokerTrial, SparseBeacons

BROKER = "north:7200"


def sparse_ones(may_rest_s, beat_s=BEACON_EVERY_S):
    """Returns the time and the rest of each, in five minutes."""
    chooser = SparseBeacons()
    beats = [(at := n * beat_s, *chooser.beat(at, may_rest_s(at))) for n in range(int(300 / beat_s))]
    return [(at, rest_s) for at, is_sparse, rest_s in beats if is_sparse]


@pytest.mark.parametrize("beat_s", [2.5, 2.63, 2.75])
@pytest.mark.parametrize("alert_at", [-10.0, 7.0, 50.0, 251.3])
def test_each_comes_when_the_last_said_and_none_is_skipped_once_the_rest_is_over(alert_at, beat_s):
    sent = sparse_ones(lambda at: alert_at - at, beat_s)
    for (at, rest_s), (next_at, _) in pairwise(sent):
        assert next_at - at <= rest_s + beat_s + 1e-9 < 45
        assert at + rest_s < max(at, alert_at - BEACON_EVERY_S) + 1
    assert len([at for at, _ in sent if at < alert_at - BEACON_EVERY_S]) <= 2 + max(0, alert_at) / 38


def test_a_rest_ends_at_the_next_beacon_if_the_gate_is_brought_forward():
    assert sparse_ones(lambda at: 1000.0 if at < 12 else -math.inf)[:3] == [(0, 39), (12.5, 0), (15, 0)]


def doubted_after_s(beacon, *, may_rest=True):
    client = Mock(server=BROKER)
    client.clock.now.return_value = 0.0
    trial = BrokerTrial(client, may_rest=may_rest)
    trial.heard_beacon(b"subject", msgpack.encode(beacon))
    while not client.check.called:
        client.clock.now.return_value += max(0.01, trial.tick(leads=False))
    assert not trial.wants_few
    return round(client.clock.now(), 1)


def test_only_a_host_at_the_senders_broker_rests_and_never_for_long():
    assert doubted_after_s(Beacon(BROKER, 1, True, 20)) == 23.5
    assert doubted_after_s(Beacon(BROKER, 1, True, 10**9)) == 42.5
    assert doubted_after_s(Beacon(BROKER, 1, True, 20), may_rest=False) == 3.5
    assert doubted_after_s(Beacon("south:7200", 1, True, 20)) == 3.5
    assert doubted_after_s([BROKER, 1, True]) == 3.5
