"""In a lasting shortage or surplus a generator moves, within its offer. Nothing else that is stale does."""

import math
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.household import Household
from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import Schedule, dispatch, steps_kw
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.cell.step_poll import StepPoll
from hushgrid.protocol.coordinator import clearing
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.simulated.shortages import LIMITS, PERIOD_S, UNIT
from tests.services.host.one_street import GENERATOR, HOME, Street
from tests.testbed.check.correct_run import correct_run
from tests.testbed.check.support import ROLES, assert_breaks, bids


def stating(rows: Bids, agent: int, device: str, limits_kw: tuple[float, float]) -> Bids:
    physical_kw = rows.physical_limits_kw
    physical_kw[(rows.agent == agent) & (np.array(rows.names)[rows.device] == device)] = limits_kw
    return replace(rows, physical_kw=physical_kw)


@pytest.mark.parametrize(
    ("interval", "agent", "device", "limits_kw", "told_kw", "promise", "words"),
    [
        pytest.param(1, 2, "battery", (0, 2), 2.0, 4, "neither holds", id="a home beyond its bid"),
        pytest.param(1, 2, "battery", (0, 1), 1.0, 4, "neither holds", id="a home that moves"),
        pytest.param(1, 1, "unit", (-40, -35), -35.0, 4, "neither holds", id="a generator beyond its bid"),
        pytest.param(0, 1, "unit", (-1e9, 0), -0.001, 3, "the saved bid", id="a wider margin of rounding"),
    ],
)
def test_they_excuse_nothing_but_a_generator_that_moves_within_its_offer(
    monkeypatch, interval, agent, device, limits_kw, told_kw, promise, words
):
    run = correct_run(Market(ROLES, [bids(1), bids(30, battery_kw=1.5)]))
    run.row(interval, agent, device)["setpoint_kw"] = told_kw
    plain = Market.bids
    monkeypatch.setattr(Market, "bids", lambda *args: stating(plain(*args), agent, device, limits_kw))
    assert_breaks(run, promise, interval, words)


@pytest.mark.parametrize("limits_kw", [(math.nan, 7), (math.inf, math.inf), (7, 0)])
def test_ones_that_make_no_sense_are_refused_and_the_last_known_stand(monkeypatch, limits_kw):
    street = Street(monkeypatch)
    street.play_through(0)
    plain = VirtualEquipment.bids
    monkeypatch.setattr(VirtualEquipment, "bids", lambda *args: stating(plain(*args), HOME, "car", limits_kw))
    street.lose_the_ledger()
    street.play_through(1)
    assert street.told_kw(HOME) == {"base": 1, "car": 7, "battery": -5}


def test_a_generator_that_could_hold_does_so_when_no_record_follows_two_shortages():
    port, agents = Port(UNIT, 600), np.zeros(1, np.int32)
    household = Household({"unit": port}, PERIOD_S, limits=LIMITS)
    row = agents, agents, np.full(1, -100.0), agents, np.zeros(1, np.bool_), np.zeros(1)
    told = Setpoints(0, "ab", 60.0, ("unit",), *row)
    port.report("power_kw", -100.0)
    for interval, record_hash, imbalance_kw in (1, "cd", 50.0), (2, "ef", 50.0), (3, None, None):
        schedule = Schedule(interval, record_hash, 60.0, imbalance_kw=imbalance_kw or 0.0)
        told = dispatch(household.bids(interval, agents), schedule, agents, told, LIMITS, 12)
        household.act(replace(told, acted_at=np.zeros(1), imbalance_kw=imbalance_kw))
    assert port.command.setpoint_kw == pytest.approx(-100.0)


def after_two_shortages(monkeypatch, then):
    """What a generator is told in the third interval. It gives 12 kW, and states 20 as its least."""
    street = Street(monkeypatch)
    street.rows = street.rows[:2]
    street.play_through(0)
    street.load_kw = 50.0
    street.play_through(2)
    assert [record.reason for record in street.cluster.ledger.records] == [None, "shortage", "shortage"]
    plain = VirtualEquipment.bids
    monkeypatch.setattr(
        VirtualEquipment, "bids", lambda *args: stating(plain(*args), GENERATOR, "unit", (-100, -20))
    )
    then(street)
    street.play_through(3)
    assert street.acts[-1].interval == 3 and street.stale_for(GENERATOR) == {3}
    return street.told_kw(GENERATOR)["unit"]


def a_surplus(street):
    street.load_kw = -50.0


def no_auditor(street):
    for auditor in street.cluster.auditors:
        street.cluster.kill(auditor, down_s=100)


def its_bid_is_refused(street):
    street.rows[0] = street.rows[0]._replace(price_lo=math.nan)


@pytest.mark.parametrize("then", [Street.lose_the_ledger, a_surplus, no_auditor, its_bid_is_refused])
def test_its_host_moves_it_for_no_other_stale_interval(monkeypatch, then):
    assert after_two_shortages(monkeypatch, then) == pytest.approx(-12, abs=0.01)


def test_but_does_for_a_third_shortage(monkeypatch):
    assert after_two_shortages(monkeypatch, lambda _: None) == -20


def test_the_ledger_says_what_it_was_told_in_that_shortage(monkeypatch):
    streets = []
    told_kw = after_two_shortages(monkeypatch, streets.append)
    stated = [
        each for each in streets[0].cluster.ledger.records[3].to_json().values() if isinstance(each, dict)
    ]
    assert told_kw in [by_generator.get(GENERATOR) for by_generator in stated]


def test_a_shortages_record_has_each_generators_whole_offer(monkeypatch):
    streets = []
    after_two_shortages(monkeypatch, streets.append)
    fresh, *short = streets[0].cluster.ledger.records
    assert (fresh.offers, fresh.steps) == ({}, {})
    for record in short:
        assert record.offers == {GENERATOR: pytest.approx(streets[0].rows[0].p_min_kw)}
    assert [record.steps for record in short] == [{}, {}, {GENERATOR: -20}]


def test_a_step_that_is_altered_on_its_way_is_in_no_record_and_the_generator_holds(monkeypatch):
    def altered(poll, host, said):
        hear(poll, host, msgspec.structs.replace(said, setpoints_kw={GENERATOR: -15.0}))

    streets, hear = [], StepPoll.hear
    monkeypatch.setattr(StepPoll, "hear", altered)
    assert after_two_shortages(monkeypatch, streets.append) == pytest.approx(-12, abs=0.01)
    assert not any(record.steps for record in streets[0].cluster.ledger.records)


def test_the_auditor_signs_no_step_that_the_leader_has_made_up(monkeypatch):
    def forge(street):
        streets.append(street)
        monkeypatch.setattr(clearing, "signed_steps", lambda *_: {GENERATOR: -15.0})

    streets = []
    assert after_two_shortages(monkeypatch, forge) == pytest.approx(-12, abs=0.01)
    assert not any(record.steps for record in streets[0].cluster.ledger.records)


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize(("imbalance_kw", "output_kw"), [(50.0, 100.0), (-50.0, 100.0), (50.0, 490.0)])
def test_one_with_nothing_to_hold_goes_just_to_its_step(imbalance_kw, output_kw, is_listed):
    port, agents = Port(UNIT, 600), np.zeros(1, np.int32)
    household = Household({"unit": port}, PERIOD_S, limits=LIMITS)
    row = agents, agents, np.full(1, -80.0), agents + 13, np.ones(1, np.bool_), np.zeros(1)
    told = Setpoints(0, "ab", None, ("unit",), *row, imbalance_kw=imbalance_kw)
    port.report("power_kw", -output_kw)
    for interval in range(3):
        steps = steps_kw(household.bids(interval, agents), interval, imbalance_kw > 0, told, LIMITS)
        assert bool(steps) == (interval == 2)
        household.act(replace(told, interval=interval, must_hold=() if steps and is_listed else (0,)))
    assert (port.command and port.command.setpoint_kw) == (pytest.approx(steps[0]) if is_listed else None)


@pytest.mark.parametrize(("third_kw", "commanded_kw"), [(50.0, -110.0), (-50.0, None), (None, None)])
def test_one_with_nothing_to_hold_is_moved_only_by_the_third_shortage(third_kw, commanded_kw):
    port, agents = Port(UNIT, 600), np.zeros(1, np.int32)
    household = Household({"unit": port}, PERIOD_S, limits=LIMITS)
    row = agents, agents, np.full(1, -80.0), agents + 13, np.ones(1, np.bool_), np.zeros(1)
    port.report("power_kw", -100.0)
    for interval, imbalance_kw in enumerate([50.0, 50.0, third_kw]):
        household.bids(interval, agents)
        assert port.command is None
        household.act(Setpoints(interval, "ab", None, ("unit",), *row, imbalance_kw=imbalance_kw))
    assert (port.command and port.command.setpoint_kw) == commanded_kw


@pytest.mark.parametrize(
    ("load_kw", "limits_kw", "told_kw"),
    [(30, (-5, 0), -5.0), (-9, (-20, -15), -15.0)],
    ids=["down in a shortage", "up in a surplus"],
)
def test_the_judge_lets_a_generator_move_only_to_end_the_records_own_imbalance(
    monkeypatch, load_kw, limits_kw, told_kw
):
    run = correct_run(Market(ROLES, [bids(1), bids(load_kw)]))
    run.row(1, 0, "unit")["setpoint_kw"] = told_kw
    plain = Market.bids
    by_row_kw = tuple(kw / 2 for kw in limits_kw)
    monkeypatch.setattr(Market, "bids", lambda *args: stating(plain(*args), 0, "unit", by_row_kw))
    assert_breaks(run, 4, 1, "neither holds")
