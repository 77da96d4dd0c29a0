"""The generators' states, and an outage from its order to the record that takes the generator out."""

import re
import time

import pytest

from hushgrid.market.controls import MOST_CHANGES, Change, Controls, Order, Posted
from hushgrid.market.outages import Outage
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.messages import Unit
from hushgrid.protocol.record import parse_record
from tests.console.posting import BACK, FIRST, OUT, SECOND, alarms, back_up, gate, post, restore
from tests.console.support import HOMES, Site

PERIOD_S = 300.0
GAS = Unit("gas", "running", 3000.0, 2000.0, 700.0, 7)


@pytest.fixture
def site(tmp_path):
    """Interval 0 has just begun, and its record is in."""
    site = Site(tmp_path, Timetable(PERIOD_S, time.time() - 5, 240.0))
    site.commit()
    site.report(next_interval=1, units={HOMES: (time.time(), [GAS]), HOMES + 1: (time.time() - 60, [GAS])})
    return site


def at(site, interval):
    return {"out": True, "starts_at": site.timetable.gate_at(interval)}


def shown(site, role="viewer"):
    return {each["agent"]: each for each in site.client(site.board(), role).get("/api/generators").json()}


def test_a_viewer_gets_each_units_state_until_its_report_is_old(site):
    generators = shown(site)
    unit = {"name": "gas", "state": "running", "output_kw": 3000, "headroom_kw": 2000}
    assert generators[HOMES]["units"] == [unit | {"free_at": site.timetable.gate_at(7)}]
    assert generators[HOMES + 1]["units"] == [] and generators[HOMES + 1]["scheduled_kw"] > 0
    metrics = site.client(site.board()).get("/metrics").text
    assert f'hushgrid_generator_output_kw{{generator="{HOMES}"}} 3000' in metrics
    assert f'hushgrid_generator_headroom_kw{{generator="{HOMES}"}} 2000' in metrics


@pytest.mark.parametrize(("agent", "out_from"), [(HOMES, 8), (HOMES + 2, 16)], ids=["a ramp", "no report"])
def test_an_outage_is_listed_until_its_ramp_is_over_even_if_every_post_is_lost(site, agent, out_from):
    post(site, (f"generators/{agent}", at(site, 4)))
    assert shown(site)[agent]["outage"]["recorded"] is False
    for _ in range(1, out_from):
        controls = gate(site)
        assert (controls.outages, controls.generators_out) == (
            (Outage(agent, 4, out_from, "the-operator"),),
            (),
        )
        site.lose_posts()
    assert parse_record(site.ledger.head().body).controls == controls
    outage = shown(site)[agent]["outage"]
    assert outage["recorded"] and outage["out_at"] == site.timetable.gate_at(out_from)
    controls = gate(site)
    assert (controls.outages, controls.generators_out) == ((), (agent,))
    assert [(each.number, each.by, each.what) for each in controls.changes] == [
        (2, "the-operator", f"generator {agent} out")
    ]
    assert gate(site) == controls and shown(site)[agent]["out"] and "control_failed" not in alarms(site)


def test_it_survives_a_restore(site, tmp_path_factory):
    post(site, (FIRST, at(site, 2)))
    gate(site)
    other = Site(tmp_path_factory.mktemp("other"), site.timetable)
    restore(back_up(site), other)
    assert [gate(other).generators_out for _ in range(2, 7)] == [()] * 4 + [(HOMES,)]


@pytest.mark.parametrize(("order", "out"), [(BACK, ()), (OUT, (HOMES,))], ids=["cancelled", "at once"])
def test_a_later_order_for_that_generator_replaces_it(site, order, out):
    post(site, (FIRST, at(site, 9)), (FIRST, at(site, 20)), (SECOND, {"out": True, "starts_at": "now"}))
    assert [each[:3] for each in gate(site).outages] == [(HOMES, 20, 24), (HOMES + 1, 2, 6)]
    post(site, (FIRST, order))
    controls = gate(site)
    assert ([each.agent for each in controls.outages], controls.generators_out) == ([HOMES + 1], out)


def test_one_that_is_lost_before_its_gate_is_an_alarm_whatever_is_ordered_for_another_generator(site):
    board = site.board()
    assert site.client(board).post(f"/api/controls/{FIRST}", json=at(site, 9)).status_code == 202
    board.posts._seen, board.posts._last = (), None
    site.lose_posts()
    post(site, (SECOND, at(site, 9)))
    assert f"generator {HOMES} ramps down" in alarms(site, board)["control_failed"]


def test_a_gate_that_is_full_of_orders_puts_it_off_by_one():
    recorded = Controls((Change(1, "ana", 1.0, ""),), (), None, outages=(Outage(7, 2, 3, "ana"),))
    posted = Posted(tuple(Order("ana", 2.0 + n, {9: False}) for n in range(MOST_CHANGES)))
    full = posted.controls_after(recorded, None, 3)
    assert len(full.changes) == MOST_CHANGES and posted.controls_after(full, None, 4).generators_out == (7,)


@pytest.mark.parametrize(
    ("body", "said"),
    [
        ({"out": True, "starts_at": "2020-01-01T00:00Z"}, "has passed"),
        ({"out": True, "starts_at": "2999-01-01T00:00Z"}, "days ahead"),
        ({"out": True, "starts_at": "2999-01-01T00:00"}, "starts_at: .*timezone"),
        ({"out": True, "starts_at": "soon"}, "starts_at: .*datetime.*Or give 'now'$"),
        ({"out": False, "starts_at": "now"}, "comes back only at the next gate"),
    ],
)
def test_a_bad_order_is_refused_by_name_and_changes_nothing(site, body, said):
    reply = site.client(site.board()).post(f"/api/controls/{FIRST}", json=body)
    assert reply.status_code == 400 and re.search(said, reply.json()["detail"]) and not site.posted().orders


def test_one_that_is_out_can_have_no_outage(site):
    post(site, (FIRST, OUT))
    reply = site.client(site.board()).post(f"/api/controls/{FIRST}", json=at(site, 9))
    assert reply.status_code == 400 and "it is out already" in reply.text
