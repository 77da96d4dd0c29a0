"""S16: one home that dawdled or lied cost the fleet many seconds, and up to five passes.

Now it costs at most a patience a step, no further pass, and no honest home its place. Times are virtual.
"""

import itertools
from functools import cache
from typing import get_args

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.exchange import Exchange
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.timeouts import ONE_HOME_EXTRA_S, SILENCE_S
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import clearing_s, outcomes, play_until, sending_through, steady
from tests.findings.test_h7_h8_one_member import named
from tests.protocol.simulated.support import cluster_for

BAD = Peer("host", 5)
SEED = 0
HOMES, PERIOD_S = 20, 40.0
ROUND_S = SILENCE_S / 10
ITS_OWN_LOSS = f"has no row (2 in all; first 'base' of agent {BAD.number})"
NOISE = 0x1234_5678_9ABC

in_both_modes = pytest.mark.parametrize("consensus", ["tree", "gossip"])


def play(alter, consensus="tree", intervals=1, homes=HOMES, each=1):
    """`alter(cluster, peer, message)` gives what the bad host sends instead. Hosts have `each` agents."""

    def send(world, peer, message):
        for altered in alter(cluster, peer, message):
            world.send([peer], altered)

    market = steady(homes, intervals)
    cluster = cluster_for(
        market,
        len(market.roles) // each,
        SEED,
        timetable=Timetable(PERIOD_S, EPOCH + 11, PERIOD_S - 1, intervals),
        tuning=Tuning(consensus),
        wrap=sending_through(BAD, send),
        fleet={"min_homes": homes // 2},
    )
    agents = cluster.setup.fleet.agents_of(BAD.number).tolist()
    cluster.notes.append({"interval": 0, "until": intervals, "kind": "misbehaving", "agents": agents})
    cluster.network.run_until(lambda: cluster.interval == intervals, (intervals + 1) * PERIOD_S)
    play_until(cluster, cluster.network.now + 6)
    return cluster


@pytest.fixture
def steps(monkeypatch):
    """Gives the waits of the passes played since it was last called."""
    exchanges, begin = [], Exchange.__init__

    def noting(exchange, *arguments):
        exchanges.append(exchange)
        begin(exchange, *arguments)

    def take():
        waits = [(name, end - start) for exchange in exchanges for name, start, end in exchange.waits_s]
        exchanges.clear()
        return waits

    monkeypatch.setattr(Exchange, "__init__", noting)
    return take


def harm(cluster, waits):
    """What it has cost beyond the promise. A step's patience begins a round or two after the others reply."""
    rounds = {"Report": 5 * ROUND_S}
    extra = {"Present": ONE_HOME_EXTRA_S}
    found = [
        f"{name} took {seconds:.2f} s"
        for name, seconds in waits
        if seconds > SILENCE_S + 3 * ROUND_S + rounds.get(name, 0) + extra.get(name, 0)
    ]
    if max(clearing_s(cluster)) > sum(seconds for _, seconds in waits) + 3 * ROUND_S:
        found.append(f"time went outside the steps: {clearing_s(cluster)}")
    if (passes := [name for name, _ in waits].count("Present")) > len(cluster.ledger.records):
        found.append(f"{passes} passes")
    found += [
        f"{why} without {out}" for why, out in outcomes(cluster) if why != "fresh" or out - {BAD.number}
    ]
    return found + [line for line in audit(cluster) if ITS_OWN_LOSS not in line]


def kind_of(message):
    return message.phase if isinstance(message, m.Shares) else type(message).__name__


def drawing_every_question(cluster, peer, message):
    """It keeps its mass, so that the recovery asks it, and spoils a secret, so that there is a repair."""
    if kind_of(message) == "secret" and peer == Peer("host", max(wiring(cluster).out.links)):
        return [spoiled(message)]
    if isinstance(message, m.Report):
        return [replace(message, holding=m.pack(np.ones(1, np.bool_)))]
    return [message]


def wiring(cluster):
    return cluster.network.processes[BAD].node.device.wiring


def spoiled(shares):
    return replace(shares, totals=m.pack(m.view(shares.totals, np.int64) + NOISE))


# Dawdling.

KINDS = [
    "secret",
    "Present",
    "masked_input",
    "open",
    "Report",
    "RecoveryReply",
    "RepairReply",
    "Ratio",
    "Acted",
]


def dawdling(kinds, delay_s):
    def alter(cluster, peer, message):
        messages = drawing_every_question(cluster, peer, message)
        if kind_of(message) not in kinds:
            return messages
        cluster.network.after(delay_s, lambda: cluster.network.processes[BAD].send([peer], messages[0]))
        return []

    return alter


@pytest.mark.parametrize("delay_s", [0.09, 0.5, 1.05, 1.3, 3.0, 20.0])
@pytest.mark.parametrize("kinds", [*([kind] for kind in KINDS), KINDS], ids="+".join)
def test_a_home_that_dawdles_in_a_tree(kinds, delay_s, steps):
    cluster = play(dawdling(kinds, delay_s))
    assert harm(cluster, steps()) == []


@pytest.mark.parametrize("delay_s", [0.03, 0.095, 0.3, 20.0])
@pytest.mark.parametrize("kinds", [["open"], KINDS], ids="+".join)
def test_a_home_that_dawdles_in_gossip(kinds, delay_s, steps):
    cluster = play(dawdling(kinds, delay_s), "gossip")
    assert harm(cluster, steps()) == []


@pytest.mark.parametrize("rounds_each", [5, 15])
def test_a_home_that_dawdles_in_gossip_towards_one_neighbour_after_another(rounds_each, steps):
    def alter(cluster, peer, message):
        links = list(wiring(cluster).out.links)
        if kind_of(message) == "open" and peer.number == links[message.round // rounds_each % len(links)]:
            return dawdling(["open"], 0.095)(cluster, peer, message)
        return [message]

    assert harm(play(alter, "gossip"), steps()) == []


def test_a_host_of_a_few_homes_that_dawdles_in_gossip(steps):
    assert harm(play(dawdling(["open"], 0.095), "gossip", homes=3 * HOMES, each=3), steps()) == []


@pytest.mark.parametrize("each", [1, HOMES // 2])
def test_gossip_among_honest_homes_that_outlasts_a_patience_still_gives_the_answer(each):
    market, far_apart = steady(HOMES, 2), Faults(delay_ms=30, jitter_ms=20, loss=0.01)
    hosts = len(market.roles) // each
    cluster = cluster_for(market, hosts, SEED, faults=far_apart, tuning=Tuning("gossip"))
    cluster.run()
    assert min(clearing_s(cluster)) > 3 * SILENCE_S
    assert [record.consensus for record in cluster.ledger.records] == ["gossip"] * 2


def test_in_a_fleet_so_small_that_most_wait_for_its_secrets_it_also_stretches_t(steps):
    """The exception: t is then a patience and a round, so it is late only after 1.5 times that."""
    cluster = play(dawdling(KINDS, 20.0), homes=5)
    (found,) = harm(cluster, steps())
    assert found.startswith("Present took")
    assert max(clearing_s(cluster)) < 3.2 * SILENCE_S + ONE_HOME_EXTRA_S


# Lies, in every field of every message.


def lies_for(value):
    """By name: what might be sent in place of a value. A row's canaries are spoiled with its power."""
    if isinstance(value, bool):
        return {"not": lambda it: not it}
    if isinstance(value, int):
        numbers = {f"={n}": lambda _, n=n: n for n in (0, 4, m.MAX_PASSES, m.MAX_ROUNDS, 2**31 - 1)}
        return numbers | {"+1": lambda it: it + 1, "-1": lambda it: it - 1}
    if isinstance(value, float):
        return {"=0": lambda _: 0.0, "+1h": lambda it: it + 3600, "nan": lambda _: float("nan")}
    if isinstance(value, bytes | memoryview):
        return {
            "zeros": lambda it: bytes(len(it)),
            "ones": lambda it: b"\x01" * len(it),
            "large": lambda it: b"\x7f" * len(it),
            "negative": lambda it: b"\xfe" * len(it),
            "one left": lambda it: bytes(it[:1]).ljust(len(it), b"\0"),
            "short": lambda it: bytes(it)[1:],
            "double": lambda it: bytes(it) * 2,
        }
    if isinstance(value, list):
        each = lies_for(value[0]) if value else {}
        all_alike = {f"each {name}": lambda it, lie=lie: [*map(lie, it)] for name, lie in each.items()}
        return all_alike | {"empty": lambda _: [], "twice": lambda it: it * 2}
    if isinstance(value, msgspec.Struct):
        return {
            f"{field} {name}": lambda it, field=field, lie=lie: replace(
                it, **{field: lie(getattr(it, field))}
            )
            for field in value.__struct_fields__
            for name, lie in lies_for(getattr(value, field)).items()
        }
    return {"text": lambda _: "wrong_fill"}


@cache
def samples():
    """One of each kind of message that a home sends."""
    sent = {}

    def alter(cluster, peer, message):
        sent[kind_of(message)] = m.decode(m.encode(message))
        return [message]

    play(alter)
    play(lambda *sending: drawing_every_question(*sending[:2], *alter(*sending)))
    return sent


FALSE_RECEIPTS = [f"receipt {how}" for how in ("zeros", "ones", "large", "negative", "one left")]


def lying(kind, lie, consensus):
    def alter(cluster, peer, message):
        if kind in ("RecoveryReply", "RepairReply"):
            (message,) = drawing_every_question(cluster, peer, message)
        return [lie(message) if kind_of(message) == kind else message]

    return play(alter, consensus, intervals=1 + (kind == "Acted"))


def test_no_kind_of_message_is_forgotten():
    assert samples().keys() == {*KINDS, "Hello", "AskHead"}


@pytest.mark.parametrize(
    ("kind", "consensus"),
    [
        *itertools.product([*KINDS, "Hello", "AskHead"], ["tree"]),
        *itertools.product(["open", "Report", "RecoveryReply"], ["gossip"]),
    ],
)
def test_a_home_that_lies_in_any_field(kind, consensus, steps):
    harms, lies = {}, lies_for(samples()[kind])
    steps()
    for name, lie in lies.items():
        harms[name] = harm(lying(kind, lie, consensus), steps())
    assert {name: found for name, found in harms.items() if found} == {}


@pytest.mark.parametrize("name", FALSE_RECEIPTS)
def test_a_home_that_gives_a_false_receipt_in_a_repair_is_named(name):
    assert BAD.number in named(lying("RepairReply", lies_for(samples()["RepairReply"])[name], "tree"))


@pytest.mark.parametrize("instead_of", ["Present", "Report", "RecoveryReply", "RepairReply"])
def test_a_home_that_refuses_for_any_reason(instead_of, steps):
    harms = {}
    for reason in get_args(m.RefusalReason):

        def alter(cluster, peer, message, reason=reason):
            if kind_of(message) == instead_of and cluster.interval == 1:
                return [m.Refusal(message.pass_id, reason, 7)]
            return drawing_every_question(cluster, peer, message)

        harms[reason] = harm(play(alter, intervals=2), steps())
    assert {reason: found for reason, found in harms.items() if found} == {}


def test_the_exception_is_that_a_new_leader_believes_once_that_a_home_has_joined_its_predecessors_pass(steps):
    """It may be true, and then the home would lose its place."""

    def alter(cluster, peer, message):
        is_present = isinstance(message, m.Present)
        return [m.Refusal(message.pass_id, "replayed_announcement", 2**31 - 1) if is_present else message]

    assert harm(play(alter, intervals=3), steps()) == ["4 passes"]


@in_both_modes
def test_a_home_that_sends_everyone_every_kind_of_message_out_of_turn(consensus, steps):
    others = [*samples().values(), m.AskStanding(0, 0), m.Ping(), m.NewDirectory(b"rubbish")]
    steps()

    def alter(cluster, peer, message):
        if isinstance(message, m.InPass):
            in_pass = [replace(o, pass_id=message.pass_id) if isinstance(o, m.InPass) else o for o in others]
            return [message, *in_pass]
        return [message]

    assert harm(play(alter, consensus), steps()) == []


@in_both_modes
@pytest.mark.parametrize("kind", KINDS)
def test_a_home_that_hangs_up_and_dials_again(kind, consensus, steps):
    def alter(cluster, peer, message):
        if kind_of(message) == kind and cluster.network.processes[BAD].linked:
            cluster.network.after(0.0, lambda: cluster.kill(BAD, down_s=0.05))
        return drawing_every_question(cluster, peer, message)

    assert harm(play(alter, consensus), steps()) == []


@pytest.mark.parametrize("spoils", [False, True])
def test_a_home_that_keeps_only_some_of_its_edges_and_may_spoil_those(spoils, steps):
    """It would like to be left without cover, since many such homes are a reason for another pass."""
    harms = {}
    for links_out, edges_in in itertools.product([0, 1, 2, 6], repeat=2):

        def alter(cluster, peer, message, links_out=links_out, edges_in=edges_in):
            if kind_of(message) == "secret":
                kept = peer.number in list(wiring(cluster).out.links)[:links_out]
                return [spoiled(message) if spoils else message] * kept
            if isinstance(message, m.Present):
                return [replace(message, heard=m.pack(np.arange(len(message.heard)) < edges_in))]
            if isinstance(message, m.RepairReply) and spoils:  # its own books still add up
                heard, sent = m.view(message.heard, np.int64).copy(), m.view(message.sent, np.int64)
                heard[::2] += NOISE
                row = m.view(message.masked_inputs, np.int64).copy()
                asked = cluster.network.processes[BAD].node.device.current.open
                row[-2] += NOISE * int(asked.counted_in.sum())
                return [replace(message, heard=m.pack(heard), sent=m.pack(sent), masked_inputs=m.pack(row))]
            return [message]

        harms[links_out, edges_in] = harm(play(alter), steps())
    assert {kept: found for kept, found in harms.items() if found} == {}


@pytest.mark.parametrize("homes", [5, 8, 12, HOMES])
@pytest.mark.parametrize("home_links", [0, 1])
def test_a_home_that_keeps_its_edges_to_generators_which_are_no_cover(home_links, homes, steps):
    def alter(cluster, peer, message):
        if kind_of(message) == "secret":
            out = wiring(cluster).out
            return [message] * (
                peer.number in [*out.neighbour[~out.to_home], *out.neighbour[out.to_home][:home_links]]
            )
        if isinstance(message, m.Present):
            return [replace(message, heard=m.pack(~wiring(cluster).into.to_home))]
        return [message]

    assert harm(play(alter, homes=homes), steps()) == []
