"""A leader whose large requests to the ledger are lost gives way, though its small ones arrive."""

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import VirtualLedger
from tests.protocol.simulated.support import cluster_for
from tests.protocol.slow_worker import SlowWorker
from tests.protocol.support import outcomes, play_until, steady

INTERVALS = 5


class Street:
    def __init__(self, monkeypatch, deadline_s, fails_after_s=0.0, loses_renewals=False):
        """Those in `holed` can't write sealed totals or a fresh record."""
        self.holed, self.leaders, workers = set(), [], {}
        append, post, lead = VirtualLedger.append, VirtualLedger.post, VirtualLedger.lead

        def wrap(peer, world, build):
            workers[peer] = SlowWorker(world) if peer.role == "coordinator" else world
            return build(workers[peer])

        def is_lost(ledger):
            peer = ledger.now.__self__.peer
            workers[peer].busy_s += fails_after_s * (peer.number in self.holed)
            return peer.number in self.holed

        def append_if_small(ledger, record):
            if record.status == "fresh" and is_lost(ledger):
                raise Unavailable("timed out")
            append(ledger, record)

        def post_if_small(ledger, data, topic="notice"):
            return not (topic == "sealed_totals" and is_lost(ledger)) and post(ledger, data, topic)

        def noted_lead(ledger):
            if loses_renewals and ledger.now.__self__.peer.number in self.holed:
                return ledger.shared.lease[0] is ledger
            if (leads := lead(ledger)) and self.leaders[-1:] != [ledger.now.__self__.peer.number]:
                self.leaders.append(ledger.now.__self__.peer.number)
            return leads

        monkeypatch.setattr(VirtualLedger, "append", append_if_small)
        monkeypatch.setattr(VirtualLedger, "post", post_if_small)
        monkeypatch.setattr(VirtualLedger, "lead", noted_lead)
        timetable = Timetable(60.0, EPOCH + 3, deadline_s, INTERVALS)
        self.cluster = cluster_for(steady(12, INTERVALS), timetable=timetable, coordinators=3, wrap=wrap)
        play_until(self.cluster, 30)

    def finish(self):
        self.cluster.run(400)
        return [outcome for outcome, _ in outcomes(self.cluster)]


@pytest.mark.slow
@pytest.mark.parametrize("fails_after_s", [0.0, 2.0])
@pytest.mark.parametrize("standbys_too", [0, 1, 2])
def test_the_lead_moves_to_one_that_can_write(monkeypatch, fails_after_s, standbys_too):
    street = Street(monkeypatch, 50.0, fails_after_s)
    street.holed = {street.leaders[0], (street.leaders[0] + standbys_too) % 3}
    assert street.finish() == ["fresh"] * INTERVALS
    assert audit(street.cluster) == []


@pytest.mark.parametrize(("before_the_gate_s", "outcome"), [(33, "fresh"), (5, "deadline")])
def test_a_deadline_too_short_for_that_costs_one_interval_at_most(monkeypatch, before_the_gate_s, outcome):
    street = Street(monkeypatch, 3.0, fails_after_s=2.0)
    play_until(street.cluster, 63 - before_the_gate_s)
    street.holed = {street.leaders[0]}
    assert street.finish() == ["fresh", outcome, "fresh", "fresh", "fresh"]


@pytest.mark.parametrize("loses_renewals", [True, False])
def test_or_none(monkeypatch, loses_renewals):
    street = Street(monkeypatch, 6.0, fails_after_s=2.0, loses_renewals=loses_renewals)
    street.holed = {street.leaders[0]}
    assert street.finish() == ["fresh"] * INTERVALS


@pytest.mark.slow
def test_if_none_can_write_devices_hold_and_the_records_follow_once_one_can(monkeypatch):
    street = Street(monkeypatch, 50.0)
    street.holed = {0, 1, 2}
    street.cluster.network.after(150, street.holed.clear)
    assert street.finish() == ["fresh", "fresh", "deadline", "fresh", "fresh"]
    assert all(each.stale_for.all() for each in street.cluster.setpoints(1))
    assert len(street.cluster.ledger.records[2].not_acted) == street.cluster.setup.fleet.agents


@pytest.mark.slow
def test_a_short_outage_of_the_ledger_moves_nothing(monkeypatch):
    street = Street(monkeypatch, 50.0)
    play_until(street.cluster, 62.9)
    street.cluster.ledger.down_until = 67.0
    street.cluster.ledger.lease = street.cluster.ledger.lease[0], 69.0  # etcd extends it after an election
    assert street.finish() == ["fresh"] * INTERVALS
    assert len(street.leaders) == 1
