"""How long a host may fall silent depends on how long the pass has run."""

import numpy as np
import pytest

from hushgrid.coordinator.watch import Patience, Watch


@pytest.mark.parametrize(
    ("silent_from_s", "silent_s", "lost"), [(0.0, 1.2, {0}), (15.0, 2.0, set()), (15.0, 7.0, {0})]
)
def test_a_long_pass_is_not_lost_to_one_slow_step(silent_from_s: float, silent_s: float, lost: set[int]):
    hosts = range(4)
    watch, given_up = Watch(np.full(4, 600, np.int32), 50, hosts, Patience(1.0, frozenset()), 0.0), set()
    watch.expect(hosts, 0.0)
    for now in np.arange(0.0, silent_from_s + silent_s, 0.05).tolist():
        for host in hosts[1:] if now > silent_from_s else hosts:
            watch.heard(host, now, done=False)
        given_up.update(watch.give_up(now))
    assert given_up == lost
