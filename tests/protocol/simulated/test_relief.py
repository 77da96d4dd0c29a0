"""A substation's relief on virtual machines: the leader's loop, the auditor's check and the homes' bids."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market import reliefs
from hushgrid.market.bids import Bids, Row
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Posted, Reading
from hushgrid.market.events import Programme
from hushgrid.market.reliefs import ReliefCall
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.services.coordinator import coordinator
from hushgrid.services.host.bidding import Bidding
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.grid import order
from tests.protocol.simulated.support import cluster_for, leader_of, publishing

HOMES, BEHIND, PERIOD_S = 12, 5, 30.0
CALL = ReliefCall(substation=7, homes=BEHIND, first=2, end=6, limit_kw=11.0)
VICTIM = Peer("host", 0)


@pytest.fixture
def published(monkeypatch):
    """Each home has a host, and draws 1 kW. All but homes 3 and 4 want 4 kW more at the price of 60."""
    monkeypatch.setattr(reliefs, "FIXED_AFTER", 2)
    monkeypatch.setattr(reliefs, "HOMES_FOR_EACH_FIXED", 2)
    rows = [Row(home, "base", 1, 1, 0, 0) for home in range(HOMES)]
    rows += [Row(home, "car", 4, 0, 100, 300) for home in range(HOMES) if home not in (3, 4)]
    fleet = {"programme": Programme(400.0, 1), "substation": np.where(np.arange(HOMES) < BEHIND, 7, 0)}
    make = partial(
        cluster_for,
        Market(("home",) * HOMES, [rows] * 10),
        hosts=HOMES,
        grid=Grid(Terms(1e3, 1e3), np.full(10, 60.0), np.zeros(10)),
        coordinators=2,
        timetable=Timetable(PERIOD_S, EPOCH + PERIOD_S, 25.0, 10),
        fleet=fleet,
    )
    made, publish = publishing(monkeypatch, make)
    order(made, relief=CALL)
    return made, publish


@pytest.fixture
def cluster(published):
    return published[0]


def play(cluster, intervals: range, is_metered: bool = True) -> list[float]:
    """Returns the substation's load in each."""
    loads_kw = []
    for at in intervals:
        cluster.network.run_until(lambda: False, PERIOD_S * (at + 2) - 2)
        told = {int(each.setpoints.agent[0]): each.setpoints.setpoint_kw.sum() for each in cluster.acts}
        loads_kw.append(round(sum(told[home] for home in range(BEHIND)), 2))
        if is_metered:
            posted = Posted.from_bytes(cluster.ledger.notices.get("grid", b""))
            reading = Reading(at, float(loads_kw[-1]), substation=7)
            cluster.ledger.notices["grid"] = replace(posted, substation_reading=reading).to_bytes()
    return loads_kw


def bids_of(cluster, home: int, interval: int) -> Bids:
    return Frozen.from_bytes(interval, cluster.disks[Peer("host", home)].read("bids", interval)).whole


def responds(bids: Bids) -> bool:
    limits = PRICE_FLOOR, PRICE_CAP
    return bool((bids.power_kw(-np.inf, limits) > bids.power_kw(np.inf, limits)).any())


def test_the_substation_meets_its_limit_through_a_change_of_leader_and_no_other_home_moves(cluster):
    assert play(cluster, range(4)) == [17, 17, 11, 11]
    cluster.kill(leader_of(cluster), 1e4)
    assert play(cluster, range(4, 10)) == [11, 11, 17, 17, 17, 17]
    records = cluster.ledger.records
    assert [(each.status, each.homes) for each in records] == [("fresh", HOMES)] * 10
    assert [each.homes_kw for each in records] == pytest.approx([52] * 2 + [46] * 4 + [52] * 4, abs=0.01)


def test_its_homes_respond_to_no_price_until_some_hours_after_it(cluster):
    play(cluster, range(10))
    assert [at for at in range(10) if not responds(bids_of(cluster, 0, at))] == [2, 3, 4, 5, 6, 7]
    assert all(responds(bids_of(cluster, BEHIND, at)) for at in range(10))


def test_a_silent_meter_holds_the_homes_for_one_interval_and_then_costs_them_the_whole_premium(cluster):
    assert play(cluster, range(2)) + play(cluster, range(2, 7), is_metered=False) == [
        17,
        17,
        11,
        11,
        11,
        5,
        17,
    ]


def test_a_home_that_restarts_goes_on_from_what_it_last_drew(cluster):
    play(cluster, range(3))
    cluster.kill(VICTIM, 0.1)
    assert play(cluster, range(3, 6)) == [11, 11, 11]
    assert not len(cluster.ledger.records[4].left_out)


@pytest.mark.parametrize(("gate", "known"), [(2, None), (4, 2)], ids=["no record of it", "an older step"])
def test_a_home_of_its_that_lacked_the_last_record_at_the_gate_is_not_counted_whatever_it_bids(
    cluster, monkeypatch, gate, known
):
    """Homes 0, 3 and 7 get that record only once they have frozen their bids. Home 7 is not behind it."""
    close_gate = Bidding.close_gate

    def without_it(bidding, job, head):
        if job.interval == gate and job.agents[0] in (0, 3, 7):
            head = known and cluster.ledger.records[known]
        close_gate(bidding, job, head)

    monkeypatch.setattr(Bidding, "close_gate", without_it)
    play(cluster, range(gate + 2))
    lacking, later = cluster.ledger.records[gate:]
    assert (lacking.status, lacking.left_out.tolist(), later.left_out.tolist()) == ("fresh", [0, 3], [])


def test_the_auditor_signs_no_relief_that_the_programme_lacks_room_for(cluster, monkeypatch):
    rules = coordinator.EventRules
    monkeypatch.setattr(coordinator, "EventRules", lambda _, *rest: rules(Programme(400.0, 9), *rest))
    play(cluster, range(1))
    order(cluster, relief=CALL._replace(first=7, end=9))
    cluster.network.run_until(lambda: False, 4 * PERIOD_S)
    assert {len(record.reliefs) for record in cluster.ledger.records} == {1}
    assert [record.status for record in cluster.ledger.records].count("fresh") == 1


def behind(homes: int) -> np.ndarray:
    return np.where(np.arange(HOMES) < homes, 7, 0)


OUT_OF_BOUNDS = [{"substation": behind(1), "min_homes": 2}, {"min_homes": 6}, {"substation": behind(7)}]


@pytest.mark.parametrize("change", OUT_OF_BOUNDS, ids=["it shrinks", "the least rises", "it grows"])
def test_a_relief_ends_once_the_board_has_put_its_substation_out_of_bounds(published, change):
    cluster, publish = published
    play(cluster, range(3))
    publish(**change)
    play(cluster, range(3, 7))
    records = cluster.ledger.records[3:]
    assert [(each.status, each.reliefs[0].end, each.reliefs[0].step_kw) for each in records] == [
        ("fresh", 4, None)
    ] * 4


def test_a_substation_that_is_out_of_bounds_at_the_gate_is_not_relieved(published):
    cluster, publish = published
    publish(min_homes=6)
    assert play(cluster, range(4)) == [17] * 4
    assert "has 5 homes, and needs 6" in cluster.ledger.records[0].controls.changes[0].what


def test_the_auditor_signs_no_step_for_a_substation_that_is_out_of_bounds(published, monkeypatch):
    cluster, publish = published
    rules = coordinator.EventRules
    monkeypatch.setattr(coordinator, "EventRules", lambda *given: rules(*given)._replace(barred={}))
    play(cluster, range(3))
    publish(min_homes=6)
    cluster.network.run_until(lambda: False, 6 * PERIOD_S)
    assert len(cluster.ledger.records) == 3


def test_no_total_is_opened_in_which_too_few_homes_respond(published):
    cluster, publish = published
    publish(min_homes=5)
    play(cluster, range(3))
    for host in 9, 10, 11:
        cluster.kill(Peer("host", host), 1e4)
    cluster.network.run_until(lambda: len(cluster.ledger.records) > 8, 20 * PERIOD_S)
    records = cluster.ledger.records[3:9]
    assert [each.reason for each in records] == ["auditor_refused"] * 5 + [None] and records[-1].homes == 9
