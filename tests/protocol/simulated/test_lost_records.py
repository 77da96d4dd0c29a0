"""A ledger that has lost records gets them back, and a new leader writes none until it knows that it has."""

import copy

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.stories import INTERVALS, LEADER, ONE_HAS_MOST, Story, in_any_layout
from tests.protocol.support import once_at
from tests.signed import committed, countersigned

with_or_without_the_log = pytest.mark.parametrize("log_too", [False, True], ids=["whole log", "old log"])


# The auditor gives records back.


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("kept", [0, 2, 3])
def test_the_auditor_alone_gives_back_fresh_and_stale_records(layout, kept):
    story = Story(layout)
    story.play_to(1.5)
    story.stop([LEADER], until=2.9)
    story.play_to(3.5)
    written = list(story.ledger.records)
    assert story.statuses == ["fresh", "fresh", "deadline", "fresh"]
    story.stop(story.hosts, until=5.5)
    for disk in story.cluster.disks.values():
        disk.become({})
    story.put_back(kept)
    story.play_to(3.9)
    assert story.ledger.records == written
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
@with_or_without_the_log
def test_more_than_a_batch_come_back(layout, log_too, monkeypatch):
    monkeypatch.setattr(m.outer, "RECORDS_AT_ONCE", 2)
    story = Story(layout)
    story.play_to(5.5)
    story.put_back(0, auditor_too=log_too)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@pytest.mark.parametrize("kind", [m.AskRecords, m.KeptRecords])
def test_they_come_back_although_the_first_questions_or_answers_are_lost(kind):
    story, lost = Story(), []
    story.play_to(3.5)

    def alter(_, said):
        if not isinstance(said, kind) or len(lost) == 3:
            return said
        lost.append(said)
        return replace(said, nonce=0)

    story.alter = alter
    story.wipe(story.hosts)
    story.put_back(1)
    story.assert_one_chain_that_clears()
    assert len(lost) == 3


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("hosts", ["wiped", "put back", "whole"])
def test_nothing_is_written_while_the_auditor_is_away(layout, hosts):
    story = Story(layout)
    story.play_to(1.5)
    copies = {host: dict(disk.entries) for host, disk in story.cluster.disks.items()}
    story.play_to(3.5)
    story.stop(story.auditors, until=5)
    if hosts != "whole":
        story.stop(story.hosts, until=3.6)
        for host, entries in copies.items():
            story.cluster.disks[host].become(entries if hosts == "put back" else {})
    story.put_back(2)
    story.play_to(4.9)
    assert len(story.ledger.records) == 2
    assert "it waits for the auditor" in story.problem
    story.assert_one_chain_that_clears()


@pytest.mark.slow
def test_an_auditor_that_has_kept_running_does_not_go_back_with_its_log():
    story = Story()
    story.play_to(2.5)
    story.wipe(story.hosts)
    story.put_back(2)
    story.cluster.audit_log.put_back(2)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
def test_no_order_gives_up_a_record_that_the_auditor_knows_of():
    story = Story()
    story.play_to(3.5)
    story.put_the_log_back(0)
    story.play_to(4.5)
    story.wipe(story.hosts)
    story.put_back(2)
    story.play_to(5)
    story.override(2)
    story.play_to(6.5)
    assert len(story.ledger.records) == 2
    assert "has lost record 2" in story.problem
    story.ledger.records += story.ledger.confirmed[2:4]
    story.assert_one_chain_that_clears()


# With its log put back too, silence proves nothing.


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("kept", [0, 2, 3])
def test_a_restored_ledger_does_not_go_by_a_few_hosts_that_were_away(layout, kept, caplog):
    story = Story(layout)
    away = story.hosts[5:7] + story.hosts[-2:]
    story.play_to(kept - 0.1)
    story.stop(away, until=3.6)
    story.play_to(3.5)
    story.stop([host for host in story.hosts if host not in away], until=5.5)
    story.put_back(kept, auditor_too=True)
    story.play_to(5.4)
    assert len(story.ledger.records) == kept
    assert "hosts 0, 1, 2, 3, 4 and 7 more, with 14 of the 18 agents" in story.problem
    assert f"writing no record: {story.problem}" in caplog.messages
    story.assert_one_chain_that_clears()


@pytest.mark.slow
def test_nor_by_hosts_that_have_lost_their_disks_along_with_the_auditor():
    story = Story()
    story.play_to(3.5)
    story.stop(story.hosts[:3], until=5.5)
    story.wipe(story.hosts[3:])
    story.put_back(2)
    story.put_the_log_back(0)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
def test_nor_by_hosts_whose_records_it_cannot_verify(layout):
    story = Story(layout)
    story.play_to(3.5)
    story.show(story.hosts, [replace(story.ledger.records[3], countersignature="00")])
    story.put_back(2, auditor_too=True)
    story.play_to(5.4)
    assert len(story.ledger.records) == 2
    assert "Hosts of 18 hold newer records that it can't verify" in story.problem
    story.alter = lambda _, said: said
    story.restart_the_leader()
    story.assert_one_chain_that_clears()


@pytest.mark.slow
def test_a_leader_that_runs_on_asks_the_hosts_again_after_the_auditors_boot():
    """Its store is a copy, and it slept while the other coordinator wrote a record that the log has lost."""
    story = Story(coordinators=2)
    story.play_to(1.2)
    first = story.leader
    (second,) = set(story.cluster.coordinators) - {first}
    story.part(second)
    story.play_to(1.9)
    log_then = story.cluster.audit_log.ends[:]
    story.cluster.network.processes[first].pause(20)
    story.play_to(2.4)
    assert (len(story.ledger.records), len(story.other.records)) == (2, 3)
    story.stop([second])
    story.put_the_log_back(2)
    story.cluster.audit_log.ends = log_then
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
def test_one_host_is_enough_to_give_records_back(layout):
    story = Story(layout)
    story.play_to(3.5)
    story.wipe(story.hosts[1:])
    story.put_back(1, auditor_too=True)
    story.assert_one_chain_that_clears()


def a_record_that_only_two_absent_hosts_hold(auditor_too):
    story = Story()
    story.play_to(1.5)
    story.stop(story.hosts[2:], until=3)
    story.play_to(2.95)
    story.stop(story.hosts[:2], until=5.5)
    story.put_back(2, auditor_too)
    return story


LIKE_A_POWER_CUT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="copies of the log and the ledger that agree look whole"
)


@pytest.mark.slow
@pytest.mark.parametrize("auditor_too", [False, pytest.param(True, marks=LIKE_A_POWER_CUT)])
def test_a_stale_record_that_only_a_few_absent_hosts_hold_is_not_written_again(auditor_too):
    a_record_that_only_two_absent_hosts_hold(auditor_too).assert_one_chain_that_clears()


@pytest.mark.slow
def test_if_every_copy_in_reach_is_put_back_the_fork_is_named_and_its_hosts_hold():
    story = a_record_that_only_two_absent_hosts_hold(auditor_too=True)
    story.play_to(INTERVALS - 0.1)
    assert (story.forks, len(story.excused_forks)) == ([], 1)
    assert "host 0 is on another chain" in story.problem
    since = [act.setpoints for act in story.cluster.acts if act.host < 2 and act.setpoints.interval > 2]
    assert all(each.stale_for.all() for each in since)


@pytest.mark.slow
@pytest.mark.parametrize("host", [None, ONE_HAS_MOST], ids=["of one home", "with most of the agents"])
@pytest.mark.parametrize("also", ["nothing", "an old log", "the other hosts away", "the auditor away too"])
def test_a_host_that_holds_records_which_were_given_up_does_not_bring_them_back(host, also):
    story = Story(host=host)
    story.play_to(2.5)
    story.stop(story.hosts[-1:], until=4.6)
    story.wipe(story.hosts[:-1])
    story.put_back(1, auditor_too=True)
    story.play_to(3.2)
    story.override(1)
    story.play_to(4.7)
    acted_on = list(story.ledger.records)
    story.stop(story.hosts[:-1] * ("away" in also) + story.auditors * ("auditor" in also), until=5.8)
    story.put_back(1, auditor_too=also == "an old log")
    story.play_to(7.5)
    assert story.ledger.records[: len(acted_on)] == acted_on
    assert (len(acted_on), story.statuses[7]) == (5, "fresh")


# The operator.


@pytest.mark.slow
@in_any_layout
def test_only_an_order_that_is_given_during_the_wait_and_names_the_interval_ends_it(layout):
    story = Story(layout)
    story.play_to(3.5)
    story.stop(story.hosts[6:])
    story.wipe(story.hosts[:6])
    story.put_back(2, auditor_too=True)
    story.override(2)  # in the old copy
    story.play_to(4.2)
    story.override(3)  # for another interval
    story.play_to(4.5)
    assert len(story.ledger.records) == 2
    assert "it waits for hosts" in story.problem
    story.override(2)
    story.play_to(6.5)
    assert story.statuses[5:] == ["fresh"] * 2
    assert story.problem is None


@pytest.mark.slow
def test_an_order_gives_up_nothing_that_the_few_hosts_in_reach_can_give_back():
    story = Story()
    story.play_to(3.5)
    story.stop(story.hosts[2:], until=5.5)
    story.put_back(2, auditor_too=True)
    story.play_to(4.2)
    story.override(2)
    story.play_to(4.5)
    assert story.ledger.records == story.ledger.confirmed[:4]
    story.assert_one_chain_that_clears()


@pytest.mark.slow
def test_an_order_also_gives_up_records_that_hosts_hold_beyond_a_gap():
    story = Story()
    story.play_to(3.5)
    for disk in story.cluster.disks.values():
        del disk.entries["record", 1]
    story.put_back(1, auditor_too=True)
    story.play_to(4.5)
    assert story.problem == "hosts hold newer records than the ledger, but not 1; restore a backup"
    story.override(1)
    story.play_to(5.9)
    assert len(story.ledger.records) == 6


@pytest.mark.slow
def test_an_empty_ledger_beside_an_empty_log_needs_an_order_once_the_first_day_is_over(monkeypatch):
    monkeypatch.setattr(timeouts, "STARTS_UNAIDED_WITHIN_S", 60.0)
    story = Story()
    story.play_to(3.5)
    story.wipe(story.hosts)
    story.put_back(0, auditor_too=True)
    story.play_to(5.5)
    assert not story.ledger.records
    assert "over a day after the first gate" in story.problem
    story.override(0)
    story.play_to(6.5)
    assert story.statuses[6] == "fresh"


# What still clears unaided.


@pytest.mark.slow
@in_any_layout
def test_a_first_start_and_a_restart_with_a_tenth_of_the_hosts_gone_for_good(layout):
    story = Story(layout)
    story.stop([story.hosts[3], story.hosts[12]])
    story.play_to(2.5)
    for node in story.cluster.nodes:
        story.cluster.kill(node, 2.0, power_loss=True)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("moment", ["before appending", "after appending"])
@pytest.mark.parametrize("interval", [0, 2])
def test_a_failover_in_mid_commit_with_those_hosts_gone(layout, moment, interval):
    story = Story(layout, coordinators=2)
    story.stop([story.hosts[3], story.hosts[12]])
    story.play_to(interval - 0.05)
    leader = story.leader
    once_at(story.cluster, moment, interval + (moment == "after appending"), lambda: story.stop([leader]))
    story.assert_one_chain_that_clears()
    assert story.leader != leader
    assert story.statuses == ["fresh"] * INTERVALS


def test_a_new_leader_writes_stale_records_though_every_host_is_down():
    story = Story()
    story.play_to(1.5)
    story.stop(story.hosts)
    story.restart_the_leader()
    story.play_to(4.95)
    assert story.statuses[2:] == ["too_few_homes"] * 3


@pytest.mark.slow
@pytest.mark.parametrize("large", [False, True], ids=["one home", "most homes"])
@pytest.mark.parametrize("auditor_boots", [False, True])
@pytest.mark.parametrize(
    "trick", ["silence", "claim", "nonsense", "other chain", "future", "other timetable"]
)
def test_no_one_host_holds_up_a_new_leader(trick, auditor_boots, large):
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * (12 if large else 1)])
    story.play_to(2.5)
    member, forgery = story.hosts[-1:], story.forgery
    if trick == "silence":
        story.stop(member)
    shown = {
        "nonsense": [forgery(status="fresh"), forgery(status="fresh", interval=4)],
        "other chain": [committed(forgery(prev_hash="0" * 64))],
        "future": [forgery(interval=500)],
        "other timetable": [forgery(gate_closed_at=EPOCH)],
    }
    story.show(member, shown.get(trick, []))
    story.put_back(3, auditor_too=auditor_boots)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
@pytest.mark.parametrize("others_gone", [0, 1])
@pytest.mark.parametrize("fault", ["between intervals", "before appending", "the auditor boots"])
def test_nor_does_a_large_one_that_has_long_been_silent(fault, others_gone):
    story = Story(host=ONE_HAS_MOST, coordinators=2)
    story.stop(story.hosts[-1 - others_gone :])
    story.play_to(1.7)
    leader = story.leader
    if fault == "between intervals":
        story.stop([leader])
    elif fault == "the auditor boots":
        story.put_the_log_back(2)
    else:
        once_at(story.cluster, fault, 2, lambda: story.stop([leader]))
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


# Nobody can make a record up.


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize(
    "fields", [{}, {"status": "fresh"}, {"price": 5000.0}, {"generators": {0: -1e6}}], ids=str
)
def test_a_coordinators_key_and_a_few_hosts_neither_reach_the_ledger_nor_stop_it(layout, hosts, fields):
    story = Story(layout)
    story.play_to(2.6)
    forged = story.forgery(**fields)
    story.show(story.hosts[:hosts], [forged, story.forgery(interval=4, prev_hash=forged.hash)])
    story.put_back(3, auditor_too=True)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@pytest.mark.parametrize("kept", [1, 3])
def test_nor_do_that_key_and_every_host_while_the_log_is_whole(kept):
    story = Story()
    story.play_to(2.6)
    forged = story.forgery()
    story.show(story.hosts, [forged, story.forgery(interval=4, prev_hash=forged.hash)])
    story.put_back(kept)
    story.play_to(4.95)
    assert len(story.ledger.records) == 5 and "forged" not in story.statuses
    story.alter = lambda _, said: said
    story.stop(story.hosts, until=4.98)  # each has said that it is far ahead, so it is left out
    story.assert_one_chain_that_clears()


@pytest.mark.slow
def test_the_auditor_cannot_make_up_a_lost_record():
    story = Story()
    story.play_to(2.9)
    forged = countersigned(replace(story.forgery(), signature=None))

    def alter(_, said):
        if isinstance(said, m.Term):
            return replace(said, head=forged.header)
        return replace(said, records=[forged.body]) if isinstance(said, m.KeptRecords) else said

    story.alter = alter
    story.restart_the_leader()
    story.play_to(4.5)
    assert story.statuses == ["fresh"] * 3
    assert "has lost record 3" in story.problem


@pytest.mark.slow
@pytest.mark.parametrize("auditor_boots", [False, True])
@pytest.mark.parametrize("version", [5, 6])
def test_a_record_that_a_thief_has_put_in_the_store_is_not_built_on_and_reaches_no_host(
    version, auditor_boots
):
    story = Story()
    story.play_to(2.9)
    forged = story.forgery(price=5000.0)
    unsigned = {"coordinator": None, "signature": None, "packed_leaves": b"", "lists_root": None}
    story.ledger.records.append(replace(forged, version=5, **unsigned) if version == 5 else forged)
    story.restart_the_leader()
    if auditor_boots:
        story.put_the_log_back(3)
    story.play_to(4.5)
    assert len(story.ledger.records) == 4
    assert "lacks the auditor's signature" in story.problem
    assert all(act.setpoints.price != 5000.0 for act in story.cluster.acts)
    story.put_back(1)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("ledger_is_ahead", [False, True])
def test_a_market_that_moves_back_to_machines_that_never_booted_gets_its_records_from_hosts(
    layout, ledger_is_ahead
):
    """The auditor's old machine remembers no more than its old log, so it vouches for that."""
    story = Story(layout)
    story.play_to(1.5)
    cluster = story.cluster
    notes, ends = copy.deepcopy(cluster._notes_of), list(cluster.audit_log.ends)
    story.play_to(3.5)
    story.put_back(2 + ledger_is_ahead)
    story.put_the_log_back(2)
    cluster._notes_of.update(notes)
    cluster.audit_log.ends = ends
    story.assert_one_chain_that_clears()
