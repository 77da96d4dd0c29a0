"""After a restart, a late record lost its envelope (N260), or a device that had yet to report (N261).

Also, `base` was given its newest reading as a fresh setpoint (N262).
"""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.market.timetable import Timetable
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import (
    BATTERY,
    ENVELOPE,
    SOLAR,
    Agent,
    each_restart,
    fresh,
)

LATE = replace(fresh(solar=-1.5), stale_for=np.ones(1, np.int32))


def a_gate_later(folder):
    agent = Agent(folder, SOLAR, ENVELOPE)
    agent.home._timetable = Timetable(first_gate_at=agent.home._timetable.first_gate_at - 300, period_s=300)
    return agent


@pytest.mark.parametrize("setpoints", [LATE, fresh(solar=-1.5)], ids=["late", "by a wrong clock"])
def test_a_first_record_of_another_interval_keeps_the_envelope(tmp_path, setpoints):
    agent = a_gate_later(tmp_path)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    agent.home.act(setpoints)
    assert (agent.ports["solar"].command.setpoint_kw, agent.ports["solar"].spare_kw) == (-1.5, 0.5)


def test_a_device_that_reports_after_a_late_record_takes_it_up_as_stale_until_the_next_gate(tmp_path):
    agent = a_gate_later(tmp_path)
    agent.home.act(LATE)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    port = agent.ports["solar"]
    assert port.command and (port.command[:2], port.spare_kw) == ((-1.5, True), 0.5)
    assert port.command.ends_at == pytest.approx(agent.home._timetable.gate_at(2), abs=1)


def test_but_not_if_its_home_has_been_paused_since(tmp_path):
    agent = a_gate_later(tmp_path)
    agent.ports["solar"].paused = True
    agent.home.act(LATE)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    assert agent.ports["solar"].command is None


@each_restart
def test_base_keeps_its_setpoint_whatever_it_reads_now(tmp_path, when):
    agent = Agent(tmp_path, BATTERY + "[devices.base]\n")
    agent.take_up(fresh(battery=-5, base=0.5), when)
    agent.report("base", power_kw=3)
    assert agent.ports["base"].command[:2] == (0.5, False)
