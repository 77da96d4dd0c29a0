"""The grid connection and the operator's controls, on virtual machines, and whether the judge sees a lie."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.clearing.clarabel_market import solve_with_clarabel
from hushgrid.market.bids import Row
from hushgrid.market.connection import Terms
from hushgrid.market.price_grid import price_grid
from hushgrid.protocol.contradiction import contradiction
from hushgrid.protocol.messages import Announce
from hushgrid_testbed.check.central import Curves
from hushgrid_testbed.scenario.markets import CAP, FLOOR, Market
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.grid import HOMES, TERMS, connected, order, played, town
from tests.protocol.simulated.support import TUNINGS, cluster_for


@pytest.mark.parametrize("tuning", ["tree", "gossip"])
@pytest.mark.parametrize(
    ("load_kw", "wholesale", "price", "import_kw", "over_kw"),
    [
        (2.0, 60.0, 60.0, 45.0, 0.0),
        (2.0, 70.0, 70.0, 45.0 * 100 / 135, 0.0),  # tied with the generator
        (2.0, -30.0, -30.0, 85.0, 0.0),
        (4.0, -30.0, 32.5, 100.0, 0.0),  # batteries give way to the target
        (8.0, 60.0, 460.0, 130.0, 0.0),
        (10.0, 60.0, 750.0, 150.0, 0.0),
        (13.0, 60.0, CAP, 190.0, 40.0),
        (-5.0, 60.0, FLOOR, -55.0, -25.0),
    ],
)
def test_it_clears_as_worked_by_hand_and_by_clarabel(tuning, load_kw, wholesale, price, import_kw, over_kw):
    market = town(load_kw)
    (record,) = played(market, [wholesale], [10.0], tuning=TUNINGS[tuning]).ledger.records
    assert record.price == pytest.approx(price, rel=0.005)
    assert (record.import_kw, record.over_limit_kw) == pytest.approx((import_kw, over_kw), abs=0.05)

    rows = [*market.rows[0], *record.grid.rows((FLOOR, CAP), unlimited_kw=0.0)]  # it has its own, at the ends
    theirs = solve_with_clarabel(Curves(*np.array([row[2:] for row in rows], float).T), FLOOR, CAP)
    assert theirs.price == pytest.approx(record.price, rel=0.005)
    assert theirs.imbalance_kw == pytest.approx(record.over_limit_kw, abs=0.05)


def test_the_residual_follows_the_meter_and_is_held_while_it_is_silent_or_absurd():
    records = played(town(*[2.0] * 5), [60] * 5, [10, 12, np.nan, 1e12, 14]).ledger.records
    assert [record.residual_kw for record in records] == pytest.approx([10, 10, 12, 12, 12])
    assert [record.meter_stale for record in records] == [False, False, False, True, True]


AN_INTERVAL_OLD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the residual is an interval old"
)


@pytest.mark.parametrize("rise_kw", [0.0, pytest.param(2.0, marks=AN_INTERVAL_OLD)])
def test_batteries_keep_the_meter_to_the_target_while_other_load_rises(rise_kw):
    other_kw = [10.0, 10.0 + rise_kw]
    last = played(town(4.0, 4.0), [-30] * 2, other_kw).setpoints(1)
    assert sum(each.setpoint_kw.sum() for each in last) + other_kw[1] <= 1.005 * TERMS.target_kw


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lie within a rating is a possible true bid")
def test_a_member_that_bids_load_which_it_lacks_does_not_move_the_price():
    market = town(4.0, 4.0)
    market.rows[1].append(Row(HOMES, "false", 4.0, 4.0, 0, 0))
    honest, lied = played(market, [-30] * 2, [10] * 2).ledger.records
    assert lied.price == pytest.approx(honest.price, rel=0.005)


def test_an_island_sheds_load_only_if_it_is_set_to_and_still_refuses_a_surplus():
    market = town(13.0, -5.0)
    refusing = cluster_for(market)
    refusing.run()
    assert [record.reason for record in refusing.ledger.records] == ["shortage", "surplus"]
    shed, surplus = played(market, [0, 0], [0, 0], Terms(island=True)).ledger.records
    assert (shed.status, shed.over_limit_kw, surplus.reason) == ("fresh", pytest.approx(180.0), "surplus")


def test_the_first_window_follows_a_jump_in_the_wholesale_price():
    terms = Terms(target_kw=1e4, limit_kw=1e4)
    records = played(town(2.0, 2.0, 2.0, homes=3000), [50, 500, 45], [0] * 3, terms).ledger.records
    assert [record.passes for record in records] == [1, 1, 1]


def test_a_generator_is_taken_out_and_back_and_no_home_can_be():
    cluster = connected(town(*[8.0] * 3), [60] * 3, [0] * 3)
    for interval, out in ((1, True), (2, False)):
        cluster.network.run_until(lambda due=interval: cluster.interval >= due, 60)
        order(cluster, generators={0: out, 5: out})
    cluster.run()
    assert audit(cluster) == []
    assert [(record.generators, record.left_out.tolist()) for record in cluster.ledger.records] == [
        ({0: pytest.approx(-40)}, []),
        ({}, [0]),
        ({0: pytest.approx(-40)}, []),
    ]
    assert [each.setpoint_kw[each.agent == 0].sum() for each in cluster.setpoints(1)] == [0.0] * 4


def test_the_zero_of_a_generator_that_is_out_never_expires():
    cluster = connected(town(*[8.0] * 16), [60] * 16, [0] * 16)
    cluster.network.run_until(lambda: cluster.interval >= 1, 60)
    order(cluster, generators={0: True})
    cluster.run()
    assert audit(cluster) == []
    (told,) = (each.select(each.agent == 0) for each in cluster.setpoints(15) if 0 in each.agent)
    assert (told.setpoint_kw.tolist(), told.expired.tolist(), told.switched_off) == ([0], [False], (0,))


def test_a_successor_finishes_with_the_bid_that_was_opened_and_keeps_the_controls_if_the_notice_is_lost():
    cluster = connected(town(*[8.0] * 3), [60] * 3, [7] * 3, coordinators=3)
    lower = replace(TERMS, target_kw=10.0, limit_kw=20.0)

    def strike(peer, name):
        if name == "sending AskSealsShown" and "controls" not in struck:
            struck.add("controls")
            order(cluster, terms={"target_kw": 10.0, "limit_kw": 20.0})
            cluster.kill(peer, down_s=30)
        elif name == "after appending" and cluster.interval == 2:
            del cluster.ledger.notices["grid"]
            cluster.kill(peer, down_s=30)

    struck = set()
    cluster.on_moment = strike
    cluster.notes.append({"interval": 0, "until": 2, "kind": "killed", "agents": []})
    cluster.run()
    assert audit(cluster) == []
    found = [(record.status, record.grid_terms, record.residual_kw) for record in cluster.ledger.records]
    assert found == [("fresh", terms, pytest.approx(7)) for terms in (TERMS, lower, lower)]


@pytest.mark.parametrize(
    ("lie", "words", "devices_hold"),
    [
        ({"import_kw": 150.0}, "import_kw is 150", True),
        ({"over_limit_kw": 0.0}, "over_limit_kw is 0", True),
        ({"residual_kw": 11.0}, "residual_kw is 11", True),
        ({"grid_terms": replace(TERMS, limit_kw=170.0)}, "the grid's terms are", True),
        ({"grid_terms": None}, "whether there is a grid connection", True),
        ({"wholesale_price": 61.0}, "wholesale_price is 61", False),
        ({"meter_stale": True}, "meter_stale is True", False),
    ],
)
def test_the_judge_sees_a_false_figure_and_so_do_devices_if_it_matters(lie, words, devices_hold):
    cluster = played(town(13.0, 13.0), [60, 60], [10, 10])
    true = cluster.ledger.records[1]
    false = cluster.ledger.records[1] = replace(true, **lie)
    assert any(words in finding for finding in audit(cluster))
    announce = Announce(1, 1, 0, 1, 0.0, price_grid((FLOOR, CAP)).tolist())
    assert contradiction(true, announce, (FLOOR, CAP)) is None
    assert (contradiction(false, announce, (FLOOR, CAP)) is not None) == devices_hold
    assert false.countersigned_part != true.countersigned_part


def test_the_judge_sees_a_meter_that_is_a_kilowatt_off():
    cluster = played(town(2.0, 2.0, 2.0), [60] * 3, [10, 10, 10])
    grid = cluster.setup.grid._replace(other_kw=np.array([10.0, 11.0, 10.0]))
    cluster.setup = dataclasses.replace(cluster.setup, grid=grid)
    (finding,) = audit(cluster)
    assert "interval 2: residual_kw is 10" in finding


CONNECTED = Terms(target_kw=10.0, limit_kw=10.0, export_limit_kw=10.0)


def cleared(unit: tuple[float, float, float], base_kw: float, terms: Terms, tuning: str):
    most_kw, least_kw, price = unit
    rows = [Row(0, "unit", most_kw, least_kw, price, price)]
    rows += [Row(home, "base", base_kw, base_kw, 0, 0) for home in range(1, 21)]
    market = Market(("generator",) + ("home",) * 20, [rows])
    (record,) = played(market, [0.0], [0.0], terms, tuning=TUNINGS[tuning]).ledger.records
    return record


@pytest.mark.parametrize("tuning", ["tree", "gossip"])
@pytest.mark.parametrize("inside", [1e-6, 1.0])
@pytest.mark.parametrize(("terms", "unit_kw"), [(CONNECTED, -50), (Terms(island=True), -60)])
def test_an_offer_under_the_cap_comes_before_any_excess(terms, unit_kw, inside, tuning):
    record = cleared((0, -100, CAP - inside), 3, terms, tuning)
    assert (record.generators[0], record.over_limit_kw) == pytest.approx((unit_kw, 0), abs=0.01)


@pytest.mark.parametrize("tuning", ["tree", "gossip"])
@pytest.mark.parametrize("inside", [1e-6, 1.0])
def test_so_does_one_that_curtails_above_the_floor(inside, tuning):
    record = cleared((0, -100, FLOOR + inside), 1, CONNECTED, tuning)
    assert (record.generators[0], record.over_limit_kw) == pytest.approx((-30, 0), abs=0.01)
