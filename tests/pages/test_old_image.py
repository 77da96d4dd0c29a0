"""A box that boots from an image of its whole disk does not go back to earlier choices in silence."""

import contextlib
import shutil
import time

import pytest

from tests.pages.one_home import HOME, OneHome
from tests.support import eventually


def await_fresh(home: OneHome, times: int) -> None:
    for _ in range(times):
        least = home.timetable.interval_at(time.time()) + 1

        def is_fresh(least: int = least) -> bool:
            household = home.status()["household"]
            return not household["stale_for"] and (household["interval"] or 0) >= least

        eventually(is_fresh)


def boot_from(home: OneHome, image) -> None:
    home.market.stop(HOME)
    shutil.rmtree(home.folder)
    shutil.copytree(image, home.folder)
    home.boot()


@pytest.mark.processes
def test_it_pauses_if_a_choice_was_made_since_the_image_and_only_then(tmp_path):
    with contextlib.ExitStack() as stack:
        home = OneHome(tmp_path, stack)
        await_fresh(home, 1)
        home.market.stop(HOME)
        image = shutil.copytree(home.folder, tmp_path / "image")
        home.boot()
        await_fresh(home, 2)
        assert not home.status()["choices_problem"]

        home.mqtt.readings["hushgrid/home/battery/reserve_percent/set"] = 80
        eventually(lambda: home.status()["choices"].get("battery/reserve_percent") == 80)
        del home.mqtt.readings["hushgrid/home/battery/reserve_percent/set"]
        await_fresh(home, 2)
        boot_from(home, image)
        await_fresh(home, 2)
        assert "Check your choices" in (home.status()["choices_problem"] or "")
