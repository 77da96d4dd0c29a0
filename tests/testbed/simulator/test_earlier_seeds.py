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

FAR_REACHING = [
    *((seed, "") for seed in (1352, 2864, 3314, 30359, 31748, 101489, 300684, 94000082, 94000249)),
    *((seed, "--cells") for seed in (301307, 62000163, 62000219, 62000514, 92300003, 94100187)),
]
WITH_NO_SCRIPT = [
    *((seed, "") for seed in (77, 108, 161, 261, 281, 320, 413, 482, 531, 740, 797, 847, 861, 1648, 1921)),
    *((seed, "") for seed in (1956, 2179, 2243, 2385, 2738, 3040, 3267, 3343, 4063, 4172, 4514, 4928)),
    *((seed, "") for seed in (20201, 27669, 60102, 100498, 104336)),
    *((seed, "--grid") for seed in (219107, 94200040)),
]
"""None of these still pins its fault, so add no more: see journal/tests-replaced/pinned-seeds.md."""


@pytest.mark.parametrize(
    ("seed", "flags"), [*FAR_REACHING, *WITH_NO_SCRIPT, *((seed, "") for seed in range(60, 76))]
)
def test_every_promise_is_kept(seed, flags):
    played = play(draw_story(seed, cells=flags == "--cells", grid=flags == "--grid"))
    assert played.findings == [], f"hushgrid simulate --plain --seed {seed} {flags}"
    assert played.struck


@pytest.mark.parametrize("seed", range(12))
def test_so_it_is_if_each_gate_closes_as_soon_as_the_last_record_is_delivered(seed):
    setup = draw_story(seed).setup
    cluster = Cluster(dataclasses.replace(setup, timetable=Timetable(None, intervals=6)), seed)
    nemesis = Nemesis(cluster, seed, 4, ())
    cluster.run()
    assert nemesis.blows and len(cluster.ledger.records) == 6 and audit(cluster) == []
