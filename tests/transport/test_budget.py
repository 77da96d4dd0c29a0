import numpy as np
import pytest

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol.timeouts import SILENCE_S
from hushgrid.transport.budget import RUBBISH_FINE_S, Accusations, Budgets

HOME, STAND_IN = 0, 1
TURN_S = 0.01
_HOST = np.repeat(np.arange(3, dtype=np.int32), [1, 20_000, 380_000])
FLEET = Fleet(1, b"s", 0.0, 1.0, 1, 3, _HOST, _HOST < 0, _HOST >= 0, np.zeros_like(_HOST))


def take(budgets, host, share, from_s, for_s, sending=0.0):
    """The host takes this share of the thread. Returns its penalty, if it gets one."""
    for now in np.arange(from_s, from_s + for_s, TURN_S / share):
        budgets.sent(sending * TURN_S / share)
        if cut := budgets.charge(host, TURN_S, "flooding", FLEET, now):
            return cut
    return None


def test_a_small_share_is_free_and_a_flood_is_cut_off_within_seconds():
    budgets = Budgets()
    assert take(budgets, HOME, 0.04, 0, 1000) is None
    assert take(budgets, HOME, 1.0, 1000, 3).offence == "flooding"
    assert budgets.cut_off(1003) == {HOME: "flooding"}
    assert not budgets.is_cut_off(STAND_IN, 1003)
    assert budgets.cut_off(1040) == {}


def test_a_burst_is_cut_off_well_before_it_can_make_its_victim_late():
    assert take(Budgets(), HOME, 1.0, 0, SILENCE_S / 2)


def test_a_long_silence_saves_nothing_up():
    budgets = Budgets()
    take(budgets, HOME, 0.01, 0, 1)
    budgets.sent(1000.0)
    assert take(budgets, HOME, 1.0, 86_400, 3)


def test_the_penalty_doubles_up_to_an_hour_and_is_forgiven():
    budgets, now, penalties = Budgets(), 0.0, []
    for _ in range(9):
        cut = take(budgets, HOME, 1.0, now, 3)
        penalties.append(cut.for_s)
        now = cut.until
    assert penalties == [30, 60, 120, 240, 480, 960, 1920, 3600, 3600]
    assert take(budgets, HOME, 1.0, now + 3600, 3).for_s == 30


@pytest.mark.parametrize(("sending", "cut"), [(0.4, False), (0.0, True)])
def test_a_neighbour_may_keep_step_with_this_node(sending, cut):
    assert bool(take(Budgets(), HOME, 0.4, 0, 100, sending)) is cut


def test_a_large_host_has_a_larger_share_and_may_bring_a_larger_backlog():
    assert take(Budgets(), STAND_IN, 0.09, 0, 3000) is None
    assert take(Budgets(), STAND_IN, 1.0, 0, 60) is None
    assert take(Budgets(), STAND_IN, 1.0, 0, 90)


def test_one_event_never_cuts_a_host_off_but_steady_rubbish_does():
    budgets = Budgets()
    assert budgets.charge(HOME, 500.0, "flooding", FLEET, 0) is None
    for second in range(20):
        budgets.charge(HOME, RUBBISH_FINE_S, "sending rubbish", FLEET, 100 + second)
    assert budgets.cut_off(120) == {HOME: "sending rubbish"}


def test_a_lone_accuser_is_named_too_and_gets_only_one_neighbour_named():
    accusations = Accusations()
    for host in 4, 5:
        accusations.note(2, host, "flooding", 0.0)
    assert accusations.named(1.0) == {4: "flooding, says only host 2, so either may be at fault"}
    accusations.note(3, 4, "flooding", 1.0)
    assert accusations.named(1.0) == {4: "flooding, say 2 hosts"}
