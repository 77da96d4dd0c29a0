"""A real host, stopped in mid-pass, is asked for things that would strip its devices' cover."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.protocol import messages as m
from hushgrid_testbed.transcripts.cells import graph_of
from tests.protocol.device.support import HOST, LEADER, MIN_HOMES, Stopped


@pytest.mark.parametrize("at", [m.RollCall, m.Report])
def test_a_second_roll_call(at: type[m.Message]) -> None:
    """Two masked inputs that differed by some edges would give those edges' secrets away."""
    host, twin = Stopped(at), Stopped(at)  # the same seed, so the same pass
    first = host.all(m.RollCall)[-1]
    turns = m.view(first.turns_in, np.int16).copy()
    turns[np.argmax(turns == m.COUNTED)] = m.VOID
    for call in (first, replace(first, turns_in=m.pack(turns))):
        host.ignores(call)
    passes = [each.cluster.network.processes[HOST].node.node.device.current for each in (host, twin)]
    assert np.array_equal(*(each.open.masked_inputs for each in passes))
    assert passes[0].open.roll == first


def test_a_roll_call_of_too_few_homes() -> None:
    call = Stopped(at=m.RollCall).all(m.RollCall)[-1]
    host = Stopped(at=m.Present)  # the same seed, so the same pass
    host.refuses(replace(call, homes=MIN_HOMES - 1), "too_few_homes")
    host.tell(call)


@pytest.mark.parametrize("at", [m.Present, m.RollCall])
def test_a_question_before_the_running_sums_are_closed(at: type[m.Message]) -> None:
    host = Stopped(at)
    host.refuses(host.ask(1, [], {Fact.MASS: [0]}), "early_recovery")
    none_lost = (np.zeros(len(side), np.bool_) for side in (host.wiring.into, host.wiring.out))
    host.refuses(host.ask_to_repair(1, *none_lost), "early_repair")


def test_a_restarted_recovery() -> None:
    host = Stopped(at=m.Report)
    host.tell(host.ask(2, [], {}))
    for step in (1, 2):
        host.ignores(host.ask(step, [], {Fact.MASS: [0]}))


@pytest.mark.parametrize("fact", [Fact.SECRET_SENT, Fact.SECRET_HEARD])
def test_secret_running_sums_of_a_neighbour_that_is_not_evicted(fact: Fact) -> None:
    host = Stopped(at=m.Report)
    graph = graph_of(host.fleet, ())
    ends = graph.dst[graph.out_of_host.of(0)] if fact.at_sender else graph.src[graph.into_host.of(0)]
    host.refuses(host.ask(1, [], {fact: [0]}), "secret_running_sums_of_a_live_neighbour")
    host.refuses(host.ask(2, [int(ends[-1])], {fact: [0]}), "secret_running_sums_of_a_live_neighbour")
    host.tell(host.ask(3, [int(ends[0])], {fact: [0]}))
    assert len(host.all(m.RecoveryReply)[-1].rows[fact])


def test_a_devices_last_secret_running_sum() -> None:
    host = Stopped(at=m.Report)
    others = np.flatnonzero(host.fleet.host != 0).tolist()
    host.tell(host.ask(1, others, {Fact.SECRET_SENT: [0], Fact.SECRET_HEARD: [0]}))
    assert not any(len(rows) for rows in host.all(m.RecoveryReply)[-1].rows)


@pytest.mark.parametrize("keeps_a_home", [False, True])
def test_a_homes_last_secret_running_sum_with_another_home(keeps_a_home: bool) -> None:
    host = Stopped(at=m.Report)
    into, out = host.wiring.into, host.wiring.out
    home = np.argmax(host.wiring.count_edges(~into.to_home, ~out.to_home) * ~host.wiring.generator)
    edge = int(np.flatnonzero((out.local_index == home) & out.to_home)[0])
    homes = np.concatenate(
        [side.neighbour[(side.local_index == home) & side.to_home] for side in (out, into)]
    )
    evicted = homes[homes != homes[-1]] if keeps_a_home else homes
    host.tell(host.ask(1, evicted.tolist(), {Fact.SECRET_SENT: [edge]}))
    assert bool(host.all(m.RecoveryReply)[-1].rows[Fact.SECRET_SENT]) == keeps_a_home


@pytest.mark.parametrize("in_two_steps", [False, True])
@pytest.mark.parametrize("keeps_an_edge", [False, True])
def test_a_masked_input_with_its_last_edge_taken_off_in_a_repair(
    keeps_an_edge: bool, in_two_steps: bool
) -> None:
    host = Stopped(at=m.Report)
    into, out = host.wiring.into, host.wiring.out
    lost_in, lost_out = into.local_index == 0, out.local_index == 0
    lost_out[np.flatnonzero(lost_out & out.to_home)[0]] = not keeps_an_edge
    if in_two_steps:  # the difference of two answers would give those edges' secrets away
        host.tell(host.ask_to_repair(1, lost_in, np.zeros_like(lost_out)))
        lost_in = np.zeros_like(lost_in)
    host.tell(host.ask_to_repair(2, lost_in, lost_out))
    giving = m.view(host.all(m.RepairReply)[-1].alive, np.bool_)
    assert giving[0] == keeps_an_edge
    assert giving[1:].all()


@pytest.mark.parametrize("restarted", [False, True])
def test_a_second_token_in_one_interval(restarted: bool) -> None:
    host = Stopped(at=m.Present)
    honest = host.next_announcement()
    if restarted:
        host.restart()
    host.refuses(replace(honest, token=b"another"), "second_token")
    host.tell(honest)


def test_nor_after_a_host_has_forgotten_its_passes_as_when_a_revoked_record_is_rolled_back() -> None:
    host = Stopped(at=m.Present)
    announce = replace(host.next_announcement(), token=b"another")
    host.cluster.network.processes[LEADER].pause(60.0)  # or its roll call would be refused first
    host.cluster.network.processes[HOST].node.node.device._passes.clear()
    host.tell(announce)
    assert host.answer_to(m.Hurry(announce), m.Refusal, m.Present).reason == "journal_failed"


def test_a_roster_below_min_homes() -> None:
    host = Stopped(at=m.Present)
    host.refuses(host.next_announcement(off_roster=[1, 2]), "too_few_homes")
    host.tell(host.next_announcement(off_roster=[1]))


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize("at", [m.Present, m.Acted])
def test_a_replayed_announcement(at: type[m.Message], restarted: bool) -> None:
    host = Stopped(at)
    if restarted:
        host.restart()
    if at is m.Present and not restarted:  # it is still in that pass, and takes this for the second copy
        host.ignores(host.all(m.Announce)[-1])
    else:
        host.refuses(host.all(m.Announce)[-1], "left_the_pass")
    host.refuses(host.next_announcement(number=1), "replayed_announcement")
