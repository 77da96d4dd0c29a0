"""When a cell tells parents to stop waiting for their children.

A parent can't tell a dead child from a cell that is behind, but the cell can, since a child sends its bid
just before its row. So relays are called once nearly all bids have come, and roots once the echo clock shows
that the relays have had their turn. A call that is lost costs only the rows that are then handed in alone.
"""

import math
from collections.abc import Set

from hushgrid.consensus.plan import Plan
from hushgrid.protocol.cell.echo_clock import FEW_HOSTS, EchoClock

_LATE_SHARE = 0.04


class LastCalls:
    def __init__(self, plan: Plan, clock: EchoClock) -> None:
        self.uncalled = {host for host, role in plan.roles.items() if role.children}
        """The parents that may still be waiting."""
        self._clock = clock
        self._children = {host for host, role in plan.roles.items() if role.parent is not None}
        self._relays_called_at = math.inf

    def due(self, without_a_bid: Set[int]) -> set[int]:
        """Returns the parents that are to be called now."""
        clock, due = self._clock, set[int]()
        if clock.shows > self._relays_called_at:
            due = self.uncalled
        elif len(without_a_bid & self._children) <= max(FEW_HOSTS, _LATE_SHARE * len(self._children)):
            self._relays_called_at = min(self._relays_called_at, clock.now)
            due = self.uncalled & self._children
        self.uncalled = self.uncalled - due
        return due
