"""Damage to the probes' columns, which spared the canaries, gave a fresh wrong price with no bound (H12).

A home that lies about its power from the start is caught by its proof (L1).
"""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus import running_sums
from hushgrid.consensus.checksum import checksums, mismatches
from hushgrid.consensus.masks import SECRET_ROUNDS, Masks
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.secret_rounds import SecretRounds, secret_round_of
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.market.price_grid import price_grid
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.device import device_pass
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from tests.consensus.support import Pass
from tests.findings.simulated import sending_through

HOMES, HOSTS, LIMITS = 120, 10, (30.0, 300.0)
GRID = price_grid(LIMITS)
PROBES, AT_THE_PRICE = len(GRID), int(np.searchsorted(GRID, 65.0))
AGENTS = np.arange(HOSTS + HOMES)
ONE_HOME, MANY = Peer("host", HOSTS), Peer("host", 3)
BIDS = Bids.from_rows(
    [Row(agent, "unit", 0.0, -1.6 * HOMES / HOSTS, 40.0, 80.0) for agent in range(HOSTS)]
    + [Row(agent, "base", 1.0, 1.0, 0.0, 0.0) for agent in AGENTS[HOSTS:].tolist()]
)


def thirty_kw_more(rows):
    rows[:, :PROBES] += 30 * UNITS_PER_KW


def flips(bit, column=AT_THE_PRICE):
    def flip(rows):
        rows[:1, column] ^= np.left_shift(np.int64(1), bit)

    return flip


def swapped(rows):
    rows[:, [AT_THE_PRICE - 1, AT_THE_PRICE]] = rows[:, [AT_THE_PRICE, AT_THE_PRICE - 1]]


DAMAGE = {"30 kW more": thirty_kw_more, "bit 0": flips(0), "bit 63": flips(63), "two swapped": swapped}


def played(consensus="tree", **setup) -> Cluster:
    """Each host has a generator and twelve homes or so, but the last home has its own. The price is 65."""
    host, rating_kw = np.append(AGENTS[:-1] % HOSTS, HOSTS), np.where(AGENTS < HOSTS, np.inf, 10.0)
    fleet = make_fleet(AGENTS < HOSTS, host, *LIMITS, min_share=0.5, rating_kw=rating_kw)
    timetable = Timetable(None, intervals=1)
    cluster = Cluster(Setup(fleet, lambda _: BIDS, timetable, tuning=Tuning(consensus), **setup), 0)
    cluster.run()
    return cluster


def damaged(data, rows, damage):
    copy = m.view(data, np.int64, rows, -1).copy()
    damage(copy)
    return m.pack(copy)


def assert_right(cluster, at_fault):
    """Fresh, exact, and with everyone but perhaps the agents of the host at fault."""
    agents = cluster.setup.fleet.agents_of(at_fault.number).tolist()
    cluster.notes.append({"interval": 0, "kind": "misbehaving", "agents": agents})
    (record,) = cluster.ledger.records
    assert (record.status, audit(cluster)) == ("fresh", [])
    assert set(record.left_out.tolist()) <= set(agents)
    return record


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("node", [ONE_HOME, MANY], ids=["one home", "many"])
@pytest.mark.parametrize("phase", ["secret", "open"])
@pytest.mark.parametrize("consensus", ["tree", "gossip"])
def test_damage_to_what_a_host_sends_is_repaired_in_the_same_pass(consensus, phase, node, damage):
    victims = []

    def send(world, peer, said):
        """To one neighbour's host, since an even number of flips of the top bit cancel."""
        if isinstance(said, m.Shares) and said.phase == phase and len(said.edges):
            victims.append((peer, bytes(said.edges[:4])))
            if victims[-1] == victims[0] or damage == "30 kW more":
                said = replace(said, totals=damaged(said.totals, len(said.edges) // 4, DAMAGE[damage]))
        world.send([peer], said)

    record = assert_right(played(consensus, wrap=sending_through(node, send)), node)
    assert (record.passes, record.consensus) == (1, "sum")


@pytest.mark.parametrize("damage", DAMAGE)
def test_so_is_a_fault_in_a_hosts_memory(monkeypatch, damage):
    hear, struck = running_sums.HeardSums.hear, []

    def faulty(sums, round_number, edges, totals, mass):
        hear(sums, round_number, edges, totals, mass)
        if len(mass) == 1 and not struck:
            struck.append(DAMAGE[damage](mass))

    monkeypatch.setattr(running_sums.HeardSums, "hear", faulty)
    record = assert_right(played(), ONE_HOME)
    assert (record.passes, record.left_out.tolist()) == (1, [AGENTS[-1]])


def test_a_large_host_that_keeps_no_secret_messages_is_not_blamed_for_its_neighbours_damage(monkeypatch):
    def send(world, peer, said):
        if isinstance(said, m.Shares) and said.phase == "secret":
            said = replace(said, totals=damaged(said.totals, len(said.edges) // 4, thirty_kw_more))
        world.send([peer], said)

    monkeypatch.setattr("hushgrid.consensus.secret_rounds._MOST_CELLS_KEPT", 0)
    assert assert_right(played(wrap=sending_through(ONE_HOME, send)), ONE_HOME).passes == 1


def test_so_is_damage_to_the_mass_that_is_handed_in():
    def wrap(peer, world, build):
        return sending_through(peer, send)(peer, world, build)

    def send(world, peer, said):
        if isinstance(said, m.RecoveryReply) and len(said.rows[Fact.MASS]):
            said = replace(said, rows=[damaged(said.rows[Fact.MASS], 1, thirty_kw_more), *said.rows[1:]])
        world.send([peer], said)

    assert not len(assert_right(played(wrap=wrap), ONE_HOME).left_out)


def test_a_generators_damaged_row_does_not_reach_the_schedule():
    def send(world, peer, said):
        if isinstance(said, m.Report):
            said = replace(said, generators=damaged(said.generators, 1, thirty_kw_more))
        world.send([peer], said)

    assert MANY.number not in assert_right(played(wrap=sending_through(MANY, send)), MANY).generators


def test_a_cells_total_that_is_damaged_on_its_way_to_the_leader_costs_a_pass(monkeypatch):
    certify = CellPass.certify

    def faulty(cell, *arguments):
        total = certify(cell, *arguments)
        if cell.announce.number > 1:
            return total
        return replace(total, total=bytes(damaged(total.total, 1, thirty_kw_more)))

    monkeypatch.setattr(CellPass, "certify", faulty)
    assert assert_right(played(), ONE_HOME).passes == 2


def test_the_checksums_masks_fill_all_64_bits(monkeypatch):
    """Smaller ones would show its top bits, and so confirm a guess at a bid to whoever knows the seals."""
    drawn, rounds = [], device_pass.SecretRounds

    def watched(wiring, columns, masks, kept):
        drawn.append(masks)
        return rounds(wiring, columns, masks, kept)

    monkeypatch.setattr(device_pass, "SecretRounds", watched)
    played()
    for number in range(SECRET_ROUNDS):
        for noise in drawn[0].for_round(number, 4000, 5), drawn[0].again(number, np.arange(4000), 5):
            assert np.bincount((noise[:, -1] >> 60) + 8, minlength=16).min() > 150


@pytest.mark.parametrize(
    "full_masks", [True, False], ids=["as shipped", "control: masks as small as the rest"]
)
def test_no_checksum_or_mismatch_tells_which_of_two_bids_a_home_made(full_masks):
    """The attacker knows both bids and all seals, and sees every edge of the home, and a repair."""
    run, draw = Pass(seed=1, agents=4000), np.random.default_rng(1)
    run.secret = SecretRounds(run.wiring, run.columns.secret, Masks(bytes(16), with_checksum=full_masks))
    if_not, if_so = run.inputs.copy(), run.inputs.copy()
    if_so[:, 0] += 7 * UNITS_PER_KW
    if_so[:, -1] = checksums(if_so[:, :-1])
    is_so = draw.random(len(if_so)) < 0.5
    run.inputs = np.where(is_so[:, None], if_so, if_not)
    run.secret_rounds()
    sender, first = run.graph.src, secret_round_of(run.wiring.out) == 0
    checksum, mismatch = run.secret_messages[:, -1], mismatches(run.secret_messages)

    far_if_not, far_if_so = (np.abs(checksum - each[sender, -1] // 3) for each in (if_not, if_so))
    hits = ((far_if_so < far_if_not) == is_so[sender])[first].mean()
    assert abs(hits - 0.5) < 0.02 if full_masks else hits > 0.9
    if full_masks:
        for seen in checksum - if_not[sender, -1] // 3, mismatch:
            bits = seen[:, None] >> np.arange(64) & 1
            assert np.abs((bits == is_so[sender, None]).mean(axis=0) - 0.5).max() < 0.015


def test_a_damaged_opening_gives_no_fresh_wrong_price():
    def send(world, peer, said):
        if isinstance(said, m.Opening):
            said = replace(said, total=said.total - 30 * UNITS_PER_KW)
        world.send([peer], said)

    (record,) = played(wrap=sending_through(Peer("auditor", 0), send)).ledger.records
    assert record.status == "stale" or record.price == pytest.approx(65, rel=0.005)


def test_an_altered_home_moves_the_price_no_further_than_its_rating_allows(monkeypatch):
    """It is rated 10 kW, which could move the price by 2.1. It claims 5 GW, to be given up at 290."""
    honest, lie = device_pass.inputs, Bids.from_rows([Row(AGENTS[-1], "base", 5e6, -5e6, 290.0, 290.0)])

    def lying(bids, limits, agents, *rest):
        return honest(lie if len(agents) == 1 else bids, limits, agents, *rest)

    monkeypatch.setattr(device_pass, "inputs", lying)
    (record,) = played().ledger.records
    assert record.status == "fresh" and record.price == pytest.approx(65, abs=3)
