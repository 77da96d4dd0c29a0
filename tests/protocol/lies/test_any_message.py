"""Whatever one home sends, it costs no further pass, no honest home its place, and only a bounded time."""

from functools import cache
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.lies.support import adding, only
from tests.protocol.street import GENERATORS, Street
from tests.protocol.support import LONG_WAIT_S

HOMES, BAD, OTHER, DEAD = 8, 4, 5, 6
LIMITS = 50.0, 70.0
ITS_OWN_LOSS = f"has no row (1 in all; first 'base' of agent {BAD})"
MOST_S = 5.7
"""Virtual: a home's time for its work and its silence, and then the silence of a dead neighbour."""
KINDS = [
    m.Hello,
    m.AskHead,
    m.Seed,
    m.Ready,
    m.Echo,
    m.Branch,
    m.HandIn,
    m.Share,
    m.Estimate,
    m.Ratio,
    m.Acted,
]
IN_A_HAND_IN = ["bid", "row", "branches", "keys", "evidence"]

pytestmark = pytest.mark.usefixtures("short_doubt")
for_every_kind = pytest.mark.parametrize("kind", KINDS, ids=lambda kind: kind.__name__)


def drawing_every_question(kind, intervals=1) -> Street:
    """A neighbour dies and another spoils the total, so the bad home is asked for all that it has."""
    form = "gossip" if kind in (m.Share, m.Estimate) else "tree"
    deadline_s = 240.0 if intervals == 1 else 14.0  # the period follows it, and idle time is costly
    first_gate_s = 11.0 if kind in (m.Hello, m.AskHead, object) else 3.0  # a new leader waits 10 s for hellos
    street = Street(
        form, HOMES, None, intervals, deadline_s, first_gate_s, LIMITS, prover=only({OTHER}, adding())
    )
    street.silence_at_the_gate(DEAD)
    return street


def harm(street, at_fault=(BAD, OTHER, DEAD), most_s=MOST_S) -> list[str]:
    """Returns what it has cost others."""
    found = [line for line in street.findings(*at_fault) if ITS_OWN_LOSS not in line]
    struck = {*street.named}.union(*(left_out for _, left_out in street.outcomes))
    found += [f"host {host} is left out or named" for host in struck - {*at_fault}]
    return found + [f"it took {seconds:.1f} s" for seconds in street.clearing_s if seconds > most_s]


def lies_for(value):
    """Returns, by name, what might be sent in place of a value."""
    if isinstance(value, bool):
        return {"not": lambda it: not it}
    if isinstance(value, int):
        numbers = {f"={n}": lambda _, n=n: n for n in (0, 4, m.MAX_PASSES, 2**31 - 1)}
        return numbers | {"+1": lambda it: it + 1, "-1": lambda it: it - 1}
    if isinstance(value, float):
        return {"=0": lambda _: 0.0, "+1h": lambda it: it + 3600, "nan": lambda _: float("nan")}
    if isinstance(value, bytes):
        return {
            "zeros": lambda it: bytes(len(it)),
            "ones": lambda it: b"\x01" * len(it),
            "large": lambda it: b"\x7f" * len(it),
            "negative": lambda it: b"\xfe" * len(it),
            "one left": lambda it: it[:1].ljust(len(it), b"\0"),
            "short": lambda it: it[1:],
            "double": lambda it: it * 2,
        }
    if isinstance(value, list):
        each = lies_for(value[0]) if value else {}
        all_alike = {f"each {name}": lambda it, lie=lie: [*map(lie, it)] for name, lie in each.items()}
        return all_alike | {"empty": lambda _: [], "twice": lambda it: it * 2}
    if isinstance(value, dict):
        keys, values = map(lies_for, next(iter(value.items()))) if value else ({}, {})
        return (
            {
                f"keys {name}": lambda it, lie=lie: {lie(k): v for k, v in it.items()}
                for name, lie in keys.items()
            }
            | {
                f"values {name}": lambda it, lie=lie: {k: lie(v) for k, v in it.items()}
                for name, lie in values.items()
            }
            | {"empty": lambda _: {}}
        )
    if isinstance(value, msgspec.Struct):
        return {
            f"{field} {name}": lie
            for field in value.__struct_fields__
            for name, lie in lies_in(value, field).items()
        }
    return {"text": lambda _: "wrong_fill"}


def lies_in(sample, field):
    def in_the_field(lie):
        return lambda it: (
            it if getattr(it, field) is None else replace(it, **{field: lie(getattr(it, field))})
        )

    return {name: in_the_field(lie) for name, lie in lies_for(getattr(sample, field)).items()}


@cache
def samples() -> list[m.Message]:
    """Returns all that the bad home sends when it is honest."""
    sent = []
    for street in map(drawing_every_question, [m.Branch, m.Share]):
        street.alter(BAD, object, lambda said: sent.append(said) or said)
        assert harm(street) == []
    return sent


def harms_of(kind, lies, drawn_by=None):
    harms = {}
    for name, lie in lies.items():
        street = drawing_every_question(drawn_by or kind, intervals=1 + (kind is m.Acted))
        street.alter(BAD, kind, lie)
        harms[name] = harm(street)
    return {name: found for name, found in harms.items() if found}


def test_no_kind_of_message_is_forgotten():
    assert {*KINDS} <= {*map(type, samples())} <= {*KINDS, m.AskMasses}
    assert {*get_args(m.PassFromHosts)} <= {*KINDS, m.Refusal, m.AskMasses}


@pytest.mark.slow
@for_every_kind
def test_a_home_that_lies_in_any_field(kind):
    assert harms_of(kind, lies_for(next(each for each in samples() if type(each) is kind))) == {}


@pytest.mark.parametrize("field", IN_A_HAND_IN[1:])
def test_or_in_anything_that_it_is_asked_for_later(field):
    sample = next(each for each in samples() if isinstance(each, m.HandIn) and getattr(each, field))
    assert harms_of(m.HandIn, lies_in(sample, field), m.Share if field == "branches" else None) == {}


@pytest.mark.slow
@pytest.mark.parametrize("instead_of", ["bid", "keys", "evidence"])
def test_a_home_that_refuses_for_any_reason(instead_of):
    def refusing(reason):
        return lambda said: m.Refusal(said.plan, reason) if getattr(said, instead_of) else said

    assert harms_of(m.HandIn, {reason: refusing(reason) for reason in get_args(m.RefusalReason)}) == {}


@pytest.mark.parametrize("kind", [m.Branch, m.Estimate], ids=["tree", "gossip"])
def test_a_home_that_sends_everyone_every_kind_of_message_out_of_turn(kind):
    others = [
        *{type(each): each for each in samples()}.values(),
        m.AskStanding(0, 0),
        m.NewDirectory(b"rubbish"),
    ]
    others += [m.Ping(), m.AskMasses(0), m.Out(0), m.Ask(0, 0, row=True)]

    def with_the_others(said):
        return [
            said,
            *(replace(each, plan=said.plan) if isinstance(each, m.InPlan) else each for each in others),
        ]

    street = drawing_every_question(kind)
    street.alter(BAD, m.InPlan, with_the_others)
    assert harm(street) == []


@for_every_kind
def test_a_home_that_hangs_up_and_dials_again(kind):
    street, bad = drawing_every_question(kind), Peer("host", BAD)
    cluster = street.cluster
    street.alter(BAD, kind, lambda said: cluster.network.after(0.0, lambda: cluster.kill(bad, 0.05)) or said)
    assert harm(street) == []


@pytest.mark.parametrize("delay_s", [0.09, 0.5, 1.3, 3.0, 20.0])
@pytest.mark.parametrize("kind", [*KINDS[2:], object], ids=lambda kind: kind.__name__)
def test_a_home_that_dawdles(kind, delay_s):
    street = drawing_every_question(kind)
    street.delay(BAD, delay_s, kind)
    assert harm(street) == [] and street.struck


@pytest.mark.parametrize("delay_s", [1.3, 3.0, 13.0, 20.0])
@pytest.mark.parametrize(
    "kind", [m.Ready, m.Echo, m.Branch, m.HandIn, object], ids=lambda kind: kind.__name__
)
def test_with_the_default_waits_it_costs_a_few_times_its_delay(monkeypatch, kind, delay_s):
    """It pays late three times, and each late answer keeps its dead neighbour in doubt."""
    monkeypatch.undo()
    street = drawing_every_question(kind)
    street.delay(BAD, delay_s, kind)
    assert harm(street, most_s=MOST_S + LONG_WAIT_S + 4 * min(delay_s, LONG_WAIT_S)) == [] and street.struck


@pytest.mark.parametrize("delay_s", [0.2, 0.35, 0.5])
def test_gossip_converges_without_a_home_whose_shares_are_late(delay_s):
    street = drawing_every_question(m.Share)
    street.delay(BAD, delay_s, m.Share)
    assert harm(street) == []
    assert street.record.consensus == "gossip" and BAD in street.that_tell_the_price()


@pytest.mark.parametrize("lie", ["double", "large", "negative"])
def test_a_home_that_spoils_its_shares_and_then_falls_silent(lie):
    street, spoil = drawing_every_question(m.Share), lies_for(b"")[lie]
    street.alter(BAD, m.Share, lambda said: replace(said, running_sum=spoil(said.running_sum)))
    street.alter(BAD, m.Estimate, lambda _: None)
    assert harm(street) == []


@pytest.mark.parametrize("rounds_each", [5, 15])
def test_a_home_that_dawdles_in_gossip_towards_one_neighbour_after_another(rounds_each):
    street, sent_to = drawing_every_question(m.Share), []
    street.alter_by_receiver(BAD, m.Share, lambda receiver, said: sent_to.append(receiver.number) or said)

    def delay_s(share):
        neighbours = street.begun[BAD].role.out
        return 0.095 * (sent_to[-1] == neighbours[share.round // rounds_each % len(neighbours)])

    street.delay(BAD, delay_s, m.Share)
    assert harm(street) == [] and street.struck


@pytest.mark.parametrize("homes", [5, 12])
@pytest.mark.parametrize("edges_in", [0, 1, 2])
@pytest.mark.parametrize("edges_out", [0, 1, 2])
def test_a_home_that_keeps_only_some_of_its_edges_to_other_homes(edges_out, edges_in, homes):
    """It would like to be left without cover, since that is a reason to wait, and to prepare again."""

    def some(hashes, count):
        dropped = [host for host in hashes if host >= GENERATORS][count:]
        return {host: each for host, each in hashes.items() if host not in dropped}

    street = Street(homes=homes)
    street.alter(
        BAD, m.Ready, lambda it: replace(it, sent=some(it.sent, edges_out), heard=some(it.heard, edges_in))
    )
    assert harm(street, at_fault=[BAD]) == []
