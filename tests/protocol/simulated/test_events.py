"""A peak event on virtual machines: the leader's terms, the auditor's check and the homes' forecast."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.ledger.export import from_jsonl, jsonl_lines
from hushgrid.market import controls
from hushgrid.market.bids import Row
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Order, Posted
from hushgrid.market.device_names import OPTED_OUT
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Call, Programme, Split
from hushgrid.market.outlook import HOUR, NO_DAYS
from hushgrid.market.requests import Listing, Request
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor.log import Begun
from hushgrid.protocol.auditor.warnings import Lookout
from hushgrid.services.coordinator import coordinator
from hushgrid.services.host.host import Host
from hushgrid_testbed.faults import injection
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated import support
from tests.protocol.simulated.grid import order
from tests.protocol.support import play_until

PROGRAMME = Programme(400.0, events_a_month=1, most_hours=1)
CALL = Call(HOUR, 2 * HOUR, cap_kw=15.0, guard_kw=25.0)
INTERVALS = 2 * HOUR + 2


@pytest.fixture
def cluster(monkeypatch, request):
    """Each of ten homes draws 3 kW at the wholesale price, and 1 kW from a price of 300."""
    taken = []
    monkeypatch.setattr(
        injection, "Host", partial(Host, take_outlook=lambda outlook, _: taken.append(outlook))
    )
    monkeypatch.setattr(support, "make_fleet", partial(make_fleet, programme=PROGRAMME))
    loads = [Row(home, "load", 3, 1, 100, 300) for home in range(10)]
    marks = [Row(home, OPTED_OUT, 0, 0, 0, 0) for home in getattr(request, "param", ())]
    market = Market(("home",) * 10, [loads + marks * (at // HOUR == 1) for at in range(INTERVALS)])
    grid = Grid(Terms(100.0, 100.0), np.full(INTERVALS, 60.0), np.zeros(INTERVALS))
    cluster = support.cluster_for(
        market, grid=grid, coordinators=2, timetable=Timetable(30.0, EPOCH + 30.0, 25.0, INTERVALS)
    )
    cluster.taken = taken
    return cluster


def post(cluster, call):
    posted = Posted.from_bytes(cluster.ledger.notices.get("grid", b""))
    cluster.ledger.notices["grid"] = posted.with_order(Order("ana", 1.0, call=call), None).to_bytes()


@pytest.mark.slow
def test_an_event_outlasts_its_leader_and_the_loss_of_its_post(cluster):
    killed = []

    def strike(peer, name):
        if name == "sending AskSealsShown" and cluster.interval == HOUR + 5 and not killed:
            killed.append(peer)
            posted = Posted.from_bytes(cluster.ledger.notices["grid"])
            cluster.ledger.notices["grid"] = replace(posted, orders=()).to_bytes()
            cluster.kill(peer, down_s=60)

    post(cluster, CALL)
    cluster.on_moment = strike
    cluster.run()
    records = cluster.ledger.records
    assert killed and audit(cluster) == []
    assert [record.import_kw for record in records] == pytest.approx([25] * HOUR + [15] * HOUR + [25] * 2)
    assert [record.interval for record in records if record.event] == list(range(HOUR, 2 * HOUR))
    (shared,) = {outlook for outlook in cluster.taken if outlook.first_interval == HOUR}
    assert shared.forecast == (500, *[100] * 23)
    assert cluster.audit_log.entries[-1].interval == INTERVALS - 1
    assert [each for each in cluster.audit_log.entries if isinstance(each, Begun)][-1].usual_day == NO_DAYS


def test_a_leader_lists_an_event_outside_the_programme_as_refused_and_clears_without_it(cluster):
    post(cluster, CALL._replace(end=3 * HOUR))
    cluster.network.run_until(lambda: cluster.interval > 0, 60)
    (record,) = cluster.ledger.records
    assert (record.status, record.events, record.import_kw) == ("fresh", (), pytest.approx(30))
    assert record.controls.changes[0].what.startswith("refused: event 12")


@pytest.mark.slow
@pytest.mark.parametrize("claimed", [replace(PROGRAMME, premium=900.0), replace(PROGRAMME, most_hours=2)])
def test_the_auditor_signs_nothing_for_a_leader_that_goes_by_another_programme(cluster, monkeypatch, claimed):
    post(cluster, CALL._replace(end=HOUR + claimed.most_hours * HOUR))
    with monkeypatch.context() as altered:
        altered.setattr(coordinator, "EventRules", lambda _, *rest: EventRules(claimed, *rest))
        cluster.network.run_until(lambda: False, 100)
    assert cluster.ledger.records == []
    cluster.network.run_until(lambda: cluster.interval > 4, 200)
    assert cluster.ledger.records[4].status == "fresh"
    assert all((each.premium, each.end) == (400, CALL.end) for each in cluster.ledger.records[4].events)


@pytest.mark.parametrize("cluster", [range(6)], indirect=True)
def test_homes_that_opt_out_stay_in_the_set_and_claim_no_credit_even_after_a_restart(cluster):
    post(cluster, CALL)
    cluster.network.run_until(lambda: cluster.interval == HOUR + 4, 3600)
    play_until(cluster, cluster.network.now + 5)
    for host in cluster.hosts:
        cluster.kill(host, down_s=1)
    cluster.run()
    lookout = Lookout()
    assert not any(lookout.see(each) for each in cluster.audit_log.read(0, INTERVALS))
    for record in cluster.ledger.records:
        assert (record.status, record.homes, record.late_acts) == ("fresh", 10, ())
        assert record.not_acted.tolist() == [*range(6)] * (HOUR < record.interval <= 2 * HOUR)


@pytest.mark.parametrize("cluster", [range(6)], indirect=True)
def test_a_home_that_marked_its_bid_for_an_event_that_is_then_cancelled_is_not_named(cluster):
    cluster.network.run_until(lambda: cluster.interval == HOUR + 2, 3600)
    play_until(cluster, cluster.network.now + 5)
    cluster.kill(cluster.hosts[0], down_s=1)
    cluster.network.run_until(lambda: cluster.interval == HOUR + 5, 3600)
    assert [len(record.not_acted) for record in cluster.ledger.records[HOUR:]] == [0] * 5


@pytest.mark.parametrize("is_split", [True, False])
def test_the_auditor_counts_two_events_as_one_only_if_it_saw_the_split(cluster, monkeypatch, is_split):
    def post_list(*hours: tuple[int, int]) -> None:
        requests = tuple(Request(first * HOUR, end * HOUR, str(first > 5), 15.0) for first, end in hours)
        order(cluster, listing=Listing(requests, 25.0))
        goal = len(cluster.ledger.records) + 1
        cluster.network.run_until(lambda: len(cluster.ledger.records) >= goal, cluster.network.now + 90)

    object.__setattr__(cluster.setup.fleet, "programme", Programme(400.0, events_a_month=2))
    post_list(*([(2, 5)] if is_split else [(2, 3), (4, 5)]))
    if not is_split:
        monkeypatch.setattr(controls, "splits_after", lambda *_: (Split(2 * HOUR, 5 * HOUR, 0),))
    post_list((2, 3), (4, 5))
    post_list((2, 3), (4, 5), (9, 10))
    assert [len(each.events) for each in cluster.ledger.records] == ([1, 2, 3] if is_split else [2])
    assert [*from_jsonl(jsonl_lines(cluster.ledger.records))] == cluster.ledger.records
