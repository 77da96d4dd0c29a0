"""The target that peak events give the grid connection, and for how long. No I/O."""

from hushgrid.console.views import EventTarget
from hushgrid.market.connection import Terms
from hushgrid.market.event_rules import EventRules, Events
from hushgrid.market.events import event_at, terms_under


def event_target(terms: Terms, events: Events, interval: int, rules: EventRules) -> EventTarget | None:
    """Returns None if that interval has the target of `terms`."""
    if (target_kw := terms_under(terms, events, interval).target_kw) == terms.target_kw:
        return None
    spans = (span for event in events for span in (event.intervals, event.guarded))
    edges = (edge for span in spans for edge in (span.start, span.stop) if edge > interval)
    end = min(edge for edge in edges if terms_under(terms, events, edge).target_kw != target_kw)
    running = event_at(events, interval)
    is_cap = running is not None and running.cap_kw == target_kw
    return EventTarget(kind="cap" if is_cap else "guard", target_kw=target_kw, until=rules.time_of(end))
