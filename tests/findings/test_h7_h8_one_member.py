"""H7 and H8: one altered host got its neighbours dropped, stopped the market, or kept a new host out."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.checksum import checksums
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.delivery import BATCH
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import LEADER, health, outcomes, play_until, sending_through

BAD = Peer("host", 0)


def cluster_with(send, homes, hosts, generators=0, timetable=None, consensus="tree", rating_kw=None):
    """Each honest host has a generator and as many homes. The bad one has a home, and its `generators`."""
    host = np.append(1 + np.arange(hosts + homes - 1) % hosts, [BAD.number] * (1 + generators))
    agents = np.arange(len(host))
    is_generator = (agents < hosts) | (agents >= hosts + homes)
    unit, base = ("unit", 0.0, -1.6 * homes / hosts, 40.0, 80.0), ("base", 1.0, 1.0, 0.0, 0.0)
    bids = Bids.from_rows([Row(agent, *(unit if is_generator[agent] else base)) for agent in agents.tolist()])
    ratings_kw = None if rating_kw is None else np.full(len(host), rating_kw)
    setup = Setup(
        make_fleet(is_generator, host, 30.0, 300.0, min_share=0.5, rating_kw=ratings_kw),
        lambda _: bids,
        timetable or Timetable(60.0, EPOCH + 12, 50.0, 2),
        tuning=Tuning(consensus),
        wrap=sending_through(BAD, send),
    )
    return Cluster(setup, 0)


def named(cluster):
    return {host.host: host.complaint for host in health(cluster).hosts if host.complaint}


@pytest.mark.parametrize(
    ("homes", "hosts", "consensus", "rounds"),
    [
        (120, 20, "gossip", 1),
        (120, 20, "gossip", 5),
        (120, 4, "gossip", 1),
        (50_000, 32, "tree", m.MAX_ROUNDS),
    ],
)
def test_a_home_that_withholds_its_last_rounds_costs_nobody_a_place(homes, hosts, consensus, rounds):
    withheld = []

    def send(world, peer, message):
        is_open = isinstance(message, m.Shares) and message.phase == "open"
        if (
            is_open
            and message.round - m.FIRST_OPEN_ROUND >= world.node.device.current.open.roll.rounds - rounds
        ):
            return withheld.append(message)
        return world.send([peer], message)

    cluster = cluster_with(send, homes, hosts, consensus=consensus)
    cluster.run()
    assert withheld and (outcomes(cluster), named(cluster)) == ([("fresh", set())] * 2, {})


@pytest.mark.xfail(strict=True, reason="S16: the leader does not see what passes between neighbours")
def test_a_home_that_holds_up_only_its_neighbours_is_named():
    def send(world, peer, message):
        if not (isinstance(message, m.Shares) and message.phase == "open"):
            world.send([peer], message)

    cluster = cluster_with(send, 120, 20)
    cluster.run()
    assert [*named(cluster)] == [BAD.number]


def without_rows(report):
    return replace(report, generators=memoryview(b""))


def without_one_more(report):
    alive = m.view(report.alive, np.bool_).copy()
    alive[np.flatnonzero(alive)[-1]] = False
    return replace(report, alive=m.pack(alive))


@pytest.mark.parametrize("generators", [1, 25])
@pytest.mark.parametrize("alter", [without_rows, without_one_more])
def test_a_host_that_gives_no_row_for_a_generator_is_named_and_the_market_clears(alter, generators):
    def send(world, peer, message):
        world.send([peer], alter(message) if isinstance(message, m.Report) else message)

    cluster = cluster_with(send, 120, 4, generators)
    cluster.run()
    assert (outcomes(cluster), [*named(cluster)]) == ([("fresh", {BAD.number})] * 2, [BAD.number])
    assert max(record.passes for record in cluster.ledger.records) <= 4


def with_a_false_row(units, rating_kw=None):
    def send(world, peer, message):
        if isinstance(message, m.Report):
            rows = m.view(message.generators, np.int64, 1, -1) + units
            checksum = int(checksums(rows.sum(axis=0)))
            message = replace(message, generators=m.pack(rows), generators_checksum=checksum)
        world.send([peer], message)

    cluster = cluster_with(send, 120, 4, generators=1, rating_kw=rating_kw)
    cluster.run()
    return cluster


@pytest.mark.parametrize("units", [1, 1 << 40, -(1 << 40), 1 << 62, -(1 << 63)])
def test_a_false_row_for_a_generator_neither_stops_the_market_nor_moves_the_price(units):
    honest, records = (with_a_false_row(each).ledger.records for each in (0, units))
    assert [(record.status, record.price) for record in records] == [("fresh", each.price) for each in honest]


@pytest.mark.parametrize("units", [1 << 32, -(1 << 40), 1 << 60, -(1 << 63)])
def test_a_false_row_for_a_generator_counts_only_up_to_its_rating_and_it_is_named(units, caplog):
    honest, records = (with_a_false_row(each, rating_kw=48.0).ledger.records for each in (0, units))
    assert [(record.status, record.price) for record in records] == [("fresh", each.price) for each in honest]
    for record in records:
        assert max(map(abs, record.generators.values())) < 48.002 and abs(record.homes_kw - 120) < 2 * 48
    assert "generator 124 has handed in a false row" in caplog.text


def test_a_generator_whose_rating_falls_after_its_gate_sits_out_so_that_no_true_line_is_cut(monkeypatch):
    join = DevicePass.__init__

    def lowered(own, context, membership, leader, announce, fleet, *rest):
        fleet = dataclasses.replace(fleet, rating_kw=np.where(fleet.agent_numbers == 124, 10.0, 48.0))
        join(own, context, membership, leader, announce, fleet, *rest)

    monkeypatch.setattr(DevicePass, "__init__", lowered)
    records = with_a_false_row(0, rating_kw=48.0).ledger.records
    assert [(record.status, record.left_out.tolist()) for record in records] == [("fresh", [124])] * 2


@pytest.mark.xfail(strict=True, reason="L1: nothing holds a generator's row against what it put into the sum")
def test_a_false_row_for_a_generator_does_not_change_the_homes_total():
    records = with_a_false_row(1 << 60).ledger.records
    assert [record.homes_kw for record in records] == pytest.approx([120, 120], abs=1)


@pytest.mark.parametrize("claim", ["one behind", "just behind the new host"])
def test_a_host_that_keeps_claiming_a_restart_is_named_and_a_wiped_host_catches_up(claim):
    wiped, claimed, records = Peer("host", 2), [], 200

    def send(world, peer, message):
        if isinstance(message, m.Hello) and cluster.interval >= records:
            place = cluster.interval - 1
            if claim == "just behind the new host" and (process := cluster.network.processes.get(wiped)):
                place = max(1, process.node.device.next_interval - BATCH + 1)
            standing = replace(message.standing, next_interval=place)
            message = replace(message, standing=standing, head_hash=cluster.ledger.records[place - 1].hash)
        if isinstance(message, m.Acted):
            claimed[:] = [replace(message, life=0)]
        world.send([peer], message)

    def nag():
        cluster.network.processes[BAD].send([LEADER], claimed[0])
        cluster.network.after(0.02, nag)

    cluster = cluster_with(send, 120, 4, timetable=Timetable(10.0, EPOCH + 30 - 10.0 * records, 9.0, None))
    cluster.network.run_until(lambda: cluster.interval > records, 100)
    nag()
    play_until(cluster, cluster.network.now + 2)
    cluster.kill(wiped, down_s=0.1)
    cluster.disks[wiped].become({})
    first = cluster.interval
    cluster.network.run_until(lambda: cluster.interval == first + 2, 200)
    assert [(why, out - {BAD.number}) for why, out in outcomes(cluster)[first:]] == [("fresh", set())] * 2
    assert named(cluster) == {BAD.number: "keeps_restarting"}
