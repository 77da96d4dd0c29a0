"""The members' page: the price, the outlook, events to come, and what the auditor has warned of. No I/O.

Anybody may read it. So it is made from one record's header and from the kinds of the warnings, and from
nothing that names a home or says when one was away. Even a count would rise just as one dropped out.
"""

from collections.abc import Iterator

from hushgrid.console.views import forecast_of
from hushgrid.fleet.directory.charter import Charter
from hushgrid.market.events import to_come
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid.services.web import freshness
from hushgrid.services.web.document import (
    card,
    details,
    document,
    live,
    local_clock,
    local_day,
    paragraph,
    zone_note,
)
from hushgrid.services.web.prices import Tariff

PATH = "/members"
WARNINGS = {
    "dropped_often": (
        "Some homes were left out again and again",
        "A poor connection does that. So would an operator that was trying to single a home out.",
    ),
    "cell_dropped_often": (
        "A group of homes was left out again and again",
        "A failing server does that. So would an operator that was trying to learn about that group.",
    ),
    "needless_openings": (
        "The operator asked for totals that it did not need",
        "They had no part in finding the price. The usual software never asks for them.",
    ),
    "many_openings": (
        "The operator asked for more totals than usual",
        "Wild prices can do that. Each extra total tells it a little more about members' homes.",
    ),
    "small_set": (
        "A price was set with many homes missing",
        "That happens in an outage. With fewer homes in the total, each is less hidden in it.",
    ),
    "not_acting": (
        "Some homes took part, but kept missing the price",
        "A poor connection does that. Over time it makes those homes easier to tell from the rest.",
    ),
    "restarted": (
        "The auditor was restarted while a price was being set",
        "That is harmless if the board knows why.",
    ),
}
"""By code: what happened, and what it may mean."""
_REFRESH_S = 5
_WHAT_THE_AUDITOR_IS = (
    "The operator sets the price from the total of all homes, and should learn nothing of any one. The "
    "auditor is a program that your board runs, apart from the operator. It must approve each total and each "
    "price, and it warns of anything that could be an attempt to single out a home."
)


def members_page(
    title: str,
    head: Record | None,
    warned: set[str] | None,
    charter: Charter,
    timetable: Timetable,
    now: float,
) -> str:
    """`warned` has the codes of the last week's warnings. It is None while the log can't be read."""
    cards = [*_market(head, charter, timetable, now), _auditor(warned)]
    source = "This page is from the board's auditor. It shows nothing about any one home."
    footer = f"<footer class=faint>{source} {zone_note()}</footer>"
    return document(title, live(cards, "This page can't be updated.", _REFRESH_S) + footer, PATH)


def _market(head: Record | None, charter: Charter, timetable: Timetable, now: float) -> Iterator[str]:
    if head is None or head.price is None:
        yield card("market", "Price now", ["<p class=old><strong>No price now</strong></p>"])
        return
    fees = [fee.per_mwh for fee in charter.fees if fee.first_interval <= head.interval]
    outlook = [FIRST_OUTLOOK, *(each for each in head.outlooks if each.first_interval <= head.interval)][-1]
    tariff = Tariff(charter.currency, fees[-1] if fees else 0.0, outlook.usual_price, outlook.spread)
    is_live = freshness.is_live(head, timetable, now)
    note = f"<p class=faint>It was set at {local_clock(head.committed_at)}.</p>"
    if not is_live:
        note = paragraph(
            "The market has set no new price. Members' devices carry on as they were for a while, and then "
            "follow their own settings.",
            "problem",
        )
    hours = [(hour.starts_at, hour.price) for hour in forecast_of(head, timetable) if hour.ends_at > now]
    yield card("market", "Price now", [tariff.headline(head.price, is_live, hours, now), note])
    usual = f"The usual price is about {tariff.per_kwh(tariff.usual_price + tariff.fee)} per kWh"
    yield card("outlook", "Outlook", [paragraph(usual * bool(outlook.signature)), tariff.forecast(hours)])
    yield card("events", "Peak events", _events(head, tariff, timetable, now))


def _events(head: Record, tariff: Tariff, timetable: Timetable, now: float) -> Iterator[str]:
    events = to_come(head.events, max(head.interval, timetable.interval_at(now) or 0))
    if not events:
        yield "<p><strong>None is announced</strong></p>"
    for event in events:
        starts_at, ends_at = (timetable.gate_at(interval) or now for interval in (event.first, event.end))
        start = "Now until" if starts_at <= now else f"{local_day(starts_at)}, {local_clock(starts_at)} to"
        yield f"<p><strong>{start} {local_clock(ends_at)}</strong></p>"
        premium = tariff.per_kwh(event.premium)
        yield paragraph(
            f"Power may be dear in those hours, so devices plan for it to cost {premium} more per kWh"
        )
    yield paragraph(
        "In a peak event the cooperative takes less from the grid. Members' devices charge and heat "
        "beforehand, by themselves. It helps if you put off the oven or the dryer too.",
        "faint",
    )


def _auditor(warned: set[str] | None) -> str:
    if warned is None:
        parts = [
            "<p class=old><strong>Not known</strong></p>",
            paragraph("The auditor's log can't be read just now"),
        ]
    elif not warned:
        parts = ["<p><strong>No warnings</strong> in the last week</p>"]
    else:
        kinds = "".join(
            f"<dt>{what}<dd>{meaning}" for code, (what, meaning) in WARNINGS.items() if code in warned
        )
        parts = ["<p><strong>Warnings</strong> in the last week</p>", f"<dl>{kinds}</dl>"]
        parts.append(
            paragraph(
                "A warning does not prove that anybody did wrong. Your board can tell you more", "faint"
            )
        )
    parts.append(details("about-the-auditor", "What is the auditor?", paragraph(_WHAT_THE_AUDITOR_IS)))
    return card("auditor", "Privacy checks by the board's auditor", parts)
