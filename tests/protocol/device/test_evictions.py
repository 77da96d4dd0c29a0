"""An evicted device's secret running sums are shown. With its masked input, they would give its unsealed bid.

So the coordinator must never be handed that masked input too: not late, and not through the open rounds.
"""

import numpy as np
import pytest

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.receipts import Receipts
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import Seals
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from tests.protocol.device.support import HOST, Stopped, Withhold


def without_pads(host: Stopped, fact: Fact) -> np.ndarray:
    """The rows of its last reply, which was to a request for every edge or for none."""
    announce = host.all(m.Announce)[-1]
    columns = Columns.of(len(announce.probes), announce.fanout, host.fleet.agents)
    rows = m.view(host.all(m.RecoveryReply)[-1].rows[fact], np.int64).reshape(-1, fact.width(columns))
    receipts = Receipts(Seals(FixedAuditorKeys().seal_key(HOST.number), announce.digest), 0, columns, b"")
    return rows - receipts.padded(fact, range(len(rows)), np.zeros_like(rows))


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
    assert not any(without_pads(host, fact).any() for fact in Fact)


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
    assert without_pads(host, Fact.OPEN_HEARD).any() == (not lost)
