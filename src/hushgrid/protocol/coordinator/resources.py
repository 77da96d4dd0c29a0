"""What a coordinator keeps for as long as it runs, and lends to each of its terms as leader."""

from collections.abc import Callable
from dataclasses import dataclass, field

from hushgrid.market.look import PastLooks
from hushgrid.market.search import Search
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.cell.concentrator import Concentrator
from hushgrid.protocol.clocks import SleepCheck
from hushgrid.protocol.coordinator.auditor_link import AuditorLink
from hushgrid.protocol.coordinator.election import Election
from hushgrid.protocol.coordinator.ledger_watch import LedgerWatch
from hushgrid.protocol.coordinator.market_time import MarketTime
from hushgrid.protocol.coordinator.stopwatch import Stopwatch
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership


class StartOver(Exception):
    """This term as leader must end, and the next begin from the ledger. The argument says why."""


@dataclass(frozen=True)
class Resources:
    context: Context
    number: int
    membership: Membership
    timetable: Timetable
    tuning: Tuning
    concentrator: Concentrator
    """Its own."""
    election: Election
    auditor: AuditorLink
    auditor_for_terms: AuditorLink
    """So that renewing the term does not wait for a clearing's request, or hide why that was refused."""
    time: MarketTime
    sleep: SleepCheck
    started_at: float
    ledger_watch: LedgerWatch
    stopwatch: Stopwatch
    may_close_gate: Callable[[int], bool]
    """Of an interval. With no period, whoever runs the market may hold a gate open."""
    searches: dict[int, Search] = field(default_factory=dict)
    """By interval, of the newest alone. A term that starts it again need not look for the price again."""
    past_looks: PastLooks = field(default_factory=PastLooks)
