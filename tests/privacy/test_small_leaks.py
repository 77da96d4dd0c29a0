"""Smaller ways to learn about a home, all of which are open."""

from unittest import mock

import numpy as np

from hushgrid.market.bids import Bids, Row
from tests.privacy.support import (
    EVERYONE,
    FLEET,
    LESS_VICTIM,
    POWER,
    VICTIM,
    HomeRead,
    check_not_read,
    still_open,
    total_kw,
)
from tests.protocol.auditor.support import LADDER, LIMITS, Replica


@still_open("the blur follows from the number of homes, and not from their ratings")
def test_the_blur_hides_a_member_of_hundreds_of_kw():
    auditor, power = Replica(FLEET), np.where(np.arange(FLEET.agents) == VICTIM, 800.0, POWER)
    first = auditor.announce(1)
    blurred_kw = [total_kw(auditor, first, EVERYONE, column, False, power) for column in range(13)]
    exact_kw = total_kw(auditor, auditor.announce(2), LESS_VICTIM, power=power)
    check_not_read(np.mean(blurred_kw) - exact_kw, power)


@still_open("a host works through each row of its bid, and hides that time only within a step")
def test_a_home_does_the_same_work_however_many_devices_it_has():
    def rows_worked_through(devices):
        bids = Bids.from_rows([Row(0, f"device {each}", 3, 0, 5, 90) for each in range(devices)])
        with mock.patch.object(Bids, "_drop_kw", autospec=True, side_effect=Bids._drop_kw) as drop_kw:
            bids.net_kw(np.array(LADDER), LIMITS)
        return sum(len(call.args[0].agent) for call in drop_kw.call_args_list)

    if rows_worked_through(1) != rows_worked_through(8):
        raise HomeRead("its time hints at its devices")
