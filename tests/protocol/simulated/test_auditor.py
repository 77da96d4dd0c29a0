"""Clearing through the auditor, while it, the leader or a generator fails at each step."""

import itertools
from typing import get_args

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.proof import prove
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.log import SetFixed
from hushgrid.protocol.coordinator.jobs import Post
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.faults.misdeeds import misbehaving
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH, Process
from hushgrid_testbed.simulator.stores import FixedMembership, VirtualLedger
from tests.protocol.simulated.strikes import PERIODIC, reasons, small_fleet, struck_at_every_step
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, health, once_at, play_until, steady

BACK_TO_BACK = Timetable(None, 0.0, 25.0, 2)


def kill(cluster, peer):
    cluster.kill(peer, down_s=100)


def lose_power(cluster, peer):
    cluster.kill(peer, down_s=100, power_loss=True)


def pause(cluster, peer):
    cluster.network.processes[peer].pause(40)


def cut_off(cluster, peer):
    cluster.network.cut([path for other in cluster.nodes for path in ((peer, other), (other, peer))], 100)


@pytest.mark.slow
@pytest.mark.parametrize("strike", [kill, lose_power, pause, cut_off])
def test_losing_one_of_three_replicas_costs_no_interval(strike):
    for cluster in struck_at_every_step(lambda: small_fleet(auditors=3), "auditor", strike):
        assert reasons(cluster) == [None, None]


@pytest.mark.slow
@pytest.mark.parametrize("strike", [kill, lose_power, pause])
def test_losing_the_leader_costs_no_interval_although_no_other_set_is_allowed(strike):
    for cluster in struck_at_every_step(lambda: small_fleet(coordinators=3), "coordinator", strike):
        assert reasons(cluster) == [None, None]


@pytest.mark.slow
def test_a_lone_auditor_that_restarts_costs_no_interval():
    for cluster in struck_at_every_step(small_fleet, "auditor", lambda cluster, peer: cluster.kill(peer, 2)):
        assert reasons(cluster) == [None, None]


@pytest.mark.slow
@pytest.mark.parametrize("timetable", [PERIODIC, BACK_TO_BACK], ids=["periodic", "back to back"])
def test_an_auditor_that_has_lost_its_log_opens_no_second_set_and_serves_the_next_gate(timetable):
    def wipe(cluster, peer):
        cluster.audit_log.put_back(0)
        cluster.audit_log.created_at = EPOCH + cluster.network.now + 1
        cluster.notes.append({"interval": 0, "kind": "log_lost"})
        cluster.kill(peer, down_s=1)

    for cluster in struck_at_every_step(lambda: small_fleet(timetable), "auditor", wipe):
        assert reasons(cluster) in ([None, None], ["auditor_refused", None])


def test_a_record_that_was_signed_long_ago_moves_no_device_though_its_leader_lost_track_of_the_gate():
    cluster = cluster_for(steady(40, 1), hosts=2, timetable=Timetable(None, 0.0, 25.0, 1))

    def strike():
        cluster.kill(cluster.coordinators[0], down_s=70)
        cluster.kill(cluster.hosts[1], down_s=1)
        cluster.disks[cluster.hosts[1]].become({})

    once_at(cluster, "before appending", 0, strike)
    cluster.run()
    assert reasons(cluster) == [None]
    assert cluster.acts and all(act.setpoints.stale_for.all() for act in cluster.acts)


KINDS = [*get_args(m.AuditRequest), *m.AUDIT_REPLIES.values(), m.Proofs, m.AskSeals, m.Seals]
AFTER_A_LOSS = m.AskRecords, m.KeptRecords, m.AskHead, m.SignedHead
IN_A_LARGE_FLEET = m.AskLook, m.LookOpenings
"""`test_look` loses these."""


@pytest.mark.parametrize("kind", [kind for kind in KINDS if kind not in AFTER_A_LOSS + IN_A_LARGE_FLEET])
def test_a_lost_message_to_or_from_the_auditor_is_made_good(kind):
    lost = []

    class Lossy(Relay):
        def send(self, peers, message):
            if isinstance(message, kind) and len(lost) < 3:
                lost.append(message)
            else:
                self.world.send(peers, message)

    cluster = small_fleet(wrap=lambda _, world, build: build(Lossy(world)))
    cluster.run()
    assert (len(lost), reasons(cluster), audit(cluster)) == (3, [None, None], [])


def test_with_no_auditor_intervals_are_stale_and_health_says_why():
    cluster = small_fleet()
    cluster.kill(cluster.auditors[0], down_s=28)
    play_until(cluster, 10)
    assert health(cluster).auditor.problem == "no auditor is connected"
    cluster.run()
    assert reasons(cluster) == ["no_auditor", None]
    assert health(cluster).auditor.problem is None


def losing_the_leader_and_its_sealed_totals(moment, crashes):
    cluster = cluster_for(steady(200, 1), coordinators=3, fleet={"min_homes": 100}, prover=prove)

    def strike(peer, name):
        if name == f"sending {moment}":
            cluster.on_moment = lambda *_: None
            device = cluster.network.processes[Peer("host", 3)].node.device
            device.lose(device.agents[-crashes:][:crashes])
            del cluster.ledger.notices["sealed_totals"]
            cluster.kill(peer, down_s=30)

    cluster.on_moment = strike
    cluster.run()
    return cluster


@pytest.mark.parametrize("crashes", [0, 1, 12])
@pytest.mark.parametrize(("moment", "reason"), [("AskOpening", None), ("AskSealsShown", "auditor_refused")])
def test_a_new_leader_without_the_sealed_totals_sums_again_unless_they_were_opened(moment, reason, crashes):
    cluster = losing_the_leader_and_its_sealed_totals(moment, crashes)
    assert reasons(cluster) == [reason if crashes else None]
    assert sum(isinstance(entry, SetFixed) for entry in cluster.audit_log.entries) == 1


def test_nothing_is_opened_until_a_slow_disk_has_the_sealed_totals(monkeypatch):
    """The leader dies after its exact openings, so it can use no other pass once it is back."""
    submit = Process.submit

    def slowly(process, work):
        if isinstance(job := work.args[0], Post) and job.topic == "sealed_totals":
            process._worker_free_at = max(process._worker_free_at, process.now()) + 3.0
        return submit(process, work)

    def strike(peer, name):
        if name == "sending AskSealsShown":
            cluster.on_moment = lambda *_: None
            cluster.kill(peer, down_s=3)

    monkeypatch.setattr(Process, "submit", slowly)
    cluster = cluster_for(steady(200, 1), coordinators=1)
    cluster.on_moment = strike
    cluster.run()
    assert (reasons(cluster), cluster.on_moment is strike) == ([None], False)


@pytest.mark.parametrize(("failures", "leader_dies"), [(2, True), (100, False)])
def test_sealed_totals_that_the_store_fails_to_take_are_saved_again(monkeypatch, failures, leader_dies):
    """A store that never takes them costs nothing while the leader lives."""
    post, posts = VirtualLedger.post, itertools.count()

    def failing(ledger, notice, topic="notice"):
        return (topic != "sealed_totals" or next(posts) >= failures) and post(ledger, notice, topic)

    monkeypatch.setattr(VirtualLedger, "post", failing)
    cluster = cluster_for(steady(200, 1), coordinators=1)
    if leader_dies:
        once_at(cluster, "sending AskSealsShown", 0, lambda: cluster.kill(LEADER, down_s=3))
    cluster.run()
    assert reasons(cluster) == [None]


def test_a_new_leader_without_the_sealed_totals_clears_if_no_home_has_dropped_out_since_they_were_opened():
    cluster = losing_the_leader_and_its_sealed_totals("AskSealsShown", 0)
    assert reasons(cluster) == [None]
    in_peace = losing_the_leader_and_its_sealed_totals("nothing", 0)
    assert cluster.ledger.records[0].price == pytest.approx(in_peace.ledger.records[0].price, rel=1e-4)
    assert audit(cluster) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one set may be opened exactly")
def test_and_even_if_one_has():
    assert reasons(losing_the_leader_and_its_sealed_totals("AskSealsShown", 1)) == [None]


@pytest.mark.parametrize("down_s", [3, 25])
def test_a_generator_that_dies_once_the_openings_have_begun_stays_in_the_record(down_s):
    cluster = small_fleet()
    once_at(cluster, "sending AskOpening", 0, lambda: cluster.kill(cluster.hosts[0], down_s))
    cluster.run()
    assert reasons(cluster) == [None, None]
    assert (0 in cluster.ledger.records[0].generators, cluster.ledger.records[0].passes) == (True, 1)


@pytest.mark.parametrize("misdeed", ["withholds_its_bid", "false_generator_row", "short_arrays"])
def test_a_generator_that_never_gives_its_row_is_left_out_of_the_same_pass(misdeed):
    cluster = cluster_for(steady(40, 1), hosts=43, wrap=misbehaving(Peer("host", 1), misdeed))
    play_until(cluster, 30)
    (record,) = cluster.ledger.records
    assert (record.status, record.passes, record.left_out.tolist()) == ("fresh", 1, [1])


def test_a_later_set_lacks_only_those_that_dropped_out():
    cluster = cluster_for(steady(5000, 1), hosts=40)
    once_at(cluster, "sending AskOpening", 0, lambda: cluster.kill(cluster.hosts[20], down_s=30))
    cluster.run()
    first, second = (entry for entry in cluster.audit_log.entries if isinstance(entry, SetFixed))
    assert (reasons(cluster), first.homes, second.homes) == ([None], 5000, 4875)
    assert np.array_equal(cluster.ledger.records[0].left_out, cluster.setup.fleet.agents_of(20))


@pytest.mark.slow
def test_a_home_with_the_wrong_seal_key_is_found_before_anything_is_opened(monkeypatch):
    honest = FixedMembership.seal_key.fget
    monkeypatch.setattr(
        FixedMembership, "seal_key", property(lambda own: b"?" if own.number == 9 else honest(own))
    )
    market = steady(20, 1)
    cluster = cluster_for(market, hosts=len(market.roles))
    cluster.run()
    assert [(record.status, record.left_out.tolist()) for record in cluster.ledger.records] == [
        ("fresh", [9])
    ]
    assert health(cluster).guilty == [9]
    assert sum(isinstance(entry, SetFixed) for entry in cluster.audit_log.entries) == 1
