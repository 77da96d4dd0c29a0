"""An evicted device's secret running sums are shown. With its masked input, they would give its unsealed bid.

So the coordinator must never be handed that masked input too: not late, and not through the open rounds.
"""

import numpy as np
import pytest

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.device.support import HOST, Stopped, Withhold


def test_a_masked_input_that_comes_after_the_report_is_not_kept() -> None:
    """Its sender has stalled, and may have been evicted on the strength of that report."""
    late: list[tuple[Peer, m.Message]] = []

    def hold_back(sender: Peer, message: m.Message) -> m.Message | None:
        if sender != HOST and isinstance(message, m.Shares) and message.phase != "secret":
            return late.append((sender, message))
        return message

    host = Stopped(m.Report, hold_back)
    assert {message.phase for _, message in late} == {"masked_input", "open"}
    for sender, message in late:
        host.cluster.network.processes[HOST].node.receive_untouched(sender, message)
    every_edge = list(range(len(host.wiring.into)))
    host.tell(host.ask(1, [], {Fact.MASKED_INPUT: every_edge, Fact.OPEN_HEARD: every_edge}))
    assert not any(b"".join(host.all(m.RecoveryReply)[-1].rows))


def test_a_host_that_was_evicted_while_stalled_is_asked_for_nothing_when_it_wakes() -> None:
    host = Stopped(m.Present, Withhold(m.Commit))
    host.cluster.network.processes[HOST].pause(5.0)
    host.play_for(10.0)
    assert host.all(m.Report)
    assert set(host.wiring.agents) <= set(host.cluster.ledger.records[0].left_out)
    assert not host.all(m.RecoveryRequest)
    replies = [e.message for e in host.entries if isinstance(e.message, m.RecoveryReply)]
    assert any(reply.rows[Fact.SECRET_HEARD] for reply in replies)


@pytest.mark.parametrize("lost", [False, True])
def test_open_rounds_are_heard_only_from_neighbours_whose_masked_input_came(lost: bool) -> None:
    def lose_masked_inputs(sender: Peer, message: m.Message) -> m.Message | None:
        doomed = lost and sender != HOST and isinstance(message, m.Shares) and message.phase == "masked_input"
        return None if doomed else message

    host = Stopped(m.Report, lose_masked_inputs)
    assert any(shares.phase == "open" and not shares.totals for shares in host.all(m.Shares))  # received
    host.tell(host.ask(1, [], {Fact.OPEN_HEARD: list(range(len(host.wiring.into)))}))
    running_sums = m.view(host.all(m.RecoveryReply)[-1].rows[Fact.OPEN_HEARD], np.int64)
    assert running_sums.any() == (not lost)
