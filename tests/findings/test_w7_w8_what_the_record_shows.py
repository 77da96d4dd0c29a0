"""W7: the ledger balanced by definition. W8: nothing said that a generator had never been told."""

from dataclasses import replace

import pytest

from hushgrid.market.crossing import Crossing
from hushgrid.market.dispatch import row_setpoints_kw
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import health, once_at, play_until, steady
from tests.protocol.simulated.support import cluster_for


def test_a_dispatch_that_is_out_of_balance_shows_in_the_ledger(monkeypatch):
    finding = Crossing.finding

    def with_a_wrong_fill(*arguments):
        found = finding(*arguments)
        return found and replace(found, fill=float(found.fill < 0.5))

    monkeypatch.setattr(Crossing, "finding", with_a_wrong_fill)
    for checker in ("coordinator.clearing", "auditor.auditor"):
        monkeypatch.setattr(f"hushgrid.protocol.{checker}.contradiction", lambda *_: None)
    cluster = cluster_for(steady(40, 1))
    cluster.run()
    (record,) = cluster.ledger.records
    limits = cluster.setup.fleet.limits
    scheduled_kw = row_setpoints_kw(cluster.bids_of(0), record.price_lo, record.price_hi, record.fill, limits)
    true_net_kw = float(scheduled_kw.sum())
    assert all(setpoints.stale_for.all() for setpoints in cluster.setpoints(0)), "devices must refuse it"
    assert abs(true_net_kw) > 0.01
    assert record.homes_kw + sum(record.generators.values()) == pytest.approx(true_net_kw, abs=1e-4)


def test_a_generator_whose_host_dies_at_the_commit_is_named_at_once_and_in_the_next_record():
    cluster = cluster_for(steady(12, 2), timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[0], down_s=30))
    play_until(cluster, 5)
    assert 0 in cluster.ledger.records[0].generators
    assert getattr(health(cluster), "idle_generators", None) == [0]
    cluster.run()
    assert cluster.ledger.records[1].to_json()["not_acted"] == cluster.setup.fleet.agents_of(0).tolist()


def test_nobody_is_named_when_all_have_acted():
    cluster = cluster_for(steady(12, 2), timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    play_until(cluster, 5)
    cluster.kill(cluster.hosts[0], down_s=1)
    cluster.kill(cluster.coordinators[0], down_s=1)
    play_until(cluster, 19)
    assert getattr(health(cluster), "idle_generators", None) == []
    cluster.run()
    assert cluster.ledger.records[1].to_json()["not_acted"] == []
