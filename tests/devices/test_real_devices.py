"""A real market and a real home, whose chargers and inverters do what public bug reports describe."""

import contextlib
import datetime
import json
import shutil
import time

import pytest

from hushgrid_testbed.sunspec import SimulatedBattery, SimulatedHybrid, SimulatedInverter
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.devices.adapters import PASSWORD
from tests.devices.odd_devices import Charger
from tests.devices.support import listening
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes

HOME = "host-1"
OTHERS_KW = 10
DEAR = 600
"""At that price a car waits if it can, and a battery gives all that it can."""


class Home:
    def __init__(self, folder, stack, devices):
        options = "--period-s", 2, "--wholesale-price", DEAR
        self._market = market = stack.enter_context(Enrolled(folder, 1, *options, island=False))
        market.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1 --rating-kw 100")
        for machine in market.machine(COORDINATOR).parent.iterdir():
            market.copy("directory.signed", machine.name)
        market.start()
        self._file = shutil.copytree(market.grid / "nodes" / HOME, market.machine(HOME)) / "home.toml"
        self._file.write_text(f'host = "node.toml"\n{devices}')
        market.run(HOME, "home", "home.toml")

    def status(self):
        return hushgrid("home", self._file, "--status")[1]

    def comes_to_be_counted_at(self, power_kw):
        """In four records running, all of gates that have yet to close."""
        called_at = time.time()

        def is_counted():
            counted_kw = self._counted_kw(called_at)
            return counted_kw[-4:] == pytest.approx([power_kw] * 4, abs=0.05)

        eventually(is_counted, meanwhile=lambda: time.sleep(1))

    def _counted_kw(self, since):
        out = self._file.with_name("ledger.jsonl")
        out.unlink(missing_ok=True)
        hushgrid("ledger", "export", self._market.machine(COORDINATOR) / "node.toml", "--out", out)
        records = map(json.loads, out.read_text().splitlines() if out.exists() else [])
        fresh = [each for each in records if each["status"] == "fresh" and each["gate_closed_at"] > since]
        return [each["homes_kw"] - OTHERS_KW for each in fresh if each["homes"] == 6]


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def test_the_ledger_counts_what_odd_chargers_draw(tmp_path, stack):
    quirks = {
        "long_serial": {"boot_fields": {"chargePointSerialNumber": "S" * 26}},
        "only_watts": {"unit": "W"},
        "default_only_at_a_start": {"ignored_purpose": "TxDefaultProfile"},
        "register_drops": {},
        "hurries": {"more_samples": [{"measurand": "Frequency", "unit": "Hz", "value": "50.02"}]},
    }
    port, departure = free_port(), datetime.datetime.now() + datetime.timedelta(hours=20)
    cars = "".join(
        f'[devices.{name}]\nkind = "car"\nmax_amps = 16\nocpp = {{ id = "{name}", password = "{PASSWORD}", '
        f"energy_kwh = {200 if name == 'hurries' else 10}, departure = {departure:%T} }}\n"
        for name in quirks
    )
    home = Home(tmp_path, stack, f"main_fuse = {{ amps = 200, phases = 3 }}\nocpp.port = {port}\n{cars}")
    eventually(lambda: listening(port))
    chargers = {name: Charger(port, stack, name, **each) for name, each in quirks.items()}
    for has_register in True, False:
        chargers["register_drops"].has_register = has_register
        home.comes_to_be_counted_at(2.3)
        assert {name for name, charger in chargers.items() if charger.power_kw} == {"hurries"}


def test_the_ledger_counts_what_odd_inverters_give(tmp_path, stack):
    """Their powers are such that no two errors cancel."""
    no_controls, cut_short, no_lone_writes, dark = (
        stack.enter_context(SimulatedInverter(sun_kw=sun_kw, series=100)) for sun_kw in (0.2, 0.4, 0.8, 1.6)
    )
    no_controls.refused_models = {123}
    cut_short._registers[-4:] = bytes(2)
    no_lone_writes.ignored_functions = {6}
    forbidden = stack.enter_context(SimulatedBattery(series=100))
    forbidden.charges_from_grid = False
    forbidden._put_output = lambda _: SimulatedBattery._put_output(forbidden, 3.2)
    hybrid = stack.enter_context(SimulatedHybrid(sun_kw=6.4))
    solar, battery = 'kind = "solar"\npeak_kw = 7', 'kind = "battery"\ncapacity_kwh = 13.5\nmax_kw = 5'
    listed = [(solar, each) for each in (no_controls, cut_short, no_lone_writes, dark, hybrid)]
    listed += [(battery, forbidden), (battery, hybrid)]
    tables = "".join(
        f'[devices.device_{number}]\n{table}\nsunspec = {{ host = "127.0.0.1", port = {device.port} }}\n'
        for number, (table, device) in enumerate(listed)
    )
    home = Home(tmp_path, stack, tables)
    home.comes_to_be_counted_at(-12.6 - 5)
    assert hybrid.setpoint_kw == -5
    dark._put_output = lambda _: dark._put(103, 14, "h", -32768)  # W is "not implemented"
    home.comes_to_be_counted_at(-11 - 5)
    assert home.status().count("PROBLEM") == 3, "only those that can't be steered"
