"""A shortage or a surplus that came of a generator's ramp limit never ended (N10)."""

import functools
import itertools

import numpy as np
import pytest

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.household import Household
from hushgrid.devices.models.generator import Band, CostCurve, Generator
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet

UNIT = Generator(max_kw=500.0, ramp_kw_per_min=4.0, cost=CostCurve(100.0, 40.0))
REACH_KW, PERIOD_S, LIMITS = 20.0, 300.0, (-1000.0, 17_500.0)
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


def test_demand_that_falls_back_costs_one_surplus_and_no_swing():
    reasons, _ = played(100.0, [100.0, 150.0, 150.0] + [100.0] * 4)
    assert reasons == [None, "shortage", "shortage", "surplus", None, None, None]


def test_a_generator_is_not_driven_into_power_that_it_offers_only_above_the_cap():
    unit = Generator(max_kw=500.0, ramp_kw_per_min=4.0, bands=(Band(150.0, 40.0), Band(500.0, 20_000.0)))
    assert max(played(100.0, [100.0] + [300.0] * 11, unit)[1]) == pytest.approx(130.0)
