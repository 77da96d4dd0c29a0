"""N671: if every replica that was up was behind, a host whose clock had jumped was never told the time."""

import pytest

from tests.findings.simulated import LEADER, once_at, outcomes
from tests.findings.suspended import EVERYONE, HOST, Machines
from tests.findings.wrong_clocks import gate_s


@pytest.mark.parametrize("other", ["behind too", "down"])
@pytest.mark.parametrize("jump_s", [60.0, -60.0])
def test_the_host_takes_part_again(monkeypatch, other, jump_s):
    machines = Machines(monkeypatch, 4, auditors=2)
    machines.step(machines.cluster.auditors, -12.0)
    if other == "down":
        machines.cluster.kill(machines.cluster.auditors[1], 1e6)
    machines.play_to(gate_s(1.7))
    machines.step([HOST], jump_s)
    machines.play_to(gate_s(3.95))
    assert outcomes(machines.cluster)[2:] == [EVERYONE] * 2


def test_but_the_other_replicas_get_a_moment_to_come_back(monkeypatch):
    """N643's case, with the replica that is behind the first to be reached after the sleep."""
    machines = Machines(monkeypatch, 4, auditors=3)
    machines.step(machines.cluster.auditors[2:], -3600.0)

    def strike():
        machines.suspend([HOST, LEADER], 35.0)
        machines.step([LEADER], -35.0)
        machines.restart(machines.cluster.auditors[:2], down_s=37.0)

    once_at(machines.cluster, "sending Commit", 2, lambda: machines.network.after(0, strike))
    machines.play_to(gate_s(3.9))
    assert machines.taken_too_late == []
