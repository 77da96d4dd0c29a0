"""One damaged old record keeps no host from catching up, and holds up no gate."""

import pytest

from hushgrid.ledger.stored import Head, read_checked
from hushgrid_testbed.simulator.stores import VirtualLedger
from tests.protocol.simulated.stories import Story, in_any_layout
from tests.protocol.support import clearing_s, outcomes

DAMAGE = {"cut short": lambda body: body[:-1], "altered": lambda body: body.replace(b"fresh", b"stale")}


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("how", DAMAGE)
@pytest.mark.parametrize(("damaged", "wiped"), [(0, True), (3, True), (1, False), (3, False)])
def test_a_host_passes_over_it_and_no_gate_waits(monkeypatch, layout, how, damaged, wiped):
    def read(ledger, first, limit):
        records = ledger.shared.records
        bodies = [DAMAGE[how](each.body) if each.interval == damaged else each.body for each in records]
        head = Head(records[-1].interval, records[-1].hash)
        return read_checked(head, lambda start, end: bodies[start:end], first, limit)

    story = Story(layout)
    host = story.hosts[-1]
    story.play_to(0.5)
    story.stop([host], until=5.5)
    if wiped:
        story.cluster.disks[host].become({})
    story.play_to(5.4)
    monkeypatch.setattr(VirtualLedger, "read", read)
    story.assert_one_chain_that_clears()
    assert outcomes(story.cluster)[6:] == [("fresh", set())] * 2
    assert max(clearing_s(story.cluster)[6:]) < 1
    assert all(act.committed for act in story.cluster.acts if act.setpoints.hash)
