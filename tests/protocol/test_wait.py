"""When a record is sent again. A patience is a second here."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.clearing.delivery import FAR_S, HOMES, play
from hushgrid.protocol.cell.wait import Wait


def late_after_s(replies_s, laggards=()):
    wait = Wait(100.0, range(9), laggards, 1.0)
    for host, seconds in enumerate(replies_s):
        wait.heard(host, 100.0 + seconds)
    assert wait.missing == {*range(len(replies_s), 9)}
    return wait.late_at - 100.0


def test_the_missing_are_late_a_quarter_of_the_time_after_nearly_all_have_replied():
    assert late_after_s([0.1] * 6 + [0.4, 0.45]) == pytest.approx(0.5)


def test_a_crowd_is_late_only_after_a_patience_of_silence():
    assert [late_after_s([]), late_after_s([0.1, 3.0])] == [1.0, 4.0]


def test_stragglers_have_a_patience_at_most():
    assert late_after_s([8.0] * 7) == pytest.approx(9.0)


def test_laggards_are_no_crowd():
    assert late_after_s([0.1, 0.2, 0.4], laggards=range(5, 9)) == pytest.approx(0.5)


@given(st.floats(0, 100))
def test_one_host_can_move_that_time_no_further_than_the_honest_replies_next_to_it(own_s):
    assert 0.499 < late_after_s(sorted([0.2, 0.2, 0.3, 0.3, 0.3, 0.4, 0.48, own_s])) < 0.601


def test_a_record_reaches_every_home_in_one_far_trip_although_messages_are_lost():
    cells = [play(seed) for seed in range(12)]
    assert max(each.last_act_s for each in cells) < FAR_S + 0.02
    assert max(each.commits for each in cells) < 1.2 * HOMES


def test_a_queue_that_moves_gets_no_copies():
    assert play(0, sending_s=2e-3).commits < 1.25 * HOMES


def test_a_crowd_that_is_dead_gets_single_copies_ever_more_rarely():
    dead = range(HOMES // 2)
    cell = play(0, dead)
    assert cell.last_act_s < 3.0 and cell.commits < 1.2 * HOMES + 2 * len(dead)
