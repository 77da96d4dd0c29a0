"""An opt-out holds for its event's hours, and its owner is told if the event moves out of them."""

from types import SimpleNamespace

import pytest

from hushgrid.devices.choices import Choices
from hushgrid.market.device_names import OPTED_OUT
from hushgrid.market.events import Event
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device.judged import sitting_out
from hushgrid.services.home.events import HomeEvents, migrate_opt_outs
from tests.devices.homes import AGENT, BATTERY, Agent


def home_told_of(folder, *hours: tuple[int, int]) -> HomeEvents:
    """Returns the events of a home that has just started. Each runs from one hour of 1970 to another."""
    choices = Choices([], folder / "choices.json")
    migrate_opt_outs(folder, choices)
    events = tuple(Event(first * HOUR, end * HOUR, 5, 50, 400, 0) for first, end in hours)
    return HomeEvents(choices, Timetable(300.0, 0.0), lambda: SimpleNamespace(interval=0, events=events))


@pytest.mark.parametrize(
    ("hours", "stands", "is_told"),
    [((16, 18), True, False), ((18, 21), True, False), ((14, 17), False, True), ((65, 67), False, False)],
)
def test_an_event_is_called_again_for_other_hours(tmp_path, hours, stands, is_told):
    home_told_of(tmp_path, (17, 19)).choose(str(17 * 3600), opts_out=True)
    home = home_told_of(tmp_path, hours)
    (event,) = home.to_come(0)
    assert (home.sits_out(hours[0] * HOUR), event.opted_out, event.may_be_moved) == (stands, stands, is_told)


@pytest.mark.parametrize("pause", ["on", "off"])
@pytest.mark.parametrize("hours", [(0, 1), (1, 2)], ids=["known at the gate", "not known"])
@pytest.mark.parametrize("has_an_event", [True, False])
def test_a_pause_is_an_opt_out_in_an_event_and_at_no_other_time(tmp_path, pause, hours, has_an_event):
    agent = Agent(tmp_path, f"[devices.base]\n{BATTERY}")
    agent.home._events = home_told_of(tmp_path, hours)
    agent.home._choices.choose({"pause": pause})
    agent.report("base", power_kw=1)
    agent.report("battery", power_kw=5, soc_percent=50)
    marked = SimpleNamespace(opted_out=AGENT[: int(OPTED_OUT in agent.home.bids(0, AGENT).names)])
    record = SimpleNamespace(event=has_an_event, generators={})
    assert len(sitting_out(record, marked)) == (pause == "on" and has_an_event)


def test_taking_part_in_one_half_of_an_event_that_was_split_leaves_the_other_opted_out(tmp_path):
    home_told_of(tmp_path, (17, 20)).choose(str(17 * 3600), opts_out=True)
    home = home_told_of(tmp_path, (17, 18), (19, 20))
    home.choose(str(17 * 3600), opts_out=False)
    assert [event.opted_out for event in home.to_come(0)] == [False, True]


def test_an_opt_out_that_the_last_release_saved_stands_until_it_is_taken_back(tmp_path):
    (tmp_path / f"opt-out-{17 * 3600}").touch()
    for _ in range(2):
        assert home_told_of(tmp_path, (17, 19)).sits_out(18 * HOUR)
    home_told_of(tmp_path, (17, 19)).choose(str(17 * 3600), opts_out=False)
    assert not home_told_of(tmp_path, (17, 19)).sits_out(18 * HOUR)
