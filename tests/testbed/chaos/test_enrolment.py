"""Homes join and leave a running cluster, and no node is restarted."""

import dataclasses
from pathlib import Path

import numpy as np
import pytest

from hushgrid.market.setpoints import Setpoints
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.check.evidence import Acts, Terms
from hushgrid_testbed.check.judge import judge
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.scenario.scenario import Settings, load_scenario, write_scenario

_GENERATORS, _FOUNDERS, _AGENTS, _HOSTS, _INTERVALS = 60, 260, 360, 6, 40


@pytest.mark.processes
def test_homes_join_and_leave_between_intervals(tmp_path: Path) -> None:
    numbers = np.arange(_AGENTS, dtype=np.int32)
    sampled = sample_bids(Recipe(_AGENTS - _GENERATORS, _GENERATORS, _INTERVALS))
    # Generators come first, so that the newcomers, who have the highest numbers, are homes.
    bids = [dataclasses.replace(each, agent=numbers[::-1][each.agent]) for each in sampled]
    generator, founding = numbers < _GENERATORS, numbers < _FOUNDERS
    staying = generator | (numbers % 7 > 0)
    settings = Settings(name="growing", intervals=_INTERVALS, price_floor=PRICE_FLOOR, price_cap=PRICE_CAP)
    (tmp_path / "scenario").mkdir()
    write_scenario(tmp_path / "scenario", settings, generator, bids, numbers % _HOSTS, None)

    with Launcher(load_scenario(tmp_path / "scenario"), tmp_path / "run", Options()) as launcher:
        provisioned = launcher.prepared.provisioned
        whole = dataclasses.replace(
            provisioned.directory.fleet, version=2, cohort=(~founding).astype(np.int32)
        )
        founders = {
            key: getattr(whole, key)[founding]
            for key in ("host", "generator", "active", "cohort", "rating_kw")
        }
        provisioned.publish_fleet(dataclasses.replace(whole, version=1, **founders))
        launcher.start()
        record = launcher.wait_for(1)
        for fleet in (whole, dataclasses.replace(whole, version=3, active=staying)):
            provisioned.publish_fleet(fleet)
            while record.homes_enrolled != fleet.homes.sum():
                record = launcher.wait_for(record.interval + 1)
        launcher.finish()

    records = launcher.records
    enrolled = {int(agents.sum()) - _GENERATORS: agents for agents in (founding, whole.active, staying)}
    journals = [FileJournal(launcher.run.journal(host), None) for host in range(_HOSTS)]
    verdict = judge(
        Terms(
            generator,
            _INTERVALS,
            PRICE_FLOOR,
            PRICE_CAP,
            enrolled=lambda n: enrolled[records[n].homes_enrolled],
        ),
        [record.to_json() for record in records],
        lambda n: bids[n].select(enrolled[records[n].homes_enrolled][bids[n].agent]),
        lambda n: Acts.from_journals([Setpoints.from_bytes(j.load("setpoints", n)) for j in journals]),
    )
    assert verdict.ok, list(map(str, verdict.findings))
    assert not launcher.nodes.deaths and not verdict.stale
    assert list(dict.fromkeys(record.homes for record in records)) == list(enrolled)
