"""After a restart while no records come, devices go unsteered until the next deadline (N290, N291)."""

import time
from unittest import mock

import numpy as np
import pytest

from hushgrid.protocol.device.jobs import Hold
from hushgrid.services.host.store import Store
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import AGENT, ENVELOPE, SOLAR, fresh
from tests.findings.test_n220_n221_restart_across_a_gate import restarted

N290 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N290: the hold has no row for it")


@pytest.mark.parametrize("reports", ["before", pytest.param("after", marks=N290)])
def test_a_device_holds_whether_it_reports_before_the_first_hold_or_after(tmp_path, reports):
    agent = restarted(tmp_path, SOLAR + "[devices.base]\n", gates_later=1)
    agent.report("base", power_kw=0.3)
    fleet = mock.Mock(limits=(-1000, 1000), rating_kw=None, generator_numbers=AGENT[:0])
    fleet.active, fleet.terms_at = np.ones(1, bool), lambda _: ENVELOPE
    fleet.rating_of = np.full(1, 99.0).take
    senses = mock.Mock(now=time.monotonic, wall=time.time)
    store = Store(agent.journal, agent.home, senses, mock.Mock(fleet=fleet), 12)
    store._last, store._complete_through = fresh(solar=-2), 1
    if reports == "before":
        agent.report("solar", power_kw=-2, available_kw=6)
    store.hold(Hold(1, AGENT, 1))
    agent.report("solar", power_kw=-2, available_kw=6)
    command = agent.ports["solar"].command
    assert command and command[:2] == (-2, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N291: it waits for the deadline")
def test_a_restart_between_a_gate_and_its_deadline_takes_up_the_last_setpoint(tmp_path):
    agent = restarted(tmp_path, SOLAR, gates_later=1)
    agent.home.resume_saved(fresh(solar=-2))
    agent.report("solar", power_kw=-2, available_kw=6)
    command = agent.ports["solar"].command
    assert command and command[:2] == (-2, True)
