"""A shortage or a surplus that comes of a generator's ramp limit ends once the generator has moved."""

import functools
import itertools
import math

import numpy as np
import pytest

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.household import Household
from hushgrid.devices.models.generator import Band, Generator
from hushgrid.market.bids import Bids, Row
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import HomeTerms
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from tests.protocol.simulated.shortages import LIMITS, PERIOD_S, REACH_KW, UNIT

AGENTS = np.arange(11, dtype=np.int32)


def played(output_kw, demands_kw, unit=UNIT):
    """Each record's reason, and the output before each gate. Uncommanded, the unit stays where it is."""
    outputs_kw, now = [output_kw], [0.0]
    port = Port(unit, 600, now=lambda: now[0])
    household = Household({"unit": port}, PERIOD_S, lambda: now[0], limits=LIMITS)

    @functools.cache
    def bids_of(interval):
        told = [act.setpoints for act in cluster.acts if act.host == 0 and act.setpoints.interval < interval]
        if told:
            household.act(told[-1].select(told[-1].agent == 0))
            outputs_kw.append(-port.command.setpoint_kw if port.command else outputs_kw[-1])
        now[0] += PERIOD_S
        port.report("power_kw", -outputs_kw[-1])
        load_kw = demands_kw[interval] / 10
        loads = [Row(home, "base", load_kw, load_kw, 0.0, 0.0) for home in AGENTS[1:].tolist()]
        return household.bids(interval, AGENTS[:1]).joined(Bids.from_rows(loads))

    fleet = make_fleet(AGENTS == 0, AGENTS % 3, *LIMITS)
    cluster = Cluster(Setup(fleet, bids_of, Timetable(None, intervals=len(demands_kw))), 0)
    cluster.run()
    assert audit(cluster) == []
    assert np.abs(np.diff(outputs_kw)).max() <= REACH_KW + 1e-6
    return [record.reason for record in cluster.ledger.records], outputs_kw


def runs(reasons):
    return [reason for reason, _ in itertools.groupby(reasons)]


@pytest.mark.parametrize(("demand_kw", "reason"), [(150.0, "shortage"), (50.0, "surplus")])
def test_a_generator_ramps_to_a_step_in_demand(demand_kw, reason):
    """It gives 100 kW, and can move 20 an interval."""
    reasons, _ = played(100.0, [100.0] + [demand_kw] * 9)
    assert runs(reasons) == [None, reason, None]


@pytest.mark.parametrize(
    ("output_kw", "demands_kw"), [(0.0, [55.0] * 9), (100.0, [100.0] + [275.0] * 20)], ids=["cold", "expired"]
)
def test_so_does_one_that_has_no_setpoint_to_hold(output_kw, demands_kw):
    assert runs(played(output_kw, demands_kw)[0])[-2:] == ["shortage", None]


def test_one_shortage_alone_moves_nothing():
    reasons, outputs_kw = played(100.0, [100.0, 150.0, 100.0, 100.0])
    assert reasons == [None, "shortage", None, None] and outputs_kw == pytest.approx([100.0] * 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generator that held would never end it")
def test_nor_does_a_longer_one():
    reasons, outputs_kw = played(100.0, [100.0] + [150.0] * 9)
    stale_kw = [kw for reason, kw in zip(reasons, outputs_kw[1:], strict=False) if reason]
    assert max(stale_kw) == pytest.approx(100.0)


def test_demand_that_falls_back_is_met_at_once():
    reasons, outputs_kw = played(100.0, [100.0, 150.0, 150.0] + [100.0] * 4)
    assert reasons == [None, "shortage", "shortage", None, None, None, None]
    assert outputs_kw == pytest.approx([100.0] * 7)


def test_a_generator_is_not_driven_into_power_that_it_offers_only_above_the_cap():
    unit = Generator(max_kw=500.0, ramp_kw_per_min=4.0, bands=(Band(150.0, 40.0), Band(500.0, 20_000.0)))
    assert max(played(100.0, [100.0] + [300.0] * 11, unit)[1]) == pytest.approx(130.0)


def through_shortages(output_kw, intervals, export_kw=math.inf, **home):
    """The output in each. With nothing to hold and no command, it goes as near to zero as it can ramp."""
    outputs_kw, now = [output_kw], [0.0]
    port = Port(UNIT, 600, now=lambda: now[0])
    household = Household({"unit": port}, PERIOD_S, lambda: now[0], limits=LIMITS, **home)
    household.take_outlook(
        FIRST_OUTLOOK, HomeTerms().with_envelopes(np.full(1, np.inf), np.full(1, export_kw))
    )
    for interval in range(intervals):
        now[0] += PERIOD_S
        port.report("power_kw", -outputs_kw[-1])
        default_kw = np.full(1, household.bids(interval, AGENTS[:1]).p_max_kw.sum())
        row = AGENTS[:1], AGENTS[:1], default_kw, np.full(1, 13, np.int32), np.ones(1, np.bool_), np.zeros(1)
        household.act(Setpoints(interval, "ab", None, ("unit",), *row, imbalance_kw=900.0))
        outputs_kw.append(-port.command.setpoint_kw if port.command else max(0.0, outputs_kw[-1] - REACH_KW))
    return outputs_kw[1:]


@pytest.mark.parametrize("limit", ["export_kw", "main_fuse_kw"])
def test_a_shortage_drives_no_generator_past_its_envelope_or_its_fuse(limit):
    """All of what the limit allows still comes within reach."""
    assert 135.0 - REACH_KW <= max(through_shortages(100.0, 30, **{limit: 135.0})) <= 135.0


def test_a_generator_with_nothing_to_hold_comes_to_rest_in_a_shortage_that_it_cant_end():
    assert through_shortages(400.0, 30)[-10:] == pytest.approx([UNIT.max_kw - REACH_KW] * 10)


def fresh_prices(outputs_kw, demands_kw):
    """Of a cheap unit and a peaker, each price with the one that their whole offers give from there."""
    units = UNIT, Generator(max_kw=1000.0, ramp_kw_per_min=40.0, bands=(Band(1000.0, 10_000.0),))
    ports = [Port(unit, 600) for unit in units]
    households = [Household({"unit": port}, PERIOD_S, limits=LIMITS) for port in ports]
    outputs_kw, true_prices = list(outputs_kw), {}

    @functools.cache
    def bids_of(interval):
        load_kw = demands_kw[interval] / 9
        bids = Bids.from_rows([Row(home, "base", load_kw, load_kw, 0.0, 0.0) for home in AGENTS[2:].tolist()])
        for at, (port, household) in enumerate(zip(ports, households, strict=True)):
            acts = (act.setpoints for act in cluster.acts if act.host == at)
            if told := [each for each in acts if each.interval < interval]:
                household.act(told[-1].select(told[-1].agent == at))
                outputs_kw[at] = -port.command.setpoint_kw if port.command else outputs_kw[at]
            port.report("power_kw", -outputs_kw[at])
            bids = bids.joined(household.bids(interval, AGENTS[at : at + 1]))
        cheap_kw = demands_kw[interval] - max(0.0, outputs_kw[1] - 200.0)
        true_prices[interval] = (
            10_000.0 if cheap_kw > outputs_kw[0] + REACH_KW else UNIT.cost.marginal(cheap_kw)
        )
        return bids

    fleet = make_fleet(AGENTS < 2, AGENTS % 3, *LIMITS)
    cluster = Cluster(Setup(fleet, bids_of, Timetable(None, intervals=len(demands_kw))), 0)
    cluster.run()
    assert audit(cluster) == []
    fresh = [record for record in cluster.ledger.records if record.status == "fresh"]
    return [record.price for record in fresh], [true_prices[record.interval] for record in fresh]


def test_the_price_that_ends_a_shortage_is_that_of_the_whole_offers():
    """Demand is steady. The peaker is needed, so its 10,000 is the price."""
    prices, _ = fresh_prices([100.0, 0.0], [325.0] * 6)
    assert prices[0] == pytest.approx(10_000.0, rel=0.005)


@pytest.mark.parametrize("intervals", [2, 3, 4])
@pytest.mark.parametrize(
    ("outputs_kw", "first_kw", "then_kw"),
    [((100.0, 0.0), 2000.0, then_kw) for then_kw in (115.0, 225.0, 425.0)] + [((300.0, 900.0), 10.0, 985.0)],
)
def test_so_is_every_price_when_demand_comes_back_by_itself(outputs_kw, first_kw, then_kw, intervals):
    prices, true_prices = fresh_prices(outputs_kw, [first_kw] * intervals + [then_kw] * 6)
    assert prices and prices == pytest.approx(true_prices, rel=0.005)
