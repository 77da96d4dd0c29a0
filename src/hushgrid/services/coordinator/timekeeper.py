"""Stores each interval's times, on a thread and a connection of its own, so that no gate waits for that."""

import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress

from hushgrid.ledger.location import LedgerConfig
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.times import StoredTimes
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.times import IntervalTimes

_EVERY_S = 0.5
_LAST_TRY_S = 1.0


@contextmanager
def storing_times(
    ledger: LedgerConfig, signer: Signer, recent: Callable[[], dict[int, IntervalTimes]]
) -> Iterator[None]:
    """`recent` gives a copy of those that the coordinator holds. Each is tried until it is stored."""
    stopped = threading.Event()

    def keep() -> None:
        stored: dict[int, IntervalTimes] = {}
        with closing(open_notices(ledger)) as notices:
            store, is_last = StoredTimes(notices, signer), False
            while not is_last:
                is_last, held = stopped.wait(_EVERY_S), recent()
                stored = {interval: stored[interval] for interval in stored.keys() & held.keys()}
                with suppress(Unavailable):
                    for interval, times in held.items():
                        if stored.get(interval) is not times:
                            store.add(times)
                            stored[interval] = times

    thread = threading.Thread(target=keep, name="times", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join(_LAST_TRY_S)
