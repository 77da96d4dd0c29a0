"""A home's disk syncs its bid once an interval, from the gate on, however many passes there are."""

import dataclasses
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.plan import Role
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Row
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.judged import as_recalled, judge, passes_from_bytes
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, clearing_s, outcomes

SLOW, SYNC_S = Peer("host", 12), 1.5
HOMES, INTERVALS, LAST = 12_000, 3, 2
ALL_IN = [("fresh", set())] * INTERVALS

with_and_without_a_period = pytest.mark.parametrize("period_s", [30.0, None])


class Town:
    """Each interval takes two passes, since the price jumps. One home has a slow disk."""

    def __init__(self, monkeypatch, period_s=30.0, begin_after_s=0.0):
        town = self

        class Line(Relay):
            def send(self, peers, message):
                if self.world.peer == SLOW:
                    town.on_sending(message)
                if not isinstance(message, m.Begin):
                    return self.world.send(peers, message)
                town.announce = message.announce
                return town.cluster.network.after(begin_after_s, lambda: self.world.send(peers, message))

        homes = [Row(home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(1, HOMES + 1)]
        units = [Row(0, "unit", 0.0, -2.1 * HOMES, price, 1.2 * price) for price in (30.0, 3000.0, 60.0)]
        market = Market(("generator",) + ("home",) * HOMES, [[unit, *homes] for unit in units])
        host = np.arange(len(market.roles)) % SLOW.number
        host[-1] = SLOW.number
        monkeypatch.setattr(Cluster, "_hand_out_handicaps", lambda _: {SLOW})
        self.on_sending = lambda _: None
        self.cluster = cluster = cluster_for(
            market,
            host=host,
            timetable=Timetable(period_s, EPOCH + 10, 25.0, INTERVALS),
            wrap=lambda _, world, build: build(Line(world)),
        )
        self.saves: list[tuple[Peer, int, str, float]] = []
        cluster.on_moment = lambda peer, name: self.saves.append(
            (peer, cluster.interval, name, EPOCH + cluster.network.now)
        )

    def began_to_save_s(self, kind: str, interval: int) -> float:
        """Returns how long after the gate the slow home did."""
        (at,) = (at for *what, at in self.saves if what == [SLOW, interval, f"before saving {kind}"])
        return at - self.cluster.ledger.records[interval].gate_closed_at

    def last_setpoints(self) -> Setpoints:
        return Setpoints.from_bytes(self.cluster.disks[SLOW].read("setpoints", LAST))

    def lose_power_after(self, bids: int) -> None:
        """The slow home does, once it has handed in so many in the last interval."""
        plans = set()

        def count(message):
            if isinstance(message, m.HandIn) and message.bid and self.cluster.interval == LAST:
                plans.add(message.plan)
                if len(plans) == bids:
                    self.on_sending = lambda _: None
                    self.cluster.network.after(0.01, lambda: self.cluster.kill(SLOW, 0.1, power_loss=True))

        self.on_sending = count


@with_and_without_a_period
def test_a_second_pass_takes_no_sync(monkeypatch, period_s):
    town = Town(monkeypatch, period_s)
    town.cluster.run()
    assert outcomes(town.cluster) == ALL_IN and audit(town.cluster) == []
    assert town.cluster.ledger.records[LAST].passes == 2
    notes = Counter((peer, at) for peer, at, name, _ in town.saves if name == "after saving passes")
    assert set(notes.values()) == {1}
    assert clearing_s(town.cluster)[LAST] < SYNC_S + 0.7


@with_and_without_a_period
def test_a_slow_disk_does_not_wait_for_the_pass(monkeypatch, period_s):
    town = Town(monkeypatch, period_s, begin_after_s=0.2)
    town.cluster.run()
    assert outcomes(town.cluster) == ALL_IN
    assert all(0 <= town.began_to_save_s("bids", interval) < 0.1 for interval in range(INTERVALS))


def test_nor_does_one_that_has_saved_nothing_since_it_restarted(monkeypatch):
    town = Town(monkeypatch, begin_after_s=0.2)
    town.cluster.network.after(50.0, lambda: town.cluster.kill(SLOW, 1.0))
    town.cluster.run()
    assert outcomes(town.cluster) == ALL_IN
    assert 0 <= town.began_to_save_s("bids", LAST) < 0.1


def test_nor_does_one_that_has_saved_only_a_record_since_it_restarted(monkeypatch):
    town = Town(monkeypatch, begin_after_s=0.2)
    town.cluster.network.after(39.0, lambda: town.cluster.kill(SLOW, 10.0))
    town.cluster.run()
    assert outcomes(town.cluster) == [ALL_IN[0], ("fresh", {SLOW.number}), ALL_IN[0]]
    assert 0 <= town.began_to_save_s("bids", LAST) < 0.1


def test_a_slow_disk_does_not_hold_up_the_act(monkeypatch):
    town = Town(monkeypatch)
    town.cluster.run()
    own = town.last_setpoints()
    assert own.acted_at.max() < town.cluster.ledger.records[LAST].committed_at + 0.1


@with_and_without_a_period
def test_a_home_that_loses_power_after_a_pass_that_it_did_not_note_works_out_its_setpoint(
    monkeypatch, period_s
):
    town = Town(monkeypatch, period_s)
    town.lose_power_after(bids=2)
    town.cluster.run()
    assert outcomes(town.cluster) == ALL_IN and audit(town.cluster) == []
    own = town.last_setpoints()
    assert own.has_fresh_rows and own.hash == town.cluster.ledger.records[LAST].hash


def test_a_home_that_has_lost_power_with_a_blank_note_bids_under_no_other_token(monkeypatch):
    town, answers = Town(monkeypatch), []
    network = town.cluster.network
    town.lose_power_after(bids=1)
    network.run_until(lambda: SLOW not in network.processes, 100.0)
    network.processes[LEADER].pause(100.0)
    network.run_until(lambda: False, network.now + 0.5)
    town.on_sending, home = answers.append, network.processes[SLOW]

    def tell(message):
        home.deliver(lambda: home.node.receive(LEADER, message))

    prepare = m.Prepare(7, town.cluster.setup.fleet.version, [], 0.0)
    tell(prepare)
    tell(prepare)  # it now answers without its neighbours' seeds
    announce = replace(town.announce, number=2, pass_id=1, token=b"another")
    tell(m.Begin(1, announce, answers[-1].exchange, Role(), b"", 0.0))
    network.run_until(lambda: False, network.now + 5.0)
    assert [each for each in answers if isinstance(each, m.InPlan)] == [m.Refusal(1, "missed_the_gate")]


@pytest.mark.parametrize("was_in_the_pass", [True, False])
def test_after_a_restart_the_record_says_whether_a_retired_agent_was_in_its_pass(
    monkeypatch, was_in_the_pass
):
    town = Town(monkeypatch)
    town.cluster.run()
    fleet, record, disk = (
        town.cluster.setup.fleet,
        town.cluster.ledger.records[LAST],
        town.cluster.disks[SLOW],
    )
    since = dataclasses.replace(fleet, active=np.arange(fleet.agents) < HOMES)
    if not was_in_the_pass:
        record = record.with_lists(dataclasses.replace(record.lists, enrolled=np.array([0, HOMES])))
    frozen = Frozen.from_bytes(LAST, disk.read("bids", LAST))
    judged = judge(record, frozen, as_recalled(passes_from_bytes(disk.read("passes", LAST))), since)
    assert judged.joined.without_outsiders(frozen.sound).agent.tolist() == [HOMES] * was_in_the_pass
