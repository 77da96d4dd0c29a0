"""An operator keeps every copy of a home's setpoints, and later gets the home's key and all beside it."""

import os
import shutil
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from hushgrid.fleet.daily_secret import DailySecret
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device.setpoints_copy import SetpointsCopy
from tests.authority.enrolled import Enrolled
from tests.privacy.support import HomeRead

DAY_S, JOINED_AT = 86_400, 1.8e9
_ZERO = np.zeros(1, np.int32)
SETPOINTS = Setpoints(1, "ab" * 32, 80.0, ("car",), _ZERO, _ZERO, _ZERO + 7.25, _ZERO, _ZERO > 0, _ZERO + 0.0)


def copier(grid):
    """Returns that of the host, as it starts. An interval lasts a day, and its clock is a year ahead."""
    context = SimpleNamespace(entropy=os.urandom, wall=lambda: JOINED_AT + 365 * DAY_S)
    return SetpointsCopy(context, grid.membership("host-0"), Timetable(DAY_S, JOINED_AT))


@pytest.mark.parametrize("has_joined", [True, False])
def test_a_stolen_key_opens_no_copy_from_before_yesterday(tmp_path, has_joined):
    grid = Enrolled(tmp_path, 1)
    if has_joined:
        DailySecret(grid.machine("host-0")).begin(JOINED_AT)
    copies = [copier(grid).sealed(replace(SETPOINTS, interval=day), 1) for day in range(4)]
    opened = [copier(grid).opened(copy) is not None for copy in copies]
    assert opened[2:] == [True, True]
    if any(opened[:2]):
        raise HomeRead("an old copy opens")


def test_a_home_that_is_restored_from_an_old_backup_opens_its_newest_copy(tmp_path):
    grid = Enrolled(tmp_path, 1)
    DailySecret(machine := grid.machine("host-0")).begin(JOINED_AT)
    backup = shutil.copytree(machine, tmp_path / "backup")
    copy = copier(grid).sealed(newest := replace(SETPOINTS, interval=200), 1)
    shutil.copytree(backup, machine, dirs_exist_ok=True)
    assert copier(grid).opened(copy).to_bytes() == newest.to_bytes()
