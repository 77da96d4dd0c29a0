"""A reading that is old, but not yet silent, must not take a device past its limits."""

import math

import numpy as np
import pytest

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.household import Household
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Band, Generator
from hushgrid.devices.models.heat_pump import HeatPump, SwitchedHeatPump

AGENT = np.zeros(1, np.int32)
PERIOD_S, STEP_S = 300, 10
LEAST, MOST = 0, 1
SENSORS = pytest.mark.parametrize("every_s", [70, 590])


def play(model, state, move, every_s, ends):
    """Each interval takes one end of its bid. Gives the true state and the setpoint, every few seconds."""
    now = [0]
    port = Port(model, 600, now=lambda: now[0])
    household = Household({"device": port}, PERIOD_S, lambda: now[0])
    for now[0] in range(0, len(ends) * PERIOD_S, STEP_S):
        if now[0] % every_s == 0:
            for name, value in state.items():
                port.report(name, round(value, 10))
        interval, into_s = divmod(now[0], PERIOD_S)
        if into_s == 0:
            bids = household.bids(interval, AGENT)
            assert household.status().devices["device"].problem is None
            power_kw = (bids.p_min_kw.sum(), bids.p_max_kw.sum())[ends[interval]]
        state = state | {"power_kw": power_kw} | move(state, power_kw, STEP_S / 3600)
        yield state, power_kw


@SENSORS
@pytest.mark.parametrize(("end", "from_percent", "limit_percent"), [(LEAST, 38, 30), (MOST, 93, 100)])
def test_a_battery_stays_between_its_reserve_and_full(every_s, end, from_percent, limit_percent):
    def move(state, power_kw, hours):
        stored_kwh = power_kw * hours * 0.9 ** math.copysign(0.5, power_kw)
        return {"soc_percent": state["soc_percent"] + 100 * stored_kwh / 13.5}

    start = {"power_kw": 0, "soc_percent": from_percent}
    for state, _ in play(Battery(13.5, 5, 30), start, move, every_s, [end] * 12):
        assert 30 - 1e-9 <= state["soc_percent"] <= 100 + 1e-9
    assert state["soc_percent"] == pytest.approx(limit_percent, abs=0.1 if every_s == 70 else 3)


@SENSORS
@pytest.mark.parametrize("end", [LEAST, MOST])
def test_a_room_stays_in_its_band(every_s, end):
    def move(state, power_kw, hours):
        steady_c = 5 + power_kw * 3 / 0.4
        return {"indoor_c": steady_c + (state["indoor_c"] - steady_c) * math.exp(-hours * 0.4 / 1.5)}

    start = {"power_kw": 0, "indoor_c": 20.5, "outdoor_c": 5}
    for state, _ in play(HeatPump(4, 19, 22, 3, 0.4, 1.5), start, move, every_s, [end] * 24):
        assert 19.1 - 1e-9 <= state["indoor_c"] <= 21.9 + 1e-9


def test_a_switched_pump_runs_if_the_room_may_have_cooled_since():
    start = {"power_kw": 0, "indoor_c": 19.25, "outdoor_c": 5, "held": 0}
    steps = play(SwitchedHeatPump(3), start, lambda *_: {}, 590, [LEAST] * 2)
    assert [power_kw for _, power_kw in steps][:: PERIOD_S // STEP_S] == [0, 3]


@SENSORS
def test_a_generator_is_never_told_to_go_further_than_it_can_ramp(every_s):
    def move(state, power_kw, hours):
        return {
            "power_kw": state["power_kw"] + np.clip(power_kw - state["power_kw"], -1200 * hours, 1200 * hours)
        }

    unit, ends = Generator(2000, 20, bands=(Band(2000, 50),)), [LEAST, MOST, MOST, LEAST] * 3
    steps = list(play(unit, {"power_kw": -1000}, move, every_s, ends))
    for state, power_kw in steps[PERIOD_S // STEP_S - 1 :: PERIOD_S // STEP_S]:
        assert state["power_kw"] == pytest.approx(power_kw)


@SENSORS
def test_a_car_is_ready_by_its_departure(every_s):
    def move(state, power_kw, hours):
        needed_kwh = max(0.0, state["needed_kwh"] - power_kw * hours)
        return {"needed_kwh": needed_kwh, "leaves_in_h": state["leaves_in_h"] - hours}

    start = {"power_kw": 0, "needed_kwh": 3.0, "leaves_in_h": 1.0}
    *_, (state, _) = play(Car(spare_h=0), start, move, every_s, [LEAST] * 12)
    assert state["needed_kwh"] == pytest.approx(0, abs=1e-9)
