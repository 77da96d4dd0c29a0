"""When a record is sent again. A patience is a second here, so a round is a tenth."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.protocol.wait import Wait


def late_after_s(replies_s):
    wait = Wait(100.0, range(9), 1.0)
    for host, seconds in enumerate(replies_s):
        wait.heard(host, 100.0 + seconds)
    assert wait.missing == {*range(len(replies_s), 9)}
    return wait.late_at() - 100.0


def test_the_missing_are_late_from_one_and_a_half_times_the_third_reply_plus_a_round():
    assert late_after_s([0.1, 0.2, 0.4, 0.6]) == pytest.approx(0.7)


def test_until_a_third_have_replied_they_are_late_only_after_a_patience_of_silence():
    assert [late_after_s([]), late_after_s([0.1, 3.0])] == [1.0, 4.0]


def test_stragglers_have_a_patience_at_most_and_half_of_one_after_a_rush():
    assert [late_after_s([8.0] * 3), late_after_s([8.0] * 6)] == pytest.approx([9.1, 8.6])


@given(st.floats(0, 100))
def test_one_host_can_move_t_no_further_than_the_honest_replies_next_to_it(own_s):
    assert 0.549 < late_after_s(sorted([0.2, 0.3, 0.4, 0.5, own_s])) < 0.701
