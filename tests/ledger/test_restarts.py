"""A replica of the auditor notices when the quorum behind its etcd member may be on old disks."""

from unittest.mock import Mock

import pytest

from hushgrid.ledger.audit.restarts import Restarts
from hushgrid.protocol.ledger import Unavailable

METRICS = {
    "running": "process_start_time_seconds 1\netcd_server_has_leader 1\n",
    "cut off": "process_start_time_seconds 1\netcd_server_has_leader 0\n",
    "restarted": "process_start_time_seconds 2\netcd_server_has_leader 1\n",
}


class Members:
    """Stands for a gateway that keeps one connection to the first of three."""

    endpoints = "own", "second", "third"
    member = connection = "own"

    def __init__(self):
        self.states = dict.fromkeys(self.endpoints, "running")
        self.asked = []

    def metrics(self, member):
        self.asked.append(member)
        if self.states[member] == "down":
            raise Unavailable
        return METRICS[self.states[member]]


@pytest.mark.parametrize(
    ("second", "third", "is_a_break"),
    [
        ("restarted", "restarted", True),
        ("restarted", "down", True),
        ("cut off", "restarted", True),
        ("running", "restarted", False),
        ("running", "down", False),
        ("down", "down", False),
    ],
)
def test_after_a_sleep_it_needs_a_majority_that_has_kept_running(monkeypatch, second, third, is_a_break):
    clock, members = Mock(), Members()
    monkeypatch.setattr("hushgrid.ledger.audit.restarts.time", clock)
    restarts = Restarts(members)
    clock.time.return_value = 0.0
    assert restarts.may_have_restarted()
    members.asked.clear()
    clock.time.return_value = 1.0
    assert not restarts.may_have_restarted() and not members.asked
    members.states |= {"second": second, "third": third}
    clock.time.return_value = 5.0
    assert restarts.may_have_restarted() == is_a_break
    clock.time.return_value = 10.0
    assert not restarts.may_have_restarted()
