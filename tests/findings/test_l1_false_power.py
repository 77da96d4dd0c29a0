"""One home that altered its software could put any power into a pass, and so set the price (L1)."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus import inputs
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.inspection import decrypted_input
from hushgrid.consensus.proof import Prover, Shared, pieces
from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.device import device_pass, proofs
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.faults.misdeeds import MISDEEDS, misbehaving
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from tests.findings.simulated import health, outcomes, sending_through, steady
from tests.protocol.simulated.support import STANDARD
from tests.protocol.simulated.test_slow_hosts import ALL_IN, INTERVALS, ODD, fleet_with, some_homes

GENERATORS, HOMES, LIMITS = 2, 40, (50.0, 80.0)
AGENTS = np.arange(GENERATORS + HOMES)
LIAR = Peer("host", 7)
BIDS = Bids.from_rows(
    [Row(agent, "unit", 0.0, -1.6 * HOMES / GENERATORS, 40.0, 80.0) for agent in range(GENERATORS)]
    + [Row(agent, "base", 1.0, 1.0, 0.0, 0.0) for agent in AGENTS[GENERATORS:].tolist()]
)
CELLS = {
    "host_cell": np.where(AGENTS < GENERATORS, 0, 1 + AGENTS % 2).astype(np.int32),
    "cell_versions": (1,) * 3,
}
REPLIES = [m.Present, m.CommitmentReply, m.ProofReply, m.Report, m.RecoveryReply, m.RepairReply]

in_every_form = pytest.mark.parametrize("form", ["tree", "gossip", "cells"])


def played(form="tree", intervals=1, hosts=AGENTS, **setup) -> Cluster:
    """Homes are rated 100 kW. The price is 65."""
    rating_kw, cells = np.where(AGENTS < GENERATORS, np.inf, 100.0), CELLS if form == "cells" else {}
    fleet = make_fleet(AGENTS < GENERATORS, hosts, *LIMITS, min_share=0.5, rating_kw=rating_kw, **cells)
    setup |= {"tuning": Tuning("gossip" if form == "gossip" else "tree"), "concentrators": int(bool(cells))}
    cluster = Cluster(Setup(fleet, lambda _: BIDS, Timetable(None, intervals=intervals), **setup), 0)
    cluster.run()
    return cluster


def outcome(cluster, at_fault=(LIAR.number,)):
    """The passes, those left out and the complaints, of a record that is fresh and right."""
    cluster.notes.append({"interval": 0, "kind": "misbehaving", "agents": list(at_fault)})
    (record,) = cluster.ledger.records
    assert (record.status, audit(cluster)) == ("fresh", [])
    cluster.network.run_until(lambda: False, cluster.network.now + 3)
    named = {each.host: each.complaint for each in health(cluster).hosts if each.complaint}
    return record.passes, record.left_out.tolist(), named


def altering(alter):
    """`alter` is given each host's number and what it sends. It returns what goes out, if anything."""

    class Altering(Relay):
        def send(self, peers, said):
            if (altered := alter(self.number, said)) is not None:
                self.world.send(peers, altered)

    def wrap(peer, world, build):
        relay = Altering(world)
        relay.number = peer.number
        return build(relay if peer.role == "host" else world)

    return wrap


def crashing_before(kind, hosts=(LIAR.number,), then=lambda _, said: said):
    """`m.Shares` stands for the copy of its masked input."""
    down = set()

    def alter(host, said):
        if host in hosts and isinstance(said, kind) and getattr(said, "phase", "") != "secret":
            down.add(host)
        return None if host in down else then(host, said)

    return altering(alter)


def with_more(data, rows, weights=0, sign=1):
    """20 MW more at every probe, with a checksum to match."""
    more = m.view(data, np.int64, rows, -1).copy()
    lie = np.zeros(more.shape[1] - weights - 1, np.int64)
    lie[:-3] = sign * 20_000 * UNITS_PER_KW
    more[:, : len(lie) + 1] += np.append(lie, checksums(lie))
    return m.pack(more)


@pytest.fixture
def passes(monkeypatch):
    """Each that has reached its roll call."""
    seen, take_roll = [], CellPass.take_roll

    def watched(cell, *arguments):
        seen.append(cell)
        return take_roll(cell, *arguments)

    monkeypatch.setattr(CellPass, "take_roll", watched)
    return seen


# A false bid.


def bids_falsely(monkeypatch, kw):
    """It claims so much below a price of 78, and gives as much above."""
    honest, lie = device_pass.inputs, Bids.from_rows([Row(LIAR.number, "base", kw, -kw, 78.0, 78.0)])

    def lying(bids, limits, agents, *rest):
        return honest(lie if agents[0] == LIAR.number else bids, limits, agents, *rest)

    monkeypatch.setattr(device_pass, "inputs", lying)


class Cheat(Prover):
    """Only a host that is beyond its rating does anything else."""

    way = ""

    def __init__(self, secret, row, rating, seal, into, out):
        super().__init__(secret, row, rating, seal, into, out)
        self._lie = self._input * (rating < np.abs(self._input).max())
        if self.way == "blames its seal":
            seal = seal._replace(row=seal.row + self._lie)
        elif self.way != "proves truly":
            row = row - self._lie
        super().__init__(secret, row, rating, seal, into, out)
        if self.way == "commits to false pairs" and self._lie.any():
            greater = self._committed[::2] - self._noise
            self._commit(np.column_stack([greater, greater - self._lie.max()]).ravel())

    def prove(self, challenge):
        if self.way == "commits to false pairs" and self._lie.any():  # each trial would pass
            return self._open(challenge, challenge.sums(self._lie) != 0)
        opening = super().prove(challenge)
        if self.way == "fits its noise to the challenge":
            opening.committed[challenge.in_trial] -= challenge.sums(self._lie)
        return opening


@in_every_form
@pytest.mark.parametrize(
    "way",
    [
        "proves truly",
        "proves a true bid",
        "fits its noise to the challenge",
        "blames its seal",
        "commits to false pairs",
    ],
)
def test_a_liar_of_5_gw_is_named_and_left_out_of_the_same_pass(monkeypatch, way, form):
    bids_falsely(monkeypatch, 5e6)
    monkeypatch.setattr(Cheat, "way", way)
    monkeypatch.setattr(proofs, "Prover", Cheat)
    assert outcome(played(form)) == (1, [LIAR.number], {LIAR.number: "false_power"})


@pytest.mark.parametrize("neighbour_crashes", [None, m.CommitmentReply, m.ProofReply, m.Shares, m.Report])
@pytest.mark.parametrize("at_sender", [False, True], ids=["in", "out"])
def test_it_gains_nothing_by_blaming_an_edge(monkeypatch, at_sender, neighbour_crashes):
    """Not even one whose other end is dead, and can't contradict it."""
    bids_falsely(monkeypatch, 5e6)
    lying, shared, lies, blamed = device_pass.inputs, proofs.Proofs._shared, [], set()

    def noted(bids, limits, agents, probes, *rest):
        if agents[0] == LIAR.number:
            lies.append(np.where(probes < 78.0, 1, -1) * 5_000_000 * int(UNITS_PER_KW))
        return lying(bids, limits, agents, probes, *rest)

    def blaming(own, side, edges):
        wiring, found = own._setting.wiring, shared(own, side, edges)
        to = wiring.out if side else wiring.into
        if wiring.agents[0] != LIAR.number or side != at_sender:
            return found
        edge, lie = to.to_home.argmax(), -lies[-1] if side else lies[-1]
        blamed.add(int(to.neighbour[edge]))
        return [
            each._replace(row=each.row + lie * (at == edge)) for at, each in zip(edges, found, strict=True)
        ]

    monkeypatch.setattr(device_pass, "inputs", noted)
    monkeypatch.setattr(proofs.Proofs, "_shared", blaming)
    cluster = played()
    if neighbour_crashes:
        cluster = played(wrap=crashing_before(neighbour_crashes, set(blamed)))
    count, left_out, _ = outcome(cluster, {LIAR.number, *blamed})
    assert count == 1 and LIAR.number in left_out
    assert neighbour_crashes or left_out == [LIAR.number]


@pytest.mark.parametrize("kind", [*REPLIES, m.Shares])
def test_nor_by_falling_silent(monkeypatch, kind):
    bids_falsely(monkeypatch, 5e6)
    assert outcome(played(wrap=crashing_before(kind)))[:2] == (1, [LIAR.number])


def test_no_cell_is_shown_the_challenge_of_another(passes):
    played("cells")
    seeds = [each.inspection.challenge.seed for each in passes if each.inspection]
    assert len(seeds) == len(set(seeds)) == 2


class Daring(Prover):
    """It draws no noise, so that its pairs reach as far both ways, and opens whatever comes of them."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._commit(self._committed - self._noise.repeat(2) + self._rating)

    def prove(self, challenge):
        return self._open(challenge, challenge.centred(self._input, self._rating) > 0)


@pytest.mark.parametrize(
    "kw",
    [
        pytest.param(130.0, marks=pytest.mark.xfail(strict=True, reason="L1: a proof has some slack")),
        210.0,
    ],
)
def test_a_smaller_lie_is_not_counted_either(monkeypatch, kw):
    bids_falsely(monkeypatch, kw)
    monkeypatch.setattr(proofs, "Prover", Daring)
    assert played().ledger.records[0].left_out.tolist() == [LIAR.number]


@pytest.mark.xfail(strict=True, reason="L1: a host of several agents proves nothing")
def test_nor_is_that_of_a_host_of_two_homes(monkeypatch):
    bids_falsely(monkeypatch, 5e6)
    (record,) = played(hosts=AGENTS - (LIAR.number < AGENTS)).ledger.records
    assert LIAR.number in record.left_out


@pytest.mark.parametrize("helpers", [1, 3, 12])
@in_every_form
def test_nor_is_that_of_a_home_whose_neighbours_help(monkeypatch, passes, form, helpers):
    """Only half of the trials show the lie. Their edges carry it, so that each has its share (N410)."""
    played(form)
    (graph,) = (each.graph for each in passes if LIAR.number in each.graph.fleet.agent_numbers)
    src, dst = graph.fleet.agent_numbers[graph.src], graph.fleet.agent_numbers[graph.dst]
    others = [*dst[src == LIAR.number], *src[dst == LIAR.number]]
    group = [int(each) for each in others if each >= GENERATORS and others.count(each) == 1][:helpers]
    honest, shared, lies = inputs.responses, proofs.Proofs._shared, []

    def lying(bids, agents, probes, *rest):
        lies.append((probes < 78.0) * 5_000_000 * int(UNITS_PER_KW))
        rows = honest(bids, agents, probes, *rest)
        rows[:, : len(probes)] += lies[-1] * (agents[0] == LIAR.number)
        return rows

    class Bent(Shared):
        def answer(self, challenge):
            carried = challenge.sums(lies[-1]) * (-1 if self.sender == LIAR.number else 1)
            turns = np.cumsum(carried != 0) % (len(group) + 1)
            return super().answer(challenge) + carried * (turns == group.index(self.helper))

    def bent(each, sender, receiver):
        if LIAR.number not in (sender, receiver) or (helper := sender + receiver - LIAR.number) not in group:
            return each
        each = Bent(*each)
        each.sender, each.helper = sender, helper
        return each

    def bending(own, at_sender, edges):
        wiring, numbers = own._setting.wiring, own._setting.fleet.agent_numbers
        near, far = (
            wiring.agent_numbers[0],
            numbers[(wiring.out if at_sender else wiring.into).neighbour[edges]],
        )
        ends = [(near, each) if at_sender else (each, near) for each in far]
        return [bent(each, *its) for each, its in zip(shared(own, at_sender, edges), ends, strict=True)]

    monkeypatch.setattr(inputs, "responses", lying)
    monkeypatch.setattr(proofs.Proofs, "_shared", bending)
    monkeypatch.setattr(Cheat, "way", "proves a true bid")
    monkeypatch.setattr(proofs, "Prover", Cheat)
    cluster = played(form)
    assert cluster.ledger.records[0].price < 70
    count, left_out, named = outcome(cluster, {LIAR.number, *group})
    assert count == 1 and LIAR.number in left_out and {*left_out, *named} <= {LIAR.number, *group}


# A true bid, and a lie in what it passes on.


@pytest.mark.parametrize("where", ["secret", "open"])
@pytest.mark.parametrize("form", ["tree", "gossip"])
def test_it_gains_nothing_by_what_it_sends_to_neighbours(form, where):
    def send(world, peer, said):
        if isinstance(said, m.Shares) and said.phase == where and len(said.edges):
            said = replace(said, totals=with_more(said.totals, len(said.edges) // 4, where == "open"))
        if isinstance(said, m.RecoveryReply) and len(said.rows[Fact.MASS]):
            said = replace(said, rows=[with_more(said.rows[Fact.MASS], 1, 1), *said.rows[1:]])
        world.send([peer], said)

    cluster = played(form, wrap=sending_through(LIAR, send))
    count, left_out, _ = outcome(cluster)
    assert count == 1 and set(left_out) <= {LIAR.number} and cluster.ledger.records[0].consensus == "sum"


def test_nor_by_forcing_a_repair_and_lying_in_that():
    def send(world, peer, said):
        if isinstance(said, m.Shares) and said.phase == "open" and len(said.edges):
            said = replace(said, totals=with_more(said.totals, 1, 1))
        if isinstance(said, m.RepairReply):
            said = replace(said, masked_inputs=with_more(said.masked_inputs, 1))
        world.send([peer], said)

    assert outcome(played(wrap=sending_through(LIAR, send))) == (1, [7], {7: "false_power"})


@pytest.mark.parametrize(
    ("fact", "kind"),
    [(Fact.MASKED_INPUT, m.Report), (Fact.SECRET_SENT, m.Shares), (Fact.SECRET_HEARD, m.Shares)],
)
def test_nor_by_what_it_hands_in_for_a_crashed_neighbour(fact, kind):
    liars = []

    def lie(host, said):
        if isinstance(said, m.Report) and fact is Fact.MASKED_INPUT:  # or nobody is asked for the copy
            return replace(said, keys=bytes(len(said.keys)))
        if not (isinstance(said, m.RecoveryReply) and len(said.rows[fact]) and host >= GENERATORS):
            return said
        liars.append(host)
        rows = list(said.rows)
        rows[fact] = with_more(rows[fact], len(said.given[fact]))
        return replace(said, rows=rows) if host == liars[0] else said

    cluster = played(wrap=crashing_before(kind, {9}, lie))
    count, left_out, _ = outcome(cluster, {9, liars[0]})
    assert count == 1 and set(left_out) <= {9, liars[0]}


# It can't harm others.


@pytest.mark.parametrize(
    ("kind", "field"),
    [(m.CommitmentReply, field) for field in ("inputs", "to_rows", "to_edges", "to_noise")]
    + [(m.ProofReply, field) for field in ("heard", "sent", "seal", "opening")]
    + [(m.Shares, "keys"), (m.Report, "keys"), (m.RecoveryReply, "keys")],
)
@pytest.mark.parametrize(
    "damage", [lambda data: bytes(len(data)), lambda data: data[8:]], ids=["zeros", "short"]
)
def test_a_home_spoils_only_its_own_place(kind, field, damage):
    def send(world, peer, said):
        if isinstance(said, kind):
            value = getattr(said, field)
            spoiled = [*map(memoryview, map(damage, value))] if isinstance(value, list) else damage(value)
            said = replace(said, **{field: spoiled})
        world.send([peer], said)

    count, left_out, named = outcome(played(wrap=sending_through(LIAR, send)))
    assert count == 1 and {*left_out, *named} <= {LIAR.number}


@pytest.mark.parametrize("misdeed", MISDEEDS)
def test_no_older_misdeed_costs_another_home_its_place(misdeed):
    assert set(outcome(played(wrap=misbehaving(LIAR, misdeed)))[1]) <= {LIAR.number}


# Homes that are only slow, or crash.


@pytest.mark.parametrize("delay_s", [1.0, 1.4, 1.8])
def test_a_home_on_a_slow_line_is_left_out_no_more_often_than_without_ratings(delay_s):
    def send(world, peer, said):
        cluster.network.after(delay_s, lambda: world.send([peer], said))

    rated = {"rating_kw": np.full(len(steady(40, INTERVALS).roles), 1e6)}
    cluster = fleet_with(some_homes(1), wrap=sending_through(ODD, send), fleet=rated)
    cluster.run()
    assert outcomes(cluster) == [ALL_IN] * INTERVALS


@in_every_form
def test_with_no_fault_nobody_is_left_out_and_devices_check_the_price(form):
    cluster = played(form)
    assert outcome(cluster) == (1, [], {})
    assert np.concatenate([each.price for each in cluster.own_prices(0)]) == pytest.approx(65, rel=0.005)


@in_every_form
def test_standard_faults_cost_no_interval(form):
    cluster = played(form, intervals=4, faults=STANDARD)
    assert ({record.status for record in cluster.ledger.records}, audit(cluster)) == ({"fresh"}, [])


@pytest.mark.parametrize("kind", [*REPLIES[:-1], m.Shares])
@in_every_form
def test_a_crash_costs_no_repair_so_devices_check_the_price(passes, form, kind):
    """A home that has left its copy stays in."""
    cluster = played(form, wrap=crashing_before(kind))
    assert outcome(cluster)[:2] == (1, [] if kind in (m.Report, m.RecoveryReply) else [LIAR.number])
    assert not any(each.repair for each in passes)
    prices = np.concatenate([each.price for each in cluster.own_prices(0)])
    assert np.isfinite(prices).sum() >= HOMES


@pytest.mark.parametrize("kind", [*REPLIES[:-1], m.Shares])
def test_a_crashed_home_gives_up_its_masked_input_or_its_edges_but_never_both(passes, kind):
    """Operator and auditor together could read it from both."""
    played(wrap=crashing_before(kind))
    (cell,) = passes
    has_its_row = LIAR.number in cell.inspection._rows
    has_its_edges = any(cell.recovery._handed_in[fact] for fact in Fact if fact.secret)
    assert has_its_row == cell.participants[LIAR.number] and not (has_its_row and has_its_edges)


def test_a_home_that_crashes_with_the_holder_of_its_copy_after_their_reports_stays_in(passes):
    """Or operator and auditor together have the total of the two."""
    played()
    parent = int(passes[0].graph.dst[passes[0]._roll.route[9]])
    assert outcome(played(wrap=crashing_before(m.RecoveryReply, {9, parent})), {9, parent})[1] == []


def test_so_does_one_whose_mass_its_holder_kept_if_that_crashes_after_handing_it_in(passes):
    """Its key was in no report, so its copy must come with that mass."""
    played()
    graph, roll = passes[0].graph, passes[0]._roll
    child = int(np.flatnonzero((roll.depth == 1) & graph.fleet.homes)[0])

    def only_once(host, said):
        return None if host == roll.reader and isinstance(said, m.RecoveryReply) and said.step > 1 else said

    cluster = played(wrap=crashing_before(m.RecoveryReply, {child}, only_once))
    assert outcome(cluster, {child, roll.reader})[:2] == (1, [])


def test_no_report_brings_the_key_of_a_home_that_is_evicted_for_its_neighbour(passes):
    """It left its copy, but passed nothing on (N107)."""
    played()
    graph, roll = passes[0].graph, passes[0]._roll
    is_deep = (roll.depth > 1) & graph.fleet.homes
    deep = is_deep[graph.src] & is_deep[graph.dst] & (roll.depth[graph.src] == roll.depth[graph.dst])
    home, beside = int(graph.src[deep][0]), int(graph.dst[deep][0])

    def only_its_copy(host, said):
        return (
            None
            if host == home and (isinstance(said, m.Report) or getattr(said, "phase", "") == "open")
            else said
        )

    played(wrap=crashing_before(m.Shares, {beside}, only_its_copy))
    assert len(passes) == 2 and not passes[-1].participants[home] and home not in passes[-1].inspection._rows


def test_no_report_brings_the_key_of_a_home_that_is_evicted(passes):
    """Not even one that comes late (N107)."""
    played()
    parent, keys = int(passes[0].graph.dst[passes[0]._roll.route[9]]), []

    def too_late(host, said):
        if host == parent and isinstance(said, m.Report):
            return keys.extend(pieces(said.keys))
        return None if host == 9 and getattr(said, "phase", "") == "open" else said

    played(wrap=crashing_before(m.Report, {9}, too_late))
    cell = passes[-1]
    assert cell.participants[9] or not any(
        cell.inspection._enter(
            9, decrypted_input(key, cell.inspection._encrypted[9], cell._columns)[0][:-4], key
        )
        for key in keys
    )
