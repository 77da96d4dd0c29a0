"""A host checks the roll call for itself, since that decides which masks hide its devices."""

from collections.abc import Callable

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.system.errors import Rejected
from tests.protocol.device.support import Stopped, Withhold

ARRAYS = {"present": np.bool_, "turns_in": np.int16, "turns_out": np.int16}


def awaiting_its_roll_call() -> tuple[Stopped, m.RollCall]:
    withhold = Withhold(m.RollCall)
    host = Stopped(m.Present, withhold, consensus="gossip")  # in which every agent sends its masked input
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


def gives_an_agent_two_parents(host: Stopped, call: m.RollCall) -> m.RollCall:
    return edited(call, "turns_out", np.flatnonzero(host.wiring.out.local_index == 0)[:2], 0)


def names_a_reader_that_does_not_exist(host: Stopped, call: m.RollCall) -> m.RollCall:
    return replace(call, reader=host.fleet.agents)


def has_more_rounds_than_a_message_can_number(_: Stopped, call: m.RollCall) -> m.RollCall:
    return replace(call, rounds=m.MAX_ROUNDS)


@pytest.mark.parametrize(
    "spoil",
    [
        gives_an_agent_two_parents,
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
    host = Stopped(m.Shares, Withhold(m.Shares), consensus="gossip")  # the same seed, so the same pass
    host.refuses(edited(call, "turns_in", slice(None), m.VOID), "early_roll_call")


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
    call = edited(call, "turns_in", np.flatnonzero(host.wiring.into.local_index == 0)[edges_in:], m.VOID)
    call = edited(call, "turns_out", np.flatnonzero(host.wiring.out.local_index == 0)[edges_out:], m.VOID)
    assert everyone(host) - agents_that_go_on(host, call) == (set() if goes_on else {0})


@pytest.mark.parametrize(("home_edges", "goes_on"), [(0, False), (1, False), (2, True)])
def test_generators_are_no_cover_whatever_the_roll_says(home_edges: int, goes_on: bool) -> None:
    host, call = awaiting_its_roll_call()
    into, out = host.wiring.into, host.wiring.out
    beside_generators = host.wiring.count_edges(~into.to_home, ~out.to_home) * ~host.wiring.generator
    agent = int(beside_generators.argmax())
    assert beside_generators[agent] >= 2
    call = edited(call, "turns_in", (into.local_index == agent) & into.to_home, m.VOID)
    call = edited(
        call, "turns_out", np.flatnonzero((out.local_index == agent) & out.to_home)[home_edges:], m.VOID
    )
    assert everyone(host) - agents_that_go_on(host, call) == (set() if goes_on else {agent})


def test_a_roll_call_that_counts_an_edge_which_was_not_heard_is_refused() -> None:
    withhold = Withhold(m.RollCall)
    neighbour = max(Stopped(m.Announce).wiring.into.links)

    def lose_one_link(sender: Peer, message: m.Message) -> m.Message | None:
        return None if sender == Peer("host", neighbour) else withhold(sender, message)

    host = Stopped(m.Present, lose_one_link)
    host.play_until(lambda: withhold.messages)
    call = withhold.messages[0]
    host.refuses(
        edited(call, "turns_in", host.wiring.into.links[neighbour].start, m.COUNTED), "impossible_roll_call"
    )
    host.tell(call)
