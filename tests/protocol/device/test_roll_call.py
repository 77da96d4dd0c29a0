"""A host checks the roll call for itself, since that decides which masks hide its devices."""

from collections.abc import Callable

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.system.errors import Rejected
from tests.protocol.device.support import LEADER, Stopped, Withhold

ARRAYS = {
    "present": np.bool_,
    "counted_in": np.int8,
    "counted_out": np.int8,
    "route": np.int32,
    "start": np.int16,
}


def awaiting_its_roll_call() -> tuple[Stopped, m.RollCall]:
    withhold = Withhold(m.RollCall)
    host = Stopped(m.Present, withhold)
    host.play_until(lambda: withhold.messages)
    return host, withhold.messages[0]


def edited(call: m.RollCall, field: str, index: object, value: int) -> m.RollCall:
    array = m.view(getattr(call, field), ARRAYS[field]).copy()
    array[index] = value
    return replace(call, **{field: m.pack(array)})


def agents_that_go_on(host: Stopped, call: m.RollCall) -> set[int]:
    host.tell(call)
    host.play_for(0.05)
    return host.masked_inputs_sent()


def everyone(host: Stopped) -> set[int]:
    return set(range(len(host.wiring.agents)))


def counts_a_round_that_was_not_the_newest_heard(_: Stopped, call: m.RollCall) -> m.RollCall:
    return edited(call, "counted_in", 0, 0)


def counts_a_round_that_was_never_sent(_: Stopped, call: m.RollCall) -> m.RollCall:
    return edited(call, "counted_out", 0, SECRET_ROUNDS)


def routes_along_no_edge(host: Stopped, call: m.RollCall) -> m.RollCall:
    return edited(call, "route", 0, len(host.wiring.out))


def routes_along_another_agents_edge(host: Stopped, call: m.RollCall) -> m.RollCall:
    return edited(call, "route", 0, np.flatnonzero(host.wiring.out.local_index == 1)[0])


def routes_along_a_void_edge(_: Stopped, call: m.RollCall) -> m.RollCall:
    return edited(call, "counted_out", m.view(call.route, np.int32).max(), -1)


def names_a_reader_that_does_not_exist(host: Stopped, call: m.RollCall) -> m.RollCall:
    return replace(call, reader=host.fleet.agents)


def has_more_rounds_than_a_message_can_number(_: Stopped, call: m.RollCall) -> m.RollCall:
    return replace(call, rounds=m.MAX_ROUNDS)


@pytest.mark.parametrize(
    "spoil",
    [
        counts_a_round_that_was_not_the_newest_heard,
        counts_a_round_that_was_never_sent,
        routes_along_no_edge,
        routes_along_another_agents_edge,
        routes_along_a_void_edge,
        names_a_reader_that_does_not_exist,
        has_more_rounds_than_a_message_can_number,
    ],
)
def test_an_impossible_roll_call_is_refused(spoil: Callable[[Stopped, m.RollCall], m.RollCall]) -> None:
    host, call = awaiting_its_roll_call()
    host.refuses(spoil(host, call), "impossible_roll_call")
    assert agents_that_go_on(host, call) == everyone(host)


@pytest.mark.parametrize("field", ARRAYS)
def test_a_roll_call_with_an_array_of_the_wrong_size_is_refused(field: str) -> None:
    host, call = awaiting_its_roll_call()
    one_short = m.view(getattr(call, field), ARRAYS[field])[:-1]
    with pytest.raises((Rejected, m.Malformed)):
        host.tell(replace(call, **{field: m.pack(one_short)}))
    assert agents_that_go_on(host, call) == everyone(host)


def test_a_roll_call_before_the_secret_rounds_are_over_is_refused() -> None:
    _, call = awaiting_its_roll_call()
    host = Stopped(m.Shares, Withhold(m.Shares))  # the same seed, so the same pass
    host.refuses(edited(call, "counted_in", slice(None), -1), "early_roll_call")


def test_another_roll_call_does_not_replace_the_first() -> None:
    host, call = awaiting_its_roll_call()
    host.tell(call)
    host.offer(edited(call, "present", 0, False))
    host.play_for(0.05)
    assert host.masked_inputs_sent() == everyone(host)


def test_an_agent_that_is_not_on_the_roll_keeps_its_masked_input() -> None:
    host, call = awaiting_its_roll_call()
    assert agents_that_go_on(host, edited(call, "present", 0, False)) == everyone(host) - {0}


@pytest.mark.parametrize(("edges_in", "edges_out", "goes_on"), [(0, 1, False), (1, 1, True), (0, 2, True)])
def test_an_agent_needs_two_counted_edges_whatever_the_roll_says(
    edges_in: int, edges_out: int, goes_on: bool
) -> None:
    host, call = awaiting_its_roll_call()
    call = edited(call, "route", 0, -1)
    call = edited(call, "counted_in", np.flatnonzero(host.wiring.into.local_index == 0)[edges_in:], -1)
    call = edited(call, "counted_out", np.flatnonzero(host.wiring.out.local_index == 0)[edges_out:], -1)
    assert everyone(host) - agents_that_go_on(host, call) == (set() if goes_on else {0})


@pytest.mark.parametrize(("home_edges", "goes_on"), [(0, False), (1, False), (2, True)])
def test_generators_are_no_cover_whatever_the_roll_says(home_edges: int, goes_on: bool) -> None:
    host, call = awaiting_its_roll_call()
    into, out = host.wiring.into, host.wiring.out
    beside_generators = host.wiring.count_edges(~into.to_home, ~out.to_home) * ~host.wiring.generator
    agent = int(beside_generators.argmax())
    assert beside_generators[agent] >= 2
    call = edited(call, "route", agent, -1)
    call = edited(call, "counted_in", (into.local_index == agent) & into.to_home, -1)
    call = edited(
        call, "counted_out", np.flatnonzero((out.local_index == agent) & out.to_home)[home_edges:], -1
    )
    assert everyone(host) - agents_that_go_on(host, call) == (set() if goes_on else {agent})


def test_a_leader_does_not_pass_on_a_hosts_claim_to_have_heard_a_round_that_does_not_exist() -> None:
    def boast(_sender: Peer, message: m.Message) -> m.Message:
        if isinstance(message, m.Present):
            return replace(message, heard=m.pack(np.full(len(message.heard), SECRET_ROUNDS, np.int8)))
        return message

    host = Stopped(m.Present, boast)
    host.play_until(lambda: host.cluster.ledger.records)
    calls = [e.message for e in host.entries if e.node == LEADER and isinstance(e.message, m.RollCall)]
    assert max(m.view(call.counted_out, np.int8).max() for call in calls) < SECRET_ROUNDS
