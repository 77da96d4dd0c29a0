"""A lost record costs its home one round trip, and no answer is sent while others may still lack theirs."""

import numpy as np
import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import delivery
from hushgrid.protocol.device.jobs import FollowRecord
from hushgrid.protocol.timeouts import FIRST_RESEND_S, HOLD_S_A_HOST
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import altering, cluster_of
from tests.protocol.street import A_HOME, GENERATORS, HOMES, Street
from tests.protocol.support import once_at

SERVER = "coordinator"


def losing(street, kind, times):
    """Returns those that it has kept from the home."""
    lost = []

    def lose(receiver, said):
        is_hit = receiver.number == A_HOME and len(lost) < times and getattr(said, "records", True)
        return lost.append(said) if is_hit else said

    street.alter_by_receiver(SERVER, kind, lose)
    return lost


def acted_late_s(street) -> float:
    """Returns how long after the first host the home acted."""
    assert street.outcome() == (set(), {})
    acts = {act.host: act.setpoints.acted_at.max() for act in street.cluster.acts if act.setpoints.hash}
    return acts[A_HOME] - min(acts.values())


@pytest.mark.parametrize(("commits", "notices"), [(1, 0), (1, 2), (6, 0)])
def test_a_home_that_loses_its_record_need_not_wait_for_the_others_answers(commits, notices):
    street = Street()
    street.delay("host", 2.0, m.Acted)
    lost = losing(street, m.Commit, commits), losing(street, m.Committed, notices)
    assert acted_late_s(street) < 0.05
    assert [*map(len, lost)] == [commits, notices]


def test_a_home_that_skips_the_notices_as_earlier_releases_do_gets_a_repeat():
    street = Street()
    losing(street, m.Commit, 1)
    losing(street, m.Committed, 3)
    assert FIRST_RESEND_S < acted_late_s(street) < 2 * FIRST_RESEND_S


def test_homes_act_at_once_and_answer_later_and_date_their_acts():
    street, answers = Street(), []
    street.alter("host", m.Acted, lambda said: answers.append(said) or said)
    assert acted_late_s(street) < 0.01
    held_s = [said.acted_ago_s for said in answers if said.next_interval == 1]
    of_a_home_s = pytest.approx(HOLD_S_A_HOST * (GENERATORS + HOMES), abs=0.004)
    assert sorted(held_s) == [pytest.approx(0.0, abs=0.004)] * GENERATORS + [of_a_home_s] * HOMES


def test_repeats_that_come_while_a_home_is_busy_with_its_record_get_one_answer():
    street, answers, sent = Street(), [], []
    street.slow_job(A_HOME, FollowRecord, 1.5)
    street.alter(A_HOME, m.Acted, lambda said: answers.append(said.next_interval) or said)
    street.alter_by_receiver(SERVER, m.Commit, lambda peer, said: sent.append(peer.number) or said)
    assert acted_late_s(street) == pytest.approx(1.5, abs=0.05)
    assert sent.count(A_HOME) > 3 and answers.count(1) == 1


@pytest.mark.parametrize("form", ["tree", "cells"])
def test_a_record_that_goes_out_in_several_steps_waits_for_no_tick(monkeypatch, form):
    monkeypatch.setattr(delivery, "_HOSTS_IN_A_STEP", 4)
    street = Street(form)
    street.play()
    acts = [act.setpoints.acted_at.max() for act in street.cluster.acts if act.setpoints.hash]
    assert street.outcome() == (set(), {}) and len(acts) == GENERATORS + HOMES
    assert np.ptp(acts) < 0.02


def test_a_host_that_was_absent_from_the_pass_gets_its_record_last():
    street, sent = Street(), []
    street.silence_at_the_gate(A_HOME)
    street.alter_by_receiver(SERVER, m.Committed, lambda peer, said: sent.append(peer.number) or said)
    assert street.outcome(A_HOME).left_out == {A_HOME}
    assert (len({*sent}), sent[-1]) == (GENERATORS + HOMES, A_HOME)


def test_homes_work_out_the_price_although_the_next_interval_is_overdue():
    """The last record is held up, so that the ratio has time for its hops, though no home has time to ask."""
    far = Faults(delay_ms=150.0, spare_servers=True)
    cluster = cluster_of(3, timetable=Timetable(0.3, EPOCH + 5, 25.0, 3), faults=far)
    once_at(cluster, "before appending", 2, lambda: setattr(cluster.ledger, "down_until", 8.4))
    cluster.run()
    _, second, third = cluster.ledger.records
    assert third.gate_closed_at < second.committed_at
    prices = np.concatenate([each.price for each in cluster.own_prices(1)])
    assert prices.tolist() == [pytest.approx(second.price, abs=0.01)] * cluster.setup.fleet.agents


def test_a_record_that_is_later_than_the_time_to_prepare_costs_no_new_seeds():
    def note(_, message):
        seeds.extend([message] * (isinstance(message, m.Seed) and cluster.interval > 0))
        return message

    seeds, far = [], Faults(delay_ms=150.0, spare_servers=True)
    cluster = cluster_of(2, timetable=Timetable(4.0, EPOCH + 5, 25.0, 2), faults=far, wrap=altering(note))
    once_at(cluster, "before appending", 0, lambda: setattr(cluster.ledger, "down_until", 7.1))
    cluster.run()
    assert ([record.status for record in cluster.ledger.records], seeds) == (["fresh"] * 2, [])
