"""How long a host may fall silent depends on how wide the pass is, and how long it has run."""

import numpy as np
import pytest

from hushgrid.protocol.coordinator.failure_detector import FailureDetector, Timeouts


@pytest.mark.parametrize(
    ("columns", "silent_from_s", "silent_s", "lost"),
    [
        (50, 0.0, 1.2, {0}),
        (50, 15.0, 2.0, set()),
        (50, 15.0, 7.0, {0}),
        (1900, 0.0, 4.0, set()),
        (1900, 0.0, 11.0, {0}),
    ],
)
def test_a_heavy_pass_is_not_lost_to_one_slow_step(
    columns: int, silent_from_s: float, silent_s: float, lost: set[int]
):
    hosts = range(32)
    watch, given_up = (
        FailureDetector(np.full(32, 600, np.int32), columns, hosts, Timeouts(1.0, {}), 0.0),
        set(),
    )
    watch.expect(hosts, 0.0, timeout_s=2.0, rounds=3)
    for now in np.arange(0.0, silent_from_s + silent_s, 0.05).tolist():
        for host in hosts[1:] if now > silent_from_s else hosts:
            watch.heard(host, now, done=False)
        given_up.update(host for host, _ in watch.give_up(now))
    assert given_up == lost
