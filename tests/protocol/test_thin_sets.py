"""An operator can shut out honest homes until its own are most of a set. A bench of 20 then hides too few."""

from random import Random

import numpy as np
import pytest

from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.log import Begun, IntervalLog
from hushgrid.protocol.coordinator.allowance import Allowance
from hushgrid.protocol.messages import AuditStanding
from hushgrid.protocol.record import pack_flags, unpack_flags
from hushgrid_testbed.simulator.cluster import make_fleet


@pytest.mark.parametrize(
    ("enrolled", "in_set", "size", "sets_left"),
    [(10_000, 7500, 20, 1), (10_000, 7499, 40, 0), (5000, 3000, 0, 0), (40_000, 25_000, 80, 1)],
)
def test_a_thin_set_gets_a_bench_of_forty_or_none(
    enrolled: int, in_set: int, size: int, sets_left: int
) -> None:
    """The leader uses it only if that keeps the healthy homes that are left out within the promise."""
    agents = np.arange(enrolled)
    fleet, homes = make_fleet(agents < 0, agents, 0.0, 1.0, min_share=0.5), agents < in_set
    bench = rules.next_bench(IntervalLog((Begun(0, b"", 0.0),)), fleet, homes, Random(0))
    assert unpack_flags(bench, enrolled).sum() == size
    standing = AuditStanding(0, b"", pass_number=1, participants=pack_flags(homes), bench=bench)
    assert Allowance(fleet, standing).sets_left(in_set) == sets_left
