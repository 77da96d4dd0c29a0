"""A box picks the moment to switch by the market's time, whatever its own clock says."""

import os
from unittest import mock

import numpy as np
import pytest

from hushgrid.services.host.reports import DESCRIPTOR_VARIABLE, report_to_the_box
from hushgrid.updates.box import Box
from hushgrid.updates.node import Node
from hushgrid.updates.trials import Saved
from tests.ledger.support import chain
from tests.zones import clock_at


@pytest.mark.parametrize("fast_s", [420, -100])
def test_a_wrong_clock_does_not_move_the_gates(monkeypatch, fast_s):
    box = Box(mock.Mock(load=lambda: Saved("old")), Node(0), [], 60.0)
    box._child = mock.Mock()
    monkeypatch.setenv(DESCRIPTOR_VARIABLE, str(box._childs_end))
    with clock_at(3030 + fast_s), mock.patch("hushgrid.updates.box.decide", side_effect=EOFError) as decide:
        report_to_the_box(chain(1)[0], np.empty(0, np.int32), market_s=3030)
        box._listen(0)
        with pytest.raises(EOFError):
            box._step()
    for end in box._reports, box._childs_end:
        os.close(end)
    assert decide.call_args.args[-1][1] == pytest.approx(10.1)
