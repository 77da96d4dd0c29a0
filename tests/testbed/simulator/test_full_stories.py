"""The stories of `hushgrid simulate` have the auditor's default rules, faults of brokers and peak events."""

import pytest

from hushgrid.protocol.auditor.log import SetFixed
from hushgrid_testbed.simulator.campaign import play
from hushgrid_testbed.simulator.stories import draw_story, in_full

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("flags", ["", "--cells", "--grid"])
def test_every_promise_is_kept_and_each_addition_takes_effect(flags):
    struck, events, censuses = set(), set(), set()
    for seed in range(100, 106):
        played = play(in_full(draw_story(seed, 15, cells=flags == "--cells", grid=flags == "--grid")))
        assert played.findings == [], f"hushgrid simulate --homes 15 --seed {seed} {flags}"
        struck.update(played.struck)
        events.update(record.event for record in played.cluster.ledger.records if record.event)
        sets = (each for each in played.cluster.audit_log.confirmed if isinstance(each, SetFixed))
        censuses.update(bool(each.census) for each in sets)
    assert struck >= {"freeze_broker", "cut_from_brokers"}
    assert censuses == {True}
    assert bool(events) == (flags == "--grid")
