"""SunSpec devices that share an inverter, or an address, are each read and steered rightly."""

import time
from itertools import chain, repeat

import pytest

from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid_testbed.sunspec import SimulatedBattery, SimulatedHybrid
from tests.devices.adapters import command, problem
from tests.devices.inverters import all_connected, connected, described, reads
from tests.devices.odd_devices import with_silent_units
from tests.support import eventually

pytestmark = pytest.mark.usefixtures("hurry")


class LateHybrid(SimulatedHybrid):
    """Its battery's model is empty until it `has_booted`."""

    has_booted = False

    def _measure(self):
        super()._measure()
        self._put(124, 2, "H", 5000 * self.has_booted)  # WChaMax
        self._put(124, 8, "H", 5000 * self.has_booted)  # ChaState


def panels_at(port, unit=1):
    return {"kind": "solar", "peak_kw": 6, "sunspec": {"host": "127.0.0.1", "port": port, "unit": unit}}


def test_a_hybrid_is_known_though_its_battery_boots_after_its_inverter():
    with LateHybrid() as hybrid, connected(hybrid.port, panels_at(hybrid.port)) as panels:
        eventually(lambda: "no model" in problem(panels))
        hybrid.has_booted = True
        eventually(lambda: "hybrid's panels" in problem(panels))
        hybrid.has_booted, since = False, panels.port.powers.last.at
        eventually(lambda: len(panels.port.powers.after(since)) > 3)
        assert "hybrid's panels" in problem(panels)


class LateHybridWithASetpoint(SimulatedBattery):
    """Its model 704 sets its whole output. It shows no battery until it `has_booted`."""

    has_booted = False

    def __init__(self):
        super().__init__(more_models=(124, 160))
        self._put(160, 11, "16s", b"MPPT 1")  # IDStr
        self._put(160, 31, "16s", b"StCha 2")

    def _measure(self):
        super()._measure()
        self._put(124, 2, "H", 5000 * self.has_booted)  # WChaMax
        self._put(124, 17, "H", 1)  # ChaGriSet
        for offset in 2, 4:  # WHRtg, SoC
            self._put(713, offset, "H", 5000 * self.has_booted)

    @property
    def controls(self):
        return [model for model, switch in ((124, 5), (704, 22)) if self._get(model, switch, "H")]


def test_its_battery_is_no_longer_steered_by_its_whole_output_once_it_has_booted():
    with LateHybridWithASetpoint() as hybrid:
        table = {
            "kind": "battery",
            "capacity_kwh": 5,
            "max_kw": 5,
            "sunspec": panels_at(hybrid.port)["sunspec"],
        }
        with connected(hybrid.port, table) as battery:
            battery.port.command = command(2.0)
            eventually(lambda: hybrid.controls == [704])
            hybrid.has_booted = True
            eventually(lambda: hybrid.controls == [124])


def test_its_panels_may_give_its_whole_output_and_charge_its_battery_and_any_more_is_reported():
    with SimulatedHybrid(sun_kw=8.5) as hybrid, connected(hybrid.port, panels_at(hybrid.port)) as panels:
        eventually(lambda: "hybrid's panels" in problem(panels))
        assert panels.port.fixed_kw() == -8.5
        hybrid.sun_kw = 20
        eventually(lambda: "nonsense" in problem(panels))


class LossyHybrid(SimulatedHybrid):
    """Its battery gives 0.3 kW more than reaches the house."""

    def _put_output(self, output_kw):
        super()._put_output(2.0)
        self._put(160, 61, "H", 2300)  # DCW


def test_a_hybrids_parts_add_up_to_its_output_at_night():
    with LossyHybrid(sun_kw=0) as hybrid, all_connected(described(hybrid.port)) as (battery, panels, _):
        eventually(lambda: battery.port.fixed_kw() and panels.port.has_reported_power)
        assert battery.port.fixed_kw() + panels.port.fixed_kw() == pytest.approx(-2)


class SteppingHybrid:
    """The models of a hybrid with 1 kW of sun, whose battery steps after so many requests."""

    def __init__(self, before_w, after_w, requests):
        self._battery_w = chain(repeat(before_w, requests), repeat(after_w))

    def read(self, model, *names):
        return {"W": next(self._battery_w) + 1000 * (model == 103)} if model in (103, 802) else {}


@pytest.mark.parametrize("requests", range(1, 4))
@pytest.mark.parametrize(("before_w", "after_w"), [(3000, 100), (100, 3000), (3000, -500)])
def test_a_hybrids_battery_that_steps_between_two_requests_is_not_taken_for_sun(before_w, after_w, requests):
    panels_kw = Registers(SteppingHybrid(before_w, after_w, requests)).panels_kw(is_hybrid=True)
    assert panels_kw == pytest.approx(-1)


@pytest.mark.slow
def test_a_silent_unit_does_not_starve_the_others_at_its_address(monkeypatch):
    monkeypatch.setattr("hushgrid.devices.adapters.modbus._TIMEOUT_S", 3.0)
    with with_silent_units(SimulatedBattery(), {3}) as gateway:
        tables = [*described(gateway.port), panels_at(gateway.port, unit=3)]
        with all_connected(tables) as (battery, panels):
            eventually(lambda: "127.0.0.1" in problem(panels))
            began_at = time.monotonic()
            for power_kw in (5, 1, 4, 2):
                battery.port.command = command(power_kw)
                reads(battery, "power_kw", power_kw)
            assert time.monotonic() - began_at < 12
        assert gateway.setpoint_kw is None
