"""A node that is killed at a step of the preparation or the clearing costs no interval, and no other home.

`hushgrid chaos --kinds ambush` draws from all the steps. These are the ones at which most is held in memory.
"""

import dataclasses

import numpy as np
import pytest

from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.chaos.conditions import Ambush
from hushgrid_testbed.chaos.storms import LEADER, Blow
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario

HOMES = 12
CONCENTRATORS = ("concentrator-0", "concentrator-1")


def kill(step, *nodes, lasts_intervals=0):
    return Blow("ambush", nodes, lasts_intervals=lasts_intervals, ambush=Ambush(nodes, step))


BLOWS = {
    "servers": [
        kill("AskCellSums", "auditor-0"),
        kill("AskOpening", "auditor-0"),
        kill("SealsShown", "coordinator-0"),
        kill("Proofs", *CONCENTRATORS, lasts_intervals=1),
    ],
    "the rest": [
        kill("Ready", "host-3"),
        Blow("rotate", (LEADER,), lasts_intervals=1, ambush=Ambush(CONCENTRATORS, "Ready")),
        Blow("ambush", ("broker-2",), ambush=Ambush(CONCENTRATORS, "Begin")),
        kill("Ready", *CONCENTRATORS),
    ],
}


@pytest.mark.processes(minutes=2)
@pytest.mark.parametrize("whom", BLOWS)
def test_every_interval_is_fresh_with_every_other_home_in_it(tmp_path, whom):
    (tmp_path / "scenario").mkdir()
    generate(tmp_path / "scenario", Recipe(HOMES, 4, intervals=20))
    host = np.minimum(np.arange(HOMES + 4, dtype=np.int32), HOMES)
    scenario = dataclasses.replace(load_scenario(tmp_path / "scenario"), host=host)
    options = Options(brokers=4, concentrators=2, cell_hosts=6, period_s=4.0, deadline_s=30.0)
    with Campaign(scenario, tmp_path / "run", options, print) as campaign:
        campaign.start()
        for blow in BLOWS[whom]:
            interval = campaign.strike(blow).interval
            assert campaign.injector.caught
            campaign.wait_until(lambda: campaign.injector.calm)
            campaign.launcher.wait_for(interval)
        report = campaign.finish()
    assert report.ok, report.findings
    assert all(each.status == "fresh" and {*each.left_out} <= {3} for each in campaign.launcher.records)
