"""Seeds that reach lines which the first do not, more of the first, and stories that run back to back."""

import dataclasses

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.campaign import play
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.nemesis import Nemesis
from hushgrid_testbed.simulator.stories import draw_story

pytestmark = pytest.mark.slow

FAR_REACHING = [
    *((seed, False) for seed in (1352, 2864, 3314, 30359, 31748, 101489, 300684, 94000082, 94000249)),
    *((seed, True) for seed in (301307, 62000163, 62000219, 62000514, 94100187)),
]
"""None pins a fault, so add no more: see journal/tests-replaced/pinned-seeds.md."""


@pytest.mark.parametrize(("seed", "cells"), [*FAR_REACHING, *((seed, False) for seed in range(60, 76))])
def test_every_promise_is_kept(seed, cells):
    played = play(draw_story(seed, cells=cells))
    assert played.findings == [], f"hushgrid simulate --plain --seed {seed}{' --cells' * cells}"
    assert played.struck


@pytest.mark.parametrize("seed", range(12))
def test_so_it_is_if_each_gate_closes_as_soon_as_the_last_record_is_delivered(seed):
    setup = draw_story(seed).setup
    cluster = Cluster(dataclasses.replace(setup, timetable=Timetable(None, intervals=6)), seed)
    nemesis = Nemesis(cluster, seed, 4, ())
    cluster.run()
    assert nemesis.blows and len(cluster.ledger.records) == 6 and audit(cluster) == []
