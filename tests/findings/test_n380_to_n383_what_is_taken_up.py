"""What went back to an older setpoint after a restart (N380 to N382), and a block of rubbish (N383)."""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.services.host.file_gateway import FileGateway
from tests.devices.homes import AGENT, Agent, fresh
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import SOLAR
from tests.findings.test_n350_to_n352_other_peoples_data import AGENTS, ORDERS, file_of

WITH_A_METER = SOLAR + "[devices.base]\n"
HELD = replace(fresh(solar=-2), stale_for=np.ones(1, np.int32))


def solar_kw(agent, available_kw=6):
    agent.report("solar", power_kw=0, available_kw=available_kw)
    command = agent.ports["solar"].command
    return command and command.setpoint_kw


def sit_out(folder):
    agent = Agent(folder, WITH_A_METER)
    solar_kw(agent)
    agent.home.bids(0, AGENT)
    agent.home._has_bid = True
    agent.home.act(HELD)
    assert solar_kw(agent) is None


@pytest.mark.parametrize("when", ["acted on before", "the record comes later"])
def test_n380_a_home_that_sat_out_takes_up_nothing_that_it_had_let_go(tmp_path, when):
    sit_out(tmp_path)
    for _ in range(2):
        agent = Agent(tmp_path, WITH_A_METER)
        agent.take_up(HELD, when)
        assert solar_kw(agent) is None


def test_n380_that_ends_with_its_next_fresh_setpoint(tmp_path):
    sit_out(tmp_path)
    for setpoints in (fresh(solar=-2), HELD):
        agent = Agent(tmp_path, WITH_A_METER)
        agent.home.act(setpoints)
        assert solar_kw(agent) == -2


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("size", [1, 2, 3, 16, 17, 33, 50, 70])
def test_n383_nobody_bids_without_a_row_that_erased_flash_took(tmp_path, order, size):
    whole = file_of(ORDERS[order]).encode()
    damaged = (whole[:at] + b"\xff" * size + whole[at + size :] for at in range(len(whole) - size))
    for data in (whole, *damaged):
        (tmp_path / "bids.csv").write_bytes(data)
        bids = FileGateway(tmp_path).bids(3, AGENTS)
        for agent in np.setdiff1d(AGENTS, bids.unsound_agents()):
            assert bids.power_kw(0)[bids.agent == agent].sum() == 12, data


def test_n383_another_encoding_in_a_column_that_is_not_read_still_costs_nothing(tmp_path):
    header, *rows, _ = file_of(ORDERS["by agent"]).split()
    lines = [f"{header},street", *(f"{row},{'é' * 30}" for row in rows), "end\n"]
    (tmp_path / "bids.csv").write_text("\n".join(lines), encoding="latin-1")
    assert not len(FileGateway(tmp_path).bids(3, AGENTS).unsound_agents())
