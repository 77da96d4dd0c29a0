"""A cell whose homes queue for something that they share takes longer, and loses neither homes nor trees."""

import dataclasses
from collections import Counter

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import NotePass, ProveBids
from hushgrid_testbed.simulator.cluster import Cluster
from tests.protocol.street import A_HOME, GENERATORS, HOMES, LEADER, Street, home_at
from tests.protocol.support import LONG_WAIT_S

ALL_HOMES = range(GENERATORS, GENERATORS + HOMES)
A_CROWD = range(GENERATORS, GENERATORS + 100)
"""Far more homes than are asked as scouts."""


def queued_for(seconds: float) -> Street:
    """The homes finish their proofs one after another, over so many seconds."""
    street = Street()
    for turn, home in enumerate(ALL_HOMES, 1):
        street.slow_job(home, ProveBids, seconds * turn / HOMES)
    return street


def asks_in(street: Street) -> list[m.Ask]:
    asks = []
    street.alter(LEADER, m.Ask, lambda ask: asks.append(ask) or ask)
    return asks


def sent_in(street: Street, sender=LEADER) -> Counter[type]:
    """Returns a count by kind, which fills as the street is played."""
    sent = Counter[type]()
    street.alter(sender, object, lambda message: sent.update([type(message)]) or message)
    return sent


def in_trees(street: Street) -> set[int]:
    roles = {host: begin.role for host, begin in street.play().begun.items()}
    return {host for host, role in roles.items() if role.children or role.parent is not None}


def test_parents_wait_for_children_that_are_in_a_queue():
    street = queued_for(6.0)
    asks = asks_in(street)
    assert street.outcome().left_out == set()
    assert asks and sum(ask.row for ask in asks) <= HOMES / 4


def test_a_crowd_that_is_paying_is_not_asked_again_and_again():
    street = queued_for(1.0)
    asks = asks_in(street)
    assert street.outcome().left_out == set()
    assert 0 < len(asks) < 2 * HOMES


@pytest.mark.slow
def test_a_crowd_that_is_at_work_for_long_gets_few_asks_and_echoes_and_keeps_its_place():
    street = Street(homes=len(A_CROWD))
    for home in A_CROWD:
        street.slow_job(home, ProveBids, 20.0)
    sent = sent_in(street)
    assert street.outcome().left_out == set()
    assert 20 < street.clearing_s[0] < 21.5
    assert sent[m.Begin] < 1.1 * len(A_CROWD)
    assert sent[m.Ask] < 8 * len(A_CROWD)
    assert sent[m.Echo] < 50 * len(A_CROWD)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("senders", "kind"), [(LEADER, m.Begin), ({*A_CROWD}, m.HandIn)], ids=["begins", "bids"]
)
def test_a_crowd_whose_messages_were_lost_is_soon_asked_again(senders, kind):
    street = Street(homes=len(A_CROWD))
    network = street.cluster.network
    street.alter(senders, kind, lambda message: None if network.now < 3.9 else message)
    assert street.outcome().left_out == set()
    assert street.struck >= len(A_CROWD) and street.clearing_s[0] < 2.5


@pytest.mark.slow
def test_homes_whose_round_trips_were_timed_in_a_queue_get_no_copies():
    street, queued_s = Street(homes=len(A_CROWD), first_gate_s=20.0), {}

    def seem_late(ready):
        late_s = queued_s.setdefault(ready.exchange, 0.01 * len(queued_s))
        return replace(ready, asked_at=ready.asked_at - late_s)

    street.alter({*A_CROWD}, m.Ready, seem_late)
    sent = sent_in(street)
    assert street.outcome().left_out == set()
    assert sent[m.Begin] < 1.2 * len(A_CROWD)
    assert sent[m.Commit] < 1.6 * len(A_CROWD)


@pytest.mark.slow
def test_a_long_wait_for_one_dead_home_takes_few_echoes():
    street = Street(homes=len(A_CROWD))
    street.silence_at_the_gate(A_HOME)
    rounds = set()
    street.alter(LEADER, m.Echo, lambda echo: rounds.add(echo.number) or echo)
    assert street.outcome(A_HOME).left_out == {A_HOME}
    assert street.clearing_s[0] > 4 and len(rounds) < 40 + 3 * street.clearing_s[0]


def test_homes_in_their_first_pass_do_not_ask_for_the_auditors_head():
    street, in_the_pass = queued_for(12.0), []
    street.alter(LEADER, m.SignedHead, lambda _: None)
    street.alter("host", m.AskHead, lambda ask: in_the_pass.append(bool(street.begun)) or ask)
    assert street.outcome().left_out == set()
    assert 0 < len(in_the_pass) > 10 * sum(in_the_pass)


def test_homes_that_were_slow_to_bid_and_are_slow_to_answer_get_their_record_once():
    street = queued_for(6.0)
    street.delay({*ALL_HOMES}, 2.0, m.Acted)
    sent = sent_in(street)
    assert street.outcome().left_out == set()
    assert HOMES < sent[m.Commit] < 1.5 * HOMES


@pytest.mark.slow
def test_a_home_that_is_busy_with_many_records_is_not_sent_them_again_unless_they_were_lost():
    street, copies = Street(homes=8, intervals=11, deadline_s=39.0), []
    cluster = street.cluster

    def cut_off_for_ten_intervals(receiver, commit):
        if receiver.number != A_HOME:
            return commit
        if cluster.interval >= 10 and len(commit.records) > 1:
            copies.append(commit)
        return None if cluster.interval < 10 or (commit.records and len(copies) < 2) else commit

    street.alter_by_receiver(LEADER, m.Commit, cut_off_for_ten_intervals)
    street.delay(A_HOME, lambda _: 18.0 * (cluster.interval == 10 and len(copies) > 1), m.Acted)
    assert street.play().device(A_HOME).next_interval == 11
    assert len(copies) == 2


def test_with_no_period_a_long_pass_takes_no_new_readings_of_the_homes_clocks():
    street, readings = Street(deadline_s=239.0), []
    setup = street.cluster.setup
    street.cluster = Cluster(dataclasses.replace(setup, timetable=replace(setup.timetable, period_s=None)), 0)
    for home in ALL_HOMES:
        street.slow_job(home, ProveBids, 66.0)
    street.alter(LEADER, m.Commit, lambda commit: readings.append(not commit.records) or commit)
    street.cluster.network.run_until(lambda: street.cluster.interval == 1, 100.0)
    assert street.cluster.interval == 1 and not any(readings)


def test_a_fifth_of_the_homes_may_be_at_work_for_far_longer_than_one_may():
    street = Street()
    for home in ALL_HOMES[::5]:
        street.slow_job(home, ProveBids, 10.0)
    assert street.outcome().left_out == set()
    assert street.clearing_s[0] > 10


def test_homes_that_never_finish_cost_a_bounded_time_and_no_parent_its_place():
    street, stuck = Street(), ALL_HOMES[::5]
    for home in stuck:
        street.slow_job(home, ProveBids, 50.0)
    assert street.outcome(*stuck).left_out == {*stuck}
    assert street.clearing_s[0] < 20


def test_a_disk_is_too_slow_for_a_tree_only_if_it_stands_out():
    street = Street(intervals=2)
    for home in ALL_HOMES:
        street.slow_job(home, NotePass, 2.5 if home == A_HOME else 0.5)
    assert len(in_trees(street)) > 0.75 * HOMES
    assert A_HOME not in in_trees(street)


def test_where_every_line_is_suddenly_late_one_may_be_twice_as_late():
    street = Street()
    street.delay("host", 1.5, m.HandIn | m.Branch)
    street.delay("host", lambda _: 1.5 * bool(street.begun), m.Echo)
    street.delay(A_HOME, 1.5, m.HandIn)
    assert street.outcome().left_out == set()


@pytest.mark.parametrize("times", [3, 1000])
def test_a_last_call_that_is_lost_costs_nobody_their_place(times):
    street, leaf = Street(), home_at("root").children[0]
    street.silence_at_the_gate(leaf)
    to_lose = [None] * times
    street.alter(LEADER, m.Ask, lambda ask: to_lose.pop() if ask.branches and to_lose else ask)
    assert street.outcome(leaf).left_out == {leaf}
    assert street.clearing_s[0] < 2 + LONG_WAIT_S and len(to_lose) <= times - 3
