"""The judge goes by what really happened: all healthy agents' bids, the orders given, and the calls made."""

import base64
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from hushgrid.market.bids import Row
from hushgrid.market.controls import Order
from hushgrid.market.device_names import OPTED_OUT
from hushgrid.market.events import Call
from hushgrid.market.requests import Listing, Request
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.device import judged, steering
from hushgrid_testbed.check.calls import Calls
from hushgrid_testbed.check.evidence import Fault, Given
from hushgrid_testbed.check.verdict import Findings
from hushgrid_testbed.scenario.grid import PROGRAMME
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.grid import connected, order, town
from tests.testbed.check.correct_run import correct_run
from tests.testbed.check.support import ROLES, assert_breaks, assert_clean, bids

MARKET = Market(ROLES, [bids(1)] * 3)
LEFT_OUT = "only because healthy agents were left out"
MUST_RUN = [Row(0, "unit", -10, -20, 20, 60), *bids(1)[1:]]


@pytest.mark.parametrize(
    ("rows", "absent", "answer"),
    [
        (bids(1), [0], "a price of 300"),
        (bids(1), [2], "a price of 38"),
        (bids(1), [0, 1], "a shortage"),
        (MUST_RUN, [2], "a surplus"),
        (bids(30), [1], "a shortage of 90 kW, and not a shortage of 60 kW"),
    ],
)
def test_a_servers_fault_excuses_no_false_answer_whatever_the_deadline(rows, absent, answer):
    run = correct_run(Market(ROLES, [rows] * 3), left_out={1: absent})
    assert_clean(run, deadline_s=240.0)
    run.faults = [Fault(1, "broker_kill"), Fault(1, "broker_kill", absent, out_of_reach_s=30.0)]
    assert_breaks(run, 5, 1, f"there is {answer}", deadline_s=240.0)
    assert_breaks(run, 5, 1, f"there is {answer}", deadline_s=15.0)


def test_not_acted_may_not_list_a_home_that_acted_unless_a_fault_kept_it_from_saying_so():
    run = correct_run(MARKET)
    run.records[1]["not_acted"] = [3]
    run.rechain()
    assert_breaks(run, 3, 1, "not_acted lists an agent that followed")
    run.faults.append(Fault(1, "host_kill", [3]))
    assert_clean(run)


@pytest.mark.parametrize("has_an_event", [True, False])
@pytest.mark.parametrize("is_listed", [True, False])
def test_it_must_list_one_that_opted_out_of_an_event_and_no_other(monkeypatch, has_an_event, is_listed):
    for module in judged, steering:
        monkeypatch.setattr(module, "sitting_out", lambda _, told: told.opted_out[: int(is_listed)])
    rows = [Row(home, "load", 3, 1, 100, 300) for home in range(4)] + [Row(3, OPTED_OUT, 0, 0, 0, 0)]
    market = Market(("home",) * 4, [rows] * 2)
    cluster = connected(market, [60] * 2, [0] * 2, fleet={"programme": PROGRAMME})
    if has_an_event:
        order(cluster, call=CALL)
    cluster.run()
    due = [] if has_an_event == is_listed else ["lacks" if has_an_event else "lists"]
    assert [finding.split("not_acted ")[1].split()[0] for finding in audit(cluster)] == due


def played(*orders: dict, **setup):
    cluster = connected(town(4, 4), [60] * 2, [0] * 2, fleet={"programme": PROGRAMME}, **setup)
    for settings in orders:
        order(cluster, **settings)
    cluster.run()
    return cluster


def test_and_one_that_died_before_any_call_to_its_devices():
    """Its journal can't show that, since a row may be lost in a crash."""
    cluster = played()
    cluster.acts[:] = [act for act in cluster.acts if (act.host, act.setpoints.interval) != (1, 0)]
    (finding,) = audit(cluster)
    assert "interval 1: not_acted lacks an agent" in finding


CALL = Call(0, 12, 50.0, 90.0)
LISTING = Listing((Request(0, 12, "a", 70.0), Request(12, 24, "b", 50.0)), 90.0)


@pytest.mark.parametrize(
    ("posted", "given", "words"),
    [
        ({"generators": {0: True}}, {"generators": {0: False}}, "generators that are out"),
        ({"terms": {"target_kw": 50.0}}, {"terms": {"target_kw": 60.0}}, "the controls' terms"),
        ({"call": CALL}, {"call": CALL._replace(cap_kw=60.0)}, "the events are"),
        ({"call": CALL}, {"call": CALL._replace(end=24)}, "the events are"),
        ({"listing": LISTING}, {"listing": Listing(LISTING.requests[:1], 90.0)}, "the events are"),
    ],
)
def test_the_controls_must_be_those_that_were_ordered(posted, given, words):
    cluster = played(posted)
    true, other = (Given(Order("ana", 1.0, **each), 0, 0) for each in (posted, given))
    assert audit(cluster, orders=[true]) == []
    assert words in audit(cluster, orders=[other])[0]
    assert "and 2 were due" in audit(cluster, orders=[true, true])[0]
    assert "only 0 had been given" in audit(cluster, orders=[])[0]


def test_an_event_must_have_the_programmes_premium():
    given = [Given(Order("ana", 1.0, call=CALL), 0, 0)]
    assert "premium is 400" in audit(played({"call": CALL}), orders=given, premium=300.0)[0]


@pytest.mark.parametrize(("agent", "is_true"), [(3, True), (4, False)])
def test_a_late_receipt_must_be_for_a_home_that_followed(agent, is_true):
    run = correct_run(MARKET, left_out={0: [4]})
    events = [[0, 12, 1.0, 1.0, 400.0, 0, None]]
    changes = [{"number": 1, "by": "ana", "at": 1.0, "what": "an event"}]
    run.records[0]["controls"] = {"changes": changes, "generators_out": [], "terms": None, "events": events}
    receipt = msgspec.msgpack.encode(["acted", [[run.records[0]["hash"], [agent, agent + 1]]]])
    run.records[2]["later_fields"] = [base64.b64encode(receipt).decode()]
    assert any("a late receipt credits" in each.what for each in run.judge().findings) != is_true


def told(interval: int, kw: float = 1.0) -> Setpoints:
    zero = np.zeros(1, np.int32)
    columns = zero, zero, np.array([kw]), zero, np.array([False]), np.array([1.0])
    return Setpoints(interval, f"hash {interval}", 50.0, ("load",), *columns)


@pytest.mark.parametrize(
    ("last", "words"),
    [
        (told(1), None),
        (told(2, 3.0), None),
        (told(0), "an older record after a newer one"),
        (told(1, 1.5), "another setpoint after a restart"),
        (replace(told(2), hash=None), "as fresh without a record"),
    ],
)
def test_a_hosts_calls_never_go_back_or_change_their_mind(last, words):
    found = Findings()
    Calls([[told(0), told(1), last], [told(0, 2.0)]], found)
    assert [words in each.what for each in found.kept] == [True] * bool(words)
