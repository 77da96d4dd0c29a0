"""The card that lists the peak events to come, each with a button to opt out."""

from collections.abc import Iterator

from hushgrid.services.home.events import HomeEvent
from hushgrid.services.home.status import HomeStatus
from hushgrid.services.web.document import card, local_clock, local_day, paragraph

OPT_OUT, TAKE_PART = "opt_out", "take_part"
"""The names of the two buttons. Each has an event's start as its value."""
_TAKING_PART = (
    "The cooperative needs to take less from the grid in those hours. Your devices get ready beforehand, "
    "and use less then. The limits and times that you set still come first, and you need do nothing."
)
_PAYS = (
    "Your devices plan as if power cost {premium} more per kWh in those hours. You pay only the market's "
    "price, which may rise by less, or not at all. Taking part earns a credit: for all of a month's events, "
    "it is your enrolled kW times the board's rate. Ask your cooperative's board for those two figures."
)
_WITHOUT = "each device follows its own settings in those hours, and you earn no credit for them."


def events_card(status: HomeStatus) -> str:
    """Returns nothing if there is no event to come."""
    parts = [part for event in status.events for part in _parts(event, status)]
    return card("events", "Peak events", parts) if parts else ""


def _parts(event: HomeEvent, status: HomeStatus) -> Iterator[str]:
    start = "Now" if event.is_running else f"{local_day(event.starts_at)}, {local_clock(event.starts_at)}"
    yield f"<p><b>{start} until {local_clock(event.ends_at)}</b></p>"
    if event.opted_out:
        yield paragraph(f"You have opted out, so {_WITHOUT}")
    elif status.control == "paused":
        yield paragraph(f"Smart control is paused, which counts as opting out. Unless you resume, {_WITHOUT}")
    else:
        yield paragraph(_TAKING_PART) + paragraph(f"If you opt out, {_WITHOUT}", "faint")
    yield paragraph(_PAYS.format(premium=status.tariff.per_kwh(event.premium)), "faint")
    name, label = (TAKE_PART, "Take part after all") if event.opted_out else (OPT_OUT, "Opt out")
    button = f"<button name={name} value={event.starts_at}>{label}</button>"
    yield f'<form method=post action="/choose">{button}</form>'
