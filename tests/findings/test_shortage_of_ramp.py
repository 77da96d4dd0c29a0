"""A shortage that comes of a generator's ramp limit never ends (N10)."""

import numpy as np
import pytest

from hushgrid.devices.models.generator import CostCurve, Generator
from hushgrid.devices.models.model import Outlook
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet

UNIT = Generator(max_kw=500.0, ramp_kw_per_min=4.0, cost=CostCurve(100.0, 40.0))
AGENTS = np.arange(11)


@pytest.mark.xfail(strict=True, reason="N10: a generator holds through a shortage, so never ramps up")
def test_a_generator_ramps_up_to_a_step_in_demand():
    """It gives 100 kW, and can add 20 an interval. Demand then steps to 150 kW."""

    def bids_of(interval):
        told = [act.setpoints for act in cluster.acts if act.host == 0 and act.setpoints.interval < interval]
        power_kw = told[-1].setpoint_kw[told[-1].agent == 0][0] if told else -100.0
        offer = UNIT.bid({"power_kw": power_kw}, Outlook(1 / 12, 60.0, 20.0))
        load_kw = 15.0 if interval else 10.0
        loads = [Row(home, "base", load_kw, load_kw, 0.0, 0.0) for home in AGENTS[1:].tolist()]
        return Bids.from_rows([*(Row(0, "unit", *map(float, each)) for each in offer), *loads])

    fleet = make_fleet(AGENTS == 0, AGENTS % 3, -1000.0, 17_500.0)
    cluster = Cluster(Setup(fleet, bids_of, Timetable(None, intervals=10)), 0)
    cluster.run()
    assert [record.reason for record in cluster.ledger.records][-1] is None
