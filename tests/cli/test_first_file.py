"""`hushgrid join` asks which devices the house's meter includes."""

import tomllib
from functools import partial

import pytest

from hushgrid.cli.join import _ask_includes
from hushgrid.services.home.first_file import first_file
from hushgrid.system.errors import BadInput
from hushgrid_testbed.sunspec import SimulatedBattery, SimulatedHybrid


def meter(sunspec=(), given=None):
    addresses = [f"127.0.0.1:{device.port}" for device in sunspec]
    return tomllib.loads(first_file(addresses, None, partial(_ask_includes, given)))["devices"].get("base")


@pytest.mark.parametrize(
    ("typed", "table"),
    [("Car, battery", {"includes": ["car", "battery"]}), ("none", {"includes": []}), ("", {})],
)
def test_somebody_at_a_terminal_is_asked(monkeypatch, capsys, typed, table):
    monkeypatch.setattr("sys.stdin.isatty", lambda: True)
    monkeypatch.setattr("builtins.input", lambda _: typed)
    assert meter() == table
    assert "Which devices does the house's meter also measure" in capsys.readouterr().out


def test_a_script_is_not_asked_and_may_say_so_itself():
    assert (meter(), meter(given=["car"])) == ({}, {"includes": ["car"]})
    with SimulatedBattery() as battery:
        assert (meter([battery]), meter([battery], ["battery"])) == (None, {"includes": ["battery"]})
    with pytest.raises(BadInput, match="such as car or battery"):
        meter(given=["base"])


def test_a_sunspec_meter_includes_every_device_that_was_found():
    with SimulatedHybrid() as hybrid:
        assert meter([hybrid], ["car"])["includes"] == ["battery", "solar", "car"]


def test_the_first_sunspec_meter_includes_any_other_meter_so_that_no_power_counts_twice():
    with SimulatedHybrid() as one, SimulatedHybrid() as other:
        assert meter([one, other])["includes"] == ["battery", "solar", "battery_4", "solar_5", "base_6"]


@pytest.mark.parametrize("given", [[], ["battery"], ["solar", "car"]])
def test_unless_its_owner_says_which_of_them(given):
    with SimulatedHybrid() as hybrid:
        assert meter([hybrid], given)["includes"] == given
