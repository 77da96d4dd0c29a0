"""Bids that can't be read keep a host out of the market, but its devices still learn that they are stale."""

import threading
from unittest import mock

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.services.host import timed_equipment
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady


def test_a_read_that_hangs_is_abandoned_and_the_next_starts_afresh(monkeypatch):
    monkeypatch.setattr(timed_equipment, "_LEAST_LIMIT_S", 0.0)
    released = threading.Event()
    bids = Bids.from_rows(Row(agent, "base", 2, 2, 0, 0) for agent in range(3))
    source = mock.Mock(bids=lambda interval, _: released.wait() if interval == 0 else bids)
    equipment = timed_equipment.TimedEquipment(source, Timetable(3.0))
    with pytest.raises(TimeoutError, match="took over 1 s"):
        equipment.bids(0, np.arange(3))
    assert equipment.bids(1, np.arange(3)).to_bytes() == bids.to_bytes()
    released.set()


@pytest.mark.slow
@pytest.mark.parametrize("records_come", [True, False])
def test_devices_whose_bids_cannot_be_read_hold_and_then_expire(monkeypatch, records_come):
    read = VirtualEquipment.bids

    def failing(equipment, interval, agents):
        if equipment.host == 3 and interval:
            raise TimeoutError
        return read(equipment, interval, agents)

    monkeypatch.setattr(VirtualEquipment, "bids", failing)
    cluster = cluster_for(steady(20, 15), timetable=Timetable(10.0, EPOCH + 1, 5.0, 15))
    cluster.network.run_until(lambda: False, 5)
    cluster.ledger.down_until = 0 if records_come else np.inf
    cluster.network.run_until(lambda: False, 150)
    told = [act.setpoints for act in cluster.acts if act.host == 3]
    assert [int(each.stale_for.max()) for each in told][:14] == list(range(14))
    assert all(np.array_equal(each.setpoint_kw, told[0].setpoint_kw) for each in told[:13])
    assert told[13].expired.all() and not told[13].setpoint_kw.any()
