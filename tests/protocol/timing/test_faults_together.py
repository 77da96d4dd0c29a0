"""Faults that cost nothing one at a time, and must not when they meet."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.jobs import NotePass
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.faults.misdeeds import misbehaving
from tests.protocol.street import (
    A_HOME,
    ALL_IN,
    GENERATORS,
    HOMES,
    LEADER,
    USUAL_LIMITS,
    Street,
    home_at,
    sharing_a_host,
)
from tests.protocol.support import LONG_WAIT_S, once_at, play_until

EVERYONE = {*range(GENERATORS + HOMES)}
THIN_BYTES_A_S = 0.5e6 / 8


def test_a_late_request_to_prepare_that_a_home_has_never_seen_does_not_cost_it_its_seeds():
    street = Street()
    late = m.Prepare(preparation=1, version=1, stepped_over=[], asked_at=0.0)
    street.alter_by_receiver(
        LEADER, m.Begin, lambda to, begin: [late, begin] if to.number == A_HOME else begin
    )
    assert street.outcome() == (set(), {})
    assert street.struck


def test_a_home_whose_asks_are_lost_keeps_its_place_while_the_dead_hold_back_the_clock():
    street, dead, asks = Street(), {*range(20, 27)}, itertools.count()
    for host in dead:
        street.silence_at_the_gate(host)

    def lose_the_first(to, message):
        return None if to.number == A_HOME and next(asks) < 7 else message

    street.alter_by_receiver(LEADER, m.Begin | m.Ask, lose_the_first)
    assert street.outcome(*dead).left_out == dead
    assert next(asks) > 7


def test_a_thin_line_carries_the_widest_proof_and_row_of_a_home_that_is_in_no_tree():
    ratings = {"rating_kw": np.full(GENERATORS + 8, 200.0)}
    street = Street("gossip", homes=8, limits=(-1e9, 1e9), fleet=ratings)
    street.cluster.network.uplink_bytes_a_s[Peer("host", A_HOME)] = THIN_BYTES_A_S
    assert street.outcome() == (set(), {})


@pytest.mark.slow
def test_a_root_on_a_thin_line_has_time_to_show_its_childrens_branches():
    root, liar = home_at("root").host, home_at("leaf").host
    street = Street(limits=USUAL_LIMITS, wrap=misbehaving(Peer("host", liar), "false_row"))
    street.cluster.network.uplink_bytes_a_s[Peer("host", root)] = THIN_BYTES_A_S
    assert street.outcome(liar) == ({liar}, {liar: "spoiled_the_total"})


def test_a_home_whose_neighbours_all_die_gets_others_though_the_deadline_is_short():
    street, home = Street(deadline_s=15.0), home_at("leaf")
    dead = {*home.out, *home.into}
    for host in dead:
        street.silence_at_the_gate(host)
    street.delay("auditor", 2.0, m.Seals)
    assert street.outcome(*dead).left_out == dead


def test_a_home_that_withholds_its_keys_wins_no_time_from_a_pass_that_has_been_slow():
    """A slow generator dies after 6 s, and most of this small cell then owes keys."""
    street = Street(homes=10, wrap=misbehaving(Peer("host", A_HOME), "withholds_keys"))
    street.slow_job(0, NotePass, 30.0)
    street.silence(0, lambda _: street.cluster.network.now > 3.0 + 6.0)
    assert street.outcomes[0][1] == {0, A_HOME}
    assert street.clearing_s[0] < 6.0 + timeouts.REDIAL_S + 5.0 + LONG_WAIT_S


def test_homes_that_die_once_they_have_paid_are_timed_together():
    street, dead = Street(homes=40), {*range(12, 24)}
    street.silence_at_the_gate(A_HOME)
    for host in dead:
        street.silence(host, lambda _: street.cluster.network.now > 3.1)
    assert street.outcome(A_HOME, *dead).left_out <= {A_HOME, *dead}
    assert street.clearing_s[0] < 4.5 + LONG_WAIT_S


def test_a_slow_disk_that_is_still_saving_the_last_record_keeps_its_place():
    street = Street(intervals=2, deadline_s=19.0, faults=Faults(slow_disks=0.1))
    leader = street.cluster.network.processes[LEADER]
    once_at(street.cluster, "after appending", 1, lambda: leader.pause(19.0))
    assert street.outcomes == [ALL_IN, ALL_IN]
    assert street.record.committed_at - street.record.gate_closed_at > 3.0  # its bid waited for that sync


def test_so_does_one_that_is_saving_the_records_of_a_long_outage():
    street = Street(intervals=6, deadline_s=19.0, faults=Faults(slow_disks=0.1))
    leader = street.cluster.network.processes[LEADER]
    once_at(street.cluster, "after appending", 1, lambda: leader.pause(97.0))
    if street.record.status != "fresh":
        raise RuntimeError("the leader was not back in time")
    assert street.outcomes[-1] == ALL_IN


def test_a_tree_waits_for_a_branch_that_is_a_little_late():
    street, relay = Street(), home_at("root")
    street.delay(relay.children[0], 0.22, m.Branch)
    street.alter(LEADER, m.Ask, lambda ask: None if ask.row else ask)
    assert street.outcome() == (set(), {})
    assert street.struck == 1


def test_a_cell_that_is_asked_to_do_better_gets_time_for_that():
    """Under 60% of the agents are in, and the rest are connected. One host never pays, in any plan."""
    street = Street(
        "cells",
        host=sharing_a_host(15),
        deadline_s=29.0,
        wrap=misbehaving(Peer("host", A_HOME), "stalls"),
        fleet={"min_share": 0.1},
    )
    assert street.outcome(A_HOME).left_out == {A_HOME}


def test_a_total_whose_seals_are_late_is_taken_though_a_home_that_it_lacks_is_back_by_then():
    street, plans = Street(deadline_s=20.0), set()
    network, back_at = street.cluster.network, 5.0 + 20.0 / 4
    street.alter(A_HOME, object, lambda message: None if 3.0 < network.now < back_at else message)
    street.delay("auditor", lambda _: max(0.0, back_at + 2.88 - network.now), m.Seals)
    street.alter(LEADER, m.AskSeals, lambda ask: plans.add((ask.plan, network.now > back_at + 2.9)) or ask)
    assert street.outcome(A_HOME).left_out == {A_HOME}
    assert len(plans) == 1


def test_gossip_goes_on_without_a_home_that_no_neighbours_seed_has_reached():
    street = Street("gossip")
    street.alter_by_receiver("host", m.Seed, lambda to, seed: None if to.number == A_HOME else seed)
    assert (street.outcome(), street.record.consensus) == ((set(), {}), "gossip")
    assert A_HOME in street.that_tell_the_price()


def test_a_cell_is_not_late_for_the_time_that_the_leader_was_paused():
    street = Street("cells", concentrators=0, deadline_s=32.3)  # so the record is due within 30 s
    network = street.cluster.network
    street.slow_job(A_HOME, NotePass, 28.0)
    network.after(3.3, lambda: network.processes[LEADER].pause(26.0))
    assert street.outcome() == (set(), {})
    assert street.clearing_s[0] > 28.0


def test_a_cell_that_looks_for_cover_until_the_deadline_is_not_dropped_for_being_late():
    street = Street("cells", homes=10, deadline_s=25.0)
    dead = {3, 5, 9, 11}
    for host in dead:
        street.silence_at_the_gate(host)
    assert street.record.reason in ("too_little_cover", "too_few_homes", "deadline")


def test_devices_get_the_masses_from_the_next_leader_if_the_last_dies_once_they_have_acted():
    street = Street(coordinators=3, deadline_s=15.0, first_gate_s=8.0)
    cluster = street.cluster

    def cut_the_leaders_power():
        cluster.kill(Peer("coordinator", cluster.ledger.records[0].coordinator), 60.0, power_loss=True)

    once_at(cluster, "sending Masses", 1, cut_the_leaders_power)
    play_until(cluster, 23.0)
    assert len(cluster.network.processes) == len(cluster.nodes) - 1
    assert street.that_tell_the_price() == EVERYONE


def test_they_do_so_too_if_the_last_wakes_up_deposed_and_sends_the_record_again():
    street = Street(coordinators=3, first_gate_s=8.0)
    cluster = street.cluster

    def pause_the_leader():
        cluster.network.processes[Peer("coordinator", cluster.ledger.records[0].coordinator)].pause(4.0)

    once_at(cluster, "after appending", 1, pause_the_leader)
    play_until(cluster, 20.0)
    assert street.that_tell_the_price() == EVERYONE


@pytest.mark.parametrize(
    ("host", "faults", "most_s"),
    [
        (np.zeros(len(EVERYONE), int), Faults(), 0.5),
        (None, Faults(loss=0.2), 4.0),
        (np.arange(len(EVERYONE)) % 8, Faults(slow_hosts=1, slow_delay_ms=1000), 10.0),
    ],
    ids=["one host", "a fifth of the messages lost", "a host that stalls in every round"],
)
def test_gossip_converges_without_waiting_for_what_will_not_come(host, faults, most_s):
    street = Street("gossip", host=host, faults=faults, first_gate_s=10.0)
    assert (street.outcome(), street.record.consensus) == ((set(), {}), "gossip")
    assert street.record.committed_at - street.record.gate_closed_at < most_s


def test_a_host_that_stalls_in_every_round_of_gossip_does_not_hold_up_the_next_leader():
    street = Street("gossip", homes=6, deadline_s=25.0, faults=Faults(slow_hosts=1, slow_delay_ms=2000))
    cluster = street.cluster
    once_at(cluster, "after appending", 1, lambda: cluster.kill(LEADER, 1.5))
    play_until(cluster, 30.0)
    acted_at = {act.host: act.setpoints.acted_at[0] for act in cluster.acts if act.setpoints.hash}
    assert len(acted_at) == street.fleet.hosts
    assert max(acted_at.values()) < street.record.committed_at + 6.0


def test_a_home_that_asks_for_the_ratio_too_soon_is_answered_though_it_is_never_heard_again():
    street, asks = Street("cells", deadline_s=15.0), []
    network, home = street.cluster.network, 9  # it is not among those that are given the masses
    street.alter_by_receiver("host", m.Ratio, lambda to, said: None if to.number == home else said)
    street.alter(home, m.AskMasses, lambda said: asks.append(said) or asks[:1] * (len(asks) == 1))
    street.alter(LEADER, m.Orders, lambda said: said if network.now > 6.0 else replace(said, masses=None))
    assert home in street.that_tell_the_price() and asks
