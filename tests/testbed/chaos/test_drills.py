"""Single faults in the middle of a clearing, on real processes.

benchmarks/clearing/drills.py times the same ones.
"""

from pathlib import Path

import pytest

from benchmarks.clearing.drills import INTERVALS_A_DRILL, drill, drills
from hushgrid_testbed.cluster.prepare import Options
from tests.testbed.chaos.support import small_campaign


@pytest.mark.processes(minutes=2)
def test_no_single_fault_costs_the_interval_that_it_hits(tmp_path: Path) -> None:
    with small_campaign(tmp_path, 4 * INTERVALS_A_DRILL, Options(9, 2, "etcd"), delay_ms=10) as campaign:
        campaign.start()
        blows = dict(drills(campaign))
        outcomes = {name: drill(campaign, blow) for name, blow in blows.items()}
        report = campaign.finish()
    assert report.ok, report.findings
    assert report.check.stale == {}
    assert outcomes["leader killed"].hosts_left_out == set()
    assert outcomes["2% of hosts killed"].hosts_left_out <= set(blows["2% of hosts killed"].victims)
    assert outcomes["a third of hosts cut off"].hosts_left_out == set(
        blows["a third of hosts cut off"].victims
    )
    cut_off = [campaign.launcher.programs[name].agents for name in blows["a third of hosts cut off"].victims]
    assert len(outcomes["a third of hosts cut off"].record.left_out) == sum(map(len, cut_off))
    assert outcomes["one-way cut"].hosts_left_out == set()
