"""Hosts that are slow but healthy get more time, up to a limit. Times are virtual."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import lasting_seeds
from hushgrid.protocol.device.jobs import CloseGate, NotePass
from hushgrid.protocol.timeouts import SILENCE_S
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LONG_WAIT_S, clearing_s, once_at, outcomes, sending_through, steady

INTERVALS, PERIOD_S, HOSTS = 4, 60.0, 20
ODD = Peer("host", HOSTS)
ALL_IN, ODD_OUT = ("fresh", set()), ("fresh", {ODD.number})


def fleet_with(odd_agents, homes=40, seed=0, **setup):
    """`odd_agents` picks the agents of the odd host, given the generators and the homes."""
    market = steady(homes, INTERVALS)
    is_home = np.array(market.roles) == "home"
    host = np.arange(len(is_home)) % HOSTS
    host[odd_agents(np.flatnonzero(~is_home), np.flatnonzero(is_home))] = ODD.number
    timetable = Timetable(PERIOD_S, EPOCH + 11, PERIOD_S - 1, INTERVALS)
    return cluster_for(market, seed=seed, host=host, timetable=timetable, **setup)


def some_homes(count):
    return lambda _, homes: homes[:count]


def on_a_slow_line(homes, delay_s):
    def send(world, peer, message):
        cluster.network.after(delay_s, lambda: world.send([peer], message))

    cluster = fleet_with(some_homes(homes), wrap=sending_through(ODD, send))
    cluster.run()
    return cluster


@pytest.mark.slow
@pytest.mark.parametrize(("homes", "delay_s"), [(1, 1.4), (2, 1.4), (8, 5.0), (2, 7.8)])
def test_a_host_on_a_slow_line_is_never_left_out(homes, delay_s):
    assert outcomes(on_a_slow_line(homes, delay_s)) == [ALL_IN] * INTERVALS


@pytest.mark.slow
def test_a_host_whose_reply_comes_too_late_is_waited_for_once():
    cluster = on_a_slow_line(2, 7.8 + LONG_WAIT_S)
    assert outcomes(cluster) == [ODD_OUT] * INTERVALS
    first_s, *later_s = clearing_s(cluster)
    assert first_s < 1.5 * SILENCE_S + LONG_WAIT_S and max(later_s) < 1.5 * SILENCE_S


@pytest.mark.slow
@pytest.mark.parametrize("delay_s", [1.4, 2.0, 2.9, 5.0])
def test_one_home_costs_a_bounded_time_however_slow_its_line(delay_s):
    assert max(clearing_s(on_a_slow_line(1, delay_s))) < max(3.4, delay_s + 0.5)


@pytest.mark.slow
def test_a_host_with_a_slow_disk_is_never_left_out():
    class SlowDisk(Relay):
        def submit(self, work):
            if isinstance(work.args[0], NotePass):
                self.world._worker_free_at = self.now() + 1.5
            return super().submit(work)

    cluster = fleet_with(
        some_homes(8), wrap=lambda peer, world, build: build(SlowDisk(world) if peer == ODD else world)
    )
    cluster.run()
    assert outcomes(cluster) == [ALL_IN] * INTERVALS


@pytest.mark.slow
@pytest.mark.parametrize("saving", [CloseGate, NotePass])
def test_on_a_narrow_ladder_a_far_home_with_a_slow_disk_is_never_left_out(saving):
    class FarWithASlowDisk(Relay):
        def submit(self, work):
            if isinstance(work.args[0], saving):
                self.world._worker_free_at = self.now() + 1.5
            return super().submit(work)

        def send(self, peers, message):
            cluster.network.after(0.6, lambda: self.world.send(peers, message))

    cluster = fleet_with(
        some_homes(1),
        homes=12_000,
        wrap=lambda peer, world, build: build(FarWithASlowDisk(world) if peer == ODD else world),
    )
    cluster.run()
    assert outcomes(cluster) == [ALL_IN] * INTERVALS
    assert len(cluster.network.processes[ODD].node.device._joined[-1].probes) < 200


@pytest.mark.slow
@pytest.mark.parametrize("moment", ["Prepare", "Seed", "Begin", "HandIn"])
def test_generators_that_stall_once_cause_no_shortage(monkeypatch, moment):
    if moment == "Seed":
        monkeypatch.setattr(lasting_seeds, "MOST_RENEWALS", 1)
    cluster, stalls = fleet_with(lambda generators, _: generators), []
    once_at(cluster, f"sending {moment}", 2, lambda: stalls.append(cluster.network.processes[ODD].pause(2.5)))
    cluster.run()
    assert stalls
    assert outcomes(cluster) == [ALL_IN] * INTERVALS


def with_a_generator_that_always_stalls(delay_ms, seed=0):
    market = steady(200, INTERVALS)
    generators = np.array(market.roles) == "generator"
    cluster = cluster_for(market, 8, seed, faults=Faults(seed, slow_hosts=1, slow_delay_ms=delay_ms))
    stalled = cluster.setup.faults.slow(cluster.setup.fleet)[0]
    host = cluster.setup.fleet.host.copy()
    host[generators.argmax()] = stalled
    cluster = cluster_for(market, 8, seed, faults=cluster.setup.faults, host=host)
    cluster.run()
    return cluster, stalled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generator is waited for")
def test_a_host_with_a_generator_that_always_stalls_for_long_costs_no_more_than_any_other():
    assert max(clearing_s(with_a_generator_that_always_stalls(8000)[0])[1:]) < 3.2


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("delay_s", "most_s"), [(2, 2.5), (8, 11.5), (8 + LONG_WAIT_S, LONG_WAIT_S + 0.5)])
def test_a_host_with_a_generator_that_always_stalls_is_always_waited_for_up_to_a_limit(delay_s, most_s, seed):
    """It stalls in the preparation too, which the gate waits for during 5 s."""
    cluster, stalled = with_a_generator_that_always_stalls(1000 * delay_s, seed)
    left_out = set() if delay_s < LONG_WAIT_S else {stalled}
    assert [out for _, out in outcomes(cluster)] == [left_out] * INTERVALS
    assert max(clearing_s(cluster)) < most_s


@pytest.mark.slow
@pytest.mark.parametrize(("homes", "outcome"), [(1, ODD_OUT), (2, ALL_IN)])
def test_a_host_that_cuts_itself_off_costs_no_time_and_no_pass(homes, outcome):
    def send(world, peer, message):
        if not isinstance(message, m.Seed):
            world.send([peer], replace(message, heard={}) if isinstance(message, m.Ready) else message)

    cluster = fleet_with(some_homes(homes), wrap=sending_through(ODD, send))
    agents = cluster.setup.fleet.agents_of(ODD.number).tolist()
    cluster.notes.append({"interval": 0, "until": INTERVALS, "kind": "misbehaving", "agents": agents})
    cluster.run()
    assert outcomes(cluster) == [outcome] * INTERVALS
    assert [record.passes for record in cluster.ledger.records] == [1] * INTERVALS
    assert max(clearing_s(cluster)) < 0.5
    assert audit(cluster) == []
