"""The closing rule and its clock, with hosts whose echoes a test delays or drops."""

import math

import pytest

from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.closing import Patience
from hushgrid.protocol.cell.debtors import Debtors
from hushgrid.protocol.step import Context
from tests.consensus.support import fleet_of
from tests.protocol.auditor.support import Clock

HOSTS = {*range(30)}
PATIENCE = Patience(silence_s=1.0, work_s=4.0)
STEP_S = 0.0101


def given_up(
    echoes=lambda host, now: host != 0,
    answers=False,
    paused_s=0.0,
    others_owe=lambda now: set(),
    patience=PATIENCE,
):
    """Host 0 never pays. Returns when it is absent, and the times at which it had been asked."""
    clock = Clock(0.0)
    context = Context(clock)
    debtors = Debtors(context, fleet_of(len(HOSTS)), math.inf, lambda _: patience)
    queued, asked_at, owing = [], [], set()
    if 0 in (crowd := others_owe(0.0)):
        debtors.have_been_asked([], crowd)
    for step in range(3000):
        clock.time += STEP_S + paused_s * (step == 50)
        before_s, owed, owing = debtors.clock.counted_s, owing, {0} | others_owe(clock.time)
        for host in owed - owing:
            debtors.hear(host, has_paid=True)
        to_ask, absent = debtors.review(owing, HOSTS)
        assert 0 <= debtors.clock.counted_s - before_s <= 1.001 * timeouts.TICK_S
        if 0 in absent:
            return clock.time, asked_at
        asked_at += [clock.time] * to_ask.count(0)
        if 0 in to_ask and answers:
            debtors.hear(0)
        queued += [(peer.number, echo) for peers, echo in context.end_step().send for peer in peers]
        back = {host for host in HOSTS if echoes(host, clock.time)}
        for host, echo in (each for each in queued if each[0] in back):
            debtors.hear_an_echo(host, echo)
        queued = [each for each in queued if each[0] not in back]
    pytest.fail("it waited for ever")


def test_a_silent_host_is_absent_after_a_patience():
    assert 1.0 < given_up()[0] < 1.3


@pytest.mark.parametrize(("silence_s", "trip_s"), [(0.4, 0.0), (0.675, 0.54)], ids=["near", "far"])
def test_it_has_been_asked_at_least_three_times_in_time_to_answer(silence_s, trip_s):
    after_s, asked_at = given_up(patience=Patience(silence_s, 4.0, trip_s))
    assert sum(at + trip_s < after_s for at in asked_at) >= 3
    assert len(asked_at) < 9


def test_one_that_answers_and_never_pays_has_its_time_for_work():
    after_s, asked_at = given_up(answers=True)
    assert 4.0 < after_s < 4.3 and len(asked_at) < 25


def test_a_stall_that_all_hosts_share_is_not_counted_and_the_clock_does_not_jump_after_it():
    after_s, asked_at = given_up(lambda host, now: host != 0 and now > 5)
    assert 5.95 < after_s < 7.0
    assert sum(at < 5 for at in asked_at) == 1


def test_nor_is_the_cells_own_pause():
    assert given_up(paused_s=60.0)[0] > 61.0 - timeouts.TICK_S


def test_the_clock_starts_late_while_a_third_of_the_hosts_return_no_echo():
    assert given_up(lambda host, _: host >= 10)[0] == pytest.approx(1.1 + timeouts.CROWD_S, abs=0.15)


def test_it_does_not_stand_for_ever_and_asks_do_not_pile_up_meanwhile():
    after_s, asked_at = given_up(lambda *_: False)
    assert after_s == pytest.approx(1.0 + timeouts.OUTAGE_S, abs=0.1)
    assert 3 <= len(asked_at) < 15


def test_nor_does_it_start_again_with_each_round_that_half_of_the_hosts_return():
    after_s, _ = given_up(lambda host, now: host > 17 or (host > 10 and now % 1 < 0.02))
    assert after_s < 2.0 + timeouts.OUTAGE_S


def test_a_host_has_its_whole_patience_once_a_crowd_has_paid():
    after_s, asked_at = given_up(others_owe=lambda now: HOSTS if now < 1.0 else set())
    assert after_s > 1.95 and sum(at < 1.0 for at in asked_at) <= 2
