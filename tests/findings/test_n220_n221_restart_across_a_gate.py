"""A restart near a gate freed a curtailed inverter (N220), and a generator that was out (N221)."""

import math
from dataclasses import replace

import pytest

from hushgrid.devices.adapters import adapters, sun, sunspec
from hushgrid.devices.household import Household
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.frozen import Frozen
from tests.devices.test_sunspec import connected, hurry, reads  # noqa: F401
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import AGENT, SOLAR, Agent, SlowInverter, fresh
from tests.support import eventually

GENERATOR = "[devices.generator]\nmax_kw = 800\nramp_kw_per_min = 100\ncost = { a = 1.0, b = 20.0 }\n"


def restarted(folder, devices, gates_later):
    agent = Agent(folder, devices)
    first_gate_at = agent.home._timetable.first_gate_at - 300 * gates_later
    agent.home._timetable = Timetable(first_gate_at=first_gate_at, period_s=300)
    return agent


def test_an_inverter_that_has_yet_to_rise_is_bid_as_before_and_stays_curtailed(monkeypatch):
    monkeypatch.setattr(sun, "_RISES_WITHIN_S", 3600, raising=False)
    inverter = SlowInverter(sun_kw=5)
    inverter.is_slow = True
    with inverter, connected(inverter.port) as device:
        device.port.offered_before_kw = 5
        reads(device, "available_kw", 5)
        reads(device, "power_kw", 0)
        household = Household({"solar": device.port}, 300)
        assert household.bids(0, AGENT).p_min_kw.sum() == -5
        household.act(fresh(solar=0))
        eventually(lambda: inverter.setpoint_kw == 0)


def test_so_does_one_that_takes_longer_to_rise_than_is_allowed(monkeypatch):
    monkeypatch.setattr(sun, "_RISES_WITHIN_S", 0)
    inverter = SlowInverter(sun_kw=5)
    inverter.is_slow = True
    with inverter, connected(inverter.port) as device:
        device.port.offered_before_kw = 5
        reads(device, "power_kw", 0)
        eventually(lambda: device.port.latest("available_kw") is not None)
        household = Household({"solar": device.port}, 300)
        household.bids(0, AGENT)
        household.act(replace(fresh(solar=0), price=-200.0))
        eventually(lambda: inverter.setpoint_kw == 0)


@pytest.mark.parametrize(("price", "fee"), [(80.0, 0.0), (0.0, 0.0)])
def test_at_a_price_that_it_would_take_it_may_follow_the_sun(tmp_path, price, fee):
    agent = Agent(tmp_path, SOLAR)
    agent.home.take_outlook(FIRST_OUTLOOK, replace(NO_TERMS, fee=fee))
    agent.report("solar", power_kw=0, available_kw=0)
    agent.home.bids(0, AGENT)
    agent.home.act(replace(fresh(solar=0), price=price))
    assert agent.ports["solar"].spare_kw == math.inf


def test_at_a_price_that_only_the_fee_makes_up_for_it_may_cover_the_house_and_no_more(tmp_path):
    agent = Agent(tmp_path, f"[devices.base]\n{SOLAR}")
    agent.home.take_outlook(FIRST_OUTLOOK, replace(NO_TERMS, fee=10.0))
    agent.report("base", power_kw=0.3)
    agent.report("solar", power_kw=0, available_kw=0)
    agent.home.bids(0, AGENT)
    agent.home.act(replace(fresh(base=0.3, solar=0), price=-5.0))
    assert agent.ports["solar"].spare_kw == pytest.approx(0.3)


def test_a_bid_just_after_a_start_waits_for_the_inverters_first_reading(tmp_path, monkeypatch):
    monkeypatch.setattr(adapters, "_FIRST_READING_S", 120, raising=False)
    with SlowInverter(sun_kw=5) as inverter:
        agent = Agent(tmp_path, f'{SOLAR}sunspec = {{ host = "127.0.0.1", port = {inverter.port} }}\n')
        agent.home.adapters._bridge = None
        agent.home.adapters._tick = bytes
        agent.home.adapters.start()
        try:
            assert agent.home.bids(0, AGENT).p_min_kw.sum() == -5
        finally:
            agent.home.close()


@pytest.mark.parametrize("says_that_it_sleeps", [False, True])
def test_one_that_never_rises_is_believed_after_a_while(says_that_it_sleeps, monkeypatch):
    monkeypatch.setattr(sun, "_RISES_WITHIN_S", 3600, raising=False)
    if not says_that_it_sleeps:
        monkeypatch.setattr(sunspec.Registers, "is_asleep", lambda _: False)
    with SlowInverter(sun_kw=0) as inverter, connected(inverter.port) as device:
        device.port.offered_before_kw = 5
        reads(device, "available_kw", 5)
        monkeypatch.setattr(sun, "_RISES_WITHIN_S", 0)
        reads(device, "available_kw", 0)


@pytest.mark.parametrize(("gates_later", "offered_kw"), [(0, 5), (1, 5), (2, 0)])
def test_only_a_recent_offer_is_recalled(tmp_path, gates_later, offered_kw):
    before = Agent(tmp_path, SOLAR)
    before.report("solar", power_kw=-5, available_kw=5)
    before.journal.prepare()
    before.journal.save("bids", 0, Frozen.of(0, before.home.bids(0, AGENT), 1, None, 0).to_bytes())
    after = restarted(tmp_path, SOLAR, gates_later)
    after.home.recall_offers()
    assert after.ports["solar"].offered_before_kw == offered_kw


@pytest.mark.parametrize(("switched_off", "command"), [((0,), (0, True)), ((1,), None)])
def test_a_generator_that_is_out_keeps_its_zero_in_a_later_interval(tmp_path, switched_off, command):
    agent = restarted(tmp_path, GENERATOR, gates_later=1)
    agent.home.resume_saved(replace(fresh(generator=0), expired=AGENT == 0, switched_off=switched_off))
    agent.report("generator", power_kw=0)
    port = agent.ports["generator"]
    assert (port.command and port.command[:2]) == command
    agent.home.bids(1, AGENT)
    assert (port.command and port.command[:2]) == command
    agent.home.act(replace(fresh(generator=-200), interval=1))
    assert port.command[:2] == (-200, False)


def test_it_does_so_after_a_boot_which_leaves_only_the_journal(tmp_path):
    agent = restarted(tmp_path, GENERATOR, gates_later=1)
    agent.home.resume_saved(replace(fresh(generator=0), switched_off=(0,)))
    agent.report("generator", power_kw=0)
    command = agent.ports["generator"].command
    assert (command and command[:2]) == (0, True)
