"""A host whose clock jumps between a record's arrival and the act holds, marked stale (N542)."""

import pytest

from tests.findings.wrong_clocks import Clocks, gate_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N542: it can't tell a jump from a suspension")
def test_it_takes_its_setpoints_once_it_knows_the_time(monkeypatch):
    clocks = Clocks(monkeypatch, 1)
    cluster, host = clocks.cluster, clocks.cluster.hosts[2]

    def jump(peer, moment):
        if (peer, moment) == (host, "after saving record"):
            clocks.step([host], 3600.0)

    cluster.on_moment = jump
    clocks.play_to(gate_s(0.9))
    assert [act for act in cluster.acts if act.host == host.number and not act.setpoints.stale_for.any()]
