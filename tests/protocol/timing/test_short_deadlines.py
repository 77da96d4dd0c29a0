"""Waits that follow one another make no cell late, and no interval stale. Times are virtual."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import NotePass
from hushgrid_testbed.faults.misdeeds import misbehaving
from tests.protocol.street import (
    A_HOME,
    GENERATORS,
    HOMES,
    LEADER,
    USUAL_LIMITS,
    Street,
    home_at,
    sharing_a_host,
)
from tests.protocol.support import LONG_WAIT_S, once_at, play_until

GATE_S = 3.0


@pytest.mark.slow
def test_a_large_host_that_never_pays_does_not_make_its_cell_late_when_the_leader_was_late_too():
    street = Street(
        "cells", host=sharing_a_host(3), deadline_s=30.0, wrap=misbehaving(Peer("host", A_HOME), "stalls")
    )
    street.alter("auditor", m.AuditStanding, lambda said: said if street.cluster.network.now > 21 else None)
    assert street.outcome(A_HOME).left_out == {A_HOME}


def test_a_host_wins_no_time_for_its_bid_by_paying_something_else(doubt_s):
    home, street = home_at("leaf"), Street()
    dead = home.into[0]
    street.slow_job(dead, NotePass, 30.0)
    street.silence(dead, lambda _: street.cluster.network.now > GATE_S + 2.0)
    street.alter(home.host, m.HandIn, lambda said: replace(said, bid=None))
    assert street.outcome(dead, home.host).left_out == {dead, home.host}
    assert street.clearing_s[0] < 3.6 + doubt_s


def test_a_host_that_has_given_its_bid_gets_no_more_time_for_its_disk(doubt_s):
    street = Street(host=sharing_a_host(3), wrap=misbehaving(Peer("host", A_HOME), "withholds_its_row"))
    assert street.outcome(A_HOME).left_out == {A_HOME}
    assert street.clearing_s[0] < 5.0 + doubt_s


@pytest.mark.slow
def test_a_crowd_that_has_died_wins_no_time_for_a_host_that_withholds_its_evidence():
    street = Street(
        "cells",
        deadline_s=15.0,
        limits=USUAL_LIMITS,
        wrap=misbehaving(Peer("host", A_HOME), "withholds_evidence"),
    )
    dead = {*range(15, GENERATORS + HOMES, 2)}
    for host in dead:
        street.silence_at_the_gate(host)
    assert street.outcome(A_HOME, *dead).left_out == {A_HOME, *dead}


def test_a_host_that_spoils_a_total_and_withholds_its_evidence_is_in_no_second_plan():
    """Two homes of each cell stall, so the leader lacks homes and asks again."""
    withholding = misbehaving(Peer("host", A_HOME), "withholds_evidence")
    street = Street("cells", fleet={"min_share": 0.9}, wrap=withholding)
    stalling = [street.cluster.network.processes[Peer("host", A_HOME + n)] for n in range(1, 5)]
    once_at(street.cluster, "sending Begin", 0, lambda: [each.pause(4.0 + LONG_WAIT_S) for each in stalling])
    assert street.outcome(A_HOME).left_out == {A_HOME}
    assert street.begun[A_HOME].plan != street.begun[A_HOME + 2].plan


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a host that is back at last")
def test_a_host_that_never_pays_gets_no_third_plan_while_the_leader_waits_for_the_rest_of_an_outage():
    withholding, plans = misbehaving(Peer("host", A_HOME), "withholds_its_bid"), set()
    street = Street("cells", fleet={"min_share": 0.9}, wrap=withholding)
    stalling = [street.cluster.network.processes[Peer("host", A_HOME + n)] for n in range(1, 5)]
    once_at(street.cluster, "sending Begin", 0, lambda: [each.pause(4.0 + LONG_WAIT_S) for each in stalling])
    street.alter(A_HOME, m.HandIn, lambda said: plans.add(said.plan) or said)
    assert street.outcome(A_HOME).left_out == {A_HOME}
    assert len(plans) == 2


def test_a_home_that_lacks_the_last_record_gets_no_time_for_its_disk(doubt_s):
    """The leader is back only after the second gate, when a slow disk would have 6 s more."""
    street = Street(intervals=2, deadline_s=19.0)
    network = street.cluster.network
    street.alter_by_receiver(
        LEADER, m.Commit, lambda to, said: None if to.number == A_HOME and said.records else said
    )
    street.alter(A_HOME, m.Ready, lambda said: replace(said, saving_s=None))
    network.after(GATE_S + 2.0, lambda: network.processes[LEADER].pause(18.0))
    assert street.outcomes[-1] == ("fresh", {A_HOME})
    assert street.clearing_s[-1] < max(2.5, min(doubt_s, 19.0 / 4) + 0.5)


def test_nobody_waits_for_it_again_until_it_has_taken_that_record():
    street = Street(intervals=5, deadline_s=19.0)

    def withhold(to, said):
        return None if to.number == A_HOME and said.records and street.cluster.interval < 4 else said

    street.alter_by_receiver(LEADER, m.Commit, withhold)
    assert [left_out for _, left_out in street.outcomes] == [set(), {A_HOME}, {A_HOME}, {A_HOME}, set()]
    assert max(street.clearing_s[2:]) < 0.5


def test_a_pass_that_begins_late_does_not_cut_a_slow_disk_short():
    street = Street(deadline_s=15.0)
    street.slow_job(A_HOME, NotePass, 2.5)
    street.alter("auditor", m.AuditStanding, lambda said: said if street.cluster.network.now > 13 else None)
    assert street.outcome() == (set(), {})


def test_a_cell_does_not_wait_for_a_dead_home_if_one_that_it_had_lost_is_back(doubt_s):
    street, stalled, dead = Street(fleet={"min_homes": HOMES - 1}), A_HOME, A_HOME + 1
    network = street.cluster.network
    network.after(GATE_S - 0.1, lambda: network.processes[Peer("host", stalled)].pause(1.0))
    street.slow_job(dead, NotePass, 30.0)
    street.silence(dead, lambda _: network.now > GATE_S + 1.0)
    assert street.outcome(dead).left_out == {dead}
    assert street.clearing_s[0] < 3.0 + doubt_s


def test_a_host_whose_answer_was_lost_is_asked_again_at_once():
    street, home, left = Street(), home_at("leaf").host, [None] * 3
    street.slow_job(home, NotePass, 1.5)
    street.alter(home, m.HandIn, lambda said: left.pop() if said.bid and left else said)
    assert street.outcome() == (set(), {}) and not left
    assert street.clearing_s[0] < 2.5


def test_a_generators_host_that_never_pays_leaves_time_for_a_second_plan():
    """It is a home's last neighbour, so that home needs new ones. The host is asked in both plans."""
    host = np.array([0, 1, 0, 0, 0, 0, 0, 0, 2, 3, 4])
    street = Street(
        homes=9,
        host=host,
        deadline_s=20.0,
        fleet={"min_share": 0.1},
        wrap=misbehaving(Peer("host", 0), "stalls"),
    )
    plans = set()
    street.alter(LEADER, m.Begin, lambda said: plans.add(said.plan) or said)
    street.alter(
        2,
        m.Ready,
        lambda said: said if plans else replace(said, sent={0: said.sent[0]}, heard={0: said.heard[0]}),
    )
    assert street.outcome(0).left_out == {0}
    assert len(plans) == 2 and street.clearing_s[0] < 16.0


def test_a_cell_asks_for_its_seals_as_soon_as_it_has_sent_its_proofs_again():
    street, sent_at = Street(), []
    network = street.cluster.network
    street.alter(LEADER, m.Proofs | m.AskSeals, lambda said: said if network.now > GATE_S + 8 else None)
    street.alter(LEADER, m.Proofs, lambda said: sent_at.append(network.now) or said)
    assert street.outcome() == (set(), {})
    assert GATE_S + street.clearing_s[0] < sent_at[0] + 0.5


def test_a_pass_that_begins_just_before_its_deadline_drops_no_cell_for_one_slow_disk():
    street = Street("cells", deadline_s=15.0)
    street.slow_job(A_HOME, NotePass, 2.0)
    street.delay("auditor", lambda _: max(0.0, 15.0 - street.cluster.network.now), m.AuditStanding)
    assert street.outcomes == [("fresh", set())]
    assert street.clearing_s[0] > 14


def test_the_only_host_with_generators_does_not_stall_a_second_plan_until_the_deadline():
    host = np.arange(GENERATORS + HOMES).clip(1)
    street = Street("cells", host=host, deadline_s=25.0, wrap=misbehaving(Peer("host", 1), "stalls"))
    assert street.record.reason == "shortage"


def test_a_leader_that_wakes_up_deposed_begins_no_plan_that_would_busy_a_slow_disk():
    street, begun_by = Street(coordinators=3), set()
    network = street.cluster.network

    def pause_the_first_leader(peer, moment):
        if moment == "sending AskCellSums":
            street.cluster.on_moment = lambda peer, moment: moment == "sending Begin" and begun_by.add(peer)
            network.processes[peer].pause(8.0)

    street.cluster.on_moment = pause_the_first_leader
    street.delay(A_HOME, lambda _: max(0.0, GATE_S + 0.5 - network.now), m.Ready)
    street.slow_job(A_HOME, NotePass, 3.0)
    play_until(street.cluster, 15.0)
    assert street.outcomes == [("fresh", set())]
    assert len(begun_by) == 1


def test_a_cell_can_send_its_proofs_again_however_late_the_auditor_says_that_it_lacks_them():
    street = Street("cells", deadline_s=25.0)
    network = street.cluster.network

    def late_and_without_a_cell(sums):
        if sums.cells and network.now < 22.0:
            return None
        if sums.cells and not lacked:
            lacked.append(sums)
            return replace(sums, cells={cell: each for cell, each in sums.cells.items() if cell != 2})
        return sums

    lacked = []
    street.alter("auditor", m.CellSums, late_and_without_a_cell)
    with patch("hushgrid.protocol.coordinator.summing._HELD_BELOW_SHARE", 0.0):  # as if that cell were small
        assert street.outcomes == [("fresh", set())]
    assert lacked


def test_a_cell_that_has_given_its_total_is_not_lost_by_being_asked_again():
    """The other is slow, and has all the homes that are needed. A second answer would be slower still."""
    street = Street("cells", homes=31, fleet={"min_homes": 16})
    withheld_s = {1: (0.0, 20.0), 2: (5.0, 40.0)}

    def withhold(said):
        age_s = street.cluster.network.now - GATE_S
        withheld = {cell for cell, (from_s, to_s) in withheld_s.items() if from_s < age_s < to_s}
        cells = {c: at for c, at in said.cells.items() if c not in withheld or type(at.reply) is not m.Summed}
        return replace(said, cells=cells)

    street.alter("concentrator", m.CellStates, withhold)
    with patch("hushgrid.protocol.coordinator.summing._HELD_BELOW_SHARE", 0.0):  # as if that cell were small
        assert street.outcomes == [("fresh", set())]
    assert 20.0 < street.clearing_s[0] < 22.0
