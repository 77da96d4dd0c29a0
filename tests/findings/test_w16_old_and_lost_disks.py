"""W16: an old disk sent a generator back to an older setpoint, and a lost one took its setpoint away."""

import math

import pytest
from msgspec.structs import replace

from hushgrid.market.bids import Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import parse_record
from hushgrid.protocol.signing import sign_record
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.findings.one_street import BASE, GENERATOR, HOME, UNIT, Street, gate_s
from tests.findings.simulated import LEADER, health, once_at, sending_through
from tests.protocol.device.test_records import countersigned


@pytest.fixture
def street(monkeypatch) -> Street:
    """The generator gives 14 kW in interval 0, and will give 36 from then on."""
    street = Street(monkeypatch)
    street.play_through(0)
    street.load_kw = 3.0
    assert output_kw(street) == pytest.approx(14)
    return street


def output_kw(street: Street) -> float:
    return -sum(street.told_kw(GENERATOR).values())


def restart_with(street: Street, entries: dict) -> int:
    """Returns how many acts came before."""
    street.cluster.kill(street.host, down_s=0.1)
    street.disk.become(entries)
    return len(street.acts)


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
    assert street.acts[-1].interval == 4
    assert all(each.expired.all() for each in street.acts[before:])
    street.play_through(6)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(36), {0})


@pytest.mark.xfail(strict=True, reason="W16: after a boot, it is the very disk of a host in an outage")
def test_nor_does_one_that_was_copied_between_this_intervals_gate_and_its_pass(street):
    street.cluster.kill(LEADER, down_s=gate_s(1) + 2 - street.cluster.network.now)
    street.play_to(gate_s(1) + 1.5)
    copy = dict(street.disk.entries)
    street.play_to(gate_s(1) + 9)
    if output_kw(street) != pytest.approx(36):
        return  # which a strict mark reports: the interval was to be fresh
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, copy)
    street.play_through(2)
    assert all(each.expired.all() for each in street.acts[before:])


def test_nor_does_a_host_that_is_killed_while_its_disk_is_full(street):
    once_at(street.cluster, "before appending", 1, lambda: setattr(street.disk, "full_until", math.inf))
    street.play_through(1)
    assert output_kw(street) == pytest.approx(36)
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, street.disk.entries)
    street.play_through(2)
    assert street.acts[-1].interval == 2
    assert all(each.expired.all() for each in street.acts[before:])


def test_a_disk_that_was_not_old_is_held_again_once_the_leader_says_so(street):
    street.cluster.ledger.down_until = gate_s(1) + 14
    street.rows = [*street.rows, Row(HOME, "boiler", 2, 0, 0, 9)]
    street.cluster.kill(street.host, down_s=gate_s(1) + 1 - street.cluster.network.now)
    street.play_to(gate_s(2) - 0.5)
    assert [street.told_kw(HOME, each).get("car") for each in street.acts] == [7, None, 7]


def test_a_host_whose_journal_shows_every_gate_holds_on_after_a_restart(street):
    street.cluster.kill(LEADER, down_s=1000)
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
    before = restart_with(street, {})
    street.play_through(1)
    assert len(street.acts) > before and street.acts[-1].hash == street.cluster.ledger.records[1].hash
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(expected_kw), {stale_for})
    assert street.told_kw(HOME) == {}


def test_it_holds_that_line_if_the_records_since_are_stale(street):
    street.play_through(1)
    for auditor in street.cluster.auditors:
        street.cluster.kill(auditor, down_s=1000)
    street.play_through(3)
    restart_with(street, {})
    street.play_through(4)
    assert [record.status for record in street.cluster.ledger.records] == ["fresh"] * 2 + ["stale"] * 3
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(36), {3})


@pytest.mark.parametrize("line_kw", [-20.0, None])
def test_a_record_with_another_line_than_the_generators_bid_gives_is_refused(monkeypatch, line_kw):
    def send(world, peer, message):
        if isinstance(message, m.Commit) and peer.number == 0 and street.cluster.interval == 2:
            record = parse_record(message.records[-1].body)
            lines = {} if line_kw is None else {GENERATOR: line_kw}
            homes_kw = record.homes_kw + record.generators[GENERATOR] - (line_kw or 0.0)
            forged = countersigned(replace(record, generators=lines, homes_kw=homes_kw))
            signed = sign_record(forged, 0, FixedMembership(street.cluster.setup.fleet, 0))
            message = replace(message, records=[signed])
        world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    street.play_through(0)
    street.load_kw = 3.0
    street.play_through(1)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {1})
    assert health(street.cluster).price_checks.holding == {0: "wrong_generator"}


@pytest.mark.xfail(strict=True, reason="W16: after a boot, nothing shows that a gate has been missed")
def test_an_old_disk_with_a_clock_as_old_gives_no_older_setpoint(street):
    copy = dict(street.disk.entries)
    street.play_through(2)
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, copy)
    street.cluster.clock_offsets_s[street.host] = gate_s(0) - gate_s(2)
    street.play_through(4)
    assert all(each.expired.all() for each in street.acts[before:])


LOOKS_OLD = pytest.mark.xfail(strict=True, reason="N9: after a boot, it is the very disk of an old copy")


@pytest.mark.parametrize(
    "case",
    [
        pytest.param("across a gate", marks=LOOKS_OLD),
        pytest.param("across a gate, with the leader in reach", marks=LOOKS_OLD),
        "twice",
    ],
)
def test_a_host_that_restarts_in_an_outage_holds_on(street, case):
    if "leader" in case:
        street.lose_the_ledger()
    else:
        street.cluster.kill(LEADER, down_s=1000)
    for down_at_s in (gate_s(1) + 5, gate_s(2) + 5) if case == "twice" else (gate_s(1) - 1,):
        street.play_to(down_at_s)
        street.cluster.kill(street.host, down_s=2)
    street.play_through(3)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {3})
