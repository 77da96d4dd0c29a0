"""Every participant bids from the same outlook, and keeping to that shuts no healthy home out."""

from functools import partial
from statistics import fmean

import pytest
from msgspec.structs import replace

from hushgrid.market.outlook import DAY, FIRST_OUTLOOK, HOUR, outlook_from
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator import leader
from hushgrid.protocol.coordinator.verdict import Verdict
from hushgrid.protocol.signing import outlook_for
from hushgrid.services.auditor.auditor import Auditor
from hushgrid.services.host.host import Host
from hushgrid_testbed.faults import injection
from hushgrid_testbed.simulator import cluster as simulated
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.simulated.support import cluster_for, leader_of
from tests.protocol.support import outcomes, play_until, steady

PERIOD_S, INTERVALS = 20.0, 4 * HOUR + 2
ALL_IN = "fresh", set()


@pytest.fixture(params=[0])
def cluster(request, monkeypatch):
    """Its `taken` are the outlooks that the hosts' equipment was given."""
    taken = []
    monkeypatch.setattr(
        injection, "Host", partial(Host, take_outlook=lambda outlook, _: taken.append(outlook))
    )
    timetable = Timetable(PERIOD_S, EPOCH + PERIOD_S, 10.0, INTERVALS)
    cluster = cluster_for(steady(40, INTERVALS), hosts=8, seed=request.param, timetable=timetable)
    cluster.taken = taken
    return cluster


def play_to(cluster, interval, before_s=5.0):
    """Until just before its gate."""
    at = (interval + 1) * PERIOD_S - before_s
    cluster.network.after(at - cluster.network.now, lambda: None)
    play_until(cluster, at)


def troubles(cluster):
    cluster.run()
    assert len(cluster.ledger.records) == INTERVALS
    return {interval: outcome for interval, outcome in enumerate(outcomes(cluster)) if outcome != ALL_IN}


@pytest.mark.slow
def test_one_is_signed_each_hour_from_the_prices_so_far_and_applies_an_hour_later(cluster):
    assert not troubles(cluster)
    prices = [record.price for record in cluster.ledger.records]
    expected = [FIRST_OUTLOOK, *(outlook_from(prices[:at], at + HOUR) for at in range(0, 4 * HOUR, HOUR))]
    assert [outlook._replace(signature="") for outlook in cluster.taken] == [
        expected[interval // HOUR] for interval in range(INTERVALS) for _ in cluster.hosts
    ]


@pytest.mark.slow
def test_any_record_of_the_hour_before_gives_the_same_one_and_a_forged_one_is_passed_over(cluster):
    cluster.run()
    records, membership = cluster.ledger.records, FixedMembership(cluster.setup.fleet, 0)
    for interval in range(HOUR, INTERVALS):
        (same,) = {outlook_for(interval, head, membership) for head in records[interval - HOUR : interval]}
        assert same.first_interval == interval // HOUR * HOUR
    older, newer = records[-1].outlooks
    forged = replace(records[-1], outlooks=[older, newer._replace(usual_price=5000.0)])
    assert outlook_for(newer.first_interval, forged, membership) == older


@pytest.mark.slow
@pytest.mark.parametrize("wiped", [False, True], ids=["after two hours", "new"])
def test_a_host_that_has_had_no_record_by_the_gate_sits_out_that_interval_only(cluster, wiped):
    host, back = cluster.hosts[-1], 3 * HOUR + 4
    play_to(cluster, HOUR)
    cluster.kill(host, down_s=(back - HOUR) * PERIOD_S + 5.0 - 1e-4)
    if wiped:
        cluster.disks[host].become({})
    assert troubles(cluster) == dict.fromkeys(range(HOUR, back + 1), ("fresh", {host.number}))


@pytest.mark.slow
def test_a_host_that_is_back_before_the_gate_takes_part_at_once(cluster):
    host, back = cluster.hosts[-1], 3 * HOUR + 4
    play_to(cluster, HOUR)
    cluster.kill(host, down_s=(back - HOUR) * PERIOD_S)
    assert troubles(cluster) == dict.fromkeys(range(HOUR, back), ("fresh", {host.number}))


@pytest.mark.slow
@pytest.mark.parametrize("node", ["coordinators", "auditors"])
def test_an_outage_over_the_turn_of_two_hours_costs_no_more_than_its_own_intervals(cluster, node):
    play_to(cluster, HOUR + 1)
    cluster.kill(getattr(cluster, node)[0], down_s=2 * HOUR * PERIOD_S)
    assert list(troubles(cluster)) == list(range(HOUR + 1, 3 * HOUR + 1))


@pytest.mark.slow
@pytest.mark.parametrize("lost_before", [2 * HOUR, 2 * HOUR + 1])
def test_an_auditor_that_loses_its_log_between_intervals_stops_nothing(cluster, lost_before):
    play_to(cluster, lost_before)
    cluster.audit_log.entries.clear()
    cluster.audit_log.created_at = EPOCH + cluster.network.now
    assert not troubles(cluster)
    prices = [record.price for record in cluster.ledger.records[lost_before : 4 * HOUR]]
    assert cluster.ledger.records[-1].outlooks[-1]._replace(signature="") == outlook_from(prices, 5 * HOUR)


@pytest.mark.slow
def test_an_auditor_whose_log_is_put_back_to_hours_ago_stops_nothing(cluster):
    play_to(cluster, 2 * HOUR + 1)
    backup = list(cluster.audit_log.entries)
    play_to(cluster, 4 * HOUR)
    cluster.audit_log.entries[:] = backup
    assert not troubles(cluster)
    assert cluster.ledger.records[-1].outlooks[-1].first_interval == 5 * HOUR


def alter_records(monkeypatch, change):
    """The operator's software is altered."""
    record_of = leader.record_of
    monkeypatch.setattr(leader, "record_of", lambda gate, *rest: change(record_of, gate, *rest))


@pytest.mark.slow
def test_an_operator_cannot_take_anybody_back_to_an_old_outlook_with_a_stale_record(cluster, monkeypatch):
    back = 3 * HOUR + 4

    def change(record_of, gate, verdict, *rest):
        if gate.interval != back - 1:
            return record_of(gate, verdict, *rest)
        oldest = cluster.ledger.records[0].outlooks
        return replace(record_of(gate, Verdict("deadline"), *rest), outlooks=oldest)

    alter_records(monkeypatch, change)
    assert list(troubles(cluster)) == [back - 1]
    assert cluster.ledger.records[back - 1].outlooks == cluster.ledger.records[back - 2].outlooks
    assert cluster.taken[back * len(cluster.hosts)].first_interval == 3 * HOUR


@pytest.mark.slow
def test_an_operator_cannot_keep_an_outlook_by_wasting_the_first_interval_of_each_hour(cluster):
    for hour in range(1, 5):
        play_to(cluster, hour * HOUR)
        cluster.kill(cluster.auditors[0], down_s=PERIOD_S - 2)
    assert list(troubles(cluster)) == [hour * HOUR for hour in range(1, 5)]
    assert cluster.taken[-1].first_interval == 3 * HOUR


@pytest.mark.slow
def test_outlooks_whose_key_has_been_revoked_stop_nothing(cluster, monkeypatch):
    play_to(cluster, 3 * HOUR + 4)
    revoked = {each.signed_part for record in cluster.ledger.records for each in record.outlooks}
    verify = FixedMembership.verify_auditor
    monkeypatch.setattr(
        FixedMembership, "verify_auditor", lambda *about: about[2] not in revoked and verify(*about)
    )
    assert not troubles(cluster)
    assert cluster.taken[-1] == FIRST_OUTLOOK


def test_the_auditor_forecasts_from_its_own_day_ahead_prices_and_the_records(monkeypatch):
    day_ahead = {hour * HOUR: 500.0 + hour for hour in range(1, DAY // HOUR)} | {DAY + HOUR: -3.0}
    monkeypatch.setattr(simulated, "Auditor", partial(Auditor, day_ahead=lambda: day_ahead))
    cluster = cluster_for(steady(40, HOUR + 1))
    cluster.run()
    assert not audit(cluster)
    first_hour = round(fmean(record.price for record in cluster.ledger.records[:HOUR]))
    assert cluster.ledger.records[HOUR].outlooks[-1].forecast == (*range(502, 524), first_hour, -3)


@pytest.mark.parametrize(
    ("prices", "word"),
    [(None, "no_file"), ({}, "run_out"), ({0: 50.0, 9 * DAY: 50.0}, "run_out"), ({5 * HOUR: 50.0}, "given")],
)
def test_the_leader_learns_whether_the_outlook_has_day_ahead_prices(monkeypatch, caplog, prices, word):
    day_ahead = None if prices is None else lambda: prices
    monkeypatch.setattr(simulated, "Auditor", partial(Auditor, day_ahead=day_ahead))
    cluster = cluster_for(steady(40, 2))
    cluster.run()
    assert cluster.network.processes[leader_of(cluster)].node.node.health().day_ahead == word
    assert ("the day-ahead file has no price for the day" in caplog.text) == (word == "run_out")
