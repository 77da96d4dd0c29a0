"""Ledgers in which an event has run."""

from hushgrid.market.controls import Change, Controls
from hushgrid.market.events import Event
from hushgrid.market.outlook import HOUR
from tests.console.support import Site, importing


def commit_an_event_that_is_changed_and_cancelled(site: Site) -> None:
    """Its limits are raised in the middle of its second hour, and it stops ten minutes into its third."""
    called = Event(HOUR, 5 * HOUR, 200.0, 280.0, 400.0, 0)
    raised = called._replace(cap_kw=300.0, guard_kw=380.0)
    figures = importing(200) | {"total_lo_kw": 200.0, "total_hi_kw": 200.0, "fill": 0.0, "residual_kw": 0.0}
    for records, event in (30, called), (8, raised), (HOUR, raised._replace(cancelled_in=3 * HOUR + 2)):
        site.commit(records, **figures, controls=Controls((Change(1, "ana", 0.0, ""),), (), None, (event,)))
