"""A disk that is old or lost sends no device back to an older setpoint."""

import math

import pytest
from msgspec.structs import replace

from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import parse_record
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, health, once_at, sending_through
from tests.services.host.one_street import (
    BASE,
    GENERATOR,
    HOME,
    UNIT,
    Street,
    gate_s,
    output_kw,
    restart_with,
)
from tests.signed import committed


@pytest.fixture
def street(monkeypatch) -> Street:
    """The generator gives 14 kW in interval 0, and will give 36 from then on."""
    street = Street(monkeypatch)
    street.play_through(0)
    street.load_kw = 3.0
    assert output_kw(street) == pytest.approx(14)
    return street


@pytest.mark.parametrize("restored_in", [1, 2])
@pytest.mark.parametrize("copied", ["before the gate", "in the pass"])
def test_an_old_disk_with_no_leader_in_reach_gives_no_older_setpoint(street, copied, restored_in):
    copy = dict(street.disk.entries)
    if copied == "in the pass":
        once_at(street.cluster, "before appending", 1, lambda: copy.update(street.disk.entries))
    street.play_through(restored_in)
    assert output_kw(street) == pytest.approx(36)
    street.cluster.kill(LEADER, down_s=gate_s(5) - street.cluster.network.now - 5)
    before = restart_with(street, copy)
    street.play_through(4)
    assert len(street.acts) == before
    street.play_through(6)
    assert all(
        each.expired.all() or street.told_kw(GENERATOR, each) == {"unit": -36}
        for each in street.acts[before:]
    )
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(36), {0})


def test_nor_does_one_that_was_copied_between_this_intervals_gate_and_its_pass(street):
    street.cluster.kill(LEADER, down_s=gate_s(1) + 2 - street.cluster.network.now)
    street.play_to(gate_s(1) + 1.5)
    copy = dict(street.disk.entries)
    street.play_to(gate_s(1) + 9)
    assert output_kw(street) == pytest.approx(36)
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, copy)
    street.play_through(2)
    assert len(street.acts) == before


def test_nor_does_a_host_that_is_killed_while_its_disk_is_full(street):
    once_at(street.cluster, "before appending", 1, lambda: setattr(street.disk, "full_until", math.inf))
    street.play_through(1)
    assert output_kw(street) == pytest.approx(36)
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, street.disk.entries)
    street.play_through(2)
    assert len(street.acts) == before


def test_a_disk_that_was_not_old_is_held_without_a_break(street):
    street.cluster.ledger.down_until = gate_s(1) + 14
    street.rows = [*street.rows, Row(HOME, "boiler", 2, 0, 0, 9)]
    street.cluster.kill(street.host, down_s=gate_s(1) + 1 - street.cluster.network.now)
    street.play_to(gate_s(2) - 0.5)
    assert {street.told_kw(HOME, each)["car"] for each in street.acts} == {7}
    assert (street.acts[-1].interval, street.stale_for(HOME)) == (1, {1})


def test_a_host_whose_journal_has_the_newest_record_holds_on_after_a_boot_with_the_ledger_down(street):
    street.lose_the_ledger()
    street.play_through(2)
    restart_with(street, street.disk.entries)
    street.play_through(4)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {4})


@pytest.mark.parametrize(
    ("units", "expected_kw", "stale_for"),
    [
        pytest.param([UNIT], 36, 0, id="the same bid"),
        pytest.param([UNIT._replace(price_lo=50)], 36, 0, id="another bid"),
        pytest.param([UNIT._replace(price_lo=math.nan)], 36, 0, id="only its limits"),
        pytest.param([UNIT, Row(GENERATOR, "spare", 0, -20, 0, 10)], 36, 0, id="two units"),
        pytest.param([UNIT._replace(p_min_kw=-30)], 30, 1, id="lower limits"),
    ],
)
def test_a_generator_whose_host_lost_its_disk_follows_its_line(street, units, expected_kw, stale_for):
    street.play_to(gate_s(1) + 5)
    street.rows = [*units, BASE]
    street.cluster.kill(LEADER, down_s=0.1)  # and with it the cell's copy
    before = restart_with(street, {})
    street.play_through(1)
    assert len(street.acts) > before and street.acts[-1].hash == street.cluster.ledger.records[1].hash
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(expected_kw), {stale_for})
    assert street.told_kw(HOME) == {}


def test_it_holds_that_line_if_the_records_since_are_stale(street):
    street.play_through(1)
    street.run_short()
    street.play_through(3)
    street.cluster.kill(LEADER, down_s=0.1)  # and with it the cell's copy
    restart_with(street, {})
    street.play_through(4)
    assert [record.status for record in street.cluster.ledger.records] == ["fresh"] * 2 + ["stale"] * 3
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(36), {3})


@pytest.mark.parametrize("line_kw", [-20.0, None])
def test_a_record_with_another_line_than_the_generators_bid_gives_is_refused(monkeypatch, line_kw):
    def send(world, peer, message):
        if isinstance(message, m.Commit) and peer.number == 0 and street.cluster.interval == 2:
            record = parse_record(message.records[-1])
            lines = {} if line_kw is None else {GENERATOR: line_kw}
            homes_kw = record.homes_kw + record.generators[GENERATOR] - (line_kw or 0.0)
            forged = committed(replace(record, generators=lines, homes_kw=homes_kw))
            message = replace(message, records=[forged.body])
        world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    street.play_through(0)
    street.load_kw = 3.0
    street.play_through(1)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {1})
    assert health(street.cluster).price_checks.holding == {0: "wrong_generator"}


@pytest.mark.parametrize("away", ["the leader", "the ledger"])
def test_an_old_disk_with_a_clock_as_old_gives_no_older_setpoint(street, away):
    copy = dict(street.disk.entries)
    street.play_through(2)
    street.cluster.kill(LEADER, down_s=1000) if away == "the leader" else street.lose_the_ledger()
    before = restart_with(street, copy)
    street.cluster.clock_offsets_s[street.host] = gate_s(0) - gate_s(2)
    street.play_through(4)
    assert len(street.acts) == before


@pytest.mark.parametrize(
    "downs_at_s", [[gate_s(1) - 1], [gate_s(1) + 5, gate_s(2) + 5]], ids=["across a gate", "twice"]
)
@pytest.mark.parametrize("back_in", [0, 3])
def test_a_host_that_boots_in_an_outage_says_nothing_until_a_coordinator_is_in_reach_and_then_holds_on(
    street, downs_at_s, back_in
):
    street.lose_the_ledger()
    if back_in:
        street.cluster.kill(LEADER, down_s=gate_s(back_in) - street.cluster.network.now)
    for down_at_s in downs_at_s:
        street.play_to(down_at_s)
        street.cluster.kill(street.host, down_s=2)
    street.play_to(gate_s(3) - 0.1)
    assert (len(street.acts) == 1) == bool(back_in)
    street.play_through(3)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {3})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its disk reads as an old copy would")
@pytest.mark.parametrize(
    "downs_at_s", [[gate_s(1) - 1], [gate_s(1) + 5, gate_s(2) + 5]], ids=["across a gate", "twice"]
)
def test_a_host_that_boots_in_an_outage_holds_on_with_nobody_in_reach(street, downs_at_s):
    street.cluster.kill(LEADER, down_s=1e6)
    for down_at_s in downs_at_s:
        street.play_to(down_at_s)
        street.cluster.kill(street.host, down_s=2)
    street.play_through(3)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {3})


def test_a_copy_from_the_midst_of_a_pass_holds_what_that_record_gave_although_it_comes_late(street):
    copy = {}
    once_at(street.cluster, "before appending", 1, lambda: copy.update(street.disk.entries))
    street.play_through(1)
    street.cluster.kill(LEADER, down_s=gate_s(3) - 5 - street.cluster.network.now)
    before = restart_with(street, copy)
    street.play_to(gate_s(3) - 0.1)
    assert (street.acts[before].interval, street.stale_for(GENERATOR)) == (2, {1})
    assert {street.told_kw(GENERATOR, each)["unit"] for each in street.acts[before:]} == {-36}


@pytest.mark.parametrize("has_a_copy", [False, True])
def test_its_devices_are_told_nothing_that_contradicts_the_record(has_a_copy):
    market = one_after_another([HARD_MARKETS["negative_price"](20)] * 2)
    cluster = cluster_for(market, timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    cluster.network.run_until(lambda: False, 5)
    wiped, acts_before = cluster.hosts[0], len(cluster.acts)
    cluster.kill(wiped, down_s=1.0)
    cluster.disks[wiped].become({})
    if not has_a_copy:
        cluster.kill(cluster.coordinators[0], down_s=0.1)
    cluster.run()
    assert [(r.status, len(r.left_out)) for r in cluster.ledger.records] == [("fresh", 0)] * 2
    told = [act.setpoints for act in cluster.acts[acts_before:] if act.host == wiped.number]
    (first,) = (act.setpoints for act in cluster.acts[:acts_before] if act.host == wiped.number)
    kept = first if has_a_copy else first.select(first.agent == 0)
    assert told[:-1] and all(each.interval == 0 for each in told[:-1])
    for each in told[:-1]:
        assert each.agent.tolist() == kept.agent.tolist()
        assert each.setpoint_kw == pytest.approx(kept.setpoint_kw, abs=1e-6)
    assert told[-1].interval == 1 and len(set(told[-1].agent.tolist())) == 6
