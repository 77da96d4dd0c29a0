"""A restart near a gate frees no curtailed inverter, and no generator that is out."""

import math
from dataclasses import replace

import pytest

from hushgrid.devices.adapters import adapters
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from hushgrid_testbed.sunspec import SimulatedInverter
from tests.devices.homes import AGENT, SOLAR, Agent, fresh, restarted

pytestmark = pytest.mark.usefixtures("hurry")


GENERATOR = "[devices.generator]\nmax_kw = 800\nramp_kw_per_min = 100\ncost = { a = 1.0, b = 20.0 }\n"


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
    with SimulatedInverter(sun_kw=5) as inverter:
        agent = Agent(tmp_path, f'{SOLAR}sunspec = {{ host = "127.0.0.1", port = {inverter.port} }}\n')
        agent.home.adapters._bridge = None
        agent.home.adapters._tick = bytes
        agent.home.adapters.start()
        try:
            assert agent.home.bids(0, AGENT).p_min_kw.sum() == -5
        finally:
            agent.home.close()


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
