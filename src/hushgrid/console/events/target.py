"""The target that peak events give the grid connection, and for how long. No I/O."""

from hushgrid.console.views import EventTarget
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Controls
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import event_at, terms_under


def event_target(terms: Terms, controls: Controls, interval: int, rules: EventRules) -> EventTarget | None:
    """Returns None if that interval has the target of `terms`."""

    def target_at(at: int) -> float:
        return terms_under(terms, controls.events_at(at), at).target_kw

    if (target_kw := target_at(interval)) == terms.target_kw:
        return None
    running = event_at(controls.events_at(interval), interval)
    spans = (span for event in controls.events for span in (event.intervals, event.guarded))
    edges = {edge for span in spans for edge in (span.start, span.stop)}.union(
        running.intervals if running else ()
    )
    end = next(edge for edge in sorted(edges) if edge > interval and target_at(edge) != target_kw)
    is_cap = running is not None and running.cap_kw == target_kw
    return EventTarget(kind="cap" if is_cap else "guard", target_kw=target_kw, until=rules.time_of(end))
