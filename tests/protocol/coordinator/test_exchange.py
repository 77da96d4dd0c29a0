"""The leader's waits, on a clock that the test turns. The least patience is a second."""

import math

import numpy as np
import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.exchange import Exchange
from hushgrid.protocol.cell.slow_hosts import SlowHosts
from hushgrid.protocol.step import Context
from hushgrid_testbed.simulator.cluster import make_fleet

PASS_ID, TICK_S, NEVER = 5, 0.01, math.inf
NOTHING = memoryview(b"")
PRESENT = m.Present(PASS_ID, NOTHING, NOTHING)
QUESTION, ANSWER = m.RecoveryRequest(PASS_ID, 1, NOTHING, []), m.RecoveryReply(PASS_ID, 1, [], [])


def near(seconds):
    return pytest.approx(seconds, abs=5 * TICK_S)


class Leader:
    def __init__(self, sizes=(2,) * 9, columns=50):
        host = np.repeat(np.arange(len(sizes)), sizes)
        fleet = make_fleet(np.zeros(len(host), bool), host, 0.0, 1.0)
        self.time_s = 0.0
        self.announce = m.Announce(0, 1, PASS_ID, 1, 0.0, [], False, [0.0] * columns, 0, 1.0)
        self.context = Context(self)
        request = m.Sum(self.announce, 60.0, 240.0, False)
        self.exchange = Exchange(self.context, fleet, request, set(range(len(sizes))), SlowHosts())

    def now(self):
        return self.time_s

    wall = entropy = None

    def ask(self, replies_s, request=None, reply=PRESENT, pause=(NEVER, 0.0)):
        """Each host replies after so long. `pause` is the leader's: from when, and for how long.

        Returns how long the step took.
        """
        began_at, due = self.time_s, dict(enumerate(replies_s))
        self.sent, self.entered = [], []
        requests = dict.fromkeys(due, request or self.announce)
        self.exchange.begin(requests, lambda host, _: self.entered.append(host))
        while not self.exchange.is_complete():
            for peers, message in self.context.end_step().send:
                self.sent += [(self.time_s - began_at, peer.number, message) for peer in peers]
            self.time_s += TICK_S
            if self.time_s - began_at >= pause[0]:
                self.time_s, pause = self.time_s + pause[1], (NEVER, 0.0)
                self.exchange.is_complete()  # it may look at the clock before it reads its sockets
            for host in [host for host, seconds in due.items() if seconds <= self.time_s - began_at]:
                del due[host]
                self.exchange.receive(host, reply)
            assert self.time_s < 500
        return self.time_s - began_at

    def hurried(self):
        return sorted({(at, host) for at, host, message in self.sent if isinstance(message, m.Hurry)})


def test_when_all_reply_in_time_nobody_is_asked_again():
    leader = Leader(sizes=[1, 1, 2])
    assert leader.ask([0.2, 0.25, 0.3]) == near(0.3)
    assert [host for _, host, _ in leader.sent] == [0, 1, 2, 2]  # twice to a host of many agents


def test_a_late_host_is_hurried_each_round_and_is_gone_a_patience_later():
    leader = Leader()
    assert leader.ask([0.2] * 8 + [NEVER]) == near(1.4)
    assert [host for _, host in leader.hurried()] == [8] * len(leader.hurried())
    assert leader.hurried()[0][0] == near(0.4)
    assert len(leader.hurried()) in (10, 11)
    assert leader.exchange.gone == {8: "silent"}


def test_a_host_that_is_gone_is_not_asked_or_heard_again():
    leader = Leader()
    leader.ask([0.2] * 8 + [NEVER])
    assert leader.ask([0.1] * 8 + [0.0], QUESTION, ANSWER) == near(0.1)
    assert 8 not in {host for _, host, _ in leader.sent} | set(leader.entered)


def test_on_a_wide_ladder_a_host_of_one_home_has_two_seconds_more_for_its_present_and_for_nothing_else():
    leader = Leader(sizes=[1] * 8 + [2], columns=1000)
    assert leader.ask([0.2] * 6 + [3.3, NEVER, 1.5]) == near(3.4)
    assert leader.exchange.gone.keys() == {7, 8}
    assert leader.ask([0.2] * 6 + [1.5], QUESTION, ANSWER) == near(1.4)
    assert leader.exchange.gone.keys() == {6, 7, 8}


@pytest.mark.parametrize("columns", [60, 160, 400, 900, 1924])
def test_a_far_home_on_a_thin_line_has_time_for_any_ladder(columns):
    """It is hurried for want of a dead neighbour. TCP starts with 14 kB, and doubles that each round trip."""
    sent_bytes = 6 * (8 * columns + 150)
    sending_s = max(8 * sent_bytes / 0.5e6, 0.6 * math.floor(math.log2(1 + sent_bytes / 14_000)))
    leader = Leader(sizes=[1] * 9, columns=columns)
    took_s = leader.ask([0.2] * 7 + [0.4 + 0.6 + sending_s, NEVER])
    assert leader.exchange.gone.keys() == {8}
    assert took_s == near(1.4 + min(2.0, columns / 500))


def test_on_a_narrow_ladder_the_two_seconds_are_for_a_crowd_and_for_a_home_that_is_saving():
    leader = Leader(sizes=[1] * 200)
    leader.ask([0.2] * 140 + [3.3] * 60)
    assert not leader.exchange.gone
    leader = Leader(sizes=[1] * 9)
    leader.exchange.refusals[8] = m.Refusal(PASS_ID, "still_saving", 0)
    leader.ask([0.2] * 7 + [3.3, 3.3])
    assert leader.exchange.gone.keys() == {7}


@pytest.mark.parametrize("slowed_by", [10, 40])
def test_when_everything_is_slow_the_patience_grows_and_nobody_is_left_out(slowed_by):
    leader, replies_s = Leader(), np.linspace(0.15, 0.45, 9) * slowed_by
    leader.ask(replies_s)
    assert leader.exchange.patience_s == near(replies_s[2])
    leader.ask(replies_s, QUESTION, ANSWER)
    assert not leader.exchange.gone


@pytest.mark.parametrize(("size", "took_s"), [(1, 1.25), (timeouts.CROWD + 1, 4.25)])
def test_after_a_slow_announcement_a_quick_step_has_its_own_patience_unless_a_crowd_is_missing(size, took_s):
    leader = Leader(sizes=[1] * 8 + [size])
    leader.ask([4.0] * 9)
    assert leader.ask([0.1] * 8 + [NEVER], QUESTION, ANSWER) == near(took_s)


@pytest.mark.parametrize(("size", "took_s"), [(1, 4 + 0.6 + 1.1), (timeouts.CROWD + 1, 4 + 0.6 + 4)])
def test_after_a_rush_of_replies_a_long_t_is_waited_again_only_for_a_crowd(size, took_s):
    assert Leader(sizes=[1] * 8 + [size]).ask([4.0] * 8 + [NEVER]) == near(took_s)


def test_a_homes_extra_time_is_not_added_to_a_patience_that_has_grown():
    assert Leader(sizes=[1] * 9, columns=1000).ask([2.5] * 8 + [NEVER]) == near(2.5 + 0.5 + 0.1 + 3.0)


@pytest.mark.parametrize("paused_at_s", [0.05, 0.3, 1.0])
def test_no_host_is_blamed_for_the_leaders_own_pause(paused_at_s):
    leader = Leader()
    leader.ask([0.2] * 8 + [paused_at_s + 30.05], pause=(paused_at_s, 30.0))
    assert not leader.exchange.gone
    assert leader.exchange.patience_s == 1.0


def test_a_large_host_among_single_homes_has_time_for_its_work():
    work_s = 50_000 * timeouts.work_s(50)
    assert work_s > 4
    for large_host_s, gone in [(work_s + 0.9, set()), (work_s + 1.1, {8})]:
        leader = Leader(sizes=[1] * 8 + [50_000])
        leader.ask([0.02] * 8 + [large_host_s])
        assert leader.exchange.gone.keys() == gone


def test_once_the_large_host_has_replied_a_dead_home_gets_none_of_its_time():
    leader = Leader(sizes=[1] * 8 + [50_000])
    assert leader.ask([0.02] * 7 + [NEVER, 0.1], QUESTION, ANSWER) == near(1.13)


@pytest.mark.parametrize(
    ("columns", "usual_s", "one_s", "gone"),
    [
        (50, 0.02, 1.2, {8}),
        (50, 15.0, 17.0, set()),
        (50, 15.0, 40.0, {8}),
        (1900, 2.0, 4.0, set()),
        (1900, 2.0, 11.0, {8}),
    ],
)
def test_a_heavy_pass_is_not_lost_to_one_slow_host(columns, usual_s, one_s, gone):
    leader = Leader(sizes=[600] * 9, columns=columns)
    leader.ask([usual_s / 2] * 2 + [usual_s] * 6 + [one_s])
    assert leader.exchange.gone.keys() == gone


def test_if_no_third_replies_the_rest_are_asked_again_ever_less_often_and_then_given_up():
    leader = Leader()
    assert leader.ask([0.1, 0.5] + [NEVER] * 7) == near(0.5 + timeouts.LONGEST_SILENCE + 1.04)
    asked_at = sorted({at for at, host, message in leader.sent if host == 8 and message == leader.announce})
    assert asked_at == pytest.approx([0, 1, 2, 4, 8], abs=0.15)
    assert leader.exchange.gone == dict.fromkeys(range(2, 9), "silent")


def test_a_later_step_that_nobody_answers_ends_after_two_patiences():
    assert Leader().ask([NEVER], QUESTION, ANSWER) == near(2.0)


@pytest.mark.parametrize(
    "reply", [PRESENT, m.RecoveryReply(PASS_ID, 2, [], []), m.RecoveryReply(PASS_ID + 1, 1, [], [])]
)
def test_a_reply_to_anything_else_is_silence(reply):
    leader = Leader()
    leader.ask([0.1], QUESTION, reply)
    assert (leader.entered, leader.exchange.gone) == ([], {0: "silent"})


def test_only_the_first_answer_counts():
    leader, entered = Leader(), []
    leader.exchange.begin(dict.fromkeys([0, 1], QUESTION), lambda host, _: entered.append(host))
    for _ in range(2):
        leader.exchange.receive(0, ANSWER)
    leader.exchange.receive(0, m.Refusal(PASS_ID, "no_bids", 0))
    assert (entered, leader.exchange.gone) == ([0], {})


def test_a_crowd_that_is_behind_in_a_queue_is_not_hurried_at_first_and_none_of_it_is_left_out():
    leader = Leader(sizes=[2] * 600)
    assert leader.ask([0.2] * 200 + np.linspace(1.0, 4.0, 400).tolist()) == near(4.0)
    assert (leader.exchange.gone, leader.hurried()[0][0]) == ({}, near(2.5))


def test_a_crowd_that_replies_one_by_one_stretches_a_wait_by_five_patiences_at_most():
    leader = Leader(sizes=[2] * 600)
    assert leader.ask([0.2] * 200 + (0.9 * np.arange(1, 401)).tolist()) == near(0.4 + 5 + 1)
