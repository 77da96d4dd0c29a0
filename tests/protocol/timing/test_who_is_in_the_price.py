"""No price is signed while hosts that may be healthy are missing. Times are virtual."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import doubt
from hushgrid.protocol.device.jobs import ProveBids
from hushgrid.protocol.route import DIRECT, Route
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import Process
from hushgrid_testbed.simulator.nemesis import Nemesis
from tests.protocol.simulated.support import leader_of
from tests.protocol.street import (
    A_HOME,
    ALL_IN,
    AUDITOR,
    GENERATORS,
    HOMES,
    LEADER,
    PRICE,
    Street,
    home_at,
    usual_rows,
)
from tests.protocol.support import LONG_WAIT_S, USUAL_WAIT_S, once_at, play_until

GATE_S, DEADLINE_S = 20.0, 240.0
SECOND_CELL = {*range(GENERATORS + 1, GENERATORS + HOMES, 2)}
MUST_RUN = Bids.from_rows(
    [*(Row(unit, "unit", -10.0, -24.0, 40.0, 80.0) for unit in range(GENERATORS)), *usual_rows()[GENERATORS:]]
)
"""There is a surplus without the homes of either cell."""


def town(form="tree", **terms) -> Street:
    return Street(form, **{"deadline_s": DEADLINE_S, "first_gate_s": GATE_S} | terms)


def assert_true(street: Street) -> None:
    assert street.outcomes[-1] == ALL_IN
    assert street.record.price == pytest.approx(PRICE, rel=0.005)


def cut_off(street: Street, hosts, seconds: float) -> None:
    for host in hosts:
        Nemesis(street.cluster).hold_up(Peer("host", host), seconds)


@pytest.mark.slow
@pytest.mark.parametrize("step", ["Prepare", "Begin", "HandIn", "Branch"])
@pytest.mark.parametrize("share", [0.01, 0.05, 0.1])
@pytest.mark.parametrize("is_together", [True, False], ids=["all for 10 s", "each for 1 to 10 s"])
def test_a_group_of_homes_whose_packets_are_held_up_takes_part(is_together, share, step):
    street, draw = town(homes=300, first_gate_s=8.0), random.Random(f"{share} {step}")
    group = draw.sample(range(GENERATORS, GENERATORS + 300), round(share * 300))
    held_s = [10.0] * len(group) if is_together else np.linspace(1.0, 10.0, len(group)).tolist()

    def hold_up():
        for host, seconds in zip(group, held_s, strict=True):
            street.cluster.network.processes[Peer("host", host)].pause(seconds)

    once_at(street.cluster, f"sending {step}", 0, hold_up)
    assert street.outcomes[0][0] == "fresh" and len(street.outcomes[0][1]) <= 0.005 * 300
    assert street.record.price == pytest.approx(PRICE, rel=0.005)
    assert street.clearing_s[0] > (9 if step in ("Begin", "HandIn") else 0)


def test_homes_that_answer_one_after_another_for_a_minute_all_take_part():
    street = town()
    for turn, home in enumerate(range(GENERATORS, GENERATORS + 20), 1):
        street.slow_job(home, ProveBids, 3.0 * turn)
    assert_true(street)
    assert street.clearing_s[0] > 60


def test_a_generator_that_answers_and_is_slow_to_bid_is_waited_for():
    street = town()
    street.slow_job(0, ProveBids, 13.0)
    assert_true(street)


def test_so_is_one_that_the_last_record_left_out_and_is_slow_to_get_ready():
    street = town(intervals=2, deadline_s=59.0)
    cluster, ready_at = street.cluster, GATE_S + 60 + 3
    street.alter(0, m.HandIn, lambda said: said if cluster.interval else m.Refusal(said.plan, "no_bids"))
    play_until(cluster, GATE_S + 30)
    cluster.kill(LEADER, 24.0)
    street.alter(0, m.Ready, lambda said: said if cluster.network.now > ready_at else None)
    assert street.outcomes[0][1] == {0}
    assert_true(street)


def test_or_that_has_come_back_since_and_is_out_of_reach_again():
    street = town(intervals=2, deadline_s=59.0)
    play_until(street.cluster, 4.0)
    street.cluster.kill(Peer("host", 0), 25.0)
    play_until(street.cluster, GATE_S + 50)
    street.cluster.network.reset(Peer("host", 0), LEADER, 11.0)
    assert street.outcomes[0][1] == {0}
    assert_true(street)


def test_so_is_one_home_with_a_large_rating():
    ratings_kw = np.full(GENERATORS + HOMES, 30.0)
    ratings_kw[A_HOME] = 3000.0
    street = town(fleet={"rating_kw": ratings_kw})
    once_at(street.cluster, "sending Begin", 0, lambda: cut_off(street, [A_HOME], 12.0))
    assert_true(street)


def with_a_late_cell(late_s: float, **terms) -> Street:
    """No concentrator gives the second cell's total for so long."""

    def withhold(said):
        state = said.cells.get(2)
        if state and type(state.reply) is m.Summed and street.cluster.network.now < GATE_S + late_s:
            return replace(said, cells=said.cells | {2: replace(state, reply=None)})
        return said

    street = town("cells", **terms)
    street.alter("concentrator", m.CellStates, withhold)
    return street


@pytest.mark.parametrize("late_s", [40.0, 220.0])
def test_a_late_cell_is_waited_for(late_s):
    street = with_a_late_cell(late_s)
    assert_true(street)
    assert street.clearing_s[0] > late_s


@pytest.mark.parametrize("bids", [None, MUST_RUN], ids=["a price", "a surplus"])
def test_one_that_never_gives_its_total_makes_each_record_stale_though_the_rest_would_be_enough(bids):
    street = with_a_late_cell(1e6, deadline_s=30.0, intervals=2, bids=bids)
    assert [record.reason for record in street.play().cluster.ledger.records] == ["deadline"] * 2


def test_nor_does_the_next_leader_publish_a_surplus_without_it():
    street = with_a_late_cell(1e6, deadline_s=60.0, bids=MUST_RUN, coordinators=2)
    play_until(street.cluster, GATE_S + 40)
    street.cluster.kill(leader_of(street.cluster), 1e6)
    assert (street.record.reason, street.record.imbalance_kw) == ("deadline", None)


@pytest.mark.parametrize("ahead_s", [3.0, -0.002], ids=["before the gate", "in the pass"])
@pytest.mark.parametrize(("away_s", "reason"), [(41.0, None), (70.0, "deadline")])
def test_the_generators_brokers_may_be_away_for_most_of_the_deadline_or_all(away_s, reason, ahead_s):
    street = town("cells", deadline_s=63.0)
    play_until(street.cluster, GATE_S - ahead_s)
    Nemesis(street.cluster).cut_from_brokers(LEADER, away_s)
    assert (street.record.reason, street.record.imbalance_kw) == (reason, None)
    assert audit(street.cluster) == []


def without_the_second_cells_brokers(monkeypatch, from_at: float, until: float, intervals: int) -> Street:
    def route_to(process, cell):
        is_away = cell == 2 and from_at < process.true_now() < until
        return Route(-np.inf, DIRECT.way_back_s, is_cut=True) if is_away else DIRECT

    monkeypatch.setattr(Process, "route_to", route_to)
    street = town("cells", deadline_s=59.0, intervals=intervals)
    street.cluster.network.after(from_at, lambda: cut_off(street, SECOND_CELL, until - from_at))
    return street


def test_an_interval_that_the_auditor_has_cost_is_no_reason_to_go_on_without_a_cell(monkeypatch):
    street = without_the_second_cells_brokers(monkeypatch, GATE_S + 59.8, GATE_S + 80, intervals=2)
    street.alter(AUDITOR, m.Seals, lambda said: said if street.cluster.interval else None)
    assert street.outcomes[0][0] != "fresh"
    assert_true(street)


def test_only_an_outage_that_has_cost_an_interval_lets_the_next_go_on_without_a_cell(monkeypatch):
    street = without_the_second_cells_brokers(monkeypatch, GATE_S - 3, GATE_S + 147, intervals=4)
    assert street.outcomes[0][0] == "deadline"
    assert street.outcomes[1:] == [("fresh", SECOND_CELL)] * 2 + [ALL_IN]


@pytest.mark.parametrize(("away_s", "outcome"), [(40.0, ALL_IN), (70.0, ("deadline", set()))])
def test_a_cell_that_has_just_lost_all_its_hosts_is_waited_for_though_its_probes_are_sound(away_s, outcome):
    street = town("cells", deadline_s=59.0, intervals=2)
    play_until(street.cluster, GATE_S + 57)
    cut_off(street, SECOND_CELL, away_s)
    assert street.outcomes == [ALL_IN, outcome]


def test_but_not_one_that_had_only_a_few_running():
    street, running = town("cells", deadline_s=59.0, intervals=2), sorted(SECOND_CELL)[:3]
    play_until(street.cluster, 2.0)
    cut_off(street, SECOND_CELL.difference(running), 1e6)
    play_until(street.cluster, GATE_S + 30)
    cut_off(street, running, 1e6)
    assert street.outcomes == [("fresh", SECOND_CELL.difference(running)), ("fresh", SECOND_CELL)]


def test_homes_that_return_in_a_wave_take_part_though_their_cell_had_its_total():
    street, away = with_a_late_cell(20.0), [*range(GENERATORS, GENERATORS + 10, 2)]
    play_until(street.cluster, 2.0)
    cut_off(street, away, GATE_S + 8)
    assert_true(street)


def test_so_do_those_that_are_still_on_their_way_at_the_gate():
    street, away = town(), range(GENERATORS, GENERATORS + 12)
    play_until(street.cluster, 1.0)
    for turn, host in enumerate(away):
        cut_off(street, [host], GATE_S - 4 + turn)
    assert_true(street)


@pytest.mark.slow
def test_homes_that_start_after_the_gate_and_are_slow_to_catch_up_hold_up_nothing():
    street, off = town(deadline_s=59.0, intervals=3, homes=60), range(GENERATORS, GENERATORS + 20)
    play_until(street.cluster, GATE_S + 5)
    for turn, host in enumerate(off):
        street.cluster.kill(Peer("host", host), 115.1 + 1.5 * turn)
    street.delay({*off}, 2.5, m.Acted)
    assert street.outcomes[2] == ("fresh", {*off})
    assert street.clearing_s[2] < USUAL_WAIT_S


@pytest.mark.parametrize("kind", [m.HandIn, m.Branch], ids=["its bid", "its row"])
def test_a_home_that_stalls_in_every_pass_is_left_out_once_at_most(monkeypatch, kind):
    monkeypatch.setattr(doubt, "HARDLY_MATTER", 0.05)  # as in a cell of 1,000 homes
    monkeypatch.setattr(doubt, "MAY_BE_LEFT_OUT", 0.1)
    street, stalled_in = town(intervals=5, deadline_s=59.0), set()
    cluster, home = street.cluster, home_at("leaf").host

    def stall(said):
        if cluster.interval in stalled_in:
            return said
        stalled_in.add(cluster.interval)
        cut_off(street, [home], 3.0)
        return said

    street.alter(home, kind, stall)
    assert street.outcomes == [("fresh", {home})] + [ALL_IN] * 4


def test_a_crowd_that_is_dead_is_waited_for_once():
    street, dead = town(intervals=2, deadline_s=59.0), {*range(10, 15)}
    once_at(street.cluster, "sending Begin", 0, lambda: cut_off(street, dead, 1e6))
    assert street.outcomes == [("fresh", dead)] * 2
    assert LONG_WAIT_S < street.clearing_s[0] < LONG_WAIT_S + 1 and street.clearing_s[1] < 1
