"""A report carries each generator's own sealed row, and nothing about a home."""

import dataclasses

import numpy as np
import pytest

from hushgrid.consensus.seals import FleetSeals
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from tests.protocol.device.support import HOST, Stopped


def bids_reported(host: Stopped, announce: m.Announce) -> np.ndarray:
    """With the seals taken off."""
    generators = host.wiring.agents[host.wiring.generator]
    report = next(each for each in host.all(m.Report) if each.pass_id == announce.pass_id)
    rows = m.view(report.generators, np.int64, len(generators), len(announce.probes))
    seals = FleetSeals(host.fleet, FixedAuditorKeys().seal_key, announce.digest, host.fleet.generator)
    return rows - np.column_stack([seals.one_by_one(column)[generators] for column in range(rows.shape[1])])


@pytest.mark.parametrize(("generators", "own"), [(2, 0), (8, 1), (16, 2)])
def test_only_the_generators_give_a_row_and_it_is_their_bid_under_their_seal(
    generators: int, own: int
) -> None:
    host = Stopped(m.Report, generators=generators)
    announce, agents = host.all(m.Announce)[0], host.wiring.agents[host.wiring.generator]
    everyone = np.arange(host.fleet.agents)
    bids = host.cluster.bids_of(0).responses(everyone, np.array(announce.probes), host.fleet.limits)[agents]
    assert len(agents) == own
    assert np.array_equal(bids_reported(host, announce), bids)


def test_the_record_has_the_setpoints_that_the_generators_then_take() -> None:
    host = Stopped(m.Acted, generators=16)
    (taken,) = (act.setpoints for act in host.cluster.acts if act.host == HOST.number)
    for agent in host.wiring.agents[host.wiring.generator].tolist():
        taken_kw = taken.setpoint_kw[taken.agent == agent].sum()
        assert host.cluster.ledger.records[0].generators[agent] == pytest.approx(taken_kw, abs=1e-6)


def test_a_restarted_host_reports_from_its_journal_although_its_bids_have_changed() -> None:
    host = Stopped(m.Report, generators=8)
    first, bids = host.all(m.Announce)[0], host.cluster.bids_of(0)
    host.cluster.bids_of = lambda _: dataclasses.replace(
        bids, p_max_kw=bids.p_max_kw - 1, p_min_kw=bids.p_min_kw - 1
    )
    for node in (*host.cluster.coordinators, HOST):
        host.cluster.kill(node, down_s=0.1)
    host.play_until(lambda: host.all(m.Report)[-1].pass_id != first.pass_id)
    assert np.array_equal(bids_reported(host, host.all(m.Announce)[-1]), bids_reported(host, first))
