"""The recent records that a concentrator has been sent, from which it serves the hosts that are behind.

It holds only one leader's, so they are all on that leader's chain.
"""

import itertools

from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.delivery import BATCH
from hushgrid.protocol.record import header_of, parse_header
from hushgrid.protocol.signing import is_genuine
from hushgrid.protocol.world import Verifier

_RECORDS_KEPT = 288 + BATCH


class Shelf:
    def __init__(self, verifier: Verifier) -> None:
        self._verifier = verifier
        self._bodies: dict[int, bytes] = {}
        """By interval."""

    def keep(self, deliver: m.Deliver) -> None:
        self._bodies |= {parse_header(header_of(body)).interval: body for body in deliver.records}
        for interval in sorted(self._bodies)[:-_RECORDS_KEPT]:
            del self._bodies[interval]

    def batch_from(self, first: int, orders: m.Orders) -> m.Deliver | None:
        """Returns None if the leader must be asked. Hosts take only a batch that ends in a genuine record."""
        wanted = range(first, min(first + BATCH, orders.next_interval))
        bodies = [self._bodies[each] for each in itertools.takewhile(self._bodies.__contains__, wanted)]
        if not (bodies and is_genuine(parse_header(header_of(bodies[-1])), self._verifier)):
            return None
        return m.Deliver(bodies, first + len(bodies) == orders.next_interval, orders.confirmed)
