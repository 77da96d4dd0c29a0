"""The timing rule and its clock, with hosts whose echoes a test delays or drops."""

import math

import pytest

from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.debtors import Debt, Debtors, Pace, Patience, is_absent
from hushgrid.protocol.step import Context
from tests.consensus.support import fleet_of
from tests.protocol.auditor.support import Clock

HOSTS = range(30)
PATIENCE = Patience(silence_s=1.0, work_s=3.0)
TICK_S = 0.01


def given_up(echoes=lambda host, now: host != 0, answers=False, paused_s=0.0):
    """Host 0 never pays. Returns when it is absent, and how often it had been asked."""
    clock = Clock(0.0)
    context = Context(clock)
    debtors, queued, asks = (
        Debtors(context, fleet_of(len(HOSTS)), Pace(1.0, math.inf), lambda _: PATIENCE),
        [],
        0,
    )
    for tick in range(3000):
        clock.time += TICK_S + paused_s * (tick == 50)
        before = debtors.clock.shows, debtors.clock.now
        to_ask, absent = debtors.review({0}, HOSTS)
        assert 0 <= debtors.clock.shows - before[0] <= 2.001 * (debtors.clock.now - before[1])
        if absent:
            return clock.time, asks
        asks += len(to_ask)
        if to_ask and answers:
            debtors.hear(0)
        queued += [(peer.number, echo) for peers, echo in context.end_step().send for peer in peers]
        back = {host for host in HOSTS if echoes(host, clock.time)}
        for host, echo in (each for each in queued if each[0] in back):
            debtors.clock.hear(host, echo)
        queued = [each for each in queued if each[0] not in back]
    pytest.fail("it waited for ever")


def test_a_silent_host_is_absent_after_three_asks_and_a_patience():
    after_s, asks = given_up()
    assert 1.0 < after_s < 1.3
    assert asks >= 3


@pytest.mark.parametrize("asks", range(4))
def test_no_silence_is_long_enough_before_the_third_ask(asks):
    assert is_absent(Debt(0.0, 0.0, 0.0, asks), PATIENCE, 100.0, 0.0) == (asks == 3)


def test_one_that_answers_and_never_pays_has_its_time_for_work_as_well():
    assert 4.0 < given_up(answers=True)[0] < 4.3


def test_a_stall_that_all_hosts_share_is_not_counted_and_the_clock_does_not_jump_after_it():
    assert 5.45 < given_up(lambda host, now: host != 0 and now > 5)[0] < 6.0


def test_nor_is_the_cells_own_pause():
    assert given_up(paused_s=60.0)[0] > 61.0 - timeouts.LONGEST_TICK_S


def test_the_clock_runs_late_while_a_third_of_the_hosts_return_no_echo():
    assert given_up(lambda host, _: host >= 10)[0] == pytest.approx(
        1.15 + timeouts.HALF_ECHOED_LAG_S, abs=0.15
    )


def test_it_does_not_stand_for_ever_and_asks_do_not_pile_up_meanwhile():
    after_s, asks = given_up(lambda *_: False)
    assert after_s == pytest.approx(1.0 + timeouts.CLOCK_STANDS_S, abs=0.1)
    assert 3 <= asks < 15


def test_one_whose_third_ask_fell_while_a_crowd_owed_still_gets_its_copies_and_the_time_to_answer():
    clock = Clock(0.0)
    context = Context(clock)
    debtors = Debtors(context, fleet_of(len(HOSTS)), Pace(1.0, math.inf), lambda _: PATIENCE)
    copied_at, absent = [], []
    while not absent:
        clock.time += TICK_S
        to_ask, absent = debtors.review({*HOSTS} if clock.time < 1.0 else {0}, HOSTS)
        copied_at += [clock.time] * (to_ask.count(0) > 1)
        for peers, echo in context.end_step().send:
            for peer in filter(lambda peer: peer.number, peers):
                debtors.clock.hear(peer.number, echo)
    assert len(copied_at) == 1 and 1.0 <= copied_at[0] < clock.time
