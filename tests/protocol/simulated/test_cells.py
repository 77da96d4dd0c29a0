"""A fleet of several cells: its generators in cell 0, and its homes in three that two concentrators run."""

import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import price_tolerance
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import LEAF_AGENTS
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.auditor.warnings import Lookout
from hushgrid.protocol.record import parse_record
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.faults.misdeeds import MISDEEDS, Misbehaving
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.simulated.cells import FRESH, HOSTS, PERIOD_S, altering, cluster_of, cut_from_hosts
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, health, outcomes, play_until, sending_through, steady

KEEPERS = range(10)
"""The hosts that get whole records: the generators', and three in each cell."""


def excuse(cluster, hosts, kind, until=0):
    agents = np.flatnonzero(np.isin(cluster.setup.fleet.host, list(hosts))).tolist()
    cluster.notes.append({"interval": 0, "until": until, "kind": kind, "agents": agents})


def watch_commits(alter=lambda _, body: body):
    """By host, the records that it was last sent. And the `Setup.wrap` that notes them."""
    sent = {}

    def note(peer, message):
        if isinstance(message, m.Commit) and message.records:
            message = replace(message, records=[alter(peer, body) for body in message.records])
            sent[peer.number] = parse_record(message.records[-1])
        return message

    return sent, altering(note)


@pytest.mark.parametrize("concentrators", [0, 1, 2])
def test_every_home_reaches_the_fleets_price_by_itself(concentrators):
    cluster = cluster_of(1, concentrators=concentrators)
    play_until(cluster, PERIOD_S)
    assert (outcomes(cluster), audit(cluster)) == ([FRESH], [])
    prices, price = np.concatenate([e.price for e in cluster.own_prices(0)]), cluster.ledger.records[0].price
    assert prices.tolist() == pytest.approx([price] * cluster.setup.fleet.agents, abs=price_tolerance(price))


def test_a_back_to_back_gate_closes_when_the_last_cell_is_ready():
    cluster = cluster_of(1, timetable=Timetable(None, intervals=1))
    cluster.kill(Peer("host", 1), down_s=40.0)
    cluster.run()
    assert outcomes(cluster) == [FRESH]
    assert cluster.ledger.records[0].gate_closed_at >= EPOCH + 40.0


def test_each_cell_has_one_excerpt():
    sent, wrap = watch_commits()
    cluster = cluster_of(1, homes=240, wrap=wrap)
    crashed = cluster.setup.fleet.agents_of(5)[:2]
    cluster.network.processes[Peer("host", 5)].node.device.lose(crashed)
    cluster.notes.append({"interval": 0, "kind": "agent_crash", "agents": crashed.tolist()})
    play_until(cluster, PERIOD_S)
    assert audit(cluster) == [] and len(cluster.ledger.records[0].left_out)
    leaves = [sent[host].excerpt and sent[host].excerpt.leaf for host in range(1 + HOSTS)]
    assert leaves == [None] * len(KEEPERS) + cluster.setup.fleet.host_cell[len(KEEPERS) :].tolist()


@pytest.mark.slow
def test_a_host_that_is_behind_and_has_changed_cells_gets_its_own_leaf_of_each_record():
    mover, leaves = Peer("host", 22), {}

    def note(peer, body):
        if peer == mover:
            leaves[parse_record(body).interval] = parse_record(body).excerpt.leaf
        return body

    cluster = cluster_of(4, wrap=watch_commits(note)[1])
    excuse(cluster, [mover.number], "host_crash", until=1)
    play_until(cluster, 2)
    cluster.kill(mover, down_s=2 * PERIOD_S - 10)
    play_until(cluster, PERIOD_S - 5)
    host_cell = cluster.setup.fleet.host_cell.copy()
    host_cell[mover.number] = 2
    fleet = dataclasses.replace(
        cluster.setup.fleet, version=2, host_cell=host_cell, cell_versions=(1, 2, 2, 1)
    )
    cluster.setup, cluster.network.cell_of = dataclasses.replace(cluster.setup, fleet=fleet), fleet.cell_of
    for peer in (peer for peer in cluster.nodes if peer != mover):  # they come back with the new directory
        cluster.kill(peer, down_s=1.0)
    play_until(cluster, 4 * PERIOD_S)
    assert leaves == {0: 1, 1: 2, 2: 2, 3: 2}
    assert (outcomes(cluster)[2:], audit(cluster)) == ([FRESH] * 2, [])
    assert cluster.ledger.records[3].not_acted.tolist() == []


def test_where_cells_are_scattered_leaves_go_by_number_and_a_host_in_two_gets_the_whole_record(monkeypatch):
    monkeypatch.setattr("hushgrid.protocol.agent_lists._MOST_RUNS_OF_CELLS", HOSTS // 2)
    sent, wrap = watch_commits()
    cluster = cluster_of(1, homes=LEAF_AGENTS + 800, wrap=wrap, faults=Faults(1, agent_churn=0.01))
    play_until(cluster, PERIOD_S)
    assert audit(cluster) == []
    assert cluster.ledger.records[0].left_out.max() > LEAF_AGENTS
    leaves = [sent[host].excerpt and sent[host].excerpt.leaf for host in range(1 + HOSTS)]
    assert leaves == [None] * len(KEEPERS) + [0] * 11 + [None, 1, 1, 1]


def test_no_home_acts_on_another_homes_excerpt():
    def swap(peer, body):
        return cluster.ledger.records[0].excerpt_for(1).body if peer.number == 5 else body

    cluster = cluster_of(1, wrap=watch_commits(swap)[1])
    play_until(cluster, PERIOD_S)
    assert {act.host for act in cluster.acts if act.setpoints.hash} == {*range(1 + HOSTS)} - {5}


@pytest.mark.slow
@pytest.mark.parametrize("wiped", [(), (0,), KEEPERS], ids=["nobody", "the generators", "every keeper"])
def test_excerpts_cannot_heal_a_ledger_but_they_stop_a_fork(wiped):
    """The auditor's machine goes back as far as the ledger does, so only hosts have the record."""
    cluster = cluster_of(3)
    play_until(cluster, 2 * PERIOD_S)
    confirmed = list(cluster.ledger.records)
    cluster.kill(LEADER, down_s=2.0)
    del cluster.ledger.records[1:]
    cluster.kill(cluster.auditors[0], down_s=1.0, power_loss=True)
    cluster.audit_log.put_back(1)
    excuse(cluster, wiped, "disk_wipe", until=1)
    for host in wiped:
        cluster.kill(cluster.hosts[host], down_s=1.0)
        cluster.disks[cluster.hosts[host]].become({})
    play_until(cluster, 4 * PERIOD_S)
    if wiped is not KEEPERS:
        assert (cluster.ledger.records[:2], outcomes(cluster), audit(cluster)) == (confirmed, [FRESH] * 3, [])
    else:
        assert cluster.ledger.records == confirmed[:1]
        assert "restore a backup" in health(cluster).problem


@pytest.mark.parametrize("kept", [{5}, {*range(2, 1 + HOSTS, 3)}], ids=["one home", "its whole cell"])
def test_homes_that_are_kept_on_their_cells_old_directory_are_never_opened(monkeypatch, kept):
    """The old one may list neighbours that have been revoked since. They are told that it is current."""

    def membership(fleet, number, **named):
        is_kept = fleet.part and number in kept
        return FixedMembership(dataclasses.replace(fleet, version=0) if is_kept else fleet, number, **named)

    def deceive(peer, message):
        if isinstance(message, m.Prepare) and peer.number in kept:
            return replace(message, version=0)
        if isinstance(message, m.Hello):
            return replace(message, standing=replace(message.standing, version=1))
        if isinstance(message, m.Begin) and peer.number in kept:
            joined.add(peer.number)
        return message

    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", membership)
    cluster, joined = cluster_of(1, wrap=altering(deceive)), set()
    play_until(cluster, 2 * PERIOD_S)
    assert joined == kept
    assert outcomes(cluster) == [("fresh", kept)]


@pytest.mark.slow
@pytest.mark.parametrize("misdeed", MISDEEDS)
def test_a_liar_in_every_cell_costs_no_further_pass_and_no_honest_home_its_place(misdeed):
    liars = {4, 5, 6}

    def wrap(peer, world, build):
        return build(Misbehaving(world, misdeed) if peer.role == "host" and peer.number in liars else world)

    honest, cluster = cluster_of(2), cluster_of(2, wrap=wrap)
    excuse(cluster, liars, "misbehaving", until=1)
    for each in (honest, cluster):
        play_until(each, 2 * PERIOD_S + 5)
    assert audit(cluster) == []
    assert all(reason == "fresh" and left_out <= liars for reason, left_out in outcomes(cluster))
    first = int(misdeed in ("claims_a_replay", "false_hello"))  # these are believed by a new leader, once
    passes, usual = ([record.passes for record in each.ledger.records[first:]] for each in (cluster, honest))
    assert passes == usual


def steps_of(victim, concentrators):
    """Of the first interval: each place at which it begins to send another kind of message."""
    cluster, names = cluster_of(2, concentrators=concentrators), []
    cluster.on_moment = lambda peer, name: peer == victim and names.append(name)
    play_until(cluster, 8)
    steps = [(place, name) for place, name in enumerate(names) if name != names[place - 1]]
    assert {"sending Begin", "sending Proofs", "sending Commit"} <= {name for _, name in steps}
    return [(place + later, name) for place, name in steps for later in (0, 3)]


@pytest.mark.slow
@pytest.mark.parametrize("concentrators", [1, 2])
@pytest.mark.parametrize("blow", ["kill", "power_loss", "pause"])
def test_a_concentrator_that_fails_at_any_step_costs_at_most_its_own_cells_one_interval(blow, concentrators):
    victim = Peer("concentrator", 0)
    for place, name in steps_of(victim, concentrators):
        cluster, steps = cluster_of(2, concentrators=concentrators), itertools.count()

        def strike(peer, _name, cluster=cluster, steps=steps, place=place):
            if peer == victim and next(steps) == place:
                if blow == "pause":
                    cluster.network.processes[victim].pause(10.0)
                else:
                    cluster.kill(victim, down_s=3.0, power_loss=blow == "power_loss")

        cells = cluster.setup.fleet.host_cell
        its_hosts = set(np.flatnonzero((cells > 0) & ((cells - 1) % concentrators == 0)).tolist())
        excuse(cluster, its_hosts, blow)
        cluster.on_moment = strike
        cluster.run()
        (reason, left_out), second = outcomes(cluster)
        assert (reason, second, audit(cluster)) == ("fresh", FRESH, []), (place, name)
        assert left_out <= its_hosts


def test_a_concentrator_that_is_cut_off_from_its_hosts_loses_their_cell_after_one_interval():
    cluster = cluster_of(3)
    cut_off = Peer("concentrator", 1)
    paths = [path for host in cluster.hosts for path in ((host, cut_off), (cut_off, host))]
    cluster.network.after(4.0, lambda: cluster.network.cut(paths, 1e6))
    cluster.run(limit_s=4 * PERIOD_S)
    assert [len(record.left_out) for record in cluster.ledger.records] == [HOSTS // 3, 0, 0]


@pytest.mark.slow
def test_it_loses_them_in_time_if_the_interval_needs_them_and_their_links_seem_up():
    def drop(peer, message):
        is_cut = peer.role == "host" and worlds[LEADER].wall() > EPOCH + 4
        return m.NewDirectory(b"") if is_cut else message

    def wrap(peer, world, build):
        worlds[peer] = world
        return altering(drop)(peer, world, build) if peer == Peer("concentrator", 1) else build(world)

    worlds = {}
    cluster = cluster_of(3, min_share=0.9, wrap=wrap)
    cluster.run(limit_s=4 * PERIOD_S)
    assert outcomes(cluster) == [FRESH] * 3


def unheard_by_hosts(concentrator):
    """For `Setup.wrap`: from just before the first gate, although their links seem up."""

    def send(world, peer, message):
        if peer.role != "host" or world.wall() < EPOCH + 4:
            world.send([peer], message)

    return sending_through(Peer("concentrator", concentrator), send)


def statuses(cluster):
    return [record.status for record in cluster.ledger.records]


@pytest.mark.parametrize(
    ("period_s", "deadline_s", "first"),
    [(15, 14, "fresh"), (15, 15, "fresh"), (10, 9, "stale"), (5, 4.5, "stale"), (30, 29.9, "fresh")],
)
def test_and_if_the_next_gate_cuts_the_delivery_short(period_s, deadline_s, first):
    timetable = Timetable(period_s, EPOCH + 5, deadline_s, 3)
    cluster = cluster_of(3, min_share=0.9, wrap=unheard_by_hosts(0), timetable=timetable)
    cluster.run(limit_s=5 * period_s)
    assert statuses(cluster) == [first, "fresh", "fresh"]


@pytest.mark.slow
@pytest.mark.parametrize("concentrator", [0, 1])
@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_new_leader_does_not_give_them_back(concentrator, coordinators):
    """Concentrator 0 has most of the agents."""
    cluster = cluster_of(4, coordinators=coordinators)
    cut_from_hosts(cluster, concentrator, 4.0)
    play_until(cluster, 2 * PERIOD_S)
    cluster.kill(cluster.ledger.lease[0].now.__self__.peer, down_s=1.0)
    play_until(cluster, 5 * PERIOD_S)
    assert outcomes(cluster)[1:] == [FRESH] * 3


@pytest.mark.slow
@pytest.mark.parametrize("concentrators", [2, 3])
def test_a_new_leader_moves_the_cells_whose_hosts_it_waits_for_in_vain(concentrators):
    """Nobody knows of the cut yet. Of three, two are cut off, so cell 1 has to move twice."""
    cluster = cluster_of(3, concentrators=concentrators)
    for concentrator in range(concentrators - 1):
        cut_from_hosts(cluster, concentrator, 10.0)
    play_until(cluster, 10)
    cluster.kill(LEADER, down_s=1.0)
    play_until(cluster, 4 * PERIOD_S)
    assert outcomes(cluster) == [FRESH] * 3


@pytest.mark.slow
@pytest.mark.parametrize("period_s", [2, 5, 10])
def test_a_cell_whose_hosts_are_all_down_does_not_hold_up_the_gates(period_s):
    cluster = cluster_of(8, timetable=Timetable(period_s, EPOCH + 5, 0.9 * period_s, 8))
    play_until(cluster, 3)
    for host in cluster.hosts[2::3]:
        cluster.kill(host, down_s=1e6)
    play_until(cluster, 10 * period_s)
    assert statuses(cluster) == ["fresh"] * 8


@pytest.mark.slow
@pytest.mark.parametrize(("period_s", "deadline_s"), [(5, 4.5), (30, 5)])
def test_nor_does_one_host_that_is_down_in_a_cell_that_moves(period_s, deadline_s):
    """It moves just before a gate, and back just before another."""
    cluster = cluster_of(6, timetable=Timetable(period_s, EPOCH + 5, deadline_s, 6))
    play_until(cluster, 3)
    cluster.kill(cluster.hosts[1], down_s=1e6)
    play_until(cluster, period_s + 1)
    cluster.kill(Peer("concentrator", 0), down_s=3 * period_s)
    play_until(cluster, 7 * period_s)
    assert outcomes(cluster) == [("fresh", {1})] * 6


def with_a_cell_cut_off(for_s: float):
    first_at = []

    def lose(peer, message):
        is_lost = isinstance(message, m.Begin) and cluster.network.now < min(first_at, default=1e9) + for_s
        first_at.extend([cluster.network.now] * is_lost)
        return m.Ping() if is_lost and cluster.setup.fleet.cell_of(peer.number) == 2 else message

    cluster = cluster_of(1, homes=3000, timetable=Timetable(None, intervals=1), wrap=altering(lose))
    play_until(cluster, 2 * PERIOD_S)
    return cluster


def test_a_cell_that_is_cut_off_for_a_while_costs_no_home_and_no_further_pass():
    cluster = with_a_cell_cut_off(10.0)
    assert cluster.ledger.records[0].passes == 2
    assert outcomes(cluster) == [FRESH]


def test_a_cell_whose_hosts_answer_and_never_hear_of_the_pass_is_not_left_out():
    cluster = with_a_cell_cut_off(1000.0)
    cluster.run()
    assert outcomes(cluster) == [("deadline", set())]


@pytest.mark.parametrize(
    ("fault", "lost"),
    [("missed_the_gate", 11), ("missed_the_gate", 13), ("stalled", 11)],
)
def test_a_cell_that_loses_most_of_its_homes_does_not_make_the_interval_stale(fault, lost):
    """Three cells of 15 homes."""
    market = steady(45, 1)
    cluster = cluster_for(
        market,
        host=np.concatenate([np.zeros(len(market.roles) - 45, int), 1 + np.arange(45)]),
        fleet={
            "host_cell": np.repeat(np.arange(4, dtype=np.int32), [1, 15, 15, 15]),
            "cell_versions": (1,) * 4,
            "min_share": 0.5,
        },
        timetable=Timetable(60.0, EPOCH + 30, 50.0, 1),
        concentrators=2,
    )
    play_until(cluster, 28)
    for host in (Peer("host", 1 + number) for number in range(lost)):
        if fault == "stalled":
            cluster.network.processes[host].pause(500)
        else:
            cluster.kill(host, down_s=2.5)
    if fault == "missed_the_gate":
        cluster.kill(LEADER, down_s=6)  # so that they are back before the first pass
    cluster.network.run_until(lambda: cluster.ledger.records, 90)
    assert outcomes(cluster) == [("fresh", {*range(1, 1 + lost)})]
    assert cluster.ledger.records[0].passes == 1


@pytest.mark.slow
def test_an_empty_cell_is_no_reason_to_go_on_from_a_restored_ledger():
    cluster = cluster_of(4, empty_cells=1)
    play_until(cluster, 2 * PERIOD_S)
    confirmed = list(cluster.ledger.records)
    del cluster.ledger.records[1:]
    cluster.kill(LEADER, down_s=1.0)
    for host in cluster.hosts:
        cluster.kill(host, down_s=40.0)
    play_until(cluster, 5 * PERIOD_S)
    assert cluster.ledger.records[:2] == confirmed


@pytest.mark.slow
def test_a_leader_that_is_cut_off_from_the_generators_alone_gives_way():
    cluster = cluster_of(3, coordinators=2)
    play_until(cluster, PERIOD_S)
    leader, generators = cluster.ledger.lease[0].now.__self__.peer, cluster.hosts[0]
    cluster.network.cut([(leader, generators), (generators, leader)], 1e6)
    play_until(cluster, 3 * PERIOD_S)
    assert outcomes(cluster) == [FRESH] * 3


@pytest.mark.slow
def test_an_honest_leader_draws_no_warning_of_its_outlook():
    cluster, lookout = cluster_of(5 * HOUR), Lookout()
    cluster.run()
    logs = itertools.groupby(cluster.audit_log.entries, lambda entry: entry.interval)
    assert [warning for _, log in logs for warning in lookout.see(IntervalLog(tuple(log)))] == []


LIAR = Peer("concentrator", 1)
"""It runs cell 2, which has less than half of the agents."""


def with_a_liar(kind, lie, intervals=3, **setup):
    def wrap(node, world, build):
        class Altered(Relay):
            def send(self, peers, said):
                self.world.send(peers, lie(said) if node == LIAR and isinstance(said, kind) else said)

        return build(Altered(world))

    return cluster_of(intervals, wrap=wrap, **setup)


@pytest.mark.slow
@pytest.mark.parametrize("moves", [2**31 - 1, 2**30 - 2])
def test_a_count_of_moves_cannot_be_made_to_overflow(moves):
    """Concentrator 0 is cut off, so cell 1 must move."""
    cluster = with_a_liar(m.CellStates, lambda said: replace(said, moves={1: moves, 2: moves, 3: moves}), 4)
    cut_from_hosts(cluster, 0, 10.0)
    play_until(cluster, 5 * PERIOD_S)
    assert outcomes(cluster)[2:] == [FRESH] * 2


@pytest.mark.slow
def test_a_concentrator_cannot_take_the_cells_of_another(caplog):
    def lie(said):
        cells = {
            cell: replace(state, reply=None) if isinstance(state.reply, m.Summed) else state
            for cell, state in said.cells.items()
        }
        return replace(said, cells=cells, moves={1: 1, 3: 1})

    cluster = with_a_liar(m.CellStates, lie)
    play_until(cluster, 4 * PERIOD_S)
    assert outcomes(cluster) == [FRESH] * 3
    assert [said.args[0] for said in caplog.records if "has moved" in said.msg] == [2]


@pytest.mark.slow
def test_nor_keep_sending_one_back_to_a_concentrator_that_is_cut_off():
    def lie(said):
        return replace(said, moves={1: 3 * int(said.uptime_s)})

    cluster = with_a_liar(m.CellStates, lie, concentrators=3)
    cut_from_hosts(cluster, 0, 10.0)
    play_until(cluster, 4 * PERIOD_S)
    assert outcomes(cluster)[2:] == [FRESH]
