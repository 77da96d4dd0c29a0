"""The card that lists the peak events to come, each with a button to opt out."""

from collections.abc import Iterator
from datetime import datetime

from hushgrid.services.home.events import HomeEvent
from hushgrid.services.home.status import HomeStatus
from hushgrid.services.web.document import card, clock, paragraph

OPT_OUT, TAKE_PART = "opt_out", "take_part"
"""The names of the two buttons. Each has an event's start as its value."""
_TAKING_PART = (
    "Your home will use less from the grid, so it charges and heats or cools ahead. "
    "Your car will still be ready on time, and your rooms stay within your limits."
)
_OPTED_OUT = (
    "You have opted out. In those hours each device follows its own settings, and you earn no credit."
)


def events_card(status: HomeStatus) -> str:
    """Returns nothing if there is no event to come."""
    parts = [part for event in status.events for part in _parts(event)]
    return card("events", "Peak events", parts) if parts else ""


def _parts(event: HomeEvent) -> Iterator[str]:
    day = datetime.fromtimestamp(event.starts_at)
    start = "Now" if event.is_running else f"{day:%A} {day.day} {day:%B}, {clock(event.starts_at)}"
    yield f"<p><b>{start} until {clock(event.ends_at)}</b></p>"
    yield paragraph(_OPTED_OUT if event.opted_out else _TAKING_PART)
    name, label = (TAKE_PART, "Take part after all") if event.opted_out else (OPT_OUT, "Opt out")
    button = f"<button name={name} value={event.starts_at}>{label}</button>"
    yield f'<form method=post action="/choose">{button}</form>'
