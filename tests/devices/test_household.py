import math

import numpy as np
import pytest

from hushgrid.devices.adapters.port import Command, Port
from hushgrid.devices.household import GRACE_S, Household
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.model import Segment
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.rewriting import is_base
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import HomeTerms

AGENT = np.array([7], np.int32)


class Home:
    def __init__(self, model=None):
        self.now = 1000.0
        self.battery = Port(model or Battery(10, 5), 600, fallback_kw=0.25, now=lambda: self.now)
        self.base = Port(BaseLoad(), 1e9, now=lambda: self.now)
        self.base.report("power_kw", 0.8)
        ports = {"battery": self.battery, "base": self.base}
        self.household = Household(ports, 300, lambda: self.now, lambda: self.now)

    def report(self, soc_percent, power_kw=1.0):
        self.battery.report("soc_percent", soc_percent)
        self.battery.report("power_kw", power_kw)

    def limits_kw(self, name="battery"):
        bids = self.household.bids(0, AGENT)
        assert set(bids.agent) == {7} and not len(bids.unsound_agents())
        (code,) = (code for code, bid_as in enumerate(bids.names) if bid_as.startswith(name))
        own = bids.select(bids.device == code)
        return own.p_min_kw.sum(), own.p_max_kw.sum()

    def act(self, power_kw, stale_for=0, expired=False, **timing):
        columns = [0], [power_kw], [stale_for], [expired], [self.now]
        setpoints = Setpoints(3, "hash", 80.0, ("battery",), AGENT, *map(np.array, columns))
        self.household.act(setpoints, **timing)

    @property
    def problem(self):
        return self.household.status().devices["battery"].problem


@pytest.fixture
def home():
    home = Home()
    home.report(50)
    assert home.limits_kw() == (-5, 5)
    return home


def test_a_setpoint_lasts_until_just_after_its_bid_runs_out(home):
    home.now += 4
    home.act(-3.0)
    assert home.battery.command == Command(-3.0, False, 1300.0, 1300.0 + GRACE_S)


def test_after_a_restart_a_setpoint_is_taken_up_once_its_device_has_reported():
    home = Home()
    columns = [0], [-3.0], [0], [False], [900.0]
    home.household.resume(Setpoints(3, "hash", 80.0, ("battery",), AGENT, *map(np.array, columns)), 180)
    home.household.tick()
    assert home.battery.command is None
    home.now += 5
    home.report(50)
    home.household.tick()
    assert home.battery.command == Command(-3.0, False, 1180.0, 1180.0 + GRACE_S)


def test_a_resumed_setpoint_need_only_be_possible_for_the_rest_of_the_interval():
    home = Home()
    home.report(98)
    assert home.limits_kw()[1] < 5
    columns = [0], [5.0], [0], [False], [760.0]
    home.household.resume(Setpoints(3, "hash", 80.0, ("battery",), AGENT, *map(np.array, columns)), 60)
    home.household.tick()
    assert home.battery.command.setpoint_kw == 5


def test_a_setpoint_runs_out_unchanged_while_the_next_interval_clears_promptly(home):
    home.act(2.0)
    standing = home.battery.command
    home.now += 300.1
    home.household.tick()
    assert home.battery.command == standing
    home.limits_kw()
    home.now += 9
    home.household.tick()
    assert home.battery.command == standing and home.household.status().stale_for == 0


def test_a_setpoint_is_renewed_as_stale_if_the_next_gate_brings_no_record_soon(home):
    home.act(2.0)
    home.now += 300
    home.limits_kw()
    home.now += 10.1
    home.household.tick()
    assert home.battery.command == Command(2.0, True, 1600.0, 1600.0 + GRACE_S)


def test_a_late_gate_does_not_make_a_setpoint_fresh_again(home):
    home.act(2.0)
    home.now += 302
    home.limits_kw()
    assert home.battery.command[:2] == (2.0, True)


def test_a_setpoint_from_a_late_gate_is_fresh_only_until_its_own_period_ends(home):
    home.act(2.0, left_s=100)
    assert home.battery.command == Command(2.0, False, 1100.0, 1100.0 + GRACE_S)
    home.now += 101
    home.household.tick()
    assert home.battery.command[:2] == (2.0, True) and home.household.status().stale_for == 1


def test_a_setpoint_is_marked_stale_when_its_period_ends_even_if_no_gate_comes(home):
    home.act(2.0)
    home.now += 299
    home.household.tick()
    assert home.battery.command[:2] == (2.0, False)
    home.now += 2
    home.household.tick()
    assert home.battery.command[:2] == (2.0, True)


def test_a_held_setpoint_is_cut_to_present_limits_at_the_next_gate(home):
    home.act(5.0)
    home.now += 300
    home.report(100)
    home.limits_kw()
    assert home.battery.command.setpoint_kw == 0


def test_a_setpoint_is_renewed_without_a_gate_but_not_for_ever(home):
    home.act(2.0)
    home.now += 310
    home.report(55)
    home.household.tick()
    assert home.battery.command.setpoint_kw == 2.0 and home.battery.command.valid_until > home.now + 300
    home.now += 320
    home.report(60)
    home.household.tick()
    assert home.battery.command is None


def test_staleness_reaches_the_device_and_expiry_hands_it_back(home):
    home.act(2.0, stale_for=3)
    assert home.battery.command.stale and home.household.status().stale_for == 3
    home.act(0.0, stale_for=13, expired=True)
    assert home.battery.command is None


@pytest.mark.parametrize("soc_percent", [math.nan, math.inf, -1, 140])
def test_a_nonsensical_device_is_fixed_load_and_reported(home, soc_percent):
    home.act(2.0)
    home.report(soc_percent, power_kw=1.5)
    assert home.limits_kw() == (1.5, 1.5) and home.limits_kw("base") == (0.8, 0.8)
    assert "nonsense: soc_percent" in home.problem
    home.act(1.5)
    assert home.battery.command is None
    home.report(50)
    assert home.limits_kw() == (-5, 5) and home.problem is None


def test_a_nonsensical_power_is_never_bid(home):
    home.report(50, power_kw=4000)
    assert home.limits_kw() == (1.0, 1.0)


def test_a_silent_device_is_bid_at_its_last_power_and_then_at_its_fallback(home):
    home.now += 601
    assert home.limits_kw() == (1.0, 1.0) and "silent" in home.problem
    home.now += 3600
    assert home.limits_kw() == (0.25, 0.25)


@pytest.mark.parametrize(
    "bid", [lambda: 1 / 0, lambda: [], lambda: [Segment(0, 1, 0, 0)], lambda: [Segment(math.nan, 0, 0, 0)]]
)
def test_a_broken_model_spoils_only_its_own_device(bid):
    class Broken(Battery):
        def bid(self, reading, outlook):
            return bid()

    home = Home(Broken(10, 5))
    home.report(50)
    assert home.limits_kw() == (1.0, 1.0) and home.limits_kw("base") == (0.8, 0.8)
    assert "its model" in home.problem


def fused_home(main_fuse_kw):
    ports = {"battery": Port(Battery(10, 5), 600), "car": Port(Car(), 600), "meter": Port(BaseLoad(), 600)}
    readings = {"power_kw": 0, "soc_percent": 50, "needed_kwh": 10, "leaves_in_h": 9}
    for port in ports.values():
        for name in port.ranges:
            port.report(name, readings[name])
    ports["meter"].report("power_kw", 2.0)
    return Household(ports, 300, main_fuse_kw=main_fuse_kw), ports


@pytest.mark.parametrize(
    ("main_fuse_kw", "envelope_kw", "most_kw"), [(9, 20, 7), (9, 4, 4), (math.inf, 4, 4)]
)
def test_a_bid_keeps_to_the_main_fuse_and_the_envelope(main_fuse_kw, envelope_kw, most_kw):
    household, _ = fused_home(main_fuse_kw)
    terms = HomeTerms(agent=AGENT, import_kw=np.array([envelope_kw]), export_kw=np.array([3.0]))
    household.take_outlook(FIRST_OUTLOOK, terms)
    bids = household.bids(0, AGENT)
    assert (bids.p_max_kw.sum(), bids.p_min_kw.sum()) == pytest.approx((2 + most_kw, 2 - 3))
    assert is_base(bids).sum() == 1


def test_held_setpoints_give_way_when_the_rest_of_the_house_draws_more():
    household, ports = fused_home(9)
    household.bids(0, AGENT)
    columns = [7, 7], [0, 1], [1.0, 6.0], [0, 0], [False, False], [0.0, 0.0]
    household.act(Setpoints(0, "hash", 80.0, ("battery", "car"), *map(np.array, columns)))
    for base_kw in 2.0, 6.0:
        ports["meter"].report("power_kw", base_kw)
        household.bids(1, AGENT)
        assert ports["battery"].command.setpoint_kw + ports["car"].command.setpoint_kw == pytest.approx(
            9 - base_kw
        )


@pytest.mark.parametrize("name", ["base", "battery"])
def test_a_home_that_has_been_silent_for_an_hour_sits_out_until_it_is_heard_again(name):
    """Or else it would bid `fallback_kw`, which anyone can guess, and count as cover for the others."""
    now = [0.0]
    port = Port(BaseLoad() if name == "base" else Battery(10, 5), 600, now=lambda: now[0])
    household = Household({name: port}, 300, lambda: now[0])
    port.report("power_kw", 0.8)
    now[0] = 3599
    assert household.bids(0, AGENT).p_max_kw.tolist() == [0.8] and household.bid_problem is None
    now[0] = 3601
    assert household.bids(1, AGENT).unsound_agents().tolist() == [7]
    assert "no device has reported" in household.bid_problem
    port.report("power_kw", 0.5)
    assert not len(household.bids(2, AGENT).unsound_agents()) and household.bid_problem is None


def test_an_idle_device_does_not_stand_in_for_a_meter_that_has_been_silent_for_an_hour(home):
    home.base = Port(BaseLoad(), 600, now=lambda: home.now)
    household = Household({"battery": home.battery, "base": home.base}, 300, lambda: home.now)
    home.base.report("power_kw", 0.8)
    home.now += 3601
    home.report(50, power_kw=0)
    assert household.bids(0, AGENT).unsound_agents().tolist() == [7]
