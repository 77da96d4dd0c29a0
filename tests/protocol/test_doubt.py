"""When a missing host is beyond doubt, in a cell of 2,500 homes with the default settings."""

import dataclasses
import math

import numpy as np
import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.absences import Absences
from hushgrid.protocol.route import Route
from hushgrid_testbed.simulator.cluster import make_fleet

HOMES, GENERATOR, MILL = 2500, 2500, 2499
SETTINGS = m.CellSettings(300.0, 240.0, 1.0, 2.0, 15.0, 120.0, 20)
AGENTS = np.arange(HOMES + 1)
FLEET = make_fleet(AGENTS == GENERATOR, AGENTS, 0.0, 100.0, rating_kw=np.where(AGENTS < MILL, 18.0, 3000.0))
STEP_S = 0.125


class Watch:
    def __init__(self, settings=SETTINGS):
        self.now, self.is_sound, self.missing, self.interval = 0.0, True, set(), 0
        self.settings, self.hung_up_at = settings, {}
        self.table = Absences(lambda: self.now, self.route, lambda _: False)
        self.prepare()

    def prepare(self):
        self.table.begin(FLEET, self.interval, self.settings)
        self.table.follow("seeds", set())

    def route(self):
        return Route(self.now if self.is_sound else -math.inf, 30.0, hung_up_at=self.hung_up_at)

    def lose(self, hosts):
        self.missing = self.missing | {*hosts}
        self.table.follow("pass", self.missing)
        self.table.tick()

    def hear(self, hosts):
        self.missing = self.missing - {*hosts}
        self.table.follow("pass", self.missing)

    def wait(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            self.table.tick()

    def doubt_lasts_s(self):
        began_at = self.now
        while self.table.in_doubt(self.missing) and self.now < began_at + 500:
            self.wait(STEP_S)
        return self.now - began_at

    def next_interval(self):
        """The missing were left out, and have answered the record. Then the cell is idle."""
        self.table.leave_out(self.missing, of_its_plan=True)
        for host in self.missing:
            self.table.hear_that_it_is_back(host, math.inf, -math.inf)
        self.wait(20)
        self.missing = set()
        self.interval += 1
        self.prepare()


def doubt_for_s(hosts, **terms):
    watch = Watch(**terms)
    watch.lose(hosts)
    return watch.doubt_lasts_s()


@pytest.mark.parametrize(("homes", "wait_s"), [(1, 1.5), (2, 1.5), (3, 4), (12, 4), (13, 14), (2000, 14)])
def test_the_more_homes_are_missing_the_longer_they_are_in_doubt(homes, wait_s):
    assert doubt_for_s(range(homes)) == wait_s


@pytest.mark.parametrize(("host", "wait_s"), [(GENERATOR, 30), (MILL, 14)])
def test_a_generator_or_a_home_with_a_large_rating_is_never_among_the_few(host, wait_s):
    assert doubt_for_s([host]) == wait_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a few single homes are not waited for")
def test_one_home_that_stalls_for_three_seconds_keeps_its_place():
    assert doubt_for_s([0]) > 3


def test_no_deadline_of_a_minute_or_more_shortens_that():
    minute = m.CellSettings(70.0, 60.0, 1.0, 2.0, 15.0, 120.0, 20)
    assert [doubt_for_s(hosts, settings=minute) for hosts in (range(13), [GENERATOR])] == [14, 30]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a dead host must not cost a trial its interval"
)
def test_nor_does_a_shorter_one():
    assert doubt_for_s(range(13), settings=m.CellSettings(30.0, 25.0, 1.0, 2.0, 15.0, 120.0, 20)) == 14


def test_a_host_that_the_cell_knows_nothing_of_is_in_doubt():
    watch = Watch()
    watch.wait(100)
    assert watch.table.in_doubt([5]) == {5}


def test_the_first_few_are_not_let_go_while_many_more_are_silent():
    watch = Watch()
    watch.lose([0])
    watch.wait(1)
    watch.lose(range(1, 100))
    watch.wait(10)
    assert watch.table.in_doubt(watch.missing) == watch.missing


def test_nobody_ages_while_the_route_is_unsound():
    watch = Watch()
    watch.lose([0])
    watch.is_sound = False
    watch.wait(200)
    watch.is_sound = True
    assert watch.doubt_lasts_s() == pytest.approx(1.5, abs=STEP_S)


def test_nor_while_the_cell_itself_is_paused():
    watch = Watch()
    watch.lose(range(3))
    watch.now += 60
    assert watch.doubt_lasts_s() == pytest.approx(4, abs=STEP_S)


def test_hosts_that_keep_answering_late_keep_the_rest_in_doubt():
    watch = Watch()
    watch.lose(range(100))
    for host in range(20):
        watch.wait(5)
        assert watch.table.in_doubt(watch.missing) == watch.missing
        watch.hear([host])
    assert watch.doubt_lasts_s() == 14


def test_a_short_stall_wins_the_others_only_as_long_again():
    watch = Watch()
    watch.lose(range(100))
    watch.wait(2)
    watch.hear(range(5, 100))
    assert watch.doubt_lasts_s() == 2


def test_so_it_is_just_after_a_host_has_come_back_from_a_long_silence():
    watch = Watch()
    watch.lose([200])
    watch.wait(13)
    watch.hear([200])
    watch.lose(range(100))
    watch.wait(2)
    watch.hear(range(5, 100))
    assert watch.doubt_lasts_s() == 2


@pytest.mark.parametrize(("verdicts", "wait_s"), [([], 11), (["silent"], 0), (["silent", "overdue"], 11)])
def test_a_home_that_is_at_work_has_the_long_wait_unless_it_falls_silent_for_good(verdicts, wait_s):
    watch = Watch()
    watch.lose([0])
    watch.wait(3)
    for verdict in "overdue", *verdicts:
        watch.table.note_verdicts({0: verdict})
    assert watch.doubt_lasts_s() == wait_s


@pytest.mark.parametrize(("shut_out", "wait_s"), [(8, 4), (9, 14)])
def test_running_homes_that_another_node_left_out_of_an_earlier_pass_use_up_the_allowance(shut_out, wait_s):
    watch = Watch()
    watch.table.shut_out = {*range(100, 100 + shut_out)}
    watch.lose(range(4))
    assert watch.doubt_lasts_s() == wait_s


def test_one_host_that_keeps_coming_back_holds_up_nothing_for_long():
    watch = Watch()
    watch.lose(range(5))
    for _ in range(20):
        watch.wait(2)
        watch.table.hear_that_it_is_back(0, math.inf, 1.0)
    assert not watch.table.in_doubt(watch.missing)


def test_a_home_that_was_left_out_gets_longer_until_it_has_failed_the_longest_wait():
    watch, waits_s = Watch(), []
    for _ in range(5):
        watch.lose([0])
        waits_s.append(watch.doubt_lasts_s())
        watch.next_interval()
    assert waits_s == [1.5, 4, 14, 1.5, 1.5]


def test_one_long_outage_that_it_has_shared_does_not_cost_it_that():
    watch = Watch()
    watch.lose(range(100))
    assert watch.doubt_lasts_s() == 14
    watch.next_interval()
    watch.lose([0])
    assert watch.doubt_lasts_s() == 4


def test_it_keeps_that_time_for_a_day_though_it_takes_part_meanwhile():
    watch, waits_s = Watch(), []
    watch.lose([0])
    watch.wait(1.5)
    for idle_s in 300, 300, 86_400:
        watch.next_interval()
        watch.table.hear_a_bid(0)
        watch.now += idle_s
        watch.next_interval()
        watch.lose([0])
        waits_s.append(watch.doubt_lasts_s())
        watch.hear([0])
    assert waits_s == [4, 4, 1.5]


@pytest.mark.parametrize("is_back_in_time", [True, False], ids=["before the next interval", "later"])
def test_a_home_that_had_crashed_gains_no_time(is_back_in_time):
    watch = Watch()
    watch.lose([0])
    watch.wait(1.5)
    watch.table.leave_out([0], of_its_plan=True)
    if not is_back_in_time:
        watch.next_interval()
    watch.wait(2)
    watch.table.hear_that_it_is_back(0, running_s=1.0, gate_age_s=-1.0)
    watch.next_interval()
    watch.lose([0])
    assert watch.doubt_lasts_s() == 1.5


def test_homes_that_were_let_go_and_are_back_stay_on_the_allowance():
    watch = Watch()
    watch.lose([0, 1])
    watch.wait(1.5)
    watch.table.leave_out([0, 1], of_its_plan=True)
    watch.hear([0, 1])
    watch.wait(20)
    assert not watch.table.in_doubt([0, 1])
    watch.lose([2])
    watch.wait(2)
    assert watch.table.in_doubt([0, 1, 2]) == {0, 1, 2}


@pytest.mark.parametrize(
    ("homes", "running_s", "wait_s"),
    [(12, math.inf, 0), (13, math.inf, 4), (500, 0.5, 0)],
    ids=["a few", "a wave", "they started after the gate"],
)
def test_homes_that_are_down_are_in_doubt_again_only_while_many_that_stayed_up_return(
    homes, running_s, wait_s
):
    watch = Watch()
    watch.lose(range(1000))
    watch.wait(100)
    for host in range(homes):
        watch.table.hear_that_it_is_back(host, running_s, gate_age_s=1.0)
    watch.hear(range(homes))
    assert watch.doubt_lasts_s() == wait_s


def test_a_generator_that_restarts_is_still_waited_for():
    watch = Watch()
    watch.lose([GENERATOR])
    watch.wait(10)
    watch.table.hear_that_it_is_back(GENERATOR, running_s=0.5, gate_age_s=10.0)
    assert watch.doubt_lasts_s() == 30


def test_what_is_known_of_a_host_outlasts_a_new_directory():
    watch = Watch()
    watch.lose(range(100))
    watch.wait(10)
    watch.table.begin(dataclasses.replace(FLEET, version=2), 0, SETTINGS)
    watch.lose([])
    watch.table.follow("seeds", set())
    assert watch.doubt_lasts_s() == 4


@pytest.mark.parametrize(("hosts", "wait_s"), [(range(12), 1), (range(13), 11), ([GENERATOR], 30)])
def test_a_homes_silence_counts_from_when_its_connection_closed_and_is_as_long(hosts, wait_s):
    watch = Watch()
    watch.hung_up_at = dict.fromkeys(hosts, watch.now)
    watch.wait(3)
    watch.lose(hosts)
    assert watch.doubt_lasts_s() == wait_s


def test_a_late_answer_gives_those_that_time_anew():
    watch = Watch()
    watch.hung_up_at = dict.fromkeys(range(12), -100.0)
    watch.lose(range(13))
    watch.wait(3.5)
    watch.hear([12])
    assert watch.doubt_lasts_s() == 3.5


@pytest.mark.parametrize(("late", "wait_s"), [(50, 0), (51, 1.5)])
def test_a_few_homes_that_are_always_late_give_the_others_no_more_time(late, wait_s):
    watch = Watch()
    for dead in [], [100]:
        watch.next_interval()
        watch.lose([*range(late), *dead])
        watch.wait(2)
        watch.hear(range(late))
    assert watch.doubt_lasts_s() == wait_s


def test_so_it_is_when_the_whole_cell_is_a_little_late():
    watch = Watch()
    for dead in [], [2000]:
        watch.next_interval()
        watch.lose([*range(1000), *dead])
        watch.wait(1.75)
        watch.hear(range(5, 1000))
        watch.wait(1.5)
        watch.hear(range(5))
    assert watch.doubt_lasts_s() == 0


def test_they_do_give_each_other_more_time():
    watch = Watch()
    for _ in range(2):
        watch.next_interval()
        watch.lose(range(30))
        for host in range(10):
            watch.wait(5)
            assert watch.table.in_doubt(watch.missing) == watch.missing
            watch.hear([host])
        watch.hear(range(30))


@pytest.mark.parametrize(("late_s", "wait_s"), [(2, 1), (12, 4)])
def test_after_late_answers_a_cell_waits_before_it_lets_any_home_go_early(late_s, wait_s):
    watch = Watch()
    watch.lose([*range(100), GENERATOR])
    for turn in range(2):
        watch.wait(late_s / 2)
        watch.hear([turn])
    watch.wait(wait_s - STEP_S)
    assert not watch.table.may_borrow
    watch.wait(STEP_S)
    assert watch.table.may_borrow


def test_a_home_that_was_late_in_the_last_interval_has_the_usual_wait():
    watch = Watch()
    watch.lose([0])
    watch.wait(2)
    watch.hear([0])
    watch.next_interval()
    watch.lose([0])
    assert watch.doubt_lasts_s() == 4
