"""Draws an etcd's lead to the site at which the market is being cleared.

A write takes one round trip between sites at the member that leads, and two at any other. A clearing makes
about a dozen in turn. Writes are dropped for a moment while the lead moves, so that is done between gates.
"""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterator

import httpx

from hushgrid.ledger.etcd_store import connect
from hushgrid.ledger.gateway import Gateway
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable

log = logging.getLogger(__name__)


@contextlib.contextmanager
def drawing_the_lead(
    store: LedgerConfig, member: int, timetable: Timetable, is_wanted: Callable[[], bool]
) -> Iterator[None]:
    """Half way between two gates, it moves the lead to that member if it `is_wanted` there."""
    stopped = threading.Event()

    def keep(period_s: float) -> None:
        with connect(store) as client:
            while not stopped.wait((timetable.first_gate_at + period_s / 2 - time.time()) % period_s):
                with contextlib.suppress(Unavailable):
                    if is_wanted() and draw_the_lead(client, store, member):
                        log.info("etcd's lead has moved to this site")

    if store.kind == "etcd" and timetable.period_s:
        threading.Thread(target=keep, args=(timetable.period_s,), name="etcd-lead", daemon=True).start()
    try:
        yield
    finally:
        stopped.set()


def draw_the_lead(client: httpx.Client, store: LedgerConfig, member: int) -> bool:
    """Returns whether it has moved. Raises `Unavailable`, unless that member has a quorum and keeps up."""
    own = Gateway(client, [store.endpoints[member % len(store.endpoints)]])
    status = own.call("maintenance/status", {})
    if (own_id := status["header"]["member_id"]) == status.get("leader"):
        return False
    own.call("kv/range", {"key": "AA=="}, within_s=0.4)  # writes would be dropped while it caught up
    # Only the member that leads takes this, and the others pass it on by refusing.
    Gateway(client, store.endpoints).call("maintenance/transfer-leadership", {"targetID": own_id}, within_s=1)
    return True
