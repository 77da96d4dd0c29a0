"""The timing rule by itself. A patience is a second here, so a round is a tenth."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.protocol.wait import Wait

BEGAN_AT = 100.0
LONGEST_S = 10.0


def waiting(replies_s, sizes=(1,) * 9, work_s=0.0, most_s=1.0):
    """The first hosts reply after so many seconds each."""
    wait = Wait(BEGAN_AT, range(len(sizes)), np.array(sizes), work_s, 1.0, LONGEST_S, most_s)
    for host, seconds in enumerate(replies_s):
        wait.heard(host, BEGAN_AT + seconds)
    return wait


def late_after_s(wait):
    return wait.late_at() - BEGAN_AT


def test_the_missing_are_late_from_one_and_a_half_times_the_third_reply_plus_a_round():
    wait = waiting([0.1, 0.2, 0.4, 0.6])
    assert wait.third_s == pytest.approx(0.4)
    assert late_after_s(wait) == pytest.approx(0.7)
    assert wait.missing == {4, 5, 6, 7, 8}


def test_until_a_third_have_replied_they_are_late_only_after_a_long_silence():
    assert late_after_s(waiting([])) == LONGEST_S
    assert late_after_s(waiting([0.1, 3.0])) == 3.0 + LONGEST_S


def test_a_second_reply_or_a_strangers_counts_for_nothing():
    wait = waiting([0.1])
    for host in (0, 0, 0, 77):
        wait.heard(host, BEGAN_AT + 5.0)
    assert wait.third_s is None
    assert late_after_s(wait) == pytest.approx(0.1 + LONGEST_S)


def test_hosts_that_are_dropped_are_not_among_those_asked():
    wait = waiting([0.2])
    for host in range(3, 9):
        assert wait.third_s is None
        wait.drop(host)
    assert wait.third_s == pytest.approx(0.2)


@pytest.mark.parametrize(("third_s", "patience_s"), [(0.2, 1.0), (7.0, 7.0)])
def test_the_announcements_t_is_the_patience_unless_that_is_under_the_least(third_s, patience_s):
    wait = waiting([third_s] * 3, most_s=np.inf)
    assert (wait.patience_s, wait.round_s) == pytest.approx((patience_s, patience_s / 10))
    assert late_after_s(wait) == pytest.approx(1.5 * third_s + patience_s / 10)


def test_a_long_later_step_leaves_the_patience_alone_and_gives_stragglers_at_most_one():
    wait = waiting([20.0] * 3)
    assert wait.patience_s == 1.0
    assert late_after_s(wait) == pytest.approx(21.1)


def test_small_hosts_do_not_make_a_large_one_late_before_it_has_had_time_for_its_work():
    wait = waiting([0.0] * 3, sizes=[1] * 7 + [2001, 5001], work_s=1e-3)
    assert late_after_s(wait) == pytest.approx(5.0)
    wait.heard(8, BEGAN_AT + 1.0)
    assert late_after_s(wait) == pytest.approx(2.0)
    wait.heard(7, BEGAN_AT + 1.0)
    assert late_after_s(wait) == pytest.approx(0.1)


def test_among_hosts_of_one_size_t_already_includes_the_work():
    assert late_after_s(waiting([0.2] * 3, sizes=[5000] * 9, work_s=1e-3)) == pytest.approx(0.4)


@given(st.lists(st.floats(0, 50), min_size=8, max_size=8), st.floats(0, 1000))
def test_one_host_can_move_t_no_further_than_the_honest_replies_next_to_it(honest_s, liar_s):
    wait = waiting(sorted([*honest_s, liar_s]))
    _, second_s, third_s, *_ = sorted(honest_s)
    assert second_s - 1e-9 <= wait.third_s <= third_s + 1e-9
