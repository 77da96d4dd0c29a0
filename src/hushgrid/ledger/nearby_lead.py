"""Draws an etcd's lead to the site at which the market is being cleared.

A write takes one round trip between sites at the member that leads, and two at any other. It takes one more
if a single timeout has left the client with another site's member. A clearing makes about a dozen in turn.
Writes are dropped for a moment while the lead moves, so that is done between gates.
"""

import logging
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, Future
from contextlib import contextmanager, suppress

import httpx

from hushgrid.ledger.etcd_store import EtcdStore, connect
from hushgrid.ledger.gateway import Gateway
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable

log = logging.getLogger(__name__)


@contextmanager
def drawing_the_lead(
    store: object,
    config: LedgerConfig,
    timetable: Timetable,
    submit: Callable[[Callable[[], str]], Future[str]],
    is_wanted: Callable[[], bool],
) -> Iterator[None]:
    """Half way between two gates, it moves the lead to the store's member if it `is_wanted` there.

    `submit` runs a call on the store's own thread. A store that is no etcd is left alone.
    """
    stopped = threading.Event()

    def keep(store: EtcdStore, period_s: float) -> None:
        with connect(config) as client:
            while not stopped.wait((timetable.first_gate_at + period_s / 2 - time.time()) % period_s):
                with suppress(Unavailable, CancelledError):
                    if is_wanted() and draw_the_lead(client, config, submit(store.come_home).result()):
                        log.info("etcd's lead has moved to the member that this node asks")

    if isinstance(store, EtcdStore) and timetable.period_s:
        threading.Thread(target=keep, args=(store, timetable.period_s), name="etcd-lead", daemon=True).start()
    try:
        yield
    finally:
        stopped.set()


def draw_the_lead(client: httpx.Client, config: LedgerConfig, member: str) -> bool:
    """Returns whether it has moved. Raises `Unavailable`, unless that member has a quorum and keeps up."""
    own = Gateway(client, [member])
    status = own.call("maintenance/status", {})
    if (own_id := status["header"]["member_id"]) == status.get("leader"):
        return False
    own.call("kv/range", {"key": "AA=="}, within_s=0.4)  # writes would be dropped while it caught up
    any_member = Gateway(client, config.endpoints)  # all but the one that leads refuse
    any_member.call("maintenance/transfer-leadership", {"targetID": own_id}, within_s=1.5)
    return True
