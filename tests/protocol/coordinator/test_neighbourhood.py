"""A host hears that its own neighbours are away, and nothing of the rest of a large fleet."""

from collections import Counter

import numpy as np

from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.wiring import Graph, Wiring
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.neighbourhood import by_neighbour
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.scenario.generate import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet


def fleet_on(host):
    return make_fleet(np.arange(len(host)) >= len(host) - 3, host, PRICE_FLOOR, PRICE_CAP)


def neighbours(fleet, host):
    wiring = Wiring(fleet, draw_edges(fleet), host)
    return {*wiring.into.links, *wiring.out.links}


def test_it_agrees_with_what_each_host_derives_for_itself():
    fleet, away = fleet_on(np.repeat(np.arange(60), np.arange(60) % 7)), [0, 3, 20, 41]
    news = by_neighbour(Graph(fleet, draw_edges(fleet)), away)
    for host in range(fleet.hosts):
        assert news.get(host, []) == sorted(neighbours(fleet, host).intersection(away))


class Overheard(Relay):
    def __init__(self, world, sent, before_sending):
        super().__init__(world)
        self.sent, self.before_sending = sent, before_sending

    def send(self, peers, message):
        peers = list(peers)
        self.before_sending(message)
        self.sent.extend((peer.number, message) for peer in peers)
        self.world.send(peers, message)


def test_a_fleet_clears_though_each_host_hears_only_of_its_neighbours():
    fleet, sent = fleet_on(np.repeat(np.arange(100), [1] * 40 + [10] * 60)), []
    down, stalled = set(range(36)), 38

    def stall(message):
        if isinstance(message, m.Announce) and not sent_of(m.Announce):
            cluster.network.processes[cluster.hosts[stalled]].pause(600.0)

    def sent_of(kind):
        return [(host, message) for host, message in sent if isinstance(message, kind)]

    def wrap(peer, world, build):
        return build(Overheard(world, sent, stall) if peer.role == "coordinator" else world)

    bids = next(sample_bids(Recipe(fleet.agents - 3, 3, intervals=1)))
    tuning = Tuning(start_s=1.0)
    cluster = Cluster(Setup(fleet, lambda _: bids, Timetable(None, intervals=1), tuning=tuning, wrap=wrap), 0)
    for host in down:
        cluster.kill(cluster.hosts[host], down_s=600.0)
    cluster.network.run_until(lambda: cluster.interval == 1, 300.0)

    [record] = cluster.ledger.records
    assert record.status == "fresh"
    assert set(record.left_out.tolist()) == down | {stalled}
    first = [(host, announce) for host, announce in sent_of(m.Announce) if announce.number == 1]
    copies = {host: m.copies(fleet.host_sizes[host]) for host in set(range(fleet.hosts)) - down}
    assert Counter(host for host, _ in first) == copies
    for host, announce in first:
        assert announce.off_roster == sorted(down & neighbours(fleet, host))
    assert (
        {stalled} <= {host for host, _ in sent_of(m.Hurry)} <= {stalled} | neighbours(fleet, stalled) - down
    )
