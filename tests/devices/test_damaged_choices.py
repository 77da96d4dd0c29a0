"""Damage to a home's saved choices pauses it, and its owner is told."""

from unittest import mock

import pytest

from hushgrid.devices.choices import Choices
from tests.devices.homes import BATTERY, Agent
from tests.devices.owner import EVENING, Home

each_file = pytest.mark.parametrize("name", ["choices.json", "devices.json"])


def chosen(folder):
    home = Home(folder)
    home.choices.choose({"battery/reserve_percent": "90", "car/departure": "07:00"})
    home.choices.tick(EVENING)
    return home


@each_file
def test_any_flipped_bit_pauses_the_home_and_is_reported(tmp_path, name):
    devices, path = chosen(tmp_path).devices, tmp_path / name
    whole = path.read_bytes()
    for bit in range(8 * len(whole)):
        flipped = bytearray(whole)
        flipped[bit // 8] ^= 1 << bit % 8
        path.write_bytes(flipped)
        choices = Choices(devices, tmp_path / "choices.json")
        assert choices.values()["pause"] and name in choices.problem
        (tmp_path / f"{name}.damaged").unlink()


@each_file
def test_it_stays_paused_until_its_owner_ends_the_pause(tmp_path, name):
    chosen(tmp_path)
    (tmp_path / name).write_bytes(b"")
    for _ in range(2):
        home = Home(tmp_path)
        assert all(port.paused for port in home.ports.values())
    home.choices.choose({"battery/reserve_percent": "80"})
    assert Home(tmp_path).choices.problem
    home.choices.choose({"pause": "off"})
    for choices in home.choices, Home(tmp_path).choices:
        assert not choices.problem and not choices.values()["pause"]
        assert choices.values()["battery/reserve_percent"] == 80


def test_the_owner_is_told_why(tmp_path):
    path = Agent(tmp_path, BATTERY).home._status_path.with_name("choices.json")
    path.write_text("[1,{}]")
    home = Agent(tmp_path, BATTERY).home
    assert "damaged choices.json" in home._reason(mock.Mock(stale_for=0, devices={"it": mock.Mock()}), [])


def test_files_of_an_earlier_release_are_read_and_then_have_a_checksum(tmp_path):
    (tmp_path / "choices.json").write_text('{"battery/reserve_percent":90.0}')
    (tmp_path / "devices.json").write_text('{"heat_pump":{"must_rest":1.0}}')
    for _ in range(2):
        home = Home(tmp_path)
        assert home.choices.values()["battery/reserve_percent"] == 90 and not home.choices.values()["pause"]
        assert home.ports["heat_pump"].kept == {"must_rest": 1}
    path = tmp_path / "choices.json"
    path.write_text(path.read_text().replace("90.0", "10.0"))
    assert Home(tmp_path).choices.values()["pause"]
