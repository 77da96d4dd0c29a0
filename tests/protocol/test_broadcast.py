"""How a record reaches every host. A patience is a second here."""

from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.clearing.delivery import FAR_S, HOMES, play
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.broadcast import Broadcast
from hushgrid.protocol.step import Context
from hushgrid.protocol.timeouts import FIRST_RESEND_S

COMMIT = m.Commit([b"record"], True, 1, 0.0, 0.0)


class Cell:
    """It has sent record 5 to nine hosts, of which the last is far."""

    def __init__(self, quiet_s=0.0):
        self.at = 0.0
        self.context = Context(SimpleNamespace(now=lambda: self.at, wall=None, entropy=None))
        self.broadcast = Broadcast(self.context, 5, quiet_s, 1.0)
        self.broadcast.send(dict.fromkeys(range(9), COMMIT), {8})

    def sent(self):
        return [(peer, said) for peers, said in self.context.end_step().send for peer in peers]


def late_after_s(replies_s, quiet_s=0.0):
    cell = Cell(quiet_s)
    for host, cell.at in enumerate(replies_s):
        cell.broadcast.hear_answer(host, cell.at)
    while cell.broadcast.is_under_way():
        cell.at += 0.001
    return pytest.approx(cell.at, abs=0.002)


def test_a_far_host_gets_copies_first_and_the_others_notices():
    far, near = Peer("host", 8), Peer("host", 0)
    assert Cell().sent()[:8] == [(far, COMMIT)] * 4 + [(near, COMMIT)] + [(near, m.Committed(5))] * 3


def test_a_host_that_keeps_asking_gets_no_more_records_than_its_notices_explain():
    cell = Cell()
    cell.sent()
    cell.broadcast.hear_answer(1, 0.0)
    for host, interval in [(0, 5), (1, 5), (2, 4), (99, 5)] * 50:
        cell.broadcast.hear_ask(host, m.AskRecord(interval))
    assert cell.sent() == [(Peer("host", 0), COMMIT)] * 6


def test_the_missing_are_late_once_nearly_all_have_answered_and_as_long_again_has_passed():
    assert late_after_s([0.1] * 6 + [0.4, 0.45]) == 0.8 + FIRST_RESEND_S
    assert late_after_s([8.0] * 7) == 13.0 + FIRST_RESEND_S


@given(st.floats(0, 100))
def test_one_host_can_move_that_time_no_further_than_the_honest_answers_next_to_it(own_s):
    late_s = late_after_s(sorted([0.2, 0.2, 0.3, 0.3, 0.3, 0.4, 0.48, own_s])[:7]).expected - FIRST_RESEND_S
    assert 0.799 < late_s < 0.962


def test_a_crowd_is_late_only_after_a_patience_of_silence():
    assert [late_after_s([]), late_after_s([0.1, 3.0])] == [1.0, 7.0]


def test_hosts_that_answer_at_once_make_none_late_that_holds_its_answer_back():
    assert late_after_s([0.1] * 7, quiet_s=0.6) == 0.6 + FIRST_RESEND_S


def test_a_record_reaches_every_home_in_one_far_trip_although_messages_are_lost():
    cells = [play(seed) for seed in range(12)]
    assert max(each.last_act_s for each in cells) < FAR_S + 0.02
    assert max(each.commits for each in cells) < 1.2 * HOMES


def test_a_queue_that_moves_gets_no_copies():
    assert play(0, sending_s=2e-3).commits < 1.25 * HOMES


def test_a_crowd_that_is_dead_gets_single_copies_ever_more_rarely():
    dead = range(HOMES // 2)
    cell = play(0, dead)
    assert cell.last_act_s < FAR_S + 0.02 and cell.commits < 1.2 * HOMES + 2 * len(dead)


def test_hosts_that_were_absent_from_the_pass_make_no_crowd():
    cell = Cell()
    cell.broadcast.expect(range(9), absent=range(5, 9))
    for host, cell.at in enumerate([0.1] * 3 + [0.2] * 2):
        cell.broadcast.hear_answer(host, cell.at)
    cell.at = 0.2 + FIRST_RESEND_S + 0.001
    assert not cell.broadcast.is_under_way()
