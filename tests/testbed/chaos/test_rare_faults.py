"""Faults that a campaign draws only now and then, each of which once broke a promise."""

from pathlib import Path

import pytest

from hushgrid_testbed.chaos.storms import LEADER, Blow, of_role
from hushgrid_testbed.chaos.witness import true_time
from hushgrid_testbed.cluster.prepare import Options
from tests.testbed.chaos.support import small_campaign

pytestmark = pytest.mark.processes

_HOUR_S = 3600.0


def test_a_clock_that_jumps_ahead_neither_expires_devices_nor_uses_up_the_future(tmp_path: Path) -> None:
    with small_campaign(tmp_path, 8, Options(4, deadline_s=4.0, period_s=4.0)) as campaign:
        hosts = of_role(campaign.names, "host")
        campaign.start()
        campaign.launcher.wait_for(1)
        campaign.strike(Blow("clock", ("host-0", "coordinator-0"), lasts_s=1e9, jump_s=_HOUR_S))
        campaign.launcher.wait_for(2)
        struck = campaign.strike(Blow("kill", hosts[1:], lasts_s=1e9))
        campaign.wait_until(lambda: true_time() > struck.at + 5)
        report = campaign.finish()
    assert report.ok, report.findings


def test_a_leader_that_no_host_can_reach_gives_up_the_lead(tmp_path: Path) -> None:
    with small_campaign(tmp_path, 10, Options(4, 2, deadline_s=60.0), delay_ms=10) as campaign:
        campaign.start()
        campaign.strike(Blow("cut", (LEADER,), lasts_s=1e9, peers=of_role(campaign.names, "host")))
        campaign.launcher.wait_for(campaign.clients.newest + 2)
        report = campaign.finish()
    assert report.ok, report.findings
    assert report.check.stale == {}
