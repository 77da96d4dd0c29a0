"""Each aimed kind of blow really lands, on real processes, and no promise is broken."""

import dataclasses
from pathlib import Path

import pytest

from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.chaos.storms import LEADER, Blow
from hushgrid_testbed.chaos.witness import acts_folder, read_acts
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.placement import place_agents, with_a_host_of_homes
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.testbed.chaos.support import small_campaign

_HOSTS = 5


@pytest.mark.processes(minutes=3)
@pytest.mark.parametrize("victims", [(LEADER,), ("ledger-0", "ledger-1")], ids=["leader", "quorum"])
def test_a_record_caught_by_an_outage_at_the_commit_is_never_taken_as_fresh(
    tmp_path: Path, victims: tuple[str, ...]
) -> None:
    options = Options(4, 1, "sqlite" if LEADER in victims else "etcd", deadline_s=4.0, period_s=1.0)
    with small_campaign(tmp_path, 30, options) as campaign:
        campaign.start()
        struck = campaign.strike(Blow("outage", victims, lasts_s=8.0))
        campaign.wait_until(lambda: campaign.injector.calm)
        report = campaign.finish()
    assert report.ok, report.findings
    assert campaign.injector.caught
    acts = [act for act in read_acts(acts_folder(campaign.launcher.run, "host-0")) if act.at > struck.at + 1]
    assert acts[0].setpoints.stale_for.all()


@pytest.mark.processes(minutes=3)
def test_damage_a_misdeed_and_a_new_key_cost_no_interval(tmp_path: Path) -> None:
    (tmp_path / "scenario").mkdir()
    generate(tmp_path / "scenario", Recipe(300, intervals=60))
    scenario = load_scenario(tmp_path / "scenario")
    host = with_a_host_of_homes(scenario.generator, place_agents(scenario, _HOSTS))
    with Campaign(dataclasses.replace(scenario, host=host), tmp_path / "run", Options()) as campaign:
        launcher = campaign.launcher
        [liar] = campaign.home_hosts
        campaign.start()
        for blow in (
            Blow("misbehave", (liar,), lasts_intervals=3, misdeed="short_arrays"),
            Blow("rotate", (LEADER,), lasts_intervals=1),
            Blow("damage", ("host-0", "host-1", "coordinator-0")),
        ):
            damaged = campaign.strike(blow).damaged
            campaign.wait_until(lambda: campaign.injector.calm)
        report = campaign.finish()
    assert report.ok, report.findings
    assert report.check.feasible_but_stale == []
    dropped = [line for line in read_lines(launcher.run.log("coordinator-0")) if line["event"] == "dropped"]
    assert ("impossible_bid", liar) in {(line["reason"], line["peer"]) for line in dropped}
    assert len(launcher.prepared.provisioned.directory.revoked) == 1
    assert any(damaged.values())


@pytest.mark.parametrize("damaged", [b'{"health":{"meading":true}}', b'{"health":{"leading":"\xff"}}', b"[]"])
def test_the_injector_finds_a_leader_although_it_has_damaged_its_health_file(
    tmp_path: Path, damaged: bytes
) -> None:
    with small_campaign(tmp_path, 1, Options(hosts=2)) as campaign:
        disk = campaign.launcher.run.disk("coordinator-0")
        disk.mkdir(parents=True, exist_ok=True)
        (disk / "health.json").write_bytes(damaged)
        assert campaign.injector.leader() == "coordinator-0"
