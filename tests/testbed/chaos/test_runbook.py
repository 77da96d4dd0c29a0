"""The cases of docs/runbook.md in which the ledger itself is lost, followed on real processes."""

import json
import shutil
from pathlib import Path

import pytest

from hushgrid.services.auditor.note import note_of
from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.chaos.storms import Blow
from hushgrid_testbed.cluster.prepare import Options
from tests.testbed.chaos.support import small_campaign
from tests.testbed.cluster.runs import hushgrid

pytestmark = pytest.mark.processes(minutes=2)

_PACED = Options(4, deadline_s=30.0, period_s=1.0)
_ENOUGH_INTERVALS = 600
_COORDINATOR = ("coordinator-0",)


def status_says(campaign: Campaign, words: str) -> bool:
    health = json.loads(hushgrid("status", campaign.launcher.run.config("coordinator-0"), "--json").stdout)
    return any(words in problem["message"] for problem in health["problems"])


def boot_the_auditors_machine(campaign: Campaign) -> None:
    """While it is down. Otherwise it remembers its newest record, whatever becomes of its disk."""
    note_of(campaign.launcher.run.config("auditor-0")).unlink()


def clears_with_everyone(campaign: Campaign, after: int) -> None:
    def cleared() -> bool:
        campaign.launcher.poll()
        later = campaign.launcher.records[after + 1 :]
        return any(record.status == "fresh" and not len(record.left_out) for record in later)

    campaign.wait_until(cleared)


def test_a_lost_ledger_is_healed_from_hosts_or_else_waits_for_a_backup(tmp_path: Path) -> None:
    with small_campaign(tmp_path, _ENOUGH_INTERVALS, _PACED) as campaign:
        launcher, backup = campaign.launcher, tmp_path / "backup.db"
        config = launcher.run.config("coordinator-0")
        campaign.start()
        launcher.wait_for(3)
        # The ledger shows a record before any host has it, and a wipe just then takes the only copy.
        campaign.wait_until((launcher.run.journal(0) / "record" / "3").exists)
        campaign.strike(Blow("wipe", _COORDINATOR))
        campaign.heal()
        clears_with_everyone(campaign, after=campaign.clients.newest + 1)
        assert hushgrid("ledger", "backup", config, "--out", backup).returncode == 0

        for host in range(launcher.hosts):  # as a bounded journal does in time
            (launcher.run.journal(host) / "record" / "0").unlink()
        campaign.strike(Blow("wipe", (*_COORDINATOR, "auditor-0")))  # its log has every record too
        boot_the_auditors_machine(campaign)
        campaign.heal()
        campaign.wait_until(lambda: status_says(campaign, "but not 0; restore a backup"))
        campaign.strike(Blow("kill", _COORDINATOR, lasts_s=1e9))
        assert hushgrid("ledger", "restore", backup, "--into", config).returncode == 0
        campaign.heal()
        clears_with_everyone(campaign, after=campaign.clients.newest + 1)
        assert hushgrid("ledger", "verify", config, "--expect", launcher.records[3].hash).returncode == 0


def test_a_host_on_another_chain_is_named_and_kept_out_until_its_journal_is_set_aside(tmp_path: Path) -> None:
    with small_campaign(tmp_path, _ENOUGH_INTERVALS, _PACED) as campaign:
        launcher = campaign.launcher
        others = tuple(name for name in campaign.names if name != "host-0")
        campaign.start()
        campaign.strike(Blow("copy", others))
        campaign.heal()
        clears_with_everyone(campaign, after=campaign.clients.newest + 2)
        campaign.strike(Blow("kill", ("host-0",), lasts_s=1e9))
        campaign.strike(Blow("rollback", others))
        boot_the_auditors_machine(campaign)
        forgotten = campaign.clients.newest
        campaign.wait_until(lambda: campaign.clients.newest > forgotten + 2)
        launcher.records.clear()
        campaign.heal()

        campaign.wait_until(lambda: status_says(campaign, "host 0 is on another chain"))
        record = launcher.wait_for(campaign.clients.newest + 2)
        assert set(launcher.programs["host-0"].agents) <= set(record.left_out) or record.status == "stale"
        assert status_says(campaign, "host 0 is on another chain")

        campaign.strike(Blow("kill", ("host-0",), lasts_s=1e9))
        shutil.move(launcher.run.journal(0), tmp_path / "forked-journal")
        campaign.heal()
        clears_with_everyone(campaign, after=campaign.clients.newest)
        assert not status_says(campaign, "another chain")
