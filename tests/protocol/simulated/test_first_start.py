"""An auditor's new log serves a gate that has closed, if the hosts' tokens rule out a second set."""

import pytest

from hushgrid.protocol.auditor.log import SetFixed
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.stories import LEADER, Story, gate_s
from tests.protocol.support import once_at


def test_an_auditor_that_first_starts_after_the_gate_clears_that_interval():
    story = Story(min_share=2 / 3)
    story.stop(story.auditors, until=0.2)
    story.cluster.audit_log.created_at = EPOCH + gate_s(0.2)
    story.play_to(0.9)
    assert story.statuses == ["fresh"]


@pytest.mark.parametrize("moment", ["sending Opening", "sending AskSealsShown"])
def test_one_that_is_wiped_in_the_first_clearing_opens_no_second_set(moment):
    story = Story(min_share=2 / 3)

    def wipe():
        story.put_the_log_back(0)
        story.cluster.audit_log.created_at = EPOCH + story.cluster.network.now + 1
        story.cluster.kill(LEADER, 1.0)

    once_at(story.cluster, moment, 0, wipe)
    story.play_to(1.9)
    assert story.statuses == ["auditor_refused", "fresh"]
    sets = [each for each in story.cluster.audit_log.confirmed if isinstance(each, SetFixed)]
    assert [each.interval for each in sets].count(0) == 1
