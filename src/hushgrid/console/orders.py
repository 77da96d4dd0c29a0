"""Follows each order until a record lists it, to notice one that never will be. No I/O.

That is one that the ledger's store lost before its gate. Or it was made while the ledger lacked its newest
records, by a clock so wrong that it seems older than a change that they list.
"""

from collections import deque

from hushgrid.market.controls import MOST_CHANGES, Controls, Order, Posted
from hushgrid.protocol.record import Record


class Orders:
    def __init__(self) -> None:
        self.lost: list[Order] = []
        """Oldest first. Each stays until a later order sets all that it would have."""
        self._unlisted: dict[float, Order] = {}
        self._accepted: deque[Order] = deque(maxlen=MOST_CHANGES)

    def accept(self, order: Order) -> None:
        """From any thread, once it is posted."""
        self._accepted.append(order)

    def expect_the_accepted(self) -> None:
        """Before what is posted is read, since a later order may rightly be missing from that."""
        while self._accepted:
            order = self._accepted.popleft()
            self._unlisted[order.at] = order

    def follow(self, posted: Posted, records: tuple[Record, ...]) -> None:
        """`records` are the newest. An order from before the first may be listed in an older one."""
        waiting = posted.waiting(*controls_and_next_interval(records[-1] if records else None))
        recent = [order for order in posted.orders if records and order.at > records[0].committed_at]
        listed = {change.at for record in records if record.controls for change in record.controls.changes}
        self._unlisted = {
            at: order
            for at, order in (self._unlisted | {order.at: order for order in (*waiting, *recent)}).items()
            if at not in listed and not any(_replaces(other, order) for other in posted.orders)
        }
        self.lost = [order for _, order in sorted(self._unlisted.items()) if order not in waiting]


def controls_and_next_interval(head: Record | None) -> tuple[Controls | None, int]:
    return (head.controls, head.interval + 1) if head else (None, 0)


def _replaces(later: Order, order: Order) -> bool:
    sets_the_terms = later.restores_terms or (
        not order.restores_terms and later.terms.keys() >= order.terms.keys()
    )
    sets_the_rest = later.agents >= order.agents and order.event in (None, later.event)
    return later.at > order.at and sets_the_terms and sets_the_rest
