"""Seeds that once failed, more of the first seeds, and stories whose intervals run back to back."""

import dataclasses

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.campaign import play
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.nemesis import Nemesis
from hushgrid_testbed.simulator.stories import draw_story

pytestmark = pytest.mark.slow

ONCE_FAILED = {
    *(60, 161, 261, 281, 320, 413, 482, 531, 740, 847, 2864, 3314, 6792, 9112, 11341, 27669, 26, 77, 1352),
    *(30359, 31748, 40660, 43105, 43262, 44804, 60102, 82220, 90699, 91680, 91799),
    *(108, 797, 861, 1648, 1921, 1956, 2179, 2243, 2385, 2738, 3040, 3343, 4063, 4172, 4514, 4928),
    *(3267, 20201, 100498, 101489, 104336, 91017, 91548, 100197, 503534),
}


@pytest.mark.parametrize("seed", sorted({*ONCE_FAILED, *range(60, 76)}))
def test_every_promise_is_kept(seed):
    assert play(draw_story(seed)).findings == [], f"hushgrid simulate --seed {seed}"


@pytest.mark.parametrize("seed", range(12))
def test_so_it_is_if_each_gate_closes_as_soon_as_the_last_record_is_delivered(seed):
    setup = draw_story(seed).setup
    cluster = Cluster(dataclasses.replace(setup, timetable=Timetable(None, intervals=6)), seed)
    nemesis = Nemesis(cluster, seed, 4, ())
    cluster.run()
    assert nemesis.blows and len(cluster.ledger.records) == 6 and audit(cluster) == []
