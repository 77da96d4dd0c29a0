"""An evicted device's secret running sums are shown. With its masked input, they would give its bid away.

So that masked input must never be shown too: not late, not by a neighbour, and not through the open rounds.
"""

import numpy as np
import pytest

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.leader_link import LeaderLink
from tests.protocol.device.support import HOST, LEADER, Stopped, Withhold

STALL_S = 0.4  # several heartbeats, but too short to be left out


def stall(host: Stopped, seconds: float) -> None:
    host.cluster.network.processes[HOST].pause(seconds)
    host.play_for(seconds + 0.05)


def test_after_a_stall_a_host_sends_its_masked_inputs_only_once_the_roll_call_is_confirmed() -> None:
    confirmations = Withhold(m.Recheck)
    host = Stopped(m.Present, confirmations)
    stall(host, STALL_S)
    assert host.all(m.RollCall)
    assert not host.masked_inputs_sent()

    host.tell(confirmations.messages[-1])
    host.play_for(0.05)
    assert host.masked_inputs_sent()


def test_a_stall_counts_even_if_it_is_over_before_the_roll_call_comes() -> None:
    withhold = Withhold(m.RollCall, m.Recheck)
    host = Stopped(m.Present, withhold)
    host.play_until(lambda: withhold.messages)
    stall(host, STALL_S)
    host.tell(withhold.messages[0])
    host.play_for(0.05)
    assert host.all(m.Recheck)
    assert not host.masked_inputs_sent()


def test_a_confirmation_from_before_the_latest_stall_does_not_count() -> None:
    confirmations = Withhold(m.Recheck)
    host = Stopped(m.Present, confirmations)
    stall(host, STALL_S)
    outdated = confirmations.messages[-1]
    stall(host, STALL_S)
    host.offer(outdated)
    host.play_for(0.05)
    assert not host.masked_inputs_sent()


def test_a_host_that_was_evicted_while_stalled_and_is_not_told_keeps_its_masked_inputs() -> None:
    host = Stopped(m.Present, Withhold(m.Gone, m.Commit))
    stall(host, 5.0)
    host.play_for(5.0)
    assert host.all(m.RollCall)
    assert set(host.wiring.agents) <= set(host.cluster.ledger.records[0].left_out)
    assert not host.masked_inputs_sent()


def test_a_leader_does_not_confirm_the_roll_call_to_a_host_that_it_has_given_up_on() -> None:
    host = Stopped(m.Present)
    host.cluster.network.processes[HOST].pause(5.0)

    def leader_sent(kind: type[m.Message]) -> bool:
        return any(e.node == LEADER and e.sent and isinstance(e.message, kind) for e in host.entries)

    host.play_until(lambda: leader_sent(m.Gone))
    host.cluster.network.processes[LEADER].node.receive(HOST, m.Recheck(host.all(m.Present)[0].pass_id, 1))
    host.play_for(0.05)
    assert not leader_sent(m.Recheck)


def test_a_stall_between_two_frames_of_masked_inputs_stops_the_rest() -> None:
    host = Stopped(m.RollCall)
    frames = []

    def stall_at_the_first_frame(peer: Peer, name: str) -> None:
        if (peer, name) == (HOST, "sending Shares"):
            frames.append(name)
            if len(frames) == 1:
                host.cluster.network.processes[HOST].pause(STALL_S)

    host.cluster.on_moment = stall_at_the_first_frame
    host.play_until(lambda: len(frames) > 1 or host.all(m.Recheck))
    assert len(frames) == 1
    assert host.all(m.Recheck)


def test_a_stall_after_a_step_has_begun_stops_that_steps_masked_inputs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    host = Stopped(m.RollCall)

    def stall_after_the_first_look(link: LeaderLink, seconds: float) -> bool:
        monkeypatch.undo()
        host.cluster.network.now += STALL_S
        return link.is_stall(seconds)

    monkeypatch.setattr(LeaderLink, "is_stall", stall_after_the_first_look)
    host.cluster.network.processes[HOST].node.poll()
    assert host.all(m.Recheck)
    assert not host.masked_inputs_sent()


@pytest.mark.parametrize("lost", [False, True])
def test_open_rounds_are_heard_only_from_neighbours_whose_masked_input_came(lost: bool) -> None:
    def lose_masked_inputs(sender: Peer, message: m.Message) -> m.Message | None:
        doomed = lost and sender != HOST and isinstance(message, m.Shares) and message.phase == "masked_input"
        return None if doomed else message

    host = Stopped(m.Report, lose_masked_inputs)
    assert any(shares.phase == "open" and not shares.totals for shares in host.all(m.Shares))  # received
    host.tell(host.ask(0, [], {Fact.OPEN_HEARD: list(range(len(host.wiring.into)))}))
    running_sums = m.view(host.all(m.RecoveryReply)[-1].rows[Fact.OPEN_HEARD], np.int64)
    assert running_sums.any() == (not lost)


@pytest.mark.parametrize("told_earlier", [False, True])
def test_the_masked_input_of_an_evicted_neighbour_is_withheld(told_earlier: bool) -> None:
    host = Stopped(m.Report)
    evicted = [int(host.wiring.into.neighbour[0])]
    if told_earlier:
        host.tell(host.ask(0, evicted, {Fact.SECRET_HEARD: [0]}))
    host.refuses(
        host.ask(1, [] if told_earlier else evicted, {Fact.MASKED_INPUT: [0]}),
        "masked_input_of_an_evicted_neighbour",
    )

    another_edge = int(np.flatnonzero(host.wiring.into.neighbour != evicted[0])[0])
    host.tell(host.ask(2, evicted, {Fact.MASKED_INPUT: [another_edge]}))
    assert m.view(host.all(m.RecoveryReply)[-1].rows[Fact.MASKED_INPUT], np.int64).any()
