"""A choice stands until its owner changes it, whatever becomes of the home's file or its disk."""

import os
import shutil

import pytest

from hushgrid.devices.choices import Span
from tests.devices.owner import TABLES, Home

RESERVE = "battery/reserve_percent"
COOLING = TABLES | {"heat_pump": {"max_kw": 3, "cooling": True, "min_c": 23, "max_c": 26}}
RESERVE_OF_90_BY_0_3_0 = b'[40913171,{"battery/reserve_percent":90.0}]'


class Box:
    """A home with a `data_dir`, and a spare copy of its choices outside that."""

    def __init__(self, folder):
        self.data, self.spare = folder / "data", folder / "home.choices.json"

    def start(self):
        self.data.mkdir(exist_ok=True)
        return Home(self.data, spares=[self.spare])


@pytest.fixture
def box(tmp_path):
    return Box(tmp_path)


def test_a_choice_of_what_the_file_says_outlasts_an_edit_of_the_file(tmp_path):
    def with_reserve(percent):
        return Home(tmp_path, {"battery": TABLES["battery"] | {"reserve_percent": percent}})

    with_reserve(50).choices.choose({RESERVE: "50"})
    assert with_reserve(10).must_kw() == {"battery": 0}
    with_reserve(10).choices.choose({RESERVE: "default"})
    assert with_reserve(10).must_kw() == {"battery": -5}


def test_a_choice_that_does_not_fit_for_a_summer_is_reported_and_then_counts_again(tmp_path):
    Home(tmp_path).choices.choose({"heat_pump/max_c": "20"})
    Home(tmp_path, COOLING).choices.choose({"heat_pump/min_c": "24"})
    summer, winter = Home(tmp_path, COOLING), Home(tmp_path)
    assert (summer.ports["heat_pump"].model.min_c, summer.ports["heat_pump"].model.max_c) == (24, 26)
    assert '20 for "Warmest" is not in use' in "".join(summer.choices.unused)
    assert winter.ports["heat_pump"].model.max_c == 20
    winter.choices.choose({"heat_pump/min_c": ""})
    assert not winter.choices.unused


def test_the_owner_is_told_of_a_choice_that_a_renamed_device_has_left_behind(tmp_path):
    Home(tmp_path).choices.choose({RESERVE: "80"})
    assert not Home(tmp_path, {"car": {}}).choices.unused
    choices = Home(tmp_path, {"cellar": {"kind": "battery"} | TABLES["battery"]}).choices
    assert "Choose it again for cellar" in "".join(choices.unused)
    choices.choose({"cellar/reserve_percent": "80"})
    assert not choices.unused


@pytest.mark.parametrize("fault", ["empty data_dir", "old data_dir", "no spare", "old spare"])
def test_every_choice_outlasts_the_loss_of_one_copy_and_then_of_the_other(box, fault):
    choices = box.start().choices
    choices.choose({RESERVE: "30"})
    old = box.spare.read_bytes()
    choices.choose({RESERVE: "80", "car/departure": "06:00", "heat_pump/min_c": "21", "pause": "on"})
    choices.save_opt_outs([Span(3600, 7200)])
    first, second = [box.spare, box.data / "choices.json"][:: 1 if "spare" in fault else -1]
    first.unlink()
    if "old" in fault:
        first.write_bytes(old)
    for _ in range(2):
        again = box.start().choices
        assert (again.values(), again.opt_outs, again.problem) == (choices.values(), [(3600, 7200)], None)
        second.unlink()


def test_a_damaged_spare_with_no_other_copy_pauses_the_home(box):
    box.start().choices.choose({RESERVE: "80"})
    shutil.rmtree(box.data)
    box.spare.write_bytes(box.spare.read_bytes().replace(b"80.0", b"30.0"))
    home = box.start()
    assert home.ports["battery"].paused and "Check your choices" in home.choices.problem


def test_a_spare_that_cannot_be_written_is_reported_and_stops_no_choice(tmp_path, caplog):
    home = Home(tmp_path, spares=[tmp_path / "missing" / "spare"])
    home.choices.choose({RESERVE: "80"})
    assert home.must_kw()["battery"] == 0 and "can't be kept" in caplog.text


def test_a_file_of_the_last_release_gets_a_spare_and_is_not_trusted_over_a_later_choice(box):
    box.data.mkdir()
    (box.data / "choices.json").write_bytes(RESERVE_OF_90_BY_0_3_0)
    box.start()
    shutil.rmtree(box.data)
    choices = box.start().choices
    assert choices.values()[RESERVE] == 90 and not choices.problem
    choices.choose({RESERVE: "95"})
    (box.data / "choices.json").write_bytes(RESERVE_OF_90_BY_0_3_0)
    assert box.start().ports["battery"].paused


@pytest.mark.parametrize("backup", [None, "of the whole data_dir", "with its old date"])
def test_a_choice_under_the_last_release_stands_after_going_back_to_it_but_a_backup_does_not(box, backup):
    choices = box.start().choices
    choices.choose({RESERVE: "50"})
    choices.save_opt_outs([Span(3600, 7200)])
    if backup == "of the whole data_dir":
        shutil.rmtree(box.data)
        box.data.mkdir()
    (file := box.data / "choices.json").write_bytes(RESERVE_OF_90_BY_0_3_0)
    if backup == "with its old date":
        os.utime(file, (1, 1))
    for _ in range(2):
        again = box.start().choices
        assert (again.values()[RESERVE], bool(again.problem)) == ((50, True) if backup else (90, False))
        assert again.opt_outs == [(3600, 7200)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every copy of the choices is on the box")
def test_a_box_that_boots_from_an_old_copy_of_its_whole_disk_does_not_steer_against_a_later_choice(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    choices = Box(disk).start().choices
    shutil.copytree(disk, tmp_path / "backup")
    choices.choose({RESERVE: "80"})
    assert Box(tmp_path / "backup").start().must_kw()["battery"] >= 0
