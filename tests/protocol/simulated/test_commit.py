"""A record exists once the auditor has signed it, whatever becomes of the leader or the auditor."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.campaign import Telling
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.restores import Town
from hushgrid_testbed.simulator.stores import SharedAuditLog
from tests.protocol.simulated.stories import INTERVALS, LEADER, Story, gate_s, in_any_layout
from tests.protocol.slow_worker import SlowWorker
from tests.protocol.support import once_at
from tests.testbed.simulator.support import story_of_a_street


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("boots", [False, True])
def test_while_the_auditor_is_away_devices_hold_on_time_and_stale_records_come_afterwards(layout, boots):
    story = Story(layout)
    story.play_to(1.5)
    story.cluster.kill(story.auditors[0], gate_s(4.95) - story.cluster.network.now, power_loss=boots)
    story.play_to(2.95)
    assert len(story.ledger.records) == 2
    newest = {act.host: act.setpoints for act in story.cluster.acts}
    assert {(each.interval, bool(each.stale_for.all())) for each in newest.values()} == {(2, True)}
    assert story.cluster.network.processes[LEADER].node.node.health().auditor.problem
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * 2 + ["no_auditor"] * 3 + ["fresh"] * 3
    assert all(each.committed_at > EPOCH + gate_s(4.95) for each in story.ledger.records[2:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the auditor's signature commits a record")
@pytest.mark.parametrize("fails_over", [False, True])
def test_stale_records_are_on_time_while_the_auditor_is_away(fails_over):
    story = Story()
    story.play_to(1.5)
    story.stop(story.auditors)
    if fails_over:
        story.restart_the_leader()
    story.play_to(INTERVALS - 0.1)
    assert story.statuses == ["fresh"] * 2 + ["no_auditor"] * 6


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("replicas", [1, 2])
@pytest.mark.parametrize("back_at", [1.6, 1.99, 2.1])
def test_an_auditor_that_boots_between_two_gates_costs_no_interval(layout, replicas, back_at):
    story = Story(layout, auditors=replicas)
    story.play_to(1.5)
    story.cluster.kill(story.auditors[0], gate_s(back_at) - story.cluster.network.now, power_loss=True)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
@pytest.mark.parametrize("is_stale", [False, True])
def test_a_record_whose_leader_died_before_the_append_is_appended_however_late_and_moves_nobody(is_stale):
    story = Story()
    story.play_to(1.5)
    story.stop(story.hosts[2:] * is_stale, until=3.2)
    once_at(story.cluster, "before appending", 2, lambda: story.stop([LEADER], until=3.1))
    story.play_to(3.05)
    signed = story.cluster.audit_log.newest().log.committed
    assert len(story.ledger.records) == 2
    story.assert_one_chain_that_clears()
    record = story.ledger.records[2]
    assert (record.body, record.status) == (signed, "stale" if is_stale else "fresh")
    assert all(act.setpoints.stale_for.all() for act in story.cluster.acts if act.setpoints.interval == 2)
    assert len(story.ledger.records[3].not_acted) == (0 if is_stale else 18)


@pytest.mark.slow
def test_a_fresh_record_whose_answer_is_lost_until_the_deadline_is_still_the_intervals_record():
    story = Story()
    story.play_to(1.5)

    def alter(_, said):
        is_lost = isinstance(said, m.Countersignature) and story.cluster.network.now < gate_s(2.9)
        return replace(said, nonce=0) if is_lost else said

    story.alter = alter
    story.play_to(2.85)
    assert len(story.ledger.records) == 2
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
def test_a_leader_that_wakes_up_deposed_has_nothing_signed():
    story = Story(coordinators=2)
    story.play_to(1.5)
    deposed, answers = story.leader, []
    process = story.cluster.network.processes[deposed]
    story.alter = lambda _, said: (isinstance(said, m.AuditRefusal) and answers.append(said.reason)) or said
    once_at(story.cluster, "sending AskSealsShown", 2, lambda: process.pause(20))
    story.assert_one_chain_that_clears()
    assert "not_leading" in answers
    assert story.statuses == ["fresh"] * INTERVALS
    assert deposed.number not in [record.coordinator for record in story.ledger.records[2:]]


@pytest.mark.slow
@pytest.mark.parametrize("write_s", [1.5, 3.0])
@pytest.mark.parametrize("stalls", [False, True], ids=["its disk", "its whole process"])
def test_a_slow_auditor_signs_every_record_and_a_slow_disk_costs_no_leader(write_s, stalls, monkeypatch):
    workers, append = {}, SharedAuditLog.append

    def wrap(peer, world, build):
        workers[peer] = SlowWorker(world) if peer.role == "auditor" else world
        return build(workers[peer])

    def slowly(*arguments):
        if stalls:
            town.cluster.network.processes[town.auditors[0]].pause(write_s)
        else:
            workers[town.auditors[0]].busy_s += write_s
        append(*arguments)

    town = Town(coordinators=2, wrap=wrap)
    town.play_to(1.5)
    term = town.cluster.audit_log.ends[-1].term
    monkeypatch.setattr(SharedAuditLog, "append", slowly)
    town.play_to(INTERVALS + 0.2)
    assert [record.status for record in town.ledger.records] == ["fresh"] * INTERVALS
    assert town.cluster.audit_log.ends[-1].term == term


@pytest.mark.slow
@pytest.mark.parametrize("trick", ["begins a later interval", "holds the term", "has a record signed"])
def test_a_thief_of_a_coordinators_key_holds_nothing_up_once_it_is_shut_out(trick):
    """It has the term while the leader is down. No host ever sees its record, but that is the interval's."""
    story, terms = Story(coordinators=2), []
    story.play_to(1.5)
    story.alter = lambda _, said: (isinstance(said, m.Term) and terms.append(said.number)) or said
    (standby,) = set(story.cluster.coordinators) - {story.leader}
    thief = story.cluster.network.processes[standby]
    thief.pause(gate_s(3.3) - story.cluster.network.now)
    story.stop([story.leader], until=3.2)
    story.play_to(3.1)
    thief.send(story.auditors, m.AskTerm(1, 0, None))
    story.play_to(3.12)
    assert story.leader == standby
    if trick == "begins a later interval":
        thief.send(story.auditors, m.AskStanding(2, 3))
    if trick == "has a record signed":
        record = story.forgery(reason="thief's", signer=standby.number)
        thief.send(story.auditors, m.AskCountersignature(2, 2, record.body, terms[-1]))
    story.play_to(3.15)
    story.stop([standby])
    story.assert_one_chain_that_clears()
    assert story.statuses[2:4] == ["thief's" if trick == "has a record signed" else "deadline", "fresh"]
    assert story.ledger.records[2].generators == story.ledger.records[1].generators


def test_a_thief_gets_no_second_record_from_an_auditor_that_has_just_lost_its_log():
    story, replies = Story(coordinators=2), []
    story.play_to(2.6)
    (standby,) = set(story.cluster.coordinators) - {story.leader}
    story.stop([story.leader])
    del story.ledger.records[2:]
    second = story.forgery(signer=standby.number)
    thief = story.cluster.network.processes[standby]

    def silence_the_honest_software(sender, said):
        replies.extend([said] * (sender in story.auditors))
        return m.Ping() if sender == standby else said

    story.alter = silence_the_honest_software
    story.put_the_log_back(2)
    story.play_to(2.9)
    thief.send(story.auditors, m.AskTerm(1, 0, None))
    story.play_to(2.92)
    (term,) = (each for each in replies if isinstance(each, m.Term))
    thief.send(story.auditors, m.AskCountersignature(2, 2, second.body, term.number))
    story.play_to(2.95)
    assert not any(isinstance(each, m.Countersignature) for each in replies)


def test_the_market_goes_on_after_its_log_is_put_back_and_the_power_fails():
    telling = Telling(story_of_a_street(), most_blows=0)
    cluster, nemesis = telling.cluster, telling.nemesis
    (auditor,) = cluster.auditors

    def put_back():
        nemesis.deal(nemesis.roll_back_log, auditor, 1.5)
        once_at(cluster, "after giving a term", 1, lambda: nemesis.deal(nemesis.black_out, auditor, 0.3))

    once_at(cluster, "sending Countersignature", 1, put_back)
    played = telling.play()
    if played.struck != ["roll_back_log", "black_out"]:
        raise RuntimeError("a fault did not strike")
    assert cluster.ledger.records[-1].interval >= 4 and cluster.ledger.records[-1].status == "fresh"
