"""A whole agent with made-up readings, and what its page says."""

import re
import time
from html import unescape
from types import SimpleNamespace
from unittest import mock

import msgspec

from hushgrid.market.events import Event
from hushgrid.market.outlook import HOUR
from hushgrid.market.terms import NO_TERMS
from hushgrid.services.home.events import HomeEvents
from hushgrid.services.home.page import views
from tests.devices.homes import AGENT, Agent, fresh

BASE = "[devices.base]\nincludes = []\n"
CAR = "[devices.car]\nmax_amps = 16\nphases = 3\n"


def agent_with(
    folder, devices: str, top: str = "main_fuse_kw = 40", has_an_event: bool = False, terms=NO_TERMS
) -> Agent:
    agent = Agent(folder, BASE + devices, terms, top)
    home = agent.home
    if has_an_event:
        record = SimpleNamespace(interval=0, events=(Event(0, HOUR, 5, 50, 400, 0),))
        home._events = HomeEvents(home._choices, home._timetable, lambda: record)
    agent.ports["base"].report("power_kw", 1)
    return agent


def opt_out(agent: Agent) -> None:
    (event,) = agent.home._events.to_come(0)
    agent.home._events.choose(str(event.starts_at), opts_out=True)


def status_of(agent: Agent, **more):
    home = agent.home
    return msgspec.structs.replace(
        home._status,
        household=home._household.status(),
        events=home._events.to_come(time.time()),
        choices=home._choices.values(),
        followed_choices=home._followed_choices,
        currency="GBP",
        **more,
    )


def page_of(agent: Agent) -> str:
    html = views.home(status_of(agent), [*agent.home._choices.controls.values()], agent.ports)
    return unescape(re.sub(r"<[^>]*>", " ", html))


def clear(agent: Agent, **powers_kw: float) -> None:
    agent.home.adapters = mock.Mock()
    agent.home.bids(0, AGENT)
    agent.home.act(fresh(base=1, **powers_kw))
