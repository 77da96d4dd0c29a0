"""An operator had a day of false prices countersigned, kept the outlook that they gave, and used it later.

The game `old_outlook` shows what that read. The honest cases are in tests/protocol/simulated.
"""

import pytest
from msgspec.structs import replace

from hushgrid.market.outlook import DAY, HOUR
from hushgrid.protocol.record import parse_record
from tests.protocol.auditor.support import GRID, TIMETABLE, Replica, fleet_of, record_of, refused

FLEET = fleet_of(20)
TRUE, FALSE = GRID[1300:1302], GRID[-3:-1]


class Market:
    def __init__(self):
        self.auditor = Replica(FLEET)
        self.interval = 0
        self.outlooks = []

    def announce(self, outlook, probes=TRUE):
        announce = self.auditor.announce(probes=probes, interval=self.interval)
        return replace(announce, outlook=outlook.digest if outlook else b"")

    def play(self, intervals, probes):
        """Returns the newest outlook."""
        for _ in range(intervals):
            announce = self.announce(next(iter(self.outlooks), None), probes)
            self.auditor.open(announce, FLEET.active)
            reply = self.auditor.countersign(record_of(FLEET, announce, FLEET.active, (0, 0)))
            self.outlooks = parse_record(reply.record).outlooks
            self.interval += 1
            self.auditor.clock.time += TIMETABLE.period_s
        return self.outlooks[-1]


@pytest.mark.slow
def test_a_forged_outlook_takes_half_a_day_of_false_prices_and_cannot_be_kept_for_later():
    market = Market()
    market.play(DAY, TRUE)
    assert market.play(DAY // 2, FALSE).usual_price == TRUE[0]
    forged = market.play(2 * HOUR, FALSE)
    assert forged.usual_price == FALSE[0]
    market.play(3 * HOUR, TRUE)
    assert refused(market.auditor.open(market.announce(forged), FLEET.active)) == "old_outlook"
