"""Whatever befalls the auditor, nothing is wrong. With replicas, one loss costs no interval."""

from pathlib import Path

import pytest

from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.chaos.storms import LEADER, Blow, of_role
from hushgrid_testbed.cluster.prepare import Options
from tests.testbed.chaos.support import small_campaign

pytestmark = pytest.mark.processes(minutes=3)


def one_by_one(campaign: Campaign, blows: list[Blow]) -> None:
    campaign.start()
    for blow in blows:
        campaign.strike(blow)
        campaign.wait_until(lambda: campaign.injector.calm and campaign.launcher.stores_serve)
    assert campaign.injector.struck[-1].interval < campaign.intervals, "a blow came too late to matter"


def test_a_lone_auditor_may_be_killed_paused_cut_off_wiped_rolled_back_or_damaged(tmp_path: Path) -> None:
    lone = ("auditor-0",)
    blows = [
        Blow("copy", lone),
        Blow("kill", lone, lasts_s=0.5),
        Blow("pause", lone, lasts_s=1.0),
        Blow("cut", lone, lasts_s=1.0, peers=("coordinator-0",), way="out"),
        Blow("rollback", lone, lasts_s=0.2),
        Blow("full", lone, lasts_s=1.0),
        Blow("damage", lone, lasts_s=0.2),
        Blow("wipe", lone, lasts_s=0.2),
    ]
    with small_campaign(tmp_path, 40, Options(3, deadline_s=30.0), delay_ms=5) as campaign:
        campaign.start()
        for blow in blows:
            campaign.launcher.wait_for(campaign.clients.newest + 2)
            campaign.strike(blow)
            campaign.wait_until(lambda: campaign.injector.calm)
        report = campaign.finish()
    assert report.ok, report.findings
    assert len(report.check.stale) <= 3, "only a lost log may cost an interval"


def test_with_three_replicas_no_single_loss_costs_an_interval(tmp_path: Path) -> None:
    replicas = [(f"auditor-{number}",) for number in range(3)]
    blows = [
        *(Blow("wipe", replica, lasts_intervals=2) for replica in replicas),
        *(Blow("pause", replica, lasts_intervals=2) for replica in replicas),
        Blow("cut", replicas[0], lasts_intervals=2, peers=tuple(f"auditor_store-{n}" for n in range(3))),
        Blow("pause", ("auditor_store-0",), lasts_intervals=2),
        Blow("wipe", ("auditor_store-1",), lasts_intervals=2),
        Blow("kill", (LEADER,), lasts_intervals=2),
    ]
    with small_campaign(tmp_path, 45, Options(3, 2, auditors=3), delay_ms=5) as campaign:
        one_by_one(campaign, blows)
        report = campaign.finish()
    assert report.ok, report.findings
    assert report.check.stale == {}


def test_with_no_replica_intervals_are_stale_and_say_why(tmp_path: Path) -> None:
    with small_campaign(tmp_path, 8, Options(3, deadline_s=3.0)) as campaign:
        one_by_one(campaign, [Blow("kill", of_role(campaign.names, "auditor"), lasts_s=9.0)])
        report = campaign.finish()
    assert report.ok, report.findings
    assert "no_auditor" in report.check.stale.values()
