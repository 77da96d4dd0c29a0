"""Which installation a box runs, in stories of many intervals. Time is in periods."""

from hushgrid.services.host.reports import Report
from hushgrid.updates.trials import Moment, Run, Saved, Wanted, decide

NEW = Wanted("new", plan=1)


class Story:
    def __init__(self):
        self.saved, self.run, self.now, self.wanted = Saved("old"), Run.begun("old", 0), 0, NEW

    def look(self, at, exit_code=None):
        self.saved, name = decide(self.saved, self.run, self.wanted, Moment(at, at, exit_code))
        if name != self.run.installation:
            self.run = Run.begun(name, at)
        return name

    def play(self, intervals, working=("old", "new"), record_at=0.1, is_fresh=True):
        """Returns the first letter of what ran at each gate. With no `record_at`, no record comes."""
        ran = ""
        for self.now in range(self.now + 1, self.now + 1 + intervals):  # noqa: B020
            ran += self.look(self.now)[0]
            if record_at:
                report = Report(self.now, is_fresh, is_fresh and self.run.installation in working)
                self.run = self.run.hearing(report, self.now + record_at)
                self.look(self.now + record_at)
            self.look(self.now + 0.95)
        return ran

    def restart(self):
        self.run = Run.begun(self.saved.settled, self.now + 0.95)


def test_a_box_switches_after_a_record_and_keeps_the_release_once_it_has_taken_part_for_an_hour():
    box = Story()
    assert box.play(12) == "o" + "n" * 11 and box.saved.settled == "old"
    assert box.play(1) == "n" and box.saved == Saved("new")
    assert box.play(10, record_at=None) == "n" * 10


def test_a_box_does_not_switch_just_before_a_gate():
    assert Story().play(9, record_at=0.9) == "o" * 9


def test_a_release_that_is_left_out_costs_three_intervals_a_day_until_the_plan_changes():
    box = Story()
    assert box.play(300, working=["old"]) == "onnn" + "o" * 288 + "nnn" + "o" * 5
    box.wanted = Wanted("new", plan=2)
    assert box.play(3) == "onn"


def test_a_release_that_makes_the_whole_market_stale_is_given_up():
    assert Story().play(9, is_fresh=False) == "onnnooooo"


def test_a_release_that_stops_is_given_up_at_once():
    box = Story()
    box.play(5)
    assert box.look(5.96, exit_code=1) == "old" and "exit code 1" in box.saved.trial.failure
    box.restart()
    assert box.play(9) == "o" * 9


def test_a_release_that_brings_the_box_down_gets_three_tries():
    box, ran = Story(), []
    for _ in range(5):
        ran.append(box.play(2))
        box.restart()
    assert ran == ["on"] * 3 + ["oo"] * 2


def test_a_box_that_is_too_old_tries_again_soon_after_its_line_failed_in_a_trial():
    box = Story()
    assert box.play(1, working=["new"]) + box.play(9, record_at=None) == "onnnoooooo"
    assert box.play(5, working=["new"]) == "ooonn"


def test_a_settled_release_that_gets_no_records_is_replaced_all_the_same():
    assert Story().play(5, record_at=None) == "ooonn"


def test_a_plan_that_is_taken_back_ends_a_trial():
    box = Story()
    box.play(3)
    box.wanted = Wanted("old", plan=2)
    assert box.play(3) == "noo" and box.saved == Saved("old")


def test_a_release_is_taken_back_while_every_record_is_stale_at_its_deadline():
    assert Story().play(5, record_at=0.81, is_fresh=False) == "ooonn"


def test_a_box_whose_settled_release_cannot_run_tries_until_its_line_is_back():
    box = Story()
    for now in range(100):
        box.look(now, exit_code=1 if box.run.installation == "old" else None)
    assert box.saved.trial.tries > 10


def test_a_box_that_hears_no_record_still_tries_daily():
    assert Story().play(300, record_at=None).count("on") == 2
