"""A held setpoint keeps to the limits that its host knows. A home with no sound bid takes no fresh one."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.market.terms import HomeTerms
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import parse_record
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.authority.enrolled import BID_HEADER
from tests.protocol.support import LEADER, sending_through
from tests.records import with_lists
from tests.services.host.one_street import (
    BASE,
    BATTERY,
    CAR,
    EMPTY_BATTERY,
    FULL_CAR,
    HOME,
    NEIGHBOUR,
    UNIT,
    Street,
    failing,
    gate_s,
)
from tests.signed import committed

CHARGING, IDLE = {"base": 1, "car": 7, "battery": -5}, {"base": 1, "car": 0, "battery": 0}
BAD_METER = BASE._replace(p_max_kw=math.nan, p_min_kw=math.nan)
RATED = {"rating_kw": np.full(13, 100.0)}


def charging(monkeypatch, **setup) -> Street:
    street = Street(monkeypatch, **setup)
    street.play_through(0)
    assert street.told_kw(HOME) == CHARGING
    return street


@pytest.mark.parametrize("records_come", [True, False])
@pytest.mark.parametrize(
    ("rows", "held_kw"),
    [
        pytest.param([BAD_METER, FULL_CAR, EMPTY_BATTERY], IDLE, id="another device's row"),
        pytest.param([BASE, FULL_CAR._replace(price_lo=900), EMPTY_BATTERY], IDLE, id="its own prices"),
        pytest.param([BASE, FULL_CAR, EMPTY_BATTERY._replace(p_max_kw=math.inf)], IDLE, id="its other limit"),
        pytest.param([BAD_METER, CAR, BATTERY], CHARGING, id="nothing to cut"),
        pytest.param(
            [BASE._replace(p_max_kw=101, p_min_kw=101), FULL_CAR, EMPTY_BATTERY],
            {"car": 0, "battery": 0},
            id="over its rating",
        ),
    ],
)
def test_a_refused_bid_still_limits_what_is_held(monkeypatch, rows, held_kw, records_come):
    street = charging(monkeypatch, fleet=RATED)
    street.rows = [UNIT, *rows]
    if not records_come:
        street.lose_the_ledger()
    for interval in (1, 2):
        street.play_through(interval)
        assert (street.told_kw(HOME), street.stale_for(HOME)) == (held_kw, {interval})


@pytest.mark.parametrize("restart", [False, True])
def test_limits_that_can_no_longer_be_read_stand_as_they_were_last_known(monkeypatch, restart):
    street = charging(monkeypatch)
    street.lose_the_ledger()
    street.rows = [UNIT, BASE, FULL_CAR, EMPTY_BATTERY]
    street.play_to(gate_s(1) + 2)
    street.before_reading = failing(OSError("the gateway has gone"))
    if restart:
        street.cluster.kill(street.host, down_s=0.1)
    for interval in (1, 2, 3):
        street.play_through(interval)
        assert street.acts[-1].interval == interval
        assert street.told_kw(HOME) == IDLE


def test_a_record_does_not_undo_what_the_hold_before_it_has_cut(monkeypatch):
    street = charging(monkeypatch)
    street.cluster.ledger.down_until = gate_s(1) + 14
    street.play_to(gate_s(1) + 2)
    street.rows = [UNIT, BASE, FULL_CAR, EMPTY_BATTERY]
    street.play_to(gate_s(2) - 0.5)
    assert [bool(each.hash) for each in street.acts[1:]] == [False, True]
    assert [street.told_kw(HOME, each) for each in street.acts[1:]] == [IDLE, IDLE]


def test_a_home_whose_bid_is_refused_holds_within_a_new_envelope(monkeypatch):
    envelope = {"agent": np.int32([HOME]), "import_kw": np.array([3.0]), "export_kw": np.array([9.0])}
    street = charging(monkeypatch, fleet={"terms": (HomeTerms(version=1, first_interval=1, **envelope),)})
    street.rows = [UNIT, BAD_METER, CAR, EMPTY_BATTERY]
    street.play_through(1)
    assert street.told_kw(HOME) == {"base": 1, "car": 3, "battery": 0}


@pytest.mark.parametrize("full_from", [1, 2], ids=["at the gate", "in the next interval's rows"])
def test_a_gateway_that_has_moved_on_to_the_next_interval_still_limits_a_hold(
    monkeypatch, tmp_path, full_from
):
    street = charging(monkeypatch)
    street.lose_the_ledger()
    gateway = FileGateway(tmp_path, unchecked=True)
    monkeypatch.setattr(VirtualEquipment, "bids", lambda _, interval, agents: gateway.bids(interval, agents))
    for interval in (1, 2):
        rows = [UNIT, BASE, *([FULL_CAR, EMPTY_BATTERY] if interval == full_from else [CAR, BATTERY])]
        lines = [",".join(map(str, (interval, *row))) for row in rows]
        (tmp_path / "bids.csv").write_text("\n".join([f"interval,{BID_HEADER}", *lines, ""]))
        street.play_to(gate_s(1) + 2 * interval)
    street.play_through(1)
    assert (street.told_kw(HOME), street.stale_for(HOME)) == (IDLE, {1})


def test_a_home_with_no_sound_bid_takes_no_fresh_setpoint_although_the_record_counts_it_in(monkeypatch):
    def send(world, peer, message):
        if isinstance(message, m.Commit) and peer.number == 0 and message.records:
            record = parse_record(message.records[-1])
            if record.interval == 1:
                assert record.left_out.tolist() == [HOME]
                forged = committed(with_lists(record, left_out=[]))
                message = replace(message, records=[forged.body])
        world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    street.play_through(0)
    street.rows = [UNIT, BAD_METER, FULL_CAR, EMPTY_BATTERY]
    street.play_through(1)
    assert street.acts[-1].hash != street.cluster.ledger.records[1].hash
    assert street.stale_for(NEIGHBOUR) == {0}
    assert (street.told_kw(HOME), street.stale_for(HOME)) == (IDLE, {1})


def test_a_setpoint_that_is_delivered_after_the_next_gate_keeps_to_the_limits_read_there(monkeypatch):
    street = Street(monkeypatch)
    street.play_through(0)
    street.before_acting = failing(OSError("no answer"))
    street.play_to(gate_s(1) + 5)
    street.lose_the_ledger()
    street.rows = [UNIT, BASE, FULL_CAR, EMPTY_BATTERY]
    street.play_to(gate_s(2) + 1)
    street.before_acting = lambda: None
    street.play_to(gate_s(2) + 3)
    assert street.told_kw(HOME) == IDLE


def test_so_does_a_hold_that_is_delivered_then(monkeypatch):
    street = Street(monkeypatch)
    street.play_through(0)
    street.lose_the_ledger()
    street.before_acting = failing(OSError("no answer"))
    street.play_through(1)
    street.rows = [UNIT, BASE, FULL_CAR, EMPTY_BATTERY, CAR._replace(device="second car")]
    street.play_to(gate_s(2) + 1)
    street.before_acting = lambda: None
    street.play_to(gate_s(2) + 3)
    assert (street.acts[-1].interval, street.told_kw(HOME), street.stale_for(HOME)) == (1, IDLE, {1})


@pytest.mark.parametrize(("least_kw", "told_kw"), [(1, 3), (4, 4)])
def test_a_default_that_is_delivered_then_moves_only_as_far_as_those_limits_demand(
    monkeypatch, least_kw, told_kw
):
    street = Street(monkeypatch)
    street.rows = [UNIT, BASE, CAR._replace(p_min_kw=3)]
    street.play_through(0)
    street.lose_the_ledger()
    street.play_through(12)
    street.before_acting = failing(OSError("no answer"))
    street.play_through(13)
    street.rows = [UNIT, BASE, CAR._replace(p_min_kw=least_kw)]
    street.play_to(gate_s(14) + 1)
    street.before_acting = lambda: None
    street.play_to(gate_s(14) + 3)
    assert street.acts[-1].interval == 13 and street.acts[-1].expired.all()
    assert street.told_kw(HOME)["car"] == told_kw


def test_so_does_a_hold_on_a_record_whose_pass_came_after_the_next_gate(monkeypatch):
    monkeypatch.setattr("tests.services.host.one_street.DEADLINE_S", 38.0)
    street = Street(monkeypatch)
    street.play_to(gate_s(1) - 1)
    street.rows = [UNIT, BAD_METER, CAR, BATTERY]
    street.cluster.kill(LEADER, down_s=gate_s(2) + 1 - street.cluster.network.now)
    street.play_to(gate_s(2) - 1)
    street.rows = [UNIT, BASE, FULL_CAR, EMPTY_BATTERY]
    street.play_to(gate_s(3) - 1)
    (late,) = (each for each in street.acts if each.interval == 1)
    assert street.cluster.ledger.records[1].left_out.tolist() == [HOME]
    assert street.told_kw(HOME, late) == IDLE


@pytest.mark.parametrize(("least_kw", "held_kw"), [(0, 6), (4, 1)], ids=["they can give way", "they can't"])
def test_the_devices_of_an_agent_that_is_over_its_rating_hold_within_it_together(
    monkeypatch, least_kw, held_kw
):
    ratings_kw = np.full(13, 100.0)
    street = Street(monkeypatch, fleet={"rating_kw": ratings_kw})
    street.rows = [UNIT, BASE, *(CAR._replace(device=name, p_min_kw=least_kw) for name in ("car", "van"))]
    street.play_through(0)
    assert sum(street.told_kw(HOME).values()) == 15
    ratings_kw[HOME] = 6
    street.play_through(1)
    assert held_kw - 1 <= sum(street.told_kw(HOME).values()) <= held_kw + 1e-6
