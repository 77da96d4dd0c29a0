"""What went back to an older setpoint after a restart (N380 to N382), and a block of rubbish (N383)."""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.protocol.device.jobs import Hold
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.frozen import Frozen
from hushgrid.services.host.store import Store
from tests.devices.homes import AGENT, Agent, fresh
from tests.findings.one_street import GENERATOR, UNIT, Street
from tests.findings.simulated import LEADER
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import SOLAR
from tests.findings.test_n220_n221_restart_across_a_gate import restarted
from tests.findings.test_n290_n291_a_restart_while_no_records_come import store_of
from tests.findings.test_n350_to_n352_other_peoples_data import AGENTS, ORDERS, file_of
from tests.findings.test_w16_old_and_lost_disks import restart_with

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


UNSAID = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N381: nothing says that it is out")


@pytest.mark.parametrize(
    ("is_out", "disk", "says_so"),
    [
        (True, "old", True),
        (True, "lost", True),
        (False, "old", True),
        (False, "old", False),
        pytest.param(True, "old", False, marks=UNSAID),
        (True, "old", "by its file"),
        (True, "lost", "by its file"),
        (False, "old", "by its file"),
    ],
)
def test_n381_equipment_outranks_an_old_journal_on_who_is_out(monkeypatch, tmp_path, is_out, disk, says_so):
    """It was taken out, or put back, in interval 1."""

    def switched_off(_, record):
        return (GENERATOR,) if record and (record.interval == 1) == is_out else ()

    monkeypatch.setattr(Store, "_switched_off", switched_off)
    street = Street(monkeypatch)
    street.play_through(0)
    copy = dict(street.disk.entries) if disk == "old" else {}
    street.play_through(1)
    told = street.acts[-1] if says_so else replace(street.acts[-1], switched_off=())
    street.ask_the_equipment, street.asks_the_devices = lambda: told, True
    if says_so == "by its file":
        FileGateway(tmp_path).act(told)
        street.ask_the_equipment, street.asks_the_devices = FileGateway(tmp_path).told, False
    street.cluster.kill(LEADER, down_s=1000)
    street.rows = [UNIT._replace(p_max_kw=-3), *street.rows[1:]]
    restart_with(street, copy)
    street.play_through(2)
    assert street.told_kw(GENERATOR) == {"unit": 0 if is_out else -14}


def test_n381_a_file_from_before_that_column_is_still_read(tmp_path):
    FileGateway(tmp_path).act(replace(HELD, switched_off=(0,)))
    assert FileGateway(tmp_path).told().switched_off == (0,)
    path = tmp_path / "setpoints.csv"
    path.write_text("".join(line.rpartition(",")[0] + "\n" for line in path.read_text().splitlines()))
    assert FileGateway(tmp_path).told().switched_off == ()


def taken_up_under_a_cloud(folder):
    """In interval 2, at whose gate the panels could give only 0.5 kW."""
    before = restarted(folder, SOLAR, gates_later=2)
    solar_kw(before, 0.5)
    agent = restarted(folder, SOLAR, gates_later=2)
    agent.journal.save("bids", 2, Frozen.of(2, before.home.bids(2, AGENT), 1, None, 0).to_bytes())
    store = store_of(agent)
    store._complete_through = 2
    agent.home.resume_saved(store.to_take_up(AGENT, 2))
    assert solar_kw(agent) == -0.5
    return agent, store


def test_n382_the_hold_of_the_interval_before_undoes_no_cut(tmp_path):
    agent, store = taken_up_under_a_cloud(tmp_path)
    for interval in (1, 2):
        store.hold(Hold(interval, AGENT, 2))
        assert solar_kw(agent) == -0.5


def test_n382_but_it_is_given_if_the_clock_was_ahead(tmp_path):
    agent, store = taken_up_under_a_cloud(tmp_path)
    store.hold(Hold(0, AGENT, 1))
    assert agent.home._household.status().interval == 0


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
