"""Many intervals with no quorum, or no coordinator, while gates go on closing by the clock."""

from pathlib import Path

import pytest

from hushgrid.market.setpoints import Setpoints
from hushgrid_testbed.chaos.storms import Blow
from hushgrid_testbed.chaos.witness import acts_folder, read_acts
from hushgrid_testbed.cluster.prepare import Options
from tests.testbed.chaos.support import small_campaign

_HOSTS, _INTERVALS, _EXPIRE_AFTER = 4, 70, 12
_PERIOD_S = 1.0
"""The two cases take 1.3 s of CPU an interval. At 0.6 s two cores never catch up, and at 0.8 s only just."""
_NO_COORDINATOR = Blow("kill", ("coordinator-0",), lasts_s=1e9)
_NO_QUORUM = Blow("cut", ("ledger-0", "ledger-1"), lasts_s=1e9, peers=("ledger-1", "ledger-2"))


@pytest.mark.processes(minutes=3)
@pytest.mark.parametrize("blow", [_NO_COORDINATOR, _NO_QUORUM], ids=["no coordinator", "no quorum"])
def test_devices_hold_then_expire_and_each_missed_interval_gets_a_stale_record(
    tmp_path: Path, blow: Blow
) -> None:
    options = Options(
        _HOSTS, 1, "etcd" if blow is _NO_QUORUM else "sqlite", deadline_s=8.0, period_s=_PERIOD_S
    )
    with small_campaign(tmp_path, _INTERVALS, options) as campaign:
        launcher = campaign.launcher

        def told(host: int) -> list[Setpoints]:
            return [act.setpoints for act in read_acts(acts_folder(launcher.run, f"host-{host}"))]

        def last_told(wanted: str) -> bool:
            last = [told(host)[-1:] for host in range(_HOSTS)]
            if wanted == "fresh":
                return all(one and not one[0].stale_for.any() for one in last)
            return all(one[0].expired.all() for one in last)

        campaign.start()
        campaign.wait_until(lambda: last_told("fresh"))
        campaign.strike(blow)
        campaign.wait_until(lambda: last_told("expired"))
        last_committed, last_missed = (
            campaign.clients.newest,
            min(told(h)[-1].interval for h in range(_HOSTS)),
        )
        report = campaign.finish()

    assert report.ok, report.findings
    assert last_missed >= last_committed + _EXPIRE_AFTER
    # The record after the last one may have been on its way into the ledger.
    missed = launcher.records[last_committed + 2 : last_missed + 1]
    assert {(record.status, record.reason) for record in missed} == {("stale", "deadline")}
    assert launcher.records[-1].status == "fresh"
    for host in range(_HOSTS):
        unprompted = [setpoints for setpoints in told(host) if setpoints.hash is None]
        assert any(not setpoints.expired.all() for setpoints in unprompted)
        assert not told(host)[-1].stale_for.any()
